//! Ties each state to its [memos](crate::memos).

use poletop_number::Number;
use poletop_plan::StateKind;

use super::{State, States};
use crate::memos::{BLANK, Clocks, Memos, Topic};
use crate::outside::Outside;

/// What is known of when a `kept` row last jumped.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Dating {
    /// It may have done so just before it came here.
    Presumed,
    Known,
    /// It is about to, and its memo does not say so.
    Unwritten,
}

impl States {
    pub fn memos(&mut self, clocks: Clocks) -> Memos<'_> {
        self.keeping.memos(self.assigned, clocks)
    }

    /// Tells each row that has come when it last jumped. Says whether that is news to any.
    pub fn read_memos(&mut self, clocks: Clocks) -> bool {
        let (memos, mut has_news) = (self.keeping.memos(self.assigned, clocks), false);
        let has_come = |it: &&mut State| it.dating == Dating::Presumed && it.custody.is_here() && memos.are_complete;
        for state in self.states.iter_mut().filter(has_come) {
            let acted = memos.time_of(memos.get(&state.device, &state.name, Topic::Acted), state.acted);
            has_news |= std::mem::replace(&mut state.acted, acted) != acted;
            state.dating = Dating::Known;
        }
        has_news
    }

    /// A jump's memo goes to the disk and the hosts together with its row.
    pub fn write_memos(&mut self, clocks: Clocks, out: &mut Outside) {
        let mut memos = self.keeping.memos(self.assigned, clocks);
        for state in self.states.iter_mut().filter(|state| state.dating == Dating::Unwritten) {
            if state.awaits_reports {
                memos.set(&state.device, &state.name, Topic::Acted, memos.of_a_deed(out.now, None));
            }
            state.dating = Dating::Known;
        }
        let is_ahead = |state: &State| {
            let is_behind = |it: &State| it.is_the_heir_of(state) && it.row().ne(state.row());
            !state.has_row(&state.starts()) && self.states.find(&state.device, is_behind).is_some()
        };
        if std::mem::replace(&mut self.compared, self.assigned) != self.assigned {
            for state in self.states.iter().filter(|it| it.spec.kind == StateKind::Plain && is_ahead(it)) {
                memos.set(&state.device, &state.name, Topic::Ahead, [Some(Number::ONE), None, None, None]);
            }
        }
        let noted = memos.all().filter(|it| it.2 == Topic::Ahead);
        let level = noted
            .filter(|(device, name, ..)| self.states.find(device, |it| it.is(device, name) && is_ahead(it)).is_none());
        for (device, name) in Vec::from_iter(level.map(|(device, name, ..)| (device.clone(), name.to_owned()))) {
            memos.set(&device, &name, Topic::Ahead, BLANK);
        }
        self.keeping.write(out);
    }
}

impl State {
    /// Whether it has the same name in the text of another program, and began later.
    fn is_the_heir_of(&self, other: &State) -> bool {
        self.first_since > other.first_since && self.name.rsplit('.').next() == other.name.rsplit('.').next()
    }
}
