//! A TCP connection or a serial port.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, io};

use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use serial2_tokio::{CharSize, FlowControl, SerialPort, Settings, StopBits};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_modbus::client::{Context, rtu, tcp};

use super::framing::{Echoes, Port};
use super::stream::Stream;
use crate::{Parity, now};

/// Some devices ignore all that they are asked in the first seconds of each connection.
const LONGEST_WAKING: Duration = Duration::from_secs(5);
/// A bridge that has answered for one unit as lately as this is not to blame for another's silence.
const LATELY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq)]
pub enum Medium {
    Tcp(String),
    Serial { path: PathBuf, baud: u32, parity: Parity, stop_bits: u8 },
}

impl fmt::Display for Medium {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Medium::Tcp(address) => address.fmt(f),
            Medium::Serial { path, .. } => path.display().fmt(f),
        }
    }
}

pub struct Connection {
    pub context: Context,
    /// A second handle on a serial port, to hear what nobody asked for.
    port: Option<Port>,
    /// Keeps other gateways and probes off a serial port.
    _lock: Option<OwnedFd>,
    /// Some devices hang up after they have refused a request.
    pub may_be_ending: bool,
    /// Its first question was ignored, so it is not replaced on a mere suspicion.
    pub was_slow_to_wake: bool,
    opened: Duration,
    /// When it last brought an answer.
    pub heard: Option<Duration>,
}

impl Connection {
    fn new(context: Context, port: Option<Port>, lock: Option<OwnedFd>) -> Connection {
        Connection {
            context,
            port,
            _lock: lock,
            may_be_ending: false,
            was_slow_to_wake: false,
            opened: now(),
            heard: None,
        }
    }

    /// Whether it is still of use after a question that was `asked` then has had no answer. A serial port is opened again, to
    /// throw late answers away.
    pub fn outlives_silence(&self, asked: Duration) -> bool {
        let is_waking = self.heard.is_none() && asked < self.opened + LONGEST_WAKING;
        self.port.is_none() && (is_waking || self.was_slow_to_wake && asked < self.sound_until())
    }

    /// Until then, a unit's silence is not held against it.
    pub fn sound_until(&self) -> Duration {
        self.heard.map_or(Duration::ZERO, |heard| heard + LATELY)
    }

    /// Throws away what has come on a serial line with no question, if that may have been an answer, and says whether it was.
    pub fn drain(&self) -> bool {
        self.port.as_ref().is_some_and(Port::drain)
    }

    /// Whether no answer arrives for this long. If one does, the connection is of no more use.
    pub async fn stays_silent(&self, span: Duration) -> bool {
        let Some(port) = &self.port else { return true };
        timeout(span, port.hear_an_answer()).await.is_err()
    }
}

/// It changes none of the port's settings, which may be another's.
fn lock(port: &Path) -> io::Result<OwnedFd> {
    let file =
        rustix::fs::open(port, OFlags::RDWR | OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    flock(&file, FlockOperation::NonBlockingLockExclusive)
        .map_err(|_| io::Error::other("it is in use by another program"))?;
    Ok(file)
}

impl Medium {
    /// The same, by the one name that its port has just now. A link, as in /dev/serial/by-id, comes and goes with its adapter.
    pub fn resolved(&self) -> Medium {
        let mut resolved = self.clone();
        if let Medium::Serial { path, .. } = &mut resolved
            && let Ok(real) = path.canonicalize()
        {
            *path = real;
        }
        resolved
    }

    /// What the other end has not received within `patience` is never delivered.
    pub async fn open(&self, echoes: &Echoes, patience: Duration) -> io::Result<Connection> {
        match self {
            Medium::Tcp(address) => {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                // Otherwise the kernel would go on trying to deliver a write long after it was given up.
                socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
                #[cfg(target_os = "linux")]
                socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(patience))?;
                Ok(Connection::new(tcp::attach(Stream::new(stream)), None, None))
            }
            Medium::Serial { path, baud, parity, stop_bits } => {
                let lock = lock(path)?;
                let port = SerialPort::open(path, |mut settings: Settings| {
                    settings.set_raw();
                    settings.set_baud_rate(*baud)?;
                    settings.set_char_size(CharSize::Bits8);
                    settings.set_flow_control(FlowControl::None);
                    settings.set_stop_bits(if *stop_bits == 2 { StopBits::Two } else { StopBits::One });
                    settings.set_parity(match parity {
                        Parity::None => serial2_tokio::Parity::None,
                        Parity::Even => serial2_tokio::Parity::Even,
                        Parity::Odd => serial2_tokio::Parity::Odd,
                    });
                    Ok(settings)
                })?;
                // What is waiting there answers questions that were given up.
                port.discard_buffers()?;
                let port = Port::new(port, echoes.clone());
                Ok(Connection::new(rtu::attach(port.clone()), Some(port), Some(lock)))
            }
        }
    }

    /// Whether a new connection is still open after so long. A serial port has none.
    pub async fn stays_open(&self, span: Duration) -> bool {
        let Medium::Tcp(address) = self else { return false };
        let Ok(stream) = TcpStream::connect(address).await else { return false };
        timeout(span, stream.peek(&mut [0])).await.is_err()
    }

    /// How long this many bytes take on the wire.
    pub fn time_for(&self, bytes: u32) -> Duration {
        match self {
            Medium::Tcp(_) => Duration::ZERO,
            Medium::Serial { baud, .. } => Duration::from_secs(11) * bytes / *baud,
        }
    }
}
