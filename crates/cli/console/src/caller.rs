//! Which user of this machine is at the other end of a connection.

use std::net::SocketAddr;

/// How Linux lists a connection that is open both ways. One that has been closed is listed as root's.
const ESTABLISHED: &str = "01";
/// It could read the profile anyway, and relays for a browser outside a virtual machine.
const ROOT: &str = "0";

/// Whether it is ours or root.
pub fn is_our_user(ours: SocketAddr, theirs: SocketAddr) -> bool {
    std::fs::read_to_string("/proc/net/tcp").is_ok_and(|sockets| have_one_owner(&sockets, ours, theirs))
}

fn have_one_owner(sockets: &str, ours: SocketAddr, theirs: SocketAddr) -> bool {
    owner(sockets, theirs, ours).is_some_and(|user| user == ROOT || Some(user) == owner(sockets, ours, theirs))
}

fn owner(sockets: &str, local: SocketAddr, remote: SocketAddr) -> Option<&str> {
    let (local, remote) = (as_listed(local)?, as_listed(remote)?);
    sockets.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [_, from, to, ESTABLISHED, _, _, _, user, ..] if from == local && to == remote => Some(user),
        _ => None,
    })
}

fn as_listed(address: SocketAddr) -> Option<String> {
    let SocketAddr::V4(address) = address else { return None };
    Some(format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port()))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_connection_of_this_process_is_our_users() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ours = listener.local_addr().unwrap();
        let _calling = TcpStream::connect(ours).unwrap();
        let (_called, theirs) = listener.accept().unwrap();
        assert!(is_our_user(ours, theirs));
    }

    #[test]
    fn another_users_connection_is_not_even_once_it_is_closed() {
        let [ours, theirs] = [8400, 50_000].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let [us, them] = [ours, theirs].map(|it| as_listed(it).unwrap());
        for (state, user, expected) in [("01", 1000, true), ("01", 0, true), ("01", 1001, false), ("05", 0, false)] {
            let sockets = format!("0: {us} {them} 01 0:0 0:0 0 1000 0 7\n1: {them} {us} {state} 0:0 0:0 0 {user} 0 8");
            assert_eq!(have_one_owner(&sockets, ours, theirs), expected, "{sockets}");
        }
    }
}
