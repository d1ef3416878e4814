//! Runs whose answer is known: simulated on links with a fixed delay, and some then doctored.

use std::path::Path;
use std::time::Duration;

use poletop_language::Grid;
use poletop_record::{Record, Report, Source, Time, Write};
use poletop_scenario::{Conditions, Disk, Fault, Happening, PlantEvent, ProgramText, Request, Scenario, Who};
use poletop_timing::{Episode, Fate, Timing, episodes};

const DECLARATIONS: &str = r#"
    table bus(id; controller) at controller.
    table lamp(id; bus) at bus.
    fact most(; x: number) everywhere.
    input level(bus; x: number) at bus optional.
    output glow(lamp; x: number) at lamp take min.
    failsafe glow(L, -1) if lamp(L, _).
    total(sum X) if level(_, X).
    glow(L, X) if lamp(L, _), most(X).
"#;
const FOLLOW: &str = "glow(L, X) if lamp(L, _), total(X).";

fn grid(files: &[(&str, &str)]) -> Grid {
    Grid::parse(files.iter().map(|&(name, text)| (name.into(), text.into()))).unwrap()
}

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// The bus `a` has these levels from these seconds on. The lamps `l` and `m` have gateways of their own.
fn scenario(rules: &str, delay_ms: f64, levels: &[(f64, f64)]) -> Scenario {
    let lamps = grid(&[
        ("controller", "id,substation,kind\ns,x,substation\nt,x,substation\nu,x,substation\n"),
        ("bus", "id,controller\na,s\nb,s\nc,s\n"),
        ("lamp", "id,bus\nl,b\nm,c\n"),
    ]);
    let level = |level: f64| grid(&[("level", &format!("bus,x\na,{level}\nb,0\nc,100\n"))]);
    let program = ProgramText { name: "lamps.rules".into(), text: format!("{DECLARATIONS} {rules}") };
    let mut scenario = Scenario::new(lamps, program, seconds(levels.last().unwrap().0 + 6.0));
    (scenario.readings, scenario.device_links) = (Some(level(0.0)), Conditions { delay_ms, ..Default::default() });
    for &(at, to) in levels {
        scenario.add(seconds(at), Happening::Plant(PlantEvent::Readings(level(to))));
    }
    scenario
}

fn play(scenario: &Scenario) -> Record {
    poletop_sim::simulate(scenario, Default::default()).unwrap()
}

fn found(record: &Record) -> Vec<Episode> {
    let (episodes, resolution) = episodes(record).unwrap();
    assert_eq!(resolution, Duration::ZERO);
    episodes
}

fn timing(record: &Record) -> Timing {
    poletop_timing::time(record, &Report::new(record, Default::default(), Default::default())).unwrap()
}

fn millis(episode: &Episode) -> f64 {
    let Fate::Answered(took) = episode.fate else { panic!("{episode:?}") };
    took.as_secs_f64() * 1e3
}

fn writes<'r>(record: &'r mut Record, lamp: &str) -> &'r mut Vec<Write> {
    record.plant.writes.get_mut("glow").unwrap().get_mut(lamp).unwrap()
}

/// When the gateway of `a` first sampled a level above 0.
fn first_rise(record: &Record) -> Time {
    record.plant.readings["level"].devices["a"].iter().find(|it| it.values[0].to_f64() > 0.0).unwrap().at
}

/// A step may also wait at a node, which its writes then show.
#[test]
fn a_step_and_its_release_take_the_way_up_and_the_way_down() {
    for delay_ms in [10.0, 20.0, 40.0] {
        let record = play(&scenario(FOLLOW, delay_ms, &[(3.0, 50.0), (7.0, 0.0)]));
        let episodes = found(&record);
        assert_eq!(Vec::from_iter(episodes.iter().map(|it| (it.devices, it.in_time))), [(2, 2); 2]);
        assert_eq!(episodes[0].start, first_rise(&record));
        for (episode, back) in episodes.iter().zip([2, 1]) {
            let landed = record.plant.writes["glow"].values().map(|writes| writes[writes.len() - back].at).max();
            assert_eq!(episode.fate, Fate::Answered(landed.unwrap() - episode.start));
        }
        let quickest = episodes.iter().map(millis).fold(f64::INFINITY, f64::min);
        assert!((2.0 * delay_ms..2.0 * delay_ms + 1.0).contains(&quickest), "{delay_ms} ms: {episodes:?}");
    }
}

