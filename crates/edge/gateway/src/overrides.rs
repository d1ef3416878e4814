//! Keeps the gateway's overrides and manifests, on its disk too, and tells each output what they allow.
//!
//! `holdings` says what each piece does. The disk may be old, so a permit says which overrides are in force, and no output enters
//! service until the manifest in force agrees.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_plan::directive::{Confirmation, Directive, DirectiveId, Headcount, Subject};
use poletop_plan::evidence::{Evidence, Standing};
use poletop_plan::manifest::{CheckedManifest, SealedManifest};
use poletop_plan::overrides::{Allowed, LIMIT, Override, Piece};
use poletop_plan::permit::{InForce, Inventory};
use poletop_plan::schedule::Mark;
use poletop_plan::{Assignment, DeviceName, NodeId, Revocations};
use poletop_protocol::Message;
use poletop_protocol::directives::catching_up::LONGEST_ASKING_GAP;
use poletop_protocol::directives::{Checked, DirectiveTalk, Directives, HeadcountTalk, Held, LAST_TURN, MOST_OFFERED};
use poletop_protocol::timing::REPEAT;

use crate::booklet::Fetching;
use crate::clearance::ISLAND;
use crate::holdings::{Effect, Holdings, Parts};
use crate::lifts::Lifted;
use crate::outputs::{Outputs, Port};
use crate::outside::Outside;
use crate::saves::LONGEST_DELIVERY;
use crate::{Gateway, Instant, Saved};

/// In one request.
const MOST_NAMED: usize = 256;
/// A host that asks beyond so many must ask again.
const MOST_ASKERS: usize = 32;

pub struct Overrides {
    me: NodeId,
    directives: Directives,
    pub holdings: Holdings,
    /// The pieces that bound outputs, each with its terms as far as they apply.
    applied: Vec<(Subject, Arc<Piece>, Arc<Override>)>,
    lifted: Vec<Lifted>,
    /// The edition of the disk that has them all.
    edition: u64,
    /// What the latest permit found in force, until the gateway has that, and when it came.
    unmet: Option<(InForce, Instant)>,
    /// The pieces with barred seals that the keepers are being told of, and those that a permit has weighed since the last revocation.
    told: Vec<DirectiveId>,
    weighed: BTreeSet<DirectiveId>,
    /// When it last asked its hosts for pieces, or began to lack some.
    asked: Option<Instant>,
    /// Since when it has known of a newer manifest or slice than the one in force, with none coming into force.
    lacking_since: Option<Instant>,
    news: News,
    askers: Vec<Asker>,
    /// When their answers were last worked out.
    counted: Instant,
}

/// A host that has asked whether an override is in force, and has yet to have a settled answer.
struct Asker {
    host: NodeId,
    headcount: Headcount,
    since: Instant,
    has_an_answer: bool,
}

/// What has come since the outputs and the hosts were last told.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum News {
    None,
    Parts,
    /// There may be new ones.
    Outputs,
}

struct Has<'a>(&'a Directives, &'a Fetching);

impl Parts for Has<'_> {
    fn has_piece(&self, name: DirectiveId) -> bool {
        self.0.named(name).is_some()
    }

    fn has_rows(&self, bundle: Mark) -> bool {
        self.1.can_follow(bundle)
    }
}

/// `None` if there is none.
fn upper_bound_of(terms: &Arc<Override>) -> Option<Arc<Override>> {
    let upper = Allowed { at_least: None, ..terms.allowed };
    upper.at_most.map(|_| {
        if upper == terms.allowed { terms.clone() } else { Arc::new(Override { allowed: upper, ..(**terms).clone() }) }
    })
}

impl Overrides {
    /// The disk's are not checked again, or a certificate that has expired would lift them.
    pub fn new(me: NodeId, saved: &Saved) -> Overrides {
        let mut directives = Directives::default();
        saved.directives.iter().for_each(|held| directives.add(held.clone(), None));
        let mut holdings = Holdings::new(me, saved.manifests.clone(), directives.pieces().map(|(id, _)| id.subject));
        holdings.old_lifts.clone_from(&saved.old_lifts);
        Overrides {
            me,
            holdings,
            directives,
            applied: Vec::new(),
            lifted: Vec::new(),
            edition: 0,
            unmet: None,
            told: Vec::new(),
            weighed: BTreeSet::new(),
            asked: None,
            lacking_since: None,
            news: News::Outputs,
            askers: Vec::new(),
            counted: Instant::LONG_AGO,
        }
    }

