//! Schedules at the keepers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use poletop_keeper::{Answer, Backup, Change};
use poletop_language::Number;
use poletop_language::belonging::ids_of;
use poletop_plan::SiteId;
use poletop_plan::permit::ForGateways;
use poletop_plan::schedule::{Edition, Row, Timetable, Uptake};
use poletop_schedule::{Upload, Uploaded};

use crate::bench::{Cluster, Links, STANDARD, seconds};
use crate::operator::{CURTAIL, deploy, grid, program, put};
use crate::restoring::restore;

/// When the keepers' calendars begin.
const START_S: i64 = 1_800_000_000;
const HOUR_S: i64 = 3_600;

pub fn rules() -> String {
    format!("{CURTAIL}schedule envelope(inverter; kw: 0..100) at inverter. limit(I, Kw) if envelope(I, Kw).")
}

/// Each row is in seconds since the start, with its kW. The sender's calendar reads `now_s`.
fn file(inverter: &str, rows: impl IntoIterator<Item = (Range<i64>, f64)>, now_s: i64) -> Change {
    let time = |seconds| jiff::Timestamp::from_second(START_S + seconds).unwrap();
    let lines = rows.into_iter().map(|(span, kw)| format!("{inverter},{},{},{kw}\n", time(span.start), time(span.end)));
    let (text, unix_s) = (format!("inverter,from,until,kw\n{}", String::from_iter(lines)), Some(START_S + now_s));
    Change::Schedule {
        relation: "envelope".into(),
        name: "day.csv".into(),
        text,
        packed: false,
        beneath: false,
        drops_lost: false,
        unix_s,
    }
}

pub fn hours(inverter: &str, hours: Range<i64>, kw: f64) -> Change {
    file(inverter, hours.map(|hour| (hour * HOUR_S..(hour + 1) * HOUR_S, kw)), 0)
}

impl Cluster {
    fn with_a_schedule() -> Cluster {
        let mut cluster = Cluster::of(3);
        cluster.save(deploy("envelopes.rules", &rules()));
        cluster.save(hours("f1i0", 0..3, 1.0));
        cluster
    }

    /// The kW of each of its rows.
    fn envelopes(&mut self, inverter: &str) -> String {
        self.read().schedules.rows("envelope", inverter).iter().map(|row| &*row.values["kw"]).collect()
    }

    /// Those that any keeper has sealed since this was last asked.
    fn bundles(&mut self) -> BTreeMap<SiteId, Edition> {
        self.run_for(seconds(5));
        let all = self
            .for_gateways
            .drain(..)
            .filter_map(|it| if let ForGateways::Bundles(all) = it { Some(all) } else { None });
        all.flatten().filter_map(|(site, sealed)| Some((site, sealed?.edition))).collect()
    }
}

#[test]
fn a_save_needs_no_compile_reaches_only_its_sites_and_outlasts_a_rollback_and_a_power_cut() {
    let mut cluster = Cluster::with_a_schedule();
    let (sites, compiles) = (cluster.bundles().len(), Vec::from_iter(cluster.boards.iter().map(|it| it.compiles)));
    cluster.save(hours("f1i0", 1..2, 2.0));
    assert!(sites > 1 && cluster.bundles().len() == 1);
    assert!(cluster.boards.iter().map(|it| it.compiles).eq(compiles));
    cluster.save(put("ceiling feeder=f1 pu=1.04"));
    assert!(cluster.bundles().is_empty());
    cluster.save(Change::rollback(None).shelving_all());
    cluster.crash(0..3);
    cluster.start(0..3);
    assert_eq!(cluster.envelopes("f1i0"), "121");
}

#[test]
fn a_device_whose_rows_were_withdrawn_is_awaited_until_its_gateway_has_heard() {
    let mut cluster = Cluster::with_a_schedule();
    cluster.save(Change::ClearSchedule { relation: "envelope".into() });
    cluster.run_for(seconds(5));
    let mut uptake = BTreeMap::new();
    for sent in cluster.for_gateways.drain(..) {
        let ForGateways::Bundles(all) = sent else { continue };
        for (site, sealed) in all.into_iter().filter_map(|(site, sealed)| Some((site, sealed?))) {
            let mut taken = Uptake::none(sealed.mark().digest, sealed.bundle.gateways.len());
            (0..sealed.bundle.gateways.len()).for_each(|place| taken.add(place));
            uptake.insert(site, taken);
        }
    }
    let schedules = cluster.read().schedules;
    let [listed] = &schedules.list(&BTreeMap::new(), usize::MAX)[..] else { panic!("it is not listed") };
    assert!(listed.unconfirmed.contains(&"f1i0".into()) && listed.awaited == listed.without_rows);
    assert_eq!(schedules.list(&uptake, usize::MAX), []);
}

