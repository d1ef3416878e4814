//! The gateway as a leaf of one scope's tree: readings go up, and commands come down.
//!
//! When the plan changes, the old leaf and the new run side by side. Each output moves to the new plan, for good, once
//! that covers as many gateways as the old. The old leaf then only answers calls, for the gateways that have not moved.
//! [`Rollout`] says how long that may take.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{Assignment, Band, Command, Contact, Duty, Input, Lane, NodeId, OutputKind, Revision, Rows};
use poletop_protocol::edge::{Edge, Facing, Heard, Post, Stance};
use poletop_protocol::leaf::{decode_commands, encode_readings, split_readings};
use poletop_protocol::link::{Expected, Sender};
use poletop_protocol::message::{Channel, Note};
use poletop_protocol::past::{Cut, Moment, Moments, Past, Since, line_up};
use poletop_protocol::report::Obeyed;
use poletop_protocol::timing::{HANDOVER, LEASE, REMEMBERED, REPEAT, TICK, answer_life};
use poletop_protocol::{Absence, Frame, Reading, Remote, Stir};
use smallvec::{SmallVec, smallvec};

use crate::devices::Devices;
use crate::outputs::{Grant, Outputs, Port};
use crate::outside::Outside;
use crate::rollout::Rollout;
use crate::sensors::SensorId;
use crate::states::Evidence;
use crate::trail::Step;
use crate::whole::Whole;
use crate::{Instant, Trace};

/// How long a plan from before a revocation is kept, whatever is on it.
const DOUBTED_OVERLAP: Duration = Duration::from_secs(10);
/// How long a new plan's leaf says nothing, rather than report a state as missing whose permit is on its way.
const PERMIT_WAIT: Duration = Duration::from_secs(1);
/// How long before the readings that will end a timer the scope is asked for them, so that every gateway has heard.
const WARNING: Duration = Duration::from_millis(300);
/// A fail-safe that is written this long before a lease ends takes the place of its lapse.
const BLINK: Duration = Duration::from_millis(2);
/// How long the leaf of an old plan is kept after it was last awake. It is wanted beyond this only by outputs that are on it.
pub const OVERLAP: Duration = Duration::from_secs(30);

/// One duty of the gateway's assignment: the inputs and outputs that it has in one scope, under one plan.
pub struct Leaf {
    duty: Duty,
    /// Names it in traces.
    number: u64,
    hosts: Vec<Contact>,
    /// `None` while it is asleep.
    edge: Option<Edge>,
    started: Instant,
    /// When it was last awake.
    used: Instant,
    /// When an assignment came that does not have it.
    superseded: Option<Instant>,
    /// When an assignment came that follows a revocation, and does not have it. A thief may have sealed this one.
    doubted: Option<Instant>,
    rollout: Rollout,
    /// The revision of the last assignment that had it, which says what its states are.
    as_of: Revision,
    /// The sensor of each input, once the equipment has offered it.
    sensors: Vec<Option<SensorId>>,
    /// The port of each output.
    ports: Vec<usize>,
    /// The last answer that every output has had its chance to take.
    served: Option<Remote>,
    /// The soonest that any output needs readings from, as of that answer: the gateway's own, and the whole scope's.
    awaits_own: Option<Instant>,
    awaits_all: Option<Instant>,
    /// By output.
    wholes: Vec<Whole>,
    offer: Offer,
}

/// The frame on offer.
#[derive(Default)]
struct Offer {
    frame: Option<Arc<Frame>>,
    /// Where each of its readings came from. This is given up when it is traced.
    taken: Option<Vec<Option<Reading>>>,
    /// The editions of the sensors and of the states when it was made.
    editions: (u64, u64),
    /// When it must be made again even if they have not changed.
    expires: Option<Instant>,
}

