use std::process::ExitCode;
use std::time::Duration;

use anyhow::bail;
use poletop_language::counted;
use poletop_language::leave::ALL_OTHERS;
use poletop_operator::api::{Confirmations, LeftRunning, OverrideInForce, STOP};
use poletop_operator::{Change, Client, HOW_TO_OVERRULE, Outcome, new_request_id, printable};
use serde::Serialize;

use crate::cluster::{Cluster, local_time, span};
use crate::columns::some_of;
use crate::guard::{ask, can_ask};
use crate::saving::{Saving, UNCONFIRMED, exit_code, remark, tell};

/// `--json` has the rest.
const MOST_NAMED: usize = 100;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true, group = clap::ArgGroup::new("bound").required(true).multiple(true))]
pub struct Override {
    /// What to call it, such as the number of a work order. `poletop lift` takes this
    name: String,
    /// An output of the program in force, such as limit
    output: String,
    /// The output is never above this
    #[arg(long, value_name = "NUMBER", group = "bound")]
    at_most: Option<String>,
    /// The output is never below this, unless some --at-most is lower
    #[arg(long, value_name = "NUMBER", group = "bound")]
    at_least: Option<String>,
    /// Devices, or rows that they belong to, as in inverter/i7 or feeder/f1 [default: every device]
    #[arg(long, value_name = "TABLE/ID", num_args = 1..)]
    on: Vec<String>,
    /// Lift it after this long, as in 2h
    #[arg(long = "for", value_name = "TIME", value_parser = span)]
    lifetime: Option<Duration>,
    /// Why, for whoever finds it in force
    #[arg(long)]
    reason: String,
    /// Go ahead without asking, even if --at-least raises a device that a fact holds lower
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    saving: Saving,
}

#[derive(clap::Args)]
pub struct Stop {
    /// Why, for whoever finds it in force
    #[arg(long, default_value = "no reason was given")]
    reason: String,
    #[command(flatten)]
    saving: Saving,
}

#[derive(clap::Args)]
pub struct Lift {
    /// The name of an override of yours, or stop
    name: String,
    /// Lift it though it is another operator's. Only an administrator may
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    saving: Saving,
}

#[derive(clap::Args)]
pub struct Overrides {
    /// Only this one. Its devices are then asked to confirm it
    name: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Serialize)]
struct Confirmed<T> {
    #[serde(flatten)]
    what: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    confirmations: Option<Confirmations>,
}

#[derive(Serialize)]
struct Listed {
    overrides: Vec<Confirmed<OverrideInForce>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    not_current: Option<String>,
}

impl<T> Confirmed<T> {
    fn is_confirmed(&self) -> bool {
        self.confirmations.as_ref().is_some_and(Confirmations::is_whole)
    }
}

impl Override {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Override { name, output, at_most, at_least, on, lifetime, reason, yes, saving } = self;
        let for_s = lifetime.map(|lifetime| u32::try_from(lifetime.as_secs())).transpose()?;
        let shelve = Vec::from_iter(yes.then(|| ALL_OTHERS.to_owned()));
        save_and_confirm(saving, Change::Override { name, output, at_most, at_least, on, for_s, reason, shelve })
    }
}

impl Stop {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        save_and_confirm(self.saving, Change::Stop { reason: self.reason })
    }
}

impl Lift {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        self.saving.save(Change::lift(self.name, self.force))
    }
}

/// One that is not known to be saved may be in force all the same, so the devices are asked then too.
fn save_and_confirm(Saving { cluster, id, .. }: Saving, mut change: Change) -> anyhow::Result<ExitCode> {
    let (client, what, maybe_sent) = (cluster.client()?, change.to_string(), id.is_some());
    let mut request_id = id.unwrap_or_else(new_request_id);
    let mut outcome = client.submit(request_id.clone(), change.clone(), maybe_sent);
    if let Change::Override { shelve, .. } = &mut change
        && !maybe_sent
        && is_overruling_confirmed(&outcome)
    {
        (*shelve, request_id) = (vec![ALL_OTHERS.to_owned()], new_request_id());
        outcome = client.submit(request_id.clone(), change.clone(), false);
    }
    let id = client.id_of_override(&request_id, &change);
    let mut printed =
        if cluster.json { Ok(true) } else { cluster.print(&(), |()| Vec::from_iter(tell(&outcome, &what, false))) };
    let asked =
        (!matches!(outcome, Outcome::Refused { .. })).then(|| confirmations_of(&client, &id, &change)).transpose();
    let confirmations = asked.inspect_err(|why| remark(&format!("NO DEVICE HAS CONFIRMED IT: {why}"))).ok().flatten();
    let shown = Confirmed { what: &outcome, confirmations };
    printed = printed.and(cluster.print(&shown, |it| it.confirmations.iter().flat_map(confirmation_lines).collect()));
    let status = exit_code(&outcome, printed);
    Ok(if matches!(outcome, Outcome::Saved { .. }) && !shown.is_confirmed() { UNCONFIRMED.into() } else { status })
}

