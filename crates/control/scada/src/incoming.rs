//! What a master sends, with a time before which it cannot have arrived.
//!
//! The time of reading will not do, since the outstation may have been paused meanwhile. So a socket is looked at often,
//! and all that is found in it is dated from the last look that emptied it.

use std::io::{self, ErrorKind, Read};
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// The longest wait between two looks. A command is dated up to twice this too early.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Modbus has no keep-alive, so this is how a master that has vanished gives up its place.
const IDLE_FOR_AT_MOST: Duration = Duration::from_secs(120);

pub struct Incoming<'s> {
    stream: &'s TcpStream,
    /// Nothing that is still unread came before this...
    emptied: Instant,
    /// ...and nothing that was read last came before this.
    pub arrived: Instant,
}

impl Incoming<'_> {
    /// The connection did not exist before `opened`.
    pub fn new(stream: &TcpStream, opened: Instant) -> io::Result<Incoming<'_>> {
        stream.set_read_timeout(Some(LOOK_EVERY))?;
        Ok(Incoming { stream, emptied: opened, arrived: opened })
    }

    /// As a read, but `None` if nothing has come in a short while.
    pub fn look(&mut self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        let began = Instant::now();
        let length = match self.stream.read(buffer) {
            Ok(length) => Some(length),
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => None,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(None),
            Err(error) => return Err(error),
        };
        self.arrived = self.emptied;
        if length != Some(buffer.len()) {
            self.emptied = began;
        }
        Ok(length)
    }
}

impl Read for Incoming<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let began = Instant::now();
        loop {
            match self.look(buffer)? {
                Some(length) => return Ok(length),
                None if self.emptied > began + IDLE_FOR_AT_MOST => return Err(ErrorKind::TimedOut.into()),
                None => {}
            }
        }
    }
}