#[test]
fn a_bad_file_changes_nothing_and_a_repeat_is_applied_once() {
    let mut cluster = Cluster::of(3);
    cluster.assert_refuses(hours("f1i0", 0..1, 1.0), "no schedule `envelope`");
    cluster.save(Change::Shadow { program: program("next.rules", &rules()) });
    cluster.assert_refuses(hours("f1i0", 0..1, 101.0), "day.csv:2: `kw` must be in the range");
    cluster.assert_refuses(hours("nobody", 0..1, 1.0), "day.csv:2: there is no inverter called `nobody`");
    for now_s in [0, 60] {
        assert!(matches!(cluster.try_as("<a>", &file("f1i0", [(0..HOUR_S, 1.0)], now_s)), Some(Answer::Saved { .. })));
        assert_eq!(cluster.envelopes("f1i0"), if now_s == 0 { "1" } else { "" });
        cluster.try_change(Change::ClearSchedule { relation: "envelope".into() });
    }
    let every_second = (0..280_000).map(|second| (second..second + 1, 99.000_001));
    cluster.assert_refuses(file("f1i0", every_second, 0), "would take 1.1 MB, and may take 1.0");
}

#[test]
fn old_rows_are_dropped_only_when_both_the_leaders_calendar_and_the_senders_say_so() {
    for (leader_h, sender_h, left) in [(900, 0, ["111", "2222"]), (0, 900, ["111", "2222"]), (4, 4, ["", "2"])] {
        let mut cluster = Cluster::with_a_schedule();
        cluster.save(hours("f1i1", 0..3, 2.0));
        cluster.boards.iter_mut().for_each(|board| board.calendar_ahead_s = leader_h * HOUR_S);
        cluster.save(file("f1i1", [(5 * HOUR_S..6 * HOUR_S, 2.0)], sender_h * HOUR_S));
        assert_eq!(["f1i0", "f1i1"].map(|it| cluster.envelopes(it)), left);
    }
}

#[test]
fn a_restore_takes_no_row_away_and_the_next_save_overtakes_any_that_were_lost() {
    let mut cluster = Cluster::with_a_schedule();
    let backup = cluster.backup();
    cluster.save(hours("f1i0", 1..2, 2.0));
    cluster.save(restore(&backup));
    assert_eq!(cluster.envelopes("f1i0"), "121");
    let lost = cluster.bundles();

    cluster.lose_every_disk(seconds(5));
    cluster.save(restore(&backup));
    assert_eq!(cluster.envelopes("f1i0"), "111");
    assert!(
        cluster.bundles().iter().all(|(site, edition)| edition.save < lost[site].save),
        "gateways keep the later save"
    );
    cluster.save(hours("f1i1", 0..1, 3.0));
    let after = cluster.bundles();
    assert!(lost.iter().all(|(site, edition)| after[site].save > edition.save));
}

#[test]
fn a_backup_with_too_many_rows_for_one_request_is_restored_in_several() {
    let mut cluster = Cluster::with_a_schedule();
    cluster.save(hours("f1i1", 0..200, 2.0));
    let mut backup = Backup::parse(&cluster.backup()).unwrap();
    let rest = backup.split_off_schedules(100, "night.backup").unwrap();
    cluster.lose_every_disk(seconds(5));
    cluster.save(restore(&backup.to_text()));
    assert!((1..100).contains(&cluster.envelopes("f1i1").len()));
    cluster.save(hours("f1i1", 199..200, 3.0));
    rest.into_iter().for_each(|change| _ = cluster.save(change));
    assert_eq!(cluster.envelopes("f1i1"), "2".repeat(199) + "3");
}

/// As the command does. It gives the keepers' saves that it says to repeat.
fn restore_in_parts(cluster: &mut Cluster, backup: &str, bytes: usize) -> usize {
    let mut backup = Backup::parse(backup).unwrap();
    let later = backup.take_later_rows(bytes, &Vec::from_iter(cluster.read().history())).unwrap();
    cluster.save(restore(&backup.to_text()));
    for (id, change) in later.saves {
        assert!(matches!(cluster.try_as(&format!("{id}-{:?}", cluster.now), &change), Some(Answer::Saved { .. })));
    }
    later.overlaid.len()
}

