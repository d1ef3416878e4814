//! What is served, and what is reported.

use poletop_number::Number;
use poletop_sep2::*;

use crate::rig::*;

fn number(text: &str) -> Number {
    text.parse().unwrap()
}

#[test]
fn a_lease_of_under_two_polls_and_the_margin_is_refused() {
    let rig = Rig::new();
    let (_, lfdi) = rig.admit(Role::Direct);
    let put = |lease_s| rig.server.fleet().put(Device { terms: Terms { lease_s, ..TERMS }, ..device(lfdi, lfdi) });
    assert_eq!(put(131), Err(Refused::ShortLease { lease_s: 131, least_s: 132 }));
    assert_eq!(put(132), Ok(()));
}

#[test]
fn a_setpoint_is_a_control_that_ends_before_its_lease_and_the_response_names_its_value() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let expires = rig.clock.now() + 3000;
    let setpoint = Setpoint { version: 1, failsafe: 1500, lease: Some(Lease { value: 100_009, expires }) };
    rig.server.fleet().write(lfdi, Output::ExportLimit, setpoint).unwrap();

    let list = client.get(&format!("/edev/{lfdi}/derp/1/derc"));
    assert_eq!([list.all("value"), list.all("multiplier")].concat(), ["10000", "1"]);
    let end: i64 = ["start", "duration"].iter().map(|name| list.all(name)[0].parse::<i64>().unwrap()).sum();
    assert_eq!(end, expires - 5);
    assert_eq!(client.get(&format!("/edev/{lfdi}/derp/1/dderc")).all("value"), ["1500"]);

    let respond = |client: &mut Client, device| {
        let body = sound_body(device, "/rsp");
        let subject = body.split("subject>").nth(1).unwrap().trim_end_matches("</");
        client.ask("POST", &format!("/edev/{device}/rsp"), &body.replace(subject, &list.all("mRID")[0])).status
    };
    let (mut other, its_own) = rig.inverter();
    assert_eq!((respond(&mut other, its_own), respond(&mut client, lfdi)), (400, 201));
    let response = Report::Response { values: [(Output::ExportLimit, 100_009)].into(), status: 2, at: Some(5) };
    assert_eq!(Vec::from_iter(rig.reports.try_iter()), [(lfdi, response)]);

    // As after a start with an empty disk.
    rig.server.fleet().expel(lfdi);
    rig.server.fleet().admit(lfdi, Role::Direct).unwrap();
    rig.server.fleet().put(device(lfdi, lfdi)).unwrap();
    assert_eq!(respond(&mut client, lfdi), 201);
    assert!(rig.reports.try_recv().is_err());
}

#[test]
fn the_default_control_has_a_new_mrid_only_when_it_changes() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let [first, same, other] = [(1, 1500), (2, 1500), (3, 0)].map(|(version, failsafe)| {
        rig.server.fleet().write(lfdi, Output::ExportLimit, Setpoint { version, failsafe, lease: None }).unwrap();
        client.get(&format!("/edev/{lfdi}/derp/1/dderc")).all("mRID")
    });
    assert!(first == same && same != other);
}

#[test]
fn an_aggregators_devices_are_paged_with_the_newest_first() {
    let rig = Rig::new();
    let (identity, owner) = rig.admit(Role::Aggregator);
    let site = |nth: u16| Lfdi(*nth.to_be_bytes().repeat(10).first_chunk().unwrap());
    for nth in 0..600 {
        rig.server.fleet().put(Device { registered: nth.into(), ..device(site(nth), owner) }).unwrap();
    }
    let mut client = rig.connect(&identity);
    let pages = [0, 255, 510, 600, usize::MAX].map(|start| client.get(&format!("/edev?l=1000&s={start}")));
    assert!(pages[2].body.contains(r#"all="600" results="90""#));
    let listed: Vec<String> = pages.iter().flat_map(|page| page.all("lFDI")).collect();
    assert_eq!(listed, Vec::from_iter((0..600).rev().map(|nth| site(nth).to_string())));
    assert_eq!(client.get("/edev").all("lFDI").len(), 1);
    assert_eq!(client.get("/edev?s=-1").status, 400);
}

#[test]
fn controls_are_paged_from_a_time() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let first = rig.clock.now() + 6000;
    let starts = [0, 1, 2, 3, 4].map(|nth| first + nth * 600);
    let period = |&start| Period { start, end: start + 600, stagger_s: 0, values: [(Output::LoadLimit, 1)].into() };
    rig.server.fleet().schedule(lfdi, starts.iter().map(period).collect()).unwrap();
    let page = client.get(&format!("/edev/{lfdi}/derp/1/derc?a={}&s=1&l=9", starts[1]));
    assert_eq!(page.all("start"), [starts[3], starts[4]].map(|start| start.to_string()));
    assert!(client.get(&format!("/edev/{lfdi}/derp/1/actderc?l=9")).all("start").is_empty());
}

#[test]
fn controls_do_not_change_between_the_pages_of_one_reading() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let first = rig.clock.now() + 6000;
    let period = |nth: i64| {
        let start = first + nth * 600;
        Period { start, end: start + 600, stagger_s: 0, values: [(Output::LoadLimit, 1)].into() }
    };
    let mut starts = |page| client.get(&format!("/edev/{lfdi}/derp/1/derc?s={page}&l=2")).all("start");
    rig.server.fleet().schedule(lfdi, (1..5).map(period).collect()).unwrap();
    let mut read = starts(0);
    rig.server.fleet().schedule(lfdi, (0..5).map(period).collect()).unwrap();
    // Controls are made at most once a second.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    read.extend([2, 4].map(&mut starts).concat());
    assert_eq!(read, Vec::from_iter((1..5).map(|nth| period(nth).start.to_string())));
    assert_eq!(starts(0)[0], first.to_string());
}

