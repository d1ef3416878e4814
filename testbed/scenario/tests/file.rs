//! Scenario files, good and bad.

use std::fs;
use std::time::Duration;

use poletop_scenario::*;

const START: &str = "grid = \"grid\"\nprogram = \"p.rules\"\nseconds = 10\n";

fn load(text: &str) -> Result<Scenario, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    fs::create_dir(path("grid")).unwrap();
    fs::write(path("grid/controller.csv"), "id,substation,kind\nsub1,a,substation\npole1,a,pole\n").unwrap();
    fs::write(path("grid/feeder.csv"), "id\nf1\n").unwrap();
    fs::write(path("grid/bus.csv"), "id\nb1\n").unwrap();
    fs::write(path("sky.csv"), "at_s,w_m2\n0,-3\n2,500\n5,1100\n").unwrap();
    fs::write(path("p.rules"), "// nothing").unwrap();
    fs::write(path("s.toml"), text).unwrap();
    Scenario::load(&path("s.toml")).map_err(|refusal| refusal.to_string())
}

#[test]
fn every_event_is_read_and_put_in_order() {
    let events = r#"event = [
        { at = 9, do = "put", relation = "ceiling", row = { feeder = "f1", pu = 1.04 } },
        { at = 1, do = "sun", feeders = ["f1"], to = 1, over = 2.5 },
        { at = 1, do = "load", to = 2 },
        { at = 1, do = "source", to = 1.02 },
        { at = 2, do = "oscillate", buses = ["b1"], centre_pu = 1.05, amplitude_pu = 0.01, period = 0.4, for = 3 },
        { at = 2, do = "freeze", for = 5 },
        { at = 2, do = "mute", buses = ["b1"], for = 1 },
        { at = 2, do = "readings", from = "grid" },
        { at = 3, do = "kill", controllers = "leader", for = 1, disk = "corrupt" },
        { at = 3, do = "pause", controllers = "keepers", for = 1 },
        { at = 3, do = "cut", controllers = ["pole1"], one_way = true, devices = true },
        { at = 3, do = "links", loss = 0.5, pole_kbit_s = inf },
        { at = 3, do = "clock", controllers = ["sub1"], offset = -300 },
        { at = 4, do = "deploy", program = "p.rules", grid = "grid" },
        { at = 4, do = "delete", relation = "ceiling", row = { feeder = "f1" } },
    ]"#;
    let scenario = load(&format!("{START}{events}\n[links]\ndelay_ms = 20")).unwrap();
    assert_eq!((scenario.events.len(), scenario.plant_events().count(), scenario.deployments().len()), (15, 7, 2));
    assert_eq!((scenario.length, scenario.links.delay_ms), (Duration::from_secs(10), 20.0));
    assert_eq!(scenario.devices.response_s, 0.3);
    let Happening::Operator(last) = &scenario.events[14].happening else { panic!("not in order of time") };
    assert_eq!(last.to_string(), "ceiling feeder=f1 pu=1.04");
}

#[test]
fn gateways_their_links_and_their_faults_are_read_saved_and_read_again() {
    let text = r#"board_cores = 0.25
    event = [
        { at = 1, do = "kill", gateways = ["b1"], for = 2, disk = "old" },
        { at = 2, do = "pause", gateways = "all", for = 1 },
        { at = 3, do = "cut", gateways = ["b1"], one_way = true },
        { at = 4, do = "fill", gateways = ["b1"], for = 1 },
        { at = 5, do = "device_links", loss = 0.5, for = 1 },
        { at = 6, do = "device_links", gateways = ["b1"], controllers = ["pole1"], delay_ms = 80 },
    ]
    device_links = { delay_ms = 20, loss = 0.01 }"#;
    let read = load(&format!("{START}{text}")).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let read_again = Scenario::load(&read.save(folder.path()).unwrap()).unwrap();

    let links = Fault::Links;
    let expected = [
        ("b1", "", Fault::Kill { disk: Disk::Old }, Some(2)),
        ("", "", Fault::Pause, Some(1)),
        ("b1", "", Fault::Partition { one_way: true, devices: false }, None),
        ("b1", "", Fault::FullDisk, Some(1)),
        ("", "", links(ConditionsChange { loss: Some(0.5), ..Default::default() }), Some(1)),
        ("b1", "pole1", links(ConditionsChange { delay_ms: Some(80.0), ..Default::default() }), None),
    ];
    for scenario in [read, read_again] {
        let Scenario { board_cores, links, device_links, .. } = scenario;
        assert_eq!((board_cores, links.delay_ms, device_links.delay_ms, device_links.loss), (0.25, 0.0, 20.0, 0.01));
        assert_eq!(scenario.events.len(), expected.len());
        for ((_, event), expected) in scenario.plant_events().zip(expected) {
            let PlantEvent::Field { buses, controllers, fault, lasting } = event else { panic!("{event:?}") };
            assert_eq!((&*buses.concat(), &*controllers.concat(), *fault, lasting.map(|it| it.as_secs())), expected);
        }
    }
}

