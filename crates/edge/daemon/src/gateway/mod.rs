//! The gateway's daemon: a [`poletop_gateway::Gateway`] between a UDP socket and the drivers. See `docs/gateway.md`.

mod calendar;
mod config;
mod daemon;
mod driver;
mod equipment;
mod state_file;
mod together;

use std::path::Path;

pub use calendar::WallClock;
pub use config::{CONFIG_FILE, Config};
pub use daemon::Daemon;
pub use driver::Driver;
pub use equipment::Equipment;
pub use mio::Waker;
pub use poletop_drivers::{DriverConfig, EquipmentConfig};
use poletop_plan::Contact;
use poletop_trust::{Credentials, Purpose};
use serde::{Deserialize, Serialize};
pub use state_file::{DiskWork, RunDiskWork};
pub use together::Together;

use crate::Traffic;
use crate::noise::Noise;

/// For the gateway that holds these credentials, wherever it runs. `boot` must be random, and new at each start.
pub fn core_config(
    credentials: &Credentials,
    contacts: Vec<Contact>,
    boot: u64,
    trace: bool,
) -> poletop_gateway::Config {
    let signer = credentials.clone();
    poletop_gateway::Config {
        name: credentials.identity().name.as_str().into(),
        boot,
        memory: poletop_plan::Memory::UNLIMITED,
        sign: Box::new(move |text| signer.sign(Purpose::LetGo, text)),
        contacts,
        trace,
        signatures: Box::new(credentials.trust().clone()),
        security: Box::new(Noise::new(credentials)),
    }
}

/// What a gateway has done since it started, as seen from outside. `metrics.rs` says what each means.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub boot: u64,
    pub uptime_s: f64,
    /// Of its assignment, or 0.
    pub revision: u64,
    pub gateway: poletop_gateway::Counters,
    pub traffic: Traffic,
    pub outputs: u64,
    pub outputs_in_failsafe: u64,
    pub outputs_failing: u64,
    pub is_clock_trusted: bool,
    pub is_config_refused: bool,
    pub disk_errors: u64,
    pub late_s: f64,
}

impl Totals {
    /// From a gateway's `counters` file, at most a second old. It fails if none have been written yet.
    pub fn read(path: &Path) -> std::io::Result<Totals> {
        crate::totals::read(path)
    }
}