    pub fn note_assignment(&mut self, assignment: &Assignment) {
        self.holdings.note_assignment(assignment.site, assignment.revision);
        self.note_outputs();
    }

    pub fn note_outputs(&mut self) {
        self.news = News::Outputs;
    }

    pub fn note_a_part(&mut self) {
        self.news = if self.news == News::None { News::Parts } else { self.news };
    }

    pub fn note_permit(&mut self, in_force: InForce, now: Instant) {
        self.unmet = Some((in_force, now));
        self.weighed.extend(self.told.drain(..));
        self.note_a_part();
    }

    pub fn handle_connected(&mut self, peer: NodeId, now: Instant) {
        self.directives.handle_connected(peer, now);
    }

    pub fn is_behind_its_permit(&self) -> bool {
        self.unmet.is_some()
    }

    pub fn has_long_lacked_a_part(&self, now: Instant) -> bool {
        self.lacking_since.is_some_and(|since| since + ISLAND <= now)
    }

    fn pieces(&self) -> impl Iterator<Item = (Subject, &Piece)> {
        self.directives.pieces().map(|(id, directive)| (id.subject, &*directive.piece))
    }

    /// Of the newest manifest for its slice.
    pub fn lacked_pieces(&self, me: NodeId) -> impl Iterator<Item = DirectiveId> {
        let named = self.holdings.unfinished().next_back().into_iter().flat_map(move |it| it.pieces_for(me));
        named.filter(|&name| self.directives.named(name).is_none())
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
        let applied = self.of(port).into_iter().filter_map(|it| port.apply(it));
        applied.map(Arc::unwrap_or_clone).map(|it| if in_full { it } else { brief(it) }).collect()
    }

    /// Those that bound one output, each once.
    fn of(&self, port: &Port) -> Vec<&Arc<Override>> {
        let mut found =
            Vec::from_iter(self.applied.iter().filter(|(_, piece, _)| piece.bounds(&port.device, &port.name)));
        found.dedup_by_key(|(subject, ..)| *subject);
        found.into_iter().map(|(.., terms)| terms).collect()
    }

    fn bound(&self, outputs: &mut Outputs, out: &mut Outside) {
        let as_of = self.applied.iter().filter_map(|(_, piece, _)| piece.stops_as_of()).min();
        outputs.bound(|port| self.of(port).into_iter().cloned().collect(), as_of, out);
    }

    /// False for the mere upper bound of an override that has both.
    fn has_in_full(&self, terms: &Arc<Override>) -> bool {
        self.applied.iter().any(|(_, piece, _)| piece.of == *terms)
    }

    /// Works out what each piece does. One that has just ended is `lifted`. True if any bounds may have changed.
    fn apply(&mut self, revocations: &Revocations, fresh_from: Instant) -> bool {
        let terms_of = |directive: &Directive| match self.holdings.effect(directive, revocations) {
            Effect::None => None,
            Effect::UpperBound => upper_bound_of(&directive.piece.of),
            Effect::BothBounds => Some(directive.piece.of.clone()),
        };
        let in_force =
            self.directives.pieces().filter_map(|(id, it)| Some((id.subject, it.piece.clone(), terms_of(it)?)));
        let mut applied = Vec::from_iter(in_force);
        let subjects = BTreeSet::from_iter(applied.iter().map(|&(subject, ..)| subject));
        self.lifted.retain(|it| !subjects.contains(&it.subject));
        let known = BTreeSet::from_iter(self.lifted.iter().map(|it| it.subject));
        for (subject, piece, terms) in
            self.applied.iter().filter(|(it, ..)| !subjects.contains(it) && !known.contains(it))
        {
            // To end a limit's lower bound is to cut it, which never waits.
            let terms = if terms.output == LIMIT { upper_bound_of(terms) } else { Some(terms.clone()) };
            self.lifted.push(Lifted::new((*subject, piece.clone(), terms), self.holdings.whole_up_to(), fresh_from));
        }
        applied.extend(self.lifted.iter().filter_map(|it| Some((it.subject, it.piece.clone(), it.terms.clone()?))));
        // A piece that is only sealed afresh changes nothing, and thousands come together.
        applied.sort();
        applied.dedup();
        std::mem::replace(&mut self.applied, applied) != self.applied
    }