impl Leaf {
    pub fn new(duty: Duty, assignment: &Assignment, devices: &mut Devices, out: &mut Outside) -> Leaf {
        let (number, Duty { plan, revision, inputs, outputs, .. }) = (out.links.next_number(), &duty);
        let (plan, revision) = (*plan, *revision);
        out.trace(|| Trace::Started { part: number, plan, revision, inputs: inputs.clone(), outputs: outputs.clone() });
        let ports = Vec::from_iter(outputs.iter().map(|output| devices.outputs.find_or_add(output, out.now)));
        Leaf {
            sensors: vec![None; inputs.len()],
            wholes: ports.iter().map(|&port| Whole::after(devices.outputs.port(port).whole, out.now)).collect(),
            ports,
            duty,
            number,
            hosts: assignment.hosts.clone(),
            edge: None,
            started: out.now,
            used: out.now,
            superseded: None,
            doubted: None,
            rollout: Rollout::new(out.now),
            as_of: assignment.revision,
            served: None,
            awaits_own: None,
            awaits_all: None,
            offer: Offer::default(),
        }
    }

    pub fn channel(&self) -> Channel {
        Channel { plan: self.duty.plan, child: self.duty.position }
    }

    pub fn revision(&self) -> Revision {
        self.duty.revision
    }

    pub fn as_of(&self) -> Revision {
        self.as_of
    }

    /// The host whose answer is believed, unless that is too old to hold a lease.
    pub fn served_by(&self, now: Instant) -> Option<NodeId> {
        self.edge.as_ref()?.believed().filter(|answer| now - answer.frame.oldest < LEASE).map(|answer| answer.host)
    }

    /// Adds what its hosts have reason to send.
    pub fn expect(&self, expected: &mut BTreeMap<NodeId, Expected>) {
        let words = self.duty.outputs.iter().map(|output| 3 + output.kind.width()).sum();
        self.hosts.iter().for_each(|host| expected.entry(host.id()).or_default().add_edge(words));
    }

    pub fn is_for(&self, duty: &Duty) -> bool {
        self.duty == *duty
    }

    /// Whether it is of an old plan that may be the only whole one: it has outlasted the usual handover, or still could.
    pub fn is_lasting(&self, now: Instant) -> bool {
        self.superseded
            .is_some_and(|since| self.used - since >= HANDOVER || now - since < HANDOVER || self.edge.is_some())
    }

    /// For one that was lasting when the gateway last ran.
    pub fn into_lasting(self) -> Leaf {
        Leaf { superseded: Some(self.used - HANDOVER), ..self }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.superseded.is_some_and(|since| now - since.max(self.used) > OVERLAP)
            || self.doubted.is_some_and(|since| now - since > DOUBTED_OVERLAP)
    }

    /// An old plan keeps its old hosts, since the gateway may have moved to another site.
    pub fn follow(&mut self, now: Instant, is_current: bool, assignment: &Assignment) {
        self.superseded = if is_current { None } else { self.superseded.or(Some(now)) };
        let is_doubted = !is_current && self.as_of.generation() < assignment.revision.generation();
        self.doubted = self.doubted.or(Some(now)).filter(|_| is_doubted);
        if is_current {
            self.as_of = assignment.revision;
            self.hosts.clone_from(&assignment.hosts);
            self.edge.iter_mut().for_each(|edge| edge.set_hosts(self.hosts.iter().map(Contact::id).collect()));
        }
    }

    /// The edge to the site, which is opened if the leaf was asleep.
    fn wake(&mut self) -> &mut Edge {
        let (channel, hosts) = (self.channel(), self.hosts.iter().map(Contact::id));
        self.edge.get_or_insert_with(|| {
            let mut edge = Edge::new(channel, Facing::Site, hosts);
            edge.allow_for_rollout(self.started);
            edge
        })
    }

    /// Stops asking any host that is not among these, unless that would leave none.
    pub fn keep_only(&mut self, hosts: &[Contact]) {
        if self.hosts.iter().any(|host| hosts.contains(host)) {
            self.hosts.retain(|host| hosts.contains(host));
            self.edge.iter_mut().for_each(|edge| edge.set_hosts(self.hosts.iter().map(Contact::id).collect()));
        }
    }

    pub fn forget(&mut self, revoked: NodeId) {
        self.edge.iter_mut().for_each(|edge| edge.forget(revoked));
    }

