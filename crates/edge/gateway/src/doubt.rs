//! Whether a state might have another row but for a fault or a deploy. Frames name such a state, so that a `hold` output which
//! loses its value for that does not take it for the end of a command. If the value returns just as a name goes, it is the same command.
//!
//! A state *turns* when it jumps, or sets off in another direction. One rule holds for timers, ramps and latches alike:
//!
//! - If it turns on an answer that lacks something new, it *follows* that lack. It keeps that name for as long as the lack lasts, whatever else moves it.
//! - If it turns just as something returns, it is *afresh* under a new name until it rests, like one that has restarted.
//!
//! Take three timers in a chain. The first starts afresh, and the others are reset by answers that name it, and so follow.
//! When the first ends, the second begins to count just as that name goes, and so is afresh in its turn. And so on, for any depth.
//!
//! A follower may see only other followers, and two of them could keep each other in doubt for ever. So each says how far it is
//! from a cause, which is one more than the nearest that it sees. With no cause left those counts rise with each answer, until they give up.
//! One that sees none counts too, since what has just returned may have set a delay running that it waits for.

use std::cmp::Ordering;

use poletop_protocol::{Absence, Following, Unread};

#[derive(Clone)]
pub struct Doubt {
    /// Frames call the state this. It is new each time that it starts afresh, and the earlier ones may still be about.
    name: u32,
    first_name: u32,
    is_timer: bool,
    /// It is on its way from where a fault or a deploy put it, or has had no command since.
    is_afresh: bool,
    /// While it follows: how many steps it is from a cause.
    distance: Option<u8>,
    /// As in [`Following`].
    faults: u8,
    drifts: bool,
    /// The lacks that it has been seen not to need.
    lacked: Unread,
    /// What the last answer lacked, and what it did.
    last: Unread,
    motion: Option<Motion>,
    /// Which way it last turned for something's return, what that answer lacked, and whether that was its last turn.
    release: Option<(Heading, Unread)>,
    was_released: bool,
}

/// What a command does to a state.
#[derive(Clone, Copy, PartialEq)]
pub enum Motion {
    /// Nothing, even if it is a rate.
    Rests,
    Runs(Heading),
    Jumps(Heading),
    /// It jumps to its starts.
    Resets(Heading),
}

/// Which columns rise, and which fall.
#[derive(Clone, Copy, PartialEq)]
pub struct Heading(u64);

impl Heading {
    pub const NONE: Heading = Heading(0);
}

impl FromIterator<Ordering> for Heading {
    fn from_iter<Columns: IntoIterator<Item = Ordering>>(columns: Columns) -> Heading {
        let add = |bits: u64, way: Ordering| bits.rotate_left(2) | u64::from(way.is_gt()) << 1 | u64::from(way.is_lt());
        Heading(columns.into_iter().fold(0, add))
    }
}

impl Doubt {
    pub fn new(name: u32, is_timer: bool, is_afresh: bool) -> Doubt {
        Doubt {
            name,
            first_name: name,
            is_timer,
            is_afresh,
            distance: None,
            faults: 0,
            drifts: false,
            lacked: Unread::default(),
            last: Unread::default(),
            motion: None,
            release: None,
            was_released: false,
        }
    }

    /// A state that has never rested since it started afresh may follow too.
    pub fn absences(&self) -> [Option<Absence>; 2] {
        let Doubt { name, faults, drifts, .. } = *self;
        [self.afresh(), self.distance.map(|distance| Absence::Follower(name, Following { distance, faults, drifts }))]
    }

    pub fn afresh(&self) -> Option<Absence> {
        self.is_afresh.then_some(if self.is_timer { Absence::Timer(self.name) } else { Absence::Ramp(self.name) })
    }

    /// Whether this lacks anything that the last answer did not.
    pub fn is_disturbed_by(&self, unread: &Unread) -> bool {
        unread.beyond(&self.last).any(|absence| !self.is_own(absence))
    }

    fn is_own(&self, absence: Absence) -> bool {
        absence.is_state() && absence.name().wrapping_sub(self.first_name) <= self.name.wrapping_sub(self.first_name)
    }

