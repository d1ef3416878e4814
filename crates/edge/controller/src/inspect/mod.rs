//! Answering a keeper on behalf of an operator who is looking. Nothing here runs, or is kept, while nobody is.
//!
//! This file relays questions and replies. Gateways know what is read and in force, so a survey is a `gathering` of their
//! reports. For `why`, a `capture` remembers which frames were behind each choice and answer.

mod batch;
mod capture;
mod checkup;
mod gathering;
mod messages;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use batch::Batch;
pub(crate) use capture::Capture;
pub use checkup::{Checkup, InputRanges};
use gathering::{Gathering, Gatherings};
pub use messages::*;
use poletop_plan::{NodeId, PlanName};
use poletop_protocol::message::encode;
use poletop_protocol::report::Report;
pub use tally::{Entry, Form, Heading, Measure, Required, Tally, Totals};

use crate::{Action, Controller, Instant, Remote};

/// A form that has not been used for this long is forgotten.
const FORM_LASTS: Duration = Duration::from_secs(120);
const REPLY_WITHIN: Duration = Duration::from_secs(10);
/// Any gateway may report this much, which is some 3,000 readings, and so much more for each input and output in its plans.
const REPORT_BYTES: usize = 100_000;
const REPORT_BYTES_PER_PORT: usize = 500;
/// Steps are told at this rate at most, a quarter of a pole's link on poor LTE, after a first burst of so many seconds' worth.
const RECALLED_BYTES_PER_S: f64 = 8_000.0;
const RECALLED_BURST: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Inquiries {
    build: Arc<str>,
    /// Who may ask until there is a slice to say so.
    first_askers: Vec<NodeId>,
    /// For the keeper on this board: when each relay was last sent an errand.
    relays: BTreeMap<NodeId, Instant>,
    /// As a relay: the keeper that waits for each reply, since when, and any checkup that it is to.
    awaited: BTreeMap<(NodeId, u64), (NodeId, Instant, Option<Checkup>)>,
    /// As a relay, by keeper.
    batches: BTreeMap<NodeId, Batch>,
    gatherings: Gatherings,
    /// The last that a keeper sent, with its digest and when it was last wanted.
    form: Option<(Form, u32, Instant)>,
    /// When the steps that have been told will have been paid for.
    recalled_until: Option<Instant>,
}

impl Inquiries {
    pub fn new(config: &crate::Config) -> Inquiries {
        let first_askers = config.contacts.iter().chain(&config.keepers).map(|contact| contact.id()).collect();
        Inquiries { first_askers, ..Inquiries::default() }
    }

    fn hear_well(&mut self, now: Instant, (host, id): (NodeId, u64), builds: Builds, tallies: &[Tally]) {
        if let Some((keeper, _, Some(checkup))) = self.awaited.remove(&(host, id)) {
            let mut others = self.awaited.values().filter(|it| it.0 == keeper).filter_map(|it| it.2.as_ref());
            let is_last = others.all(|other| other.round != checkup.round);
            self.batches.entry(keeper).or_default().add_well(now, (id, &checkup), builds, tallies, is_last);
        }
    }
}

impl Controller {
    /// Of the binary that runs it, for operators.
    pub fn with_build(mut self, build: &str) -> Controller {
        self.inquiries.build = build.into();
        self
    }

    /// The transport has authenticated `from`.
    pub fn handle_inspection(&mut self, now: Instant, from: NodeId, bytes: &[u8]) {
        if !self.admits(from) {
            return;
        }
        self.set_time(now);
        match self.out.memory.decode(bytes) {
            Ok(message) => self.hear_inspection(from, message),
            Err(_) => self.out.counters.malformed += 1,
        }
    }

    /// The transport has found that `peer` speaks another protocol, and so will reply to no question.
    pub fn handle_another_protocol(&mut self, now: Instant, peer: NodeId) {
        self.set_time(now);
        for id in Vec::from_iter(self.inquiries.awaited.range((peer, 0)..=(peer, u64::MAX)).map(|(&(_, id), _)| id)) {
            self.hear_inspection(peer, Inspection::Reply(id, Reply::SpeaksAnotherProtocol.pack()));
        }
    }

    /// The keeper on this board has questions. The replies come as [`Action::Inspected`].
    pub fn inquire(&mut self, now: Instant, relay: NodeId, questions: Vec<Letter<Question>>) {
        self.set_time(now);
        self.inquiries.relays.insert(relay, now);
        self.send_inspection(relay, Inspection::Errand(questions));
    }

