//! Looking at real controllers and gateways. The commands on top of this are tested on real processes.

mod areas;
mod rig;

use std::fmt::Debug;
use std::sync::Arc;
use std::time::{Duration, Instant};

use poletop_controller::inspect::Question;
use poletop_plan::directive::Subject;
use poletop_plan::overrides::{Allowed, Cover, Override, Piece, Reach};
use poletop_plan::{DeviceName, NodeId};
use rig::Village;

use crate::api::{Account, Cell, CommandKind, Reason, Site, SiteState, Source};

const LIMIT: &str = "output limit(inverter; kw: number) at inverter. failsafe limit(I, 1) if inverter(I, _, _).";
const REQUIRED: &str = "input voltage(bus; pu: number) at bus.";
const OPTIONAL: &str = "input voltage(bus; pu: number) at bus optional.";
const FEEDER_SUM: &str = "total(F, sum V) if voltage(B, V), bus(B, F, _).
    limit(I, T) if inverter(I, B, _), bus(B, F, _), total(F, T).";

#[track_caller]
fn until<T: Debug>(look: impl Fn() -> T, is_wanted: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + Duration::from_secs(30);
    loop {
        let seen = look();
        if is_wanted(&seen) {
            return seen;
        }
        assert!(Instant::now() < deadline, "it is still {seen:#?}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

impl Village {
    /// Any disagreement with the reference, on the way too, fails the test.
    #[track_caller]
    fn why(&self, output: &str, device: &str, is_wanted: impl Fn(&Account) -> bool) -> Account {
        let look = || {
            let accounts = self.inspector.why(&self.snapshot, device).unwrap().outputs;
            assert!(accounts.iter().all(|account| account.disagreement.is_none()), "{accounts:#?}");
            accounts.into_iter().find(|account| account.output == output).unwrap()
        };
        until(look, is_wanted)
    }

    #[track_caller]
    fn site(&self, name: &str, is_wanted: impl Fn(&Site) -> bool) -> Site {
        let all = || self.inspector.sites(&self.snapshot, false).unwrap().sites;
        until(|| all().into_iter().find(|site| site.name == name).unwrap(), is_wanted)
    }

    /// The device's row, as text, without its id.
    fn row(&self, relation: &str, device: &str) -> Vec<String> {
        let rows = self.inspector.rows(&self.snapshot, relation, Some(device)).unwrap().table.rows;
        rows.iter().flat_map(|row| &row[1..]).map(Cell::to_string).collect()
    }

    fn cut_off(&self, names: &[impl ToString]) {
        self.network().cut_off.extend(names.iter().map(ToString::to_string));
    }
}

fn by_rule(account: &Account) -> bool {
    matches!(account.reason, Reason::Rule { .. })
}

/// The readings change five times a second, so no other cut would give the same sum.
fn sum_of_readings(account: &Account) -> f64 {
    account.readings.iter().map(|it| it.values[0].value.to_string().parse::<f64>().unwrap()).sum()
}

#[test]
fn why_gives_the_very_readings_behind_a_setpoint_through_a_failover() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    let check = |holder: &dyn Fn(&str) -> bool| {
        let account = village.why("limit", "f1i11", |it| by_rule(it) && holder(it.holder.as_ref().unwrap()));
        assert_eq!((account.readings.len(), account.missing.len()), (20, 0));
        assert!((sum_of_readings(&account) - account.setpoint.unwrap().value).abs() < 1e-7, "{account:#?}");
    };
    check(&|holder| holder == "p2");
    let before = village.site("p2", |it| it.state == SiteState::Home);
    assert_eq!((before.gateways, before.failsafes, before.missing_readings), (2, 0, 0));

    village.cut_off(&["p2"]);
    let after = village.site("p2", |it| it.state == SiteState::Rehomed && it.failsafes == 0);
    assert!(!after.home_answers && before.hosts[1..].contains(&after.holder.unwrap()));
    check(&|holder| holder != "p2");
}

#[test]
fn why_takes_each_lane_from_its_own_answer_and_does_not_miss_what_cannot_matter() {
    // Only the first feeder's voltages go to the root. Every other stays at its own site.
    let village = Village::start(&format!(
        "{LIMIT} {REQUIRED} total(sum V) if voltage(B, V), bus(B, \"f1\", _).
        limit(I, T + V) if inverter(I, B, _), voltage(B, V), total(T)."
    ));
    let account = village.why("limit", "f2i0", by_rule);
    let of_first_feeder = account.readings.iter().filter(|it| it.device.starts_with("f1"));
    assert_eq!((of_first_feeder.count(), account.missing.len()), (20, 0));
    assert!(account.readings.iter().any(|it| it.device == "f2b1"));
    village.why("limit", "f1i0", by_rule);
}

#[test]
fn a_silent_gateway_is_named_and_its_devices_are_counted_as_in_failsafe() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    village.cut_off(&["bus/f1b5"]);
    // A twin may be first with the answer that lacks it, and has the site until the next.
    let site = village.site("p2", |it| it.failsafes == 5 && it.state != SiteState::Rehomed);
    assert_eq!((site.state, site.missing_readings, site.silent_optional_gateways), (SiteState::Home, 1, 0));
    assert_eq!(site.silent_gateways, ["bus/f1b5"]);
    assert_eq!(village.row("limit", "f1i11"), ["1", "presumed"]);
    village.why("limit", "f1i11", |it| matches!(it.reason, Reason::GatewaySilent));
    village.why("limit", "f1i0", |it| {
        matches!(&it.reason, Reason::MissingReading { missing } if missing.gateway == "bus/f1b5" && missing.gateway_silent)
    });
}

#[test]
fn no_value_is_presumed_of_a_silent_gateway_under_a_long_lease() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM} lease 60 s."));
    village.cut_off(&["bus/f1b5"]);
    let account = village.why("limit", "f1i11", |it| matches!(it.reason, Reason::GatewaySilent));
    assert!(account.setpoint.is_none(), "{:?}", account.setpoint);
    assert_eq!(village.row("limit", "f1i11"), ["", "presumed"]);
}

