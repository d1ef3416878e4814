//! How gateways are attached to the network, and what befalls their radios by chance.

use std::time::Duration;

use crate::ConditionsChange;

/// By default each gateway has a link to every controller of its area, and each link loses packets by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct GatewayLinks {
    /// Each is behind its own controller, and reaches the others only through that one's link.
    pub is_wired: bool,
    /// All the links of a gateway lose packets together.
    pub has_one_radio: bool,
    /// Each is behind a NAT, which lets a controller in only for this long after the last packet that the gateway sent it.
    pub nat: Option<Duration>,
    /// As in a gateway's configuration.
    pub keepalive: Option<Duration>,
    /// A share of the gateways, and how their links differ from the scenario's `device_links`.
    pub weak: Option<(f64, ConditionsChange)>,
    /// While a gateway is dark, all that it sends or is sent is lost.
    pub dark: Option<Spells>,
    /// While it is stalled, all of that waits.
    pub stalls: Option<Spells>,
    /// From second 0. No spell lasts beyond this.
    pub until: Option<Duration>,
}

/// Spells that come to each gateway at random, with no regard to the others.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spells {
    /// The mean time from the start of one to the start of the next. It is more than `longest`.
    pub every: Duration,
    pub shortest: Duration,
    pub longest: Duration,
}
