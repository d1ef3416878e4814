//! How old a reading may be. Each age comes from the text of a revision's program, and never from a plan or a trace.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_language::{Program, Relation};
use poletop_plan::Revision;
use poletop_record::{Record, Series, Time};
use rustc_hash::FxHashMap;

/// The lease of a program that declares none. Taken from the promise, and not from the controller's own limits.
pub const USUAL_LEASE: Duration = Duration::from_secs(2);
/// Under that lease, a reading counts as missing from some moment between this age and the lease.
pub const SURELY_FRESH: Duration = Duration::from_secs(1);
/// A meter that takes longer than this between two samples is slow.
const QUICK: Duration = Duration::from_millis(500);

/// What a program says of one input.
#[derive(Clone, Copy)]
pub struct Age {
    pub lease: Duration,
    /// No setpoint may rest on an older reading.
    pub fresh: Duration,
    /// Whether the program has a timer. A slow meter is then owed no more than a quick one.
    is_timed: bool,
}

impl Age {
    pub fn of(program: &Program, input: &Relation) -> Age {
        let lease = program.timing.promised_age();
        Age { lease, fresh: input.fresh.unwrap_or(lease), is_timed: program.relations.iter().any(Relation::is_timer) }
    }

    /// Up to this age the sample that was `taken` then must count. That is until a whole lease no longer fits within `fresh`, and for a
    /// second more, or for half a lease if its meter is slow. A gateway's clock may be a little fast.
    pub fn surely_fresh(self, series: &Series, taken: Time) -> Duration {
        let less_drift = |length: Duration| length - length / 200;
        let is_quick = || series.latest(Time(taken.0.saturating_sub(1))).is_some_and(|last| taken - last.at <= QUICK);
        let more = if self.lease == USUAL_LEASE || self.is_timed || is_quick() {
            Duration::ZERO
        } else {
            less_drift(self.lease / 2)
        };
        less_drift(self.fresh - self.lease) + more.max(SURELY_FRESH)
    }
}

/// Those of every revision of a run.
pub struct Ages(BTreeMap<Revision, Declared>);

struct Declared {
    lease: Duration,
    fresh: FxHashMap<String, Duration>,
}

impl Ages {
    pub fn new(record: &Record) -> Ages {
        let (mut all, mut last) = (BTreeMap::new(), None);
        for (&revision, saved) in &record.revisions {
            if last.replace(&saved.program) != Some(&saved.program) {
                let program = poletop_language::check(&saved.program.name, &saved.program.text).ok();
                let relations = program.iter().flat_map(|program| &program.relations);
                let fresh = relations.filter_map(|it| Some((it.name.clone(), it.fresh?))).collect();
                let lease = program.map_or(USUAL_LEASE, |program| program.timing.promised_age());
                all.insert(revision, Declared { lease, fresh });
            }
        }
        Ages(all)
    }

    fn under(&self, revision: Revision) -> Option<&Declared> {
        self.0.range(..=revision).next_back().map(|(_, declared)| declared)
    }

    pub fn lease(&self, revision: Revision) -> Duration {
        self.under(revision).map_or(USUAL_LEASE, |declared| declared.lease)
    }

    pub fn fresh(&self, revision: Revision, input: &str) -> Duration {
        self.under(revision).and_then(|it| it.fresh.get(input).copied()).unwrap_or_else(|| self.lease(revision))
    }

    /// Of any revision.
    pub fn longest_lease(&self) -> Duration {
        self.0.values().map(|declared| declared.lease).fold(USUAL_LEASE, Duration::max)
    }
}
