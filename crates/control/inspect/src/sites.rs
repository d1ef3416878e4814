//! Who holds each site, and how it is doing.

use poletop_keeper::Snapshot;

use crate::api::{Setpoint, Site, SiteState, Sites, Source};
use crate::survey::{Holder, Picture};
use crate::world::SiteIndex;
use crate::{Error, Inspector};

impl Inspector {
    pub fn sites(&self, snapshot: &Snapshot) -> Result<Sites, Error> {
        let world = self.world(snapshot)?;
        let picture = self.survey(&world, 0..world.sites.len());
        picture.wait_for_all(self);
        let sites = picture.sites.iter().map(|&site| describe(&picture, site)).collect();
        Ok(Sites { revision: world.revision.0, sites, refresh_ms: picture.refresh.as_millis() as u32 })
    }
}

fn describe(picture: &Picture, index: SiteIndex) -> Site {
    let (world, site, holder) = (picture.world, &picture.world.sites[index], picture.holder(index));
    let home = site.label.site.home();
    let at_home = picture.surveys_by(home);
    let own = at_home.and_then(|surveys| surveys.iter().find(|survey| survey.site == site.label.site));
    let revision = holder.as_ref().map(|holder| holder.survey).or(own).map(|survey| survey.revision);
    let state = match &holder {
        None if at_home.is_none() => SiteState::Unreachable,
        None if site.has_work => SiteState::Unheld,
        _ if revision < Some(site.label.revision) => SiteState::Stale,
        Some(holder) if holder.controller != home => SiteState::Rehomed,
        Some(_) => SiteState::Home,
        None => SiteState::Idle,
    };
    let held = holder.as_ref().map(|holder| holder.held);
    let setpoints = held.iter().flat_map(|held| &held.setpoints).flat_map(|output| &output.setpoints);
    let silent = holder.iter().flat_map(|holder| silent_neighbours(picture, holder));
    Site {
        name: world.name(index),
        state,
        home_answers: at_home.is_some(),
        hosts: world.names(&site.label.hosts),
        holder: holder.as_ref().and_then(|holder| world.name_of(holder.controller)),
        epoch: held.map(|held| held.epoch.0),
        slice_revision: revision.map(|revision| revision.0),
        latest_revision: site.label.revision.0,
        silent_neighbours: itertools::Itertools::unique(silent).map(|site| world.name(site)).collect(),
        missing_readings: held.map_or(0, |held| held.missing),
        failsafes: setpoints.filter(|&&(_, in_force)| Setpoint::from(in_force).source != Source::Rule).count(),
    }
}

pub fn silent_neighbours(picture: &Picture, holder: &Holder) -> impl Iterator<Item = SiteIndex> {
    holder.held.silent.iter().filter_map(|&site| picture.world.index_of(site))
}
