//! What happened in a run, as the plant and the operator's client saw it, and the report made from that.
//!
//! A [`Record`] holds all that a checker needs. Each plant shard fills a [`PlantRecord`], and the driver adds the rest.
//! Only the traces come from controllers and gateways, and a checker takes them as claims to confirm.

mod disk;
mod merge;
mod overrides;
mod plant;
mod quality;
mod record;
mod replay;
mod report;
mod schedules;
mod series;
mod spans;
mod time;
mod traces;

pub use merge::Share;
pub use overrides::{Obedience, OverrideRequest};
pub use plant::{
    ByDevice, CommandLine, CommandSpell, Episode, FieldRecord, GRACE, InputRecord, Lag, Offer, PlantRecord, Source,
    Totals, Write, in_failsafe,
};
pub use quality::{Customer, Moment, Peak, Quality};
pub use record::{Answer, Fault, FaultKind, HistoryEntry, Operation, Record, Run, Saved, Usage};
pub use replay::Replay;
pub use report::{
    Apart, Change, Costs, FeederHosts, GatewayBytes, Hosts, Memory, Offered, OverrideTimes, Promises, Reached,
    Reaction, Reactions, Report, Servable, Slowest, Spread,
};
pub use schedules::{RowSpell, RowTurn, ScheduleRequest, ScheduledRows, Watch};
pub use series::{Sample, Series};
pub use spans::Spans;
pub use time::Time;
pub use traces::Traces;
