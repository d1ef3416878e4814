//! An account of the past rests on what the gateways said, and not on when they said it.

use poletop_language::Sheet;

use super::*;
use crate::api::Past;
use crate::minute::Collected;
use crate::places::NewGrid;

/// f1i0, at f1b1, depends on the voltage there and at f1b2 and f1b3, and on the sun at f1b4 if that is known.
const NEIGHBOURS: &str = r#"table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
input voltage(bus; pu: number) at bus.
input sun(bus; share: number) at bus optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1) if inverter(I, _, _).
limit(I, 2 * V) if inverter(I, "f1b1", _), voltage("f1b1", V), voltage("f1b2", _), voltage("f1b3", _).
limit(I, S) if inverter(I, "f1b1", _), sun("f1b4", S)."#;

/// The first minute of the gateway of a bus, after a change to it.
pub fn minute_of(bus: &str, change: impl Fn(&mut Page, &mut Period)) -> Collected {
    let mut page = page(1, false);
    let mut period: Period = postcard::from_bytes(&page.periods.remove(0)).unwrap();
    page.inputs[0].device.id = bus.into();
    change(&mut page, &mut period);
    let (gateway, number) = (format!("bus/{bus}").into(), period.number);
    Collected { gateway, page: Arc::new(page), number, bytes: encode(&period), is_aligned: true }
}

fn healthy(bus: &str) -> Collected {
    minute_of(bus, |_, _| {})
}

fn in_failsafe() -> Collected {
    minute_of("f1b1", |_, period| period.outputs[0].ms = [50_000, 0, 10_000, 0, 0])
}

/// What is said of f1i0 once each of these has been fetched in a round of its own.
fn account<const N: usize>(rounds: [Vec<Collected>; N]) -> Past {
    let (folder, deployed) = (TempDir::new().unwrap(), deployed(NEIGHBOURS, &village_grid()));
    let mut cursors = Cursors::from([("bus/f1b4".to_owned(), [9, 0])]);
    for collected in rounds {
        save(&store(&folder), Time(NOON), collected, (&deployed, Some(&deployed)), &mut cursors).unwrap();
    }
    past::why(&store(&folder), "f1i0", Time(NOON + 30_000)).unwrap()
}

#[test]
fn a_sensor_is_blamed_only_on_its_own_gateways_word() {
    let silent = minute_of("f1b3", |_, period| period.inputs[0].has_gap = true);
    let summary = account([vec![in_failsafe(), silent]]).summary;
    assert_eq!(summary, "f1i0 was in fail-safe for 10 s, because the voltage of f1b3 was missing.");

    let summary = account([vec![in_failsafe(), healthy("f1b3"), healthy("f1b4")]]).summary;
    assert!(summary.ends_with("Why is not known, since bus/f1b2 has no record of that time."), "{summary}");
}

#[test]
fn of_two_sensors_that_were_silent_in_one_period_neither_gets_all_the_blame() {
    let silent = |bus| minute_of(bus, |_, period| period.inputs[0].has_gap = true);
    let summary = account([vec![in_failsafe(), silent("f1b2"), silent("f1b3")]]).summary;
    assert!(summary.contains("f1b2") && summary.contains("f1b3"), "{summary}");
}

#[test]
fn an_override_is_not_put_down_to_the_rules_even_if_it_was_brief_or_an_earlier_build_summed_it_up() {
    let brief = minute_of("f1b1", |_, period| period.overridden_ms = vec![(0, 3_000)]);
    assert!(account([vec![brief]]).summary.starts_with("A stop or an override held limit of f1i0 for 3 s."));

    let mut earlier = minute_of("f1b1", |_, period| period.outputs[0].last.1 = Control::Override);
    assert_eq!([earlier.bytes.pop(), earlier.bytes.pop()], [Some(0); 2]);
    assert!(account([vec![earlier]]).summary.starts_with("A stop or an override held limit of f1i0 as the period"));
}