    /// Those whose seals no longer count, and that no manifest whose seal does has named.
    fn doubtful<'a>(&'a self, revocations: &'a Revocations) -> impl Iterator<Item = (DirectiveId, &'a Directive)> {
        let barred = self.directives.held().filter(|(_, held)| revocations.bars(held.sealer));
        barred.map(|(id, held)| (id, &held.sealed.directive)).filter(|(_, piece)| {
            let name = piece.name();
            !self.holdings.current().any(|it| !revocations.bars(it.sealer) && it.names_the_piece(name))
        })
    }

    /// The pieces that are of no more use. A barred one may be genuine, and lost to the keepers. So it stays until a permit has
    /// weighed it, and the manifest that follows is in force.
    fn spent(&self, revocations: &Revocations) -> BTreeSet<DirectiveId> {
        let is_current =
            self.unmet.is_none() && self.holdings.in_force().is_some_and(|it| !revocations.bars(it.sealer));
        let rejected =
            self.doubtful(revocations).map(|(id, _)| id).filter(|id| is_current && self.weighed.contains(id));
        let is_spent = |Held { sealed, sealer }: &Held| {
            let old = &sealed.directive;
            let is_sealed_afresh = |new: &Directive| new.generation > old.generation && new.piece == old.piece;
            self.holdings.may_drop(old, revocations)
                || revocations.bars(*sealer) && self.directives.pieces_of(old.subject).any(is_sealed_afresh)
        };
        self.directives.held().filter(|(_, held)| is_spent(held)).map(|(id, _)| id).chain(rejected).collect()
    }

    /// A host has just given this. It offers a manifest to the others too, and all the pieces that it names, and says if it cannot reach
    /// one. Those before it have missed their turns, and may lack it. Any other piece may be here alone, such as a stop that was never saved.
    fn note_what_the_hosts_are_spreading(&mut self, given: DirectiveId, giver: NodeId) {
        let Overrides { directives, holdings, .. } = self;
        let mut ids = Vec::new();
        if let Some(piece) = directives.get(given) {
            ids.extend(holdings.current().any(|it| it.names_the_piece(piece.name())).then_some(given));
        } else if let Some(manifest) = holdings.current().find(|it| it.id() == given) {
            let named = directives.pieces().filter(|(_, piece)| manifest.names_the_piece(piece.name()));
            ids.extend(named.map(|(id, _)| id).chain([given]));
        }
        for host in directives.hosts.clone().into_iter().skip_while(|&host| host != giver) {
            ids.iter().for_each(|&id| directives.note_that_it_has(host, id));
        }
    }

    /// Hosts that have restarted may have lost any of it.
    fn offer(&mut self, hosts: impl Iterator<Item = NodeId>, revocations: &Revocations, now: Instant) {
        let manifests = self.holdings.all().filter(|it| it.number > 0 && !revocations.bars(it.sealer));
        let manifests = BTreeMap::from_iter(manifests.map(|it| (it.id(), it.sealed.clone())));
        self.directives.forget(&self.directives.manifest_ids().filter(|id| !manifests.contains_key(id)).collect());
        let sound = self.directives.held().filter(|(_, held)| !revocations.bars(held.sealer)).map(|(id, _)| id);
        let ids = Vec::from_iter(sound.chain(manifests.keys().copied()));
        manifests.into_values().for_each(|sealed| self.directives.add_manifest(sealed, None));
        self.directives.hosts = hosts.collect();
        for (host, turn) in self.directives.hosts.clone().into_iter().zip(1..) {
            ids.iter().for_each(|&id| self.directives.owe(host, id, LAST_TURN * turn, now));
        }
    }
}

impl Gateway {
    /// An answer to [`Action::Watch`](crate::Action::Watch).
    pub fn handle_evidence(&mut self, device: &DeviceName, output: &str, evidence: Evidence) {
        self.devices.outputs.note_evidence(device, output, evidence);
    }

