//! Keeps the keepers' copies of the rows up to date. Each permit has those, and so answers the word that told of them.
//!
//! No jump waits for this, since a running gateway needs no keeper.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::DeviceName;
use poletop_plan::kept::{Memo, SavedState, Series};
use poletop_plan::permit::{KeptRows, Permit};
use poletop_protocol::budget::Budget;

use crate::Instant;
use crate::by_device::ByDevice;
use crate::outside::Outside;
use crate::states::States;

/// A row that jumps all the time is told this often, once it has used up its budget.
const BUSY_MS: u64 = 10_000;
/// A row that has its copy's values waits this long after a start, so that after a blackout every first permit goes before it.
const UNHURRIED: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Copies {
    /// What the keepers have, as of the last permit.
    theirs: Option<(Series, ByDevice<SavedState>)>,
    unhurried_until: Instant,
    /// The edition of the disk that was last compared with those, and from when some row that they lack has a token.
    reviewed: Option<(u64, Instant)>,
    /// It stays the same until the next permit, so that the request does. It is signed when it is first sent.
    word: Option<KeptRows>,
    /// Each row has its own, so that a busy state holds no latch up.
    budgets: BTreeMap<(DeviceName, Arc<str>), Budget<30, BUSY_MS>>,
    /// Bounds what all the rows together can cost the keepers.
    budget: Budget<30, 1_000>,
    /// Whether it wants a permit, to see the copies.
    is_asking: bool,
    /// A holder is summoned until it lets go, which it cannot do while permits keep its disk busy.
    summonses: Budget<1, 10_000>,
}

impl Copies {
    pub const NEW: Copies = Copies {
        theirs: None,
        unhurried_until: Instant::NEVER,
        reviewed: None,
        word: None,
        budgets: BTreeMap::new(),
        budget: Budget::FULL,
        is_asking: false,
        summonses: Budget::FULL,
    };

    pub fn follow(&mut self, permit: &Permit, now: Instant) {
        self.theirs =
            Some((permit.series, permit.states.iter().filter(|row| Memo::Owed.of(row).is_none()).cloned().collect()));
        self.unhurried_until = self.unhurried_until.min(now + UNHURRIED);
        (self.reviewed, self.word, self.is_asking) = (None, None, false);
        self.budgets.retain(|_, budget| budget.ready_for(30) > now);
    }

    pub fn theirs(&self) -> &[SavedState] {
        self.theirs.as_ref().map_or(&[], |(_, rows)| rows)
    }

    /// What a host's row comes to with the keepers' copy, which may have been taken in before it.
    pub fn beneath(&self, row: &SavedState) -> SavedState {
        let copy = self.copy_of(row).zip(self.theirs.as_ref());
        copy.map_or_else(|| row.clone(), |(copy, &(series, _))| row.over(copy, series))
    }

    /// Other rows may be in use.
    pub fn review_again(&mut self) {
        self.reviewed = None;
    }

    /// The keepers may have lost their newest copies, or have been given a backup's.
    pub fn hear_summons(&mut self, out: &Outside) {
        self.is_asking |= !out.disk.saved().states.is_empty() && self.summonses.take(out.now);
    }

    /// No row will move again, so none need wait.
    pub fn stop(&mut self, now: Instant) {
        *self = Copies { theirs: self.theirs.take(), unhurried_until: now, ..Copies::NEW };
    }

    /// Makes a word of all the rows that the keepers lack, as soon as one of them has a token.
    pub fn advance(&mut self, states: &States, out: &mut Outside) {
        if self.word.is_some() {
            return;
        }
        if self.reviewed.is_none_or(|(edition, _)| edition != out.disk.edition()) {
            let ready_at = self.news(states, out).into_iter().map(|row| self.ready_at(row)).min();
            self.reviewed = Some((out.disk.edition(), ready_at.unwrap_or(Instant::NEVER)));
        }
        if self.reviewed.is_some_and(|(_, at)| out.has_come(at.max(self.budget.ready_at()))) {
            let rows = Vec::from_iter(self.news(states, out).into_iter().cloned());
            self.budget.take(out.now);
            for row in &rows {
                let budget = self.budgets.entry((row.device.clone(), row.name.clone())).or_insert(Budget::FULL);
                budget.spend(out.now, Duration::from_millis(BUSY_MS));
            }
            (self.reviewed, self.word) = (None, (!rows.is_empty()).then(|| KeptRows { rows, signature: Vec::new() }));
        }
    }

    fn copy_of(&self, row: &SavedState) -> Option<&SavedState> {
        self.theirs.as_ref()?.1.find(&row.device, |copy| copy.name == row.name)
    }

    /// Rows that are unset are left out if a permit would otherwise have no room for the rest.
    fn news<'a>(&self, states: &'a States, out: &mut Outside) -> Vec<&'a SavedState> {
        let Some((series, _)) = self.theirs else { return Vec::new() };
        let (mut own, devices) = (Vec::from_iter(states.rows_in_use()), &out.disk.saved().devices);
        own.retain(|row| devices.contains(&row.device));
        if !KeptRows::fit(devices, own.iter().copied()) {
            own.retain(|row| row.stamp.is_set() || self.copy_of(row).is_some());
        }
        if !own.is_empty() && !KeptRows::fit(devices, own.iter().copied()) {
            own.clear();
            out.notice("its `kept` states are too long for the keepers to have a copy of them".into());
        }
        own.retain(|row| row.is_news_to(self.copy_of(row), series));
        own
    }

    fn ready_at(&self, row: &SavedState) -> Instant {
        let budget = self.budgets.get(&(row.device.clone(), row.name.clone())).copied().unwrap_or(Budget::FULL);
        let may_wait = self.copy_of(row).is_some_and(|copy| copy.columns == row.columns);
        budget.ready_at().max(if may_wait { self.unhurried_until } else { Instant::LONG_AGO })
    }

    pub fn needs_a_permit(&self) -> bool {
        self.is_asking || self.word.is_some()
    }

    pub fn word(&mut self, sign: &dyn Fn(&[u8]) -> Vec<u8>) -> Option<Box<KeptRows>> {
        let word = self.word.as_mut()?;
        if word.signature.is_empty() {
            word.signature = sign(&word.text());
        }
        Some(Box::new(word.clone()))
    }

    pub fn drop_signature(&mut self) {
        if let Some(word) = &mut self.word {
            word.signature.clear();
        }
    }
}