    pub fn handle_connected(&mut self, peer: NodeId) {
        self.edge.iter_mut().for_each(|edge| _ = edge.handle_connected(peer));
    }

    pub fn hear(&mut self, sender: Sender, note: Note, out: &mut Outside) {
        out.counters.forged += u64::from(!self.wake().hear(sender, note, &mut out.links));
    }

    /// An output may have entered service since the last answer came, and need not wait for the next.
    pub fn serve_again(&mut self) {
        self.served = None;
    }

    /// At the deadline, takes each of its outputs off older plans.
    pub fn roll_out(&mut self, outputs: &mut Outputs, out: &mut Outside) {
        let revision = self.duty.revision;
        let behind = self.ports.iter().map(|&port| outputs.port(port)).filter(|port| port.is_behind(revision));
        let Some(straggler) = behind.map(|port| port.straggler).max() else { return };
        let deadline = self.rollout.advance(straggler, out);
        if out.has_come(deadline) {
            self.ports.iter().for_each(|&port| outputs.move_on(port, revision, out.now));
            self.serve_again();
        }
    }

    /// Hands the answer that is believed to each output.
    pub fn serve(&mut self, devices: &mut Devices, out: &mut Outside) {
        let Some(edge) = &mut self.edge else { return };
        edge.review(&mut out.links);
        let Some(answer) = edge.believed().filter(|it| Some(it.remote()) != self.served) else { return };
        let Heard { frame, rank, host, .. } = answer;
        if out.time.doubts(frame.oldest) && out.links.shares_our_clock(*host) == Some(true) {
            return;
        }
        self.served = Some(answer.remote());
        if frame.oldest < out.time.lost_before {
            return out.counters.late_answers += 1;
        }
        let widths = self.duty.outputs.iter().map(|output| match &output.kind {
            OutputKind::State(state) => state.columns.len(),
            _ => 1,
        });
        let Some(commands) = decode_commands(&frame.rows, widths) else { return out.counters.malformed += 1 };
        let expires = frame.oldest + LEASE;
        out.counters.late_answers += u64::from(expires <= out.now);
        let grant = Grant {
            revision: self.duty.revision,
            host: &self.hosts[*rank].name,
            missing: frame.missing,
            unread: &frame.unread,
            rests_on_a_ramp: false,
            expires,
        };

        self.rollout.hear(frame, out.now);

        let mut spells = if let Past::Spells(spells) = &frame.past { spells.iter() } else { Default::default() };
        (self.awaits_own, self.awaits_all) = (None, None);
        let mut obeyed = Vec::new();
        for (place, ((output, &port), command)) in self.duty.outputs.iter().zip(&self.ports).zip(commands).enumerate() {
            let spell = output.kind.is_timer().then(|| *spells.next()?).flatten();
            devices.outputs.reach(port).hear(grant.revision, frame, out.now);
            // It rests on a timer that is about to start again, so it may confirm the last command and change nothing.
            let Port { obeyed: last, basis, .. } = devices.outputs.port(port);
            let has_lapsed = matches!(output.kind, OutputKind::Leased { .. }) && basis.expires <= out.now;
            let last = last.as_ref().filter(|_| !has_lapsed);
            if frame.premature.has(place) && last.is_none_or(|last| last.command != command) {
                self.awaits_all = self.awaits_all.or(Some(out.now));
                continue;
            }
            let lacks_a_living_site = devices.outputs.port(port).reach.exceeds(grant.revision, frame);
            let (command, whole) = self.wholes[place].vet(frame, place, command, lacks_a_living_site, out.now);
            whole.into_iter().for_each(|cover| devices.outputs.note_whole(port, cover));
            let grant = Grant { rests_on_a_ramp: frame.ramping.has(place), ..grant };
            let evidence = Evidence {
                oldest: frame.oldest_behind(place).min(out.now),
                expires,
                held_since: spell.map(|spell| spell.since.time(frame.oldest)),
                follows_a_dip: spell.is_some_and(|spell| spell.follows_a_dip),
                dating_error: frame.patience().dating_error() + out.links.round_trip(*host),
                planned: self.started,
                restarted: frame.restarted_at().filter(|_| !frame.is_self_contained(place)),
                missing: if frame.is_self_contained(place) { 0 } else { frame.missing % Frame::ORPHANED },
                unread: &frame.unread,
                rests_on_a_ramp: grant.rests_on_a_ramp,
            };
            if devices.states.obey_if_dropped((output, self.as_of), &command, evidence, out) {
                continue;
            }
            let Port { right, floor, basis, .. } = *devices.outputs.port(port);
            let is_early = frame.is_half_delivered || !self.rollout.is_delivered() && floor < grant.revision;
            if !right.covers(&output.kind) || is_early && basis.revision < grant.revision {
                continue;
            }
            let last_moment = basis.expires - REPEAT;
            let is_for_want_of_a_gateway = basis.missing < frame.missing || whole.is_none();
            let step = Step::of(&command, devices.outputs.port(port), is_for_want_of_a_gateway)
                .filter(|_| matches!(output.kind, OutputKind::Leased { .. }));
            // An output stays with an older plan that covers more gateways, for as long as its lease allows. If the new
            // command lacks their readings it waits even beyond that, since they may only be on another plan.
            let wait_until = if frame.partial.has(place) { Instant::NEVER } else { last_moment };
            if floor < grant.revision && basis.missing < frame.missing && out.now < wait_until {
                self.served = None;
                out.wake_by(wait_until);
            } else if let Some(replaced) =
                step.and_then(|it| devices.outputs.port(port).trail.goes_back(it, grant.revision, answer))
            {
                self.awaits_all = self.awaits_all.into_iter().chain([replaced]).min();
            } else if command == Command::Failsafe && is_for_want_of_a_gateway && out.now < basis.expires - BLINK {
                // The missing gateway may yet be heard before the lease ends.
                self.served = None;
                out.wake_by(basis.expires - BLINK);
            } else if devices.outputs.admit(port, &grant, out.now) {
                if frame.has_a_straggler {
                    devices.outputs.note_straggler(port, out.now);
                }
                if let Some(step) = step {
                    devices.outputs.trail(port).follow(step, grant.revision, answer, out.now);
                }
                let version = match output.kind {
                    OutputKind::State(_) => devices.states.obey(output, &command, evidence, out).then_some(0),
                    _ => devices.outputs.obey(port, &output.kind, &command, &grant, out),
                };
                let needed = match output.kind {
                    OutputKind::State(_) => devices.states.awaits(output),
                    OutputKind::Hold { .. } => devices.outputs.port(port).asking.awaits(),
                    OutputKind::Leased { .. } => None,
                };
                let awaits = if frame.is_self_contained(place) { &mut self.awaits_own } else { &mut self.awaits_all };
                *awaits = needed.into_iter().chain(*awaits).min();
                // A state, or an output that is declared `hold`, may find that the readings were too old to change it.
                let needs_young_readings = matches!(
                    (&output.kind, &command),
                    (OutputKind::State(_), _) | (OutputKind::Hold { .. }, Command::Set(_))
                );
                if version.is_some() || !needs_young_readings {
                    let (command, revision, answer) = (command.clone(), grant.revision, Some(answer.remote()));
                    devices.outputs.note_obeyed(port, Obeyed { command, revision, answer });
                }
                obeyed.extend(version.filter(|_| command != Command::Failsafe).map(|it| (place as u32, it, command)));
            }
        }
        if !obeyed.is_empty() {
            out.trace(|| Trace::Served { part: self.number, answer: answer.remote(), expires, outputs: obeyed });
        }
        let (renewal, life) =
            (frame.patience().below(out.links.round_trip(*host)).renewal(), answer_life(Duration::ZERO));
        edge.set_ages(out.now, renewal, life);
    }

