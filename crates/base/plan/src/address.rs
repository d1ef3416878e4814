//! Where a controller, a gateway or a device listens.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};

/// `host:port`, where the host is a name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not host:port, such as `10.1.2.3:7400` or `[fd00::7]:7400`")]
pub struct NotAnAddress(String);

impl Address {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn host(&self) -> &str {
        split(&self.0).expect("it was checked").0
    }

    pub fn port(&self) -> u16 {
        split(&self.0).expect("it was checked").1
    }

    /// The same for every way to write one address.
    pub fn normalized(&self) -> (String, u16) {
        let ip = self.host().parse::<IpAddr>().map(|ip| ip.to_canonical().to_string());
        (ip.unwrap_or_else(|_| self.host().trim_end_matches('.').to_ascii_lowercase()), self.port())
    }
}

fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    // Digits and dots alone are a mistyped IPv4 address, and no name.
    let is_name = |host: &str| {
        host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c))
            && host.chars().any(|c| !c.is_ascii_digit() && c != '.')
    };
    let host = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.strip_suffix(']').filter(|host| host.parse::<Ipv6Addr>().is_ok()),
        None => Some(host).filter(|host| is_name(host) || host.parse::<IpAddr>().is_ok()),
    };
    host.zip(port.parse().ok())
}

impl std::str::FromStr for Address {
    type Err = NotAnAddress;

    fn from_str(text: &str) -> Result<Address, NotAnAddress> {
        let usable = split(text).is_some_and(|(_, port)| port != 0);
        if usable { Ok(Address(text.to_owned())) } else { Err(NotAnAddress(text.to_owned())) }
    }
}

impl TryFrom<String> for Address {
    type Error = NotAnAddress;

    fn try_from(text: String) -> Result<Address, NotAnAddress> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Address {
        // Through `new`, which drops an IPv6 scope: it would mean nothing on another machine.
        Address(SocketAddr::new(address.ip(), address.port()).to_string())
    }
}
