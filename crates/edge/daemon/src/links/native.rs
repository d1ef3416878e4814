//! One device link: TCP, mutual TLS, and the messages of `docs/device-link.md`. It never blocks.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use poletop_device::{Decoder, ToDevice, encode};
use rustls::{ClientConfig, ClientConnection};

use super::LinkEvent;

/// Room for the claims of tens of thousands of devices. A gateway that is further behind than this loses its link.
const MAX_UNSENT: usize = 4 << 20;

pub struct Link {
    socket: TcpStream,
    tls: ClientConnection,
    decoder: Decoder,
    /// It is due a turn.
    awake: bool,
    /// The other end has closed, and no further event will say so.
    ending: bool,
}

impl Link {
    pub fn connect(address: SocketAddr, tls: Arc<ClientConfig>, registry: &Registry, token: Token) -> io::Result<Link> {
        let mut socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut tls = ClientConnection::new(tls, poletop_trust::server_name()).map_err(io::Error::other)?;
        tls.set_buffer_limit(Some(MAX_UNSENT));
        Ok(Link { socket, tls, decoder: Decoder::default(), awake: false, ending: false })
    }

    pub fn move_to(&mut self, from: &Registry, to: &Registry, token: Token) -> io::Result<()> {
        from.deregister(&mut self.socket)?;
        to.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Says whether it was asleep.
    pub fn wake(&mut self, event: &mio::event::Event) -> bool {
        self.ending |= event.is_read_closed() || event.is_error();
        !std::mem::replace(&mut self.awake, true)
    }

    /// Reads once, and writes what is waiting. Says whether there may be more to read.
    pub fn turn(&mut self, buffer: &mut [u8], report: impl FnMut(LinkEvent)) -> io::Result<bool> {
        self.awake = match self.socket.read(buffer) {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the gateway closed it")),
            Ok(length) => {
                self.decode(&buffer[..length], report)?;
                // A short read has emptied the socket. To ask again would double the system calls for each reading.
                length == buffer.len() || self.ending
            }
            Err(error) if is_not_ready(&error) => false,
            Err(error) => return Err(error),
        };
        self.flush()?;
        Ok(self.awake)
    }

    fn decode(&mut self, mut bytes: &[u8], mut report: impl FnMut(LinkEvent)) -> io::Result<()> {
        while !bytes.is_empty() {
            let was_handshaking = self.tls.is_handshaking();
            if self.tls.read_tls(&mut bytes)? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "the gateway ended the session"));
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
            if was_handshaking && !self.tls.is_handshaking() {
                report(LinkEvent::Opened);
            }
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                self.decoder.push(plain);
                let length = plain.len();
                reader.consume(length);
            }
            while let Some(message) = self.decoder.pop().map_err(io::Error::other)? {
                report(LinkEvent::Message(message));
            }
        }
        Ok(())
    }

    /// All in one TLS record and one system call, if they fit.
    pub fn send(&mut self, messages: &[ToDevice], scratch: &mut Vec<u8>) -> io::Result<()> {
        scratch.clear();
        messages.iter().try_for_each(|message| encode(message, scratch)).map_err(io::Error::other)?;
        self.tls.writer().write_all(scratch).map_err(|_| io::Error::other("the gateway has stopped reading"))?;
        self.flush()
    }

    pub fn close(mut self) {
        self.tls.send_close_notify();
        let _ = self.flush();
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.socket) {
                Err(error) if is_not_ready(&error) => break,
                written => written?,
            };
        }
        Ok(())
    }
}

/// A socket that is still connecting says so in one way on Linux, and in the other on macOS.
fn is_not_ready(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected)
}