    /// Sends the newest readings up, if they are worth sending.
    pub fn report(&mut self, devices: &Devices, out: &mut Outside) {
        let awaits_a_permit = |input| devices.states.awaits_a_permit(input, self.as_of);
        if out.now < self.started + PERMIT_WAIT && self.duty.inputs.iter().any(awaits_a_permit) {
            return out.wake_by(self.started + PERMIT_WAIT);
        }
        let (now, wants) = (out.now, self.is_wanted(devices, out));
        if !wants && self.edge.as_ref().is_none_or(|edge| edge.wanted_until() <= now) {
            self.edge.take().into_iter().for_each(|mut edge| edge.close(&mut out.links));
            self.offer.expires = None;
            return;
        }
        self.used = now;
        let editions = (devices.sensors.edition, devices.states.edition);
        let is_new = self.offer.editions != editions || self.offer.expires.is_none_or(|expires| expires <= now);
        if is_new || self.wake().offered().is_none() {
            self.offer.editions = editions;
            self.make_frame(devices, out);
        }
        let awaits = self.awaits_all.filter(|&after| out.has_come(after - WARNING));
        let edge = self.wake();
        awaits.into_iter().for_each(|after| edge.await_readings(after, &out.links));
        edge.send(Stance { wants, is_stuck: false }, &mut out.links);
        out.wake_by(edge.next_timer(now));
        if edge.has_sent_offer()
            && let Some((frame, readings)) = self.offer.frame.as_ref().zip(self.offer.taken.take())
        {
            out.trace(|| Trace::Read { part: self.number, choice: frame.id, readings });
        }
        out.wake_by(self.offer.expires.unwrap_or(Instant::NEVER));
    }

