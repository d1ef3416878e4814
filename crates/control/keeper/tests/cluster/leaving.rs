//! Changes that would leave devices with nothing to write them, or a site with a slice that it cannot be sent.

use std::time::Duration;

use poletop_keeper::{Change, Transfer};
use poletop_plan::{Assignment, DeviceName, Dropped, Revision};

use crate::bench::*;
use crate::operator::*;

/// It sets `tap`, and not `limit`.
const TAPS: &str = "table bus(id; controller) at controller.
    table inverter(id; bus, rated_kw: number) at bus.
    output tap(inverter; step: number) at inverter.
    failsafe tap(I, 0) if inverter(I, _, _).
    tap(I, 1) if inverter(I, _, _).";

fn leaving(change: Change, output: &str, how: &str) -> Change {
    change.leaving([(output.to_owned(), how.to_owned())].into()).shelving_all()
}

/// The fail-safes of one output, in the slices of a revision.
fn failsafes(cluster: &Cluster, revision: u64, output: &str) -> Vec<f64> {
    let parts = cluster.plans[&Revision(revision)].iter().flat_map(|slice| slice.open().unwrap().parts);
    let outputs = parts.flat_map(|part| Vec::from_iter(part.outputs().cloned())).filter(|it| &*it.name == output);
    outputs.map(|it| it.kind.failsafe().unwrap().to_f64()).collect()
}

#[test]
fn no_deploy_rollback_or_promotion_drops_an_output_unless_it_says_how_to_leave_it() {
    let mut cluster = Cluster::of(3);
    let (taps, inverters) = (|| deploy("taps.rules", TAPS), failsafes(&cluster, 1, "limit").len());
    cluster.assert_refuses(taps(), "--leave limit=VALUE");
    cluster.assert_refuses(leaving(taps(), "limit", "rating"), "no such column");
    cluster.assert_refuses(leaving(taps(), "limit", "1). limit(\"f1i0\", 2"), "no such column");
    cluster.assert_refuses(leaving(taps(), "tap", "1"), "drops no output `tap`");
    let held = cluster.save(leaving(taps(), "limit", "-2.5"));
    assert_eq!(failsafes(&cluster, held, "limit"), vec![-2.5; inverters]);

    cluster.assert_refuses(Change::rollback(None), "--leave tap=VALUE");
    let back = cluster.save(leaving(Change::rollback(None), "tap", "unwritten"));
    assert!(failsafes(&cluster, back, "tap").is_empty());
    let dropped: Vec<_> = cluster.read().dropped_outputs().map(|it| (it.name.clone(), it.devices.len())).collect();
    assert_eq!(dropped, [("tap".to_owned(), inverters)]);

    cluster.save(Change::Shadow { program: program("taps.rules", TAPS) });
    cluster.assert_refuses(promote(TAPS), "--leave limit=VALUE");
    let promoted = cluster.save(leaving(promote(TAPS), "limit", "rated_kw"));
    let rated = failsafes(&cluster, promoted, "limit");
    assert!(rated.len() == inverters && rated.iter().sum::<f64>() > failsafes(&cluster, 1, "limit").iter().sum());
}

/// Each dropped output in the slices of a revision: its device, its gateway, and whether that has any duty.
fn dropped(cluster: &Cluster, revision: u64) -> Vec<(String, String, bool)> {
    let assignments = cluster.plans[&Revision(revision)].iter().flat_map(|slice| slice.open().unwrap().assignments());
    let of_one = |it: Assignment| {
        let describe =
            |left: &Dropped| (left.output.device.id.to_string(), it.gateway.to_string(), !it.duties.is_empty());
        Vec::from_iter(it.dropped.iter().map(describe))
    };
    assignments.flat_map(of_one).collect()
}

#[test]
fn a_dropped_output_stays_with_its_devices_gateway_until_the_device_leaves_or_a_program_sets_it_again() {
    const NOTHING: &str = "table bus(id; controller) at controller.";
    let mut cluster = Cluster::of(3);
    let inverters = failsafes(&cluster, 1, "limit").len();
    let busy = cluster.save(leaving(deploy("taps.rules", TAPS), "limit", "unwritten"));
    assert!(dropped(&cluster, busy).len() == inverters && dropped(&cluster, busy).iter().all(|it| it.2));
    let idle = cluster.save(leaving(deploy("none.rules", NOTHING), "tap", "unwritten"));
    assert!(dropped(&cluster, idle).len() == 2 * inverters && dropped(&cluster, idle).iter().all(|it| !it.2));

    let held = "table bus(id; controller) at controller. table inverter(id; bus) at bus.
        output limit(inverter; kw: number) at inverter hold. limit(I, 1) if inverter(I, _).";
    let restored = cluster.save(deploy("held.rules", held));
    let dropped_freely = cluster.save(deploy("none.rules", NOTHING));
    assert_eq!([restored, dropped_freely].map(|it| dropped(&cluster, it).len()), [inverters; 2]);

    let edit = |text: &str| text.replace("f1i1,f1b5,", "f1i1,f1b9,").replace("f1i2,f1b3,", "new,f1b3,");
    let Change::Deploy { grid, .. } = grid_with("inverter", edit) else { unreachable!() };
    let mut moving = deploy("none.rules", NOTHING);
    if let Change::Deploy { grid: own, .. } = &mut moving {
        *own = grid;
    }
    let moved = cluster.save(moving);
    let after = dropped(&cluster, moved);
    assert!(after.contains(&("f1i1".into(), "bus/f1b9".into(), false)), "{after:?}");
    assert!(after.len() == inverters - 1 && after.iter().all(|it| it.0 != "f1i2" && it.0 != "new"));
}