    /// What the equipment had as the driver came to an [`Action::WriteUnlessHigher`](crate::Action::WriteUnlessHigher), if it could tell.
    pub fn handle_found(&mut self, device: &DeviceName, output: &str, held: Option<poletop_number::Number>) {
        self.devices.outputs.note_found(device, output, held);
    }

    /// Each override that the gateway would now confirm for a device.
    pub fn confirmed_overrides(&self) -> impl Iterator<Item = (&Override, &DeviceName)> {
        let is_on_disk = self.out.disk.has_synced(self.overrides.edition);
        let is_bounded = move |port: &&Port| is_on_disk && port.is_leased() && !port.overrides.is_empty();
        self.devices.outputs.ports().iter().filter(is_bounded).flat_map(|port| {
            let its = self.overrides.of(port).into_iter().filter(|terms| *terms.output == *port.name);
            let its = its.filter(|terms| self.overrides.has_in_full(terms));
            its.filter(|terms| self.standing(port, Some(terms)) == Standing::Seen).map(|terms| (&**terms, &port.device))
        })
    }

    /// By an override's own bounds, which another may keep the output from, or else by what the output is being written.
    pub(crate) fn standing(&self, port: &Port, terms: Option<&Override>) -> Standing {
        let standing = port.standing(terms.map(|terms| terms.allowed));
        if standing.is_settled() && self.inspection.failure(port).is_some() { Standing::Unknown } else { standing }
    }

    pub(crate) fn hear_directives(&mut self, from: NodeId, talk: DirectiveTalk) {
        if let DirectiveTalk::CatchingUp(talk) = talk {
            if self.devices.outputs.clearance.hear(from, talk, self.assignment.as_ref(), self.out.now) {
                self.leaves.iter_mut().for_each(|leaf| leaf.serve_again());
            }
            return;
        }
        let Gateway { overrides, out, signatures, revocations, .. } = self;
        let Some(given) = overrides.directives.hear(from, talk, out.now, &mut out.links) else { return };
        let (me, id) = (overrides.me, given.id());
        let is_wanted = |it: &Directive| it.is_for(me) || overrides.lacked_pieces(me).any(|name| name == it.name());
        match overrides.directives.check(given, from, (&**signatures, revocations), &mut out.links) {
            Some(Checked::Piece(held)) if is_wanted(&held.sealed.directive) => self.take_piece(held, from),
            Some(Checked::Manifest(manifest)) => {
                overrides.directives.add_manifest(manifest.sealed.clone(), Some(from));
                overrides.holdings.hear(manifest);
                overrides.note_a_part();
            }
            _ => out.counters.forged += 1,
        }
        self.overrides.note_what_the_hosts_are_spreading(id, from);
    }

    /// `None` unless it is a keeper's for this assignment's slice.
    pub(crate) fn check_manifest(&self, sealed: SealedManifest, of: &Assignment) -> Option<CheckedManifest> {
        let is_its = sealed.manifest.site == of.site && sealed.manifest.slices.contains(&of.revision);
        sealed.check(&*self.signatures).filter(|it| is_its && it.is_admitted_by(&self.revocations))
    }

    fn take_piece(&mut self, held: Held, from: NodeId) {
        let (Overrides { directives, holdings, .. }, new) = (&mut self.overrides, &held.sealed.directive);
        if holdings.may_drop(new, &self.revocations) {
            return;
        }
        if directives.pieces_of(new.subject).next().is_none() {
            let Override { name, output, allowed, .. } = &*new.piece.of;
            self.out.notice(format!("has the override {name:?}: {output} {allowed}"));
        }
        directives.add(held, Some(from));
        self.save_overrides();
        self.overrides.note_a_part();
    }

    fn save_overrides(&mut self) {
        let Overrides { directives, holdings, edition, .. } = &mut self.overrides;
        *edition = self.out.disk.change(|saved| {
            saved.directives = directives.held().map(|(_, held)| held.clone()).collect();
            saved.manifests = holdings.to_store().clone();
            saved.old_lifts.clone_from(&holdings.old_lifts);
        });
    }

