//! Keeps the gateway's overrides, on its disk too, and tells each output what they allow.
//!
//! Only a sealed lift ends one. The disk may be old, so a permit lists the pieces that are in force, and no output
//! enters service until the gateway has them. A lift waits until the gateway has caught up, and its outputs have left each plan
//! and schedule that was replaced before it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::directive::{Confirmation, Directive, DirectiveId, Subject};
use poletop_plan::evidence::{Evidence, Standing};
use poletop_plan::overrides::{Allowed, Override, Piece};
use poletop_plan::permit::Inventory;
use poletop_plan::{Contact, DeviceName, NodeId, Revision, Revocations};
use poletop_protocol::Message;
use poletop_protocol::directives::{DirectiveTalk, Directives, HeadcountTalk, Held, LAST_TURN, TURN, ask_for_lifts};
use poletop_protocol::timing::LEASE;

use crate::clearance::OthersRows;
use crate::outputs::Port;
use crate::timetables::Currency;
use crate::{Gateway, Instant};

/// Each takes about 500 bytes of the disk, and each older one about 100.
const SEALED_LIFTS_KEPT: usize = 16;
/// In one request.
const MOST_NAMED: usize = 256;
/// A piece that a permit lists and that has not come after this long may have been lifted since, so another permit is asked for.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// A lift that is not on the disk. If it is lost, its override is offered to the hosts, and they give it again.
struct WaitingLift {
    held: Held,
    from: NodeId,
    /// The gateway's first since it came.
    question: u64,
    since: Instant,
    /// That of the assignment which met the reply.
    after: Option<Revision>,
    /// The least that an answer lasts if it rests on the rows that the gateway then had. Later saves do not hold the lift back.
    fresh_from: Option<Instant>,
    others: OthersRows,
}

pub struct Overrides {
    directives: Directives,
    waiting: BTreeMap<Subject, WaitingLift>,
    /// The edition of the disk that has them all.
    edition: u64,
    /// Those that the latest permit lists, and when it came.
    listed: Option<(Vec<DirectiveId>, Instant)>,
    /// The disk's overrides that can only raise an output, and that no permit has listed. The disk may be from before their lifts.
    /// So from the first permit they bound nothing, until those lifts have had time to come. After that the keepers have lost them.
    doubted: BTreeSet<Subject>,
    doubted_until: Option<Instant>,
    /// The pieces with barred seals that the keepers are being told of, and those that a permit has weighed since the last revocation.
    told: Vec<DirectiveId>,
    weighed: BTreeSet<DirectiveId>,
    /// A piece that a host has said it lacks, and when. That word has no seal, so it counts only while it is repeated.
    owed: Option<(DirectiveId, Instant)>,
    /// Whether the outputs or the hosts may not have been told of them all.
    has_news: bool,
    /// Whether that may change any output's bounds. A piece that is only sealed afresh does not, and thousands come together.
    has_new_bounds: bool,
}

impl Overrides {
    /// The disk's are not checked again, or a certificate that has expired would lift them.
    pub fn new(saved: &[Held], now: Instant) -> Overrides {
        let mut directives = Directives::new(SEALED_LIFTS_KEPT);
        directives.restore(saved, now);
        let (waiting, told, weighed) = Default::default();
        let raising = directives.pieces().filter(|(_, piece)| piece.has_no_upper_bound());
        Overrides {
            doubted: raising.map(|(id, _)| id.subject).collect(),
            doubted_until: None,
            directives,
            waiting,
            edition: 0,
            listed: None,
            told,
            weighed,
            owed: None,
            has_news: true,
            has_new_bounds: true,
        }
    }

    /// There may be new outputs or hosts, or a sealer may have been revoked.
    pub fn note_assignment(&mut self) {
        (self.has_news, self.has_new_bounds) = (true, true);
    }

    pub fn note_permit(&mut self, listed: &[DirectiveId], now: Instant) {
        (self.listed, self.has_news, self.has_new_bounds) = (Some((listed.to_vec(), now)), true, true);
        self.weighed.extend(self.told.drain(..));
        listed.iter().for_each(|id| _ = self.doubted.remove(&id.subject));
        self.doubted_until.get_or_insert(now + PATIENCE);
    }

