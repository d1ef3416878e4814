//! What one reading has been over the last few seconds, for the [past](poletop_protocol::past) that timers need.
//!
//! Every reading has one, since a deploy or a fact may bring it into the atom of a timer that is running.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_protocol::leaf::Values;
use poletop_protocol::past::{THREE_MOMENTS, TOGETHER};
use poletop_protocol::timing::REMEMBERED;

use crate::Instant;

/// So many rows are kept however they are spaced.
const ROOM: usize = 3 * (REMEMBERED.as_millis() / THREE_MOMENTS.as_millis()) as usize;

pub type Columns = Arc<[Arc<str>]>;

/// As `==`, which reads every name even of one and the same list.
pub fn are_the_same(one: &Columns, other: &Columns) -> bool {
    Arc::ptr_eq(one, other) || one == other
}

/// Since when a reading had these values, or was missing.
pub type Stay = (Instant, Option<Values>);

/// Has the reading missing `from` then, and `until` then if it has come back. The stays are newest first.
pub fn hide(stays: &mut Vec<Stay>, from: Instant, until: Option<Instant>) {
    let later = stays.partition_point(|&(since, _)| until.is_some_and(|until| since > until));
    let earlier = stays.partition_point(|&(since, _)| since >= from).max(later);
    let back = until.zip(stays.get(later)).map(|(until, (_, values))| (until, values.clone()));
    stays.splice(later..earlier, back.into_iter().chain([(from, None)]));
    stays.reverse();
    stays.dedup_by(|later, earlier| later.1 == earlier.1);
    stays.reverse();
}

/// Oldest first. Each has its own columns, since a driver or a deploy may change them.
#[derive(Clone, Default)]
pub struct Recent(VecDeque<(Instant, Option<(Columns, Values)>)>);

impl Recent {
    /// Every sample is kept, even of a burst that has waited through a pause, up to 25 a second over the whole past. Of more, the least
    /// and the greatest of each column are.
    pub fn note(&mut self, since: Instant, columns: &Columns, values: Option<Values>) {
        if self.add(since, columns, values) && self.0.len() > ROOM {
            self.thin(THREE_MOMENTS);
        }
    }

    /// For a state, which has another row whenever it is looked at while a rate moves it.
    pub fn note_coarsely(&mut self, since: Instant, columns: &Columns, values: Option<Values>) {
        if self.add(since, columns, values) {
            self.thin(TOGETHER * 3 / 2);
        }
    }

    /// If more than three rows are within so long of the newest, drops one that tells nothing more than the others.
    fn thin(&mut self, span: Duration) {
        let newest = self.0.len() - 1;
        let first = self.0.partition_point(|(since, _)| self.0[newest].0 - *since >= span);
        if newest - first >= 3
            && let Some(least_telling) = (first..newest).rfind(|&at| !self.stands_out(at, first))
        {
            self.0.remove(least_telling);
        }
    }

    /// Whether that row is beyond all the others from `first` on in some column, or is alone in being missing.
    fn stands_out(&self, at: usize, first: usize) -> bool {
        let others = || (first..self.0.len()).filter(|&other| other != at).map(|other| self.0[other].1.as_ref());
        let Some((columns, values)) = &self.0[at].1 else { return others().all(|other| other.is_some()) };
        let alike = || others().flatten().filter(|(theirs, _)| theirs == columns).map(|(_, values)| values);
        let is_beyond = |(column, value): (usize, &_)| {
            alike().all(|other| other[column] < *value) || alike().all(|other| other[column] > *value)
        };
        values.iter().enumerate().any(is_beyond)
    }

    /// False if it only repeats the last.
    fn add(&mut self, since: Instant, columns: &Columns, values: Option<Values>) -> bool {
        // Those were dated in the future.
        while self.0.back().is_some_and(|(later, _)| *later > since) {
            self.0.pop_back();
        }
        let is_a_repeat = |(_, last): &(Instant, Option<(Columns, Values)>)| match last {
            Some((theirs, last)) => Some(last) == values.as_ref() && are_the_same(theirs, columns),
            None => values.is_none(),
        };
        if self.0.back().is_some_and(is_a_repeat) {
            return false;
        }
        self.0.push_back((since, values.map(|values| (columns.clone(), values))));
        while self.0.get(1).is_some_and(|(next, _)| *next <= since - REMEMBERED) {
            self.0.pop_front();
        }
        true
    }

    /// Newest first, and only these columns. It is missing wherever it lacks one.
    pub fn read(&self, wanted: &[Arc<str>], now: Instant) -> Vec<Stay> {
        let project = |(columns, values): &(Columns, Values)| {
            wanted.iter().map(|name| Some(values[columns.iter().position(|it| it == name)?])).collect()
        };
        let past = self.0.iter().filter(|(since, _)| *since <= now);
        let mut stays: Vec<Stay> = past.map(|(since, row)| (*since, row.as_ref().and_then(project))).collect();
        stays.dedup_by(|later, earlier| later.1 == earlier.1);
        stays.reverse();
        stays
    }
}

#[cfg(test)]
mod tests {
    use poletop_number::Number;

    use super::*;

    #[test]
    fn a_timer_sees_every_sample_of_a_fast_sensor() {
        let (mut recent, columns) = (Recent::default(), Columns::from(["x".into()]));
        for sample in 0..20 {
            recent.note(Instant(sample * 50_000), &columns, Some([Number::from_f64(sample as f64)][..].into()));
        }
        assert!(recent.read(&columns, Instant(1_000_000)).len() == 20, "a sample was left out");
    }

    #[test]
    fn every_sample_of_a_burst_is_kept() {
        let (mut recent, columns) = (Recent::default(), Columns::from(["x".into()]));
        for sample in 0..9 {
            recent.note(Instant(sample), &columns, Some([Number::from_f64(sample as f64)][..].into()));
        }
        assert_eq!(recent.read(&columns, Instant(1_000)).len(), 9);
    }

    #[test]
    fn a_peak_in_one_column_is_kept_whatever_another_does() {
        let columns = Columns::from(["x".into(), "y".into()]);
        for odd_one in 3_000..3_130 {
            let mut recent = Recent::default();
            for sample in 0..4_000 {
                let x = if sample == odd_one { 200 } else { sample * sample % 101 };
                let values = [x, sample * sample % 97].map(|it| Number::from_f64(it as f64));
                recent.note(Instant(sample * 1_000), &columns, Some(values[..].into()));
            }
            let stays = recent.read(&columns[..1], Instant(4_000_000));
            assert!(stays.iter().any(|(_, values)| values.as_deref() == Some(&[Number::from_f64(200.0)][..])));
            assert!(stays.len() < 3 * ROOM);
        }
    }

    #[test]
    fn a_lone_dip_or_peak_is_kept_however_fast_the_samples_come_and_the_past_stays_short() {
        let columns = Columns::from(["x".into()]);
        for (odd_one, value) in (3_000..3_130).flat_map(|sample| [(sample, -1.0), (sample, 200.0)]) {
            let mut recent = Recent::default();
            for sample in 0..4_000 {
                let value = if sample == odd_one { value } else { (sample * sample % 101) as f64 };
                recent.note(Instant(sample * 1_000), &columns, Some([Number::from_f64(value)][..].into()));
            }
            let stays = recent.read(&columns, Instant(4_000_000));
            assert!(stays.iter().any(|(_, values)| values.as_deref() == Some(&[Number::from_f64(value)][..])));
            assert!(stays.len() < poletop_protocol::past::MOST_MOMENTS);
        }
    }
}