#[test]
fn a_restore_in_several_requests_brings_rows_that_could_no_longer_be_saved() {
    let narrowed = deploy("narrow.rules", &rules().replace("0..100", "0..1"));
    let removed = Change::patch_grid(BTreeMap::new(), [("inverter".into(), "id\nf1i1\n".into())].into());
    for change in [deploy("curtail.rules", CURTAIL), narrowed, removed] {
        let mut cluster = Cluster::with_a_schedule();
        cluster.save(hours("f1i0", 0..200, 1.0));
        cluster.save(hours("f1i1", 0..200, 2.0));
        cluster.save(change.shelving_all());
        let backup = cluster.backup();
        cluster.lose_every_disk(seconds(5));
        restore_in_parts(&mut cluster, &backup, 100);
        assert_eq!(["f1i0", "f1i1"].map(|it| cluster.envelopes(it)), ["1", "2"].map(|kw| kw.repeat(200)));
    }
}

#[test]
fn a_restore_in_several_requests_brings_no_withdrawn_row_back() {
    for was_restored_before in [false, true] {
        let mut cluster = Cluster::with_a_schedule();
        cluster.save(hours("f1i1", 0..200, 2.0));
        let backup = cluster.backup();
        if was_restored_before {
            restore_in_parts(&mut cluster, &backup, 100);
        }
        cluster.save(Change::ClearSchedule { relation: "envelope".into() });
        restore_in_parts(&mut cluster, &backup, 100);
        assert_eq!(cluster.envelopes("f1i1"), "");
    }
}

#[test]
fn a_restore_in_several_requests_leaves_gateways_a_save_that_the_keepers_have_lost() {
    let mut cluster = Cluster::with_a_schedule();
    cluster.save(hours("f1i0", 0..200, 2.0));
    let backup = cluster.backup();
    cluster.save(hours("f1i0", 0..1, 3.0));
    let lost = cluster.bundles().values().map(|it| it.save).max();
    cluster.lose_every_disk(seconds(5));
    restore_in_parts(&mut cluster, &backup, 100);
    assert_eq!(cluster.envelopes("f1i0"), "2".repeat(200));
    assert!(cluster.bundles().values().map(|it| it.save).max() < lost);
}

#[test]
fn the_right_backup_brings_its_rows_though_a_wrong_one_was_restored_and_added_to() {
    for bytes in [usize::MAX, 100] {
        let mut cluster = Cluster::with_a_schedule();
        cluster.save(hours("f1i0", 0..200, 9.0));
        let monday = cluster.backup();
        cluster.save(hours("f1i0", 0..200, 2.0));
        let tuesday = cluster.backup();
        cluster.lose_every_disk(seconds(5));
        restore_in_parts(&mut cluster, &monday, bytes);
        cluster.save(hours("f1i1", 0..1, 5.0));
        assert_eq!(restore_in_parts(&mut cluster, &tuesday, bytes), 1);
        assert_eq!([cluster.envelopes("f1i0"), cluster.envelopes("f1i1")], ["2".repeat(200), "5".into()]);
    }
}

#[test]
fn a_stop_is_saved_amid_a_large_save_which_is_whole_or_absent_if_its_leader_falls() {
    let mut cluster = Cluster::running(3, Links { bytes_per_ms: 1_000, ..STANDARD }, 1);
    cluster.save(deploy("envelopes.rules", &rules()));
    let (mut dice, grid) = (fastrand::Rng::with_seed(1), grid());
    let mut uploaded = |device: &str| {
        let row = |second| {
            let values = [Number::try_from(dice.i64(0..100_000_000)).unwrap()][..].into();
            Row { from: START_S + second, until: START_S + second + 1, columns: ["kw".into()].into(), values }
        };
        Uploaded {
            device: device.into(),
            line: 0,
            timetable: Timetable::of(&Vec::from_iter((0..5_000).map(row))).unwrap(),
        }
    };
    let text = Upload(BTreeSet::from_iter(ids_of(&grid, "inverter")).into_iter().map(&mut uploaded).collect()).pack();
    let (relation, name) = ("envelope".into(), "day.csv".into());
    let large =
        Change::Schedule { relation, name, text, packed: true, beneath: false, unix_s: None, drops_lost: false };

    let leader = cluster.settle(3);
    let ticket = cluster.send_to(leader, "<a>", Some(large.clone()));
    cluster.run_for(seconds(1));
    cluster.save(Change::Stop { reason: "an order".into() });
    assert!(!cluster.answers.contains_key(&ticket));
    cluster.crash([leader]);
    assert_eq!(cluster.envelopes("f1i0"), "");
    cluster.start([leader]);
    assert!(matches!(cluster.try_as("<a>", &large), Some(Answer::Saved { .. })));
    let leader = cluster.settle(3);
    cluster.crash([leader]);
    assert_eq!(cluster.read().schedules.rows("envelope", "f1i0").len(), 5_000);
}

