//! One gateway's `Holdings`, after every short history of the keepers, with all that they have sealed arriving in any order.
//!
//! Anything may arrive at any time, so a start with an old disk is a start from an earlier state, and an empty disk is the first.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use poletop_number::Number;
use poletop_plan::directive::{Directive, DirectiveId, Subject};
use poletop_plan::manifest::{CheckedManifest, Coverage, Era, Manifest, Manifests, Named, Position};
use poletop_plan::overrides::{Allowed, Override, Piece, Reach, bounds_of};
use poletop_plan::schedule::Mark;
use poletop_plan::{KeyId, NodeId, Revision, Revocations, Signatures, SignedRevocation, SiteId};
use stateright::{Model, Property};

use super::{assert_fails, assert_holds};
use crate::holdings::{Effect, Holdings, Parts};

const ONLY_A_LIFT: &str = "only a lift ends an override";
const NO_MIXTURE: &str = "no output is raised above the saved state that it is under";
const STAYS_LIFTED: &str = "an override that has ended does not come back";
const CATCHES_UP: &str = "once everything has come, the newest manifest is in force";
const ME: NodeId = NodeId(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// Each of these three changes the slice.
    Tag,
    Move,
    Retire,
    Rows,
    /// The override is given, or lifted if it is in force.
    AtMost,
    AtLeast,
    /// A stop goes out unsaved, or else is lifted, whether or not it was saved.
    Stop,
    /// The keepers go back to the first state, in another era.
    Restore,
    /// With the keepers' first key, it seals a manifest that lifts all that they will ever save.
    Theft,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    DoesNotWaitForPieces,
    DoesNotWaitForRows,
    RestoredKeepersKeepTheirEra,
    UnsavedStopsHavePositions,
    ForgetsRevocations,
    StoresOnlyTheNewest,
    LiftsAreNotCovered,
}

/// The keepers' ledger, as far as one gateway goes.
#[derive(Clone, Default)]
struct Saved {
    is_tagged: bool,
    has_low_rows: bool,
    in_force: BTreeMap<Subject, Directive>,
    coverage: Coverage,
    lifted_by_name: Vec<Subject>,
    site: u64,
}

#[derive(Default)]
struct History {
    events: Vec<Event>,
    pieces: Vec<Directive>,
    /// Each with the state that it names, unless it is a thief's or another site's.
    manifests: Vec<(CheckedManifest, Option<Saved>)>,
    /// The site of each slice that has had the gateway, and whether it has its tag.
    slices: BTreeMap<Revision, (SiteId, bool)>,
    lifted: BTreeSet<Subject>,
}

struct Keepers {
    history: History,
    saved: Saved,
    at: Position,
    revision: Revision,
    number: u64,
    flaw: Option<Flaw>,
}

fn number(value: u8) -> Number {
    Number::from_f64(value.into())
}

fn key(revision: Revision) -> KeyId {
    KeyId::first_of(NodeId::of(if revision.generation() == 0 { "first" } else { "second" }))
}

struct Keys(KeyId);

impl Signatures for Keys {
    fn sealed_by(&self, _: &[u8], _: &[u8]) -> Option<NodeId> {
        Some(self.0.holder)
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        true
    }
}

fn value(is_tagged: bool, has_low_rows: bool, bounds: impl Iterator<Item = Allowed>) -> Number {
    let (name, owner, reason, output) = Default::default();
    let blank = Override { name, owner, reason, output, allowed: Allowed::ANYTHING, until_unix_s: None };
    bounds_of(&Vec::from_iter(bounds.map(|allowed| Override { allowed, ..blank.clone() })))
        .bound(number(if is_tagged || has_low_rows { 0 } else { 5 }))
}

