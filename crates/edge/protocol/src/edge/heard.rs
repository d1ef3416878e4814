//! Which of two frames from one neighbour a node keeps. Hosts, aggregators and gateways all use this one rule.
//!
//! Every frame is right for some cut of real readings, so the choice is a matter of time. Another host's cut may have
//! some older readings, and the gateway sees to it that this takes no output back.

use std::cmp::Ordering;
use std::sync::Arc;

use poletop_plan::NodeId;

use crate::order::{Floor, Proof};
use crate::timing::{LEAST_LIMIT, PATIENCE, SOONEST, TICK};
use crate::{Frame, Instant, Remote};

/// A frame, and the start of the host that made it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Heard {
    pub host: NodeId,
    /// The host's place among those of its part.
    pub rank: usize,
    pub boot: u64,
    pub frame: Arc<Frame>,
    /// Its news had happened by then.
    pub came: Instant,
}

/// Why a host would rather have a new frame than the one that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Favour {
    None,
    /// Its maker wants this host's answers, and can use one to another's frame only if no mirror was lost.
    AtWork,
    /// Its maker has said that it cannot use them.
    Unserved,
    /// It has come directly, and the other by a twin, which could claim any id or count.
    FirstHand,
}

impl AsRef<Heard> for Heard {
    fn as_ref(&self) -> &Heard {
        self
    }
}

impl Heard {
    /// Whether `new` should be held in its place. A frame is *late* if it has a reading from before `late`.
    pub fn yields_to(&self, new: &Heard, favour: Favour, late: Instant) -> bool {
        let (held, frame) = (&*self.frame, &*new.frame);
        // Under a long lease a frame is held long after its maker may have died, or have lost a gateway.
        if new.came - self.came >= PATIENCE {
            let dating_error = TICK / 2 + (new.came - held.oldest) / 256;
            let is_no_older = frame.oldest + dating_error >= held.oldest;
            return if new.is_from_same_start(self) { frame.id > held.id } else { is_no_older };
        }
        if new.host != self.host && favour != Favour::Unserved {
            // It has passed all that is held, but may also rest on a silent gateway that its maker has yet to give up.
            let is_far_behind = frame.oldest < late && held.oldest - frame.oldest >= 2 * TICK;
            if new.rank < self.rank && new.follows(self) && frame.fullness_beside(held).is_ge() && !is_far_behind {
                return true;
            }
            if held.oldest >= late && self.is_worth_keeping_to(new, favour) {
                return false;
            }
        }
        let is_level = frame.oldest + TICK / 2 >= held.oldest
            && frame.news_beside(held).is_ge()
            && frame.moves_beside(held).is_ge();
        let is_favoured = match favour {
            Favour::None => false,
            Favour::AtWork | Favour::Unserved => is_level,
            Favour::FirstHand => is_level && !new.is_from_same_start(self) || frame.oldest >= held.oldest,
        };
        if is_favoured && frame.fullness_beside(held).is_ge() {
            return true;
        }
        if new.is_from_same_start(self) {
            return frame.id > held.id && (held.oldest < late || frame.fullness_beside(held).is_ge());
        }
        if held.oldest.min(frame.oldest) < late {
            // The same readings look a little younger by one way than by another.
            return frame.oldest > held.oldest + TICK / 2;
        }
        // Moves are not worth much of a lease, nor leaving a better host that is about to send them too.
        let is_followed = self.rank < new.rank && new.came - self.came < SOONEST;
        let are_of_an_age = frame.oldest.max(held.oldest) - frame.oldest.min(held.oldest) < 2 * TICK;
        let moves = match frame.moves_beside(held) {
            Ordering::Greater if is_followed => Ordering::Equal,
            moves if are_of_an_age => moves,
            _ => Ordering::Equal,
        };
        // Counts fall when a node restarts. But readings that were all taken after a change cannot have missed it.
        let changes = match frame.news_beside(held).then(moves) {
            Ordering::Less if frame.oldest > self.came => Ordering::Equal,
            changes => changes,
        };
        // Each change of host needs a proof, so the best is favoured.
        let date = |it: &Heard| it.frame.oldest - TICK / 4 * it.rank as u32;
        frame.fullness_beside(held).then(changes).then(date(new).cmp(&date(self))).is_gt()
    }

    /// Whether its host is still sending, and another's `new` frame has nothing that cannot wait for that.
    ///
    /// After each change of host, every level above must prove anew that its cut has no older reading. No value changes until they have.
    fn is_worth_keeping_to(&self, new: &Heard, favour: Favour) -> bool {
        let (held, frame) = (&*self.frame, &*new.frame);
        // An old frame leaves its leases little time for a lost packet.
        // So does a slow way down to the gateways, and where no row has changed there may be nothing to prove.
        let is_pressed = new.came - held.oldest >= LEAST_LIMIT
            || held.answers.is_empty() && held.descent() > TICK && frame.rows == held.rows;
        let is_much_younger = frame.oldest - held.oldest >= if is_pressed { TICK / 2 } else { TICK * 3 / 2 };
        // In a calm scope nobody else would send it before the next beat.
        let has_a_move = favour == Favour::AtWork && frame.moves_beside(held).is_gt();
        new.came - self.came < SOONEST
            && !is_much_younger
            && !has_a_move
            && !new.ends_the_doubt_of(self)
            && !new.has_more_than(self)
    }

    /// The time for [`Heard::yields_to`]. Under a long lease a frame is late sooner, if it is much older both than the other and than what is `awaited`.
    /// Its maker has then yet to give up a gateway that holds some output up.
    pub fn late_beside(&self, other: &Heard, late: Instant, awaited: Instant) -> Instant {
        late.max(awaited.min(self.frame.oldest.max(other.frame.oldest)) - PATIENCE)
    }

