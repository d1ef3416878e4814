//! Finds which host serves each site, and what its gateways report. One controller's survey serves everyone who is looking.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use poletop_controller::inspect::{Builds, Checkup, InputRanges, Question, Reply, SiteSurvey, Survey};
use poletop_keeper::Bounds;
use poletop_plan::{KeyGeneration, NodeId, SiteId};
use poletop_protocol::report::Report;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::census::Census;
use crate::post::{Inquiry, PATIENCE, Subtotal};
use crate::world::{Atlas, Site, SiteIndex};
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
pub const POLE_BYTES_PER_S: f64 = 8_000.0;
/// Nor does a controller ask more than a hundred gateways a second.
pub const REST_FOR_EACH_GATEWAY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Surveys {
    /// The latest to each controller.
    latest: Mutex<FxHashMap<NodeId, Arc<Inquiry>>>,
    /// The sites that had a holder when they were last looked at.
    held: Mutex<FxHashSet<SiteId>>,
    /// The digest of the form by which each host was last summed.
    forms: Mutex<FxHashMap<NodeId, u32>>,
    rounds: AtomicU32,
}

/// One checkup of every host.
struct Round<'w> {
    number: u32,
    ranges: InputRanges,
    /// Set if their devices are to be summed.
    census: Option<&'w Census>,
}

impl Surveys {
    /// How long to wait for a reply from this controller: not long, if it left its last survey unanswered.
    pub fn patience(&self, controller: NodeId) -> Duration {
        let is_silent = |last: &Arc<Inquiry>| last.reply().is_none() && !last.is_awaited();
        if lock(&self.latest).get(&controller).is_some_and(is_silent) { PATIENCE_WITH_THE_SILENT } else { PATIENCE }
    }
}

/// What the hosts of some sites have said.
pub struct Picture<'w> {
    pub world: &'w Atlas,
    pub overrides: Arc<Bounds>,
    pub sites: Vec<SiteIndex>,
    /// How often it is worth taking again.
    pub refresh: Duration,
    began: Instant,
    /// `None` if the hosts are asked for all their reports.
    round: Option<Round<'w>>,
    inquiries: FxHashMap<NodeId, Arc<Inquiry>>,
}

/// The host that serves most of a site's gateways. If none does, it is the first host that is computing the site.
pub struct Holder<'p> {
    pub controller: NodeId,
    pub survey: &'p SiteSurvey,
}

/// A gateway's report.
#[derive(Clone, Copy)]
pub struct Told<'p> {
    pub report: &'p Report,
    /// The host that brought it, and when that was asked.
    pub through: NodeId,
    pub asked: Instant,
}

impl Inquiry {
    pub fn survey(&self) -> Option<&Survey> {
        if let Reply::Surveyed(survey) = self.reply()? { Some(survey) } else { None }
    }

    fn may_lack_reports(&self) -> bool {
        self.is_a_checkup && self.survey().is_none_or(|survey| survey.sites.iter().any(|site| site.is_well))
    }

    pub fn report(&self, gateway: NodeId) -> Option<Told<'_>> {
        Some(Told {
            report: self.survey()?.reports.get(&gateway)?.as_ref()?,
            through: self.controller,
            asked: self.asked,
        })
    }
}