    /// An old plan is wanted while any output would take its answers. But each plan costs as much as the others, so a
    /// gateway that is short of time keeps only the newest, and any that an output's lease rests on. And in the long run
    /// it keeps only those that its outputs are on.
    fn is_wanted(&self, devices: &Devices, out: &Outside) -> bool {
        let Some(since) = self.superseded else { return true };
        let needs = |port: &Port| {
            let is_on_it = port.floor == self.duty.revision;
            let may_be_of_use = !out.links.is_strained() && (is_on_it || out.now - since <= OVERLAP);
            port.takes(self.duty.revision) && (is_on_it && out.now < port.basis.expires || may_be_of_use)
        };
        self.ports.iter().any(|&port| needs(devices.outputs.port(port)))
    }

    /// Offers the edge a frame of the newest readings, with counts of what has happened since the last one.
    fn make_frame(&mut self, devices: &Devices, out: &mut Outside) {
        let now = out.now;
        let inputs = self.duty.inputs.iter().zip(&mut self.sensors);
        let readings: SmallVec<[_; 8]> =
            inputs.map(|(input, sensor)| devices.read(input, sensor, self.as_of, now)).collect();
        let rows = encode_readings(readings.iter().map(|reading| reading.as_ref().map(|(_, values)| &values[..])));
        let taken: Vec<Option<Reading>> = readings.into_iter().map(|reading| Some(reading?.0)).collect();
        let oldest = taken.iter().flatten().map(|reading| reading.taken).fold(now, Instant::min);

        let lanes = self.duty.inputs.iter().map(|input| usize::from(input.lane) + 1).max().unwrap_or(0);
        let (mut news, mut stirs) = (0, smallvec![Stir::default(); lanes]);
        if let Some(last) = &self.offer.frame {
            let bands = self.edge.as_ref().map_or(&[][..], |edge| edge.allowed_for(&last.rows));
            stirs.clone_from(&last.stirs);
            news = last.news.wrapping_add(count_stirs(&self.duty.inputs, &last.rows, &rows, bands, &mut stirs).into());
        }
        // Readings that an output of this gateway is waiting for are hurried along like any that have moved.
        if self.awaits_own.is_some_and(|after| (after..after + LEASE).contains(&oldest)) {
            stirs.iter_mut().for_each(|stir| *stir = stir.plus(Stir { news: 0, moves: 1 }));
        }
        let absence = |input: &Input| input.is_held.then(|| devices.states.absence(input, self.as_of)).flatten();
        let unread = self.duty.inputs.iter().filter_map(|input| Some((input.lane, absence(input)?))).collect();
        let ended = |input| devices.states.ended_as_of(input, self.as_of, self.started);
        let watched = self.duty.inputs.iter().filter_map(ended).min();
        let ramping = self.duty.inputs.iter().map(|input| matches!(absence(input), Some(Absence::Ramp(_)))).collect();
        let past = self.past(devices, oldest, now);
        let restarted = Some(devices.watching_since).filter(|&at| now - at < REMEMBERED && past != Past::Untimed);
        let (id, answers) = (out.links.next_number(), SmallVec::new());
        let frame = Arc::new(Frame {
            id,
            oldest,
            younger_ms: SmallVec::new(),
            missing: 0,
            unreached: 0,
            unread,
            is_half_delivered: false,
            has_a_straggler: out.is_straggling,
            is_frail: false,
            is_recovering: false,
            silence: Default::default(),
            partial: Default::default(),
            ramping,
            premature: Default::default(),
            watched: watched.map(|until| Since::new(until, oldest)),
            restarted: restarted.map(|at| Since::new(at, oldest)),
            news,
            route: 0,
            timing_ms: 0,
            stirs,
            answers,
            rows,
            past,
        });
        self.wake().offer(now, frame.clone());
        // Samples come each tick, so this timer runs only when there are none: for states, clocks and silent equipment.
        let lives = self.sensors.iter().flatten().filter_map(|&sensor| devices.sensors.expires(sensor, now));
        let expires = Some(lives.fold(now + TICK + REPEAT, Instant::min));
        self.offer = Offer { frame: Some(frame), taken: Some(taken), expires, ..self.offer };
    }

