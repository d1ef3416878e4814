//! What cannot be seen is not taken for normal, for nothing, or for allowed.

use poletop_operator::{Role, Status};

use super::*;
use crate::revoked::Revoked;

/// Looks once a second at the voltages of f1 that are given. Gives the active alarms, each with whether it is unseen and
/// whether it is acknowledged. Each is acknowledged in the fourth second.
fn alarms_after(looks: &[&[&str]]) -> Vec<(String, bool, bool)> {
    let deployed = deployed(
        &PROGRAM.replace("pu: number) at bus.\ninput", "pu: number) at bus optional.\ninput"),
        &village_grid(),
    );
    let (folder, mut unread) = (TempDir::new().unwrap(), Unread::default());
    let mut book = Book::open(&folder.path().join("log")).unwrap();
    for (voltages, now_ms) in looks.iter().flat_map(|look| [look; 3]).zip((0..).step_by(1_000)) {
        let readings = vec![table("voltage", "bus,pu", voltages)];
        let devices = Devices { revision: 1, readings, setpoints: Vec::new(), ..Devices::default() };
        let sagging: Vec<_> = voltages.iter().copied().filter(|row| row.contains("0.8")).collect();
        let rows = Rows { table: table("sagging", "bus,pu", &sagging), ..Rows::default() };
        unread = unread.then(now_ms, feeders::readings(&deployed, &devices));
        let mut findings = Findings::default();
        findings.of_feeders(&deployed, &feeders::figures(&deployed, &devices));
        findings.of_unread_voltages(&deployed, &unread, &Phases::default());
        findings.of_view(
            &deployed,
            (&deployed.programs[0], deployed.program.relation_named("sagging").unwrap()),
            &rows,
            &unread,
        );
        book.review(now_ms, &findings).unwrap();
        if now_ms == 3_000 {
            let ids = book.alarms().iter().map(|alarm| alarm.id).collect();
            book.acknowledge(now_ms, "ann", &Acknowledge { ids, note: None }).unwrap();
        }
    }
    let active = book.alarms().into_iter().filter(|alarm| alarm.cleared_ms.is_none());
    active.map(|alarm| (alarm.condition.key.join(" "), alarm.is_unseen, alarm.acknowledged_by.is_some())).collect()
}

#[test]
fn an_alarm_is_not_cleared_by_the_silence_of_a_sensor_that_it_could_rest_on() {
    let (low, silent, recovered) = (&["f1b1,1", "f1b2,0.88"][..], &["f1b1,1"][..], &["f1b1,1", "f1b2,1"][..]);
    let unseen = ["voltage f1 low", "program sagging f1b2"].map(|key| (key.to_owned(), true, true));
    assert_eq!(alarms_after(&[low, silent]), unseen);
    // The feeder's other buses have never been read, and hold up nothing.
    assert_eq!(alarms_after(&[low, silent, recovered]), []);
}

#[test]
fn an_alarm_that_is_held_for_a_silent_sensor_is_raised_again_for_another_bus() {
    let (low, silent, other) = (&["f1b1,1", "f1b2,0.88"][..], &["f1b1,1"][..], &["f1b1,0.94"][..]);
    let of_the_feeder = |looks: &[&[&str]]| {
        let alarm = alarms_after(looks).into_iter().find(|(key, ..)| key == "voltage f1 low");
        alarm.map(|(_, is_unseen, is_acknowledged)| (is_unseen, is_acknowledged))
    };
    assert_eq!(of_the_feeder(&[low, silent, other]), Some((false, false)));
    assert_eq!(of_the_feeder(&[low, silent, other, silent]), Some((true, false)), "f1b2 is still not known");
    assert_eq!(of_the_feeder(&[low, silent, low]), Some((false, true)), "it is the cause that was acknowledged");
}

