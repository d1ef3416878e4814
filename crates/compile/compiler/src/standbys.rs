//! Chooses who stands by for each site. It reads the grid alone, so no program or fact moves a standby.
//! Only the reserve of a hub depends on who the keepers are.
//!
//! A storm takes a run of poles, or all of them, and a fire takes a substation. So the first standby is of the site's
//! own kind, and can carry its traffic, and the second is of the other kind.
//!
//! Three failures can still take a pole, its partner and its feeder head. So a pole has a last host, the *reserve*: the
//! first standby of that feeder head, which is then computing the feeder head's site too. A substation controller's
//! reserve is a third one, or else a second pole.

use std::borrow::Cow;
use std::collections::BTreeSet;

use crate::by_site::BySite;
use crate::ranks;
use crate::site_list::{Site, SiteList};
use crate::tree::{Position, Tree};

const STANDBYS: usize = 2;
/// With the home and the reserve.
pub const HOSTS: usize = STANDBYS + 2;
/// A standby may have to compute all its sites at once. Past this many, the poles of one head have a second pole in its place.
const MOST_DUTIES: usize = 64;

/// The hosts of every node of some areas' trees, if none is revoked.
pub struct Hosting<'a> {
    site_list: &'a SiteList,
    areas: &'a BTreeSet<usize>,
    of_sites: BySite<Vec<Site>>,
}

impl<'a> Hosting<'a> {
    pub fn new(site_list: &'a SiteList, areas: &'a BTreeSet<usize>) -> Self {
        Hosting { site_list, areas, of_sites: hosts(site_list, areas) }
    }

    pub fn of(&self, tree: &Tree, node: Position) -> Cow<'_, [Site]> {
        let site = tree.sites[node];
        if !tree.is_hub[node] {
            return self.of_sites[site as usize][..].into();
        }
        // Twins outside these areas are left out, so that no other district's costs depend on them.
        let is_reached = |&host: &Site| self.areas.contains(&self.site_list.at(host).area);
        hub_hosts(self.site_list, site).into_iter().filter(is_reached).collect()
    }
}

/// For each site of these areas: its home, its standbys and any reserve, in the order that `ranks` gives them.
pub fn hosts(site_list: &SiteList, areas: &BTreeSet<usize>) -> BySite<Vec<Site>> {
    let mut hosts = BySite::new(site_list, areas, |site| vec![site]);
    let mut duties = BySite::new(site_list, areas, |_| 0);
    for area in areas.iter().map(|&area| &site_list.areas[area]) {
        let (substations, poles): (Vec<Site>, Vec<Site>) =
            area.iter().partition(|&&site| site_list.at(site).is_substation);
        for (kind, other_kind) in [(&substations, &poles), (&poles, &substations)] {
            for (at, &site) in kind.iter().enumerate() {
                let own = &mut hosts[site as usize];
                own.extend(partner(at, kind.len()).map(|partner| kind[partner]));
                // A pole's frames go to its feeder's head, so the two already have a session.
                let feeder_head = site_list.at(site).feeder_head.filter(|feeder_head| other_kind.contains(feeder_head));
                let is_crowded_out = feeder_head.is_some_and(|feeder_head| duties[feeder_head as usize] >= MOST_DUTIES);
                // Away from both the pole and its partner.
                own.extend(if is_crowded_out { Some(kind[(at + kind.len() / 4) % kind.len()]) } else { feeder_head });
                own[1..].iter().for_each(|&standby| duties[standby as usize] += 1);
                while own.len() <= STANDBYS {
                    let free = |from: &[Site]| {
                        from.iter().copied().filter(|it| !own.contains(it)).min_by_key(|&it| duties[it as usize])
                    };
                    let Some(standby) = free(other_kind).or_else(|| free(kind)) else { break };
                    own.push(standby);
                    duties[standby as usize] += 1;
                }
            }
        }
        for &pole in &poles {
            let own = &hosts[pole as usize];
            let reserve = own.get(STANDBYS).and_then(|&last| hosts[last as usize].get(1)).copied();
            let reserve = reserve.filter(|reserve| substations.contains(reserve) && !own.contains(reserve));
            hosts[pole as usize].extend(reserve);
        }
        for &substation in &substations {
            let own = &hosts[substation as usize];
            let reserve = substations.iter().copied().find(|other| !own.contains(other));
            let far_pole = || own.iter().filter_map(|&host| hosts[host as usize].get(1)).find(|it| !own.contains(it));
            let reserve = reserve.or_else(|| far_pole().copied());
            hosts[substation as usize].extend(reserve);
        }
        ranks::order(site_list, area, &mut hosts);
    }
    // A pole's partner is the first to go, since its link is likely to be as narrow.
    for (site, own) in hosts.iter_mut() {
        own.drain(1..own.len().saturating_sub(site_list.most_twins(site)).max(1));
    }
    hosts
}

/// The hosts of the hub whose first host is given. They are in different areas, far apart in the file, as far as the grid
/// has areas.
pub fn hub_hosts(site_list: &SiteList, first: Site) -> Vec<Site> {
    let (own, count) = (site_list.at(first).area, site_list.areas.len());
    let stride = (count / HOSTS).max(1);
    let mut hosts = vec![first];
    for turn in 1..=2 * HOSTS {
        let free = site_list.hub_hosts((own + turn * stride) % count).filter(|host| !hosts.contains(host)).last();
        hosts.extend(free.filter(|_| hosts.len() < HOSTS));
    }
    hosts
}

/// Control must outlast the loss of every keeper. So a hub whose hosts are all keepers has as its last a reserve that is none, if
/// any is trusted. That is a depot if it can be, since whoever hosts a hub can sway the whole scope. Otherwise it is the
/// controller with the fewest other sites, and its own depots, which are all keepers, make good any slice that it misses.
pub fn hub_reserve(site_list: &SiteList, hosts: &[Vec<Site>], may_serve: impl Fn(&Site) -> bool) -> Option<Site> {
    let mut duties = vec![0; site_list.controllers.len()];
    hosts.iter().flatten().for_each(|&host| duties[host as usize] += 1);
    let rank = |&site: &Site| {
        let controller = site_list.at(site);
        let is_depot = site_list.hub_hosts(controller.area).any(|depot| depot == site);
        (!is_depot, !controller.is_substation, duties[site as usize])
    };
    (0..site_list.controllers.len() as Site).filter(may_serve).min_by_key(rank)
}

/// Pairs stand by for each other. Neighbours in the file are likely to be
/// neighbours in the street, and to fail together, so the two are as far apart as they can be.
fn partner(at: usize, count: usize) -> Option<usize> {
    let half = count / 2;
    (half > 0).then(|| if at < half { at + half } else { at - half })
}
