//! The one UDP socket, for all other controllers.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};

/// Room for every peer's burst at once. The system may allow less.
const BUFFER: usize = 1 << 20;

/// An IPv6 socket writes IPv4 addresses as IPv6 ones. That is hidden here, or the transport would take the answer to a
/// dial for a stranger's.
#[derive(Clone)]
pub struct Socket {
    udp: Arc<UdpSocket>,
    is_ipv6: bool,
}

impl Socket {
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Socket> {
        let mut udp = UdpSocket::bind(address)?;
        let options = socket2::SockRef::from(&udp);
        let _ = options.set_recv_buffer_size(BUFFER);
        let _ = options.set_send_buffer_size(BUFFER);
        registry.register(&mut udp, token, Interest::READABLE)?;
        Ok(Socket { udp: udp.into(), is_ipv6: address.is_ipv6() })
    }

    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> io::Result<(SocketAddr, &'a [u8])> {
        let (length, mut from) = self.udp.recv_from(buffer)?;
        from.set_ip(from.ip().to_canonical());
        Ok((from, &buffer[..length]))
    }

    pub fn send(&self, to: SocketAddr, bytes: &[u8]) {
        let to = match to {
            SocketAddr::V4(v4) if self.is_ipv6 => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
            _ => to,
        };
        // A full buffer or a missing route is one more way to lose a packet.
        if let Err(error) = self.udp.send_to(bytes, to) {
            tracing::debug!(%to, %error, "cannot send");
        }
    }
}
