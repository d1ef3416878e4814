//! Asks the other keepers whether a request's id was used in the records that this leader lacks.
//!
//! One id is applied once, so the request cannot be judged before that is known. Nor can it wait until the archive has been
//! copied, which may take hours.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use poletop_keeper::Record;
use poletop_plan::NodeId;

use super::Gaps;

/// Two round trips on mesh radio. The client then sends the request again.
const PATIENCE: Duration = Duration::from_millis(2_500);

pub struct Finding {
    /// The revisions that nobody has yet accounted for.
    doubtful: Gaps,
    unheard: BTreeSet<NodeId>,
    record: Option<Record>,
    ends: Instant,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Used(Record),
    /// As far as any keeper can tell.
    Unused,
    /// A keeper that may know has not answered.
    Unheard,
}

impl Finding {
    pub fn new(now: Instant, gaps: Gaps, others: &[NodeId]) -> Finding {
        Finding { doubtful: gaps, unheard: others.iter().copied().collect(), record: None, ends: now + PATIENCE }
    }

    pub fn hear(&mut self, keeper: NodeId, record: Option<&Record>, lacks: &Gaps) {
        if let Some(record) = record.filter(|record| self.doubtful.iter().any(|gap| gap.contains(&record.revision))) {
            self.record = Some(record.clone());
        }
        self.unheard.remove(&keeper);
        // Where a gap meets several of theirs, all between those stays in doubt too.
        self.doubtful.retain_mut(|gap| {
            let shared =
                lacks.iter().map(|it| gap.start.max(it.start)..gap.end.min(it.end)).filter(|it| !it.is_empty());
            let hull = shared.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
            hull.map(|hull| *gap = hull).is_some()
        });
    }

    /// `None` while it is too early to say.
    pub fn verdict(&self, now: Instant) -> Option<Verdict> {
        match &self.record {
            Some(record) => Some(Verdict::Used(record.clone())),
            None if self.doubtful.is_empty() || self.unheard.is_empty() => Some(Verdict::Unused),
            None => (now >= self.ends).then_some(Verdict::Unheard),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_unused_only_once_each_missing_record_is_accounted_for() {
        let (now, gap) = (Instant::now(), |gap| Vec::from_iter(Some(gap)));
        let mut finding = Finding::new(now, gap(1..500), &[1, 2, 3].map(NodeId));
        finding.hear(NodeId(1), None, &gap(1..200));
        assert_eq!([now, now + PATIENCE].map(|at| finding.verdict(at)), [None, Some(Verdict::Unheard)]);
        finding.hear(NodeId(2), None, &gap(300..900));
        assert_eq!(finding.verdict(now), Some(Verdict::Unused));
    }
}