impl Keepers {
    fn after(begins_tight: bool, events: &[Event], flaw: Option<Flaw>) -> History {
        let (history, at) =
            (History { events: events.into(), ..History::default() }, Position { era: Era(1), term: 2, index: 0 });
        let saved = Saved { is_tagged: begins_tight, ..Saved::default() };
        let mut keepers = Keepers { history, saved, at, revision: Revision(1), number: 0, flaw };
        for event in [Event::AtMost, Event::AtLeast].into_iter().filter(|_| begins_tight) {
            keepers.toggle(event);
        }
        let backup = (keepers.saved.clone(), keepers.at.index);
        keepers.issue();
        for &event in events {
            keepers.undergo(event, &backup);
            keepers.issue();
        }
        keepers.history
    }

    fn undergo(&mut self, event: Event, (backup, index): &(Saved, u64)) {
        match event {
            Event::Tag => (self.saved.is_tagged, self.revision.0) = (!self.saved.is_tagged, self.revision.0 + 1),
            Event::Move => (self.saved.site, self.revision.0) = (1 - self.saved.site, self.revision.0 + 1),
            Event::Retire => self.revision = Revision::first_of(1).max(self.revision),
            Event::Rows => (self.saved.has_low_rows, self.number) = (!self.saved.has_low_rows, self.number + 1),
            Event::AtMost | Event::AtLeast | Event::Stop => self.toggle(event),
            Event::Restore => {
                let keeps_its_era = self.flaw == Some(Flaw::RestoredKeepersKeepTheirEra);
                self.at =
                    Position { era: Era(self.at.era.0 + u64::from(!keeps_its_era)), index: index + 50, ..self.at };
                (self.saved, self.revision.0, self.number) = (backup.clone(), self.revision.0 + 1_000, 2);
            }
            Event::Theft => {
                let mut all = Manifest { number: u64::MAX, overrides: Vec::new(), ..self.manifest() };
                (1..5).for_each(|era| all.coverage.add(Position { era: Era(era), term: u64::MAX, index: 0 }));
                self.seal(all, key(Revision(0)), None);
            }
        }
    }

    fn toggle(&mut self, kind: Event) {
        let allowed = match kind {
            Event::AtMost => Allowed { at_least: None, at_most: Some(number(2)) },
            Event::AtLeast => Allowed { at_least: Some(number(8)), at_most: Some(number(9)) },
            _ => Allowed::NO_POWER,
        };
        (self.at.index, self.number) = (self.at.index + 1, self.number + 1);
        let is_live = |it: &&Directive| match kind {
            Event::Stop => !self.history.lifted.contains(&it.subject),
            _ => self.saved.in_force.contains_key(&it.subject),
        };
        if let Some(subject) =
            self.history.pieces.iter().filter(is_live).find(|it| it.piece.of.allowed == allowed).map(|it| it.subject)
        {
            self.history.lifted.insert(subject);
            if self.flaw != Some(Flaw::LiftsAreNotCovered) {
                self.saved.coverage.add(self.at);
            }
            self.saved.lifted_by_name.extend(self.saved.in_force.remove(&subject).is_none().then_some(subject));
            return;
        }
        let [name, owner, reason, output] = [const { String::new() }; 4];
        let of = Arc::new(Override { name, owner, reason, output, allowed, until_unix_s: None });
        let (subject, piece) =
            (Subject(1 + self.history.pieces.len() as u64), Arc::new(Piece { of, reach: Reach::Everywhere }));
        let has_a_position = kind != Event::Stop || self.flaw == Some(Flaw::UnsavedStopsHavePositions);
        let directive = Directive { subject, generation: 0, saved: has_a_position.then_some(self.at), piece };
        self.history.pieces.push(directive.clone());
        if kind != Event::Stop {
            self.saved.coverage.add(self.at);
            self.saved.in_force.insert(subject, directive);
        }
    }

    fn manifest(&self) -> Manifest {
        let Saved { has_low_rows, in_force, coverage, lifted_by_name, site, .. } = &self.saved;
        Manifest {
            number: self.number,
            coverage: coverage.clone(),
            bundle: Some(Mark { digest: (*has_low_rows).into(), ..Mark::default() }),
            overrides: in_force.values().map(|it| Named { piece: it.name(), gateways: Vec::new() }).collect(),
            lifted: lifted_by_name.clone(),
            ..Manifest::bare(NodeId(*site).home_site(), self.revision, &[ME])
        }
    }

