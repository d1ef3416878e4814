use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;

use poletop_inspect::api::Trouble;
use poletop_operator::api::{self, Deployed, Held, ProgramStatus, SeatStatus};
use poletop_operator::{Client, Role};

use super::lacking::lacking;
use super::sites;
use crate::cluster::Cluster;
use crate::columns::some_of;

const SITES_PATIENCE: Duration = Duration::from_secs(15);

#[derive(serde::Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    status: &'a api::Status,
    /// By program, what the lease, the pace and the ages that it declares mean.
    times: BTreeMap<String, Vec<String>>,
    /// In words. `poletop sites --json` has the rest.
    sites: Option<String>,
    /// How many nodes run each build, in words too.
    builds: Vec<String>,
    /// The controllers that speak another protocol than the keepers.
    to_upgrade: Vec<String>,
    /// Which live sites a saved revision has not reached, and why.
    overdue: Vec<String>,
    /// How many an older revision still drives, by their gateways' word. `None` if the sites could not be asked.
    outdated_devices: Option<usize>,
    #[serde(skip)]
    outdated: Option<String>,
    /// Which devices lack a saved schedule or override, and why.
    lacking: Vec<String>,
    /// The devices that are too slow, or that are not read for a reason that their gateways know.
    troubles: Vec<Trouble>,
}

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    cluster: Cluster,
}

impl Status {
    /// Fails if no keeper leads, since nothing can then be saved.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let client = self.cluster.client()?;
        let status = client.status()?;
        let (has_a_program, surveyor) = (status.program.is_some(), client.another().with_patience(SITES_PATIENCE));
        let (lacking, sites) = std::thread::scope(|scope| {
            let sites = scope.spawn(move || has_a_program.then(|| surveyor.troubled_sites()));
            let lacking = (has_a_program && status.role == Role::Leader).then(|| lacking(&client, &status));
            (lacking.unwrap_or_default(), sites.join().expect("it does not panic"))
        });
        let times = times(&client, &status);
        let overdue = sites.iter().flatten().flat_map(sites::overdue).collect();
        let known = sites.iter().flatten().next();
        let outdated_devices = known.map(|it| it.sites.iter().map(|site| site.outdated_devices).sum());
        let troubles = known.iter().flat_map(|it| &it.sites).flat_map(|site| site.troubles.clone()).collect();
        let builds = known.map(sites::builds).unwrap_or_default();
        let to_upgrade = known.map(sites::to_upgrade).unwrap_or_default();
        let outdated = known.and_then(sites::outdated_devices);
        let sites =
            sites.map(|sites| sites.map_or_else(|error| format!("not known: {error}"), |it| sites::summary(&it)));
        self.cluster.print(
            &Shown {
                status: &status,
                times,
                sites,
                builds,
                to_upgrade,
                overdue,
                outdated_devices,
                outdated,
                lacking,
                troubles,
            },
            lines,
        )?;
        Ok(if status.role == Role::Leader { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Of the programs that declare any. There are none if no leader answers, since asking would only hold the rest up.
fn times(client: &Client, status: &api::Status) -> BTreeMap<String, Vec<String>> {
    let deployed = status.program.as_ref().filter(|_| status.role == Role::Leader);
    let texts = deployed.and_then(|it| client.programs_at(it.revision).ok()).unwrap_or_default();
    let programs = texts.iter().filter_map(|text| text.checked().ok());
    programs.map(|it| (it.name.to_string(), it.times_in_words())).filter(|(_, times)| !times.is_empty()).collect()
}

fn lines(
    Shown { status, times, sites, builds, to_upgrade, overdue, outdated, lacking, troubles, .. }: &Shown,
) -> Vec<String> {
    let deployed = |program: &Deployed| format!("{}, since revision {}", program.name, program.revision);
    let mut lines = Vec::new();
    if status.role != Role::Leader {
        lines.push(format!("No leader answers, so nothing can be saved. This is what {} knows:", status.name));
    }
    lines.push(format!("revision  {}", status.revision));
    if status.programs.keys().all(|name| name == "main") {
        lines.push(format!("program   {}", status.program.as_ref().map_or("none yet".to_owned(), deployed)));
        lines.extend(status.shadow.as_ref().map(|shadow| format!("shadow    {}", deployed(shadow))));
    } else {
        for (name, ProgramStatus { in_force, shadow }) in &status.programs {
            lines.extend(in_force.as_ref().map(|it| format!("program   {name}: {}", deployed(it))));
            lines.extend(shadow.as_ref().map(|it| format!("shadow    {name}: {}", deployed(it))));
        }
    }
    for (name, sentences) in times {
        let of = if status.programs.len() > 1 { format!("{name}: ") } else { String::new() };
        lines.extend(sentences.iter().map(|sentence| format!("time      {of}{sentence}")));
    }
    lines.extend(status.overrides.iter().map(|it| format!("OVERRIDE  {}", super::overrides::describe(it))));
    let unlisted = status.override_count.saturating_sub(status.overrides.len());
    lines.extend((unlisted > 0).then(|| format!("OVERRIDE  {unlisted} more, which `poletop overrides` lists")));
    lines.extend(status.overrides_in_doubt.iter().map(|why| format!("IN DOUBT  a stop may not be listed here: {why}")));
    lines.extend(status.keepers.iter().map(|keeper| format!("keeper    {}", seat(keeper))));
    lines.extend(status.compiling.iter().map(|job| format!("compiling {}, since {} s ago", job.what, job.for_s)));
    lines.extend(status.under_way.iter().map(|work| format!("under way {work}")));
    lines.extend(sites.iter().map(|sites| format!("sites     {sites}")));
    lines.extend(builds.iter().map(|build| format!("build     {build}")));
    if !to_upgrade.is_empty() {
        let (count, names) = (to_upgrade.len(), some_of(to_upgrade));
        lines.push(format!("UPGRADE   controllers that speak another protocol than the keepers: {count} ({names})"));
    }
    lines.extend(outdated.iter().map(|outdated| format!("BEHIND    {outdated}")));
    lines.extend(overdue.iter().map(|overdue| format!("OVERDUE   {overdue}")));
    lines.extend(lacking.iter().map(|lacking| format!("LACKING   {lacking}")));
    lines.extend(sites::unread_devices(troubles));
    lines.extend(status.held.iter().map(|Held { device, holder }| match holder.as_str() {
        Held::UNKNOWN => format!("held      {device}, until some gateway accounts for it"),
        _ => format!("held      {device}, until gateway {holder} lets go of it"),
    }));
    lines.extend(status.revoked.iter().map(|controller| format!("revoked   {controller}")));
    lines.extend(status.retired_keys.iter().map(|keys| format!("retired   {keys}")));
    lines.extend(status.revoked_operators.iter().map(|operator| format!("revoked   the operator {operator}")));
    lines.extend(status.commands_in_doubt.iter().map(|command| format!("ALARM     {command}")));
    for alarm in &status.alarms {
        let labels = ["ALARM"].into_iter().chain(std::iter::repeat(""));
        lines.extend(labels.zip(alarm.lines()).map(|(label, line)| format!("{label:10}{line}")));
    }
    lines
}

fn seat(keeper: &SeatStatus) -> String {
    let role = keeper.role.map_or("silent".to_owned(), |role| role.to_string());
    let leaving = if keeper.leaving { ", until its successor answers" } else { "" };
    format!("{} is {role}{leaving}", keeper.name)
}
