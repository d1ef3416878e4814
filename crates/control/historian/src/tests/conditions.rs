//! Trouble raises an alarm, however the program and the grid's files are written.

use serde_json::json;

use super::*;

fn devices(readings: Vec<Table>, setpoints: Vec<Table>) -> Devices {
    Devices { revision: 1, readings, setpoints, ..Devices::default() }
}

fn findings_of(deployed: &Deployed, devices: &Devices) -> Findings {
    let mut findings = Findings::default();
    findings.of_feeders(deployed, &feeders::figures(deployed, devices));
    findings
}

fn keys(findings: &Findings) -> Vec<String> {
    findings.present.iter().map(|(it, _)| it.key.join(" ")).collect()
}

#[test]
fn the_usual_readings_are_watched_though_the_program_has_their_names_at_other_devices() {
    let tables = &PROGRAM[..PROGRAM.find("input").unwrap()];
    let program = format!(
        "{tables} input voltage(inverter; pu: number) at inverter. input power(bus; kw: number) at bus.
        output limit(inverter; kw: number) at inverter. failsafe limit(I, 1) if inverter(I, _, _). limit(I, 2) if inverter(I, _, _)."
    );
    let readings = vec![
        table("voltage", "inverter,pu", &["f2i0,0.9"]),
        table("power", "bus,kw", &["f1b1,99"]),
        table("voltage", "bus,pu", &["f1b1,1.06"]),
        table("power", "inverter,kw", &["f1i0,5"]),
    ];
    let devices = devices(readings, vec![table("limit", "inverter,kw,source", &["f1i0,2,rule"])]);
    let deployed = deployed(&program, &village_grid());
    assert_eq!(keys(&findings_of(&deployed, &devices)), ["ignoring f1i0", "voltage f1 high", "voltage f2 low"]);
    assert_eq!(feeders::figures(&deployed, &devices)["f1"].output_kw, Some(5.0));
}

#[test]
fn a_slow_reading_may_be_from_before_its_limit_so_its_driver_says_whether_the_device_obeys() {
    let readings = vec![table("power", "inverter,kw,age_ms", &["f1i0,5,300000", "f1i1,5,300"])];
    let devices = devices(readings, vec![table("limit", "inverter,kw,source", &["f1i0,2,rule", "f1i1,2,rule"])]);
    let mut findings = findings_of(&village(), &devices);
    assert_eq!(keys(&findings), ["ignoring f1i1"]);

    let mut sites = super::mishaps::one_site("p1", "home");
    let trouble =
        |id| json!({ "table": "inverter", "device": id, "why": "", "too_slow": false, "over_its_limit": true });
    sites.sites[0].troubles = serde_json::from_value(json!([trouble("f1i0"), trouble("f1i1")])).unwrap();
    findings.of_disobedience(&village(), &sites);
    assert_eq!(keys(&findings), ["ignoring f1i1", "ignoring f1i0"]);
}

#[test]
fn a_ceiling_may_have_spaces_around_it() {
    let (mut grid, records) = (village_grid(), [["feeder", "pu"], ["f1", " 1.03"]]);
    let sheet = poletop_language::Sheet::from_records("ceiling.csv".to_owned(), records).unwrap();
    grid.sheets.insert("ceiling".to_owned(), Arc::new(sheet));
    assert_eq!(deployed(PROGRAM, &grid).ceiling_pu("f1"), 1.03);
}

#[test]
fn an_acknowledged_failsafe_is_raised_again_when_it_spreads_even_after_a_restart() {
    let (deployed, folder, mut now_ms) = (village(), TempDir::new().unwrap(), 0);
    let mut asks_for_attention = |looks: [&[&str]; 2]| {
        let mut book = Book::open(&folder.path().join("log")).unwrap();
        for rows in looks {
            now_ms += 2_000;
            let devices = devices(Vec::new(), vec![table("limit", "inverter,kw,source", rows)]);
            book.review(now_ms, &findings_of(&deployed, &devices)).unwrap();
        }
        let is_new = listed(&book) == [(1, true, false)];
        book.acknowledge(now_ms, "ann", &Acknowledge { ids: vec![1], note: None }).unwrap();
        is_new
    };
    let (one, two) = (&["f1i0,1,failsafe"][..], &["f1i0,1,failsafe", "f1i1,1,failsafe"][..]);
    let looks = [[one, one], [two, one], [two, two], [two, two], [one, one]];
    assert_eq!(looks.map(&mut asks_for_attention), [true, false, true, false, false]);
}

