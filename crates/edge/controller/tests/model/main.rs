//! Site ownership and the device link, checked in every state within small bounds. `--nocapture` counts the states.

mod gateway;
mod site;
mod steps;

use stateright::{Checker, HasDiscoveries, Model};
use steps::{Budget, IN_ORDER, NO_DUPLICATE, ONE_WRITER, Ownership, SETTLES};

/// Many setpoints; a restart or a broken connection; a third host; and two connections.
const BOUNDS: [[u8; 5]; 4] = [[2, 1, 3, 3, 0], [2, 1, 2, 3, 1], [3, 1, 2, 2, 0], [2, 2, 2, 2, 1]];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flaw {
    /// A displaced holder is told, but its channel stays open.
    NoFence,
    WritesBeforeTheClaimIsAnswered,
    VersionRestarts,
    ActuatesAgain,
    /// The gateway once did this.
    LateWriteLeavesTheLease,
    LateWriteIsForgotten,
    NeverYields,
}

/// The numbers of hosts, devices, bids, setpoints and faults.
fn bounded([hosts, devices, bids, setpoints, faults]: [u8; 5]) -> Ownership {
    Ownership { hosts: hosts.into(), devices: devices.into(), budget: Budget { bids, setpoints, faults }, flaw: None }
}

/// `SITE_MODEL=3,1,3,2,1` checks other bounds, which can take minutes.
#[test]
fn one_writer_in_order_and_never_twice() {
    let chosen = |text: String| {
        vec![text.split(',').map(|bound| bound.parse().unwrap()).collect::<Vec<u8>>().try_into().unwrap()]
    };
    for bounds in std::env::var("SITE_MODEL").map_or(BOUNDS.into(), chosen) {
        let checker = bounded(bounds).checker().threads(2).spawn_dfs().join();
        println!("{bounds:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_flaw_breaks_its_property() {
    let flaws = [
        (Flaw::NoFence, ONE_WRITER),
        (Flaw::WritesBeforeTheClaimIsAnswered, IN_ORDER),
        (Flaw::VersionRestarts, IN_ORDER),
        (Flaw::ActuatesAgain, NO_DUPLICATE),
        (Flaw::LateWriteLeavesTheLease, NO_DUPLICATE),
        (Flaw::LateWriteIsForgotten, IN_ORDER),
        (Flaw::NeverYields, SETTLES),
    ];
    for (flaw, property) in flaws {
        let model = Ownership { flaw: Some(flaw), ..bounded([2, 1, 2, 3, 0]) };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        println!("{flaw:?}: {:?}", checker.assert_any_discovery(property).into_actions());
    }
}
