//! Whether a state might have another row but for a fault or a deploy. Frames name such a state, so that a `hold` output which
//! loses its value for that does not take it for the end of a command.
//!
//! Take three timers in a chain. The first starts *afresh*, and the others are reset by answers that name it, and so *follow*.
//! When the first ends, the second begins to count just as that name goes, and so is afresh in its turn. And so on, for any depth.
//!
//! A follower may see only other followers, and two of them could keep each other in doubt for ever. So each says how far it is
//! from a cause, which is one more than the nearest that it sees. With no cause left those counts rise with each answer, until they give up.

use poletop_protocol::{Absence, Unread};

/// A name is seen in all the tree below the highest part that needs it, so a follower of a real cause is no further than a tree is deep.
/// Counting this far takes longer than a lease, in which the next state of a chain has had an answer.
const FURTHEST: u8 = 16;

#[derive(Clone)]
pub struct Doubt {
    kind: Kind,
    /// Frames call the state this. It is new for each fault, since the last one's may still be about.
    name: u32,
    is_timer: bool,
    /// What the last answer lacked that it obeyed with no doubt.
    lacked: Unread,
    /// What the last answer lacked, and whether it left the state at rest.
    last: Unread,
    was_at_rest: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    None,
    /// It is on its way from where a fault or a deploy put it, or has had no command since.
    Afresh,
    /// It was put in its row, or kept there, by an answer that lacked something new. That was so many steps from a cause.
    Follows(u8),
    /// It is a timer that such an answer set running, and what that lacked has yet to return.
    RunsWithout {
        distance: u8,
        has_ended: bool,
    },
}

/// What a command does to a state.
#[derive(Clone, Copy, PartialEq)]
pub enum Motion {
    /// Nothing, even if it is a rate.
    Rests,
    Runs,
    Jumps,
    /// It jumps to its starts.
    Resets,
}

impl Doubt {
    pub fn new(name: u32, is_timer: bool, is_afresh: bool) -> Doubt {
        let kind = if is_afresh { Kind::Afresh } else { Kind::None };
        Doubt { kind, name, is_timer, lacked: Unread::default(), last: Unread::default(), was_at_rest: false }
    }

    pub fn absence(&self) -> Option<Absence> {
        match self.kind {
            Kind::None => None,
            Kind::Afresh if self.is_timer => Some(Absence::Timer(self.name)),
            Kind::Afresh => Some(Absence::Ramp(self.name)),
            Kind::Follows(distance) | Kind::RunsWithout { distance, .. } => {
                Some(Absence::Follower(self.name, distance))
            }
        }
    }

    /// Whether this lacks anything that the last answer did not.
    pub fn is_disturbed_by(&self, unread: &Unread) -> bool {
        unread.beyond(&self.last).any(|absence| self.is_other(absence))
    }

    fn is_other(&self, absence: Absence) -> bool {
        !absence.is_state() || absence.name() != self.name
    }

    pub fn start_afresh(&mut self) {
        (self.kind, self.name) = (Kind::Afresh, self.name.wrapping_add(1));
    }

    pub fn end(&mut self) {
        self.kind = Kind::None;
    }

    /// A timer shows its end. One that may have run only for a fault takes a new name, since its end is what moves other states.
    pub fn reach_the_end(&mut self) {
        match &mut self.kind {
            Kind::RunsWithout { has_ended, .. } => {
                self.name = self.name.wrapping_add((!std::mem::replace(has_ended, true)).into());
            }
            _ => self.end(),
        }
    }

    /// The state obeys an answer that lacks these. It `rests_on_a_ramp` if the command could depend on an [`Absence::Ramp`].
    pub fn follow(&mut self, motion: Motion, unread: &Unread, rests_on_a_ramp: bool) {
        let name = self.name;
        let is_other = |absence| self.is_other(absence);
        let nearest = unread.beyond(&self.lacked).filter(|&it| is_other(it)).map(Absence::distance).min();
        let follower = nearest.filter(|&it| it < FURTHEST).map_or(Kind::None, |it| Kind::Follows(it + 1));
        let is_released =
            || self.last.beyond(unread).any(is_other) || rests_on_a_ramp && unread.has_a_ramp_beyond(&self.lacked);
        let (kind, is_new) = match (self.kind, motion) {
            (Kind::None, Motion::Jumps | Motion::Resets) => (follower, true),
            (Kind::None, Motion::Runs) if self.was_at_rest && nearest.is_some() && !self.is_timer => {
                (Kind::Afresh, true)
            }
            (Kind::None, Motion::Runs)
                if self.was_at_rest
                    && let Kind::Follows(distance) = follower =>
            {
                (Kind::RunsWithout { distance, has_ended: false }, true)
            }
            (Kind::RunsWithout { has_ended, .. }, Motion::Runs | Motion::Rests)
                if (has_ended || motion == Motion::Runs)
                    && let Kind::Follows(distance) = follower =>
            {
                (Kind::RunsWithout { distance, has_ended }, false)
            }
            (Kind::Afresh, Motion::Runs | Motion::Jumps) => (Kind::Afresh, false),
            (Kind::Follows(_), Motion::Runs | Motion::Jumps) if is_released() => (Kind::Afresh, true),
            (_, Motion::Jumps | Motion::Resets) if self.is_disturbed_by(unread) => (follower, true),
            (Kind::Follows(_), Motion::Jumps | Motion::Resets) | (Kind::Afresh | Kind::Follows(_), Motion::Rests) => {
                (follower, false)
            }
            _ => (Kind::None, false),
        };
        self.last.clone_from(unread);
        if kind == Kind::None {
            self.lacked.clone_from(unread);
        }
        (self.kind, self.name, self.was_at_rest) = (kind, name.wrapping_add(is_new.into()), motion == Motion::Rests);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lacking(absences: impl IntoIterator<Item = Option<Absence>>) -> Unread {
        absences.into_iter().flatten().map(|absence| (0, absence)).collect()
    }

    #[test]
    fn followers_stay_in_doubt_while_any_sees_a_cause_and_then_let_each_other_go() {
        let mut chain = [100, 200, 300].map(|name| Doubt::new(name, true, true));
        let round = |chain: &mut [Doubt; 3], cause: Option<Absence>| {
            let [first, second, third] = chain.each_ref().map(Doubt::absence);
            // Each sees only its neighbours.
            for (doubt, seen) in chain.iter_mut().zip([[cause, second], [first, third], [second, third]]) {
                doubt.follow(Motion::Rests, &lacking(seen), false);
            }
            chain.iter().flat_map(Doubt::absence).count()
        };
        assert!((0..100).all(|_| round(&mut chain, Some(Absence::Timer(0))) == 3));
        assert!((0..=FURTHEST + 1).any(|_| round(&mut chain, None) == 0));
    }
}