#[test]
fn a_presumed_fail_safe_is_within_its_overrides() {
    let mut village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    village.cut_off(&["bus/f1b5"]);
    village.why("limit", "f1i11", |it| matches!(it.reason, Reason::GatewaySilent));
    let [name, owner, reason, output] = ["tag", "ann", "a crew", "limit"].map(String::from);
    let of = Arc::new(Override { name, owner, reason, output, allowed: Allowed::NO_POWER, until_unix_s: None });
    let on = |id: &str| {
        let (row, gateway) = (format!("inverter/{id}").into(), NodeId::of("bus/f1b5"));
        Reach::Devices(vec![Cover { row, gateway, table: "inverter".into(), ids: vec![id.into()] }])
    };
    for (reach, is_bounded) in [(on("f1i11"), true), (on("f1i12"), false), (Reach::Everywhere, true)] {
        let piece = (Subject(1), Arc::new(Piece { of: of.clone(), reach }));
        village.snapshot.overrides = Arc::new([piece].into_iter().collect());
        let value = if is_bounded { 0.0 } else { 1.0 };
        assert_eq!(village.row("limit", "f1i11"), [&value.to_string(), "presumed"]);
        let account = village.why("limit", "f1i11", |it| matches!(it.reason, Reason::GatewaySilent));
        assert_eq!((account.setpoint.unwrap().value, account.overrides.len()), (value, is_bounded.into()));
    }
}

#[test]
fn a_gateway_that_only_a_standby_hears_is_not_silent() {
    let village = Village::start(&format!("{LIMIT} {OPTIONAL} {FEEDER_SUM}"));
    village.network().broken_link = Some(["p2", "bus/f1b5"]);
    village.why("limit", "f1i11", |it| by_rule(it) && it.holder.as_deref() != Some("p2"));
    village.site("p2", |it| it.silent_gateways.is_empty() && it.failsafes == 0);
}

#[test]
fn a_setpoint_is_traced_to_a_gateway_that_its_host_cannot_reach() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    village.network().broken_link = Some(["p2", "bus/f1b5"]);
    village.why("limit", "f1i11", |it| by_rule(it) && it.holder.as_deref() != Some("p2"));
    for neighbour in ["f1i14", "f1i16"] {
        let is_traced = |_| {
            let accounts = village.inspector.why(&village.snapshot, neighbour).unwrap().outputs;
            by_rule(&accounts[0]) && accounts[0].readings.iter().any(|reading| reading.device == "f1b5")
        };
        // Now and then the standby's own answer is the one in force.
        until(|| (0..4).all(is_traced), |&each_time| each_time);
    }
}

