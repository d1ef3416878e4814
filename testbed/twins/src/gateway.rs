//! A gateway's sensor and outputs.

use crate::frame::Frame;
use crate::schedule::{Ms, TICK};

pub struct Gateway {
    /// Its sensor measures this often, and first at `phase`.
    pub period: Ms,
    pub phase: Ms,
    /// What its next frame will say.
    pub own: Frame,
    /// An output follows each switch. This is the answer that last changed it, and when that came.
    changed_by: [Option<(Frame, Ms)>; 2],
}

impl Gateway {
    pub fn new(period: Ms, phase: Ms, lineage: u64) -> Gateway {
        Gateway { period, phase, own: Frame { lineage, ..Frame::NONE }, changed_by: [None; 2] }
    }

    pub fn since_measuring(&self, now: Ms) -> Ms {
        (now - self.phase).rem_euclid(self.period)
    }

    /// A device that is slower than the polls may have measured at any time since the poll before.
    pub fn frame(&self, now: Ms, number: u64) -> Frame {
        let doubt = if self.period > TICK { TICK } else { 0 };
        Frame { number, oldest: now - self.since_measuring(now) - doubt, ..self.own }
    }

    /// Rule 8. Each output has two values, so every change is a return.
    pub fn may_follow(&self, held: &Frame, answer: &Frame) -> bool {
        changed(held, answer)
            .filter_map(|switch| self.changed_by[switch])
            .all(|(left, came)| answer.lineage == left.lineage && answer.number > left.number || answer.oldest >= came)
    }

    /// Gives how many outputs went back to a value on an older reading.
    pub fn follow(&mut self, now: Ms, held: &Frame, answer: &Frame) -> u64 {
        let mut returns = 0;
        for switch in changed(held, answer) {
            let left = self.changed_by[switch].replace((*answer, now));
            returns += u64::from(left.is_some_and(|(left, _)| answer.throws[switch] < left.throws[switch]));
        }
        returns
    }
}

fn changed(held: &Frame, answer: &Frame) -> impl Iterator<Item = usize> {
    (0..2).filter(|&switch| held.throws[switch] % 2 != answer.throws[switch] % 2)
}