impl Inspector {
    pub(crate) fn survey<'w>(&self, world: &'w Atlas, sites: impl IntoIterator<Item = SiteIndex>) -> Picture<'w> {
        let sites = Vec::from_iter(sites);
        // They will all be needed, and nothing is awaited yet.
        sites.par_iter().for_each(|&site| _ = world.sites[site].gateways());
        self.take_picture(world, sites, None)
    }

    /// Of every site. It lacks the reports from those that are [vouched for](Picture::vouched_for). With a census, their devices are summed.
    pub(crate) fn check_up<'w>(&self, world: &'w Atlas, census: Option<&'w Census>) -> Picture<'w> {
        let inputs = world
            .program
            .relations
            .iter()
            .filter(|it| it.kind.is_input() && it.columns.iter().any(|it| it.range.is_some()));
        let ranges =
            inputs.map(|input| (input.name.as_str().into(), input.columns[1..].iter().map(|it| it.range).collect()));
        let round =
            Round { number: self.surveys.rounds.fetch_add(1, Ordering::Relaxed), ranges: ranges.collect(), census };
        // Before any host's time begins to run.
        world.expected();
        let picture = self.take_picture(world, Vec::from_iter(0..world.sites.len()), Some(round));
        if let Some(census) = census {
            let summed = picture.subtotals().flat_map(|subtotal| &subtotal.hosts);
            *lock(&self.surveys.forms) =
                summed.filter_map(|host| Some((*host, census.forms.get(host)?.digest))).collect();
        }
        picture
    }

    fn take_picture<'w>(&self, world: &'w Atlas, mut sites: Vec<SiteIndex>, round: Option<Round<'w>>) -> Picture<'w> {
        sites.sort_unstable();
        sites.dedup();
        let refresh = (REFRESH_FOR_EACH_SITE * sites.len() as u32).clamp(FASTEST_REFRESH, SLOWEST_REFRESH);
        let mut unsettled: Vec<&Site> = sites.iter().map(|&site| &world.sites[site]).collect();
        let mut picture = Picture {
            world,
            overrides: lock(&self.overrides).clone(),
            sites,
            refresh,
            began: Instant::now(),
            round,
            inquiries: FxHashMap::default(),
        };
        self.post.wait(world, || {
            unsettled.retain(|site| !self.settle(site, &mut picture));
            unsettled.is_empty()
        });
        let mut held = lock(&self.surveys.held);
        for site in picture.sites.iter().map(|&site| &world.sites[site]) {
            match picture.holder_of(site) {
                Some(_) => held.insert(site.label.site),
                None => held.remove(&site.label.site),
            };
        }
        picture
    }

    /// Asks whoever should be asked by now, and says if there is nothing more to wait for.
    fn settle(&self, site: &Site, picture: &mut Picture) -> bool {
        let Some(&first) = site.label.hosts.first() else { return true };
        // A controller that is no site's first host would otherwise die unseen. Only `wait_for_all` waits for this.
        let own = site.label.site.home();
        if picture.round.as_ref().is_some_and(|round| round.census.is_none()) && site.label.hosts.contains(&own) {
            self.include(own, picture);
        }
        let first = self.include(first, picture);
        if first.is_awaited() && first.asked.elapsed() < HOME_FIRST {
            return false;
        }
        if picture.vouched_for(site).is_some() {
            return true;
        }
        // A standby may hear a gateway that the first host does not.
        let is_whole = || site.gateways().iter().all(|gateway| first.report(gateway.id).is_some());
        if first.reply().is_some() && (!site.has_work() || is_whole() && picture.holder_of(site).is_some()) {
            return true;
        }
        let hosts: Vec<_> = site.label.hosts.iter().map(|&host| self.include(host, picture)).collect();
        if hosts.iter().any(|inquiry| inquiry.is_awaited()) {
            return false;
        }
        // If whoever held it at the last look no longer does, a host that was silent may be back.
        if picture.holder_of(site).is_none() && lock(&self.surveys.held).contains(&site.label.site) {
            hosts.iter().filter(|inquiry| inquiry.reply().is_none()).for_each(|inquiry| self.insist(inquiry, picture));
        }
        !site.label.hosts.iter().any(|host| picture.inquiries[host].is_awaited())
    }

    /// Asks a silent host again, unless it has been given its full time since this look began.
    fn insist(&self, inquiry: &Inquiry, picture: &mut Picture) {
        let is_enough = |inquiry: &Inquiry| inquiry.asked >= picture.began && inquiry.patience() >= PATIENCE;
        if !is_enough(inquiry) {
            let mut surveys = lock(&self.surveys.latest);
            let shared = surveys
                .get(&inquiry.controller)
                .filter(|last| is_enough(last) && last.is_a_checkup == inquiry.is_a_checkup)
                .cloned();
            let again = shared.unwrap_or_else(|| self.ask(inquiry.controller, picture, PATIENCE));
            surveys.insert(inquiry.controller, again.clone());
            picture.inquiries.insert(inquiry.controller, again);
        }
    }

    fn include(&self, controller: NodeId, picture: &mut Picture) -> Arc<Inquiry> {
        if let Some(included) = picture.inquiries.get(&controller) {
            return included.clone();
        }
        // Under a whole period, or a viewer who asks once a period would get each survey twice.
        let period = picture.refresh * 3 / 4;
        let is_depot = picture.world.site_of(controller).is_some_and(|site| site.label.depots.contains(&controller));
        let wants_reports = picture.round.as_ref().is_none_or(|round| round.census.is_some());
        let serves_for = |last: &Inquiry| {
            let Some(survey) = last.survey() else { return last.patience().max(PATIENCE) };
            let on_the_link = Duration::from_secs_f64(last.reply_bytes() as f64 / POLE_BYTES_PER_S);
            let rest = REST_FOR_EACH_GATEWAY * survey.reports.len() as u32;
            period.max(rest).max(if is_depot { Duration::ZERO } else { on_the_link })
        };
        let shared = || {
            let mut surveys = lock(&self.surveys.latest);
            let patience = match surveys.get(&controller) {
                Some(last)
                    if last.asked.elapsed() < serves_for(last) && !(wants_reports && last.may_lack_reports()) =>
                {
                    return last.clone();
                }
                Some(last) if last.reply().is_none() && (!last.is_awaited() || last.patience() < PATIENCE) => {
                    PATIENCE_WITH_THE_SILENT
                }
                _ => PATIENCE,
            };
            let inquiry = self.ask(controller, picture, patience);
            surveys.insert(controller, inquiry.clone());
            inquiry
        };
        let inquiry = shared();
        picture.inquiries.insert(controller, inquiry.clone());
        inquiry
    }

    fn ask(&self, host: NodeId, picture: &Picture, patience: Duration) -> Arc<Inquiry> {
        let Some(round) = &picture.round else { return self.post.ask(host, Question::Survey, patience) };
        let (digest, expected) = picture.world.expected()[&host].clone();
        let mut checkup =
            Checkup { round: round.number, digest, ranges: round.ranges.clone(), groups: Arc::default(), form: None };
        if let Some(form) = round.census.and_then(|census| census.forms.get(&host)) {
            let has_it = lock(&self.surveys.forms).get(&host) == Some(&form.digest);
            checkup.digest ^= form.digest;
            (checkup.groups, checkup.form) = (form.groups.clone(), (!has_it).then(|| form.encoded.clone()));
        }
        self.post.ask_expecting(host, Question::Checkup(checkup), Some(expected), patience)
    }
}