    pub fn handle_connected(&mut self, peer: NodeId, now: Instant) {
        self.directives.handle_connected(peer, now);
    }

    fn add(&mut self, held: Held, from: NodeId, now: Instant) {
        let new = &held.sealed.directive;
        self.has_new_bounds |= self.directives.pieces_of(new.subject).all(|it| it.content != new.content);
        self.directives.add(held, Some(from), now);
    }

    pub fn lacks_a_listed_piece(&self) -> bool {
        self.listed.iter().flat_map(|(ids, _)| ids).any(|&id| !self.directives.knows(id))
    }

    fn pieces(&self) -> impl Iterator<Item = (Subject, &Piece)> {
        self.directives.pieces().filter_map(|(id, directive)| Some((id.subject, &**directive.piece()?)))
    }

    /// For each output of these devices, the overrides with its least `at_most` and its greatest `at_least`.
    pub fn tightest_on(&self, devices: &[DeviceName]) -> Vec<Subject> {
        let mut tightest = BTreeMap::new();
        for (subject, piece) in self.pieces() {
            let Override { output, allowed, .. } = &*piece.of;
            let sides = [allowed.at_most, allowed.at_least.map(|it| it.negated())];
            for device in devices.iter().filter(|device| piece.bounds(device, output)) {
                for (side, bound) in (0..).zip(sides).filter_map(|(side, bound)| Some((side, bound?))) {
                    let known = tightest.entry((device, output, side)).or_insert((bound, subject));
                    *known = (bound, subject).min(*known);
                }
            }
        }
        let subjects = BTreeSet::from_iter(tightest.into_values().map(|(_, subject)| subject));
        subjects.into_iter().take(MOST_NAMED).collect()
    }

    pub fn reported_for(&self, port: &Port, in_full: bool) -> Vec<Override> {
        let brief = |it: Override| Override { owner: String::new(), reason: String::new(), ..it };
        self.of(port).into_iter().map(|it| Override::clone(it)).map(|it| if in_full { it } else { brief(it) }).collect()
    }

    /// Those that bound one output, each once.
    fn of(&self, port: &Port) -> Vec<&Arc<Override>> {
        let is_doubted = |subject| self.doubted_until.is_some() && self.doubted.contains(&subject);
        let its =
            self.pieces().filter(|&(subject, piece)| piece.bounds(&port.device, &port.name) && !is_doubted(subject));
        let mut found = Vec::from_iter(its.map(|(subject, piece)| (subject, &piece.of)));
        found.dedup_by_key(|(subject, _)| *subject);
        found.into_iter().map(|(_, terms)| terms).collect()
    }
}

fn is_a_barred_piece(held: &Held, revocations: &Revocations) -> bool {
    revocations.bars(held.sealer) && held.sealed.directive.piece().is_some()
}

impl Gateway {
    /// An answer to [`Action::Watch`](crate::Action::Watch).
    pub fn handle_evidence(&mut self, device: &DeviceName, output: &str, evidence: Evidence) {
        self.devices.outputs.note_evidence(device, output, evidence);
    }

    /// Each override that the gateway would now confirm for a device.
    pub fn confirmed_overrides(&self) -> impl Iterator<Item = (&Override, &DeviceName)> {
        let is_on_disk = self.out.disk.has_synced(self.overrides.edition);
        let is_seen = move |port: &&Port| is_on_disk && port.evidence().at_best == Standing::Seen;
        self.devices.outputs.ports().iter().filter(is_seen).flat_map(|port| {
            let its = self.overrides.of(port).into_iter();
            its.filter(|terms| self.standing(port, terms) == Standing::Seen).map(|terms| (&**terms, &port.device))
        })
    }

    /// By this override's own bounds, which another may keep the output from.
    fn standing(&self, port: &Port, terms: &Override) -> Standing {
        let standing = port.evidence().standing(terms.allowed);
        if standing.is_settled() && self.inspection.failure(port).is_some() { Standing::Unknown } else { standing }
    }