#[test]
fn a_gateway_that_was_cut_off_is_named_whenever_its_page_is_fetched() {
    let others = || vec![in_failsafe(), healthy("f1b3"), healthy("f1b4")];
    let cut_off = || vec![minute_of("f1b2", |_, period| period.was_cut_off = true)];
    let together = account([others().into_iter().chain(cut_off()).collect()]);
    assert!(together.summary.ends_with("the voltage of f1b2 was missing, with its gateway bus/f1b2 cut off."));
    assert_eq!(account([others(), cut_off()]).setpoints, together.setpoints);
    assert_eq!(account([cut_off(), others()]).setpoints, together.setpoints);
}

#[test]
fn no_rule_is_named_until_each_optional_reading_that_could_beat_it_is_recorded() {
    let others = || ["f1b1", "f1b2", "f1b3"].map(healthy).into();
    let sunny = minute_of("f1b4", |page, _| {
        (page.inputs[0].name, page.inputs[0].columns) = ("sun".into(), ["share".into()].into());
    });
    assert_eq!(account([others()]).setpoints[0].rule, None);
    assert_eq!(account([others(), vec![sunny]]).setpoints[0].rule.as_deref(), Some("test.rules:8"));
}

#[test]
fn the_time_before_a_gateway_started_is_a_gap_and_so_is_a_pause() {
    let started_at = |began_ms: u32| {
        account([vec![minute_of("f1b1", |_, period| {
            (period.began_ms, period.length_ms) = (began_ms.into(), 60_000 - began_ms);
            period.outputs[0].ms[0] = period.length_ms;
        })]])
    };
    assert!(started_at(34_000).is_gap && !started_at(29_000).is_gap);

    let paused = account([vec![minute_of("f1b1", |_, period| period.outputs[0].ms[0] = 20_000)]]);
    assert!(paused.summary.ends_with("That is known for only 20.0 s of those 60.0 s, and the rest is a gap."));
}

#[test]
fn a_gateway_cannot_write_the_history_of_a_device_that_is_not_its_own() {
    let (folder, deployed) = (TempDir::new().unwrap(), village());
    let (store, pages) = (store(&folder), vec![healthy("f1b1"), healthy("f4b2")]);
    save(&store, Time(NOON), pages, (&deployed, Some(&deployed)), &mut Cursors::new()).unwrap();
    assert_eq!(energy_wh(&store), (50, 33), "a gateway of f4 added to a customer of f1");
}

#[test]
fn a_device_that_was_moved_while_the_historian_was_down_keeps_its_earlier_minutes() {
    let (folder, mut grid) = (TempDir::new().unwrap(), village_grid());
    let store = store(&folder);
    village().following(&store, &[1], Time(NOON - MINUTE));
    let moved = Sheet::from_records("inverter.csv".to_owned(), [["id", "bus", "rated_kw"], ["f1i0", "f1b2", "6"]]);
    grid.sheets.insert("inverter".to_owned(), Arc::new(moved.unwrap()));
    let newest = deployed(PROGRAM, &grid).following(&store, &[1, 2], Time(NOON + MINUTE / 2));
    for time in [NOON, NOON + MINUTE] {
        save(&store, Time(time), vec![healthy("f1b1")], (&newest, None), &mut Cursors::new()).unwrap();
    }
    assert_eq!(energy_wh(&store), (50, 33), "its old gateway speaks for the first minute, and not for the second");
}

/// Of the first minute of f1b1, after a change to it.
fn total(change: impl Fn(&mut Page, &mut Period)) -> crate::api::ReportRow {
    let (folder, deployed) = (TempDir::new().unwrap(), village());
    let store = store(&folder);
    save(&store, Time(NOON), vec![minute_of("f1b1", change)], (&deployed, None), &mut Cursors::new()).unwrap();
    past::report(&store, &ReportQuery::default(), Time(NOON + MINUTE)).unwrap().total
}