impl Picture<'_> {
    /// What the site's first host has said of it, if that is that all is well.
    pub fn vouched_for(&self, site: &Site) -> Option<&SiteSurvey> {
        self.surveys_by(*site.label.hosts.first()?)?.iter().find(|it| it.site == site.label.site && it.is_well)
    }

    /// Each once. Only a look with a census has any tallies, and it shares none with another look.
    pub fn subtotals(&self) -> impl Iterator<Item = &Arc<Subtotal>> {
        self.inquiries.values().filter_map(|it| it.subtotal.get().filter(|subtotal| subtotal.hosts[0] == it.controller))
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn overlaid_with(mut self, later: Picture) -> Self {
        self.inquiries.extend(later.inquiries);
        self
    }

    /// `None` unless the controller has replied in full.
    pub fn key_generation_of(&self, controller: NodeId) -> Option<KeyGeneration> {
        Some(self.inquiries.get(&controller).filter(|it| !it.is_a_checkup)?.survey()?.key_generation)
    }

    /// `None` if the controller has not replied.
    pub fn surveys_by(&self, controller: NodeId) -> Option<&[SiteSurvey]> {
        Some(&self.inquiries.get(&controller)?.survey()?.sites)
    }

    pub fn speaks_another_protocol(&self, controller: NodeId) -> bool {
        self.inquiries.get(&controller).is_some_and(|it| matches!(it.reply(), Some(Reply::SpeaksAnotherProtocol)))
    }

    pub fn builds_at(&self, controller: NodeId) -> Option<&Builds> {
        self.inquiries.get(&controller)?.builds()
    }

    /// Only the site's own hosts are believed. `None` if the gateway is silent, or none of them has asked it.
    pub fn report(&self, site: SiteIndex, gateway: NodeId) -> Option<Told<'_>> {
        self.report_at(&self.world.sites[site], gateway)
    }

    /// Whether some host has asked the gateway, and none was answered. A host with an old slice may not know of it.
    pub fn is_silent(&self, site: SiteIndex, gateway: NodeId) -> bool {
        self.surveys_at(site).any(|survey| survey.reports.contains_key(&gateway))
            && self.report(site, gateway).is_none()
    }

    /// What those of a site's hosts that have replied have said.
    pub fn surveys_at(&self, site: SiteIndex) -> impl Iterator<Item = &Survey> {
        self.world.sites[site].label.hosts.iter().filter_map(|host| self.inquiries.get(host)?.survey())
    }

    fn report_at(&self, site: &Site, gateway: NodeId) -> Option<Told<'_>> {
        site.label.hosts.iter().find_map(|host| self.inquiries.get(host)?.report(gateway))
    }

    pub fn holder(&self, site: SiteIndex) -> Option<Holder<'_>> {
        self.holder_of(&self.world.sites[site])
    }

    /// `None` too if the gateways name a host that has not replied.
    fn holder_of(&self, site: &Site) -> Option<Holder<'_>> {
        let gateways = if self.vouched_for(site).is_some() { &[] } else { site.gateways() };
        let reports = gateways.iter().filter_map(|gateway| self.report_at(site, gateway.id));
        let servers: Vec<NodeId> = reports.filter_map(|told| told.report.served_by).collect();
        let served = |host: &NodeId| servers.iter().filter(|&server| server == host).count();
        let most = site.label.hosts.iter().map(served).max()?;
        let named = site.label.hosts.iter().filter(|host| served(host) == most);
        // A twin may have been first with the last answer, and have stopped since.
        let have_replied = named.clone().all(|&host| self.surveys_by(host).is_some());
        named.chain(site.label.hosts.iter().filter(|_| have_replied)).find_map(|&controller| {
            let survey = self.surveys_by(controller)?.iter().find(|survey| survey.site == site.label.site)?;
            survey.is_computing.then_some(Holder { controller, survey })
        })
    }

    /// Whether anyone who would have asked the site's gateways has replied.
    pub fn is_heard(&self, site: SiteIndex) -> bool {
        let first = self.world.sites[site].label.hosts.first();
        first.is_some_and(|&first| self.surveys_by(first).is_some()) || self.holder(site).is_some()
    }

    /// Sites with work to do whose gateways nobody could ask.
    pub fn unheard(&self) -> impl Iterator<Item = SiteIndex> {
        self.sites.iter().copied().filter(|&site| self.world.sites[site].has_work() && !self.is_heard(site))
    }

    /// Waits for the controllers that another has answered for.
    pub fn wait_for_all(&self, inspector: &Inspector) {
        inspector.post.wait(self.world, || !self.inquiries.values().any(|inquiry| inquiry.is_awaited()));
    }
}
