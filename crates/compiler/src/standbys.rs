//! Chooses who stands by for each site. It reads the roster alone, so no program or fact moves a standby.

use crate::roster::{Roster, Site};

const STANDBYS: usize = 2;
/// Nobody stands by for more sites than this, unless the area leaves no choice.
const MOST_DUTIES: usize = 4;

/// For each site: its home, then its standbys.
pub fn hosts(roster: &Roster) -> Vec<Vec<Site>> {
    let mut hosts: Vec<Vec<Site>> = (0..roster.controllers.len() as Site).map(|site| vec![site]).collect();
    let mut duties = vec![0; hosts.len()];
    for area in &roster.areas {
        // Threes that stand by for each other need the fewest heartbeats. Neighbours in the file are likely to be
        // neighbours in the street, and to fail together, so the three are as far apart as they can be.
        let kinds: (Vec<Site>, Vec<Site>) = area.iter().partition(|&&site| roster.at(site).is_substation);
        for kind in [kinds.0, kinds.1] {
            let stride = kind.len() / 3;
            for at in 0..stride * 3 {
                hosts[kind[at] as usize].extend([1, 2].map(|turn| kind[(at + turn * stride) % (stride * 3)]));
                duties[kind[at] as usize] = STANDBYS;
            }
        }
        for (at, &site) in area.iter().enumerate() {
            let own = &mut hosts[site as usize];
            while own.len() <= STANDBYS {
                let rank = |&(other_at, &other): &(usize, &Site)| {
                    let (duties, is_substation) = (duties[other as usize], roster.at(other).is_substation);
                    let next_door = !is_substation && at.abs_diff(other_at) == 1;
                    (duties >= MOST_DUTIES, is_substation != roster.at(site).is_substation, next_door, duties)
                };
                let others = area.iter().enumerate().filter(|(_, other)| !own.contains(other));
                let Some((_, &standby)) = others.min_by_key(rank) else { break };
                own.push(standby);
                duties[standby as usize] += 1;
            }
        }
    }
    hosts
}
