//! How a runner steers `poletop plant --steered`: one JSON value a line.
//!
//! It sends a [`Setup`] and then [`Command`]s, the first of which is `Start`. The plant answers with [`Notice`]s, and
//! exits after `Stop`, or as soon as its standard input closes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::SystemTime;

use poletop_record::Time;
use poletop_scenario::{NetworkChange, Quantity};
use serde::{Deserialize, Serialize};

use crate::{Facts, GridModel, Outage, Progress};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub scenario: PathBuf,
    /// In place of the scenario's own.
    pub seed: Option<u64>,
    /// The folder that `poletop init` made. Its authority signs the gateways' certificates.
    pub cluster: PathBuf,
    /// The areas to serve.
    pub areas: Vec<String>,
    /// Only these of their feeders, and it then binds no more of the grid than that.
    pub feeders: Option<BTreeSet<String>>,
    /// The address on which each gateway opens its socket.
    pub host: IpAddr,
    /// Where each controller listens, by row of `controller.csv`.
    pub controllers: Vec<SocketAddr>,
    /// Where to leave the `PlantRecord` at the end, in postcard. With none, it keeps none and can run without end.
    pub record: Option<PathBuf>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Time 0 of every shard. The wall clock is read once, and may be stepped after that.
    Start {
        origin: SystemTime,
    },
    /// Second 0. Give one a little ahead, so that every shard hears of it in time.
    Begin {
        zero: Time,
    },
    Outage(Outage),
    /// In the links between controllers. Only wired gateways feel it.
    Network(NetworkChange),
    Facts(Facts),
    Model(GridModel),
    /// As the events `sun`, `load` and `source`, from now.
    Ramp {
        quantity: Quantity,
        feeders: Option<Vec<String>>,
        to: f64,
        over_s: f64,
    },
    /// Stops at this time, or at once if that has passed.
    Stop {
        end: Time,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// Each gateway's socket, by name.
    Ready(BTreeMap<String, SocketAddr>),
    /// Ten times a second, while they are being read.
    Progress(Progress),
    /// The record is whole.
    Stopped,
    Failed(String),
}

pub(super) fn write_line(out: &mut impl Write, value: &impl Serialize) -> std::io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    out.write_all(&line)?;
    out.flush()
}