    pub(crate) fn hear_headcount(&mut self, from: NodeId, talk: HeadcountTalk) {
        let HeadcountTalk::AskGateway(headcount) = talk else {
            self.out.counters.forged += 1;
            return;
        };
        self.bound_outputs();
        let mut asker = Asker { host: from, headcount, since: self.out.now, has_an_answer: false };
        self.overrides.askers.retain(|it| (it.host, it.headcount) != (from, headcount));
        if !self.answer(&mut asker) && self.overrides.askers.len() < MOST_ASKERS {
            self.overrides.askers.push(asker);
        }
    }

    /// Call it once the outputs have been written.
    pub(crate) fn confirm_overrides(&mut self) {
        if !self.overrides.askers.is_empty() && self.out.has_come(self.overrides.counted + REPEAT) {
            let mut askers = std::mem::take(&mut self.overrides.askers);
            askers.retain_mut(|it| self.out.now - it.since < Headcount::LENGTH && !self.answer(it));
            (self.overrides.askers, self.overrides.counted) = (askers, self.out.now);
        }
    }

    /// Sends the first answer that there is, and a settled one. True after that.
    fn answer(&mut self, asker: &mut Asker) -> bool {
        let Some(confirmation) = self.confirmation(asker.headcount.subject) else { return false };
        let is_settled = confirmation.is_settled();
        if !std::mem::replace(&mut asker.has_an_answer, true) || is_settled {
            self.out.links.send(asker.host, Message::Headcount(HeadcountTalk::Gateway(asker.headcount, confirmation)));
        }
        is_settled
    }

    fn confirmation(&self, subject: Subject) -> Option<Confirmation> {
        let in_force = |it: &&Directive| match self.overrides.holdings.effect(it, &self.revocations) {
            Effect::None => false,
            Effect::UpperBound => it.piece.of.allowed.at_least.is_none(),
            Effect::BothBounds => true,
        };
        let pieces = self.overrides.directives.pieces_of(subject).filter(in_force).map(|it| &it.piece);
        if pieces.clone().next().is_none()
            || !self.out.disk.has_synced(self.overrides.edition)
            || self.assignment.is_none()
        {
            return None;
        }
        let mut confirmation = Confirmation::default();
        for port in self.devices.outputs.ports().iter().filter(|port| port.is_leased()) {
            let Some(piece) = pieces.clone().find(|it| it.bounds(&port.device, &port.name)) else { continue };
            let Some(terms) = port.apply(&piece.of) else { continue };
            confirmation.ports.add(&port.name, &port.device.table, &port.device.id);
            let is_running = piece.of.is_a_stop() && port.runs_under_a_stop();
            let standing = self.standing(port, Some(&terms));
            match if is_running && standing.is_settled() { Standing::Running } else { standing } {
                Standing::Seen => {}
                standing => confirmation.others.push((format!("{}/{}", port.name, port.device.id).into(), standing)),
            }
        }
        if pieces.clone().any(|it| it.of.is_a_stop()) {
            let forgotten = self.devices.outputs.forgotten().map(|it| format!("{}/{}", it.name, it.device.id).into());
            confirmation.others.extend(forgotten.map(|port| (port, Standing::Running)));
        }
        Some(confirmation)
    }

    /// Call it before anything is written.
    pub(crate) fn bound_outputs(&mut self) {
        let news = std::mem::replace(&mut self.overrides.news, News::None);
        if news == News::None {
            return;
        }
        let has_settled = self.overrides.holdings.settle(&Has(&self.overrides.directives, &self.booklet));
        self.follow_the_manifests_rows();
        let Gateway { overrides, booklet, devices, revocations, hosts, out, .. } = self;
        let is_lacking = overrides.holdings.lacks_a_part();
        overrides.lacking_since =
            overrides.lacking_since.filter(|_| !has_settled).or(Some(out.now)).filter(|_| is_lacking);
        let me = overrides.me;
        let is_its = |name| overrides.directives.named(name).is_none_or(|piece| piece.is_for(me));
        if overrides.unmet.is_some_and(|(permit, _)| overrides.holdings.meets(permit, is_its)) {
            overrides.unmet = None;
        }
        let spent = overrides.spent(revocations);
        overrides.directives.forget(&spent);
        if overrides.apply(revocations, booklet.fresh_from()) || news == News::Outputs {
            overrides.bound(&mut devices.outputs, out);
        }
        if let Some(manifest) = overrides.holdings.in_force().filter(|_| has_settled) {
            // The keepers may have lifted such a one without knowing that it is here.
            let unnamed = overrides.directives.pieces().map(|(id, _)| id).filter(|id| !manifest.names(id.subject));
            overrides.directives.doubt_that_peers_have(&unnamed.collect());
        }
        overrides.offer(hosts.ids(), revocations, out.now);
        devices.outputs.saves.whole_up_to = overrides.holdings.whole_up_to();
        let has_met = devices.outputs.clearance.note_manifest(overrides.holdings.in_force().map(|it| it.summary()));
        if has_settled || has_met {
            self.leaves.iter_mut().for_each(|leaf| leaf.serve_again());
        }
        if has_settled || !spent.is_empty() {
            self.save_overrides();
        }
    }

