//! What a trial's grid says of its gateways, and so how flat its trees are.

use poletop_language::Attachment;
use poletop_scenario::Scenario;

use crate::draws::Draws;
use crate::ranges::has_flat_trees;

/// Call it last, when the scenario has all its grids.
pub fn declare(scenario: &mut Scenario, draws: &mut Draws) {
    match draws.0.u32(..100) {
        _ if scenario.gateways.is_wired => {}
        0..50 if has_flat_trees(scenario.seed) => {}
        // As a grid that says nothing is taken, whatever the truth.
        50..85 if has_flat_trees(scenario.seed) => scenario.declare_gateways(Attachment::Standard),
        _ => scenario.declare_gateways(Attachment::Local),
    }
    scenario.declare_network();
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use poletop_scenario::cells;

    use super::*;
    use crate::Trial;

    #[test]
    fn the_new_seeds_draw_every_attachment_and_the_old_keep_their_trees() {
        let drawn = |seed| cells(&Trial::new(seed).scenario.grid, "controller", [Attachment::COLUMN])[0][0].parse();
        let all = |seeds: std::ops::Range<u64>| BTreeSet::from_iter(seeds.map(|seed| drawn(seed).unwrap()));
        assert_eq!(all(50_000_000..50_000_120), Attachment::ALL.into());
        assert_eq!(all(2_000_000..2_000_020), [Attachment::Local].into());
    }
}