#[test]
fn a_controller_is_silent_by_its_own_silence_though_its_site_runs_first_on_another() {
    for (dead, answers) in [(1, false), (0, true)] {
        let village = Village::start_with(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"), |slice| {
            if slice.name() == "p2" {
                slice.label.hosts.swap(0, 1);
            }
        });
        let hosts = village.site("p2", |it| it.home_answers && it.build.is_some()).hosts;
        village.cut_off(&hosts[dead..=dead]);
        let troubled = || village.inspector.sites(&village.snapshot, true).unwrap().sites;
        until(troubled, |sites| {
            let is_silent = |name: &str| sites.iter().any(|it| it.name == name && !it.home_answers);
            is_silent(&hosts[dead]) && is_silent("p2") != answers
        });
    }
}

#[test]
fn the_gateway_of_an_unmetered_bus_is_no_trouble() {
    let village = Village::start(&format!("{LIMIT} {OPTIONAL} {FEEDER_SUM}"));
    village.cut_off(&["bus/f1b0"]);
    let site = village.site("s1a", |it| it.silent_gateways == ["bus/f1b0"]);
    assert_eq!((site.silent_optional_gateways, site.missing_readings, site.missing_optional_readings), (1, 1, 1));
}

#[test]
fn a_site_with_no_host_is_unreachable_and_others_say_that_they_miss_it() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    village.cut_off(&village.site("p2", |_| true).hosts);
    let site = village.site("p2", |it| it.state == SiteState::Unreachable);
    assert_eq!((site.failsafes, site.presumed, site.missing_readings), (5, 5, 2));
    // One look can have a standby's last answer, and not the home's.
    let site = village.site("p2", |it| it.overdue.is_some());
    assert!(site.state == SiteState::Unreachable && site.overdue.unwrap().contains("none of its hosts answers"));
    let account = village.why("limit", "f1i11", |it| matches!(it.reason, Reason::Unreachable { .. }));
    assert_eq!(account.setpoint.map(|it| (it.value, it.source)), Some((1.0, Source::Presumed)));
    village.why("limit", "f1i75", |it| it.missing.iter().any(|it| it.site == "p2" && it.site_silent));
}

#[test]
fn the_gateways_of_a_site_that_nobody_serves_are_listed_as_unasked() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    let before = village.site("p2", |it| it.state == SiteState::Home);
    assert!(before.unasked_gateways.is_empty());
    village.cut_off(&before.hosts);
    let site = village.site("p2", |it| it.state == SiteState::Unreachable && it.unasked_gateways.len() == 2);
    assert!(site.silent_gateways.is_empty() && site.unasked_gateways.contains(&"bus/f1b5".to_owned()));
}

#[test]
fn a_lapse_is_shown_with_the_sites_that_are_not_heard() {
    let village = Village::start(&format!("{LIMIT} {OPTIONAL} {FEEDER_SUM}"));
    village.network().starved = Some("bus/f1b19");
    let account =
        village.why("limit", "f1i75", |it| matches!(&it.reason, Reason::Lapsed { silent } if silent.is_empty()));
    assert_eq!(account.setpoint.map(|it| (it.value, it.source)), Some((1.0, Source::Lapsed)));
    until(|| village.row("limit", "f1i75"), |row| *row == ["1", "lapsed"]);

    village.cut_off(&village.site("p2", |_| true).hosts);
    village.why("limit", "f1i75", |it| matches!(&it.reason, Reason::Lapsed { silent } if *silent == ["p2"]));
}

