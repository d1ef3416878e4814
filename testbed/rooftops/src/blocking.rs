//! A connection that sends any bytes, and waits for each answer.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use poletop_sep2::tls::Identity;
use rustls::crypto::CryptoProvider;
use rustls::{ClientConnection, StreamOwned};

use crate::{Answer, request, settings};

/// For what should happen at once, on a machine that may be very busy.
pub const AGES: Duration = Duration::from_secs(120);

pub fn socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(AGES))?;
    socket.set_nodelay(true).map(|()| socket)
}

/// With the bytes that have passed either way.
pub struct Counted(pub TcpStream, pub usize);

impl Read for Counted {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.read(bytes).inspect(|count| self.1 += count)
    }
}

impl Write for Counted {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|count| self.1 += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Client {
    pub stream: StreamOwned<ClientConnection, Counted>,
    received: Vec<u8>,
}

impl Client {
    pub fn over(socket: TcpStream, identity: Option<&Identity>, provider: Arc<CryptoProvider>) -> Client {
        let tls = ClientConnection::new(settings(identity, provider), Ipv4Addr::LOCALHOST.into()).unwrap();
        Client { stream: StreamOwned::new(tls, Counted(socket, 0)), received: Vec::new() }
    }

    pub fn send(&mut self, bytes: impl AsRef<[u8]>) -> io::Result<()> {
        self.stream.write_all(bytes.as_ref()).and_then(|()| self.stream.flush())
    }

    pub fn begin(&mut self, method: &str, path: &str, body: &str) -> io::Result<()> {
        self.send(request(method, path, body))
    }

    pub fn answer(&mut self) -> io::Result<Answer> {
        let mut bytes = [0; 4096];
        loop {
            if let Some(answer) = Answer::take_from(&mut self.received)? {
                return Ok(answer);
            }
            match self.stream.read(&mut bytes) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => self.received.extend(&bytes[..count?]),
            }
        }
    }

    pub fn try_ask(&mut self, method: &str, path: &str, body: &str) -> io::Result<Answer> {
        self.begin(method, path, body).and_then(|()| self.answer())
    }

    pub fn ask(&mut self, method: &str, path: &str, body: &str) -> Answer {
        self.try_ask(method, path, body).unwrap()
    }

    pub fn get(&mut self, path: &str) -> Answer {
        self.ask("GET", path, "")
    }
}

/// Whether the server has hung up, and not merely kept silent.
pub fn is_closed<T>(result: io::Result<T>) -> bool {
    result.is_err_and(|error| !matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut))
}
