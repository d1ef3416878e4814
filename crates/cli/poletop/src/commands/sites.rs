use std::collections::BTreeMap;
use std::process::ExitCode;

use poletop_inspect::api::{self, Site, SiteState, Trouble};
use poletop_language::counted;

use crate::cluster::Cluster;
use crate::columns::{align, some_of};

#[derive(clap::Args)]
pub struct Sites {
    /// Only those with something wrong
    #[arg(long)]
    troubled: bool,
    #[command(flatten)]
    cluster: Cluster,
}

impl Sites {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let mut answer = self.cluster.client()?.sites()?;
        let summary = summary(&answer);
        let is_mixed = builds(&answer).len() > 1;
        answer.sites.retain(|site| !self.troubled || !is_well(site.state) || !troubles(site).is_empty());
        self.cluster.print(&answer, |answer| {
            let header = ["site", "state", "holder", "gateways", "slice", ""].map(str::to_owned).to_vec();
            let mut lines = align([header].into_iter().chain(answer.sites.iter().map(|site| row(site, is_mixed))));
            lines.extend(builds(answer).into_iter().map(|build| format!("build {build}")));
            lines.push(summary);
            lines
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// How many are in each state, naming those that are not well.
pub fn summary(answer: &api::Sites) -> String {
    let mut by_state = BTreeMap::from_iter(answer.omitted.keys().map(|&state| (state, Vec::new())));
    answer.sites.iter().for_each(|site| by_state.entry(site.state).or_default().push(site.name.clone()));
    let part = |(&state, names): (&SiteState, &Vec<String>)| match is_well(state) {
        true => format!("{} {state}", names.len() + answer.omitted.get(&state).unwrap_or(&0)),
        false => format!("{} {state} ({})", names.len(), some_of(names)),
    };
    let failsafes = failsafes(&answer.sites);
    let silent: Vec<String> = answer.sites.iter().flat_map(|site| site.silent_gateways.clone()).collect();
    let silent = (!silent.is_empty()).then(|| format!("; silent gateways: {} ({})", silent.len(), some_of(&silent)));
    let unnamed = answer.sites.iter().filter(|site| !site.home_answers && is_well(site.state));
    let unnamed = Vec::from_iter(unnamed.map(|site| site.name.clone()));
    let standbys =
        (!unnamed.is_empty()).then(|| format!("; silent standbys: {} ({})", unnamed.len(), some_of(&unnamed)));
    let states = by_state.iter().map(part).collect::<Vec<_>>().join(", ");
    let warning = super::watch::warning(&answer.not_current).map(|warning| format!(". {warning}"));
    let unwritten: usize = answer.sites.iter().map(|site| site.unwritten).sum();
    let unwritten = (unwritten > 0).then(|| format!("; setpoints that cannot be written: {unwritten}"));
    format!(
        "{states}{}{}{}; setpoints at fail-safe: {failsafes}{}",
        standbys.unwrap_or_default(),
        silent.unwrap_or_default(),
        unwritten.unwrap_or_default(),
        warning.unwrap_or_default()
    )
}

/// A line for each.
pub fn builds(api::Sites { controller_builds, gateway_builds, .. }: &api::Sites) -> Vec<String> {
    let mut users = BTreeMap::<_, Vec<_>>::new();
    for (counts, kind) in [(controller_builds, "controller"), (gateway_builds, "gateway")] {
        for (build, &count) in counts {
            users.entry(build).or_default().push(counted(count, kind));
        }
    }
    users.into_iter().map(|(build, users)| format!("{build}, on {}", users.join(" and "))).collect()
}

/// The controllers that speak another protocol than the keepers.
pub fn to_upgrade(answer: &api::Sites) -> Vec<String> {
    answer.sites.iter().filter(|site| site.speaks_another_protocol).map(|site| site.name.clone()).collect()
}

fn failsafes(sites: &[Site]) -> String {
    let sum = |of: fn(&Site) -> usize| sites.iter().map(of).sum::<usize>();
    match (sum(|site| site.failsafes), sum(|site| site.presumed)) {
        (all, 0) => all.to_string(),
        (all, presumed) => {
            format!("{all}, of which {presumed} are not heard and only presumed to be, once their leases have ended")
        }
    }
}

/// In words, if there are any.
pub fn outdated_devices(answer: &api::Sites) -> Option<String> {
    let sites = Vec::from_iter(answer.sites.iter().filter(|site| site.outdated_devices > 0));
    let count: usize = sites.iter().map(|site| site.outdated_devices).sum();
    let names = Vec::from_iter(sites.iter().map(|site| site.name.clone()));
    (count > 0).then(|| format!("devices on an older revision: {count}, at {}", some_of(&names)))
}

/// One sentence for each reason why sites still lack a saved revision, or may.
pub fn overdue(answer: &api::Sites) -> Vec<String> {
    let mut by_reason: BTreeMap<&str, Vec<&Site>> = BTreeMap::new();
    for site in &answer.sites {
        site.overdue.iter().for_each(|reason| by_reason.entry(reason).or_default().push(site));
    }
    let sentence = |(reason, sites): (&str, Vec<&Site>)| {
        let revision = sites.iter().map(|site| site.latest_revision).max().unwrap_or_default();
        let names: Vec<String> = sites.iter().map(|site| site.name.clone()).collect();
        let is_not = if sites.iter().all(|it| it.state == SiteState::Unreachable) { "may not be" } else { "is not" };
        format!("after ten seconds, revision {revision} {is_not} in force at {}: {reason}", some_of(&names))
    };
    by_reason.into_iter().map(sentence).collect()
}

/// One line for each reason why devices are not read or do not obey, the worst first.
pub fn unread_devices<'a>(troubles: impl IntoIterator<Item = &'a Trouble>) -> Vec<String> {
    let mut by_reason: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for trouble @ Trouble { table, device, why, too_slow, over_its_limit } in troubles {
        let label = match (too_slow, over_its_limit) {
            (_, true) => "DISOBEYS",
            (true, _) => "TOO SLOW",
            _ if trouble.is_of_a_disk() => "DISK",
            _ if trouble.is_of_a_lacking_part() => "BEHIND",
            _ if trouble.is_of_a_lost_save() => "LOST",
            _ => "unread",
        };
        by_reason.entry((label, why)).or_default().push(format!("{table}/{device}"));
    }
    let line = |((label, why), devices): ((&str, _), Vec<_>)| format!("{label:10}{}: {why}", some_of(&devices));
    by_reason.into_iter().map(line).collect()
}

fn is_well(state: SiteState) -> bool {
    matches!(state, SiteState::Home | SiteState::Idle)
}

/// Builds are named only if the grid has several.
fn row(site: &Site, is_mixed: bool) -> Vec<String> {
    let known = [site.holder.clone(), site.slice_revision.map(|it| it.to_string())];
    let [holder, slice] = known.map(|cell| cell.unwrap_or("-".to_owned()));
    let mut remarks = troubles(site);
    if site.silent_optional_gateways > 0 && site.silent_optional_gateways == site.silent_gateways.len() {
        remarks.push(format!("silent gateways, with only optional inputs: {}", some_of(&site.silent_gateways)));
    }
    if is_mixed {
        remarks.extend(site.build.iter().map(|build| format!("runs {build}")));
        remarks.extend(
            site.gateway_builds.iter().map(|(build, &count)| format!("{} on {build}", counted(count, "gateway"))),
        );
    }
    vec![site.name.clone(), site.state.to_string(), holder, site.gateways.to_string(), slice, remarks.join("; ")]
}

fn troubles(site: &Site) -> Vec<String> {
    let lacks_a_gateway = site.silent_gateways.len() > site.silent_optional_gateways;
    let is_behind = site.slice_revision.is_some_and(|revision| revision < site.latest_revision);
    let missing = site.missing_readings.saturating_sub(site.missing_optional_readings);
    let remarks = [
        (
            !site.home_answers,
            format!(
                "its home {}",
                if site.speaks_another_protocol { "speaks another protocol" } else { "does not answer" }
            ),
        ),
        (is_behind, format!("should have slice {}", site.latest_revision)),
        (site.outdated_devices > 0, format!("devices on an older revision: {}", site.outdated_devices)),
        (!site.silent_neighbours.is_empty(), format!("does not hear {}", some_of(&site.silent_neighbours))),
        (lacks_a_gateway, format!("silent gateways: {}", some_of(&site.silent_gateways))),
        (missing > 0, format!("readings missing: {missing}")),
        (site.unwritten > 0, format!("cannot be written: {}", site.unwritten)),
        (site.failsafes > 0, format!("at fail-safe: {}", failsafes(std::slice::from_ref(site)))),
    ];
    remarks.into_iter().filter_map(|(applies, remark)| applies.then_some(remark)).chain(site.overdue.clone()).collect()
}