#[test]
fn lost_energy_is_shared_by_what_each_cause_withheld_and_the_totals_keep_that() {
    use poletop_protocol::history::{Cause, CauseSummary};
    // Of a possible 5 kW it makes 4 for 45 s, and then nothing.
    let under = |cause, seconds: f64, kw: f64| CauseSummary {
        outputs: vec![(0, matches!(cause, Cause::Override(_)))],
        withheld: vec![(0, Number::from_f64(seconds * (5.0 - kw)))],
        cause,
    };
    let both = |_: &mut Page, period: &mut Period| {
        period.outputs[0].values.least = Number::ZERO;
        let market = under(Cause::Rules("market".parse().unwrap()), 45.0, 4.0);
        period.causes = vec![market, under(Cause::Override("stop".into()), 15.0, 0.0)];
    };
    let (folder, deployed) = (TempDir::new().unwrap(), village());
    let store = store(&folder);
    save(&store, Time(NOON), vec![minute_of("f1b1", both)], (&deployed, None), &mut Cursors::new()).unwrap();
    // This one is as an earlier release's gateway gave it.
    let unexplained = minute_of("f1b1", |_, period| (period.number, period.began_ms) = (2, MINUTE));
    save(&store, Time(NOON + MINUTE), vec![unexplained], (&deployed, None), &mut Cursors::new()).unwrap();
    let kw_s = || {
        let causes = past::report(&store, &ReportQuery::default(), Time(NOON + 2 * MINUTE)).unwrap().total.causes;
        Vec::from_iter(causes.0.iter().map(|(cause, kwh)| format!("{cause} {:.1}", 3_600.0 * kwh)))
    };
    let expected = ["override:stop 75.0", "program:market 45.0", "unknown 120.0"];
    assert_eq!(kw_s(), expected);
    store.expire(Time(NOON + 2 * 1_440 * MINUTE), Time(0)).unwrap();
    assert!(store.names_at(Time(NOON)).unwrap().is_empty());
    assert_eq!(kw_s(), expected);
}

#[test]
fn a_report_has_all_that_is_known_of_inverters_and_nothing_of_meters() {
    let with_a_meter =
        total(|page, _| (page.inputs[0].name, page.inputs[0].columns) = ("power".into(), ["kw".into()].into()));
    assert_eq!((with_a_meter.customers, with_a_meter.energy_kwh), (1, 0.05));

    let unmetered = total(|_, period| (period.inputs, period.outputs[0].ms) = (Vec::new(), [0, 0, 36_000, 0, 0]));
    assert_eq!(unmetered.failsafe_h, 0.01);

    let in_two_parts = total(|page, period| {
        page.inputs[0] = InputName { columns: ["kw".into()].into(), ..page.inputs[1].clone() };
        period.inputs[0].spreads = period.inputs[1].spreads[..1].to_vec();
        period.inputs.iter_mut().for_each(|part| part.covered_ms /= 2);
    });
    assert_eq!((in_two_parts.energy_kwh, in_two_parts.lost_kwh), (0.05, Some(2.0 / 120.0)));
    assert_eq!([in_two_parts.unassessed_kwh, total(|_, _| {}).unassessed_kwh], [0.025, 0.0]);
}

#[test]
fn under_a_grid_that_the_historian_never_saw_a_device_that_its_own_gateway_lacks_may_be_behind_another() {
    let energy_of = |deploys: &[u64], pages: &[&str]| {
        let folder = TempDir::new().unwrap();
        let store = store(&folder);
        village().following(&store, &[1], Time(NOON - MINUTE));
        let (newest, pages) =
            (village().following(&store, deploys, Time(NOON + MINUTE)), pages.iter().map(|it| healthy(it)));
        save(&store, Time(NOON), pages.collect(), (&newest, None), &mut Cursors::new()).unwrap();
        energy_wh(&store).0
    };
    assert_eq!(energy_of(&[1, 2, 3], &["f1b2"]), 50, "it was moved there and back");
    assert_eq!(energy_of(&[1, 2, 3], &["f1b1", "f1b2"]), 50);
    assert_eq!(energy_of(&[1, 2], &["f1b2"]), 0, "no deploy was missed");
}

#[test]
fn a_gateway_that_gets_a_device_back_is_not_believed_about_the_time_without_it() {
    let (folder, mut grid) = (TempDir::new().unwrap(), village_grid());
    let moved = Sheet::from_records("inverter.csv".to_owned(), [["id", "bus", "rated_kw"], ["f1i0", "f1b2", "6"]]);
    grid.sheets.insert("inverter".to_owned(), Arc::new(moved.unwrap()));
    let (store, then) = (store(&folder), deployed(PROGRAM, &grid));
    save(&store, Time(NOON), vec![in_failsafe()], (&village(), Some(&then)), &mut Cursors::new()).unwrap();
    assert!(past::why(&store, "f1i0", Time(NOON)).unwrap().is_gap);
}

