//! The events of a scenario, as they were written.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use poletop_language::leave::Leave;
use poletop_language::{Grid, NamedRow, Sheet};

use crate::{ConditionsChange, Overriding, ProgramText};

#[derive(Clone, Debug)]
pub struct Event {
    /// From second 0.
    pub at: Duration,
    pub happening: Happening,
}

/// In all of these, a `lasting` of `None` means to the end of the run.
#[derive(Clone, Debug)]
pub enum Happening {
    Plant(PlantEvent),
    Fault { who: Who, fault: Fault, lasting: Option<Duration> },
    Operator(Request),
}

#[derive(Clone, Debug)]
pub enum PlantEvent {
    /// `feeders` of `None` means all; `over` of zero, a step.
    Ramp {
        quantity: Quantity,
        feeders: Option<Vec<String>>,
        to: f64,
        over: Duration,
    },
    /// These buses report a square wave in place of their true voltage.
    Oscillate {
        buses: Vec<String>,
        centre_pu: f64,
        amplitude_pu: f64,
        period: Duration,
        lasting: Option<Duration>,
    },
    /// Every device repeats its last values exactly.
    Freeze {
        lasting: Option<Duration>,
    },
    Mute {
        buses: Vec<String>,
        inverters: Vec<String>,
        lasting: Option<Duration>,
    },
    /// These switches are worked from outside, as by a relay or a crew.
    Switch {
        switches: Vec<String>,
        closed: bool,
    },
    /// In place of the readings played back until now.
    Readings(Grid),
    /// A fault of these buses' gateways, or of these controllers' links to gateways. With neither, it is of all.
    Field {
        buses: Vec<String>,
        controllers: Vec<String>,
        fault: Fault,
        lasting: Option<Duration>,
    },
    /// The report takes these buses' gateways to be out of service, whatever they do. With none, it is all of them.
    LeaveOut {
        buses: Vec<String>,
        lasting: Option<Duration>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Quantity {
    /// From 0 to 1.
    Sun,
    /// A multiplier.
    Load,
    /// The head voltage, per unit.
    Source,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Who {
    All,
    Named(Vec<String>),
    Keepers,
    Leader,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill {
        disk: Disk,
    },
    Pause,
    /// From all other controllers; those cut off together still hear each other. `one_way` loses only what they send.
    Partition {
        one_way: bool,
        devices: bool,
    },
    /// What the others send them is lost.
    Deafness,
    Links(ConditionsChange),
    /// Every write to the disk fails. In simulation only.
    FullDisk,
    /// A step of the wall clock.
    Clock {
        offset_s: f64,
    },
}

/// What a killed controller finds when it starts again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Keep,
    Empty,
    /// As it was at second 0.
    Old,
    /// With some bytes of each file overwritten.
    Corrupt,
}

impl Disk {
    pub(crate) const NAMED: [(&str, Disk); 4] =
        [("keep", Disk::Keep), ("empty", Disk::Empty), ("old", Disk::Old), ("corrupt", Disk::Corrupt)];
}

/// What the gateways' calendars read when the plant starts, in seconds since 1970: noon on 5 January 2027. Their zone is UTC.
pub const CALENDAR_S: i64 = (20_823 * 24 + 12) * 3_600;

/// What an operator asks of the keepers. It may well be refused.
#[derive(Clone, Debug)]
pub enum Request {
    Deploy {
        program: ProgramText,
        grid: Option<Grid>,
        leave: Leave,
    },
    Remove(poletop_language::ProgramName),
    Put {
        relation: String,
        row: NamedRow,
    },
    /// Every row of a CSV file, as one change.
    PutFile {
        relation: String,
        file: Arc<Sheet>,
    },
    Delete {
        relation: String,
        row: NamedRow,
    },
    /// Rows of a schedule. Their times have offsets, and are by the plant's calendar.
    Schedule {
        relation: String,
        file: Arc<Sheet>,
    },
    Overriding(Overriding),
}

impl Request {
    /// As the `do` of a scenario.
    pub fn verb(&self) -> &'static str {
        match self {
            Request::Deploy { .. } => "deploy",
            Request::Remove(_) => "remove",
            Request::Put { .. } | Request::PutFile { .. } => "put",
            Request::Schedule { .. } => "schedule",
            Request::Delete { .. } => "delete",
            Request::Overriding(it) => it.verb(),
        }
    }
}

/// What is deployed, put or deleted: `curtail.rules`, or `ceiling feeder=f1 pu=1.04`.
impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Request::Deploy { program, .. } => f.write_str(&program.name),
            Request::Remove(program) => program.fmt(f),
            Request::Overriding(it) => it.fmt(f),
            Request::PutFile { relation, file } | Request::Schedule { relation, file } => {
                write!(f, "{relation}, {} rows", file.row_count())
            }
            Request::Put { relation, row } | Request::Delete { relation, row } => {
                f.write_str(relation)?;
                row.iter().try_for_each(|(column, value)| write!(f, " {column}={value}"))
            }
        }
    }
}