#[test]
fn a_revision_that_has_not_arrived_is_overdue_and_makes_no_gateway_silent() {
    let mut village = Village::start(&format!("{LIMIT} limit(I, 2) if inverter(I, _, _)."));
    let site = village.site("p2", |it| it.state == SiteState::Home && it.failsafes == 0);
    assert_eq!((site.overdue, site.outdated_devices), (None, 0));
    village.save_unsent(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    let site = village.site("p2", |it| it.state == SiteState::Stale && it.overdue.is_some());
    assert_eq!((site.slice_revision, site.latest_revision), (Some(1), 2));
    assert!(site.outdated_devices > 0);
    // Only the new program has work for the gateways of its two feeder heads, so nobody has asked them.
    let site = village.site("s1a", |it| it.overdue.is_some());
    assert_eq!((site.gateways, site.silent_gateways.len()), (2, 0));
}

#[test]
fn a_look_at_the_sites_brings_reports_only_from_those_that_are_in_trouble() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    let atlas = village.inspector.atlas(&village.snapshot).unwrap();
    let reporting = || {
        let picture = village.inspector.check_up(&atlas, None);
        let has_any =
            |&site: &usize| atlas.sites[site].gateways().iter().any(|it| picture.report(site, it.id).is_some());
        Vec::from_iter((0..atlas.sites.len()).filter(has_any).map(|site| atlas.name(site)))
    };
    let troubled = || village.inspector.sites(&village.snapshot, true).unwrap();
    assert_eq!(until(troubled, |it| it.sites.is_empty()).omitted.values().sum::<usize>(), atlas.sites.len());
    until(reporting, Vec::is_empty);

    let device = DeviceName { table: "inverter".into(), id: "f1i11".into() };
    village.network().gateway("bus/f1b5").handle_status(&device, &"limit".into(), Err("no route".to_owned()));
    until(troubled, |it| matches!(&it.sites[..], [site] if site.name == "p2" && site.unwritten == 1));
    until(reporting, |sites| *sites == ["p2"]);
}

#[test]
fn a_site_is_not_well_if_a_reading_is_out_of_its_range() {
    let ranged = "input voltage(bus; pu: 5..6) at bus optional.";
    let village = Village::start(&format!(
        "{LIMIT} {ranged} high(B) if voltage(B, V), V > 1. limit(I, 2) if inverter(I, B, _), not high(B)."
    ));
    let site = village.site("p2", |it| it.state == SiteState::Home && it.failsafes == 0);
    assert!(site.missing_optional_readings > 0);
}

#[test]
fn a_value_that_the_driver_cannot_write_is_never_shown_as_in_force() {
    let village = Village::start(&format!("{LIMIT} limit(I, 2) if inverter(I, _, _)."));
    let (device, output) = (DeviceName { table: "inverter".into(), id: "f1i11".into() }, "limit".into());
    let report = |status| village.network().gateway("bus/f1b5").handle_status(&device, &output, status);
    report(Err("unreachable: no route".to_owned()));
    village.site("p2", |it| (it.unwritten, it.failsafes) == (1, 0));
    assert_eq!(village.row("limit", "f1i11"), ["", "unwritten"]);
    let is_failed = |it: &Account| matches!(&it.reason, Reason::WriteFailed { why } if why.contains("no route"));
    assert_eq!(village.why("limit", "f1i11", is_failed).setpoint, None);

    report(Ok(()));
    until(|| village.row("limit", "f1i11"), |row| *row == ["2", "rule"]);
}

#[test]
fn a_limit_that_is_held_and_exceeded_is_shown_as_in_force_and_its_inverter_is_named() {
    let village = Village::start(&format!("{LIMIT} limit(I, 2) if inverter(I, _, _)."));
    let (device, output) = (DeviceName { table: "inverter".into(), id: "f1i11".into() }, "limit".into());
    village.network().gateway("bus/f1b5").handle_excess(&device, &output);
    village.site("p2", |it| it.failsafes + it.unwritten == 0 && matches!(&it.troubles[..], [it] if it.over_its_limit));
    until(|| village.row("limit", "f1i11"), |row| *row == ["2", "rule"]);
    village.network().gateway("bus/f1b5").handle_status(&device, &output, Ok(()));
    village.site("p2", |it| it.troubles.is_empty());
}

#[test]
fn readings_are_shown_that_the_program_has_no_use_for() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} limit(I, 2) if inverter(I, _, _)."));
    // The first bus has no inverter, so its gateway has no assignment.
    ["f1b0", "f1b1"].iter().for_each(|bus| _ = until(|| village.row("voltage", bus), |row| row.len() == 2));
}