    /// The last few seconds of each reading that a timer could depend on, for a frame with this `oldest`.
    fn past(&self, devices: &Devices, oldest: Instant, now: Instant) -> Past {
        let inputs = &self.duty.inputs;
        let of_lane = |lane: Lane| {
            let read = |(input, &sensor): (&Input, _)| match input.is_timed && input.lane == lane {
                true => devices.read_recent(input, sensor, self.as_of, now),
                false => Vec::new(),
            };
            let stays: Vec<_> = inputs.iter().zip(&self.sensors).map(read).collect();
            let times: Vec<_> = stays.iter().map(|stays| stays.iter().map(|stay| stay.0).collect()).collect();
            let moment = |Cut { since, picks }| {
                let readings = stays.iter().zip(picks).map(|(stays, pick)| stays.get(usize::from(pick))?.1.as_deref());
                Moment { since: Since::new(since, oldest), rows: encode_readings(readings) }
            };
            Moments(line_up(&times, now).into_iter().map(moment).collect())
        };
        let last_lane = inputs.iter().filter(|input| input.is_timed).map(|input| input.lane).max();
        last_lane.map_or(Past::Untimed, |last| Past::Choices((0..=last).map(of_lane).collect()))
    }
}

/// Counts, by lane, each reading that has come, gone or left its bands since the last frame. Says if there is any news.
fn count_stirs(inputs: &[Input], last: &Rows, new: &Rows, mut bands: &[Band], stirs: &mut [Stir]) -> bool {
    let widths = || inputs.iter().map(|input| input.columns.len());
    let mut has_news = false;
    for (input, (was, is)) in inputs.iter().zip(split_readings(last, widths()).zip(split_readings(new, widths()))) {
        let own = bands.split_off(..was.map_or(0, <[_]>::len)).unwrap_or_default();
        let (mut is_news, mut has_moved) = (was.is_some() != is.is_some(), false);
        for (at, (&was, &is)) in was.into_iter().flatten().zip(is.into_iter().flatten()).enumerate() {
            let band = own.get(at).copied().unwrap_or(Band::busy(was));
            is_news |= band.firm.contains(was) != band.firm.contains(is);
            has_moved |= is != was && !(band.calm.contains(is) && band.calm.contains(was));
        }
        let stir = &mut stirs[usize::from(input.lane)];
        *stir = stir.plus(Stir { news: is_news.into(), moves: has_moved.into() });
        has_news |= is_news;
    }
    has_news
}