    /// The site that lacks the gateway has a manifest too, which names none of its overrides.
    fn issue(&mut self) {
        let (own, sealer) = (self.manifest(), key(self.revision));
        if self.history.events.contains(&Event::Move) {
            let site = NodeId(1 - self.saved.site).home_site();
            self.seal(Manifest { site, overrides: Vec::new(), ..own.clone() }, sealer, None);
        }
        self.history.slices.insert(self.revision, (own.site, self.saved.is_tagged));
        self.seal(own, sealer, Some(self.saved.clone()));
    }

    fn seal(&mut self, manifest: Manifest, sealer: KeyId, names: Option<Saved>) {
        let checked = manifest.seal(|_| Vec::new()).check(&Keys(sealer)).unwrap();
        if self.history.manifests.iter().all(|(known, _)| *known != checked) {
            self.history.manifests.push((checked, names));
        }
    }
}

struct Histories {
    all: Vec<History>,
    /// As known under an assignment of each generation.
    revocations: [Revocations; 2],
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug)]
struct State {
    history: usize,
    holdings: Holdings,
    assigned: Revision,
    pieces: BTreeSet<usize>,
    /// The digests of the rows that it follows, and of those that have come early.
    rows: Option<u64>,
    early_rows: Option<u64>,
    /// The pieces that a genuine manifest has ended here.
    ended: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Assignment(Revision),
    Manifest(usize),
    Piece(usize),
    Rows(u64),
    Restart,
}

struct Has<'a>(&'a State, &'a Histories);

impl Parts for Has<'_> {
    fn has_piece(&self, name: DirectiveId) -> bool {
        self.0.pieces.contains(&(name.subject.0 as usize - 1)) || self.1.flaw == Some(Flaw::DoesNotWaitForPieces)
    }

    fn has_rows(&self, bundle: Mark) -> bool {
        [self.0.rows, self.0.early_rows].contains(&Some(bundle.digest)) || self.1.flaw == Some(Flaw::DoesNotWaitForRows)
    }
}

impl State {
    fn key(&self) -> impl Hash + PartialEq {
        let known = Vec::from_iter(self.holdings.all().map(|it| (it.version(), it.site)));
        let heard = Vec::from_iter(self.holdings.heard().map(|it| (it.version(), it.site)));
        (
            self.history,
            (known, heard),
            self.holdings.to_store().iter().count(),
            self.assigned,
            &self.pieces,
            self.rows,
            self.early_rows,
            &self.ended,
        )
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.key().hash(hasher);
    }
}

impl PartialEq for State {
    fn eq(&self, other: &State) -> bool {
        self.key() == other.key()
    }
}

impl Histories {
    fn of(histories: impl Iterator<Item = Vec<Event>>, flaw: Option<Flaw>) -> Histories {
        let all =
            histories.flat_map(|events| [false, true].map(|tight| Keepers::after(tight, &events, flaw))).collect();
        let (mut after, name) = (Revocations::default(), "first".to_owned());
        after.learn(
            &[SignedRevocation { name, request: String::new(), signature: Vec::new(), below: None }],
            &Keys(key(Revision(0))),
        );
        Histories { all, revocations: [Revocations::default(), after], flaw }
    }

    fn known(&self, state: &State) -> &Revocations {
        &self.revocations[state.assigned.generation() as usize]
    }

    fn effect(&self, state: &State, piece: usize) -> Effect {
        let known = if self.flaw == Some(Flaw::ForgetsRevocations) { &self.revocations[0] } else { self.known(state) };
        state.holdings.effect(&self.all[state.history].pieces[piece], known)
    }

