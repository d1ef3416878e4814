//! The record on disk, its packed readings, and how the report sorts episodes.

use std::time::Duration;

use poletop_language::{Grid, Number};
use poletop_plan::{NodeId, Revision};
use poletop_record::*;
use poletop_scenario::{Conditions, ProgramText, Roster};

fn at(seconds: f64) -> Time {
    Duration::from_secs_f64(seconds).into()
}

/// Feeder `big` has two inverters, on pole `p`; `small` has one, on pole `q`.
fn record() -> Record {
    let sheets = [
        ("controller", "id,substation,kind\ns,a,substation\np,a,pole\nq,a,pole\n"),
        ("feeder", "id,controller\nbig,s\nsmall,s\n"),
        ("bus", "id,feeder,controller\nb,big,p\nc,small,q\n"),
        ("inverter", "id,bus\ni,b\nj,b\nk,c\n"),
    ];
    let grid = Grid::parse(sheets.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
    let run = Run { zero: at(1.0), end: at(30.0), roster: Roster::of(&grid), ..Run::default() };
    let saved = Saved::alone(ProgramText { name: "p.rules".into(), text: "// nothing".into() }, grid);
    Record { run, revisions: [(Revision(1), saved.clone()), (Revision(2), saved)].into(), ..Record::default() }
}

fn episode(feeder: &str, start: f64, took: Option<f64>, back: Option<f64>) -> Episode {
    Episode {
        feeder: feeder.into(),
        start: at(start),
        end: took.map(|took| at(start + took)),
        back_within_limit: back.map(|back| at(start + back)),
        below_readings: None,
        inverters: 1,
        left_out: 1,
        not_in_model: 0,
        remodelled: 0,
    }
}

fn samples() -> Vec<Sample> {
    let sample = |n: u64| Sample {
        at: Time(n * 200_000 + n % 3),
        values: [(n as f64).sin(), if n == 40 { -9e11 } else { 9e11 }].map(Number::from_f64).into(),
    };
    (1..100).map(sample).collect()
}

fn series() -> Series {
    let mut series = Series::default();
    samples().iter().for_each(|sample| series.push(sample.at, &sample.values));
    series
}

#[test]
fn packed_readings_come_back_exactly() {
    let (samples, series) = (samples(), series());
    assert_eq!(series.iter().collect::<Vec<_>>(), samples);
    for (index, sample) in samples.iter().enumerate() {
        assert_eq!(series.taken_at(sample.at).as_ref(), Some(sample));
        assert_eq!(series.latest(Time(sample.at.0 - 1)).as_ref(), samples[..index].last());
        assert_eq!(series.since(sample.at).collect::<Vec<_>>(), samples[index..]);
    }
}

#[test]
fn a_record_comes_back_from_disk() {
    let mut record = record();
    let devices = [("i,1".into(), series())].into();
    record
        .plant
        .readings
        .insert("power".into(), InputRecord { key: "inverter".into(), columns: vec!["a".into(), "b".into()], devices });
    let (controller, value) = (NodeId::of("p"), Number::from_f64(1.5));
    let source = Source::Lapse;
    let lapse = Write { at: at(2.0), controller, revision: Revision(1), version: 7, value, source, expires: at(2.0) };
    let computed = Write { at: at(3.0), version: 8, value: Number::ZERO, source: Source::Rule, ..lapse };
    record.plant.writes.insert("limit".into(), [("i".into(), vec![lapse, computed])].into());
    let held = Write { at: at(2.5), source: Source::Rule, expires: Time::NEVER, ..lapse };
    record.plant.writes.insert("tap".into(), [("r".into(), vec![held])].into());
    let spell = |line, until| poletop_record::CommandSpell { line, from: at(1.0), until };
    record.plant.commands.push(spell(("ramp.x".into(), "i".into(), Some(value), "rate".into()), Time::NEVER));
    record.plant.commands.push(spell(("tap".into(), "r".into(), None, "hold".into()), Time::NEVER));
    record.plant.commands.push(spell(("dropped".into(), "r".into(), None, "hold".into()), at(2.0)));
    record.plant.field.links.push((at(0.0), Conditions { loss: 0.5, ..Conditions::default() }));
    record.plant.field.packets_by_second.insert("p".into(), vec![3, 4]);
    record.plant.totals.lag.add(Duration::from_millis(3), 5);
    record.run.relay_lag.add(Duration::from_millis(1), 2);
    record.faults.push(Fault { at: at(4.0), kind: FaultKind::PartitionDevices, controller: "q".into() });
    record.traces.push(Traces { controller, boot: u64::MAX, bytes: vec![1, 2], served_at: vec![Time(7)] });
    let (verb, what, request) = ("put".into(), "cap kw=\"1\"".into(), "r1".into());
    record.operator.push(Operation {
        sent: at(1.0),
        answered: at(2.0),
        verb,
        what,
        request,
        answer: Answer::Saved(Revision(2)),
    });

    let folder = tempfile::tempdir().unwrap();
    record.save(folder.path()).unwrap();
    record.save(folder.path()).unwrap();
    let back = Record::load(folder.path()).unwrap();
    assert_eq!((&back.run, &back.plant, &back.traces), (&record.run, &record.plant, &record.traces));
    assert_eq!((&back.faults, &back.operator), (&record.faults, &record.operator));
    assert_eq!(back.revisions[&Revision(2)].grid.sheets["bus"].row_count(), 2);
    let held = std::fs::read_to_string(folder.path().join("final.csv")).unwrap();
    assert_eq!(held, "output,device,value,source\nlimit,i,0.000000,rule\nramp.x,i,1.500000,rate\ntap,r,,hold\n");
    assert!(record.save(&folder.path().join("readings")).is_err(), "a folder of other files was written over");
}

#[test]
fn on_disk_the_faults_and_traces_of_gateways_join_those_of_controllers() {
    let mut record = record();
    let fault = |seconds, name: &str| Fault { at: at(seconds), kind: FaultKind::Kill, controller: name.into() };
    (record.faults, record.plant.faults) = (vec![fault(4.0, "q")], vec![fault(3.0, "bus/b")]);
    record.plant.traces.push(Traces {
        controller: NodeId::of("bus/b"),
        boot: 1,
        bytes: vec![3],
        served_at: Vec::new(),
    });
    let folder = tempfile::tempdir().unwrap();
    record.save(folder.path()).unwrap();
    let back = Record::load(folder.path()).unwrap();
    assert_eq!(back.all_faults(), [&fault(3.0, "bus/b"), &fault(4.0, "q")]);
    assert!(back.all_traces().eq(&record.plant.traces));
    assert_eq!(back.plant.traces, record.plant.traces, "the claims of several programs would go unchecked");
}

#[test]
fn episodes_are_classed_by_the_faults_on_their_own_feeder() {
    let mut record = record();
    let fault = |seconds, kind| Fault { at: at(seconds), kind, controller: "q".into() };
    record.faults = vec![fault(10.0, FaultKind::Pause), fault(11.0, FaultKind::Resume)];
    record.plant.episodes = vec![
        episode("small", 5.0, Some(0.125), None),
        episode("big", 10.5, Some(0.25), None),
        episode("small", 12.5, Some(1.5), None),
        episode("small", 20.0, None, Some(1.5)),
        episode("small", 25.0, None, Some(0.5)),
        episode("big", 29.0, None, None),
    ];
    let report = Report::new(&record, Promises::default(), Promises::default());
    let Reactions { healthy, fault_hit, largest_feeder, .. } = &report.reaction_ms;
    assert_eq!(
        (healthy.count, healthy.p50, healthy.p99, healthy.over_1s, healthy.unanswered),
        (3, Some(250.0), None, 1, 1)
    );
    assert_eq!((fault_hit.all.as_slice(), fault_hit.over_1s), ([1500.0].as_slice(), 1));
    assert_eq!(largest_feeder.all, [250.0]);
    assert_eq!(healthy.slowest.as_ref().map(|slowest| slowest.feeder.as_str()), Some("small"));
    let apart = Apart { passed_within_1s: 1, cut_short: 1, inverters_left_out: 6, ..Apart::default() };
    assert_eq!(report.episodes_apart, apart);
    assert!(!report.void);
}

#[test]
fn a_cut_within_the_noise_is_still_late_and_is_said_to_be_such() {
    let mut record = record();
    let asked = |took, asked: f64| Episode { below_readings: Some(at(5.0 + asked)), ..episode("big", 5.0, took, None) };
    record.plant.episodes = vec![asked(Some(0.5), 0.1), asked(Some(1.5), 0.1), asked(None, 0.1), asked(None, 1.1)];
    let report = Report::new(&record, Promises::default(), Promises::default());
    let Reaction { over_1s, unanswered, within_noise, max, .. } = report.reaction_ms.healthy;
    assert_eq!((over_1s, unanswered, within_noise, max), (3, 2, 2, None));
    assert!(report.to_string().contains("in 2 of those over 1 s"), "{report}");
}

#[test]
fn what_a_grid_model_left_out_is_shown_and_a_late_cut_beside_it_is_late() {
    let mut record = record();
    record.plant.episodes = vec![
        Episode { not_in_model: 2, remodelled: 1, ..episode("big", 5.0, Some(1.5), None) },
        Episode { inverters: 0, not_in_model: 1, ..episode("small", 5.0, Some(0.0), None) },
    ];
    let report = Report::new(&record, Promises::default(), Promises::default());
    assert_eq!((report.reaction_ms.healthy.count, report.reaction_ms.healthy.over_1s), (1, 1));
    let line = "3 inverters that the grid model did not have on the feeder, 1 remodelled in mid-episode; 1 episodes";
    assert!(report.to_string().contains(line), "{report}");
}

#[test]
fn a_fault_hits_the_feeders_that_its_controller_hosts_in_the_model_in_force() {
    let mut record = record();
    let swapped = Grid::parse([("bus".to_owned(), "id,feeder,controller\nb,big,q\nc,small,p\n".to_owned())]).unwrap();
    record.revisions.get_mut(&Revision(2)).unwrap().grid.sheets.extend(swapped.sheets);
    let deploy = |revision, seconds| {
        let (sent, verb, what, request) = (at(seconds), "deploy".into(), String::new(), String::new());
        Operation { sent, answered: sent, verb, what, request, answer: Answer::Saved(Revision(revision)) }
    };
    record.operator = vec![deploy(1, 0.0), deploy(2, 10.0)];
    record.faults = vec![Fault { at: at(2.0), kind: FaultKind::Kill, controller: "q".into() }];
    let episodes = [("big", 5.0, 0.125), ("small", 5.0, 0.25), ("big", 15.0, 0.5), ("small", 15.0, 0.75)];
    record.plant.episodes = episodes.map(|(feeder, start, took)| episode(feeder, start, Some(took), None)).into();
    let Reactions { healthy, fault_hit, .. } =
        Report::new(&record, Promises::default(), Promises::default()).reaction_ms;
    assert_eq!((healthy.all, fault_hit.all), (vec![125.0, 750.0], vec![250.0, 500.0]));
}

#[test]
fn a_merged_run_is_void_if_nobody_knows_which_requests_were_saved() {
    let is_void = |answer, histories: [Option<Vec<HistoryEntry>>; 2]| {
        let mut shares = Vec::from_iter(histories.into_iter().enumerate().map(|(machine, history)| {
            let mut share = record();
            (share.run.share, share.run.history) = (Some(Share { machine, machines: 2, start: 1 }), history);
            share
        }));
        let (verb, what, request) = ("put".into(), "cap kw=1".into(), "r1".into());
        shares[0].operator.push(Operation { sent: at(2.0), answered: at(3.0), verb, what, request, answer });
        shares.reverse();
        Report::new(&Record::merge(shares).unwrap(), Promises::default(), Promises::default()).void
    };
    assert!(is_void(Answer::Unknown, [None, None]));
    assert!(is_void(Answer::Unknown, [None, Some(Vec::new())]), "only the first machine works out the revisions");
    assert!(!is_void(Answer::Unknown, [Some(Vec::new()), None]));
    assert!(!is_void(Answer::Saved(Revision(2)), [None, None]));
}

#[test]
fn all_feeders_that_tie_for_the_largest_count_as_it() {
    let mut record = record();
    let one_each = Grid::parse([("inverter".to_owned(), "id,bus\ni,b\nk,c\n".to_owned())]).unwrap();
    record.revisions.values_mut().for_each(|saved| saved.grid.sheets.extend(one_each.sheets.clone()));
    record.plant.episodes = vec![episode("big", 5.0, Some(0.125), None), episode("small", 5.0, Some(0.25), None)];
    let report = Report::new(&record, Promises::default(), Promises::default());
    assert_eq!(report.reaction_ms.largest_feeder.all, [125.0, 250.0]);
}

#[test]
fn a_late_plant_or_a_broken_promise_voids_the_run() {
    let mut record = record();
    assert!(Report::new(&record, Promises { stale: 1, ..Promises::default() }, Promises::default()).void);
    record.plant.totals.lag.add(Duration::from_millis(1), 99);
    record.plant.totals.lag.add(Duration::from_millis(21), 1);
    assert!(!Report::new(&record, Promises::default(), Promises::default()).void);
    record.plant.totals.lag.add(Duration::from_millis(21), 1);
    assert!(Report::new(&record, Promises::default(), Promises::default()).void);
}

#[test]
fn a_fact_is_in_force_with_the_last_of_those_that_waited_with_it() {
    let mut record = record();
    let put = |revision, sent, answered| Operation {
        sent: at(sent),
        answered: at(answered),
        verb: "put".into(),
        what: String::new(),
        request: String::new(),
        answer: Answer::Saved(Revision(revision)),
    };
    record.operator = vec![put(2, 1.0, 1.5), put(3, 2.0, 3.0), put(4, 2.5, 3.0)];
    let (controller, value, source) = (NodeId::of("p"), Number::ZERO, Source::Rule);
    let write = Write { at: at(3.25), controller, revision: Revision(4), version: 1, value, source, expires: at(5.0) };
    record.plant.writes.insert("limit".into(), [("i".into(), vec![write])].into());
    let changes = Report::new(&record, Promises::default(), Promises::default()).changes;
    assert_eq!(Vec::from_iter(changes.iter().map(|it| it.in_force_ms)), [None, Some(1250.0), Some(750.0)]);
}

#[test]
fn an_offer_that_never_began_is_missed_and_weighs_as_much_as_its_inverters() {
    let mut record = record();
    let offer = |(inverters, unready, late)| Offer { feeder: "big".into(), start: at(5.0), inverters, unready, late };
    record.plant.offers = [(10, 0, 0), (20, 0, 0), (30, 1, 0), (140, 0, 1), (0, 0, 0)].map(offer).into();
    let totals = &mut record.plant.totals;
    (totals.servable_inverter_s, totals.unserved_inverter_s, totals.left_out_inverter_s) = (60.0, 3.0, 20.0);
    let folder = tempfile::tempdir().unwrap();
    record.save(folder.path()).unwrap();
    let report = Report::new(&Record::load(folder.path()).unwrap(), Promises::default(), Promises::default());
    let (within_1s, within_1s_by_inverters) = (Some(0.5), Some(0.15));
    let expected = Offered { count: 4, never_began: 1, late: 1, within_1s, within_1s_by_inverters, unanswerable: 1 };
    assert_eq!(report.offered, expected);
    assert_eq!((report.servable.failsafe_share, report.servable.left_out_share), (Some(0.05), Some(0.25)));
    assert!(report.to_string().contains("50.0% were answered within 1 s, or 15.0% by inverters"), "{report}");
}

#[test]
fn episodes_are_classed_by_the_hosts_that_the_plan_chose() {
    let mut record = record();
    let pause = |(name, from, to): (&str, f64, f64)| {
        [(from, FaultKind::Pause), (to, FaultKind::Resume)].map(|(seconds, kind)| Fault {
            at: at(seconds),
            kind,
            controller: name.into(),
        })
    };
    let pauses = [("q", 5.0, 7.0), ("s", 10.0, 11.0), ("p", 15.0, 16.0), ("s", 20.0, 22.0), ("q", 21.0, 22.0)];
    record.faults = pauses.into_iter().flat_map(pause).collect();
    // The first host has just failed; failed a while ago; the second has; the third has; and the first two have.
    let episodes = [(4.95, 0.125), (6.0, 0.25), (10.0, 0.375), (15.0, 0.5), (21.0, 0.625)];
    record.plant.episodes = episodes.map(|(start, took)| episode("big", start, Some(took), None)).into();
    let hosts = Hosts(vec![(at(0.0), [("big".into(), [["q", "s", "p"].map(String::from).to_vec()].into())].into())]);
    let found = Report::with_hosts(&record, Promises::default(), Promises::default(), &hosts).reaction_ms;
    assert_eq!((found.host_failed.all, found.first_host_failed.all), (vec![125.0, 250.0, 375.0, 625.0], vec![125.0]));
}

#[test]
fn each_change_has_the_times_of_its_own_revision() {
    let mut record = record();
    let put = |answer| {
        let (verb, what, request) = ("put".into(), String::new(), String::new());
        Operation { sent: at(2.0), answered: at(3.0), verb, what, request, answer }
    };
    record.operator = [Answer::Saved(Revision(3)), Answer::Refused, Answer::Saved(Revision(2))].map(put).into();
    let times = (1..=200).rev().map(|ms| (2, ms)).chain([(3, 7)]);
    let mut report = Report::new(&record, Promises::default(), Promises::default());
    report.note_times_in_force(&record, times.map(|(revision, ms)| (Revision(revision), Duration::from_millis(ms))));
    let reached = |count, p50, p99, max| Some(Reached { count, p50, p99, max });
    let found = Vec::from_iter(report.changes.into_iter().map(|change| change.reachable_ms));
    assert_eq!(found, [reached(1, 7.0, 7.0, 7.0), None, reached(200, 100.0, 198.0, 200.0)]);
}

#[test]
fn a_pole_pays_for_what_it_forwards_and_cpu_is_shared_over_all_packets() {
    let mut record = record();
    record.run.end = at(11.0);
    let sent =
        |packets_out| poletop_scenario::Traffic { packets_out, bytes_out: 100 * packets_out, ..Default::default() };
    record.run.usage.insert("p".into(), Usage { traffic: sent(100), cpu_s: Some(0.5), ..Usage::default() });
    let field = &mut record.plant.field;
    (field.traffic, field.forwarded) = ([("p".into(), sent(400))].into(), [("p".into(), sent(50))].into());
    field.gateways = [("bus/a", 100.0), ("bus/b", 200.0), ("bus/c", 900.0)].map(|(name, it)| (name.into(), it)).into();
    let report = Report::new(&record, Promises::default(), Promises::default());
    let Costs { pole_bytes_per_s, all_bytes_per_s, cores, cpu_us_per_packet, .. } = report.controller;
    assert_eq!((pole_bytes_per_s.max, all_bytes_per_s.max, report.total_bytes), (Some(1_500.0), Some(5_500.0), 15_000));
    assert_eq!((cores, cpu_us_per_packet), (Some(0.05), Some(1_000.0)));
    let GatewayBytes { mean, spread } = report.gateway_bytes_per_s;
    assert_eq!((mean, spread.median, spread.busiest.as_deref()), (Some(400.0), Some(200.0), Some("bus/c")));
}

#[test]
fn a_refused_request_voids_a_run() {
    for (answer, is_void) in [(Answer::Refused, true), (Answer::Unknown, false)] {
        let mut record = Record::default();
        let (verb, what, request) = ("schedule".into(), "envelope, 9 rows".into(), "first".into());
        record.operator.push(Operation { sent: Time(0), answered: Time(1), verb, what, request, answer });
        assert_eq!(Report::new(&record, Promises::default(), Promises::default()).void, is_void);
    }
}
