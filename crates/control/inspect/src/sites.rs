//! Which host serves each site, and how it is doing.

use std::collections::BTreeMap;

use poletop_keeper::Snapshot;
use poletop_plan::{Label, NodeId, Revision};
use poletop_protocol::report::Report;
use rayon::prelude::*;

use crate::api::{Site, SiteState, Sites, Source};
use crate::readings::is_missing;
use crate::survey::{Holder, Picture};
use crate::world::{Gateway, SiteIndex};
use crate::{Error, Inspector};

impl Inspector {
    /// With `only_troubled`, the sites of which there is nothing to tell are only counted.
    pub fn sites(&self, snapshot: &Snapshot, only_troubled: bool) -> Result<Sites, Error> {
        let world = self.atlas(snapshot)?;
        let checked = self.check_up(&world, None);
        checked.wait_for_all(self);
        // A host's word that all is well is by its own slice, which may not be the keepers'.
        let has_another_slice = |&site: &SiteIndex| {
            checked.vouched_for(&world.sites[site]).is_some_and(|it| it.revision != world.sites[site].label.revision)
        };
        let surveyed = self.survey(&world, (0..world.sites.len()).filter(has_another_slice));
        let whole = checked.overlaid_with(surveyed);
        let mut sites: Vec<_> = whole.sites.par_iter().map(|&site| describe(&whole, site, snapshot.due)).collect();
        let controller_builds = add_up(sites.iter().filter_map(|site| Some((site.build.as_deref()?, 1))));
        let gateway_builds =
            add_up(sites.iter().flat_map(|site| &site.gateway_builds).map(|(it, &count)| (&**it, count)));
        let mut omitted = BTreeMap::new();
        for site in sites.extract_if(.., |site| only_troubled && site.is_untroubled()) {
            *omitted.entry(site.state).or_default() += 1;
        }
        Ok(Sites {
            not_current: None,
            revision: world.revision.0,
            sites,
            omitted,
            controller_builds,
            gateway_builds,
            refresh_ms: whole.refresh.as_millis() as u32,
        })
    }
}

/// By build. A gateway that a simulated plant runs has none.
fn add_up<'a>(counts: impl Iterator<Item = (&'a str, usize)>) -> BTreeMap<String, usize> {
    let named = counts.filter(|&(build, count)| !build.is_empty() && count > 0);
    itertools::Itertools::into_grouping_map(named)
        .sum()
        .into_iter()
        .map(|(build, all)| (build.to_owned(), all))
        .collect()
}

