//! Damage to the historian's own files, and steps of its calendar.

use std::fs;
use std::time::Duration;

use super::*;
use crate::minute::Collected;

/// Calls `check` with each of the file's bits wrong in turn, and then with it a byte short.
fn with_each_damage(path: &Path, check: impl Fn()) {
    let sound = fs::read(path).unwrap();
    for bit in 0..8 * sound.len() {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        fs::write(path, bytes).unwrap();
        check();
    }
    fs::write(path, &sound[..sound.len() - 1]).unwrap();
    check();
}

#[test]
fn a_small_file_that_is_damaged_is_read_from_its_copy_and_told_of() {
    let folder = TempDir::new().unwrap();
    let (store, path) = (store(&folder), folder.path().join("cursors.json"));
    let cursors = Cursors::from([("bus/f1b1".to_owned(), [9, 12])]);
    store.remember("cursors.json", &cursors).unwrap();
    with_each_damage(&path, || {
        assert_eq!((store.recall::<Cursors>("cursors.json"), store.damaged()), (cursors.clone(), vec![path.clone()]));
    });
    fs::write(&path, r#"{"bus/f1b1":[9,13]}"#).unwrap();
    assert_eq!(store.recall::<Cursors>("cursors.json")["bus/f1b1"], [9, 13], "an earlier build wrote it");
}

#[test]
fn a_damaged_time_zone_does_not_keep_the_historian_from_starting() {
    let folder = TempDir::new().unwrap();
    drop(store(&folder));
    fs::write(folder.path().join("timezone"), "U\0C").unwrap();
    // A process that another test has just forked may still have the first lock.
    fs::remove_file(folder.path().join("lock")).unwrap();
    let store = Store::open(folder.path()).unwrap();
    assert_eq!((store.zone_name.as_str(), store.damaged().len()), ("UTC", 1));
}

#[test]
fn a_minute_that_cannot_be_read_at_all_is_a_gap_and_stops_nothing() {
    let folder = TempDir::new().unwrap();
    let store = store(&folder);
    collect(&store, &mut Cursors::new(), 3);
    let path = folder.path().join(format!("devices/2027-01-05/{}-0.parquet", NOON / 1_000));
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    store.fold("2027-01-05".parse().unwrap()).unwrap();
    assert_eq!((energy_wh(&store).0, store.damaged()), (100, vec![path]));
}

#[test]
fn a_damaged_line_of_the_log_is_noticed_and_hides_no_alarm_that_another_line_has() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("log");
    let mut book = Book::open(&path).unwrap();
    [0, 2_000].into_iter().for_each(|now_ms| book.review(now_ms, &found(&["p1"], Priority::High)).unwrap());
    book.review(3_000, &Findings::default()).unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen("p1", "p3", 1)).unwrap();
    let book = Book::open(&path).unwrap();
    assert_eq!((listed(&book), book.is_damaged), (vec![(1, false, false)], true));
}

#[test]
fn a_calendar_that_is_put_back_holds_back_no_alarm_and_clears_none() {
    let (folder, deployed) = (TempDir::new().unwrap(), village());
    let (mut book, mut low) = (Book::open(&folder.path().join("log")).unwrap(), Findings::default());
    low.add(&["voltage", "f1", "low"], Priority::High, None, 2_000, String::new());
    for now_ms in [NOON + 10 * MINUTE, NOON, NOON + 2_000] {
        book.review(now_ms, &low).unwrap();
    }
    assert_eq!(listed(&book), [(1, true, false)]);

    let (read, mut findings) = (Unread::default().then(NOON, [("voltage", "f1b1", true)]), Findings::default());
    let lost = read.then(book.after_every_active_alarm(NOON - MINUTE), [("voltage", "f1b1", false)]);
    findings.of_unread_voltages(&deployed, &lost, &Phases::default());
    book.review(NOON - MINUTE, &findings).unwrap();
    assert_eq!(listed(&book), [(1, true, false)]);
}

#[test]
fn a_calendar_that_is_far_ahead_removes_only_what_later_dates_have_replaced() {
    let folder = TempDir::new().unwrap();
    let store = store(&folder);
    collect(&store, &mut Cursors::new(), 3);
    let energy_after = |now| {
        let end = store.end_of_keeping(Time(now), Duration::from_secs(2 * 86_400)).unwrap();
        store.expire(end, end).unwrap();
        energy_wh(&store).0
    };
    let record_on = |date: &str| store.fold(date.parse().unwrap()).unwrap();
    ["2027-01-06", "2028-01-05"].into_iter().for_each(record_on);
    assert_eq!(energy_after(NOON + 365 * DAY), 150);
    record_on("2027-01-07");
    assert_eq!([NOON + 2 * DAY, NOON + 3 * DAY].map(energy_after), [150, 0]);
}