/// A limited key has only its latest stop, which then answers for those that it has replaced.
fn confirmations_of(client: &Client, id: &str, change: &Change) -> Result<Confirmations, poletop_operator::Error> {
    let (own, me) = (client.confirmations(id), client.identity());
    if own.as_ref().is_ok_and(Confirmations::is_whole) || me.remit.is_none() || !matches!(change, Change::Stop { .. }) {
        return own;
    }
    let listed = client.overrides().map(|it| it.overrides).unwrap_or_default();
    match &Vec::from_iter(listed.iter().filter(|it| it.name == STOP && it.owner == me.name))[..] {
        [later] if later.id != id => client.confirmations(&later.id),
        _ => own,
    }
}

fn is_overruling_confirmed(outcome: &Outcome) -> bool {
    let Outcome::Refused { reason } = outcome else { return false };
    let Some(doubt) = reason.strip_suffix(HOW_TO_OVERRULE).filter(|_| can_ask()) else { return false };
    remark(&printable(doubt.trim()));
    ask()
}

fn confirmation_lines(all: &Confirmations) -> Vec<String> {
    let Confirmations { not_current, devices, confirmed, unconfirmed, standings, left_running, .. } = all;
    let heading = match unconfirmed.len() {
        _ if *devices == 0 => {
            "NOTHING CAN BE CONFIRMED: the keepers know of no device that it is on with that output".to_owned()
        }
        0 => format!("{confirmed} of {devices} devices have confirmed it"),
        _ => format!("{confirmed} of {devices} devices have confirmed it. These have NOT:"),
    };
    let more = unconfirmed.get(MOST_NAMED..).filter(|rest| !rest.is_empty());
    let more = more.map(|rest| format!("  and {} more, which --json lists", rest.len()));
    [heading]
        .into_iter()
        .chain(standings.iter().take(MOST_NAMED).map(|(device, it)| format!("  {device}  {}", it.meaning())))
        .chain(more)
        .chain(
            not_current
                .iter()
                .map(|why| format!("NOT CURRENT: this count may be out of date, and leave devices out: {why}")),
        )
        .chain(left_running.iter().map(|LeftRunning { output, devices, because }| {
            format!("NOT STOPPED: `{output}` of {}, since {because}", counted(*devices, "device"))
        }))
        .collect()
}

impl Overrides {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let client = self.cluster.client()?;
        let all = client.overrides()?;
        let mut listed = Listed { overrides: Vec::new(), not_current: all.not_current };
        for what in all.overrides.into_iter().filter(|it| self.name.as_ref().is_none_or(|name| *name == it.name)) {
            let confirmations = self.name.is_some().then(|| client.confirmations(&what.id)).transpose()?;
            listed.overrides.push(Confirmed { what, confirmations });
        }
        if let Some(name) = self.name.as_ref().filter(|_| listed.overrides.is_empty() && listed.not_current.is_none()) {
            bail!("no override named {name} is in force");
        }
        self.cluster.print(&listed, |Listed { overrides, not_current }| {
            let mut lines = Vec::from_iter(not_current.iter().map(|why| format!("This may be out of date: {why}")));
            let none =
                if not_current.is_some() { "Whether any is in force is NOT KNOWN" } else { "No override is in force" };
            lines.extend(overrides.is_empty().then(|| none.to_owned()));
            for Confirmed { what, confirmations } in overrides {
                lines.push(describe(what));
                lines.extend(confirmations.iter().flat_map(confirmation_lines));
            }
            lines
        })?;
        let is_confirmed = !listed.overrides.is_empty() && listed.overrides.iter().all(Confirmed::is_confirmed);
        Ok(if self.name.is_none() || is_confirmed { ExitCode::SUCCESS } else { UNCONFIRMED.into() })
    }
}

pub fn describe(it: &OverrideInForce) -> String {
    let OverrideInForce { name, owner, reason, output, .. } = it;
    let bounds = poletop_operator::spell_bounds(it.at_least.as_deref(), it.at_most.as_deref());
    let on = if it.on.is_empty() { "every device".to_owned() } else { some_of(&it.on) };
    let since = it
        .since_unix_s
        .map_or("NOT KNOWN TO BE SAVED".to_owned(), |at| format!("since {}", local_time(at as i64 * 1_000)));
    let left =
        it.ends_in_s.map(|seconds| format!(", ends in {}", humantime::format_duration(Duration::from_secs(seconds))));
    let others = if name == STOP { ", and other outputs at their `stop` values" } else { "" };
    format!("{name}: {output} {bounds} on {on}{others}, by {owner}, {since}{} ({reason})", left.unwrap_or_default())
}