    fn hear_inspection(&mut self, from: NodeId, message: Inspection) {
        let now = self.out.now;
        match message {
            Inspection::Errand(questions) if self.may_ask(from, false) => {
                self.inquiries.batches.entry(from).or_default().open(now);
                for Letter { controller, id, content } in questions {
                    let checkup = content.checkup().map(|it| Checkup { form: None, ..it.clone() });
                    self.inquiries.awaited.insert((controller, id), (from, now, checkup));
                    self.send_inspection(controller, Inspection::Ask(id, content));
                }
            }
            Inspection::Ask(id, question) if self.may_ask(from, true) => self.hear_question(from, id, question),
            Inspection::Reply(id, content) => {
                if let Some((keeper, ..)) = self.inquiries.awaited.remove(&(from, id)) {
                    self.inquiries
                        .batches
                        .entry(keeper)
                        .or_default()
                        .add_reply(now, Letter { controller: from, id, content });
                }
            }
            Inspection::Well(id, builds, tallies) => self.inquiries.hear_well(now, (from, id), builds, &tallies),
            Inspection::Replies(replies) if self.inquiries.relays.contains_key(&from) => {
                self.out.actions.push_back(Action::Inspected { relay: from, replies });
            }
            Inspection::Errand(_) | Inspection::Ask(..) | Inspection::Replies(_) => self.out.counters.forged += 1,
        }
    }

    /// A depot only passes on what a keeper has asked.
    fn may_ask(&self, asker: NodeId, or_depot: bool) -> bool {
        asker == self.out.me
            || match self.slices.get(&self.out.me.home_site()) {
                Some(slice) => slice.keepers.contains(&asker) || or_depot && slice.label.depots.contains(&asker),
                None => self.inquiries.first_askers.contains(&asker),
            }
    }

    fn send_inspection(&mut self, to: NodeId, message: Inspection) {
        if to == self.out.me {
            self.hear_inspection(to, message);
        } else {
            self.out.actions.push_back(Action::Inspection { to, bytes: encode(&message) });
        }
    }

    fn hear_question(&mut self, asker: NodeId, id: u64, question: Question) {
        let (mut history, mut steps) = (None, Vec::new());
        let checkup = question.checkup().cloned();
        if let Some(checkup) = checkup.as_ref().filter(|it| !it.groups.is_empty()) {
            self.keep_form(checkup);
        }
        let (sites, gateways) = match question {
            Question::Recall(plan, wanted) => {
                let reply = self.recall(plan, wanted);
                return self.send_inspection(asker, Inspection::Reply(id, reply));
            }
            _ if self.inquiries.gatherings.is_full() => return,
            Question::Gateways(gateways) => (None, gateways.into_iter().collect()),
            Question::Readings(wanted) => {
                steps = wanted;
                (None, steps.iter().map(|step| step.controller).collect())
            }
            Question::History(pace, cursors) => {
                let (_, cursors) = history.insert((pace, BTreeMap::from_iter(cursors)));
                (None, cursors.keys().copied().collect())
            }
            Question::Survey | Question::Checkup(_) => {
                let (sites, gateways) = self.survey_sites();
                (Some(sites), gateways)
            }
        };
        let mut gathering = Gathering::new((asker, id), sites, gateways, history, steps, &mut self.out);
        gathering.checkup = checkup;
        self.inquiries.gatherings.add(gathering);
    }

    fn keep_form(&mut self, checkup: &Checkup) {
        let form = match &checkup.form {
            Some(bytes) => self.out.memory.decode(bytes).ok().map(|form| (form, Checkup::digest_of(bytes))),
            None => self.inquiries.form.take().map(|(form, digest, _)| (form, digest)),
        };
        self.inquiries.form = form.map(|(form, digest)| (form, digest, self.out.now));
    }

    /// Over its budget it tells no step, and the keeper tries again a little later.
    fn recall(&mut self, plan: PlanName, wanted: Vec<Remote>) -> Vec<u8> {
        let out = &mut self.out;
        out.capture.start(out.now, plan);
        if wanted.is_empty() {
            self.parts.renew_early(plan, out.now);
        }
        let paid_up = self.inquiries.recalled_until.map_or(out.now, |until| until.max(out.now));
        if wanted.is_empty() || paid_up - out.now > RECALLED_BURST {
            return Reply::Recalled(Vec::new()).pack();
        }
        let ours = wanted.into_iter().filter(|it| (it.controller, it.boot) == (out.me, out.links.boot()));
        let reply =
            Reply::Recalled(ours.filter_map(|it| Some((it, out.capture.recall(plan, it.number)?))).collect()).pack();
        self.inquiries.recalled_until =
            Some(paid_up + Duration::from_secs_f64(reply.len() as f64 / RECALLED_BYTES_PER_S));
        reply
    }

