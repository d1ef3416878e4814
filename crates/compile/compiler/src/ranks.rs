//! Orders the hosts of each site that aggregates gateways with links of their own, so that no board is asked too much.
//!
//! Such a site need not be computed by its home. A small one usually is, and a large one goes to a substation. Each board
//! is budgeted over all that it hosts, at any rank. Hosts are in a slice's label and not in its parts, so a new order is no new plan.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::by_site::BySite;
use crate::cost::boards::LinkModel;
use crate::cost::constants::{PLANNED_BYTES_PER_S, POLE_BYTES_PER_S};
use crate::cost::duty::Duty;
use crate::site_list::{Site, SiteList};
use crate::standbys::HOSTS;

/// `hosts` is by site, and has those that fail apart.
pub fn order(site_list: &SiteList, area: &[Site], hosts: &mut BySite<Vec<Site>>) {
    let duty = |site: Site| &site_list.seats.duties[site as usize];
    let is_free = |&site: &Site| duty(site).has_own_links() && !duty(site).is_tied_to_home();
    let mut ranking = Ranking { site_list, loads: area.iter().map(|&board| (board, 0.0)).collect() };
    for site in area {
        for (rank, &host) in hosts[*site as usize].iter().enumerate() {
            ranking.charge(host, duty(*site).bytes_per_s(if is_free(site) { HOSTS - 1 } else { rank }));
        }
    }
    let mut free = Vec::from_iter(area.iter().copied().filter(is_free));
    free.sort_by_key(|&site| Reverse(duty(site).bytes_per_s(0) as u64));
    for site in free {
        hosts[site as usize] = ranking.choose(duty(site), &hosts[site as usize]);
    }
}

struct Ranking<'a> {
    site_list: &'a SiteList,
    /// The bytes a second of each board of the area. A site that is yet to be ordered counts as if each host were its last.
    loads: BTreeMap<Site, f64>,
}

impl Ranking<'_> {
    fn charge(&mut self, board: Site, bytes_per_s: f64) {
        *self.loads.get_mut(&board).expect("a site's hosts are in its area") += bytes_per_s;
    }

    fn choose(&mut self, duty: &Duty, usual: &[Site]) -> Vec<Site> {
        usual.iter().for_each(|&host| self.charge(host, -duty.bytes_per_s(HOSTS - 1)));
        let mut chosen = Vec::new();
        for rank in 0..usual.len() {
            let free = self.loads.keys().copied().filter(|board| !chosen.contains(board));
            let host = free.min_by_key(|&board| self.drawbacks(board, duty, usual, &chosen)).expect("one is left");
            self.charge(host, duty.bytes_per_s(rank));
            chosen.push(host);
        }
        chosen
    }

    /// Of having this board as the next host, the gravest first.
    fn drawbacks(&self, board: Site, duty: &Duty, usual: &[Site], chosen: &[Site]) -> impl Ord + use<> {
        let (controller, rank) = (self.site_list.at(board), chosen.len());
        let (bearable, as_first) = (controller.bearable_bytes_per_s(), duty.bytes_per_s(0));
        let load = self.loads[&board] + duty.bytes_per_s(rank);
        // The home must be a host, since its own slice tells it which others to keep. And one host must be of the other kind.
        let (home, so_far) = (usual[0], || chosen.iter().copied().chain([board]));
        let is_like_home = |host| self.site_list.at(host).is_substation == self.site_list.at(home).is_substation;
        let lacking = usize::from(so_far().all(|host| host != home)) + usize::from(so_far().all(is_like_home));
        let left_out = (rank + 1 + lacking).saturating_sub(usual.len());
        let drops_home = rank + 1 == usual.len() && so_far().all(|host| host != home);
        // In millionths of what it can bear. A few bytes too many matter less to a substation than to a pole.
        let overload = ((load / bearable - 1.0).max(0.0) * 1e6) as u64;
        let cannot_take_over = rank == 1 && as_first > bearable;
        let place = usual.iter().position(|&host| host == board);
        let delay_ms = controller.board.link(LinkModel::STANDARD).delay_ms as u64;
        let over_budget = (load - PLANNED_BYTES_PER_S).max(0.0) as u64;
        let is_too_small = as_first > bearable || !controller.is_substation && as_first > POLE_BYTES_PER_S;
        (drops_home, left_out, overload, cannot_take_over, place.is_none(), delay_ms, over_budget, is_too_small, place)
    }
}