#[test]
fn readings_are_reported_with_their_kind_scale_and_time() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let point = client.ask("POST", "/mup", &sound_body(lfdi, "/mup")).location.unwrap();
    let post = sound_body(lfdi, "/mup/01");
    assert_eq!(client.ask("POST", &point, &post).status, 201);
    let kind = ReadingKind { unit: 29, qualifier: 2, phase: 0, flow: 0, accumulation: 0 };
    let reports = Vec::from_iter(rig.reports.try_iter());
    let Report::Readings(readings) = &reports[0].1 else { panic!("{reports:?}") };
    let volts = Reading {
        role_flags: 3,
        kind,
        value: number("240.1"),
        start: Some(5),
        seconds: 300,
        quality_flags: Some(1),
        declared_phases: 0,
        has_no_period: false,
        point: 1,
        declared_points: 1,
        points_with_its_unit: 1,
        declarations: readings[0].declarations,
    };
    assert_eq!(reports, [(lfdi, Report::Readings(vec![volts]))]);

    let undeclared = post.replace("<mRID>02", "<mRID>03");
    let half_sound = format!("<MirrorMeterReadingList {NS}>{post}{undeclared}</MirrorMeterReadingList>");
    for unsound in [half_sound, post.replace("2401", "99999999999999"), post.replace("2401", "24.1")] {
        assert_eq!(client.ask("POST", &point, &unsound).status, 400);
    }
    assert!(rig.reports.try_recv().is_err());
}

#[test]
fn a_reading_says_which_phases_are_declared_and_one_of_a_set_is_dated_by_its_number() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let point = client.ask("POST", "/mup", &sound_body(lfdi, "/mup")).location.unwrap();
    let meter = |phase, set| {
        let kind = format!("<intervalLength>10</intervalLength><phase>{phase}</phase><uom>38</uom>");
        format!(
            "<MirrorMeterReading {NS}><mRID>{phase:04}</mRID>{set}<ReadingType>{kind}</ReadingType></MirrorMeterReading>"
        )
    };
    let readings = [2, 0, 1].map(|nth| format!("<Reading><value>{nth}</value><localID>0{nth}</localID></Reading>"));
    let period = "<timePeriod><duration>30</duration><start>100</start></timePeriod>";
    let set = format!("<MirrorReadingSet><mRID>09</mRID>{period}{}</MirrorReadingSet>", readings.concat());
    for body in [meter(65, ""), meter(128, &set)] {
        assert_eq!(client.ask("POST", &point, &body).status, 201);
    }
    let Some((_, Report::Readings(readings))) = rig.reports.try_iter().last() else { panic!() };
    let told = Vec::from_iter(readings.iter().map(|it| (it.value, it.start.unwrap(), it.seconds, it.declared_phases)));
    assert_eq!(told, [("0", 100), ("1", 110), ("2", 120)].map(|(value, start)| (number(value), start, 10, 128 | 64)));
}

#[test]
fn a_client_that_keeps_choosing_new_mrids_keeps_its_latest_points() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    for nth in 10..90 {
        let point = sound_body(lfdi, "/mup").replace("<mRID>0", &format!("<mRID>{nth}0"));
        assert_eq!(client.ask("POST", "/mup", &point).status, 201);
    }
    assert_eq!(client.get("/mup?l=99").all("mRID"), Vec::from_iter((26..90).rev().map(|nth| format!("{nth}01"))));
}

#[test]
fn a_form_is_reported_scaled_and_one_with_a_hole_is_refused() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let (path, body) = (format!("/edev/{lfdi}/der/1/dercap"), sound_body(lfdi, "/dercap"));
    // With a byte-order mark, a declaration and a comment, and a field of a later edition.
    let saved =
        format!("\u{feff}<?xml version=\"1.0\"?>\r\n{}", body.replace("<value>5", "<later/><value>\r\n5<!-- -->"));
    assert_eq!(client.ask("PUT", &path, &saved).status, 204);
    let Ok((_, Report::Form(FormKind::Capability, fields))) = rig.reports.try_recv() else { panic!() };
    let values = ["rtgMaxW", "rtgOverExcitedPF", "doeModesSupported"].map(|name| fields[name].clone());
    assert_eq!(values, ["5000", "0.95", "15"].map(|text| Field::Number(number(text))));

    let holes =
        [("rtgMaxW", "other"), ("<value>500</value>", ""), ("500", "40000"), ("<type>", "<type>1</type><type>")];
    for (from, to) in holes.into_iter().chain([("DERCapability", "DERSettings"), ("2030.5:ns", "other")]) {
        assert_eq!(client.ask("PUT", &path, &body.replace(from, to)).status, 400, "{from}");
    }
    assert!(rig.reports.try_recv().is_err());
    assert_eq!(client.get(&path).all("value"), ["500"]);
}

#[test]
fn a_clients_text_stays_text() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    let event = sound_body(lfdi, "/lel").replace("]]&gt;", "&lt;/details&gt;&amp;");
    let location = client.ask("POST", &format!("/edev/{lfdi}/lel"), &event).location.unwrap();
    for path in [location, format!("/edev/{lfdi}/lel")] {
        assert_eq!(client.get(&path).all("details"), ["</details>&\""]);
    }
}