#[test]
fn a_limit_is_not_blamed_on_a_rule_that_won_only_after_it() {
    // On the last readings the rule of line 7 gives twice the voltage of f1b1. The inverter is rated 6 kW.
    let summary = |limits: [f64; 3], last_pu: f64| {
        let [least, most, last] = limits.map(Number::from_f64);
        let own = minute_of("f1b1", |_, period| {
            (period.outputs[0].values, period.outputs[0].last.0) = (Spread { least, mean: least, most }, last);
            period.inputs[0].last = Some([Number::from_f64(last_pu)].into_iter().collect());
        });
        let others = ["f1b2", "f1b3", "f1b4"].map(healthy);
        let mut row = account([[own].into_iter().chain(others).collect()]).setpoints.remove(0);
        row.peak_bus = None;
        past::sentence(&row)
    };
    assert_eq!(summary([2.0, 2.0, 2.0], 1.0), "f1i0 was held to 2.00 of its 6 kW by the rule at test.rules:7.");
    for lifted in [summary([0.0, 6.0, 6.0], 3.0), summary([0.0; 3], 3.0), summary([0.0; 3], 1.0)] {
        assert!(lifted.ends_with("0.00 of its 6 kW by the rules. Which rule is not known."), "{lifted}");
    }
    assert!(summary([0.0, 2.0, 2.0], 1.0).ends_with("within it the limit was from 0.00 to 2.00."));
}

#[test]
fn a_device_that_two_gateways_read_around_its_move_is_counted_once() {
    let energy_of = |rounds: &[&[&str]], covered_ms: u32| {
        let (folder, mut grid) = (TempDir::new().unwrap(), village_grid());
        let store = store(&folder);
        village().following(&store, &[1], Time(NOON - MINUTE));
        let moved = Sheet::from_records("inverter.csv".to_owned(), [["id", "bus", "rated_kw"], ["f1i0", "f1b2", "6"]]);
        grid.sheets.insert("inverter".to_owned(), Arc::new(moved.unwrap()));
        let newest = deployed(PROGRAM, &grid).following(&store, &[1, 2], Time(NOON + MINUTE));
        for buses in rounds {
            let pages = buses.iter().map(|bus| minute_of(bus, |_, period| period.inputs[1].covered_ms = covered_ms));
            save(&store, Time(NOON), pages.collect(), (&newest, None), &mut Cursors::new()).unwrap();
        }
        energy_wh(&store)
    };
    for covered_ms in [60_000, 45_000, 30_000] {
        assert_eq!(energy_of(&[&["f1b1", "f1b2"]], covered_ms), (50, 33));
        assert_eq!(energy_of(&[&["f1b2"], &["f1b1"]], covered_ms), (50, 33));
    }
}

#[test]
fn a_new_gateway_whose_first_period_is_the_rest_of_the_minute_keeps_all_of_it() {
    let (folder, mut grid) = (TempDir::new().unwrap(), village_grid());
    let store = store(&folder);
    village().following(&store, &[1], Time(NOON - MINUTE));
    let moved = Sheet::from_records("inverter.csv".to_owned(), [["id", "bus", "rated_kw"], ["f1i0", "f1b2", "6"]]);
    grid.sheets.insert("inverter".to_owned(), Arc::new(moved.unwrap()));
    let newest = deployed(PROGRAM, &grid).following(&store, &[1, 2], Time(NOON + MINUTE));
    for (bus, late_ms) in [("f1b1", 0), ("f1b2", 30_000)] {
        let page = minute_of(bus, |_, period| {
            period.inputs[1].covered_ms = 30_000;
            period.began_ms += i64::from(late_ms);
            period.length_ms -= late_ms;
        });
        save(&store, Time(NOON), vec![page], (&newest, None), &mut Cursors::new()).unwrap();
    }
    assert_eq!(energy_wh(&store), (50, 33));
}