#[test]
fn states_timers_held_outputs_and_alarms_are_shown() {
    let village = Village::start(&format!(
        "{REQUIRED}
        state count(bus; n: 0..3 starts 0) at bus.
        output tap(bus; step: number) at bus hold.
        alarm live(bus, pu: number) at bus.
        live(B, V) if voltage(B, V), V > 0.5.
        up(B) if voltage(B, V), V > 0.5.
        next count(B, N + 1) if count(B, N), N < 3.
        tap(B, 7) if up(B) for 1 h.
        tap(\"f1b2\", 4) if count(\"f1b2\", 3)."
    ));
    until(|| village.row("count", "f1b1"), |row| row.len() == 3 && row[0] == "3" && row[2] == "hold");
    until(|| village.row("up_for_3600", "f1b1"), |row| row.len() == 3 && row[0] != "0" && row[2] == "rate 1");
    until(|| village.row("tap", "f1b1"), |row| *row == ["", "hold"]);
    until(|| village.row("tap", "f1b2"), |row| *row == ["4", "rule"]);
    until(|| village.row("live", "f1b1"), |row| row.len() == 1);
    village.site("p1", |it| it.failsafes == 0 && it.missing_readings == 0);

    let timer = village.why("up_for_3600", "f1b1", by_rule);
    assert_eq!((timer.command.unwrap().kind, &*timer.state.unwrap()[0].name), (CommandKind::Rate, "s"));
    assert!(
        matches!(&timer.reason, Reason::Rule { winner, .. } if winner.rule.text.contains("rate up_for_3600")),
        "{:?}",
        timer.reason
    );
    let held = village.why("tap", "f1b1", |it| matches!(it.reason, Reason::NoCandidate));
    assert_eq!((held.setpoint, held.command.unwrap().kind), (None, CommandKind::Hold));
    assert_eq!(village.why("tap", "f1b2", by_rule).setpoint.unwrap().value, 4.0);
}

#[test]
fn a_presumed_setpoint_a_reading_out_of_range_and_a_fault_put_rows_in_doubt() {
    let village = Village::start(&format!(
        "{LIMIT} input voltage(bus; pu: 2..3) at bus optional. limit(I, 2) if inverter(I, B, _), not voltage(B, _).
        unread(F, count) if bus(B, F, _), not voltage(B, _).
        ratio(F, 1 / (N - 20)) if unread(F, N)."
    ));
    let doubtful = |relation, key| {
        let rows = village.inspector.rows(&village.snapshot, relation, key).unwrap().doubtful;
        rows.iter().map(|row| row[0].as_ref().unwrap().to_string()).collect::<Vec<_>>()
    };
    // The first feeder has twenty buses.
    until(|| doubtful("ratio", None), |rows| *rows == ["f1"]);
    until(|| doubtful("limit", Some("f1i11")), Vec::is_empty);
    village.cut_off(&["bus/f1b5"]);
    until(|| doubtful("limit", Some("f1i11")), |rows| *rows == ["f1i11"]);
}

#[test]
fn a_required_reading_that_is_out_of_its_range_is_missing_in_every_answer() {
    let village = Village::start(&format!("{LIMIT} input voltage(bus; pu: 2..3) at bus. {FEEDER_SUM}"));
    village.why("limit", "f1i0", |it| matches!(it.reason, Reason::MissingReading { .. }));
    village.site("p2", |it| it.silent_gateways.is_empty() && it.missing_readings == 2);
    let rows = village.inspector.rows(&village.snapshot, "voltage", Some("f1b1")).unwrap();
    assert_eq!((rows.table.rows.len(), rows.doubtful.len()), (0, 1));
}

#[test]
fn a_reading_of_another_table_with_the_same_id_is_not_taken_for_the_buss() {
    let village = Village::start(&format!(
        "{LIMIT} input flow(bus; kw: number) at bus optional. limit(I, 2) if inverter(I, B, _), flow(B, _)."
    ));
    let sample = |table: &str| {
        let (mut network, device) = (village.network(), DeviceName { table: table.into(), id: "f1b1".into() });
        let (now, gateway) = (network.now, network.gateway("bus/f1b1"));
        let sensor = gateway.sensor(&device, &"flow".into(), &["kw".into()].into()).unwrap();
        gateway.handle_sample(sensor, now, &[Default::default()]);
    };
    let row_with = |table| {
        sample(table);
        village.row("flow", "f1b1")
    };
    assert!((0..10).all(|_| row_with("inverter").is_empty()));
    until(|| row_with("bus"), |row| row.len() == 2);
}

#[test]
fn voltages_that_the_program_does_not_declare_are_given_to_those_who_ask() {
    let village = Village::start(&format!("{LIMIT} limit(I, 2) if inverter(I, _, _)."));
    let undeclared = |wanted| {
        let tables = village.inspector.devices(&village.snapshot, Some("feeder:f1"), wanted).unwrap().readings;
        tables.into_iter().map(|table| (table.name, table.rows.len())).collect::<Vec<_>>()
    };
    assert_eq!(undeclared(false), []);
    until(|| undeclared(true), |tables| *tables == [("voltage".to_owned(), 20), ("power".to_owned(), 0)]);
}

#[test]
fn lowest_phases_are_given_though_the_program_reads_only_the_highest() {
    let village = Village::start(&format!(
        "{LIMIT} input voltage(bus; pu: number) at bus. limit(I, V) if inverter(I, B, _), voltage(B, V)."
    ));
    village.network().has_phases = true;
    let lowest = || {
        let tables = village.inspector.devices(&village.snapshot, Some("feeder:f1"), true).unwrap().readings;
        let rows = tables.into_iter().filter(|table| table.columns[1] == "lowest_pu").flat_map(|table| table.rows);
        Vec::from_iter(rows.map(|row| row[1].to_string()))
    };
    until(lowest, |found| *found == ["0.88"; 20]);
}

#[test]
fn a_key_that_names_nothing_is_reported_among_others_too() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    let rows = village.inspector.rows(&village.snapshot, "total", Some("F2\n_")).unwrap();
    assert_eq!(Vec::from_iter(rows.bad_keys.iter().map(|it| &it.key)), [&["F2"]]);
}

