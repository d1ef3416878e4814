//! A gateway that returns to service asks whether it has missed an override, a slice or a schedule. So may its host have.
//!
//! The question is therefore passed upstream as far as the leader's board, and each controller answers once it has caught up.
//! Control needs no keeper, so a gateway is soon answered in any case.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::NodeId;
use poletop_protocol::Message;
use poletop_protocol::directives::{ASKING_GAP, DirectiveTalk, SliceRevisions};
use poletop_protocol::link::Sender;
use poletop_protocol::timing::LEASE;

use super::precedence::last_changed;
use crate::Instant;
use crate::outside::Outside;
use crate::stock::Stock;

const LONGEST_CHECK: Duration = Duration::from_secs(1);
/// Between two checks. No cut that began within it has yet ended a lease.
const REST: Duration = Duration::from_millis(1_500);
const ASKERS_PATIENCE: Duration = ASKING_GAP.saturating_mul(3);
/// Once its depots have been silent through so many questions, each next one goes to a keeper even if that takes a handshake.
const QUESTIONS_FOR_DEPOTS: usize = 3;

#[derive(Default)]
pub struct Returning {
    /// Whether a keeper on this board does.
    pub leads: bool,
    check: Option<Check>,
    /// When the last one ended, and whether it had been answered.
    ended: Option<(Instant, bool)>,
    /// When an answer last named a slice that was missed.
    found_behind: Option<Instant>,
    /// Those below that wait for this controller's answer, with whether each is a gateway and when it last asked.
    askers: BTreeMap<NodeId, (bool, Instant)>,
}

struct Check {
    began: Instant,
    questions: usize,
    next_question: Instant,
    until: Instant,
    answer: Option<SliceRevisions>,
}

impl Returning {
    pub fn hear_a_question(&mut self, from: Sender, now: Instant) {
        self.askers.insert(from.id, (from.is_gateway, now));
        // Keepers with no leader must not keep each other asking.
        let rest = |is_current: bool| if from.is_gateway && !is_current { ASKERS_PATIENCE } else { REST };
        if self.ended.is_none_or(|(at, is_current)| now - at >= rest(is_current)) {
            let until = now + LONGEST_CHECK;
            self.check.get_or_insert(Check { began: now, questions: 0, next_question: now, until, answer: None });
        }
    }

    pub fn hear_an_answer(&mut self, from: NodeId, newest: SliceRevisions, stock: &Stock, out: &mut Outside) {
        let Some(check) = self.check.as_mut().filter(|check| check.answer.is_none()) else { return };
        if stock.is_behind_any_of(&newest) {
            (check.until, self.found_behind) = (out.now + LEASE, Some(out.now));
            stock.poll(from, out);
        }
        check.answer = Some(newest);
    }

    /// Its gateways have then missed the slice too, though it is new here.
    pub fn was_just_behind(&self, now: Instant) -> bool {
        self.found_behind.is_some_and(|at| now < at + 2 * LEASE)
    }

    pub fn advance(&mut self, stock: &Stock, out: &mut Outside) {
        self.askers.retain(|_, &mut (_, asked)| out.now - asked < ASKERS_PATIENCE);
        let Some(check) = &mut self.check else { return };
        let has_caught_up = check.answer.as_ref().is_some_and(|newest| !stock.is_behind_any_of(newest));
        let is_current = has_caught_up || self.leads && stock.is_pushing();
        if is_current || check.until <= out.now {
            (self.check, self.ended) = (None, Some((out.now, is_current)));
            return;
        }
        if check.next_question <= out.now {
            check.ask(stock, out);
        }
        out.wake_by(check.next_question.min(check.until));
    }

    /// A controller that `is_owed` something is answered once it has that. A gateway is warned of it ahead of the answer.
    pub fn answer(&mut self, stock: &Stock, is_owed: impl Fn(NodeId) -> bool, out: &mut Outside) {
        let Some((_, is_current)) = self.ended.filter(|_| self.check.is_none()) else { return };
        let is_due =
            |&asker: &NodeId, &mut (is_gateway, _): &mut (bool, Instant)| is_gateway || is_current && !is_owed(asker);
        for (asker, (is_gateway, _)) in self.askers.extract_if(.., is_due) {
            let newest = if is_gateway { Vec::new() } else { last_changed(stock.newest_for(asker)) };
            out.links.send(asker, Message::Directives(DirectiveTalk::Newest(newest)));
        }
    }
}

impl Check {
    fn ask(&mut self, stock: &Stock, out: &mut Outside) {
        (self.questions, self.next_question) = (self.questions + 1, out.now + ASKING_GAP);
        if self.answer.is_some() {
            out.behind = true;
            return;
        }
        let (upstream, keepers) = (stock.sources.upstream(), stock.sources.keepers());
        let is_heard = |&peer: &NodeId| out.links.heard(peer).is_some_and(|at| self.began - at < REST);
        let has_lost_its_depots = !stock.sources.is_depot() && !upstream.iter().any(is_heard);
        let turn = usize::from(out.me.0 as u8) + self.questions;
        let keeper = keepers
            .get(turn % keepers.len().max(1))
            .filter(|_| has_lost_its_depots && self.questions > QUESTIONS_FOR_DEPOTS);
        if keeper.is_some() {
            self.until = self.began + 2 * LONGEST_CHECK;
        }
        let in_touch =
            keepers.iter().filter(|&it| has_lost_its_depots && out.links.heard(*it).is_some() && Some(it) != keeper);
        for peer in Vec::from_iter(upstream.iter().chain(keeper).chain(in_touch).copied()) {
            out.links.send(peer, Message::Directives(DirectiveTalk::MayBeBehind));
        }
    }
}
