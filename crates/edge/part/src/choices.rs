//! The views that have been sent up, by the names that answers give them.

use std::collections::VecDeque;

use smallvec::SmallVec;

/// Far more than a part sends in the usual lease. Under a lease of an hour, a busy one sends tens of thousands.
const MOST: usize = 256;

#[derive(Clone)]
pub struct Choices<View> {
    /// Oldest first.
    kept: VecDeque<(u64, View)>,
    /// Those that the last answer named. A parent that hears nothing newer goes on naming them, for up to a lease.
    answered: SmallVec<[u64; 2]>,
}

impl<View> Choices<View> {
    pub fn new() -> Choices<View> {
        Choices { kept: VecDeque::new(), answered: SmallVec::new() }
    }

    pub fn newest(&self) -> Option<&View> {
        self.kept.back().map(|(_, view)| view)
    }

    pub fn named(&self, name: u64) -> Option<&View> {
        self.kept.iter().rfind(|(its, _)| *its == name).map(|(_, view)| view)
    }

    pub fn note_answer_to(&mut self, names: &[u64]) {
        self.answered = names.into();
    }

    pub fn add(&mut self, name: u64, view: View, could_hold_a_lease: impl Fn(&View) -> bool) {
        self.kept.retain(|(_, view)| could_hold_a_lease(view));
        if self.kept.len() >= MOST {
            self.kept.remove(self.kept.iter().position(|(name, _)| !self.answered.contains(name)).unwrap_or(0));
        }
        self.kept.push_back((name, view));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn under_a_long_lease_only_the_newest_and_the_last_answered_are_kept() {
        let mut choices = Choices::new();
        for name in 1..=10_000 {
            choices.add(name, name, |_| true);
            if name == 10 {
                choices.note_answer_to(&[7]);
            }
        }
        assert_eq!(choices.kept.len(), MOST);
        assert_eq!([7, 8, 9_900].map(|name| choices.named(name).is_some()), [true, false, true]);
    }
}