    /// Ends each lifted bound that has no more to hold down. Call it once the outputs have had their answers and fail-safes.
    pub(crate) fn release_outputs(&mut self) {
        let Some(host) = self.served_by().or(self.hosts.ids().next()).filter(|_| !self.overrides.lifted.is_empty())
        else {
            return;
        };
        let Gateway { overrides, devices, out, .. } = self;
        let mut held = BTreeSet::new();
        for lifted in &mut overrides.lifted {
            let has_their_rows = lifted.follow_others(&mut devices.outputs, host, out.now);
            held.extend((!has_their_rows || lifted.is_needed(&devices.outputs, out.now)).then_some(lifted.subject));
        }
        let ended = overrides.lifted.extract_if(.., |it| !held.contains(&it.subject));
        let ended = BTreeMap::from_iter(ended.map(|it| (it.subject, it.piece)));
        if !ended.is_empty() {
            ended.values().for_each(|piece| out.notice(format!("the override {:?} is lifted", piece.of.name)));
            overrides.applied.retain(|(subject, ..)| !ended.contains_key(subject));
            overrides.bound(&mut devices.outputs, out);
            out.wake_by(out.now);
        }
    }

    /// Any piece that a permit has weighed must be weighed again.
    pub(crate) fn distrust_barred_directives(&mut self) {
        self.overrides.holdings.distrust(&self.revocations);
        self.overrides.weighed.clear();
        self.overrides.told.clear();
        self.overrides.note_a_part();
    }

    fn ask_about_barred_pieces(&mut self) {
        let Gateway { overrides, revocations, permits, out, .. } = self;
        let unweighed = overrides.doubtful(revocations).filter(|(id, _)| !overrides.weighed.contains(id));
        let (told, pieces): (_, Vec<_>) =
            unweighed.take(Inventory::MOST_OVERRIDES).map(|(id, it)| (id, it.clone())).unzip();
        overrides.told = told;
        if !pieces.is_empty() {
            permits.tell_of_barred_pieces(pieces, out);
            out.awaits_the_leader = true;
        }
    }

    /// Hosts give each piece unasked, unless they think that the gateway has it.
    fn ask_for_pieces(&mut self) {
        let Gateway { overrides, hosts, out, .. } = self;
        let lacks = Vec::from_iter(overrides.lacked_pieces(overrides.me).take(MOST_OFFERED));
        overrides.asked = overrides.asked.or(Some(out.now)).filter(|_| !lacks.is_empty());
        if overrides.asked.is_some_and(|at| out.has_come(at + LONGEST_ASKING_GAP)) {
            overrides.asked = Some(out.now);
            out.wake_by(out.now + LONGEST_ASKING_GAP);
            for host in hosts.ids() {
                out.links
                    .send(host, Message::Directives(DirectiveTalk::Stock { has: Vec::new(), lacks: lacks.clone() }));
            }
        }
    }

    pub(crate) fn advance_overrides(&mut self) {
        self.ask_about_barred_pieces();
        self.ask_for_pieces();
        let Gateway { overrides, out, .. } = self;
        let due = overrides.directives.advance(out.now, &mut out.links);
        out.wake_by(due);
        out.awaits_the_leader |= overrides.unmet.is_some_and(|(_, since)| out.has_come(since + LONGEST_DELIVERY));
    }
}