    pub(crate) fn hear_directives(&mut self, from: NodeId, talk: DirectiveTalk) {
        if let DirectiveTalk::CatchingUp(talk) = talk {
            if self.devices.outputs.clearance.hear(from, talk, self.assignment.as_ref(), self.out.now) {
                self.leaves.iter_mut().for_each(|leaf| leaf.serve_again());
            }
            return;
        }
        if let DirectiveTalk::Owed(id) = talk
            && !self.overrides.directives.knows(id)
            && self.overrides.owed.replace((id, self.out.now)).is_none()
        {
            return self.hear_directives(from, DirectiveTalk::Offer(vec![id]));
        }
        let Gateway { overrides: Overrides { directives, waiting, .. }, out, signatures, revocations, .. } = self;
        let Some(sealed) = directives.hear(from, talk, out.now, &mut out.links) else { return };
        let held = Held::check(from, sealed, (&**signatures, revocations), &mut out.links);
        let Some(held) = held.filter(|held| held.sealed.directive.is_for(NodeId::of(&out.name))) else {
            out.counters.forged += 1;
            return;
        };
        if held.sealed.directive.piece().is_some() {
            return self.take_directive(held, from);
        }
        let subject = held.sealed.directive.subject;
        let lift = match waiting.remove(&subject) {
            Some(earlier) => WaitingLift { held, from, ..earlier },
            None => {
                let (question, others) = (self.devices.outputs.clearance.question(), OthersRows::default());
                WaitingLift { held, from, question, since: out.now, after: None, fresh_from: None, others }
            }
        };
        waiting.insert(subject, lift);
    }

    /// Takes each lift that has no more to wait for.
    pub(crate) fn take_lifts(&mut self) {
        let Gateway { overrides: Overrides { directives, waiting, owed, .. }, assignment, devices, out, .. } = self;
        // The override that is to take its place may be on its way.
        let is_owed_a_piece = owed.is_some_and(|(id, _)| !directives.knows(id) && !waiting.contains_key(&id.subject));
        let (assigned, outputs) = (assignment.as_ref().map_or(Revision(0), |own| own.revision), &mut devices.outputs);
        let (lacks_rows, now) = (matches!(devices.timetables.currency, Currency::Behind), out.now);
        let is_due = |&subject: &Subject, lift: &mut WaitingLift| {
            let pieces = directives.pieces_of(subject).filter_map(|it| it.piece());
            let is_bounded = |port: &Port| pieces.clone().any(|piece| piece.bounds(&port.device, &port.name));
            if !outputs.ports().iter().any(is_bounded) {
                return true;
            }
            let sharing = outputs.ports().iter().filter(|port| port.shares_rows && now < port.basis.expires);
            let shared_until = sharing.filter(|port| is_bounded(port)).map(|port| port.basis.expires).min();
            let (clearance, until) = (&mut outputs.clearance, now + LEASE);
            let has_caught_up = clearance.has_met(lift.question, lift.from, until)
                && shared_until.is_none_or(|expires| {
                    clearance.has_their_rows((lift.question, &mut lift.others), expires, (lift.from, until), now)
                });
            if !has_caught_up && !clearance.has_long_had_followers(lift.since) {
                return false;
            }
            let after = *lift.after.get_or_insert(assigned);
            let present = outputs.saves.earliest_first_lease.unwrap_or(Instant::LONG_AGO);
            lift.fresh_from = lift.fresh_from.or(Some(present).filter(|&it| !lacks_rows && it < Instant::NEVER));
            let lacks_rows = lacks_rows && lift.fresh_from.is_none();
            let fresh_from =
                if outputs.saves.doubts_its_permit { Instant::NEVER } else { lift.fresh_from.unwrap_or(present) };
            let is_behind = |port: &&Port| {
                let may_rest_on_old_rows =
                    port.obeyed.is_some() && now < port.basis.expires && port.basis.expires < fresh_from;
                is_owed_a_piece || lacks_rows || may_rest_on_old_rows || port.may_obey_a_plan_before(after)
            };
            !outputs.ports().iter().filter(is_behind).any(is_bounded)
        };
        let mut due = Vec::from_iter(waiting.extract_if(.., is_due));
        // An upper bound may be all that holds down a lower one, whose lift may be the earlier.
        let allowed_by =
            |subject| Allowed::from_iter(directives.pieces_of(subject).filter_map(|it| Some(it.piece()?.of.allowed)));
        let yet_to_end =
            waiting.keys().filter(|_| !due.is_empty()).map(|&subject| allowed_by(subject).at_least).max().flatten();
        waiting.extend(
            due.extract_if(.., |(subject, _)| allowed_by(*subject).at_most.is_some_and(|most| Some(most) < yet_to_end)),
        );
        for (_, WaitingLift { held, from, .. }) in due {
            if !self.revocations.bars(held.sealer) {
                self.take_directive(held, from);
                self.out.wake_by(self.out.now);
            }
        }
    }

