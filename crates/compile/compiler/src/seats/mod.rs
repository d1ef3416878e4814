//! Chooses each gateway's *seat*: the site that aggregates it.
//!
//! A gateway that is wired to its controller is seated there. Those with links of their own are as near to one controller
//! as to another, so all of a feeder's share one seat, and a rule over the feeder needs one level. A feeder that is too large for
//! its area's boards is cut into runs of neighbours.
//!
//! This reads the grid alone, so no program moves a gateway, and one area's seats depend on no other's.

mod census;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{Attachment, CONTROLLER, Diagnostic, Gateways, Grid, Model, Program, RelationId};
use poletop_plan::NodeId;

use self::census::Gateway;
pub use self::census::{PLAN_COLUMN, attachment_in, has_gateways};
use crate::SharedMap;
use crate::cost::constants::{POLE_BYTES_PER_S, SITE_BYTES_PER_S};
use crate::cost::duty::Duty;
use crate::site_list::{Site, SiteList};
use crate::standbys::HOSTS;

#[derive(Clone, Debug, Default)]
pub struct Seats {
    by_gateway: SharedMap<String, Seat>,
    /// By site.
    pub duties: imbl::Vector<Duty>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Seat {
    home: Site,
    site: Site,
    attachment: Attachment,
    plan_mb: Option<f64>,
}

impl Seats {
    pub fn choose(grid: &Grid, site_list: &SiteList) -> Result<Seats, Diagnostic> {
        let mut seats = Seats { duties: vec![Duty::default(); site_list.controllers.len()].into(), ..Seats::default() };
        let mut feeders = BTreeMap::<(usize, &str), Vec<Gateway>>::new();
        for gateway in census::gateways(grid, site_list)? {
            if gateway.attachment.has_own_link() && !gateway.is_divided {
                feeders.entry((site_list.at(gateway.home).area, gateway.feeder)).or_default().push(gateway);
            } else {
                seats.add(&gateway, gateway.home);
            }
        }
        let mut runs = Vec::from_iter(feeders.values_mut().flat_map(|gateways| runs(gateways, site_list)));
        runs.sort_by_key(|run| Reverse(run.len()));
        for run in runs {
            let site = seats.site_for(run, site_list);
            run.iter().for_each(|gateway| seats.add(gateway, site));
        }
        Ok(seats)
    }

    fn add(&mut self, &Gateway { ref name, home, attachment, plan_mb, .. }: &Gateway, site: Site) {
        self.by_gateway.insert(name.clone(), Seat { home, site, attachment, plan_mb });
        self.duties[site as usize].add(attachment);
    }

    /// One of the run's own controllers if it can be, and a pole rather than a substation's. Among those it is the home of
    /// the gateway whose name has the least hash, so one more bus moves a run of n gateways only once in n times.
    fn site_for(&self, run: &[Gateway], site_list: &SiteList) -> Site {
        let mut own = Vec::from_iter(run);
        own.sort_by_cached_key(|gateway| (site_list.at(gateway.home).is_substation, NodeId::of(&gateway.name)));
        let others = site_list.areas[site_list.at(run[0].home).area].iter().rev().copied();
        let others = others.filter(|&site| !self.duties[site as usize].is_all_wired());
        let (added, candidates) = (duty_of(run), own.iter().map(|it| it.home).chain(others));
        let shortfall = |&site: &Site| {
            let duty = &self.duties[site as usize];
            // Any other site can be given a stronger first host than its home.
            let rank_of_home = if duty.is_tied_to_home() { 0 } else { HOSTS - 1 };
            let rooms = [
                (rank_of_home, site_list.at(site).bearable_bytes_per_s()),
                (0, POLE_BYTES_PER_S.max(added.bytes_per_s(0))),
            ];
            rooms.map(|(rank, room)| (duty.bytes_per_s(rank) + added.bytes_per_s(rank) - room).max(0.0) as u64)
        };
        candidates.min_by_key(shortfall).expect("a run has a gateway")
    }