    /// With the gateways to ask. A standby that is not computing a site leaves its gateways alone.
    fn survey_sites(&self) -> (Vec<SiteSurvey>, BTreeSet<NodeId>) {
        let (mut sites, mut gateways) = (Vec::new(), BTreeSet::new());
        let plans = self.parts.plans_of_gateways();
        for (&site, slice) in &self.slices {
            let is_computing = self.parts.in_use_at(site, self.out.now).next().is_some();
            let current = || self.parts.in_use_at(site, self.out.now).filter(|&(_, is_current)| is_current);
            let refused = current().flat_map(|(running, _)| running.refused_gateways()).collect();
            let silent = current().flat_map(|(running, _)| running.silent_neighbours(self.out.now)).collect();
            sites.push(SiteSurvey {
                site,
                revision: slice.label.revision,
                is_computing,
                silent,
                refused,
                behind: self.gateways.behind(site, &self.parts, &plans, &self.out),
                is_well: false,
            });
            if is_computing || slice.label.hosts.first() == Some(&self.out.me) {
                let leaves = slice.parts.iter().flat_map(|part| &part.gateways);
                gateways.extend(leaves.map(|leaf| &leaf.name).chain(slice.dropped.keys()).map(|it| NodeId::of(it)));
            }
        }
        (sites, gateways)
    }

    /// A gateway's reply. One that nobody is waiting for is not even decoded.
    pub(crate) fn hear_report(&mut self, gateway: NodeId, bytes: &[u8]) {
        if let Ok((number, report)) = postcard::take_from_bytes(bytes)
            && self.inquiries.gatherings.awaits(gateway, number)
        {
            let fits = report.len() <= REPORT_BYTES || report.len() <= self.longest_report(gateway);
            let report = fits.then(|| postcard::from_bytes::<Report>(report).ok()).flatten();
            match report.and_then(|report| report.unpacked(self.out.memory, || self.longest_report(gateway))) {
                Some(report) => self.inquiries.gatherings.hear(self.out.now, (gateway, number), &report, bytes.len()),
                None => self.out.counters.malformed += 1,
            }
        }
    }

    /// In bytes, as far as the gateway has the devices to explain it. Decoded, one can be forty times as large.
    fn longest_report(&self, gateway: NodeId) -> usize {
        let leaves = self.slices.values().flat_map(|slice| &slice.parts).flat_map(|part| &part.gateways);
        let ports = leaves.filter(|it| NodeId::of(&it.name) == gateway).map(|it| it.inputs.len() + it.outputs.len());
        let dropped = self.slices.values().flat_map(|slice| &slice.dropped).filter(|it| NodeId::of(it.0) == gateway);
        REPORT_BYTES + REPORT_BYTES_PER_PORT * ports.chain(dropped.map(|(_, outputs)| outputs.len())).sum::<usize>()
    }

    pub(crate) fn advance_inquiries(&mut self) {
        let (inquiries, out) = (&mut self.inquiries, &mut self.out);
        if out.round.is_some() {
            inquiries.relays.retain(|_, since| out.now - *since < REPLY_WITHIN * 2);
            inquiries.awaited.retain(|_, (_, since, _)| out.now - *since < REPLY_WITHIN);
            inquiries.form.take_if(|(.., wanted)| out.now - *wanted > FORM_LASTS);
            out.capture.forget_the_old(out.now);
        }
        for Gathering { asker, id, mut survey, checkup, .. } in inquiries.gatherings.advance(out) {
            survey.builds.controller = self.inquiries.build.clone();
            let form = self.inquiries.form.as_ref().map(|(form, digest, _)| (form, *digest));
            let reply = match checkup {
                Some(checkup) => survey.sum_up((id, &checkup), self.out.me, self.slices.values(), form),
                None => Inspection::Reply(id, Reply::Surveyed(survey).pack()),
            };
            self.send_inspection(asker, reply);
        }
        let batches = self.inquiries.batches.iter_mut();
        for (keeper, replies) in Vec::from_iter(batches.filter_map(|(&to, it)| Some((to, it.take_due(self.out.now)?))))
        {
            self.send_inspection(keeper, Inspection::Replies(replies));
        }
        self.inquiries.batches.retain(|_, batch| batch.due().is_some());
        if let Some(due) = self.inquiries.batches.values().filter_map(Batch::due).min() {
            self.out.wake_by(due);
        }
    }
}