/// Saves a gateway's period of this boot and number under a minute. A folder in the place of a draft stops that as a crash would.
fn save_until(draft: &Path, store: &Store, (gateway, boot, number): (&str, u32, u32), minute: i64) {
    let mut page = Page { boot, ..page(number, false) };
    let (bytes, deployed, mut cursors) = (page.periods.remove(0), village(), crate::collect::recall_cursors(store));
    let period = Collected { gateway: gateway.into(), page: Arc::new(page), number, bytes, is_aligned: true };
    fs::create_dir_all(draft).unwrap();
    let saved = save(store, Time(NOON + minute * MINUTE), vec![period], (&deployed, None), &mut cursors);
    assert_eq!(saved.is_ok(), draft.ends_with("nothing"));
    fs::remove_dir(draft).unwrap();
}

#[test]
fn a_crash_before_a_late_batch_is_stored_takes_no_cursor_back_to_an_earlier_boot() {
    let folder = TempDir::new().unwrap();
    let (store, at) = (store(&folder), |draft: &str| folder.path().join(draft));
    save_until(&at("nothing"), &store, ("bus/f1b1", 9, 1), 0);
    save_until(&at("nothing"), &store, ("bus/f1b1", 10, 1), 1);
    save_until(&at(&format!("pages/.{}-1.draft", NOON / 1_000)), &store, ("bus/f1b2", 5, 1), 0);
    assert_eq!(crate::collect::recall_cursors(&store), Cursors::from([("bus/f1b1".to_owned(), [10, 1])]));
}

#[test]
fn a_second_crash_does_not_forget_the_batch_that_the_first_left_without_its_cursors() {
    let folder = TempDir::new().unwrap();
    let (store, at) = (store(&folder), |draft: &str| folder.path().join(draft));
    save_until(&at(".cursors.draft"), &store, ("bus/f1b1", 9, 1), 0);
    save_until(&at(&format!("pages/.{}-0.draft", (NOON + MINUTE) / 1_000)), &store, ("bus/f1b1", 9, 2), 1);
    assert_eq!(crate::collect::recall_cursors(&store), Cursors::from([("bus/f1b1".to_owned(), [9, 1])]));
}

/// A look at one site, at which bus/f1b1 is silent if anyone has asked it.
pub fn one_site(name: &str, state: &str) -> poletop_inspect::api::Sites {
    let silent = if state == "unreachable" { vec![] } else { vec!["bus/f1b1"] };
    let site = serde_json::json!({
        "name": name, "state": state, "home_answers": true, "hosts": [], "latest_revision": 1, "silent_neighbours": [],
        "silent_gateways": silent, "missing_readings": 0, "failsafes": 0, "presumed": 0,
    });
    serde_json::from_value(serde_json::json!({ "revision": 1, "sites": [site], "refresh_ms": 0 })).unwrap()
}

#[test]
fn a_gateways_alarm_outlasts_its_move_and_the_loss_of_its_site_and_it_is_not_then_taken_to_answer() {
    let (folder, deployed) = (TempDir::new().unwrap(), village());
    let mut book = Book::open(&folder.path().join("log")).unwrap();
    let holds_it = |site: &&str| deployed.gateways_at_lost(&one_site(site, "unheld").sites).any(|it| it == "bus/f1b1");
    let own = ["p1", "p2", "p3", "p4", "p5"].into_iter().find(holds_it).unwrap();
    for (second, site, state) in [(0, "p9", "home"), (2, "p9", "home"), (3, own, "home"), (9, own, "unreachable")] {
        let (mut findings, sites) = (Findings::default(), one_site(site, state));
        findings.of_sites(&deployed, &sites, &[]);
        book.review(second * 1_000, &findings).unwrap();
        assert!(deployed.gateways_not_heard(&sites.sites).contains("bus/f1b1"));
    }
    assert_eq!(listed(&book), [(1, true, false)]);
}

