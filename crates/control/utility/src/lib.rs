//! `poletop sep2`: the gateways of many feeders in one process, whose equipment polls one IEEE 2030.5 server.
//!
//! `docs/ieee-2030-5.md` is the guide, and `journal/sep2-on-the-cluster.md` has the reasons.
//!
//! ```text
//! keepers <── registrar ──> directory ──> the fleet of `poletop-sep2` <── TLS ── clients
//!                                             ^ setpoints   │ reports
//! hosts   <── a gateway's daemon, in `pool` <──> `driver` <─┴─ `heard`
//! ```
//!
//! Clients and gateways have threads apart, so that no flood of handshakes makes a gateway late. `tenure` says whether this process
//! is still the cluster's server.

mod bookmark;
mod config;
mod declared;
mod directory;
mod driver;
mod heard;
mod pool;
mod registrar;
mod seat;
mod service;
mod shared;
mod succession;
mod telemetry;
mod tenure;

pub use seat::Replaced;
pub use service::Service;