    fn take_directive(&mut self, held: Held, from: NodeId) {
        let (directives, out, directive) = (&self.overrides.directives, &mut self.out, &held.sealed.directive);
        match (directive.piece(), directives.pieces_of(directive.subject).find_map(|it| it.piece())) {
            (Some(new), None) => {
                out.notice(format!("has the override {:?}: {} {}", new.of.name, new.of.output, new.of.allowed))
            }
            (None, Some(old)) => out.notice(format!("the override {:?} is lifted", old.of.name)),
            _ => {}
        }
        self.overrides.add(held, from, out.now);
        self.save_overrides();
    }

    fn save_overrides(&mut self) {
        let Overrides { directives, edition, has_news, .. } = &mut self.overrides;
        (*edition, *has_news) =
            (self.out.disk.change(|saved| saved.directives = directives.all().cloned().collect()), true);
    }

    pub(crate) fn hear_headcount(&mut self, from: NodeId, talk: HeadcountTalk) {
        let HeadcountTalk::AskGateway(headcount) = talk else {
            self.out.counters.forged += 1;
            return;
        };
        self.bound_outputs();
        let pieces = self.overrides.directives.pieces_of(headcount.subject).filter_map(|it| it.piece());
        if pieces.clone().next().is_none()
            || !self.out.disk.has_synced(self.overrides.edition)
            || self.assignment.is_none()
        {
            return;
        }
        let mut confirmation = Confirmation::default();
        for port in self.devices.outputs.ports().iter().filter(|port| port.is_leased()) {
            let Some(piece) = pieces.clone().find(|it| it.bounds(&port.device, &port.name)) else { continue };
            match self.standing(port, &piece.of) {
                Standing::Seen => confirmation.devices += 1,
                standing => confirmation.others.push((port.device.id.clone(), standing)),
            }
        }
        self.out.links.send(from, Message::Headcount(HeadcountTalk::Gateway(headcount, confirmation)));
    }

    /// Call it before anything is written.
    pub(crate) fn bound_outputs(&mut self) {
        if !self.overrides.has_news {
            return;
        }
        self.discard_void_directives();
        let Gateway { overrides, devices, assignment, out, .. } = self;
        overrides.has_news = false;
        if std::mem::take(&mut overrides.has_new_bounds) {
            devices.outputs.bound(|port| overrides.of(port).into_iter().cloned().collect(), out);
        }
        // The disk may be old, and a lower bound's lift should come before the silence ends.
        let wait =
            |piece: &Directive| if piece.has_a_lower_bound() && overrides.listed.is_none() { TURN } else { LAST_TURN };
        let pieces = Vec::from_iter(overrides.directives.pieces().map(|(id, piece)| (id, wait(piece))));
        for host in assignment.iter().flat_map(|it| &it.hosts).map(Contact::id) {
            pieces.iter().for_each(|&(id, wait)| overrides.directives.owe(host, id, wait, out.now));
        }
    }

    /// A revoked sealer's lift ends nothing more. Its pieces may be genuine, so they stay until a permit has weighed
    /// them and said which are in force, and those have come.
    fn discard_void_directives(&mut self) {
        let is_current = self.overrides.listed.is_some() && !self.overrides.lacks_a_listed_piece();
        // A permit that was on its way may be from before the revocation, and list the very pieces that it voids.
        let is_listed = |id| self.overrides.listed.as_ref().is_some_and(|(listed, _)| listed.contains(&id));
        let has_ended = |id| is_current && self.overrides.weighed.contains(&id) && !is_listed(id);
        let is_void = |id: DirectiveId, sealer| self.revocations.bars(sealer) && (id.is_a_lift() || has_ended(id));
        if self.overrides.directives.discard(is_void, self.out.now) > 0 {
            self.overrides.has_new_bounds = true;
            self.save_overrides();
        }
    }