#[test]
fn the_least_step_counts_until_its_write() {
    let record = play(&scenario(FOLLOW, 20.0, &[(3.0, 0.000_001)]));
    let landed = record.plant.writes["glow"].values().map(|writes| writes.last().unwrap().at).max().unwrap();
    let fates = Vec::from_iter(found(&record).iter().map(|it| it.fate));
    assert_eq!(fates, [Fate::Answered(landed - first_rise(&record))]);
}

#[test]
fn one_device_decides_its_episode_unless_it_could_not_be_served() {
    let honest = play(&scenario(FOLLOW, 20.0, &[(3.0, 50.0)]));
    let (start, answer) = (first_rise(&honest), *honest.plant.writes["glow"]["m"].last().unwrap());
    let at = |millis| start + Duration::from_millis(millis);
    let late = |millis| Write { at: at(millis), ..answer };
    let lapse = |at| Write { at, source: Source::Lapse, value: poletop_language::Number::ONE.negated(), ..answer };
    let doctored = |ending: &[Write]| {
        let mut record = honest.clone();
        writes(&mut record, "m").pop();
        writes(&mut record, "m").extend(ending);
        record
    };
    for (ending, fate) in [
        (&[late(1_000)][..], Fate::Answered(seconds(1.0))),
        (&[late(1_001)], Fate::Answered(Duration::from_millis(1_001))),
        (&[], Fate::Unanswered),
        (&[Write { value: poletop_language::Number::from_f64(140.0), ..late(50) }], Fate::Unanswered),
        (&[lapse(at(10)), late(50)], Fate::FailedSafe),
        (&[lapse(Time(start.0 - 1)), late(50)], Fate::NeverBegan),
    ] {
        let (record, is_in_time) = (doctored(ending), fate == Fate::Answered(seconds(1.0)));
        let [episode] = &found(&record)[..] else { panic!("not one episode") };
        assert_eq!((episode.fate, episode.devices, episode.in_time), (fate, 2, 1 + u64::from(is_in_time)));
        let whole = timing(&record).whole;
        assert_eq!(whole.within_1s, Some(f64::from(is_in_time)));
        assert_eq!(whole.p99_ms.is_some(), matches!(fate, Fate::Answered(_)));
    }
    assert_eq!(found(&doctored(&[late(0)]))[0].in_time, 2, "one that moves in that very instant counts");
    for (out_from, devices) in [(990, 1), (1_010, 2)] {
        let mut record = doctored(&[]);
        record.plant.field.out_of_service.insert("bus/c".into(), [(at(out_from), at(3_100))].into_iter().collect());
        assert_eq!(found(&record)[0].devices, devices);
    }
}

#[test]
fn time_in_failsafe_is_of_the_time_that_devices_could_be_served() {
    let mut record = play(&scenario(FOLLOW, 20.0, &[(4.0, 0.0)]));
    let (zero, last) = (record.run.zero, *writes(&mut record, "m").last().unwrap());
    let lapse = Write { at: zero + seconds(2.0), source: Source::Lapse, ..last };
    writes(&mut record, "m").extend([lapse, Write { at: zero + seconds(6.0), ..last }]);
    assert_eq!(timing(&record).whole.failsafe_share, Some(4.0 / 20.0));
    let out = [(zero + seconds(1.0), zero + seconds(5.0))];
    record.plant.field.out_of_service.insert("bus/c".into(), out.into_iter().collect());
    assert_eq!(timing(&record).whole.failsafe_share, Some(1.0 / 16.0));
}

