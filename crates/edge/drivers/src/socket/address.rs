//! Where the socket listens.

use std::fs;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use socket2::{Domain, SockAddr, Socket, Type};

#[derive(Clone, Debug, PartialEq)]
pub enum Address {
    Unix(PathBuf),
    Tcp(SocketAddr),
}

impl Address {
    pub fn parse(text: &str, folder: &Path) -> Result<Address> {
        if text.contains('/') || !text.contains(':') {
            return Ok(Address::Unix(folder.join(text)));
        }
        let address = text.parse().ok().filter(|address: &SocketAddr| address.ip().is_loopback());
        address.map(Address::Tcp).with_context(|| {
            format!("`socket` has no authentication, so it must be a path or like 127.0.0.1:7500, and not `{text}`")
        })
    }

    pub fn listen(&self) -> Result<Socket> {
        let socket: Socket = match self {
            Address::Tcp(address) => {
                TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?.into()
            }
            Address::Unix(path) => listen_at(path).with_context(|| format!("cannot listen on {}", path.display()))?,
        };
        socket.set_nonblocking(true)?;
        Ok(socket)
    }
}

/// Replaces the socket that a dead gateway left behind, but not a live one's, nor any other kind of file.
fn listen_at(path: &Path) -> Result<Socket> {
    let address = SockAddr::unix(path)?;
    if fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket()) {
        let probe = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        probe.set_nonblocking(true)?;
        let is_dead = probe.connect(&address).is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused);
        ensure!(is_dead, "another process is listening there");
        fs::remove_file(path)?;
    }
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.bind(&address)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o660))?;
    socket.listen(128)?;
    Ok(socket)
}