#[test]
fn a_new_bus_with_no_meter_is_no_lost_reading() {
    let before = Unread::default().then(1, [("voltage", "old", true)]);
    let after = before.then(2, [("voltage", "old", false), ("voltage", "new", false)]);
    assert_eq!(Vec::from_iter(after.of("voltage")), [("old", 2)]);
}

#[test]
fn a_report_counts_the_customers_that_have_no_record() {
    let folder = TempDir::new().unwrap();
    let store = store(&folder);
    store.enrol("2027-01-05".parse().unwrap(), village().customers()).unwrap();
    collect(&store, &mut Cursors::new(), 3);
    let query = ReportQuery { feeder: Some("f1".to_owned()), ..ReportQuery::default() };
    let total = past::report(&store, &query, Time(NOON + 3 * MINUTE)).unwrap().total;
    assert_eq!(total.customers, 76);
    assert!((total.recorded_percent - 100.0 * 3.0 / 723.0 / 76.0).abs() < 1e-9, "{total:?}");
}

#[test]
fn a_command_in_doubt_is_an_alarm_that_only_a_leader_can_clear() {
    let findings = |leader: Option<&str>, commands: serde_json::Value| {
        let status = serde_json::json!({
            "name": "s1a", "role": Role::Leader, "leader": leader, "revision": 1, "keepers": [], "revoked": [], "alarms": [],
            "commands_in_doubt": commands,
        });
        let mut findings = Findings::default();
        findings.of_keepers(Ok(&serde_json::from_value(status).unwrap()));
        findings
    };
    let command = serde_json::json!([{ "device": "switch/s1", "output": "close", "value": "1" }]);
    let folder = TempDir::new().unwrap();
    let mut book = Book::open(&folder.path().join("log")).unwrap();
    book.review(0, &findings(Some("s1a"), command)).unwrap();
    let is_active = |book: &Book| book.alarms()[0].cleared_ms.is_none();
    assert!(is_active(&book));
    book.review(60_000, &findings(None, serde_json::json!([]))).unwrap();
    book.review(120_000, &findings(None, serde_json::json!([]))).unwrap();
    assert!(is_active(&book));
    book.review(180_000, &findings(Some("s1a"), serde_json::json!([]))).unwrap();
    book.review(240_000, &findings(Some("s1a"), serde_json::json!([]))).unwrap();
    assert!(!is_active(&book));
}

#[test]
fn a_revocation_is_remembered_and_until_the_leader_is_heard_nobody_is_admitted() {
    let status = |role: Role, revoked: &[&str]| -> Status {
        let status = serde_json::json!({
            "name": "s1a", "role": role, "revision": 1, "keepers": [], "revoked": [],
            "revoked_operators": revoked, "alarms": [],
        });
        serde_json::from_value(status).unwrap()
    };
    let folder = TempDir::new().unwrap();
    let store = store(&folder);
    let admitted_after_restart = |news: Status| {
        Revoked::recall(&store).learn(&store, &news);
        ["ann", "bob"].map(|name| Revoked::recall(&store).bars(name).is_none())
    };
    assert_eq!(admitted_after_restart(status(Role::Electing, &[])), [false, false]);
    assert_eq!(admitted_after_restart(status(Role::Leader, &["bob"])), [true, false]);
    assert_eq!(
        admitted_after_restart(status(Role::Electing, &[])),
        [true, false],
        "a keeper that is behind takes nothing back"
    );
    assert_eq!(admitted_after_restart(status(Role::Electing, &["ann"])), [false, false]);
    assert_eq!(admitted_after_restart(status(Role::Leader, &["bob"])), [true, false], "a thief's word does not last");
}

