//! The plant stands in for the grid: feeders with real physics, their devices, and the real gateways in
//! front of those.
//!
//! [`Plant`] has no I/O, clock or randomness of its own, so the simulator and `poletop plant` drive the same code. It
//! keeps the part of the record that no controller may be trusted with: readings, writes and reaction times.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod apparatus;
mod devices;
mod episodes;
mod feeder;
mod field;
mod flow;
mod inputs;
mod inventory;
mod inverter;
mod kinds;
mod news;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it unpacks and starts another program")]
pub mod opendss;
mod plant;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it is the driver, with the sockets and clock")]
pub mod process;
mod tally;
mod unserved;
mod wiring;
mod writes;
pub mod wrong_bands;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus as Random;

pub use field::{Configure, GatewayInfo, Rival};
pub use inventory::shards;
pub use news::{Facts, FeederState, GridModel, Outage, Progress};
pub use plant::Plant;
pub use unserved::unserved;

/// Each thing has its own stream of chance, so that what it does is the same whichever others are in its shard.
fn random_for(seed: u64, kind: &str, name: &str) -> Random {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(kind.as_bytes()).update(b"/").update(name.as_bytes());
    Random::from_seed(hasher.finalize().into())
}
