//! Asks the kernel whether a client has read all that it was sent. A socket has room for hundreds of lines, so room shows nothing.

use std::io;

use socket2::Socket;

#[cfg(target_os = "linux")]
pub fn is_any_unread(socket: &Socket) -> io::Result<bool> {
    // On a Unix socket, a line is the sender's until it is read. By TCP it is soon the receiver's.
    Ok(linux::unsent(socket)? > 0
        || match socket.peer_addr()?.as_socket().zip(socket.local_addr()?.as_socket()) {
            Some((client, own)) => linux::waiting_at(client, own)? > 0,
            None => false,
        })
}

#[cfg(not(target_os = "linux"))]
pub fn is_any_unread(_: &Socket) -> io::Result<bool> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io::{self, Read};
    use std::net::{IpAddr, SocketAddr};
    use std::os::fd::AsRawFd;

    use socket2::{Socket, Type};

    #[allow(unsafe_code)]
    pub fn unsent(socket: &Socket) -> io::Result<libc::c_int> {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the descriptor is open, and this request writes one `int`, which outlives the call.
        let status = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
        if status < 0 { Err(io::Error::last_os_error()) } else { Ok(bytes) }
    }

    /// The bytes that wait at the client's end of a loopback connection. The layouts are those of sock_diag(7).
    pub fn waiting_at(client: SocketAddr, own: SocketAddr) -> io::Result<u32> {
        const LENGTH: u32 = 72;
        const BY_FAMILY: u16 = 20;
        const RECEIVE_QUEUE: usize = 72;
        let address = |of: SocketAddr| match of.ip() {
            IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
            IpAddr::V6(ip) => ip.octets().to_vec(),
        };
        let family = if client.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
        let (sequence_and_sender, all_states, any_interface, no_cookie) = ([0; 8], [0xFF; 4], [0; 4], [0xFF; 8]);
        let request: [&[u8]; 12] = [
            &LENGTH.to_ne_bytes(),
            &BY_FAMILY.to_ne_bytes(),
            &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
            &sequence_and_sender,
            &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
            &all_states,
            &client.port().to_be_bytes(),
            &own.port().to_be_bytes(),
            &address(client),
            &address(own),
            &any_interface,
            &no_cookie,
        ];
        let kind = Type::DGRAM.nonblocking();
        let mut kernel = Socket::new(libc::AF_NETLINK.into(), kind, Some(libc::NETLINK_SOCK_DIAG.into()))?;
        kernel.send(&request.concat())?;
        let mut reply = [0; 256];
        let length = kernel.read(&mut reply)?;
        let is_found = reply[4..6] == BY_FAMILY.to_ne_bytes();
        let bytes = reply[..length].get(RECEIVE_QUEUE..).and_then(<[u8]>::first_chunk).filter(|_| is_found);
        bytes.map(|bytes| u32::from_ne_bytes(*bytes)).ok_or(io::ErrorKind::NotFound.into())
    }
}
