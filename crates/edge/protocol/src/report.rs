//! What a host asks a gateway for an operator who is looking, and what it is told. Control never depends on either.

use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::evidence::Standing;
use poletop_plan::overrides::Override;
pub use poletop_plan::write::Source;
use poletop_plan::{Command, DeviceName, KeyGeneration, Memory, NodeId, Revision, Rows, deflate};
use serde::{Deserialize, Serialize};

use crate::history::{Cursor, Pace, Page};
use crate::leaf::Values;
use crate::link::MAX_DATAGRAM;
use crate::{Reason, Remote};

/// What a poor link has left for replies, beside the frames. After a reply of several datagrams, a gateway hears no
/// question until it would have been sent at this rate.
pub const REPLY_BYTES_PER_S: f64 = 10_000.0;
/// However long its last reply was, a gateway answers again after this. A keeper would not wait for much longer.
pub const LONGEST_REST: Duration = Duration::from_millis(1_500);
/// The reasons in the [`Trouble`]s of the gateway itself, by which the control room knows them.
pub const DISTRUSTED_CLOCK: &str = "its gateway does not trust its clock, and so follows no schedule";
pub const LOST_SAVE: &str = "its gateway follows a save of a schedule that the keepers have lost, until the next save or `--clear`. \
    `poletop watch` shows the present rows";
pub const LACKS_A_PART: &str = "its gateway cannot get a plan, an override or a schedule that has been saved, and so follows no later change that would raise an output";
/// Its hosts say this, since it may not hear a question.
pub const LACKS_ITS_PLAN: &str = "its gateway is heard but has not taken the newest plan, and may be unable to receive";
/// Of a device that is over a limit of 0, as under a stop or a tag.
pub const RUNS_THOUGH_OFF: &str = "it goes on producing more than its limit of 0";
/// Of a client of IEEE 2030.5, at which nothing can then be confirmed.
pub const NOT_ALL_POSTED: &str = "it does not post every phase or inverter that it has declared";
pub const FAILING_DISK: &str = "its gateway cannot write to its disk, which has its `kept` states and its overrides";

/// The content of [`Message::Question`](crate::Message::Question). The reply is `number` and then a [`Report`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub number: u64,
    /// Whether to say what is behind each command, which only `why` needs.
    pub wants_answers: bool,
    /// The gateway's choices and answers whose readings `why` needs.
    pub steps: Vec<Remote>,
    /// Asks for the periods after this one, and for nothing of the present.
    pub history: Option<(Pace, Cursor)>,
}

/// All that a gateway knows at one moment. It names everything, so it can be read whatever plan the gateway has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Of the gateway's binary. It is empty if the driver has not named it.
    pub build: Arc<str>,
    /// Of its assignment, or 0.
    pub revision: Revision,
    pub key_generation: KeyGeneration,
    /// The host whose answer it has applied, unless that is too old to hold a lease.
    pub served_by: Option<NodeId>,
    /// Every fresh sample that the equipment offers, whether or not the program reads it, and then every state.
    pub readings: Vec<InputReadings>,
    /// The day and the hour, if it trusts its time.
    pub calendar: Option<[Number; 2]>,
    pub outputs: Vec<OutputReports>,
    pub troubles: Vec<(DeviceName, Trouble)>,
    /// Those of [`Query::steps`] that it remembers.
    pub steps: Vec<(Remote, GatewayStep)>,
    /// Only in answer to [`Query::history`].
    pub history: Option<Page>,
    /// In place of all the rest on the way to the host, if that is long: the report, deflated. It says much the same of each device.
    pub packed: Vec<u8>,
}

impl Report {
    pub fn of_the_past(page: Page) -> Report {
        Report { history: Some(page), ..Report::default() }.packed_if_over(MAX_DATAGRAM)
    }

    /// One of the present is asked for often, so it is deflated only if it could outlast the gateway's rest on a poor link.
    pub fn packed(self) -> Report {
        self.packed_if_over((REPLY_BYTES_PER_S * LONGEST_REST.as_secs_f64()) as usize)
    }

    fn packed_if_over(self, bytes: usize) -> Report {
        let plain = crate::message::encode(&self);
        if plain.len() > bytes { Report { packed: deflate(&plain), ..Report::default() } } else { self }
    }

    /// `None` if it is damaged, or inflates to more than `longest` gives.
    pub fn unpacked(self, memory: Memory, longest: impl FnOnce() -> usize) -> Option<Report> {
        if self.packed.is_empty() {
            return Some(self);
        }
        let report = postcard::from_bytes(&memory.inflate(&self.packed, longest()).ok()?).ok()?;
        Some(Report { packed: Vec::new(), ..report })
    }
}

/// A choice or an answer of one duty. The cut behind an answer is found as in [`Trace`](crate::Trace).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayStep {
    /// For an answer, the site's answer that it was made from, if its outputs need one.
    pub parent: Option<Remote>,
    /// That of the frame, when the step was made. It is the oldest reading's, unless a slow meter's is held.
    pub age_ms: u32,
    /// That of each input's reading then. It is empty under the usual times, when all are about as old as the frame.
    pub ages_ms: Box<[u32]>,
    /// Of the duty's inputs.
    pub readings: Rows,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InputReadings {
    /// Of its devices. An id is unique only within its table.
    pub table: Arc<str>,
    pub name: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
    pub readings: Vec<Reading>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub device: Arc<str>,
    pub age_ms: u32,
    pub values: Values,
}