    pub fn start_afresh(&mut self) {
        (self.is_afresh, self.name, self.distance, self.drifts) = (true, self.name.wrapping_add(1), None, false);
        self.was_released = false;
    }

    /// It has made good whatever it had lost.
    pub fn end(&mut self) {
        self.is_afresh = false;
    }

    /// The state obeys an answer that lacks these. It `rests_on_a_ramp` if the command could depend on an [`Absence::Ramp`].
    pub fn follow(&mut self, motion: Motion, unread: &Unread, rests_on_a_ramp: bool) {
        let unread = unread.without(|absence| self.is_own(absence));
        let turn = match motion {
            Motion::Runs(heading) if self.motion.is_some_and(|last| last != motion) => Some(heading),
            Motion::Jumps(heading) | Motion::Resets(heading) if self.motion.is_some() => Some(heading),
            _ => None,
        };
        let mut follows = self.distance.is_some();
        if let Some(heading) = turn {
            let is_released = self.is_released(heading, &unread, rests_on_a_ramp);
            // Or two that drift would keep each other at it.
            let known = if self.drifts { self.last.clone() } else { self.last.settled() };
            let is_displaced = !is_released && unread.beyond(&known).next().is_some();
            if is_released {
                self.start_afresh();
                self.release = Some((heading, unread.clone()));
            } else if !follows && is_displaced {
                self.lacked = known;
            }
            (follows, self.was_released) = (is_displaced || follows && !is_released, is_released);
            self.faults = self.faults.wrapping_add(is_displaced.into());
            self.drifts = is_displaced || self.drifts && self.motion == Some(motion);
            self.is_afresh &= is_released || !matches!(motion, Motion::Resets(_));
        } else if motion == Motion::Rests {
            // It may have been stopped short by whatever has gone since it was last in no doubt.
            follows |= self.is_afresh;
            (self.is_afresh, self.drifts) = (false, false);
        }
        let nearest = unread.beyond(&self.lacked).map(Absence::distance).min().or(self.distance);
        self.distance = nearest.filter(|&it| follows && it < Following::FURTHEST).map(|it| it + 1);
        if self.distance.is_none() && std::mem::take(&mut self.drifts) && !self.is_timer {
            self.start_afresh();
        }
        if self.absences() == [None; 2] {
            self.lacked = unread.settled();
        }
        (self.last, self.motion) = (unread, Some(motion));
    }

    /// Whether it may be turning only because something has returned. A ramp keeps its name while it makes good its loss, and that
    /// can raise the state one way only. What other states do just after a release is its own echo, or a ring would never be sure.
    fn is_released(&self, heading: Heading, unread: &Unread, rests_on_a_ramp: bool) -> bool {
        let goes_back = |(way, lacking): &(Heading, Unread)| {
            *way != heading && (self.was_released || !unread.has_a_ramp_beyond(lacking))
        };
        rests_on_a_ramp
            && self.distance.is_some()
            && unread.has_a_ramp_beyond(&self.lacked)
            && !self.release.as_ref().is_some_and(goes_back)
            || self.last.back_in(unread).any(|absence| !(absence.is_state() && self.was_released))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lacking(absences: impl IntoIterator<Item = Option<Absence>>) -> Unread {
        absences.into_iter().flatten().map(|absence| (0, absence)).collect()
    }

    fn absence(doubt: &Doubt) -> Option<Absence> {
        doubt.absences().into_iter().flatten().next()
    }

    #[test]
    fn followers_stay_in_doubt_while_any_sees_a_cause_and_then_let_each_other_go() {
        let mut chain = [100, 200, 300].map(|name| Doubt::new(name, true, true));
        let round = |chain: &mut [Doubt; 3], cause: Option<Absence>| {
            let [first, second, third] = chain.each_ref().map(absence);
            // Each sees only its neighbours.
            for (doubt, seen) in chain.iter_mut().zip([[cause, second], [first, third], [second, third]]) {
                doubt.follow(Motion::Rests, &lacking(seen), false);
            }
            chain.iter().flat_map(absence).count()
        };
        assert!((0..100).all(|_| round(&mut chain, Some(Absence::Timer(0))) == 3));
        assert!((0..=Following::FURTHEST + 1).any(|_| round(&mut chain, None) == 0));
    }
}