#[test]
fn a_damaged_file_is_a_gap_and_never_another_figure() {
    let folder = TempDir::new().unwrap();
    let store = store(&folder);
    collect(&store, &mut Cursors::new(), 3);
    store.fold("2027-01-05".parse().unwrap()).unwrap();
    let path = folder.path().join("totals/2027-01-05.parquet");
    let sound = std::fs::read(&path).unwrap();
    for at in (0..sound.len()).step_by(3) {
        let mut bytes = sound.clone();
        bytes[at] ^= 1 << (at % 8);
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(energy_wh(&store), (150, 100), "the minutes are whole, whatever is at byte {at} of their totals");
    }
    std::fs::write(folder.path().join(format!("devices/2027-01-05/{}-0.parquet", NOON / 1_000)), "cut short").unwrap();
    assert_eq!((energy_wh(&store), store.damaged().len()), ((100, 67), 2));
    store.expire(Time(NOON + DAY), Time(0)).unwrap();
    assert_eq!((energy_wh(&store), store.damaged().len()), ((100, 67), 0));
}

#[test]
fn an_inverter_whose_limit_cannot_be_written_is_not_known_to_obey_it() {
    let setpoints = vec![table("limit", "inverter,kw,source", &["f1i0,,unwritten"])];
    let devices = Devices { revision: 1, readings: Vec::new(), setpoints, ..Devices::default() };
    assert_eq!(feeders::figures(&village(), &devices)["f1"].unmetered, ["f1i0"]);
}

#[test]
fn a_trend_says_how_many_of_the_feeders_inverters_its_sums_cover() {
    let folder = TempDir::new().unwrap();
    let store = store(&folder);
    collect(&store, &mut Cursors::new(), 1);
    let points = past::trend(&store, "f1", Time(NOON), Time(NOON + MINUTE)).unwrap();
    assert_eq!((points[0].output_kw, points[0].recorded, points[0].inverters), (Some(3.0), 1, 76));
}

#[test]
fn no_alarm_is_cleared_on_the_word_of_a_keeper_whose_disk_may_be_empty_or_old() {
    let is_cleared = |leader: Option<&str>, program: serde_json::Value| {
        let status = serde_json::json!({
            "name": "s1a", "role": Role::Recovering, "leader": leader, "revision": 0, "program": program,
            "keepers": [], "revoked": [], "alarms": [],
        });
        let (folder, mut findings) = (TempDir::new().unwrap(), Findings::default());
        let mut book = Book::open(&folder.path().join("log")).unwrap();
        book.review(0, &found(&["p1"], Priority::High)).unwrap();
        book.review(9_000, &found(&["p1"], Priority::High)).unwrap();
        findings.of_keepers(Ok(&serde_json::from_value(status).unwrap()));
        book.review(10_000, &findings).unwrap();
        book.alarms()[0].cleared_ms.is_some()
    };
    let (none, some) = (serde_json::Value::Null, serde_json::json!({"name": "old.rules", "revision": 1}));
    assert!(!is_cleared(None, none.clone()) && !is_cleared(None, some.clone()) && !is_cleared(Some("s1a"), none));
    assert!(is_cleared(Some("s1a"), some));
}

#[test]
fn a_gateway_that_answers_and_is_never_collected_is_found() {
    let (mut uncollected, gateways) =
        (crate::collect::Uncollected::default(), ["bus/f1b1", "bus/f1b2", "bus/f1b3", "bus/f1b4"]);
    let query = PeriodsQuery {
        unix_ms: 0,
        period_s: 60,
        former: BTreeMap::new(),
        after: gateways.map(|it| (it.to_owned(), [0; 2])).into(),
    };
    // No rule reads the last.
    let assignments = gateways[..3].iter().map(|&it| (it.to_owned(), 1)).collect();
    let answer = Periods { pages: [(gateways[0].to_owned(), String::new())].into(), assignments, ..Periods::default() };
    let found = [(); 5].map(|()| {
        uncollected.note(&query, &answer);
        uncollected.among(&village(), |gateway| gateway == gateways[1])
    });
    assert!(found[..4].iter().all(Vec::is_empty) && found[4] == [gateways[2]], "{found:?}");
}

