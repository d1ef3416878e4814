//! Which calls are worked on, since anyone can make one and each costs a signature's check.
//!
//! Once the budget that is open to all has run out, a caller is sent a token, which it returns to prove its address. Those
//! that do so share a reserve, of which no one address can take much.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use crate::Instant;
use crate::budget::Budget;

/// An address that has been served within this leaves half of the reserve to those that have not.
const REMEMBERED: Duration = Duration::from_secs(10);

pub struct Admission {
    open: Budget<256, 1>,
    reserve: Budget<64, 4>,
    /// The reserve bounds how many there are.
    served: BTreeMap<IpAddr, Served>,
}

struct Served {
    at: Instant,
    share: Budget<16, 50>,
}

/// What one caller can be expected to have to itself: an IPv4 address with all its ports, or an IPv6 subnet.
pub fn source_of(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip @ IpAddr::V4(_) => ip,
    }
}

impl Admission {
    pub const IDLE: Admission = Admission { open: Budget::FULL, reserve: Budget::FULL, served: BTreeMap::new() };

    pub fn admits_anyone(&mut self, now: Instant) -> bool {
        self.open.take(now)
    }

    pub fn admits_proven(&mut self, now: Instant, origin: SocketAddr) -> bool {
        let source = source_of(origin);
        let served = self.served.get(&source);
        let mut share = served.map_or(Budget::FULL, |served| served.share);
        let is_admitted =
            share.take(now) && if served.is_some() { self.reserve.take_spare(now) } else { self.reserve.take(now) };
        if is_admitted {
            self.served.insert(source, Served { at: now, share });
        }
        is_admitted
    }

    pub fn upkeep(&mut self, now: Instant) {
        self.served.retain(|_, served| now - served.at < REMEMBERED);
    }
}
