//! Counts and times, over all the clients.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::{Value, json};

#[derive(Default)]
pub struct Tally {
    counts: BTreeMap<String, u64>,
    times: BTreeMap<&'static str, Vec<Duration>>,
}

impl Tally {
    pub fn count(&mut self, what: &str) {
        *self.counts.entry(what.into()).or_default() += 1;
    }

    pub fn time(&mut self, what: &'static str, taken: Duration) {
        self.times.entry(what).or_default().push(taken);
    }

    pub fn report(self) -> Value {
        let sum_up = |(what, mut times): (_, Vec<Duration>)| {
            times.sort_unstable();
            let ms = |per_mille: usize| times[(times.len() - 1) * per_mille / 1_000].as_secs_f64() * 1e3;
            (what, json!({"count": times.len(), "p50": ms(500), "p99": ms(990), "p999": ms(999), "most": ms(1_000)}))
        };
        json!({"counts": self.counts, "ms": BTreeMap::from_iter(self.times.into_iter().map(sum_up))})
    }
}
