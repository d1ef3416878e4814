//! `poletop sep2` on a real cluster, judged by what its clients are served.

mod home;
#[allow(dead_code, reason = "the SunSpec tests use the rest")]
#[path = "../sunspec/relay.rs"]
mod relay;
mod rig;

use home::{Home, unix_s};
use nix::sys::signal::Signal;
use poletop_rooftops::NS;
use poletop_sep2::Lfdi;
use rig::{KEEPERS, Rig, eventually};

/// The role of a meter, and two units.
const INVERTER: u8 = 0x49;
const VOLTS: u8 = 29;
const WATTS: u8 = 38;

/// A registered home that polls so often, and whose clock is right.
fn one_home(poles: &[&'static str], poll_s: u32, lease_s: u32) -> (Rig, Home) {
    let home = Home::new();
    let mut rig = Rig::start(poles, &format!("id,sep2,poll_s,clock_error_s\nh1,{},{poll_s},0", home.lfdi), lease_s);
    let home = home.at(rig.serve("sep2").unwrap());
    assert!(home.get("/edev?l=9").unwrap().all("lFDI").is_empty());
    home.register();
    // Its gateway has only just started, and some clients take an error here for good.
    assert!(home.ask("GET", "derp", "").ok().is_none_or(|answer| answer.status == 200));
    (rig, home)
}

#[test]
fn a_home_is_enrolled_and_curtailed_by_readings_of_their_true_age_and_left_on_its_default_when_the_cluster_dies() {
    let (mut rig, home) = one_home(&[], 2, 8);
    assert!(Home::new().at(home.server).ask("GET", "/dcap", "").is_err());
    home.wait_for(5_000);
    assert_eq!(home.default_w(), Some(1_500));

    // The first is older than its input's `fresh`, and the second is from a clock that is wrong.
    home.post(VOLTS, 253, unix_s() - 700);
    home.post(VOLTS, 253, unix_s() + 700);
    eventually(|| rig.says("status").contains("its readings are from the future").then_some(()));
    let why = eventually(|| Some(rig.says("why h1")).filter(|why| why.contains("export_limit of h1 is")));
    assert!(!why.contains("export_limit of h1 is 2"), "{why}");
    home.post(VOLTS, 253, unix_s() - 100);
    home.wait_for(2_000);
    // A keeper gives one answer to all who ask within a moment.
    let why = eventually(|| Some(rig.says("why h1")).filter(|why| why.contains("export_limit of h1 is 2")));
    assert!(why.contains("V = 1.1"), "{why}");

    KEEPERS.into_iter().for_each(|keeper| rig.kill(keeper));
    let died = unix_s();
    eventually(|| match home.running() {
        Some(control) => (control.end > died + 8).then(|| panic!("{control:?} outlasts its lease")),
        None => Some(()),
    });
    rig.signal("sep2", Signal::SIGTERM);
    assert_eq!(rig.wait_for("sep2"), Some(0));
}

#[test]
fn operators_are_shown_a_power_that_no_rule_reads_and_told_of_a_home_that_exports_beyond_its_limit() {
    let (rig, home) = one_home(&[], 60, 300);
    home.say_started(&home.wait_for(5_000));
    for age_s in [200, 100, 10] {
        home.post_as(INVERTER, WATTS, 4_321, unix_s() - age_s);
    }
    eventually(|| rig.client().rows("power", &[]).ok().filter(|it| format!("{it:?}").contains("4.321")));

    for age_s in [40, 0] {
        home.post(WATTS, -7_000, unix_s() - age_s);
    }
    let status = eventually(|| Some(rig.says("status")).filter(|status| status.contains("DISOBEYS")));
    assert!(!status.contains("TOO SLOW"), "{status}");
}

#[test]
fn a_large_gateway_shows_every_input_that_is_declared_and_not_read_for_as_long_as_it_is_fresh() {
    const HOMES: u16 = 400;
    let (aggregator, lfdi) = (Home::new(), |nth: u16| Lfdi(*nth.to_be_bytes().repeat(10).first_chunk().unwrap()));
    let rows = String::from_iter((1..=HOMES).map(|nth| format!("h{nth},{},{}\n", lfdi(nth), aggregator.lfdi)));
    let mut rig = Rig::start(&[], &format!("id,sep2,aggregator\n{rows}"), 300);
    rig.write("cluster/sep2/sep2.toml", "listen = '127.0.0.1:0'\ntrust_clock = true\nregistration = 'out-of-band'");
    let aggregator = aggregator.at(rig.serve("sep2").unwrap());

    // That is twelve posts ago, and there are over 1,024 inputs in all.
    let then = unix_s() - 3_600;
    let field = |name, value| format!("<{name}><dateTime>{then}</dateTime><value>{value}</value></{name}>");
    let [connected, mode, charge] =
        [field("genConnectStatus", "07"), field("operationalModeStatus", "2"), field("stateOfChargeStatus", "5500")];
    let status = format!("<DERStatus {NS}>{connected}{mode}<readingTime>{then}</readingTime>{charge}</DERStatus>");
    for home in (1..=HOMES).map(|nth| Home { lfdi: lfdi(nth), ..aggregator.clone() }) {
        eventually(|| home.ask("PUT", "der/1/ders", &status).ok().filter(|answer| answer.status == 204));
    }
    let inputs = [("connected", "on"), ("mode", "code"), ("charge", "soc")];
    let declare = |(name, column)| format!("input {name}(home; {column}: number) at home optional fresh 2 h.");
    rig.write_program(300, &inputs.map(declare).concat());
    rig.run("deploy homes.rules --yes --timeout 90s");
    for (name, _) in inputs {
        eventually(|| rig.client().rows(name, &[]).ok().filter(|it| it.table.rows.len() == usize::from(HOMES)));
    }
}

#[test]
fn a_server_that_is_started_again_goes_on_from_the_last_readings() {
    let (mut rig, mut home) = one_home(&[], 60, 300);
    home.wait_for(5_000);
    for (signal, volts, export_w) in
        [(Signal::SIGTERM, 253, 2_000), (Signal::SIGKILL, 230, 5_000), (Signal::SIGKILL, 253, 2_000)]
    {
        let before = eventually(|| home.running());
        // Its gateway has most likely yet to take this.
        home.post(VOLTS, volts, unix_s());
        rig.signal("sep2", signal);
        rig.wait_for("sep2");
        home = home.at(rig.serve("sep2").unwrap());
        let first = eventually(|| home.running());
        let is_right = if signal == Signal::SIGTERM { first.export_w == export_w } else { first.export_w <= export_w };
        assert!(is_right || first.mrid == before.mrid, "a new control rests on the older reading");
        home.wait_for(export_w);
    }
}

#[test]
fn the_readings_that_release_0_6_0_stored_are_taken_up() {
    let (mut rig, home) = one_home(&[], 60, 300);
    rig.kill("sep2");
    let stored = format!(r#"{{"{}":[["voltage",{},[1.1,1.1]]]}}"#, home.lfdi.to_string().to_lowercase(), unix_s());
    rig.write("cluster/sep2/data/gateways/f1/readings.json", &stored);
    home.at(rig.serve("sep2").unwrap()).wait_for(2_000);
}

#[test]
fn a_new_home_is_told_that_it_has_no_limit_only_once_its_gateway_knows_that() {
    let (poles, [first, added, unclaimed]) = (["p1", "p2"], [(); 3].map(|()| Home::new()));
    let mut rig = Rig::start(&poles, &format!("id,sep2\nh1,{}", first.lfdi), 300);
    rig.write("cluster/sep2/sep2.toml", "listen = '127.0.0.1:0'\nregistration = 'out-of-band'");
    let server = rig.serve("sep2").unwrap();
    first.at(server).wait_for(5_000);
    rig.write("cluster/grid/meter.csv", &format!("id,bus,gateway,sep2\nm1,b1,f1,{}\n", unclaimed.lfdi));
    rig.write_program(
        300,
        "table meter(id; bus) at bus. input site(meter; kw: number) at meter optional fresh 10 min.",
    );
    rig.run("deploy homes.rules --grid cluster/grid --yes");
    assert!(eventually(|| unclaimed.at(server).get("derp/1/dderc")).all("value").is_empty());

    poles.into_iter().for_each(|pole| rig.kill(pole));
    rig.output(&format!("grid put home id=h2 bus=b1 gateway=f1 sep2={} --yes --timeout 2s", added.lfdi));
    eventually(|| added.at(server).get("/dcap"));
    let until = unix_s() + 12;
    while unix_s() < until {
        assert!(added.at(server).get("derp/1/dderc").is_none_or(|it| it.all("value") == ["1500"]));
    }
}

#[test]
fn under_the_shortest_lease_each_control_lasts_until_the_next_poll() {
    let (rig, home) = one_home(&[], 8, 18);
    let first = home.wait_for(5_000);
    eventually(|| {
        let (now, control) = (unix_s(), home.running().unwrap());
        assert!(now + 8 <= control.end && control.end <= unix_s() + 18, "{control:?} at {now}");
        (now > first.end).then_some(())
    });

    rig.write_program(17, "");
    for change in ["deploy homes.rules --yes", "grid put home id=h1 poll_s=9"] {
        assert!(rig.says(change).contains("is too short for `h1`"), "{change}");
    }
}

#[test]
fn a_stop_bounds_the_default_and_is_confirmed_only_by_a_response_and_a_later_reading() {
    let (rig, home) = one_home(&[], 60, 300);
    home.say_started(&home.wait_for(5_000));
    let before = unix_s();
    assert_eq!(rig.output("stop --reason test").status.code(), Some(4));
    home.post(WATTS, 0, before);
    eventually(|| (rig.standing("h1") == "sent").then_some(()));

    let control = home.wait_for(0);
    assert_eq!((home.default_w(), &*rig.standing("h1")), (Some(0), "sent"));
    home.say_started(&control);
    assert_eq!(eventually(|| Some(rig.standing("h1")).filter(|it| it != "sent")), "acknowledged");
    for (imported_w, standing) in [(-3_000, "contradicted"), (200, "seen")] {
        eventually(|| {
            home.post(WATTS, imported_w, unix_s());
            (rig.standing("h1") == standing).then_some(())
        });
    }

    rig.run("lift stop");
    home.wait_for(5_000);
    assert_eq!(home.default_w(), Some(1_500));
}

#[test]
fn a_server_with_an_empty_disk_serves_the_same_clients_and_the_one_that_it_replaced_serves_nothing() {
    let (mut rig, home) = one_home(&[], 60, 300);
    assert_eq!(home.claim("41020000002"), 201);
    home.wait_for(5_000);
    let registration = home.get("rg").unwrap().body;

    rig.signal("sep2", Signal::SIGSTOP);
    let moved = home.at(rig.serve("spare").unwrap());
    assert_eq!(moved.get("rg").unwrap().body, registration);
    assert_eq!(moved.get("cp").unwrap().all("connectionPointId"), ["41020000002"]);
    assert_eq!(eventually(|| moved.default_w()), 1_500, "it is never served a default with no limit");
    moved.wait_for(5_000);

    rig.signal("sep2", Signal::SIGCONT);
    assert!(home.get("/dcap").is_none());
    assert_eq!(rig.wait_for("sep2"), Some(4));
    assert_eq!(rig.serve("sep2"), None, "its machine may only have started again");
    assert_eq!(rig.log_of("sep2").matches("another server has taken this one's place").count(), 2);
    moved.post(VOLTS, 253, unix_s());
    moved.wait_for(2_000);
}

#[test]
fn a_server_that_reaches_its_hosts_and_no_keeper_serves_until_it_is_replaced() {
    let (mut rig, home) = one_home(&[], 2, 8);
    let first = home.wait_for(5_000);
    rig.hide_the_keepers_from("sep2");
    eventually(|| rig.log_of("sep2").contains("cannot follow the keepers").then_some(()));
    eventually(|| home.running().filter(|control| control.created > first.end));

    let moved = home.at(rig.serve("spare").unwrap());
    moved.wait_for(5_000);
    assert!(home.ask("GET", "/dcap", "").is_err());
}

#[test]
fn control_goes_on_with_every_keeper_dead_and_a_server_that_is_cut_off_serves_nothing() {
    let (poles, [early, late]) = (["p1", "p2"], [(); 2].map(|()| Home::new()));
    let homes = format!("id,sep2,poll_s,clock_error_s\nh1,{},2,0\nh2,{},2,0", early.lfdi, late.lfdi);
    let mut rig = Rig::start(&poles, &homes, 8);
    let server = rig.serve("sep2").unwrap();
    let (early, late) = (early.at(server), late.at(server));
    early.register();
    let first = early.wait_for(5_000);

    KEEPERS.into_iter().for_each(|keeper| rig.kill(keeper));
    assert_eq!(eventually(|| late.try_to_register().filter(|_| unix_s() > first.end)), 503);
    eventually(|| early.get("/dcap"));
    early.post(VOLTS, 253, unix_s());
    early.wait_for(2_000);

    rig.relay.cut_off("sep2", &poles);
    eventually(|| early.ask("GET", "/dcap", "").err());
}

#[test]
fn a_new_server_waits_while_the_old_one_may_have_the_hosts_unless_it_is_told_that_that_is_off() {
    let (poles, home) = (["p1", "p2"], Home::new());
    let mut rig = Rig::start(&poles, &format!("id,sep2,poll_s,clock_error_s\nh1,{},2,0", home.lfdi), 8);
    let home = home.at(rig.serve("sep2").unwrap());
    home.register();
    home.wait_for(5_000);

    rig.kill("sep2");
    poles.into_iter().for_each(|pole| rig.kill(pole));
    let [log, mark] = ["spare.log", "cluster/spare/data/only-server"].map(|name| rig.path(name));
    let operator = std::thread::spawn(move || {
        eventually(|| std::fs::read_to_string(&log).ok().filter(|log| log.contains("it serves nothing yet")));
        std::fs::write(mark, "").unwrap();
    });
    let moved = home.at(rig.serve("spare").unwrap());
    operator.join().unwrap();
    eventually(|| moved.get("/dcap"));
}

#[test]
fn a_registration_that_a_restore_has_undone_is_saved_again_by_the_server_or_at_the_clients_next_poll() {
    let home = Home::new();
    let mut rig = Rig::start(&[], &format!("id,sep2\nh1,{}", home.lfdi), 300);
    rig.run("backup before");
    let home = home.at(rig.serve("sep2").unwrap());
    home.register();
    let is_saved = |rig: &Rig| rig.says("facts sep2_registered").contains(&home.lfdi.to_string());
    rig.run("restore before --yes");
    eventually(|| is_saved(&rig).then_some(()));

    rig.kill("sep2");
    rig.run("restore before --yes");
    rig.serve("sep2").unwrap();
    eventually(|| is_saved(&rig).then_some(()));

    rig.kill("sep2");
    rig.run("restore before --yes");
    let home = home.at(rig.serve("spare").unwrap());
    assert!(!is_saved(&rig));
    home.wait_for(5_000);
    assert!(is_saved(&rig));
}

#[test]
fn an_aggregator_has_the_devices_that_the_grid_model_gives_it() {
    let [one, other] = [(); 2].map(|()| Home::new());
    let [h1, h2] = [1, 2].map(|byte| Lfdi([byte; 20]));
    let homes = format!("id,sep2,aggregator,nmi,ramp_s\nh1,{h1},{},41020000002,\nh2,{h2},{},,", one.lfdi, other.lfdi);
    let mut rig = Rig::start(&[], &homes, 300);
    let server = rig.serve("sep2").unwrap();
    let of = |aggregator: &Home, lfdi| Home { lfdi, ..aggregator.at(server) };

    assert_eq!([h2, Lfdi([3; 20])].map(|lfdi| of(&one, lfdi).try_to_register()), [Some(403); 2]);
    of(&one, h1).register();
    assert_eq!(["41020000026", "41020000002"].map(|nmi| of(&one, h1).claim(nmi)), [400, 201]);
    of(&one, h1).wait_for(5_000);
    assert!(of(&other, h1).controls().is_none());
    eventually(|| rig.says("status").contains("it has not registered").then_some(()));
    rig.run(&format!("put sep2_registered lfdi={h2} unix_s=0 category=0"));
    of(&other, h2).wait_for(5_000);

    assert!(rig.says(&format!("grid put home id=h2 sep2={h1}")).contains("have the same LFDI"));
    rig.run(&format!("grid put home id=h1 aggregator={} ramp_s=2.5", other.lfdi));
    eventually(|| of(&other, h1).get("derp/1/derc?l=9").filter(|list| list.all("rampTms").contains(&"250".into())));
    assert!(of(&one, h1).ask("GET", "/dcap", "").is_err());
    rig.run(&format!("delete sep2_registered lfdi={h2}"));
    eventually(|| {
        assert!(of(&other, h2).get("fsa").is_some(), "a client that cannot find its device forgets its default");
        rig.says("facts sep2_registered").contains(&h2.to_string()).then_some(())
    });
    assert!(of(&other, h2).get("fsa").is_some());
}

#[test]
fn a_schedule_is_published_ahead_only_where_it_tightens_the_default() {
    let (rig, home) = one_home(&[], 60, 300);
    rig.write_program(
        300,
        "schedule envelope(home; export_limit: number) at home optional. export_limit(H, Kw) if envelope(H, Kw).",
    );
    rig.run("deploy homes.rules --yes");
    let at = |minutes: i64| unix_s() / 60 * 60 + minutes * 60;
    let [tight, loose, far] = [20, 30, 120].map(at);
    let rows =
        [(tight, "0.7"), (loose, "4"), (far, "0.5")].map(|(from, kw)| format!("h1,{from},{},{kw}\n", from + 600));
    rig.write("rows.csv", &format!("home,from,until,export_limit\n{}", rows.concat()));
    rig.run("schedule envelope --from rows.csv");

    let ahead = || home.controls().unwrap_or_default().into_iter().filter(|it| it.start > unix_s());
    let found = eventually(|| {
        Some(Vec::from_iter(ahead().map(|it| (it.start, it.end, it.export_w)))).filter(|it| !it.is_empty())
    });
    assert_eq!(found, [(tight, tight + 600, 700)]);
    // Its rows outlast it.
    rig.write_program(300, "");
    rig.run("deploy homes.rules --yes --shelve envelope");
    eventually(|| (ahead().count() == 0).then_some(()));
    rig.run("rollback --yes");
    eventually(|| (ahead().count() > 0).then_some(()));
    rig.output("stop --reason test");
    home.wait_for(0);
    assert_eq!(ahead().count(), 0);
}
