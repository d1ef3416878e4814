//! A node is slow to turn to another host's frame that may have an older reading, since no value below could change on it.
//!
//! The host in use usually sends as much a moment later, or else the other passes it. If neither happens, the frame is taken
//! all the same, and still renews equal values.

use std::time::Duration;

use super::{Favour, Heard, Rhythm};
use crate::Instant;
use crate::timing::{PATIENCE, SOONEST, TICK};

/// The last such frame from one neighbour, with whatever its owner needs to take it.
pub struct Unproved<T> {
    /// With the time at which the first of them came.
    waiting: Option<(T, Instant)>,
    /// Whether the maker of any has said that it cannot use the answers to the frame that is held.
    is_unserved: bool,
    due: Instant,
}

impl<T: AsRef<Heard>> Unproved<T> {
    pub const NONE: Unproved<T> = Unproved { waiting: None, is_unserved: false, due: Instant::NEVER };

    /// It is preferred to the frame that is `held`.
    pub fn put_off(&mut self, new: T, favour: Favour, held: &Heard, rhythm: &Rhythm) {
        self.is_unserved = favour == Favour::Unserved || self.is_unserved && self.waiting.is_some();
        let since = self.waiting.as_ref().map_or(new.as_ref().came, |&(_, since)| since);
        self.waiting = Some((new, since));
        self.weigh_against(held, rhythm, |_| true);
    }

    /// Another frame is now `held`.
    ///
    /// News, a gateway that this lacks, or a host that is unserved, waits about as long as stamps would take to prove it.
    /// A move waits until the host in use
    /// has missed two turns, and younger readings until they could only just save the leases.
    pub fn weigh_against(&mut self, held: &Heard, rhythm: &Rhythm, is_still_preferred: impl FnOnce(&T) -> bool) {
        self.waiting.take_if(|(new, _)| !is_still_preferred(new));
        self.due = self.waiting.as_ref().map_or(Instant::NEVER, |&(ref new, since)| {
            let (new, proved) = (new.as_ref(), since + rhythm.depth.clamp(TICK / 4, 2 * TICK));
            let last = rhythm.timing.lease().saturating_sub(rhythm.depth + TICK);
            let oldest = match held.frame.answers.is_empty() {
                true => last.min(rhythm.limit),
                // An answer that changes nothing renews leases with no proof.
                false if new.frame.rows == held.frame.rows => Duration::ZERO,
                // Dates or stamps are about to prove it.
                false if new.frame.oldest - held.frame.oldest >= 2 * SOONEST => Duration::ZERO,
                false => last,
            };
            let reasons = [
                (new.ends_the_doubt_of(held) && new.frame.rows == held.frame.rows).then_some(since),
                (self.is_unserved || new.has_more_than(held)).then_some(proved),
                new.frame.moves_beside(&held.frame).is_gt().then_some(proved.max(held.came + 2 * SOONEST)),
                (new.frame.oldest - held.frame.oldest >= TICK / 2).then_some(held.frame.oldest + oldest),
            ];
            reasons.into_iter().flatten().fold(since + PATIENCE / 2, Instant::min)
        });
    }

    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn take_if_due(&mut self, now: Instant) -> Option<T> {
        let (new, _) = self.waiting.take_if(|_| self.due <= now)?;
        self.due = Instant::NEVER;
        Some(new)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use poletop_plan::{NodeId, Timing};

    use super::*;
    use crate::Frame;

    /// In milliseconds. The frame that is held has just come, and is 500 ms old. The round trip to the gateways is 100.
    fn wait_of(is_an_answer: bool, change: impl FnOnce(&mut Frame)) -> u128 {
        wait_with(Favour::AtWork, is_an_answer, change)
    }

    fn wait_with(favour: Favour, is_an_answer: bool, change: impl FnOnce(&mut Frame)) -> u128 {
        let (now, hop) = (Instant(0), TICK / 4);
        let mut frame = Frame::empty(1, now - 2 * SOONEST);
        frame.answers.extend(is_an_answer.then_some(1));
        let heard = |rank, frame| Heard { host: NodeId(rank as u64), rank, boot: 1, frame: Arc::new(frame), came: now };
        let (held, mut unproved) = (heard(0, frame.clone()), Unproved::NONE);
        change(&mut frame);
        let rhythm = Rhythm::at_root(Timing::USUAL, [(hop, hop)].into_iter(), None, now);
        unproved.put_off(heard(1, frame), favour, &held, &Rhythm { limit: TICK * 6, ..rhythm });
        (unproved.due() - now).as_millis()
    }

    #[test]
    fn an_unproved_frame_waits_the_less_the_more_it_is_needed() {
        assert_eq!(wait_of(false, |it| it.news = 1), 100);
        assert_eq!(wait_of(false, |it| it.moves = 1), 500);
        assert_eq!(wait_of(false, |it| it.oldest = it.oldest + TICK), 700);
        assert_eq!(wait_of(false, |_| {}), 997);
        assert_eq!(wait_with(Favour::Unserved, false, |_| {}), 100);
    }

    #[test]
    fn a_younger_answer_waits_only_if_it_changes_something() {
        assert_eq!(wait_of(true, |it| it.oldest = it.oldest + TICK), 0);
        let change = |it: &mut Frame| {
            it.oldest = it.oldest + TICK;
            it.rows.push([1]);
        };
        assert_eq!(wait_of(true, change), 997);
        let much_younger = |it: &mut Frame| {
            change(it);
            it.oldest = it.oldest + TICK * 3 / 2;
        };
        assert_eq!(wait_of(true, much_younger), 0);
    }
}
