//! Where a controller, a gateway or a device listens.

use std::net::{Ipv6Addr, SocketAddr};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// `host:port`, where the host is a name or an IP address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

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
}

fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let is_name =
        |host: &&str| !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    let host = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.strip_suffix(']').filter(|host| host.parse::<Ipv6Addr>().is_ok()),
        None => Some(host).filter(is_name),
    };
    host.zip(port.parse().ok())
}

impl std::str::FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Address> {
        let usable = split(text).is_some_and(|(_, port)| port != 0);
        ensure!(usable, "`{text}` is not host:port, such as `10.1.2.3:7400` or `[fd00::7]:7400`");
        Ok(Address(text.to_owned()))
    }
}

impl TryFrom<String> for Address {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Address> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Address {
        // Through `new`, which drops an IPv6 scope: it would mean nothing on another machine.
        Address(SocketAddr::new(address.ip(), address.port()).to_string())
    }
}