#[test]
fn measurements_become_a_ramp_from_each_row_to_the_next() {
    let event = format!("{START}[[event]]\nat = 1\ndo = \"sun\"\nfrom = \"sky.csv\"\n");
    let scenario = load(&format!("{event}column = \"w_m2\"\nscale = 0.001")).unwrap();
    let ramps = scenario.plant_events().map(|(at, event)| match event {
        PlantEvent::Ramp { quantity: Quantity::Sun, to, over, .. } => (at.as_secs(), over.as_secs(), *to),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(ramps), [(1, 0, 0.0), (1, 2, 0.5), (3, 3, 1.0)]);
    assert!(load(&event).unwrap_err().contains("need a column `sun`"));
    assert!(load(&format!("{event}column = \"w_m2\"")).unwrap_err().contains("sky.csv:2:"));
}

#[test]
fn a_mistake_is_refused_with_its_line_and_a_suggestion() {
    let event = "[[event]]\nat = 1\n";
    for (text, line, words) in [
        ("sede = 1".to_owned(), 4, "did you mean `seed`?"),
        ("sun = 2".to_owned(), 4, "a number from 0 to 1"),
        ("sun = nan".to_owned(), 4, "a number from 0 to 1"),
        ("sun = ".to_owned(), 4, "TOML"),
        ("readings = \"nowhere\"".to_owned(), 4, "cannot read"),
        ("[links]\ndelay = 20".to_owned(), 5, "`delay_ms`"),
        (format!("{event}do = \"kil\""), 6, "did you mean `kill`?"),
        (format!("{event}do = \"kill\""), 4, "`controllers` is missing"),
        (format!("{event}do = \"pause\"\ncontrollers = [\"pole2\"]"), 7, "did you mean `pole1`?"),
        (format!("{event}do = \"pause\"\ncontrollers = \"pole1\""), 7, "such as [\"pole1\"]"),
        ("[device_links]\ndelay = 20".to_owned(), 5, "`delay_ms`"),
        ("gateways.dark = { every_s = 5, shortest_s = 1, longest_s = 9 }".to_owned(), 4, "less than `every_s`"),
        ("gateways.stalls = { every_s = 5, longest_s = 1 }".to_owned(), 4, "`shortest_s` is missing"),
        ("gateways.weak = { loss = 0.1 }".to_owned(), 4, "`share` is missing"),
        ("devices.measure_every_s = 0.5".to_owned(), 4, "polls every 0.2 s"),
        (format!("{event}do = \"leave_out\""), 4, "`gateways` is missing"),
        ("board_cores = 0".to_owned(), 4, "a number from 0.001"),
        (format!("{event}do = \"kill\"\ngateways = [\"b2\"]"), 7, "`b1`"),
        (format!("{event}do = \"kill\"\ngateways = []"), 7, "this list is empty"),
        (format!("{event}do = \"freeze\"\nfor = 1e300"), 7, "a number from 0 to"),
        (format!("{event}do = \"freeze\"\nto = 1"), 7, "`to` means nothing here"),
    ] {
        let refusal = load(&format!("{START}{text}")).unwrap_err();
        assert!(refusal.contains(&format!("s.toml:{line}:")) && refusal.contains(words), "{text}\n{refusal}");
    }
}

#[test]
fn an_event_between_two_microseconds_comes_due_on_a_clock_that_counts_them() {
    let event = "[[event]]\nat = 1.3333333\ndo = \"pause\"\ncontrollers = \"all\"\nfor = 0.0000015";
    let mut timeline = Timeline::new(&load(&format!("{START}{event}")).unwrap());
    while let Some(at) = timeline.next_at() {
        assert!(!timeline.due(Duration::from_micros(at.as_micros() as u64), |_| Vec::new()).is_empty(), "{at:?}");
    }
}

#[test]
fn the_conditions_of_gateways_are_read_and_written_again() {
    let text = r#"
    devices.measure_every_s = 1
    event = [{ at = 1, do = "leave_out", gateways = ["b1"], for = 2 }, { at = 2, do = "links", extra_delay_ms = 700 }]
    [gateways]
    wired = true
    one_radio = true
    weak = { share = 0.1, loss = 0.05 }
    dark = { every_s = 60, shortest_s = 10, longest_s = 30 }
    stalls = { every_s = 600, shortest_s = 1, longest_s = 2 }
    until = 9"#;
    let read = load(&format!("{START}{text}")).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let read_again = Scenario::load(&read.save(folder.path()).unwrap()).unwrap();
    let spells = |times: [u64; 3]| {
        let [every, shortest, longest] = times.map(Duration::from_secs);
        Some(Spells { every, shortest, longest })
    };
    let expected = GatewayLinks {
        is_wired: true,
        has_one_radio: true,
        weak: Some((0.1, ConditionsChange { loss: Some(0.05), ..Default::default() })),
        dark: spells([60, 10, 30]),
        stalls: spells([600, 1, 2]),
        until: Some(Duration::from_secs(9)),
        ..Default::default()
    };
    for scenario in [read, read_again] {
        assert_eq!((scenario.gateways, scenario.devices.measure_every), (expected, Duration::from_secs(1)));
        let [first, second] = [0, 1].map(|index| &scenario.events[index].happening);
        assert!(
            matches!(first, Happening::Plant(PlantEvent::LeaveOut { buses, lasting: Some(_) }) if buses == &["b1"])
        );
        assert!(matches!(second, Happening::Fault { fault: Fault::Links(it), .. } if it.extra_delay_ms == Some(700.0)));
    }
}