fn describe(picture: &Picture, index: SiteIndex, due: Revision) -> Site {
    let (world, site, holder) = (picture.world, &picture.world.sites[index], picture.holder(index));
    // A site is at home on its first host, unless its own controller has been revoked.
    let (hosts, namesake) = (&site.label.hosts, site.label.site.home());
    let home = hosts.first().copied().filter(|_| world.is_hub(index) || hosts.contains(&namesake)).unwrap_or(namesake);
    let at_home = picture.surveys_by(home);
    let own = at_home.and_then(|surveys| surveys.iter().find(|survey| survey.site == site.label.site));
    let is_well = picture.vouched_for(site).is_some_and(|it| it.revision == site.label.revision);
    let in_question = if is_well { &[] } else { site.gateways() };
    let count = |is_wanted: fn(Source) -> bool| match is_well {
        true => site.dropped.iter().filter(|(_, setpoint)| is_wanted(setpoint.source)).count(),
        false => picture.count_setpoints(index, is_wanted),
    };
    let gateways = in_question.iter().map(|it| (it, picture.report(index, it.id).map(|told| told.report)));
    let gateways: Vec<_> = gateways.collect();
    let at_host = holder.as_ref().map(|holder| holder.survey).or(own).map(|survey| survey.revision);
    let assigned = gateways.iter().filter_map(|&(gateway, report)| Some((report?.revision, &gateway.name)));
    let behind = assigned.min().filter(|&(revision, _)| Some(revision) < at_host);
    let revision = behind.map(|(revision, _)| revision).or(at_host);
    let outdated =
        |&(gateway, report): &(&Gateway, Option<&Report>)| Some(gateway.outdated_devices(report?, &site.label));
    let outdated_devices = gateways.iter().filter_map(outdated).sum();
    let overdue = match behind.filter(|_| at_host >= Some(site.label.revision)) {
        Some((revision, gateway)) if revision < site.label.revision => {
            Some(format!("its host has the slice, but the gateway {gateway} has not taken its assignment"))
        }
        // Its hosts may only be cut off from the keepers, and go on with an older slice.
        _ if site.label.hosts.iter().all(|&host| picture.surveys_by(host).is_none()) && site.has_work() => {
            Some("none of its hosts answers".to_owned())
        }
        _ if outdated_devices > 0 && revision == Some(site.label.revision) => {
            Some("its gateways have it, but have kept devices on an older plan".to_owned())
        }
        _ => why_overdue(picture, &site.label, at_host),
    };
    let state = match &holder {
        None if at_home.is_none() => SiteState::Unreachable,
        None if !is_well && site.has_work() => SiteState::Unheld,
        _ if revision < Some(site.label.revision) || outdated_devices > 0 => SiteState::Stale,
        Some(holder) if holder.controller != home => SiteState::Rehomed,
        Some(_) => SiteState::Home,
        None => SiteState::Idle,
    };
    let unread = gateways.iter().flat_map(|&(gateway, report)| {
        gateway
            .inputs
            .iter()
            .filter(move |(input, _)| report.is_none_or(|report| is_missing(&world.program, report, input)))
    });
    let silent_gateways = || in_question.iter().filter(|gateway| picture.is_silent(index, gateway.id));
    let unasked =
        gateways.iter().filter(|(it, report)| holder.is_none() && report.is_none() && !picture.is_silent(index, it.id));
    let silent = holder.iter().flat_map(|holder| silent_neighbours(picture, holder));
    let left_out = hosts.first().and_then(|&first| picture.builds_at(first)).filter(|_| is_well);
    let reported = gateways.iter().filter_map(|&(_, report)| Some((&*report?.build, 1)));
    Site {
        build: picture.builds_at(namesake).map(|it| it.controller.to_string()).filter(|it| !it.is_empty()),
        gateway_builds: add_up(reported.chain(left_out.map(|it| (&*it.gateways, site.gateway_count())))),
        speaks_another_protocol: picture.speaks_another_protocol(namesake),
        name: world.name(index),
        state,
        home_answers: match world.is_hub(index) {
            true => state != SiteState::Unreachable,
            false => picture.surveys_by(namesake).is_some(),
        },
        hosts: world.names(&site.label.hosts),
        holder: holder.as_ref().and_then(|holder| world.name_of(holder.controller)),
        epoch: None,
        slice_revision: revision.map(|revision| revision.0),
        latest_revision: site.label.revision.0,
        silent_neighbours: itertools::Itertools::unique(silent).map(|site| world.name(site)).collect(),
        gateways: site.gateway_count(),
        silent_gateways: itertools::sorted(silent_gateways().map(|gateway| gateway.name.to_string())).collect(),
        silent_optional_gateways: silent_gateways().filter(|gateway| gateway.is_optional()).count(),
        unasked_gateways: itertools::sorted(unasked.map(|(gateway, _)| gateway.name.to_string())).collect(),
        missing_readings: unread.clone().count(),
        missing_optional_readings: unread.filter(|&&(_, is_optional)| is_optional).count(),
        troubles: crate::troubles::at_site(picture, index),
        failsafes: count(Source::is_failsafe),
        presumed: count(|source| source == Source::Presumed),
        unwritten: count(|source| source == Source::Unwritten),
        outdated_devices,
        overdue: overdue.filter(|_| site.label.revision <= due),
    }
}

/// Why a site runs `running` and not the slice with this label. `None` if it has that, or none of its hosts answers.
fn why_overdue(picture: &Picture, label: &Label, running: Option<Revision>) -> Option<String> {
    let world = picture.world;
    let answers = |controller: &&NodeId| picture.surveys_by(**controller).is_some();
    let revision_at =
        |host: &NodeId| Some(picture.surveys_by(*host)?.iter().find(|survey| survey.site == label.site)?.revision);
    let running = running.or_else(|| label.hosts.iter().filter_map(revision_at).max());
    if let Some(running) = running.filter(|running| *running >= label.revision) {
        // One that is newer than this keeper's newest may have been saved a moment ago.
        let is_unknown = running > label.revision && running <= world.revision;
        return is_unknown.then(|| format!("it has revision {running}, which this keeper has never saved"));
    }
    label.hosts.iter().find(answers)?;
    // A depot does not say what it stocks, but its own site's slice comes to it by the same way.
    let is_current = |depot: &&NodeId| {
        let own = picture.surveys_by(**depot).into_iter().flatten().find(|survey| survey.site == depot.home_site());
        own.zip(world.site_of(**depot)).is_some_and(|(has, site)| has.revision >= site.label.revision)
    };
    let depots = world.names(&label.depots).join(", ");
    Some(if label.hosts.iter().any(|host| revision_at(host) >= Some(label.revision)) {
        "another of its hosts has the slice, so the link to this one may be too slow".to_owned()
    } else if !label.depots.is_empty() && !label.depots.iter().any(|depot| answers(&depot)) {
        format!("none of the depots that pass it on ({depots}) answers")
    } else if !label.depots.is_empty() && !label.depots.iter().any(|depot| is_current(&depot)) {
        format!("its depots ({depots}) are behind too, so they refuse the keepers' slices or are not sent them")
    } else {
        "none of its hosts has taken the slice: their links are too slow for it, or their logs say why".to_owned()
    })
}

pub fn silent_neighbours(picture: &Picture, holder: &Holder) -> impl Iterator<Item = SiteIndex> {
    holder.survey.silent.iter().filter_map(|&site| picture.world.index_of(site))
}