    fn take(&self, state: &mut State, step: Step) {
        let history = &self.all[state.history];
        match step {
            Step::Assignment(revision) => {
                // A lift that only a retired key has sealed looks just like a thief's.
                state.ended.retain(|_| revision.generation() <= state.assigned.generation());
                state.assigned = state.assigned.max(revision);
                state.holdings.distrust(self.known(state));
                state.holdings.note_assignment(history.slices[&state.assigned].0, state.assigned);
            }
            Step::Manifest(place) if history.manifests[place].0.is_admitted_by(self.known(state)) => {
                state.holdings.hear(history.manifests[place].0.clone());
            }
            Step::Manifest(_) => {}
            Step::Piece(place) => _ = state.pieces.insert(place),
            Step::Rows(digest) => state.early_rows = Some(digest),
            Step::Restart => {
                let (mut stored, newest) = (state.holdings.to_store().clone(), state.holdings.in_force());
                stored.retain(|it| self.flaw != Some(Flaw::StoresOnlyTheNewest) || Some(it) == newest);
                (state.holdings, state.early_rows) = (Holdings::new(ME, stored, std::iter::empty()), None);
                if let Some(&(site, _)) = history.slices.get(&state.assigned) {
                    state.holdings.note_assignment(site, state.assigned);
                }
            }
        }
        let before = state.clone();
        if state.holdings.settle(&Has(&before, self)) {
            let named = state.holdings.in_force().and_then(|it| it.bundle).map(|it| it.digest);
            state.rows = state.early_rows.take_if(|it| Some(*it) == named).or(state.rows);
        }
        if !self.is_under_a_thief(state) {
            state
                .ended
                .extend(Vec::from_iter(state.pieces.iter().filter(|&&it| self.effect(state, it) == Effect::None)));
        }
        let is_kept = |&it: &usize| !state.holdings.may_drop(&history.pieces[it], self.known(state));
        state.pieces = state.pieces.iter().copied().filter(is_kept).collect();
    }

    fn is_under_a_thief(&self, state: &State) -> bool {
        state.holdings.to_store().iter().any(|it| it.number == u64::MAX && !self.known(state).bars(it.sealer))
    }

    fn ends_only_what_is_lifted(&self, state: &State) -> bool {
        let history = &self.all[state.history];
        let is_sound = |(place, it): (usize, &Directive)| {
            self.effect(state, place) != Effect::None || history.lifted.contains(&it.subject)
        };
        self.is_under_a_thief(state) || history.pieces.iter().enumerate().all(is_sound)
    }

    /// After a restore the overrides of two histories are in force together, so those are judged by the other properties.
    fn raises_only_to_a_saved_state(&self, state: &State) -> bool {
        let history = &self.all[state.history];
        let bounds = state.pieces.iter().map(|&place| {
            match (self.effect(state, place), history.pieces[place].piece.of.allowed) {
                (Effect::None, _) => Allowed::ANYTHING,
                (Effect::UpperBound, allowed) => Allowed { at_least: None, ..allowed },
                (Effect::BothBounds, allowed) => allowed,
            }
        });
        let may_raise = state.assigned > Revision(0) && state.assigned <= state.holdings.whole_up_to();
        let raised_to = value(!may_raise || history.slices[&state.assigned].1, state.rows == Some(1), bounds);
        match history.manifests.iter().find(|(it, _)| Some(it) == state.holdings.in_force()) {
            _ if history.events.contains(&Event::Restore) || history.events.contains(&Event::Theft) => true,
            Some((_, Some(saved))) => {
                raised_to
                    <= value(saved.is_tagged, saved.has_low_rows, saved.in_force.values().map(|it| it.piece.of.allowed))
            }
            Some((_, None)) => false,
            None => raised_to == Number::ZERO,
        }
    }

