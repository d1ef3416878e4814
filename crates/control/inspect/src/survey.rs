//! Finding each site's holder and what it has. One controller's survey serves everyone who is looking.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use poletop_controller::inspect::{Held, Question, Reply, SiteSurvey};
use poletop_plan::ControllerId;

use crate::post::{Inquiry, PATIENCE};
use crate::world::{Site, SiteIndex, World};
use crate::{Inspector, lock};

/// So that a dead board does not hold up every look at its feeder.
const PATIENCE_WITH_THE_SILENT: Duration = Duration::from_millis(500);
/// A site's standbys are asked too if its home has not replied by now.
const HOME_FIRST: Duration = Duration::from_millis(300);
/// Looking costs a keeper at most about a thousand surveys a second, and a controller five.
const REFRESH_FOR_EACH_SITE: Duration = Duration::from_millis(1);
const FASTEST_REFRESH: Duration = Duration::from_millis(200);
const SLOWEST_REFRESH: Duration = Duration::from_secs(2);
/// A quarter of a pole's link on poor LTE. A pole with many devices is asked less often, so that frames keep the rest.
const POLE_BYTES_PER_S: f64 = 8_000.0;

/// The latest to each controller.
#[derive(Default)]
pub struct Surveys(Mutex<BTreeMap<ControllerId, Arc<Inquiry>>>);

/// What the hosts of some sites have said.
pub struct Picture<'w> {
    pub world: &'w World,
    pub sites: Vec<SiteIndex>,
    /// How often it is worth taking again.
    pub refresh: Duration,
    inquiries: BTreeMap<ControllerId, Arc<Inquiry>>,
}

pub struct Holder<'p> {
    pub controller: ControllerId,
    pub asked: Instant,
    pub survey: &'p SiteSurvey,
    pub held: &'p Held,
}

impl Inspector {
    pub(crate) fn survey<'w>(&self, world: &'w World, sites: impl IntoIterator<Item = SiteIndex>) -> Picture<'w> {
        let mut sites = Vec::from_iter(sites);
        sites.sort_unstable();
        sites.dedup();
        let refresh = (REFRESH_FOR_EACH_SITE * sites.len() as u32).clamp(FASTEST_REFRESH, SLOWEST_REFRESH);
        let mut unsettled: Vec<&Site> = sites.iter().map(|&site| &world.sites[site]).collect();
        let mut picture = Picture { world, sites, refresh, inquiries: BTreeMap::new() };
        self.post.wait(world, || {
            unsettled.retain(|site| !self.settle(site, &mut picture));
            unsettled.is_empty()
        });
        picture
    }

    /// Asks whoever should be asked by now, and says if there is nothing more to wait for.
    fn settle(&self, site: &Site, picture: &mut Picture) -> bool {
        let Some(&first) = site.label.hosts.first() else { return true };
        let first = self.include(first, picture);
        if first.is_awaited() && first.asked.elapsed() < HOME_FIRST {
            return false;
        }
        if picture.holder_of(site).is_some() || !site.has_work && first.reply().is_some() {
            return true;
        }
        let hosts: Vec<_> = site.label.hosts.iter().map(|&host| self.include(host, picture)).collect();
        !hosts.iter().any(|inquiry| inquiry.is_awaited())
    }

    fn include(&self, controller: ControllerId, picture: &mut Picture) -> Arc<Inquiry> {
        // Under a whole period, or a viewer who asks once a period would get each survey twice.
        let period = picture.refresh * 3 / 4;
        let is_depot = picture.world.site_of(controller).is_some_and(|site| site.label.depots.contains(&controller));
        let serves_for = |last: &Inquiry| match last.reply() {
            None => PATIENCE,
            Some(_) if is_depot => period,
            Some(_) => period.max(Duration::from_secs_f64(last.reply_bytes() as f64 / POLE_BYTES_PER_S)),
        };
        let shared = || {
            let mut surveys = lock(&self.surveys.0);
            let patience = match surveys.get(&controller) {
                Some(last) if last.asked.elapsed() < serves_for(last) => return last.clone(),
                Some(last) if last.reply().is_none() => PATIENCE_WITH_THE_SILENT,
                _ => PATIENCE,
            };
            let inquiry = self.post.ask(controller, Question::Survey, patience);
            surveys.insert(controller, inquiry.clone());
            inquiry
        };
        picture.inquiries.entry(controller).or_insert_with(shared).clone()
    }
}

impl Picture<'_> {
    /// `None` if the controller has not replied.
    pub fn surveys_by(&self, controller: ControllerId) -> Option<&[SiteSurvey]> {
        match self.inquiries.get(&controller)?.reply()? {
            Reply::Surveyed(surveys) => Some(surveys),
            _ => None,
        }
    }

    pub fn holder(&self, site: SiteIndex) -> Option<Holder<'_>> {
        self.holder_of(&self.world.sites[site])
    }

    /// Only a site's own hosts are believed. Of two that claim it, the one with the higher epoch has the devices.
    fn holder_of(&self, site: &Site) -> Option<Holder<'_>> {
        let claims = site.label.hosts.iter().filter_map(|&controller| {
            let survey = self.surveys_by(controller)?.iter().find(|survey| survey.site == site.label.site)?;
            Some(Holder { controller, asked: self.inquiries[&controller].asked, survey, held: survey.held.as_ref()? })
        });
        claims.max_by_key(|holder| holder.held.epoch)
    }

    /// Sites with work to do and no holder that has replied.
    pub fn unheard(&self) -> impl Iterator<Item = SiteIndex> {
        self.sites.iter().copied().filter(|&site| self.world.sites[site].has_work && self.holder(site).is_none())
    }

    /// Waits for the homes that a standby has answered for.
    pub fn wait_for_all(&self, inspector: &Inspector) {
        inspector.post.wait(self.world, || !self.inquiries.values().any(|inquiry| inquiry.is_awaited()));
    }
}
