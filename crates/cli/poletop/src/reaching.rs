//! For the commands that change a fact: saying which devices the change cannot reach, and waiting for them.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use poletop_inspect::api::Reach;
use poletop_language::counted;
use poletop_operator::{Change, Client, Outcome, new_request_id};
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
    /// Wait up to this long, as in 30s, until every device that it changes follows it, or all devices if it changes none. Exit with 4 if some do not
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
        let outcome = client.submit(id.unwrap_or_else(new_request_id), change, maybe_sent);
        let told =
            if cluster.json { Ok(true) } else { cluster.print(&(), |()| Vec::from_iter(tell(&outcome, &what, true))) };
        let saved = if let Outcome::Saved { revision, .. } = outcome { Some(revision) } else { None };
        let reach = saved.filter(|_| !self.no_wait).and_then(|revision| self.follow(&client, revision));
        let is_in_force = reach.as_ref().is_some_and(|it| it.in_force == it.devices);
        let shown = Shown { outcome: &outcome, reach };
        let printed = cluster.print(&shown, |it| it.reach.iter().flat_map(|reach| self.lines(reach)).collect());
        let status = exit_code(&outcome, told.and(printed));
        Ok(if saved.is_some() && self.wait.is_some() && !is_in_force { UNCONFIRMED.into() } else { status })
    }

    fn follow(&self, client: &Client, revision: u64) -> Option<Reach> {
        let (client, began) = (client.another().with_patience(PATIENCE), Instant::now());
        loop {
            let mut reach = client.reach(revision);
            // It may repeat a change that has yet to arrive, and nothing says which devices that was for.
            if self.wait.is_some() && reach.as_ref().is_ok_and(|it| it.devices == 0) {
                reach = client.reach(0);
            }
            if reach.as_ref().is_ok_and(|it| it.in_force == it.devices) || Some(began.elapsed()) >= self.wait {
                return reach
                    .inspect_err(|why| remark(&format!("warning: which devices have it is not known: {why}")))
                    .ok();
            }
            std::thread::sleep(GLANCE);
        }
    }

    /// With no wait, it is no news that the change is still on its way to some.
    fn lines(&self, Reach { devices, in_force, out_of_reach, on_its_way, .. }: &Reach) -> Vec<String> {
        let named = |heading: &str, all: &[String]| {
            let heading = all.first().map(|_| format!("{heading}, {} of {}:", all.len(), counted(*devices, "device")));
            let rest =
                all.len().checked_sub(MOST_NAMED + 1).map(|it| format!("  and {} more, which --json lists", it + 1));
            Vec::from_iter(
                heading.into_iter().chain(all.iter().take(MOST_NAMED).map(|it| format!("  {it}"))).chain(rest),
            )
        };
        let mut lines = named("OUT OF REACH, and perhaps going on without it", out_of_reach);
        match self.wait {
            None => {}
            Some(_) if in_force == devices => {
                lines.push(format!("In force at {in_force} of {}", counted(*devices, "device")))
            }
            Some(_) => lines.extend(named("NOT following it yet", on_its_way)),
        }
        lines
    }
}