#[test]
fn many_who_ask_at_once_cost_a_gateway_a_few_questions() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    let (world, gateway) = (village.inspector.world(&village.snapshot).unwrap(), NodeId::of("bus/f1b5"));
    let questions = (0..40).map(|_| (NodeId::of("p2"), Question::Gateways(vec![gateway])));
    let inquiries = village.inspector.post.ask_all(&world, questions);
    until(
        || village.inspector.post.wait(&world, || true),
        |()| inquiries.iter().all(|it| it.report(gateway).is_some()),
    );
    let asked = village.network().questions["bus/f1b5"];
    assert!((1..=10).contains(&asked), "it was asked {asked} times");
}

#[test]
fn a_host_that_was_silent_gets_its_full_time_once_its_standby_has_handed_the_site_back() {
    let village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    village.cut_off(&["p2"]);
    village.site("p2", |it| it.state == SiteState::Rehomed && it.failsafes == 0);
    village.network().unasked = Some("p2");
    village.network().cut_off.clear();
    let time_of_a_look = || {
        let began = Instant::now();
        village.row("limit", "f1i11");
        began.elapsed()
    };
    until(time_of_a_look, |&time| time >= crate::post::PATIENCE);
}

#[test]
fn what_was_prepared_from_one_copy_of_the_log_does_not_answer_for_another() {
    let mut village = Village::start(&format!("{LIMIT} {REQUIRED} {FEEDER_SUM}"));
    assert!(village.inspector.relations(&village.snapshot).is_ok());
    // This one has the same revision, and no program.
    village.snapshot.copy += 1;
    assert!(village.inspector.relations(&village.snapshot).is_err());
}

#[test]
fn optional_readings_are_in_doubt_while_their_gateway_lives_and_answers_no_question() {
    let village = Village::start(&format!("{LIMIT} {OPTIONAL} {FEEDER_SUM}"));
    let doubtful = || village.inspector.rows(&village.snapshot, "total", Some("f1")).unwrap().doubtful.len();
    until(doubtful, |&rows| rows == 0);
    village.network().unasked = Some("bus/f1b5");
    until(doubtful, |&rows| rows == 1);
    village.cut_off(&["bus/f1b5"]);
    until(doubtful, |&rows| rows == 0);
}

