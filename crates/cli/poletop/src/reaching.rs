//! For the commands that change a fact: saying which devices the change cannot reach, and waiting for them.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use poletop_inspect::api::Reach;
use poletop_language::counted;
use poletop_operator::{Change, Client, Outcome, UNDONE, new_request_id};
use serde::Serialize;

use crate::cluster::span;
use crate::saving::{Saving, UNCONFIRMED, exit_code, remark, tell};

/// `--json` has the rest.
const MOST_NAMED: usize = 100;
/// For one look. The change is saved whether or not that works.
const PATIENCE: Duration = Duration::from_secs(5);
const GLANCE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Reaching {
    /// Wait up to this long, as in 30s, until every device that it changes shows that it follows, or all devices if it changes none. Exit with 4 if some do not
    #[arg(long, value_name = "TIME", value_parser = span, num_args = 0..=1, default_missing_value = "1m")]
    wait: Option<Duration>,
    /// End as soon as it is saved, without asking which devices are out of reach
    #[arg(long, conflicts_with = "wait")]
    no_wait: bool,
}

#[derive(Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    outcome: &'a Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    reach: Option<Reach>,
}

impl Reaching {
    pub fn save(self, Saving { cluster, id, .. }: Saving, change: Change) -> anyhow::Result<ExitCode> {
        let (client, what, maybe_sent) = (cluster.client()?, change.to_string(), id.is_some());
        let id = id.unwrap_or_else(new_request_id);
        let outcome = client.submit(id.clone(), change.clone(), maybe_sent);
        let told =
            if cluster.json { Ok(true) } else { cluster.print(&(), |()| Vec::from_iter(tell(&outcome, &what, true))) };
        let saved = if let Outcome::Saved { revision, .. } = outcome { Some(revision) } else { None };
        let client = client.another().with_patience(PATIENCE);
        let asked = saved.filter(|_| !self.no_wait && !is_undone(&outcome));
        let mut reach = asked.and_then(|revision| self.follow(&client, revision));
        // The devices follow a later revision just as well, and that may have undone this one.
        if self.wait.is_some() && reach.as_ref().is_some_and(is_whole) && is_undone(&client.submit(id, change, true)) {
            remark("warning: it has been undone meanwhile, and is NOT in force");
            reach = None;
        }
        let is_in_force = reach.as_ref().is_some_and(|it| is_whole(it) && it.unseen.is_empty());
        let shown = Shown { outcome: &outcome, reach };
        let printed = cluster.print(&shown, |it| it.reach.iter().flat_map(|reach| self.lines(reach)).collect());
        let status = exit_code(&outcome, told.and(printed));
        Ok(if saved.is_some() && self.wait.is_some() && !is_in_force { UNCONFIRMED.into() } else { status })
    }

    fn follow(&self, client: &Client, revision: u64) -> Option<Reach> {
        let began = Instant::now();
        loop {
            let mut reach = client.reach(revision);
            // It may repeat a change that has yet to arrive, and nothing says which devices that was for.
            if self.wait.is_some() && reach.as_ref().is_ok_and(|it| it.devices == 0) {
                reach = client.reach(0);
            }
            if reach.as_ref().is_ok_and(is_whole) || Some(began.elapsed()) >= self.wait {
                return reach
                    .inspect_err(|why| remark(&format!("warning: which devices have it is not known: {why}")))
                    .ok();
            }
            std::thread::sleep(GLANCE);
        }
    }

    /// With no wait, it is no news that the change is still on its way to some.
    fn lines(&self, reach: &Reach) -> Vec<String> {
        let devices = counted(reach.devices, "device");
        let named = |heading: &str, all: &[String]| {
            let heading = all.first().map(|_| format!("{heading}, {} of {devices}:", all.len()));
            let line = |it: &String| format!("  {it}  {}", reach.reasons.get(it).map_or("", String::as_str));
            let rest =
                all.len().checked_sub(MOST_NAMED + 1).map(|it| format!("  and {} more, which --json lists", it + 1));
            Vec::from_iter(heading.into_iter().chain(all.iter().take(MOST_NAMED).map(line)).chain(rest))
        };
        let mut lines = named("OUT OF REACH, and perhaps going on without it", &reach.out_of_reach);
        lines.extend(named("NOT HELD by it", &reach.overruled));
        if self.wait.is_some() {
            lines.extend(named("NOT following it yet", &reach.on_its_way));
            lines.extend(named("Delivered, but NOT SEEN", &reach.unseen));
            lines.extend(super::commands::watch::warning(&reach.not_current));
            let seen = reach.in_force - reach.unseen.len();
            let is_news = is_whole(reach) && (seen > 0 || reach.devices == 0);
            lines.extend(is_news.then(|| format!("In force at {seen} of {devices}")));
        }
        lines
    }
}

/// Each device has given all the sign that it can.
fn is_whole(reach: &Reach) -> bool {
    reach.in_force == reach.devices && reach.not_current.is_none()
}

fn is_undone(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Saved { warnings, .. } if warnings.contains(UNDONE))
}
