//! Fetches the gateways' summaries of past minutes for the historian. The keeper passes them on unopened.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use poletop_controller::inspect::Question;
use poletop_keeper::Snapshot;
use poletop_plan::NodeId;
use poletop_protocol::history::{Cursor, Pace};
use poletop_protocol::message::encode;
use rustc_hash::FxHashMap;

use crate::api::{Periods, PeriodsQuery};
use crate::survey::POLE_BYTES_PER_S;
use crate::{Error, Inspector};

/// A question may wait this long at the keeper. If it seems to have waited longer, the calendar has been set.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

impl Inspector {
    /// Each gateway is asked through its site's first host, and if that brings nothing, through all the others.
    pub fn periods(&self, snapshot: &Snapshot, query: &PeriodsQuery, arrived: SystemTime) -> Result<Periods, Error> {
        let world = self.atlas(snapshot)?;
        let (mut wanted, mut periods) =
            (FxHashMap::default(), Periods { revision: world.revision.0, ..Periods::default() });
        for (name, site) in &query.former {
            if let Some((site, &[boot, number])) = world.site_of(NodeId::of(site)).zip(query.after.get(name)) {
                wanted.insert(NodeId::of(name), (name.as_str(), &site.label.hosts, Cursor { boot, number }));
            }
        }
        for (name, &[boot, number]) in &query.after {
            let gateway = NodeId::of(name);
            if let Some(site) = world.site_with(gateway) {
                wanted.insert(gateway, (name.as_str(), &site.label.hosts, Cursor { boot, number }));
                periods.assignments.insert(name.clone(), site.label.revision.0);
            }
        }
        let (began, unix_ms) = (std::time::Instant::now(), time_now(query.unix_ms, arrived, SystemTime::now()));
        let mut inquiries = Vec::new();
        for ranks in [0..1, 1..usize::MAX] {
            let mut by_host: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
            for (&gateway, (_, hosts, after)) in &wanted {
                hosts
                    .iter()
                    .take(ranks.end)
                    .skip(ranks.start)
                    .for_each(|&host| by_host.entry(host).or_default().push((gateway, *after)));
            }
            let unix_ms = unix_ms.saturating_add(began.elapsed().as_millis() as i64);
            let pace = Pace { unix_ms, period_s: query.period_s };
            let ask =
                |(host, gateways)| self.post.ask(host, Question::History(pace, gateways), self.surveys.patience(host));
            inquiries.extend(by_host.into_iter().map(ask));
            self.post.wait(&world, || !inquiries.iter().any(|inquiry| inquiry.is_awaited()));
            // A first host's reply may have come while the others were being asked.
            for inquiry in inquiries.extract_if(.., |inquiry| inquiry.reply().is_some()) {
                periods.rest_ms = periods.rest_ms.max((1e3 * inquiry.reply_bytes() as f64 / POLE_BYTES_PER_S) as u32);
                for (gateway, report) in inquiry.survey().into_iter().flat_map(|survey| &survey.reports) {
                    let is_its_host = wanted.get(gateway).is_some_and(|it| it.1.contains(&inquiry.controller));
                    if let Some(page) = report.as_ref().and_then(|it| it.history.as_ref()).filter(|_| is_its_host)
                        && let Some((name, ..)) = wanted.remove(gateway)
                    {
                        periods.pages.insert(name.to_string(), in_hexadecimal(&encode(page)));
                    }
                }
            }
        }
        Ok(periods)
    }
}

/// `hex::encode` goes a character at a time, and a round of a large grid has a hundred megabytes.
fn in_hexadecimal(bytes: &[u8]) -> String {
    let mut digits = vec![0; 2 * bytes.len()];
    hex::encode_to_slice(bytes, &mut digits).expect("there are two for each byte");
    String::from_utf8(digits).expect("digits are text")
}

/// A board's calendar may be far out, so it is believed only about how long the question has waited.
fn time_now(asked_ms: i64, arrived: SystemTime, now: SystemTime) -> i64 {
    let waited = now.duration_since(arrived).ok().filter(|waited| *waited < LONGEST_WAIT).unwrap_or_default();
    asked_ms.saturating_add(waited.as_millis() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gateways_are_told_the_callers_time_whatever_the_keepers_calendar_says() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let told = |arrived, now| time_now(100_000, at(arrived), at(now));
        assert_eq!([told(108_000, 108_300), told(5_000, 5_300)], [100_300; 2]);
        assert_eq!([told(100_000, 900_000), told(100_000, 50_000)], [100_000; 2], "it was set meanwhile");
    }
}