#[test]
fn an_under_voltage_stays_while_its_phase_is_not_read() {
    let (deployed, folder, mut phases, mut now_ms) = (village(), TempDir::new().unwrap(), Phases::default(), 0);
    let mut book = Book::open(&folder.path().join("log")).unwrap();
    let is_active = [(0.9, 2), (0.9, 2), (1.0, 1), (1.0, 1), (1.0, 2)].map(|(pu, lowest_phases)| {
        let sums = json!({"lowest_pu": [pu, "f1b3"], "highest_pu": [1.0, "f1b4"], "lowest_phases": lowest_phases, "curtailed": 0, "withheld_kw": 0});
        let feeders = serde_json::from_value(json!([{"id": "f1", "inverters": 9, "sums": sums}])).unwrap();
        let devices = Devices { feeders, ..devices(Vec::new(), Vec::new()) };
        let mut findings = findings_of(&deployed, &devices);
        now_ms += 2_000;
        phases = phases.then(now_ms, &deployed, &feeders::figures(&deployed, &devices));
        findings.of_unread_voltages(&deployed, &Unread::default(), &phases);
        book.review(now_ms, &findings).unwrap();
        listed(&book) == [(1, true, false)]
    });
    assert_eq!(is_active, [false, true, true, true, false]);
}

#[test]
fn a_gateway_that_distrusts_its_clock_is_an_alarm() {
    assert_eq!(alarms_for(poletop_protocol::report::DISTRUSTED_CLOCK), ["clock bus/f1b1"]);
}

#[test]
fn a_gateway_that_cannot_write_to_its_disk_is_an_alarm() {
    assert_eq!(alarms_for(poletop_protocol::report::FAILING_DISK), ["disk bus/f1b1"]);
}

#[test]
fn a_gateway_that_cannot_get_a_part_of_its_manifest_is_an_alarm() {
    assert_eq!(alarms_for(poletop_protocol::report::LACKS_A_PART), ["part bus/f1b1"]);
}

#[test]
fn a_gateway_that_its_hosts_say_lacks_its_plan_is_an_alarm() {
    assert_eq!(alarms_for(poletop_protocol::report::LACKS_ITS_PLAN), ["plan bus/f1b1"]);
}

fn alarms_for(why: &str) -> Vec<String> {
    let sites = json!({"revision": 1, "refresh_ms": 0, "sites": [{
        "name": "p1", "state": "home", "home_answers": true, "hosts": [], "latest_revision": 1, "silent_neighbours": [],
        "missing_readings": 1, "failsafes": 0, "troubles": [{"table": "inverter", "device": "f1i0", "why": why, "too_slow": false}],
    }]});
    let mut findings = Findings::default();
    findings.of_sites(&village(), &serde_json::from_value(sites).unwrap(), &[]);
    keys(&findings)
}

#[test]
fn an_inverter_that_cannot_be_written_stays_an_alarm_while_its_gateway_is_silent() {
    let (deployed, folder) = (village(), TempDir::new().unwrap());
    let mut book = Book::open(&folder.path().join("log")).unwrap();
    let is_active =
        [(0, ",unwritten"), (2, ",unwritten"), (4, "1,presumed"), (6, "1,rule")].map(|(second, setpoint)| {
            let devices =
                devices(Vec::new(), vec![table("limit", "inverter,kw,source", &[&format!("f1i0,{setpoint}")])]);
            book.review(1_000 * second, &findings_of(&deployed, &devices)).unwrap();
            listed(&book) == [(1, true, false)]
        });
    assert_eq!(is_active, [false, true, true, false]);
}

#[test]
fn a_loss_and_an_inverter_that_will_not_stop_are_grave() {
    let readings = vec![table("power", "inverter,kw", &["f1i0,5", "f1i1,5"])];
    let devices = devices(readings, vec![table("limit", "inverter,kw,source", &["f1i0,0,override", "f1i1,2,rule"])]);
    let mut findings = findings_of(&village(), &devices);
    let status = json!({
        "name": "a", "role": "leader", "leader": "a", "revision": 1, "revoked": [], "revoked_operators": [], "compiling": [],
        "held": [], "keepers": [], "alarms": ["SAVED CHANGES HAVE BEEN LOST: more than one keeper", "keeper b: it cannot compile"],
    });
    findings.of_keepers(Ok(&serde_json::from_value(status).unwrap()));
    let are_high = findings.present.iter().map(|(it, _)| it.priority == crate::api::Priority::High);
    assert_eq!(Vec::from_iter(are_high), [true, false, true, false]);
}
