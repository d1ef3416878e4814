//! One connection to the broker, as packets. `rumqttc` encodes them. Its own loop would hold any packet whole, of up to 256 MiB, and
//! would hang up when the answer to a ping waits behind other messages.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::{Buf, BytesMut};
use rumqttc::{Error, Packet};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout, timeout_at};

use crate::meters::LONGEST_MESSAGE;

/// A broker that falls silent is given up within two of these.
pub const KEEPALIVE: Duration = Duration::from_secs(5);
/// With the longest topic, and its length.
const LONGEST_PACKET: usize = LONGEST_MESSAGE + (1 << 16) + 2;

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

pub struct Link {
    stream: Box<dyn Stream>,
    unread: BytesMut,
    /// What is still to come of a packet that is too long.
    to_skip: usize,
    next_ping: Instant,
    /// Whether no byte has come since the last.
    is_silent: bool,
}

pub enum Incoming {
    Packet(Packet),
    /// A message that is passed over, with its topic and its length.
    TooLong(String, usize),
    Nothing,
}

impl Link {
    pub fn new(stream: Box<dyn Stream>) -> Link {
        Link { stream, unread: BytesMut::new(), to_skip: 0, next_ping: Instant::now() + KEEPALIVE, is_silent: false }
    }

    pub async fn send(&mut self, packet: Packet) -> Result<()> {
        let mut bytes = BytesMut::new();
        packet.write(&mut bytes, usize::MAX)?;
        let sending = async {
            self.stream.write_all(&bytes).await?;
            self.stream.flush().await
        };
        Ok(timeout(KEEPALIVE, sending).await??)
    }

    /// Gives [`Incoming::Nothing`] at the latest when that time has come.
    pub async fn next(&mut self, until: Option<Instant>) -> Result<Incoming> {
        loop {
            if let Some(incoming) = self.take()? {
                return Ok(incoming);
            }
            self.unread.reserve(16 << 10);
            let due = until.map_or(self.next_ping, |until| until.min(self.next_ping));
            if let Ok(count) = timeout_at(due, self.stream.read_buf(&mut self.unread)).await {
                ensure!(count? > 0, "it has closed the connection");
                self.is_silent = false;
            }
            if Instant::now() >= self.next_ping {
                ensure!(!std::mem::replace(&mut self.is_silent, true), "it has fallen silent");
                self.next_ping = Instant::now() + KEEPALIVE;
                self.send(Packet::PingReq).await?;
            }
            if Instant::now() >= due {
                return Ok(Incoming::Nothing);
            }
        }
    }

    fn take(&mut self) -> Result<Option<Incoming>> {
        let skipped = self.to_skip.min(self.unread.len());
        self.unread.advance(skipped);
        self.to_skip -= skipped;
        match Packet::read(&mut self.unread, LONGEST_PACKET) {
            Ok(packet) => Ok(Some(Incoming::Packet(packet))),
            Err(Error::InsufficientBytes(_)) => Ok(None),
            Err(Error::PayloadSizeLimitExceeded(length)) => {
                // Its type, and then its length in bytes of which all but the last have their top bit set.
                let header = 2 + self.unread[1..].iter().take_while(|&&byte| byte >= 0x80).count();
                let topic = self.unread[header..].split_first_chunk();
                let topic = topic.and_then(|(&size, rest)| rest.get(..u16::from_be_bytes(size).into()));
                let Some(topic) = topic else { return Ok(None) };
                self.to_skip = header + length;
                Ok(Some(Incoming::TooLong(String::from_utf8_lossy(topic).into(), length - 2 - topic.len())))
            }
            Err(error) => bail!("it has sent a malformed packet: {error}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use rumqttc::{Publish, QoS};

    use super::*;

    #[tokio::test]
    async fn a_huge_message_is_passed_over_and_never_held() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (mut link, mut broker) = (Link::new(Box::new(near)), Link::new(Box::new(far)));
        let sending = async {
            for (topic, length) in [("huge", 20 << 20), ("small", 2)] {
                broker.send(Packet::Publish(Publish::new(topic, QoS::AtMostOnce, vec![b' '; length]))).await.unwrap();
            }
        };
        let (heard, ()) = tokio::join!(async { [link.next(None).await, link.next(None).await] }, sending);
        assert!(matches!(&heard[0], Ok(Incoming::TooLong(topic, length)) if topic == "huge" && *length == 20 << 20));
        assert!(matches!(&heard[1], Ok(Incoming::Packet(Packet::Publish(it))) if it.topic == "small"));
        assert!(link.unread.capacity() < 1 << 20);
    }
}
