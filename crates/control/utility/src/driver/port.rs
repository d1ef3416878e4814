//! One output of one device: what it has been written, and what the device has shown of that.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_drivers::Witness;
use poletop_gateway::{Gateway, Instant, Source, Write};
use poletop_language::Sep2Row;
use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::evidence::{Evidence, Standing, Taken};
use poletop_plan::overrides::Allowed;
use poletop_plan::vocabulary::{EXPORT_LIMIT, LIMIT};
use poletop_sep2::{Lease, Output, Setpoint, Time, Values};

use super::Moment;
use crate::telemetry::{Flow, Telemetry};

const OUTPUTS: [(&str, Output); 6] = [
    (LIMIT, Output::GenerationLimit),
    (EXPORT_LIMIT, Output::ExportLimit),
    ("import_limit", Output::ImportLimit),
    ("load_limit", Output::LoadLimit),
    ("energize", Output::Energize),
    ("connect", Output::Connect),
];
const UNKNOWN_OUTPUT: &str = "IEEE 2030.5 has only limit, export_limit, import_limit, load_limit, energize and connect";
const OUT_OF_RANGE: &str = "a limit below 0 is sent as 0, and a switch above 0 as 1";
const LACKED: &str = "its DERCapability or DERSettings says that it does not have this control";
/// Of the writes that a device has started, and posted no reading since.
const MOST_UNMEASURED: usize = 16;

/// The statuses of a response.
const STARTED: u8 = 2;
const OPTED_OUT_OR_REJECTED: [u8; 5] = [4, 8, 10, 252, 253];

pub struct Port {
    pub name: Arc<str>,
    output: Option<Output>,
    /// The last, and since when its value has stood.
    write: Option<(Write, Time)>,
    /// The fail-safe of an output that a deploy has dropped.
    pub left_at: Option<Number>,
    allowed: Allowed,
    bounded: Time,
    /// When its fail-safe last fell. The device has a higher default until it polls.
    tightened: Option<Time>,
    response: Option<Response>,
    /// The writes that it has said it has started, and when, from the last that a reading has followed.
    started: VecDeque<(Taken, Time)>,
    witness: Witness,
    /// The last flow that it bounds.
    measured: Option<Flow>,
    told: Condition,
    /// `None` while it is not watched.
    evidence: Option<Evidence>,
}

#[derive(Clone, Copy)]
enum Response {
    /// It has been within the present bounds since then. It `is_current` while no other value has been written.
    Started {
        value: u32,
        since: Time,
        is_current: bool,
    },
    Refused,
}

