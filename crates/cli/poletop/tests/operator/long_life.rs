//! A keeper's memory and store must not grow with the number of changes that it has ever saved.

use std::time::{Duration, Instant};
use std::{fs, thread};

use poletop_operator::{Change, Client, HISTORY_RECORDS, Outcome, Role};
use poletop_trust::{Access, Profile};

use crate::cluster::{Cluster, PROGRAM};

const KEEPERS: [&str; 3] = ["a", "b", "c"];
const PATIENCE: Duration = Duration::from_secs(120);
/// Operators who put at once. Their facts share compiles and disk writes, which keeps the test short.
const AT_ONCE: usize = 40;

fn put(row: usize, value: usize) -> Change {
    let row = [("id".into(), row.to_string()), ("value".into(), value.to_string())].into();
    Change::Put { relation: "setting".into(), row, for_s: None, based_on: None }
}

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE);
        thread::sleep(Duration::from_millis(50));
    }
}

/// `--nocapture` shows the figures.
#[test]
fn ten_times_the_history_limit_in_puts_leaves_memory_and_disk_flat_and_the_history_whole() {
    let mut cluster = Cluster::start(&KEEPERS.map(|name| (name, name)));
    cluster.write("first.rules", &format!("{PROGRAM} fact setting(id: number; value: number) everywhere."));
    cluster.write("second.rules", &format!("{PROGRAM} fact setting(id: number; value: number) everywhere. "));
    cluster.says("deploy first.rules --grid cluster/grid");
    cluster.says("deploy second.rules");
    let profile = Profile::load(&cluster.layout().profile(Access::Operate)).unwrap();
    let client = Client::new(profile).with_patience(PATIENCE);
    let first_put = client.change_as("first".into(), put(0, 0));

    let mut sizes = Vec::new();
    for round in 0..10 {
        thread::scope(|scope| {
            for row in 0..AT_ONCE {
                let is_saved = |change| matches!(client.change(change), Outcome::Saved { .. });
                scope.spawn(move || assert!((0..HISTORY_RECORDS / AT_ONCE).all(|value| is_saved(put(row, value)))));
            }
        });
        let store_kb = |name| fs::metadata(cluster.data(name).join("keeper.redb")).unwrap().len() >> 10;
        let leader = client.status().unwrap().name;
        sizes.push((cluster.heap_kb(&leader), KEEPERS.map(store_kb).into_iter().max().unwrap()));
        println!(
            "after {} puts, (kB of the leader's memory, kB of the largest store) = {:?}",
            (round + 1) * HISTORY_RECORDS,
            sizes[round]
        );

        // The leader goes last, so that its memory is watched for long and then no keeper has its first disk.
        let followers: Vec<_> = KEEPERS.into_iter().filter(|&name| name != leader).collect();
        let wiped = if round == 9 { &leader } else { followers[round % 2] };
        cluster.kill(wiped);
        fs::remove_dir_all(cluster.data(wiped)).unwrap();
        cluster.boot(wiped);
        let is_back =
            |seat: &poletop_operator::api::SeatStatus| matches!(seat.role, Some(Role::Leader | Role::Follower));
        eventually(|| cluster.data(wiped).join("history.redb").exists());
        eventually(|| client.status().is_ok_and(|status| status.keepers.iter().all(is_back)));
    }
    // Each sample depends on when the log was last compacted, so the least of the late is held against the most of the early.
    let early = |of: fn(&(u64, u64)) -> u64| sizes[..4].iter().map(of).max().unwrap();
    let late = |of: fn(&(u64, u64)) -> u64| sizes[7..].iter().map(of).min().unwrap();
    assert!(late(|it| it.0) < early(|it| it.0) * 5 / 4, "memory: {sizes:?}");
    assert!(late(|it| it.1) < early(|it| it.1) * 3 / 2, "store: {sizes:?}");

    let archive_kb = |name| fs::metadata(cluster.data(name).join("history.redb")).unwrap().len() >> 10;
    println!("kB of the largest archive = {:?}", KEEPERS.map(archive_kb).into_iter().max());

    let last = 3 + 10 * HISTORY_RECORDS as u64;
    let revisions = Vec::from_iter(client.history(None).unwrap().records.iter().map(|record| record.revision));
    let breaks = Vec::from_iter(revisions.windows(2).filter(|pair| pair[1] != pair[0] + 1));
    let (first, end) = (revisions.first(), revisions.last());
    assert!(revisions.iter().copied().eq(1..=last), "it runs from {first:?} to {end:?}, with breaks at {breaks:?}");
    assert_eq!(client.history(Some(2_500)).unwrap().records[0].revision, last - 2_499);
    let (Outcome::Saved { revision, .. }, Outcome::Saved { revision: again, warnings }) =
        (first_put, client.change_as("first".into(), put(0, 0)))
    else {
        panic!("it was not saved")
    };
    assert_eq!(again, revision, "one id is applied once");
    assert!(warnings.contains("is NOT in force"), "its row has been replaced: {warnings}");
    assert!(cluster.says("rollback").ends_with(": first.rules\n"));
}