#[test]
fn a_dropped_output_stays_though_its_name_is_dropped_again_at_another_table() {
    const AT_BUSES: &str = "table bus(id; controller) at controller. output limit(bus; kw: number) at bus.
        failsafe limit(B, 0) if bus(B, _). limit(B, 1) if bus(B, _).";
    let mut cluster = Cluster::of(3);
    let inverters = failsafes(&cluster, 1, "limit").len();
    let moved = cluster.save(leaving(deploy("buses.rules", AT_BUSES), "limit", "unwritten"));
    let buses = failsafes(&cluster, moved, "limit").len();
    let both = cluster.save(leaving(deploy("taps.rules", TAPS), "limit", "unwritten"));
    assert_eq!(dropped(&cluster, both).len(), inverters + buses);
    let restored = cluster.save(deploy("both.rules", &format!("{AT_BUSES} {}", TAPS.split_once('\n').unwrap().1)));
    assert_eq!(dropped(&cluster, restored).len(), inverters);
    assert_eq!(Vec::from_iter(cluster.read().dropped_outputs().map(|it| it.table.clone())), ["inverter"]);
}

#[test]
fn an_output_that_a_driver_cannot_write_is_refused_until_it_is_accepted_for_that_device() {
    let mut cluster = Cluster::of(3);
    let with_sunspec = |count: usize| {
        grid_with("inverter", move |text| {
            let cells = ["sunspec"].into_iter().chain(vec!["10.0.0.1:502"; count]).chain(std::iter::repeat(""));
            text.lines().zip(cells).map(|(row, cell)| format!("{row},{cell}\n")).collect()
        })
    };
    cluster.save(with_sunspec(1));
    let both = || deploy("both.rules", &format!("{TAPS} output limit(inverter; kw: number) at inverter hold."));
    cluster.assert_refuses(both(), "cannot write `tap`");
    cluster.save(leaving(both(), "tap", "unwritten"));
    cluster.save(both());
    cluster.assert_refuses(with_sunspec(2), "the driver of 1 device,");
}

#[test]
fn a_deploy_whose_slice_no_pole_could_be_sent_is_refused_even_if_it_insists() {
    let mut cluster = Cluster::of(3);
    // A view's key goes into the slice as it is, and random text does not compress.
    let mut random = fastrand::Rng::with_seed(1);
    let mut id = || (0..1_000).map(|_| random.alphanumeric()).collect::<String>();
    // They are behind many gateways, since one gateway's assignment has a lower limit.
    let notes: String = (0..6_000).map(|nth| format!("{},f1b1,g{}\n", id(), nth % 60)).collect();
    cluster.save(grid_with("note", |_| format!("id,bus,gateway\n{notes}")));
    let noted = "table note(id; bus) at bus. output shown(note; pu: number) at note hold.
        shown(N, 1) if note(N, _).";
    cluster.assert_refuses(deploy("big.rules", &format!("{CURTAIL}{noted}")).insisting(true), "too large to deliver");
    cluster.save(put("exempt inverter=f1i0"));
}

#[test]
fn a_revision_is_due_at_every_site_ten_seconds_after_it_was_saved() {
    let mut cluster = Cluster::of(3);
    let saved = Revision(cluster.save(put("exempt inverter=f1i0")));
    cluster.run_for(Duration::from_secs(8));
    assert!(cluster.read().due < saved);
    cluster.run_for(Duration::from_secs(3));
    assert_eq!(cluster.read().due, saved);
}

#[test]
fn an_output_that_is_dropped_during_a_stop_is_at_its_failsafe_after_the_lift_and_the_inspector_is_told_of_the_stop() {
    let mut cluster = Cluster::of(3);
    let (mut ours, mut theirs) = (Transfer::default(), Transfer::default());
    let inverter = DeviceName { table: "inverter".into(), id: "any".into() };
    let mut is_stopped = |cluster: &mut Cluster| {
        let snapshot = theirs.unpack_snapshot(&ours.pack_snapshot(&cluster.read())).unwrap();
        !snapshot.overrides.overrides_of(&inverter, "limit", None).is_empty()
    };
    cluster.save(Change::Stop { reason: "an order".into() });
    assert!(is_stopped(&mut cluster) && is_stopped(&mut cluster));
    cluster.save(leaving(deploy("taps.rules", TAPS), "limit", "unwritten"));
    cluster.save(Change::lift("stop", false));
    assert!(!is_stopped(&mut cluster));
    let left = cluster.read().dropped_outputs().next().unwrap().clone();
    assert!(left.devices.iter().all(|device| device.failsafe.to_f64() == 1.5));
}