#[test]
fn a_gateway_is_not_taken_for_dead_until_a_standby_would_have_shown_it_and_an_alarms_view_then_names_it() {
    let alarm = "alarm live(bus, pu: number) at bus. live(B, V) if voltage(B, V).";
    let village = Village::start(&format!("{LIMIT} {OPTIONAL} {FEEDER_SUM} {alarm}"));
    let look = || village.inspector.rows(&village.snapshot, "live", Some("f1b5")).unwrap();
    until(look, |it| it.table.rows.len() == 1 && it.unread.is_empty());
    let cut = village.network().now;
    village.cut_off(&["bus/f1b5"]);
    let gone = until(look, |it| it.table.rows.is_empty() && it.doubtful.is_empty());
    assert!(village.network().now - cut > Duration::from_secs(4));
    assert!(gone.unread["voltage"].contains("f1b5"));
}

#[test]
fn a_voltage_that_is_out_of_the_programs_range_is_given_to_those_who_ask() {
    let village = Village::start(&format!("{LIMIT} input voltage(bus; pu: 2..3) at bus optional. {FEEDER_SUM}"));
    let voltages = || {
        let tables = village.inspector.devices(&village.snapshot, Some("feeder:f1"), true).unwrap().readings;
        Vec::from_iter(tables.iter().filter(|table| table.name == "voltage").map(|table| table.rows.len()))
    };
    until(voltages, |rows| *rows == [0, 20]);
}