#[test]
fn a_voltage_that_is_out_of_the_programs_range_is_still_the_feeders_lowest() {
    let readings = vec![table("voltage", "bus,pu", &["f1b1,1"]), table("voltage", "bus,pu", &["f1b1,1", "f1b2,0.7"])];
    let devices = Devices { revision: 1, readings, setpoints: Vec::new(), ..Devices::default() };
    assert_eq!(feeders::figures(&village(), &devices)["f1"].lowest_pu, Some((0.7, "f1b2".to_owned())));
}

#[test]
fn one_low_phase_is_the_feeders_lowest() {
    let readings =
        vec![table("voltage", "bus,pu", &["f1b1,1", "f1b2,0.99"]), table("voltage", "bus,lowest_pu", &["f1b1,0.88"])];
    let devices = Devices { revision: 1, readings, setpoints: Vec::new(), ..Devices::default() };
    let figures = &feeders::figures(&village(), &devices)["f1"];
    assert_eq!(
        [&figures.lowest_pu, &figures.highest_pu],
        [&Some((0.88, "f1b1".to_owned())), &Some((1.0, "f1b1".to_owned()))]
    );
}

#[test]
fn a_rank_that_is_too_large_to_run_is_an_alarm_and_stops_no_other() {
    let rank = "digit(0) if feeder(\"f1\", _). digit(N + 1) if digit(N), N < 109.
        queued(110 * A + B) if digit(A), digit(B). rank(P, count) if queued(P), queued(Q), Q <= P.
        alarm early(bus) at bus. early(B) if voltage(B, _), rank(_, 7).";
    let (deployed, mut findings) = (deployed(&format!("{PROGRAM}\n{rank}"), &village_grid()), Findings::default());
    let rows = Rows { table: table("sagging", "bus,pu", &["f1b2,0.88"]), ..Rows::default() };
    let sagging = deployed.program.relation_named("sagging").unwrap();
    findings.of_rules_left_out(&deployed);
    findings.of_view(&deployed, (&deployed.programs[0], sagging), &rows, &Unread::default());
    let [(unknown, _), (sagging, _)] = &findings.present[..] else { panic!("there are not two alarms") };
    assert!(["unknown", "early", "rank"].iter().all(|it| unknown.message.contains(it)), "{}", unknown.message);
    assert!(!unknown.message.contains("sagging") && sagging.key == ["program", "sagging", "f1b2"]);
}

#[test]
fn a_feeders_figures_join_the_keepers_sums_to_the_devices_that_they_itemize() {
    let devices = serde_json::json!({
        "revision": 1,
        "readings": [{"name": "voltage", "columns": ["bus", "pu"], "rows": [["f1b1", 1.06]]}],
        "setpoints": [{"name": "limit", "columns": ["inverter", "kw", "source"], "rows": [["f1i0", 4, "rule"]]}],
        "freshness": {"unheard": [], "refresh_ms": 200},
        "feeders": [{
            "id": "f1",
            "inverters": 9,
            "sums": {"lowest_pu": [0.9, "f1b3"], "highest_pu": [1.0, "f1b4"], "curtailed": 3, "withheld_kw": 5},
            "itemized": {"bus": [{"id": "f1b1"}, {"id": "f1b2"}], "inverter": [{"id": "f1i0"}]}
        }]
    });
    let (deployed, devices) = (village(), serde_json::from_value(devices).unwrap());
    let it = feeders::figures(&deployed, &devices)["f1"].clone();
    assert_eq!((it.lowest_pu, it.highest_pu), (Some((0.9, "f1b3".into())), Some((1.06, "f1b1".into()))));
    assert_eq!((it.curtailed, it.withheld_kw, it.missing_readings), (4, 7.0, 1));
    let unread = feeders::readings(&deployed, &devices).into_iter().filter(|&(.., is_read)| !is_read);
    assert_eq!(Vec::from_iter(unread), [("voltage", "f1b2", false)]);
}
