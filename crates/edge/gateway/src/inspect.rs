//! Tells a host all that the gateway knows, for an operator who is looking. Nothing here runs while nobody is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::overrides::Allowed;
use poletop_plan::{DEEPEST, DeviceName, NodeId};
use poletop_protocol::Remote;
use poletop_protocol::link::MAX_DATAGRAM;
use poletop_protocol::message::{Message, encode};
use poletop_protocol::report::{
    DISTRUSTED_CLOCK, FAILING_DISK, GatewayStep, LACKS_A_PART, LONGEST_REST, LOST_SAVE, Obeyed, OutputReport, Query,
    REPLY_BYTES_PER_S, RUNS_THOUGH_OFF, Reading, Report, Trouble, TroubleKind, Written,
};

use crate::outputs::Port;
use crate::{Gateway, Instant, Source, Write};

#[derive(Default)]
pub struct Inspection {
    build: Arc<str>,
    /// They are answered at the end of the next `advance`, when leases and states are up to date.
    queries: BTreeMap<(NodeId, u64), Query>,
    /// Until then a long reply may still be on the link. Another would stand before the frames that renew leases.
    sending_until: Option<Instant>,
    /// By device and output, why the driver cannot write it.
    failures: BTreeMap<(DeviceName, Arc<str>), String>,
    /// The limits that are written and not obeyed.
    exceeded: BTreeSet<(DeviceName, Arc<str>)>,
    /// The `hold` outputs that have moved since their last commands: the version of that, and where each is now.
    moved: BTreeMap<(DeviceName, Arc<str>), (u64, Number)>,
    /// The bounds within which the driver brings some outputs' values.
    clamps: BTreeMap<(DeviceName, Arc<str>), Allowed>,
    /// By device, why the driver cannot read it.
    troubles: BTreeMap<DeviceName, Trouble>,
    is_disk_failing: bool,
}

impl Inspection {
    /// What the equipment has, if the output was last written this value.
    pub fn in_force(&self, port: &Port, written: Number) -> Number {
        let clamp = || self.clamps.get(&(port.device.clone(), port.name.clone()));
        let clamp = if self.clamps.is_empty() { None } else { clamp() };
        self.moved_to(port).unwrap_or(clamp.map_or(written, |clamp| clamp.bound(written)))
    }

    /// Its value, if it has been read back with another than it was last written.
    fn moved_to(&self, port: &Port) -> Option<Number> {
        let last = port.last().filter(|last| last.hold.is_some())?;
        let &(version, value) = self.moved.get(&(port.device.clone(), port.name.clone()))?;
        (version == last.version).then_some(value)
    }

    /// Why the driver cannot write this output, if it cannot.
    pub fn failure(&self, port: &Port) -> Option<&String> {
        if self.failures.is_empty() { None } else { self.failures.get(&(port.device.clone(), port.name.clone())) }
    }
}

impl Gateway {
    /// Of the binary that runs it, for operators.
    pub fn with_build(mut self, build: &str) -> Gateway {
        self.inspection.build = build.into();
        self
    }

    /// Whether the driver's writes to an output are getting through, and if not, why not, in a phrase for an operator.
    /// It changes only what operators are shown: the gateway goes on writing.
    pub fn handle_status(&mut self, device: &DeviceName, output: &Arc<str>, status: Result<(), String>) {
        let key = (device.clone(), output.clone());
        self.inspection.exceeded.remove(&key);
        match status {
            Ok(()) => self.inspection.failures.remove(&key),
            Err(why) => self.inspection.failures.insert(key, why),
        };
    }

    /// In place of a status: this limit is written, and its device goes on producing more.
    pub fn handle_excess(&mut self, device: &DeviceName, output: &Arc<str>) {
        self.handle_status(device, output, Ok(()));
        self.inspection.exceeded.insert((device.clone(), output.clone()));
    }

    /// The `hold` command with this version has ended, and the output now has this value. This too is only for operators.
    pub fn handle_move(&mut self, device: DeviceName, output: Arc<str>, version: u64, value: Number) {
        self.inspection.moved.insert((device, output), (version, value));
    }