#[test]
fn a_long_timetable_is_listed_in_pages() {
    let mut cluster = Cluster::with_a_schedule();
    cluster.save(file("f1i1", (0..25_000).map(|second| (second..second + 1, 1.0)), 0));
    let saved = cluster.read().schedules;
    let (first, next) = saved.page("envelope", "f1i1", 0);
    let (second, end) = saved.page("envelope", "f1i1", next.unwrap());
    assert_eq!((first.len() + second.len(), end), (25_000, None));
}

#[test]
fn a_deploy_that_voids_rows_to_come_needs_consent() {
    let mut cluster = Cluster::with_a_schedule();
    let with = |from: &str, to: &str| deploy("next.rules", &rules().replace(from, to));
    cluster.assert_refuses(Change::rollback(None), "the program has no schedule `envelope`");
    cluster.assert_refuses(with("limit(I, Kw) if envelope(I, Kw).", ""), "reads that schedule any more");
    cluster.assert_refuses(with("kw: 0..100) at inverter. limit", "kw: 2..100) at inverter. limit"), "do not fit");
    let wider = rules().replace("0..100) at inverter. limit", "0..100, kvar: number) at inverter. limit");
    cluster.assert_refuses(deploy("next.rules", &wider.replace("envelope(I, Kw)", "envelope(I, Kw, _)")), "do not fit");
    cluster.save(with("kw: 0..100) at inverter. limit", "kw: 0..50) at inverter. limit"));
    cluster.save(deploy("next.rules", CURTAIL).shelving(vec!["envelope".into()]));
}

#[test]
fn neither_a_move_nor_a_save_that_frees_room_elsewhere_overfills_a_gateway() {
    let mut cluster = Cluster::with_a_schedule();
    let seconds = |inverter, span: Range<i64>| file(inverter, span.map(|at| (at..at + 1, 99.000_001)), 0);
    cluster.save(seconds("f1i0", 0..150_000));
    cluster.save(seconds("f2i0", 0..150_000));
    let bus = grid().find("inverter", "id", "f1i0").map(|(sheet, row)| sheet.named_row(row)["bus"].clone()).unwrap();
    let moving = Change::patch_grid([("inverter".into(), format!("id,bus\nf2i0,{bus}\n"))].into(), BTreeMap::new());
    cluster.assert_refuses(moving, "the schedules of the gateway");
    let mut both = seconds("f1i0", 150_000..290_000);
    if let Change::Schedule { text, .. } = &mut both {
        *text += "f2i0,2027-01-01T00:00Z,2028-01-01T00:00Z,none\n";
    }
    cluster.assert_refuses(both, "the schedules of the gateway");
}

#[test]
fn a_restore_is_not_saved_unasked_if_a_controller_has_a_later_save_than_the_backup() {
    for is_later in [false, true] {
        let mut cluster = Cluster::with_a_schedule();
        let backup = cluster.backup();
        if is_later {
            cluster.save(hours("f1i0", 0..1, 3.0));
        }
        let latest = cluster.bundles().values().map(|it| it.save).max().unwrap();
        cluster.lose_every_disk(seconds(5));
        let leader = cluster.settle(3);
        cluster.boards[leader].keeper.as_mut().unwrap().handle_save_seen(latest);
        let answer = cluster.try_change(restore(&backup).based_on(Some(Backup::parse(&backup).unwrap().revision)));
        assert_eq!(matches!(answer, Some(Answer::Refused { .. })), is_later);
    }
}

#[test]
fn a_save_that_only_controllers_have_is_an_alarm_until_the_next() {
    let mut cluster = Cluster::with_a_schedule();
    let (last, leader) = (cluster.bundles().values().map(|it| it.save).max().unwrap(), cluster.settle(3));
    let alarms_after = |cluster: &mut Cluster, save| {
        let keeper = cluster.boards[leader].keeper.as_mut().unwrap();
        keeper.handle_save_seen(save);
        keeper.status().alarms.len()
    };
    assert_eq!([last, last + 1].map(|save| alarms_after(&mut cluster, save)), [0, 1]);
    let mut next = hours("f1i0", 0..1, 3.0);
    cluster.assert_refuses(next.clone(), "drop those rows");
    let Change::Schedule { drops_lost, .. } = &mut next else { unreachable!() };
    *drops_lost = true;
    cluster.save(next);
    assert_eq!(alarms_after(&mut cluster, last + 1), 0);
}