#[test]
fn a_gateway_that_has_lost_all_its_work_is_fetched_for_as_long_as_it_may_have_minutes() {
    let (folder, mut grid) = (TempDir::new().unwrap(), village_grid());
    let store = store(&folder);
    village().following(&store, &[1], Time(NOON - MINUTE));
    let cell = |line: &str| [("id,", "gateway"), ("f1b1,", "new")].into_iter().find(|it| line.starts_with(it.0));
    let buses = grid.sheets["bus"].text().lines().map(|it| format!("{it},{}\n", cell(it).map_or("", |it| it.1)));
    let buses = Sheet::parse("bus.csv".to_owned(), buses.collect::<String>()).unwrap();
    grid.sheets.insert("bus".to_owned(), Arc::new(buses));
    deployed(PROGRAM, &grid).following(&store, &[1, 2], Time(NOON));
    let after_a_restart = deployed(PROGRAM, &grid).following(&store, &[1, 2], Time(NOON + MINUTE));
    let is_asked = |now| {
        let was_asked = std::sync::Mutex::new(false);
        let ask = |query: &PeriodsQuery| {
            *was_asked.lock().unwrap() = query.after.contains_key("bus/f1b1") && query.former.contains_key("bus/f1b1");
            Ok(Periods { pages: BTreeMap::new(), ..Periods::default() })
        };
        fetch(&after_a_restart, &Cursors::new(), (now, 60), ask, |_| true, |_, _| Ok(())).unwrap();
        was_asked.into_inner().unwrap()
    };
    assert_eq!([NOON + 60 * MINUTE, NOON + 120 * MINUTE].map(is_asked), [true, false]);
}

#[test]
fn no_rule_is_named_from_a_revision_that_had_not_reached_the_gateway() {
    // Revision 5 is in force, and last changed this gateway's assignment in revision 3.
    let is_named = |obeyed, keepers_were_at| {
        let (folder, mut deployed) = (TempDir::new().unwrap(), village());
        deployed.revision = 5;
        let assignments = [("bus/f1b1".to_owned(), 3)].into();
        deployed.note_assignments(&Periods { revision: keepers_were_at, assignments, ..Periods::default() });
        let (store, page) = (store(&folder), minute_of("f1b1", |_, period| period.revision = Revision(obeyed)));
        save(&store, Time(NOON), vec![page], (&deployed, Some(&deployed)), &mut Cursors::new()).unwrap();
        let row = past::why(&store, "f1i0", Time(NOON)).unwrap().setpoints.remove(0);
        [row.rule.is_some(), row.revision.is_some(), row.ceiling_pu.is_some()]
    };
    assert_eq!([is_named(3, 5), is_named(5, 6)], [[true; 3]; 2]);
    assert_eq!([is_named(2, 5), is_named(0, 5), is_named(3, 6)], [[false; 3]; 3]);
}

#[test]
fn a_period_from_a_build_that_gave_no_revision_is_read() {
    let bytes = healthy("f1b1").bytes;
    assert_eq!(Period::decode(&bytes[..bytes.len() - 5]).unwrap().revision, Revision(0));
}

#[test]
fn a_minute_that_is_fetched_late_has_the_rating_and_the_feeder_of_its_own_time() {
    // In the deploys at these seconds after noon, f1i0 goes from 6 kW on f1 to 10 kW on f2. The minute ends at 60.
    // The keepers keep three grid models, so if there are three deploys there may have been more before them.
    let recorded = |was_running: bool, seconds: &[Option<i64>]| {
        let (folder, mut grid) = (TempDir::new().unwrap(), village_grid());
        let store = store(&folder);
        if was_running {
            village().after(&store, &[], Time(NOON - MINUTE));
        }
        let rows = [["id", "bus", "feeder", "rated_kw"], ["f1i0", "f1b1", "f2", "10"]];
        grid.sheets.insert("inverter".to_owned(), Arc::new(Sheet::from_records("i.csv".to_owned(), rows).unwrap()));
        let grids = Vec::from_iter(seconds.iter().zip(2..).map(|(second, revision)| {
            let time = second.map(|second| Time(NOON + second * 1_000));
            NewGrid {
                revision,
                not_before: time,
                not_after: time,
                may_follow_others: revision == 2 && seconds.len() == 3,
            }
        }));
        let start = || {
            let mut newest = deployed(PROGRAM, &grid);
            newest.revision = 9;
            newest.after(&store, &grids, Time(NOON + 5 * MINUTE))
        };
        let [_, restarted] = [start(), start()];
        save(&store, Time(NOON), vec![healthy("f1b1")], (&restarted, None), &mut Cursors::new()).unwrap();
        assert_eq!(energy_wh(&store).0, 50);
        let row = past::why(&store, "f1i0", Time(NOON)).unwrap().setpoints.remove(0);
        (row.rated_kw, row.feeder)
    };
    let [old, new] = [(6.0, "f1"), (10.0, "f2")].map(|(kw, feeder)| (Some(kw), Some(feeder.to_owned())));
    assert_eq!([recorded(true, &[Some(90)]), recorded(true, &[Some(90), Some(99)])], [old.clone(), old]);
    assert_eq!([recorded(true, &[Some(30)]), recorded(false, &[Some(30)])], [new.clone(), new]);
    for (was_running, seconds) in [
        (true, &[None][..]),
        (true, &[Some(90), Some(95), Some(99)]),
        (true, &[Some(900)]),
        (true, &[Some(30), Some(90)]),
        (false, &[Some(90)]),
    ] {
        assert_eq!(recorded(was_running, seconds), (None, None), "{seconds:?}");
    }
}