    /// Whether it has more news, or more gateways.
    pub(super) fn has_more_than(&self, held: &Heard) -> bool {
        self.frame.news_beside(&held.frame).is_gt() || self.frame.fullness_beside(&held.frame).is_gt()
    }

    /// Whether it is a better host's, and takes for dead all that the other cannot yet. A standby begins its calls late, and outputs can
    /// do little with its answers meanwhile.
    pub(super) fn ends_the_doubt_of(&self, held: &Heard) -> bool {
        held.frame.lacks_the_living && !self.frame.lacks_the_living && self.rank < held.rank
    }

    /// Whether it has other values, and nothing that is more pressing.
    pub(super) fn only_moves_from(&self, held: &Heard) -> bool {
        self.frame.rows != held.frame.rows
            && self.frame.differs_only_in_values(&held.frame)
            && !self.has_more_than(held)
    }

    /// Whether it is known to have no older reading, in any lane.
    pub fn follows(&self, earlier: &Heard) -> bool {
        let meets = |old: &Proof| {
            let new = self.frame.proof_of(old.lane);
            new.is_some_and(|new| Floor::of(old, earlier.came).doubts(new, self.frame.as_of()).is_none())
        };
        !earlier.frame.proofs.is_empty() && earlier.frame.proofs.iter().all(meets)
    }

    /// Of a frame on its way up.
    pub fn proof(&self) -> Proof {
        self.frame.proofs.first().cloned().unwrap_or_else(|| Proof::of_a_gateway(self.remote(), self.frame.made))
    }

    pub fn remote(&self) -> Remote {
        Remote { controller: self.host, boot: self.boot, number: self.frame.id }
    }

    pub fn is_from_same_start(&self, other: &Heard) -> bool {
        (self.host, self.boot) == (other.host, other.boot)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn heard(rank: usize, oldest_ms: u64, came_ms: u64, change: impl FnOnce(&mut Frame)) -> Heard {
        let [oldest, came] = [oldest_ms, came_ms].map(|millis| Instant(0) + Duration::from_millis(millis));
        let mut frame = Frame { missing: 2, lacks: 1, ..Frame::empty(1, oldest) };
        let remote = Remote { controller: NodeId(rank as u64), boot: 1, number: 1 };
        frame.proofs = [Proof { digest: None, ..Proof::of_a_gateway(remote, None) }].into();
        change(&mut frame);
        Heard { host: NodeId(rank as u64), rank, boot: 1, frame: Arc::new(frame), came }
    }

    #[test]
    fn a_node_keeps_to_a_host_that_is_still_sending_unless_another_has_what_cannot_wait() {
        let yields = |new, favour| heard(0, 0, 700, |_| {}).yields_to(&new, favour, Instant::LONG_AGO);
        for favour in [Favour::None, Favour::AtWork, Favour::FirstHand] {
            assert!(!yields(heard(1, 200, 900, |_| {}), favour));
            assert!(yields(heard(1, 200, 950, |_| {}), favour), "its host has fallen silent");
            assert!(yields(heard(1, 300, 900, |_| {}), favour), "it is much younger");
            assert!(yields(heard(1, 0, 900, |it| it.news = 1), favour));
            assert!(yields(heard(1, 0, 900, |it| (it.missing, it.lacks) = (0, 0)), favour));
        }
        assert!(yields(heard(1, 0, 900, |_| {}), Favour::Unserved));
        let with_a_move = |favour| yields(heard(1, 0, 900, |it| it.moves = 1), favour);
        assert_eq!([Favour::None, Favour::AtWork].map(with_a_move), [false, true]);
        assert!(
            heard(0, 0, 1_000, |_| {}).yields_to(&heard(1, 200, 1_100, |_| {}), Favour::None, Instant::LONG_AGO),
            "it is old"
        );
    }

    #[test]
    fn news_is_told_from_its_count_though_that_has_wrapped() {
        let [before, after] = [u32::MAX, 0].map(|news| move |rank, came| heard(rank, 0, came, |it| it.news = news));
        assert!(before(0, 700).yields_to(&after(1, 900), Favour::None, Instant::LONG_AGO));
        assert!(!after(0, 700).yields_to(&before(1, 900), Favour::None, Instant::LONG_AGO));
    }

    #[test]
    fn above_slow_links_a_parent_takes_the_same_rows_from_whichever_twin_has_them_younger() {
        let held = heard(0, 0, 700, |it| it.descent_ms = 300);
        let yields = |new| held.yields_to(&new, Favour::None, Instant::LONG_AGO);
        assert!(yields(heard(1, 200, 900, |_| {})));
        assert!(!yields(heard(1, 200, 900, |it| it.rows.push([1]))));
    }

    #[test]
    fn a_node_goes_back_to_a_better_host_once_that_has_passed_what_it_holds() {
        let held = heard(1, 0, 700, |_| {});
        let yields = |new| held.yields_to(&new, Favour::None, Instant::LONG_AGO);
        assert!(!yields(heard(0, 100, 900, |_| {})));
        assert!(yields(heard(0, 100, 900, |it| it.proofs[0].passed.push(held.proof().at))));
    }

    #[test]
    fn but_not_for_a_late_frame_that_is_much_older() {
        let held = heard(1, 700, 1_500, |_| {});
        let yields = |oldest_ms, late_ms| {
            let passed = heard(0, oldest_ms, 1_550, |it| {
                it.missing = 1;
                it.proofs[0].passed.push(held.proof().at);
            });
            held.yields_to(&passed, Favour::None, Instant(0) + Duration::from_millis(late_ms))
        };
        assert_eq!([yields(0, 450), yields(0, 0), yields(400, 450)], [false, true, true]);
    }
}