    /// The driver brings each value of these outputs within these bounds. This too is only for operators.
    pub fn set_clamps(&mut self, clamps: BTreeMap<(DeviceName, Arc<str>), Allowed>) {
        self.inspection.clamps = clamps;
    }

    /// Why the driver cannot read a device, if it cannot. This too is only for operators.
    pub fn handle_trouble(&mut self, device: DeviceName, trouble: Option<Trouble>) {
        match trouble {
            Some(trouble) => self.inspection.troubles.insert(device, trouble),
            None => self.inspection.troubles.remove(&device),
        };
    }

    /// Whether the last save failed. This too is only for operators.
    pub fn handle_disk_failing(&mut self, is_failing: bool) {
        self.inspection.is_disk_failing = is_failing;
    }

    /// A device that is too slow seems frozen to its driver between its measurements, so that is the better reason.
    fn troubles(&self) -> Vec<(DeviceName, Trouble)> {
        let mut troubles = self.inspection.troubles.clone();
        for (device, age, life) in self.devices.sensors.too_slow(self.out.now) {
            let (age, life) = (age.as_secs_f64(), life.as_secs_f64());
            let why = format!(
                "it is too slow: a reading is {age:.1} s old before the next comes, and counts for {life:.1} s at most"
            );
            troubles.insert(device.clone(), Trouble { why: why.into(), kind: TroubleKind::TooSlow });
        }
        for device in self.devices.timetables.devices().take_while(|_| self.booklet.is_of_a_lost_save()) {
            troubles.entry(device.clone()).or_insert(Trouble { why: LOST_SAVE.into(), kind: TroubleKind::Unread });
        }
        let assigned = self.devices.outputs.ports().iter().filter(|port| port.is_leased() || port.is_hold());
        for port in assigned.take_while(|_| self.overrides.has_long_lacked_a_part(self.out.now)) {
            troubles.insert(port.device.clone(), Trouble { why: LACKS_A_PART.into(), kind: TroubleKind::Unread });
        }
        let need_the_time = self.devices.timetables.devices().chain(self.devices.sensors.readers_of_the_clock());
        for device in need_the_time.take_while(|_| self.devices.sensors.calendar.is_none()) {
            troubles.insert(device.clone(), Trouble { why: DISTRUSTED_CLOCK.into(), kind: TroubleKind::Unread });
        }
        let is_exceeded = |port: &&Port| {
            port.is_leased() && self.inspection.exceeded.contains(&(port.device.clone(), port.name.clone()))
        };
        let excess = |port: &Port| {
            let is_off = port.last().is_some_and(|last| last.value <= Number::ZERO);
            let why = if is_off { RUNS_THOUGH_OFF } else { "it goes on producing more than its limit" };
            Trouble { why: why.into(), kind: TroubleKind::OverItsLimit }
        };
        let exceeded = self.devices.outputs.ports().iter().filter(is_exceeded);
        let disk = self.devices.outputs.ports().iter().filter(|_| self.inspection.is_disk_failing);
        let disk = BTreeMap::from_iter(
            disk.map(|port| (port.device.clone(), Trouble { why: FAILING_DISK.into(), kind: TroubleKind::Unread })),
        );
        troubles.into_iter().chain(disk).chain(exceeded.map(|port| (port.device.clone(), excess(port)))).collect()
    }

    /// How many outputs of the assignment have their fail-safe.
    pub fn outputs_in_failsafe(&self) -> usize {
        let assigned = self.devices.outputs.ports().iter().filter(|port| port.control(self.out.now).is_some());
        assigned.filter(|port| port.last().is_some_and(|last| port.origin_of(last).0 != Source::Rule)).count()
    }

    pub(crate) fn hear_question(&mut self, from: NodeId, bytes: &[u8]) {
        match postcard::from_bytes::<Query>(bytes) {
            _ if !self.hosts.may_ask(from) => self.out.counters.forged += 1,
            Ok(query) => _ = self.inspection.queries.insert((from, query.number), query),
            Err(_) => self.out.counters.malformed += 1,
        }
    }