/// What is wrong with a device, other than that it cannot be written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trouble {
    /// A phrase for an operator.
    pub why: Arc<str>,
    pub kind: TroubleKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum TroubleKind {
    /// Some of its readings are missing, at least at times.
    Unread,
    /// It is too slow for setpoints to rest steadily on fresh readings of it.
    TooSlow,
    /// It holds its limit, and produces more.
    OverItsLimit,
    /// Other equipment answers for it, so it is neither read nor written.
    Stranger,
}

/// Of one output or state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputReports {
    pub name: Arc<str>,
    pub devices: Vec<OutputReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputReport {
    pub device: Arc<str>,
    /// The last write. A state has none.
    pub written: Option<Written>,
    /// The last command that was carried out, unless the readings behind it have since grown too old.
    pub obeyed: Option<Obeyed>,
    /// This and the next are left out unless [`Query::wants_answers`].
    pub held_back: Option<Box<HeldBack>>,
    /// One for each program, if the output is leased. The first has won.
    pub claims: Vec<Claimed>,
    /// Why the driver cannot get writes through to the equipment.
    pub failure: Option<String>,
    /// How far the equipment is known to have what it is being written.
    pub standing: Standing,
    /// Those that bound it. Their owners and reasons are left out unless [`Query::wants_answers`].
    pub overrides: Vec<Override>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Written {
    pub value: Number,
    pub source: Source,
    pub revision: Revision,
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Obeyed {
    pub command: Command,
    /// Of the plan.
    pub revision: Revision,
    /// Left out unless [`Query::wants_answers`].
    pub answer: Option<Remote>,
}

/// A command that the rules give, and that is not in force.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldBack {
    /// `None` if the gateway did not get so far as to compute it.
    pub command: Option<Command>,
    /// Of the plan.
    pub revision: Revision,
    pub reason: Reason,
}

/// What one program asks of a leased output, before any override.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claimed {
    pub program: poletop_plan::ProgramName,
    /// `None` if it asks for the fail-safe, or its lease has ended.
    pub value: Option<Number>,
    pub failsafe: Number,
    /// Of its lease.
    pub left_ms: u32,
    pub revision: Revision,
    /// The controller whose answer it was, or the gateway itself.
    pub host: Arc<str>,
    /// This and the next are as in an [`OutputReport`], but of this program alone.
    pub obeyed: Option<Obeyed>,
    pub held_back: Option<Box<HeldBack>>,
}

/// Whether an input of this name is the calendar.
pub fn is_clock(name: &str) -> bool {
    name == "clock" || name.ends_with("_clock")
}

impl Report {
    pub fn add_reading(&mut self, table: &Arc<str>, name: &Arc<str>, columns: &Arc<[Arc<str>]>, reading: Reading) {
        match self.readings.iter_mut().find(|it| it.table == *table && it.name == *name && it.columns == *columns) {
            Some(known) => known.readings.push(reading),
            None => self.readings.push(InputReadings {
                table: table.clone(),
                name: name.clone(),
                columns: columns.clone(),
                readings: vec![reading],
            }),
        }
    }

    pub fn add_output(&mut self, name: &Arc<str>, output: OutputReport) {
        match self.outputs.iter_mut().find(|known| known.name == *name) {
            Some(known) => known.devices.push(output),
            None => self.outputs.push(OutputReports { name: name.clone(), devices: vec![output] }),
        }
    }

    /// It must follow the last addition, since devices are looked for by halving.
    pub fn sort(&mut self) {
        self.readings.iter_mut().for_each(|input| input.readings.sort_by(|a, b| a.device.cmp(&b.device)));
        self.outputs.iter_mut().for_each(|output| output.devices.sort_by(|a, b| a.device.cmp(&b.device)));
    }

    /// The reading that a program would get, with these columns in this order. `None` if it would be missing.
    pub fn reading<'a>(
        &self,
        name: &str,
        (table, device): (&str, &Arc<str>),
        wanted: impl Iterator<Item = &'a str>,
    ) -> Option<Reading> {
        let mut of_input = self.readings.iter().filter(|input| *input.name == *name && *input.table == *table);
        let found = of_input.find_map(|input| Some((input, find(&input.readings, device, |it| &it.device)?)));
        let value = |column: &str| match found {
            Some((input, it)) => it.values.get(input.columns.iter().position(|known| **known == *column)?).copied(),
            None => Some(self.calendar?[["day", "hour"].iter().position(|&known| known == column)?]),
        };
        let age_ms = found.map(|(_, it)| it.age_ms).or(is_clock(name).then_some(0))?;
        Some(Reading { device: device.clone(), age_ms, values: wanted.map(value).collect::<Option<_>>()? })
    }

    pub fn output(&self, name: &str, device: &str) -> Option<&OutputReport> {
        find(&self.outputs.iter().find(|output| *output.name == *name)?.devices, device, |it| &it.device)
    }
}

fn find<'a, T>(sorted: &'a [T], device: &str, device_of: fn(&T) -> &str) -> Option<&'a T> {
    sorted.get(sorted.partition_point(|it| device_of(it) < device)).filter(|it| device_of(it) == device)
}