#[derive(Clone, Copy)]
pub enum Contact {
    /// It may have yet to.
    Polled(Option<Time>),
    Lost(&'static str),
}

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    Written,
    Exceeded,
    Unreachable(&'static str),
    Unsupported(&'static str),
}

fn is_a_switch(output: Output) -> bool {
    matches!(output, Output::Energize | Output::Connect)
}

/// From kW to whole watts, rounded down. Any switch's value above 0 is on.
fn encode(output: Output, value: Number) -> u32 {
    match is_a_switch(output) {
        true => (value > Number::ZERO).into(),
        false => (value.millionths() / 1_000).clamp(0, u32::MAX.into()) as u32,
    }
}

fn decode(output: Output, value: u32) -> Number {
    let millionths = i64::from(value) * if is_a_switch(output) { 1_000_000 } else { 1_000 };
    Number::try_from(millionths).expect("32 bits of watts are in range")
}

impl Port {
    pub fn new(name: Arc<str>) -> Port {
        Port {
            output: OUTPUTS.iter().find(|(known, _)| **known == *name).map(|(_, output)| *output),
            name,
            write: None,
            left_at: None,
            allowed: Allowed::ANYTHING,
            bounded: 0,
            tightened: None,
            response: None,
            started: VecDeque::new(),
            witness: Witness::default(),
            measured: None,
            told: Condition::Written,
            evidence: None,
        }
    }

    pub fn is_written(&self) -> bool {
        self.write.is_some()
    }

    pub fn is_failing(&self) -> bool {
        self.told != Condition::Written
    }

    /// A write with no version may be an old disk's, and the client's own timer ends what an earlier start has left. So such a
    /// write only replaces one of this start's.
    pub fn take(&mut self, mut write: Write, now: Time) {
        if write.is_unnumbered() {
            let Some((last, _)) = &self.write else { return };
            write.version = last.version;
        }
        if let Some((output, Response::Started { value, is_current, .. })) = self.output.zip(self.response.as_mut()) {
            *is_current &= *value == encode(output, write.value);
            // Its control stays as it is.
            if let Some((taken, _)) = self.started.back_mut().filter(|_| *is_current) {
                *taken = Taken { version: write.version, value: write.value };
            }
        }
        if self.write.as_ref().is_some_and(|(last, _)| write.failsafe() < last.failsafe()) {
            self.tightened = Some(now);
        }
        let since = self.write.as_ref().filter(|(last, _)| last.value == write.value).map_or(now, |(_, since)| *since);
        self.write = Some((write, since));
    }

    pub fn renew(&mut self, expires: Instant) {
        if let Some((write, _)) = &mut self.write {
            write.renew(expires);
        }
    }

    pub fn bound(&mut self, allowed: Allowed, now: Time) {
        (self.allowed, self.bounded, self.evidence) = (allowed, now, None);
        self.response.take_if(|it| matches!(it, Response::Started { is_current: false, .. }));
    }

    pub fn watch(&mut self) {
        self.evidence = Some(Evidence::default());
    }

    pub fn forget_the_device(&mut self) {
        (self.response, self.witness, self.measured) = (None, Witness::default(), None);
        self.started.clear();
    }

    fn failsafe(&self) -> Option<Number> {
        let written = self.write.as_ref().and_then(|(write, _)| write.failsafe());
        written.or(self.left_at.map(|left_at| self.allowed.bound(left_at)))
    }

    /// Its part of the default control, or the least of these if that is lower and overrides allow it.
    pub fn default_within(&self, bounds: impl IntoIterator<Item = Number>) -> Option<(Output, u32)> {
        let value = self.allowed.bound(bounds.into_iter().fold(self.failsafe()?, Number::min));
        self.output.map(|output| (output, encode(output, value)))
    }

    /// A client does not respond to its default control, so under an override even a fail-safe is sent as a control.
    fn is_a_control(&self, write: &Write) -> bool {
        write.source == Source::Rule || self.allowed != Allowed::ANYTHING
    }

    pub fn setpoint(&self, moment: Moment) -> Option<(Output, Setpoint)> {
        let (output, failsafe) = self.default_within([])?;
        let write = self.write.as_ref().map(|(write, _)| write);
        let lease = write.filter(|write| self.is_a_control(write)).and_then(|write| {
            let expires = write.expires().filter(|&end| moment.instant < end && write.source != Source::Lapse)?;
            Some(Lease { value: encode(output, write.value), expires: moment.time_of(expires) })
        });
        Some((output, Setpoint { version: write.map_or(0, |write| write.version), failsafe, lease }))
    }

    pub fn hear_response(&mut self, values: &Values, status: u8, now: Time) {
        let Some((output, &value)) = self.output.and_then(|output| Some((output, values.get(&output)?))) else {
            return;
        };
        if OPTED_OUT_OR_REJECTED.contains(&status) {
            self.response = Some(Response::Refused);
        } else if status == STARTED {
            let since = match self.response {
                Some(Response::Started { value: last, since, .. }) if self.allows(last) => since,
                _ => now,
            };
            let is_current = self.write.as_ref().is_some_and(|(write, _)| encode(output, write.value) == value);
            let repeats =
                matches!(self.response, Some(Response::Started { value: last, is_current: true, .. }) if last == value);
            self.response = Some(Response::Started { value, since, is_current });
            if let Some((write, _)) = self.write.as_ref().filter(|_| is_current && !repeats) {
                self.started.truncate(MOST_UNMEASURED - 1);
                self.started.push_back((Taken { version: write.version, value: write.value }, now));
            }
        }
    }

    /// What a control's value stands for, since that has been rounded.
    fn meaning(&self, value: u32) -> Option<Number> {
        let (output, (write, _)) = (self.output?, self.write.as_ref()?);
        Some(if encode(output, write.value) == value { write.value } else { decode(output, value) })
    }

    fn allows(&self, value: u32) -> bool {
        self.meaning(value).is_some_and(|value| self.allowed.includes(value))
    }

    fn is_out_of_range(&self) -> bool {
        self.output.zip(self.write.as_ref()).is_some_and(|(output, (write, _))| {
            write.value < Number::ZERO || is_a_switch(output) && ![Number::ZERO, Number::ONE].contains(&write.value)
        })
    }

    /// The most that may flow under this value. A switch that is on allows anything.
    fn most_kw(&self, value: Number) -> Option<Number> {
        if self.output.is_some_and(is_a_switch) { (value <= Number::ZERO).then_some(Number::ZERO) } else { Some(value) }
    }

    pub fn hear_telemetry(&mut self, telemetry: &Telemetry, row: &Sep2Row) {
        let flow = self.output.and_then(|output| telemetry.flow_under(output, row));
        let Some(flow) = flow.filter(|_| flow != self.measured) else { return };
        let has_had_time = |(_, since): &&(Write, Time)| since + 2 * i64::from(row.poll_s) <= flow.start;
        let started = match self.response {
            Some(Response::Started { value, .. }) => self.meaning(value),
            _ => None,
        };
        // One that has yet to respond to a higher value may have it all the same.
        let known = self
            .write
            .as_ref()
            .filter(has_had_time)
            .map(|(write, _)| write.value)
            .or_else(|| Some(started?.max(self.write.as_ref()?.0.value)));
        let limit = known.and_then(|value| self.most_kw(value)).filter(|_| flow.is_exact);
        self.witness.note_power(flow.kw, telemetry.rated_kw(), limit, flow.when());
        self.measured = Some(flow);
        let followed = self.started.iter().take_while(|(_, at)| *at <= flow.start).count();
        self.started.drain(..followed.saturating_sub(1));
    }

    /// A stop is *sent* until the device has polled and responded, and is *seen* only in a reading that began after that.
    fn judge(&self, contact: Contact) -> Evidence {
        let (Some((write, written)), Contact::Polled(polled), Some(output)) = (&self.write, contact, self.output)
        else {
            return Evidence::default();
        };
        let taken = match self.measured {
            // It does not respond to its default control.
            _ if !self.is_a_control(write) => {
                (polled > Some(*written)).then_some(Taken { version: write.version, value: write.value })
            }
            _ if self.tightened.is_some() && polled <= self.tightened => None,
            Some(flow) => self.started.front().filter(|(_, at)| *at <= flow.start).map(|&(taken, _)| taken),
            None => self.started.back().map(|&(taken, _)| taken),
        };
        let only = |at_best, value| Evidence { at_best, value, rival: None, taken };
        let (value, since) = match self.response {
            _ if !self.is_a_control(write) => return only(Standing::Sent, write.value),
            Some(Response::Refused) => return only(Standing::Contradicted, write.value),
            Some(Response::Started { value, since, .. }) if self.allows(value) && polled >= Some(self.bounded) => {
                (self.meaning(value).unwrap_or(write.value), since.max(self.bounded))
            }
            _ => return only(Standing::Sent, write.value),
        };
        let Some(flow) = self.measured.filter(|flow| since <= flow.start) else {
            return only(Standing::Acknowledged, value);
        };
        match self.most_kw(value).and_then(|most| self.witness.power_above(most, flow.when())) {
            Some(kw) if !flow.is_exact && !self.allowed.includes(kw) => only(Standing::Acknowledged, value),
            rival => Evidence {
                rival: rival.map(|kw| if is_a_switch(output) { Number::ONE } else { kw }),
                ..only(Standing::Seen, value)
            },
        }
    }

    pub fn report(&mut self, device: &DeviceName, contact: Contact, telemetry: &Telemetry, gateway: &mut Gateway) {
        let condition = match (contact, self.response) {
            _ if self.output.is_none() => Condition::Unsupported(UNKNOWN_OUTPUT),
            (Contact::Lost(why), _) => Condition::Unreachable(why),
            // One control carries every output, so a response says nothing of one that the device does not have.
            _ if self.output.is_some_and(|output| telemetry.lacks(output)) => Condition::Unsupported(LACKED),
            _ if self.is_out_of_range() => Condition::Unsupported(OUT_OF_RANGE),
            (_, Some(Response::Refused)) => Condition::Unsupported("it has rejected its control, or opted out"),
            _ if self.measured.is_some_and(|flow| self.witness.has_long_exceeded(flow.when())) => Condition::Exceeded,
            _ => Condition::Written,
        };
        match condition {
            _ if condition == self.told => {}
            Condition::Written => gateway.handle_status(device, &self.name, Ok(())),
            Condition::Exceeded => gateway.handle_excess(device, &self.name),
            Condition::Unreachable(why) => {
                gateway.handle_status(device, &self.name, Err(format!("unreachable: {why}")))
            }
            Condition::Unsupported(why) => {
                gateway.handle_status(device, &self.name, Err(format!("unsupported: {why}")))
            }
        }
        self.told = condition;
        if let Some(evidence) = self.evidence.map(|_| self.judge(contact)).filter(|&it| Some(it) != self.evidence) {
            gateway.handle_evidence(device, &self.name, evidence);
            self.evidence = Some(evidence);
        }
    }
}

impl Flow {
    /// A witness goes by when readings were taken, so that one slow reading is not held against a device for as long as it stands.
    fn when(&self) -> Duration {
        Duration::from_secs(self.start.max(0) as u64)
    }
}