    /// What the last permit listed is no longer to be trusted.
    pub(crate) fn distrust_barred_directives(&mut self) {
        if self.overrides.directives.all().any(|held| is_a_barred_piece(held, &self.revocations)) {
            self.overrides.listed = None;
            self.overrides.weighed.clear();
        }
        self.ask_about_barred_pieces();
        self.discard_void_directives();
        self.overrides.has_news = true;
    }

    fn ask_about_barred_pieces(&mut self) {
        let Gateway { overrides: Overrides { directives, told, weighed, .. }, revocations, permits, out, .. } = self;
        let barred = directives.all().filter(|held| is_a_barred_piece(held, revocations));
        let unweighed = barred.map(|held| &held.sealed.directive).filter(|it| !weighed.contains(&it.id()));
        let pieces = Vec::from_iter(unweighed.take(Inventory::MOST_OVERRIDES).cloned());
        *told = pieces.iter().map(Directive::id).collect();
        if !pieces.is_empty() {
            permits.tell_of_barred_pieces(pieces, out);
            out.awaits_the_leader = true;
        }
    }

    pub(crate) fn advance_overrides(&mut self) {
        self.ask_about_barred_pieces();
        let Gateway { overrides, out, assignment, devices, leaves, .. } = self;
        if overrides.owed.take_if(|&mut (id, at)| overrides.directives.knows(id) || out.has_come(at + LEASE)).is_some()
        {
            leaves.iter_mut().for_each(|leaf| leaf.serve_again());
        }
        devices.outputs.saves.is_owed_an_override = overrides.owed.is_some();
        if !overrides.doubted.is_empty()
            && overrides.doubted_until.is_some_and(|until| out.has_come(until))
            && overrides.doubted.extract_if(.., |it| !overrides.waiting.contains_key(it)).count() > 0
        {
            (overrides.has_news, overrides.has_new_bounds) = (true, true);
            out.wake_by(out.now);
        }
        let hosts = assignment.as_ref().map_or(&[][..], |it| &it.hosts);
        if let Some((lifts, tries)) = overrides.directives.poll_void_lifts(out.now)
            && !hosts.is_empty()
        {
            ask_for_lifts(hosts[tries % hosts.len()].id(), &lifts, &mut out.links);
        }
        let due = overrides.directives.advance(out.now, &mut out.links);
        out.wake_by(due);
        out.awaits_the_leader |= overrides.lacks_a_listed_piece()
            && overrides.listed.as_ref().is_some_and(|(_, since)| out.has_come(*since + PATIENCE));
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::directive::{Content, Directive};
    use poletop_plan::overrides::{Allowed, Reach};
    use poletop_plan::{KeyGeneration, KeyId};

    use super::*;

    #[test]
    fn a_piece_that_is_only_sealed_afresh_has_no_bounds_worked_out_again() {
        let [name, owner, reason, output] = ["wo-12", "ann", "a crew is at work", "limit"].map(String::from);
        let of = Arc::new(Override { name, owner, reason, output, allowed: Allowed::NO_POWER, until_unix_s: None });
        let piece = Content::Override(Arc::new(Piece { of, reach: Reach::Everywhere }));
        let (mut overrides, holder) = (Overrides::new(&[], Instant(0)), NodeId::of("keeper"));
        for (generation, content, is_news) in [(0, piece.clone(), true), (1, piece, false), (1, Content::Lift, true)] {
            let sealed = Directive { subject: Subject(1), generation, content }.seal(|_| Vec::new());
            overrides.has_new_bounds = false;
            overrides.add(Held { sealed, sealer: KeyId { holder, generation: KeyGeneration(1) } }, holder, Instant(0));
            assert_eq!(overrides.has_new_bounds, is_news);
        }
    }
}