    /// The site that has a row's readings, setpoints and views, given `home`, the controller that the program puts it at.
    /// A row whose gateway has no seat of its own goes with the row that it is `at`.
    pub fn site_of(&self, (program, model, names): Naming, table: RelationId, id: &str, home: Site) -> Site {
        for (table, id) in model.chain(program, table, id).take_while(|&(table, _)| table != CONTROLLER) {
            let table = &program.relations[table].name;
            match self.by_gateway.get(&names.name(table, id)) {
                Some(seat) if seat.home == home => return seat.site,
                None if !names.is_named(table, id) => {}
                // The gateway's other rows may lead to other feeders, and it must have one site.
                _ => break,
            }
        }
        home
    }

    pub fn of_gateway(&self, name: &str) -> Option<Site> {
        self.by_gateway.get(name).map(|seat| seat.site)
    }

    pub fn attachment_of(&self, gateway: &str) -> Option<Attachment> {
        self.by_gateway.get(gateway).map(|seat| seat.attachment)
    }

    pub fn plan_mb_of(&self, gateway: &str) -> Option<f64> {
        self.by_gateway.get(gateway)?.plan_mb
    }

    /// Takes the gateways of some areas, which were read alone, in place of those that they had. `sites` gives their numbers here.
    pub fn replace(&mut self, before: &Seats, after: &Seats, sites: &[Site]) {
        for name in before.by_gateway.keys() {
            self.by_gateway.remove(name);
        }
        for (name, seat) in &after.by_gateway {
            let [home, site] = [seat.home, seat.site].map(|site| sites[site as usize]);
            self.by_gateway.insert(name.clone(), Seat { home, site, ..*seat });
        }
    }

    /// Each site that a gateway may have left, though no row that a program reads has changed. One that has only now been
    /// given a seat was at its home, or went with a row that is there.
    pub fn sites_left_since(&self, earlier: &Seats) -> BTreeSet<Site> {
        let is_new = |(name, _): &(&String, &Seat)| !earlier.by_gateway.contains_key(*name);
        let homes: BTreeSet<Site> = self.by_gateway.iter().filter(is_new).map(|(_, seat)| seat.home).collect();
        let is_touched =
            |(name, seat): &(&String, &Seat)| self.by_gateway.get(*name) != Some(seat) || homes.contains(&seat.home);
        earlier.by_gateway.iter().filter(is_touched).map(|(_, seat)| seat.site).chain(homes.iter().copied()).collect()
    }
}

/// What it takes to find the gateway of a row.
pub type Naming<'a> = (&'a Program, &'a Model, &'a Gateways<'a>);

fn duty_of(gateways: &[Gateway]) -> Duty {
    let mut duty = Duty::default();
    gateways.iter().for_each(|gateway| duty.add(gateway.attachment));
    duty
}

/// Cuts one feeder's gateways into as few equal runs as two of their area's boards could each bear. A pole's buses are
/// neighbours, and so are poles that follow each other in the file, so a sweep along the feeder seldom leaves a run.
fn runs<'a, 'g>(gateways: &'a mut [Gateway<'g>], site_list: &SiteList) -> std::slice::Chunks<'a, Gateway<'g>> {
    let area = &site_list.areas[site_list.at(gateways[0].home).area];
    let duty = duty_of(gateways);
    let (bytes_per_s, packets_per_s) = (duty.bytes_per_s(0), duty.packets_per_s(0));
    // On a slower link, a second level costs fail-safes. So only what a board really cannot do is a reason for one.
    let is_slow = gateways.iter().any(|gateway| gateway.attachment > Attachment::Standard);
    let sites_needed = |&site: &Site| match site_list.at(site) {
        host if is_slow => (bytes_per_s / host.usable_bytes_per_s()).max(packets_per_s / host.bearable_packets_per_s()),
        host => bytes_per_s / host.bearable_bytes_per_s().min(SITE_BYTES_PER_S),
    };
    let mut counts = Vec::from_iter(area.iter().map(sites_needed));
    counts.sort_by(f64::total_cmp);
    let count = (counts[1.min(counts.len() - 1)].ceil() as usize).clamp(1, area.len());
    // They come in order of name, and this puts `b9` before `b10`.
    gateways.sort_by_key(|gateway| (gateway.home, gateway.name.len()));
    gateways.chunks(gateways.len().div_ceil(count))
}