#[test]
fn a_limit_that_could_not_be_written_is_not_known_and_is_no_failsafe() {
    let unwritten = minute_of("f1b1", |_, period| {
        (period.outputs[0].ms, period.outputs[0].last.1) = ([0, 0, 0, 0, 60_000], Control::Unwritten)
    });
    let Past { summary, setpoints, measured, .. } = account([vec![unwritten]]);
    assert_eq!(
        summary,
        "What limit f1i0 had is not known for 60 s, because its gateway's driver could not write to it."
    );
    let row = &setpoints[0];
    assert_eq!(([row.value, row.least, row.mean, row.most], measured[0].failsafe_s), ([None; 4], 0.0));
}

#[test]
fn a_power_that_is_out_of_its_declared_range_is_not_metered() {
    let energy_under = |range| {
        let program = PROGRAM.replace("power(inverter; kw: number)", &format!("power(inverter; kw: {range})"));
        let (folder, deployed) = (TempDir::new().unwrap(), deployed(&program, &village_grid()));
        save(&store(&folder), Time(NOON), vec![healthy("f1b1")], (&deployed, None), &mut Cursors::new()).unwrap();
        energy_wh(&store(&folder))
    };
    assert_eq!(["0..3", "0..2"].map(energy_under), [(50, 33), (0, 0)]);
}

#[test]
fn the_pages_that_a79917ef_stored_are_read_whole() {
    let folder = TempDir::new().unwrap();
    collect(&store(&folder), &mut Cursors::new(), 1);
    let name = store(&folder).names_at(Time(NOON)).unwrap()[0];
    std::fs::write(folder.path().join(format!("pages/{}-0", NOON / 1_000)), include_bytes!("pages-of-a79917ef"))
        .unwrap();
    let pages: Vec<Collected> = store(&folder).pages(name).unwrap();
    assert_eq!(pages.len(), 4);
    for Collected { bytes, .. } in pages {
        assert_eq!(encode(&Period::decode(&bytes).unwrap()), [&bytes[..], &[0, 0, 0, 0]].concat());
    }
}

#[test]
fn a_failsafe_has_the_reason_that_its_gateway_gave_and_a_period_from_before_reasons_still_opens() {
    let because = poletop_protocol::Reason::CatchingUp.to_string();
    let held = poletop_protocol::history::HeldBackSummary { because: because.clone(), outputs: [0].into() };
    let minute =
        minute_of("f1b1", |_, it| (it.outputs[0].ms, it.held_back) = ([56_000, 0, 0, 4_000, 0], vec![held.clone()]));
    let expected =
        format!("f1i0 was in fail-safe for 4 s, because its gateway held the rules' command back: {because}.");
    assert_eq!(account([vec![minute]]).summary, expected);

    let today = encode(&Period { number: 7, overridden_ms: vec![(0, 3_000)], ..Period::default() });
    assert_eq!(encode(&Period::decode(&today[..today.len() - 2]).unwrap()), today);
}