    fn can_catch_up(&self, state: &State) -> bool {
        let (history, mut state) = (&self.all[state.history], state.clone());
        let last = history.manifests.iter().rposition(|(_, saved)| saved.is_some()).unwrap();
        let (newest, saved) = (&history.manifests[last].0, history.manifests[last].1.as_ref().unwrap());
        let parts =
            [Step::Assignment(newest.version().revision), Step::Manifest(last), Step::Rows(saved.has_low_rows.into())];
        parts
            .into_iter()
            .chain((0..history.pieces.len()).map(Step::Piece))
            .for_each(|step| self.take(&mut state, step));
        let is_right = |(place, it): (usize, &Directive)| match self.effect(&state, place) {
            effect if saved.in_force.contains_key(&it.subject) => {
                effect == Effect::BothBounds || history.lifted.contains(&it.subject)
            }
            effect => {
                effect == Effect::None
                    || !history.lifted.contains(&it.subject)
                    || history.events.contains(&Event::Restore)
            }
        };
        let is_current = state.holdings.in_force() == Some(newest) && history.pieces.iter().enumerate().all(is_right);
        // Until its key is retired, a thief's manifest ends lower bounds even while it lacks a part.
        let awaits_a_thiefs = state.holdings.unfinished().any(|it| it.number == u64::MAX);
        is_current || awaits_a_thiefs || self.is_under_a_thief(&state)
    }
}

impl Model for Histories {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let holdings = Holdings::new(ME, Manifests::default(), std::iter::empty());
        let (assigned, pieces, rows, early_rows, ended) = Default::default();
        let first = State { history: 0, holdings, assigned, pieces, rows, early_rows, ended };
        (0..self.all.len()).map(|history| State { history, ..first.clone() }).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let history = &self.all[state.history];
        steps.extend(history.slices.keys().filter(|&&it| it > state.assigned).map(|&it| Step::Assignment(it)));
        steps.extend((0..history.manifests.len()).map(Step::Manifest));
        steps.extend((0..history.pieces.len()).filter(|it| !state.pieces.contains(it)).map(Step::Piece));
        steps.extend(
            [Step::Rows(0), Step::Restart]
                .into_iter()
                .chain(history.events.contains(&Event::Rows).then_some(Step::Rows(1))),
        );
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONLY_A_LIFT, Histories::ends_only_what_is_lifted),
            Property::always(NO_MIXTURE, Histories::raises_only_to_a_saved_state),
            Property::always(STAYS_LIFTED, |model: &Histories, state: &State| {
                state.ended.iter().all(|&it| model.effect(state, it) == Effect::None)
            }),
            Property::always(CATCHES_UP, Histories::can_catch_up),
        ]
    }
}

/// Every history of so many events.
fn every(length: u32) -> impl Iterator<Item = Vec<Event>> {
    use Event::*;
    const ALL: [Event; 9] = [Tag, Move, Retire, Rows, AtMost, AtLeast, Stop, Restore, Theft];
    (0..ALL.len().pow(length))
        .map(move |code| (0..length).map(|place| ALL[code / ALL.len().pow(place) % ALL.len()]).collect())
}

/// Histories of three events take some minutes. Try them after a change to [`Holdings`].
#[test]
fn whatever_order_the_parts_come_in_only_a_saved_state_raises_and_only_a_lift_ends() {
    assert_holds(Histories::of(every(2), None));
}

#[test]
fn each_flaw_is_found() {
    use Event::*;
    for (flaw, events, property) in [
        (Flaw::DoesNotWaitForPieces, &[AtMost, Tag][..], NO_MIXTURE),
        (Flaw::DoesNotWaitForRows, &[Rows, Tag], NO_MIXTURE),
        (Flaw::RestoredKeepersKeepTheirEra, &[AtMost, Restore, AtLeast], ONLY_A_LIFT),
        (Flaw::UnsavedStopsHavePositions, &[Stop, AtMost], ONLY_A_LIFT),
        (Flaw::ForgetsRevocations, &[Theft, Retire], ONLY_A_LIFT),
        (Flaw::StoresOnlyTheNewest, &[AtMost, AtMost, Restore], STAYS_LIFTED),
        (Flaw::LiftsAreNotCovered, &[AtMost, Restore], STAYS_LIFTED),
    ] {
        assert_fails(Histories::of([events.to_vec()].into_iter(), Some(flaw)), property);
    }
}
