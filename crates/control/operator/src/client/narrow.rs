//! Gets TCP over a path that drops long packets without a word. Once a server has left a call unanswered, the next
//! connections to it ask for short segments, which holds in both directions.

use std::collections::BTreeMap;
use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::net::{TcpSocket, TcpStream, lookup_host};

/// What fits an IPv4 packet of 576 bytes.
const SHORT_SEGMENT: u32 = 536;
const REMEMBERED: Duration = Duration::from_secs(600);

/// By address.
static UNANSWERED: Mutex<BTreeMap<String, Instant>> = Mutex::new(BTreeMap::new());

pub fn note_unanswered(address: &str) {
    if let Ok(mut all) = UNANSWERED.lock() {
        all.insert(address.to_owned(), Instant::now());
    }
}

pub async fn connect(address: &str) -> io::Result<TcpStream> {
    if !UNANSWERED.lock().is_ok_and(|all| all.get(address).is_some_and(|at| at.elapsed() < REMEMBERED)) {
        return TcpStream::connect(address).await;
    }
    let mut last = Err(io::ErrorKind::NotFound.into());
    for address in lookup_host(address).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
        last = match socket.and_then(|it| socket2::SockRef::from(&it).set_tcp_mss(SHORT_SEGMENT).map(|()| it)) {
            Ok(socket) => socket.connect(address).await,
            Err(error) => Err(error),
        };
        if last.is_ok() {
            break;
        }
    }
    last
}
