//! The pole p1 serves two feeders: f1, whose head is s1a, and f2, whose root is the pole p2.

use poletop_language::Grid;
use poletop_scenario::Fault;

use crate::stage::{CUT, KILL, Stage, example, named, repository};

#[test]
fn a_standby_that_is_cut_off_does_not_count_itself_in_touch_for_hearing_its_own_site() {
    let grid = Grid::load(&repository().join("testbed/sim/tests/sim/shared-pole")).unwrap();
    for seed in 1..=6 {
        let mut stage = Stage::on(grid.clone(), example("probe"), 9.0);
        stage.0.seed = seed;
        let ahead: Vec<_> = stage.hosts("p1").into_iter().take_while(|host| host != "s1a").collect();
        let stage = stage.fault(1.0, KILL, named(&ahead), 2.5).fault(4.8, CUT, named(&["p4"]), 3.0);
        let outcome = stage.fault(4.8, Fault::Partition { one_way: true, devices: false }, named(&["s1a"]), 3.0).play();
        let spells = outcome.spells("f2i4");
        assert!(spells.iter().any(|spell| spell.0 == "s1a"), "seed {seed}: {spells:?}");
        assert!(outcome.slowest_reaction("f2i4", 4.8..) < 1.0, "seed {seed}");
        outcome.assert_no_failsafe();
    }
}
