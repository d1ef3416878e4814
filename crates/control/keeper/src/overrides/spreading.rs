//! Every keeper seals the overrides that it knows to be saved, and gives them to the controller on its board.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::directive::{Directive, DirectiveId, Subject};
use poletop_plan::overrides::Piece;
use poletop_plan::permit::ForGateways;
use poletop_plan::{NodeId, Revision};

use super::Names;
use crate::ledger::Overrides;
use crate::{Action, Keeper, TICK};

/// That takes about 10 ms, and serves some 500 gateways.
const SEALS_IN_A_TICK: usize = 128;
/// A leader that is in reach has usually brought a keeper up to date by then.
const CATCHING_UP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Spreading {
    /// The ledger's, when the rest was last brought up to date, with its number of revocations and its last deploy.
    names: Names,
    generation: u64,
    deploy: Revision,
    /// Whether some of them may lack devices of that deploy.
    is_outdated: bool,
    /// The pieces that the controller has been given, or that wait to be sealed.
    given: BTreeSet<DirectiveId>,
    /// Of the stops that were passed on unsaved, those whose senders gave a deadline.
    deadlines: BTreeMap<Subject, Instant>,
    unsealed: VecDeque<Directive>,
    rests_until: Option<Instant>,
    /// While this keeper has yet to catch up: when it is to go by its disk.
    disks_turn: Option<Instant>,
}

impl Spreading {
    /// A stop is one seal, and must not wait for an override of thousands.
    fn give(&mut self, directive: Directive) {
        if directive.gateways().is_none() {
            let stops = self.unsealed.iter().take_while(|it| it.is_a_stop()).count();
            self.unsealed.insert(stops, directive)
        } else {
            self.unsealed.push_back(directive)
        }
    }

    fn give_once(&mut self, id: DirectiveId, piece: Directive) {
        if self.given.insert(id) {
            self.give(piece);
        }
    }

    /// The controller has it from elsewhere, and is to know that it is saved.
    pub fn give_back(&mut self, id: DirectiveId, piece: Directive) {
        self.given.remove(&id);
        self.unsealed.retain(|other| *other != piece);
        self.give_once(id, piece);
    }

    pub fn offer_until(&mut self, stop: Subject, deadline: Option<Instant>) {
        match deadline {
            Some(deadline) => self.deadlines.insert(stop, deadline),
            None => self.deadlines.remove(&stop),
        };
    }

    fn forget(&mut self, subject: Subject) {
        self.given.extract_if(subject.pieces(), |_| true).for_each(drop);
        self.unsealed.retain(|directive| directive.subject != subject);
    }

    fn follow(&mut self, overrides: &Arc<Overrides>, generation: u64, deploy: Revision) {
        let (before, none) = (self.names.followed.clone(), Overrides::default());
        self.names.follow(overrides);
        let is_sealed_afresh = std::mem::replace(&mut self.generation, generation) != generation;
        (self.deploy, self.is_outdated) =
            (deploy, overrides.in_force.values().any(|it| it.may_lack_devices_of(deploy)));
        before.in_force.keys().filter(|it| overrides.lifted.contains(*it)).for_each(|&subject| self.forget(subject));
        for (subject, saved, piece) in overrides.pieces_since(if is_sealed_afresh { &none } else { &before }) {
            let directive = Directive { subject, generation, saved: saved.saved, piece: piece.clone() };
            self.give_once(directive.id(), directive);
        }
    }
}

impl Keeper {
    /// Whether every override covers the devices that the last deploy has brought it. No permit may be given until then.
    pub(crate) fn overrides_are_current(&self) -> bool {
        let (spreading, ledger) = (&self.overrides.spreading, self.ledger());
        !spreading.is_outdated
            && spreading.deploy == ledger.content.rewired()
            && Arc::ptr_eq(&spreading.names.followed, &ledger.overrides)
    }

    /// The same for these and this deploy, or else there is no hope of that.
    pub(crate) fn have_been_covered(&self, all: &Overrides, deploy: Revision) -> bool {
        !all.in_force.values().any(|it| it.may_lack_devices_of(deploy)) || self.overrides.unreadable >= Some(deploy)
    }

    /// For its permit.
    pub(crate) fn digest_of_overrides_for(&self, gateway: NodeId) -> u64 {
        self.overrides.spreading.names.digest_for(gateway)
    }