#[test]
fn a_gateway_that_is_lost_with_its_pole_raises_its_alarm_and_those_of_a_blackout_share_one() {
    let (folder, deployed) = (TempDir::new().unwrap(), village());
    let required = Vec::from_iter(deployed.layout.gateways.iter().filter(|it| !it.1).map(|it| it.0.clone()));
    let (mut book, mut now_ms) = (Book::open(&folder.path().join("log")).unwrap(), 0);
    let mut active_with = |unasked: usize| {
        let (mut findings, mut sites) = (Findings::default(), one_site("p1", "unreachable"));
        sites.sites[0].unasked_gateways = required[..unasked].to_vec();
        findings.of_sites(&deployed, &sites, &[]);
        for _ in 0..2 {
            now_ms += 2_000;
            book.review(now_ms, &findings).unwrap();
        }
        let active = book.alarms().into_iter().filter(|it| it.cleared_ms.is_none());
        Vec::from_iter(active.map(|it| it.condition.key.join(" ")))
    };
    assert_eq!(active_with(21), ["gateways"]);
    assert_eq!(active_with(1), [format!("gateway {}", required[0])]);
}

#[test]
fn a_gateways_alarm_that_an_earlier_build_raised_is_the_same_alarm() {
    let folder = TempDir::new().unwrap();
    let (path, mut earlier) = (folder.path().join("log"), Findings::default());
    earlier.add(&["gateway", "p1", "bus/f1b1"], Priority::High, None, 0, String::new());
    Book::open(&path).unwrap().review(0, &earlier).unwrap();
    let (mut book, mut findings) = (Book::open(&path).unwrap(), Findings::default());
    findings.of_sites(&village(), &one_site("p1", "home"), &[]);
    book.review(1_000, &findings).unwrap();
    assert_eq!(listed(&book), [(1, true, false)]);
}

#[test]
fn a_followers_alarm_is_not_cleared_while_the_leader_does_not_hear_it() {
    let folder = TempDir::new().unwrap();
    let mut book = Book::open(&folder.path().join("log")).unwrap();
    let mut is_active_after = |role: Option<&str>, alarms: &[&str]| {
        let status = serde_json::json!({
            "name": "a", "role": "leader", "leader": "a", "revision": 1, "revoked": [], "revoked_operators": [],
            "compiling": [], "held": [], "keepers": [{ "name": "b", "role": role, "leaving": false }], "alarms": alarms,
        });
        let mut findings = Findings::default();
        findings.of_keepers(Ok(&serde_json::from_value(status).unwrap()));
        book.review(0, &findings).unwrap();
        listed(&book)[0].1
    };
    assert!(is_active_after(Some("follower"), &["keeper b: it cannot compile"]) && is_active_after(None, &[]));
    assert!(!is_active_after(Some("follower"), &[]));
}

#[test]
fn a_dead_controllers_alarm_tells_of_the_site_that_ran_on_it() {
    let (mut findings, mut sites) = (Findings::default(), one_site("p1", "unreachable"));
    sites.sites.extend(one_site("s1a", "unreachable").sites);
    (sites.sites[0].hosts, sites.sites[0].gateways, sites.sites[1].home_answers) = (vec!["s1a".into()], 66, false);
    findings.of_sites(&village(), &sites, &[]);
    let told = Vec::from_iter(findings.present.iter().map(|(it, _)| (it.priority, &*it.message)));
    assert_eq!(
        told,
        [(Priority::High, "Controller s1a does not answer, and no standby is known to serve the site p1.")]
    );
}

#[test]
fn the_event_log_holds_room_for_the_alarms_of_a_full_disk() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("log");
    let mut book = Book::open(&path).unwrap();
    [0, 2_000].into_iter().for_each(|now_ms| book.review(now_ms, &found(&["p1"], Priority::High)).unwrap());
    let file = fs::metadata(&path).unwrap();
    assert!((1..1_000).contains(&file.len()) && std::os::unix::fs::MetadataExt::blocks(&file) * 512 > 1 << 20);
}

#[test]
fn minutes_of_a_device_that_only_a_later_deploy_has_are_left_at_their_gateway_while_it_keeps_them() {
    let waits = |gateway, known_revision, minutes| {
        let (mut deployed, (after, former)) = (village(), Default::default());
        deployed.revision = known_revision;
        let query = PeriodsQuery { unix_ms: NOON + minutes * MINUTE, period_s: 60, after, former };
        crate::collect::awaits_a_later_model(&deployed, &query, gateway, &hex::encode(encode(&page(1, false))))
    };
    assert!(waits("bus/f1b2", 0, 2));
    assert_eq!([waits("bus/f1b1", 0, 2), waits("bus/f1b2", 1, 2), waits("bus/f1b2", 0, 65)], [false; 3]);
}