#[test]
fn an_override_is_named_with_its_owner_and_a_reason_that_can_forge_no_line() {
    let [name, owner, reason] = ["wo-1", "ann", "crew\nSaved"].map(String::from);
    let named = poletop_protocol::history::OverrideSummary { name, owner, reason, outputs: [0].into() };
    let held = minute_of("f1b1", |_, it| (it.overridden_ms, it.overrides) = (vec![(0, 3_000)], vec![named.clone()]));
    assert!(account([vec![held]]).summary.ends_with(r#"3 s. That was "wo-1", by ann, because "crew\nSaved"."#));
}

#[test]
fn what_is_shown_for_a_time_does_not_change_when_the_next_period_is_collected() {
    for late_ms in [-20, 0, 93, 499, 700] {
        let (folder, deployed) = (TempDir::new().unwrap(), village());
        let (store, meeting_ms) = (store(&folder), 60_000 + late_ms);
        let collect = |number: u32, began_ms: i64, length_ms: i64| {
            let period = minute_of("f1b1", |page, period| {
                (period.number, period.length_ms) = (number, length_ms as u32);
                period.began_ms = NOON + began_ms - page.to_unix_ms;
            });
            let time = Time(NOON + i64::from(number - 1) * MINUTE);
            save(&store, time, vec![period], (&deployed, Some(&deployed)), &mut Cursors::new()).unwrap();
            [59_400, 59_700, 59_990, 60_000, 60_050, 60_600, 61_000]
                .map(|ms| past::why(&store, "f1i0", Time(NOON + ms)).unwrap().measured.first().map(|it| it.period))
        };
        let (before, after) = (collect(1, 0, meeting_ms), collect(2, meeting_ms, 60_000));
        assert_eq!(before.map(|it| it.or(Some(2))), after, "{late_ms} ms late");
        assert_eq!((after[1], after[3]), (Some(1), Some(if late_ms < 500 { 2 } else { 1 })), "{late_ms} ms late");
    }
}

#[test]
fn what_goes_into_a_battery_is_not_lost() {
    let lost_wh = |kw: f64, available_kw: f64, limit_kw: f64| {
        let flat = |value| [Number::from_f64(value); 3];
        let [kw, available_kw, limit_kw] =
            [kw, available_kw, limit_kw].map(flat).map(|[least, mean, most]| Spread { least, mean, most });
        let row = total(|_, period| {
            (period.inputs[1].spreads, period.outputs[0].values) = (vec![kw, available_kw], limit_kw)
        });
        [row.lost_kwh.unwrap(), row.drawn_kwh].map(|kwh| (1e3 * kwh).round())
    };
    assert_eq!(lost_wh(-3.0, 0.0, 6.0), [0.0, 50.0], "it charges from the grid");
    assert_eq!(lost_wh(2.0, 5.0, 6.0), [0.0, 0.0], "it charges from the sun, and nothing holds it back");
    assert_eq!(lost_wh(-0.06, 3.0, 0.0), [50.0, 1.0], "it is stopped, and draws a little for itself");
}

#[test]
fn what_an_export_limit_withholds_is_put_down_to_whoever_set_that() {
    use poletop_protocol::history::{Cause, CauseSummary};
    // It makes 3 kW of a possible 5.
    let exporting = |page: &mut Page, period: &mut Period| {
        page.outputs.push((page.outputs[0].0.clone(), "export_limit".into()));
        period.outputs.push(period.outputs[0].clone());
        for (output, (kw, cause)) in (0..).zip([(9.0, "main"), (3.0, "envelope")]) {
            let (kw, summary) = (Number::from_f64(kw), &mut period.outputs[output as usize]);
            (summary.output, summary.values, summary.last.0) = (output, Spread { least: kw, mean: kw, most: kw }, kw);
            let cause = Cause::Rules(cause.parse().unwrap());
            let withheld = Vec::from_iter((output == 1).then_some((output, Number::from_f64(120.0))));
            period.causes.push(CauseSummary { cause, outputs: vec![(output, true)], withheld });
        }
    };
    let causes =
        Vec::from_iter(total(exporting).causes.0.into_iter().map(|(cause, kwh)| (cause, (60.0 * kwh).round())));
    assert_eq!(causes, [("program:envelope".to_owned(), 2.0)]);
    assert_eq!(account([vec![minute_of("f1b1", exporting)]]).summary, "The rules had export_limit of f1i0 at 3.");
}