    /// If no leader has saved it by the time that this keeper leads, it does so itself.
    pub(super) fn pass_on_unsaved(&mut self, subject: Subject, piece: Arc<Piece>) {
        if !self.ledger().overrides.lifted.contains(&subject) {
            let directive = Directive { subject, generation: self.generation(), saved: None, piece };
            self.overrides.found.insert(directive.id(), directive.clone());
            self.overrides.spreading.give_once(directive.id(), directive);
        }
    }

    /// One that has left this board may be in force. The controller then reports it as found, and it is saved after all.
    pub(super) fn recall_late_stops(&mut self) {
        let now = self.now;
        for (stop, _) in Vec::from_iter(self.overrides.spreading.deadlines.extract_if(.., |_, &mut by| by <= now)) {
            let logged = &self.ahead().overrides;
            if !logged.in_force.contains_key(&stop) && !logged.lifted.contains(&stop) {
                self.overrides.found.retain(|id, _| id.subject != stop);
                self.overrides.spreading.forget(stop);
                self.actions.push_back(Action::SendToGateways(ForGateways::Recall(stop)));
            }
        }
    }

    fn generation(&self) -> u64 {
        self.ledger().content.revoked.len() as u64
    }

    pub(super) fn spread_overrides(&mut self) {
        let (ledger, generation, followed) = (self.ledger(), self.generation(), &self.overrides.spreading);
        let (overrides, deploy) = (ledger.overrides.clone(), ledger.content.rewired());
        let is_followed = Arc::ptr_eq(&followed.names.followed, &overrides)
            && (followed.generation, followed.deploy) == (generation, deploy);
        if self.outside.is_none() && !is_followed {
            self.keep_forgotten_overrides(&overrides);
            self.overrides.spreading.follow(&overrides, generation, deploy);
        }
        self.spread_from_the_disk();
        self.seal_directives();
    }

    /// With no leader, an area that returns is given the plan on this board's disk, so it must be given the overrides too. That disk
    /// may be old. But a piece that no manifest names has only its upper bound, and any manifest that knows of its lift ends it.
    fn spread_from_the_disk(&mut self) {
        let (is_behind, generation) = (self.outside.is_some() && !self.is_dormant(), self.generation());
        let turn = &mut self.overrides.spreading.disks_turn;
        *turn = turn.or(Some(self.now + CATCHING_UP)).filter(|_| is_behind);
        if turn.is_none_or(|at| self.now < at) || self.knows_of_a_leader() {
            return;
        }
        self.overrides.spreading.disks_turn = Some(Instant::NEVER);
        for (subject, saved, piece) in self.ledger().overrides.clone().pieces_since(&Overrides::default()) {
            let directive = Directive { subject, generation, saved: saved.saved, piece: piece.clone() };
            match directive.saved {
                Some(_) => self.overrides.spreading.give_once(directive.id(), directive),
                // Only its name can end it, so the keepers must know that it has gone out again.
                None => self.pass_on_unsaved(subject, directive.piece),
            }
        }
    }

    /// A new era may lack some that this keeper has spread. Its controller would not report those, since it had them from here.
    fn keep_forgotten_overrides(&mut self, now: &Overrides) {
        let before = self.overrides.spreading.names.followed.clone();
        for (&subject, saved) in before.in_force.iter().filter(|(subject, _)| !now.in_force.contains_key(subject)) {
            saved.pieces.iter().for_each(|piece| self.pass_on_unsaved(subject, piece.clone()));
        }
    }

    pub(super) fn seal_directives(&mut self) {
        let spreading = &mut self.overrides.spreading;
        let urgent = spreading.unsealed.iter().take_while(|directive| directive.gateways().is_none()).count();
        let is_resting = spreading.rests_until.is_some_and(|until| self.now < until);
        let count = if is_resting { urgent } else { spreading.unsealed.len() }.min(SEALS_IN_A_TICK);
        if count == SEALS_IN_A_TICK {
            spreading.rests_until = Some(self.now + TICK);
        }
        if count > 0 {
            let sealed = Vec::from_iter(spreading.unsealed.drain(..count).map(|it| it.seal(&*self.desk.seal)));
            self.actions.push_back(Action::SendToGateways(ForGateways::Directives(sealed)));
        }
    }
}