#[test]
fn a_timer_is_timed_from_when_it_is_due_whatever_its_gateway_has_counted() {
    let rules = "high(L) if lamp(L, _), total(X), X > 120. glow(L, 9) if lamp(L, _). glow(L, 0) if high(L) for 3 s.";
    let mut record = play(&scenario(rules, 20.0, &[(5.0, 50.0)]));
    let due = first_rise(&record) + seconds(3.0);
    writes(&mut record, "m").last_mut().unwrap().at = due + seconds(1.5);
    let [episode] = &found(&record)[..] else { panic!("not one episode") };
    assert_eq!((episode.start, episode.fate), (due, Fate::Answered(seconds(1.5))));

    // A gateway that never counts gains nothing by that.
    writes(&mut record, "m").pop();
    for series in record.plant.readings.get_mut("high_for_3").unwrap().devices.values_mut() {
        let stuck = std::mem::take(series);
        stuck
            .iter()
            .for_each(|sample| series.push(sample.at, &vec![poletop_language::Number::ZERO; sample.values.len()]));
    }
    assert_eq!(Vec::from_iter(found(&record).iter().map(|it| (it.start, it.fate))), [(due, Fate::Unanswered)]);
}

#[test]
fn a_reaction_by_way_of_a_state_is_timed_from_the_reading() {
    let rules = "state latch(lamp; on: 0..1 starts 0) at lamp kept.
        next latch(L, 1) if lamp(L, _), total(X), X > 120.
        set(sum On) if latch(_, On). glow(L, 0) if lamp(L, _), set(2). glow(L, 9) if lamp(L, _).";
    let record = play(&scenario(rules, 100.0, &[(5.0, 50.0)]));
    let [episode] = &found(&record)[..] else { panic!("not one episode") };
    assert_eq!(episode.start, first_rise(&record));
    assert!(millis(episode) >= 400.0, "{episode:?}");
}

#[test]
fn a_command_that_holds_is_timed_and_a_fact_is_not() {
    let rules = "output flash(lamp; x: number) at lamp hold. flash(L, 1) if lamp(L, _), total(X), X > 120. glow(L, 9) if lamp(L, _).";
    let mut scenario = scenario(rules, 40.0, &[(6.0, 50.0)]);
    let row = [("x".to_owned(), "3".to_owned())].into();
    scenario.add(seconds(1.0), Happening::Operator(Request::Put { relation: "most".into(), row }));
    let [episode] = &found(&play(&scenario))[..] else { panic!("not one episode") };
    assert!(episode.last.0 == "flash" && (80.0..85.0).contains(&millis(episode)), "{episode:?}");
}

#[test]
fn each_phase_is_given_apart() {
    let mut scenario = scenario(FOLLOW, 20.0, &[(2.0, 10.0), (6.0, 20.0), (8.0, 30.0), (16.0, 40.0)]);
    let (who, fault) = (Who::Named(vec!["u".into()]), Fault::Kill { disk: Disk::Keep });
    scenario.add(seconds(4.0), Happening::Fault { who, fault, lasting: Some(seconds(1.0)) });
    let row = [("x".to_owned(), "999".to_owned())].into();
    scenario.add(seconds(14.0), Happening::Operator(Request::Put { relation: "most".into(), row }));
    let phases = timing(&play(&scenario)).phases.into_iter();
    let phases = Vec::from_iter(phases.map(|it| (it.name, it.from_s.round() as u32, it.figures.devices)));
    assert_eq!(
        phases,
        [("ordinary", 0, 2), ("faults", 4, 4), ("ordinary", 10, 0), ("changes", 14, 2), ("ordinary", 19, 0)]
    );
}

/// The plant times over-voltage by itself, as it happens and with no reference.
#[test]
fn it_agrees_with_the_plant_on_an_over_voltage() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let program = ProgramText::read(&root.join("examples/programs/curtail.rules")).unwrap();
    let village = Grid::load(&root.join("cases/curtail/grid")).unwrap();
    let (links, device_links) = (Conditions::STANDARD, Conditions::STANDARD);
    let mut scenario = Scenario { sun: 0.3, links, device_links, ..Scenario::new(village, program, seconds(6.0)) };
    let (buses, period, lasting) = (vec!["f1b5".into()], seconds(9.0), Some(seconds(2.0)));
    let hold = PlantEvent::Oscillate { buses, centre_pu: 1.06, amplitude_pu: 0.0, period, lasting };
    scenario.add(seconds(3.0), Happening::Plant(hold));
    let record = play(&scenario);
    let plants = &record.plant.episodes[0];
    let ours = found(&record).into_iter().find(|it| it.start == plants.start).unwrap();
    assert_eq!(
        (ours.fate, ours.devices),
        (Fate::Answered(plants.end.unwrap() - plants.start), plants.inverters.into())
    );
}