/// No keeper would save this as a deploy. A rollback, a delete or a fact's end can leave it in force.
#[test]
fn what_rests_on_a_rank_that_is_too_large_to_run_is_unknown_and_all_else_is_seen() {
    let village = Village::start(&format!(
        "{LIMIT} {REQUIRED} {FEEDER_SUM}
        digit(0) if feeder(\"f1\", _). digit(N + 1) if digit(N), N < 79. queued(I, N) if inverter(I, _, _), digit(N).
        rank(I, P, count) if queued(I, P), queued(J, Q), Q <= P.
        seventh(P) if rank(_, P, 1050). early(B, V) if voltage(B, V), seventh(_).
        output place(inverter; n: number) at inverter. failsafe place(I, 0) if inverter(I, _, _).
        place(I, P) if inverter(I, B, _), voltage(B, _), seventh(P)."
    ));
    for (relation, columns) in [("rank", 3), ("early", 2)] {
        let rows = village.inspector.rows(&village.snapshot, relation, None).unwrap();
        assert!(rows.unknown.is_some_and(|why| why.contains("test.rules:7")), "{relation}");
        assert_eq!((rows.table.rows, rows.doubtful), (vec![], vec![vec![None; columns]]));
    }
    let is_late = |it: &Account| matches!(&it.reason, Reason::Untraced { why } if why.contains("not answer in time"));
    let place =
        village.why("place", "f1i11", |it| it.setpoint.is_some_and(|it| it.source == Source::Rule) && !is_late(it));
    assert!(matches!(&place.reason, Reason::Untraced { why } if why.contains("too many rows")), "{place:?}");
    assert_eq!(
        until(|| village.row("place", "f1i11"), |row| row.last().is_none_or(|it| it != "presumed")),
        ["6", "rule"]
    );

    village.why("limit", "f1i11", by_rule);
    until(|| village.row("total", "f1"), |row| row.len() == 1);
    village.site("p2", |it| it.state == SiteState::Home && it.failsafes == 0);
}

#[test]
fn the_effect_on_a_device_that_moves_is_known_only_if_its_new_gateway_is_heard() {
    let rules = format!("{LIMIT} {OPTIONAL} limit(I, 4) if inverter(I, B, _), voltage(B, _).");
    let village = Village::start(&rules);
    let world = village.inspector.world(&village.snapshot).unwrap();
    let unseen_if_f1b1_is_behind = |gateway: &str| {
        let (program, mut grid, _) = rig::compile(&rules, poletop_plan::Revision(2));
        let cell = |line: &str| [("id,", "gateway"), ("f1b1,", gateway)].into_iter().find(|it| line.starts_with(it.0));
        let buses = grid.sheets["bus"].text().lines().map(|it| format!("{it},{}\n", cell(it).map_or("", |it| it.1)));
        let buses = poletop_language::Sheet::parse("bus.csv".to_owned(), buses.collect::<String>()).unwrap();
        grid.sheets.insert("bus".to_owned(), buses.into());
        let other = crate::world::Prepared::on(program, &grid).unwrap();
        Vec::from_iter(
            village
                .inspector
                .compare(&world, [vec![&world.in_force], vec![&other]])
                .unseen
                .into_iter()
                .map(|(_, device)| device),
        )
    };
    until(|| unseen_if_f1b1_is_behind(""), Vec::is_empty);
    until(|| unseen_if_f1b1_is_behind("absent"), |unseen| *unseen == ["f1i0"]);
}

#[test]
fn a_state_is_compared_as_its_gateway_would_have_it_under_the_other_program() {
    let rules = |columns: &str, rest: &str| {
        format!(
            "{LIMIT} {OPTIONAL} state cut(inverter; {columns}) at inverter optional.
            next cut(I, 4{rest}) if inverter(I, B, _), voltage(B, V), V > 2. limit(I, 5 - X) if cut(I, X{rest})."
        )
    };
    let village = Village::start(&rules("x: 0..5 starts 0", ""));
    let world = village.inspector.world(&village.snapshot).unwrap();
    for (columns, rest, limit) in [("x: 3..5 starts 4", "", 2.0), ("x: 0..5 starts 1, y: 0..1 starts 0", ", 0", 4.0)] {
        let (program, grid, _) = rig::compile(&rules(columns, rest), poletop_plan::Revision(2));
        let other = crate::world::Prepared::on(program, &grid).unwrap();
        let pair = || {
            village.inspector.compare(&world, [vec![&world.in_force], vec![&other]]).pairs
                [&("limit".to_owned(), "f1i0".to_owned())]
        };
        until(pair, |pair| pair.map(|it| it.map(|it| it.value)) == [Some(5.0), Some(limit)]);
    }
}

#[test]
fn a_device_that_is_too_slow_or_says_why_it_has_no_reading_is_named_for_its_site_and_in_why() {
    let village = Village::start(&format!(
        "{LIMIT} input flow(bus; kw: number) at bus. total(F, sum Kw) if flow(B, Kw), bus(B, F, _).
        limit(I, T) if inverter(I, B, _), bus(B, F, _), total(F, T)."
    ));
    let bus = |id: &str| DeviceName { table: "bus".into(), id: id.into() };
    let mut network = village.network();
    let (now, gateway) = (network.now, network.gateway("bus/f1b5"));
    let sensor = gateway.sensor(&bus("f1b5"), &"flow".into(), &["kw".into()].into()).unwrap();
    for ago_s in [120, 60, 0] {
        gateway.handle_sample(sensor, now - Duration::from_secs(ago_s), &[Default::default()]);
    }
    let kind = poletop_protocol::report::TroubleKind::Unread;
    let asleep = poletop_protocol::report::Trouble { why: "it is asleep".into(), kind };
    network.gateway("bus/f1b1").handle_trouble(bus("f1b1"), Some(asleep));
    drop(network);

    let named = |troubles: &[crate::api::Trouble]| {
        Vec::from_iter(itertools::sorted(troubles.iter().map(|it| format!("{} {}", it.device, it.too_slow))))
    };
    village.site("p2", |site| named(&site.troubles).contains(&"f1b5 true".to_owned()));
    let behind = || named(&village.inspector.why(&village.snapshot, "f1i0").unwrap().troubles);
    until(behind, |named| *named == ["f1b1 false", "f1b5 true"]);
}

#[test]
fn a_gateway_that_cannot_write_to_its_disk_is_a_trouble_of_its_site() {
    let village = Village::start(&format!("{LIMIT} limit(I, 2) if inverter(I, _, _)."));
    village.network().gateway("bus/f1b5").handle_disk_failing(true);
    village.site("p2", |it| it.troubles.iter().any(|it| it.is_of_a_disk()));
}

#[test]
fn each_of_several_keys_is_as_old_as_its_own_readings() {
    let view = "volts(B, V) if voltage(B, V). limit(I, V) if inverter(I, B, _), volts(B, V).";
    let village = Village::start(&format!("{LIMIT} input voltage(bus; pu: number) at bus optional. {view}"));
    for relation in ["voltage", "volts"] {
        let ask = || village.inspector.rows(&village.snapshot, relation, Some("f1b5\nf1b6\nnone")).unwrap();
        let ages = |rows: &crate::api::Rows| Vec::from_iter(rows.key_ages.iter().map(|it| it.oldest_ms));
        until(|| ages(&ask()), |ages| matches!(ages[..], [Some(_), Some(_), None]));
    }
}
