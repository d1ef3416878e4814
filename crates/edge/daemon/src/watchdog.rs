//! Ends the process if the control thread is stuck, so that its supervisor starts a fresh one.
//!
//! Other hosts cover for a stuck controller, but nothing else would ever bring it back. The watchdog counts its own
//! looks, and does not read a clock, so a process that was paused as a whole is not taken for stuck.

use std::ffi::OsStr;
use std::io;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// The control thread takes a turn at least every second. Only a board that is of no use misses this many looks in a row.
const MOST_MISSED_LOOKS: u32 = 15;

/// The control thread's end. Dropping it stops the watchdog.
#[derive(Default)]
pub struct Watchdog {
    has_turned: Arc<AtomicBool>,
}

impl Watchdog {
    pub fn start() -> std::io::Result<Watchdog> {
        Watchdog::with(BETWEEN_LOOKS, || {
            // It aborts, so that a core dump can show where the thread was. The log's own thread needs a moment first.
            tracing::error!("the control thread is stuck, so the process ends");
            std::thread::sleep(Duration::from_millis(200));
            std::process::abort()
        })
    }

    fn with(between_looks: Duration, give_up: impl FnOnce() + Send + 'static) -> std::io::Result<Watchdog> {
        let watchdog = Watchdog::default();
        let has_turned = Arc::downgrade(&watchdog.has_turned);
        std::thread::Builder::new().name("watchdog".into()).spawn(move || {
            let mut missed = 0;
            while missed < MOST_MISSED_LOOKS {
                tell_systemd();
                std::thread::sleep(between_looks);
                let Some(has_turned) = has_turned.upgrade() else { return };
                missed = if has_turned.swap(false, Ordering::Relaxed) { 0 } else { missed + 1 };
            }
            give_up();
        })?;
        Ok(watchdog)
    }

    pub fn note_turn(&self) {
        self.has_turned.store(true, Ordering::Relaxed);
    }
}

/// With `WatchdogSec`, systemd restarts a process in which even this thread has stopped.
fn tell_systemd() {
    if let Some(name) = std::env::var_os("NOTIFY_SOCKET") {
        let _ = feed(&name);
    }
}

/// A name that begins with `@` is in Linux's abstract namespace.
fn feed(name: &OsStr) -> io::Result<usize> {
    let address = match name.as_encoded_bytes() {
        #[cfg(target_os = "linux")]
        [b'@', name @ ..] => <SocketAddr as std::os::linux::net::SocketAddrExt>::from_abstract_name(name)?,
        _ => SocketAddr::from_pathname(name)?,
    };
    let socket = UnixDatagram::unbound()?;
    socket.set_nonblocking(true)?;
    socket.send_to_addr(b"WATCHDOG=1", &address)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, RecvTimeoutError};

    use super::*;

    fn watched(between_looks: Duration) -> (Watchdog, mpsc::Receiver<()>) {
        let (give_up, gave_up) = mpsc::channel();
        (Watchdog::with(between_looks, move || give_up.send(()).unwrap()).unwrap(), gave_up)
    }

    #[test]
    fn it_gives_up_only_once_the_turns_stop() {
        let (watchdog, gave_up) = watched(Duration::from_millis(50));
        for _ in 0..150 {
            watchdog.note_turn();
            assert_eq!(gave_up.recv_timeout(Duration::from_millis(10)), Err(RecvTimeoutError::Timeout));
        }
        assert_eq!(gave_up.recv_timeout(Duration::from_secs(60)), Ok(()));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn systemd_is_told_at_an_abstract_socket_too() {
        use std::os::linux::net::SocketAddrExt;
        let name = format!("poletop-test-{}", rand::random::<u64>());
        let systemd = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
        feed(format!("@{name}").as_ref()).unwrap();
        assert_eq!(systemd.recv(&mut [0; 64]).unwrap(), "WATCHDOG=1".len());
    }

    #[test]
    fn it_ends_quietly_with_the_control_thread() {
        let (watchdog, gave_up) = watched(Duration::from_millis(50));
        drop(watchdog);
        assert!(gave_up.recv().is_err());
    }
}
