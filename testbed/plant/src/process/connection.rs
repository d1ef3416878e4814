//! One established device link, with bounded buffers and no waiting.

use std::io::{BufRead, ErrorKind, Read, Write};

use anyhow::{Result, bail, ensure};
use mio::net::TcpStream;
use poletop_device::{Decoder, FromDevice, ToDevice, encode};
use rustls::ServerConnection;

/// A controller that is this far behind, beyond what the kernel holds for it, loses its connection.
const MAX_UNSENT: usize = 1 << 20;

/// After any error, drop it.
pub struct Connection {
    stream: TcpStream,
    tls: ServerConnection,
    decoder: Decoder,
    /// Messages since the last flush, which share a TLS record.
    batch: Vec<u8>,
    /// The socket has said that its end is near, and will not say so again.
    pub is_closing: bool,
    /// It is waiting its turn to be read.
    pub is_unread: bool,
}

impl Connection {
    pub fn new(stream: TcpStream, mut tls: ServerConnection) -> Connection {
        tls.set_buffer_limit(Some(MAX_UNSENT));
        Connection { stream, tls, decoder: Decoder::default(), batch: Vec::new(), is_closing: false, is_unread: true }
    }

    /// Reads one buffer at most, so that no controller can keep the others waiting. Returns whether there may be more.
    pub fn read(&mut self, buffer: &mut [u8], mut deliver: impl FnMut(ToDevice)) -> Result<bool> {
        // The handshake may have read past its own end.
        self.decode(&mut deliver)?;
        let length = match self.stream.read(buffer) {
            Ok(0) => bail!("closed by the controller"),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(true),
            Err(error) => return Err(error.into()),
        };
        let mut sealed = &buffer[..length];
        while !sealed.is_empty() {
            ensure!(self.tls.read_tls(&mut sealed)? > 0, "closed by the controller");
            self.tls.process_new_packets()?;
            self.decode(&mut deliver)?;
        }
        // A short read has emptied the socket, which saves asking again.
        Ok(length == buffer.len() || self.is_closing)
    }

    fn decode(&mut self, deliver: &mut impl FnMut(ToDevice)) -> Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let length = match reader.fill_buf() {
                Ok([]) => bail!("closed by the controller"),
                Ok(bytes) => {
                    self.decoder.push(bytes);
                    bytes.len()
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error.into()),
            };
            reader.consume(length);
            while let Some(message) = self.decoder.pop()? {
                deliver(message);
            }
        }
    }

    /// Returns whether it is the first since the last flush.
    pub fn queue(&mut self, message: &FromDevice) -> Result<bool> {
        let is_first = self.batch.is_empty();
        encode(message, &mut self.batch)?;
        Ok(is_first)
    }

    /// Sends as much as the socket takes. Call it again when the socket can take more.
    pub fn flush(&mut self) -> Result<()> {
        if !self.batch.is_empty() {
            ensure!(self.tls.writer().write(&self.batch)? == self.batch.len(), "the controller is too far behind");
            self.batch.clear();
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
        Ok(())
    }
}
