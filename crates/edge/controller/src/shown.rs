//! Takes to the keepers an assignment that a gateway has and no controller does.
//!
//! It is sealed as a slice is, so it proves its revision and its revocations just as well.

use poletop_plan::directive::FromTheField;
use poletop_plan::{AnyRevocation, OperatorRevocation, RevokedDigest, SealedAssignment, SignedRevocation};
use poletop_protocol::Message;
use poletop_protocol::link::Sender;

use crate::{Action, Controller};

/// Every gateway may have one to show, so a controller passes on one in so many rounds: about every four seconds.
const ROUNDS_PER_PASSING: u64 = 8;

impl Controller {
    /// They need no seal, since each has an administrator's signature, and the keepers know whose counts.
    pub(crate) fn hear_of_revoked_operators(&mut self, from: Sender, shown: Vec<OperatorRevocation>) {
        let Controller { stock, out, check_seal, gateways, .. } = self;
        if shown.is_empty() {
            return gateways.deposits.note_taken(from.id);
        }
        if !out.links.may_show_a_seal(from.id) {
            return;
        }
        out.links.note_forgery(from.id);
        if !shown.iter().all(|it| check_seal.is_an_administrators(&it.statement(), &it.signature)) {
            out.counters.forged += 1;
            return;
        }
        let me = out.me;
        for &keeper in stock.sources.keepers().iter().filter(|&&it| from.is_gateway && it != me) {
            out.links.send(keeper, Message::RevokedOperators(shown.clone()));
        }
        let shown = shown.into_iter().map(AnyRevocation::Operator).collect();
        out.actions.push_back(Action::FromTheField(FromTheField::Revocations(shown)));
    }

    pub(crate) fn hear_a_shown_assignment(
        &mut self,
        from: Sender,
        sealed: Box<SealedAssignment>,
        mut revocations: Vec<SignedRevocation>,
    ) {
        let Controller { stock, out, check_seal, .. } = self;
        if out.memory.is_short() || !out.links.may_show_a_seal(from.id) {
            return;
        }
        // Even a genuine one can be repeated without end, so each is rationed as a forgery is.
        out.links.note_forgery(from.id);
        let opened = sealed.open(&**check_seal).filter(|(it, _)| it.revision > stock.highest_revision);
        let Some((assignment, sealer)) = opened else { return };
        if RevokedDigest::of(&revocations) != assignment.revocations {
            revocations.clear();
        }
        let mut known = stock.revocations.clone();
        known.learn(&revocations, &**check_seal);
        if !known.admits(sealer, assignment.revision) {
            out.counters.forged += 1;
            return;
        }
        stock.note_lost(assignment.revision);
        let shown = revocations.iter().cloned().map(AnyRevocation::Node).collect();
        out.actions.push_back(Action::FromTheField(FromTheField::Revocations(shown)));
        let turn = self.rounds / ROUNDS_PER_PASSING;
        let is_the_newest = assignment.revision == stock.revision_seen();
        if from.is_gateway && is_the_newest && self.passed_on_in.replace(turn) != Some(turn) {
            for &keeper in stock.sources.keepers() {
                out.links
                    .send(keeper, Message::Assignment(sealed.clone(), revocations.clone(), Vec::new(), Vec::new()));
            }
        }
    }
}