    pub(crate) fn answer_questions(&mut self) {
        while let Some(((host, _), query)) = self.inspection.queries.pop_first() {
            if Some(self.out.now) < self.inspection.sending_until {
                continue;
            }
            let report = match query.history {
                Some(question) => Report::of_the_past(self.history.answer(self.out.now, question, &self.devices)),
                None => Report { steps: self.recall(&query.steps), ..self.report(query.wants_answers) }.packed(),
            };
            let reply = encode(&(query.number, report));
            let on_the_link = Duration::from_secs_f64(reply.len() as f64 / REPLY_BYTES_PER_S).min(LONGEST_REST);
            self.inspection.sending_until = (reply.len() > MAX_DATAGRAM).then(|| self.out.now + on_the_link);
            self.out.links.send(host, Message::Reply(reply));
        }
    }

    /// No cut has more of a gateway's steps than there can be lanes.
    fn recall(&self, steps: &[Remote]) -> Vec<(Remote, GatewayStep)> {
        let own = steps.iter().filter(|step| step.boot == self.out.links.boot()).take(DEEPEST.into());
        own.filter_map(|&step| Some((step, self.leaves.iter().find_map(|leaf| leaf.recall(step.number))?))).collect()
    }

    fn report(&self, wants_answers: bool) -> Report {
        let (now, devices) = (self.out.now, &self.devices);
        let mut report = Report {
            revision: self.assignment.as_ref().map(|assignment| assignment.revision).unwrap_or_default(),
            build: self.inspection.build.clone(),
            key_generation: self.out.links.key_generation(),
            served_by: self.served_by(),
            calendar: devices.sensors.day_and_hour(now),
            troubles: self.troubles(),
            ..Report::default()
        };
        for (device, input, columns, taken, values) in
            devices.sensors.fresh(now).filter(|it| !devices.timetables.hides(it.0, it.1))
        {
            let age_ms = (now - taken).as_millis() as u32;
            report.add_reading(
                &device.table,
                input,
                columns,
                Reading { device: device.id.clone(), age_ms, values: values.clone() },
            );
        }
        for (device, name, spec, values) in devices.states.rows() {
            let columns = spec.columns.iter().map(|column| column.name.clone()).collect();
            report.add_reading(&device.table, name, &columns, Reading { device: device.id.clone(), age_ms: 0, values });
        }
        for (device, name, row) in devices.timetables.present_rows() {
            let reading = Reading { device: device.id.clone(), age_ms: 0, values: row.values.clone() };
            report.add_reading(&device.table, name, &row.columns, reading);
        }
        for port in devices.outputs.ports() {
            let written = |last: &Write| {
                let (value, (source, revision)) = (self.inspection.in_force(port, last.value), port.origin_of(last));
                Written { value, source, revision, version: last.version }
            };
            let mut obeyed = port.obeyed.clone().filter(|_| now < port.basis.expires);
            // With answers, its claims tell as much.
            if let Some(Obeyed { command: poletop_plan::Command::Set(value), .. }) =
                obeyed.as_mut().filter(|_| !wants_answers)
            {
                *value = port.overruled_claim(now).unwrap_or(*value);
            }
            let output = OutputReport {
                device: port.device.id.clone(),
                // The driver may have spared a command that was in force.
                written: port.last().filter(|last| !(port.is_hold() && last.is_unnumbered())).map(written),
                obeyed: obeyed.map(|it| Obeyed { answer: it.answer.filter(|_| wants_answers), ..it }),
                held_back: port.held_back(now).filter(|_| wants_answers).cloned().map(Box::new),
                claims: if wants_answers { port.claims(now) } else { Vec::new() },
                failure: self.inspection.failure(port).cloned(),
                standing: self.standing(port, None),
                overrides: self.overrides.reported_for(port, wants_answers),
            };
            report.add_output(&port.name, output);
        }
        report.sort();
        report
    }
}
