//! A search: random faults under a steady stream of puts and reads, judged by what the operators were told.
//!
//! `KEEPER_SEEDS=0..20000 cargo test --release -p poletop-keeper --test cluster faults` runs more seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_keeper::{Answer, Change, Role, Ticket};
use rayon::prelude::*;

use crate::bench::{Cluster, HARSH, Links, NAMES, STANDARD, seconds};
use crate::operator::{deploy_instead, put, replace};

const STEPS: usize = 200;
/// Compiling is not what is searched here, so it is kept short.
const SMALL: &str = "table feeder(id; controller) at controller. fact ceiling(feeder; pu: number) at feeder.
    input flow(feeder; kw: number) at feeder. output limit(feeder; kw: number) at feeder.
    failsafe limit(F, 0) if feeder(F, _). limit(F, Pu * Kw) if flow(F, Kw), ceiling(F, Pu).";

struct Search {
    cluster: Cluster,
    changes: BTreeMap<String, Change>,
    /// For each read, the newest revision that had been called saved when it was sent.
    reads: BTreeMap<Ticket, u64>,
    old_disks: Vec<Vec<Vec<Vec<u8>>>>,
    /// The promise allows one at a time, until it has caught up.
    damaged: Option<usize>,
}

#[test]
fn nothing_saved_is_lost_or_applied_twice_and_no_read_is_stale() {
    let seeds = std::env::var("KEEPER_SEEDS").unwrap_or("0..120".to_owned());
    let (first, end) = seeds.split_once("..").expect("a range, as in 0..100");
    let fails = |&seed: &u64| std::panic::catch_unwind(|| run(seed).judge()).is_err();
    let failed: Vec<u64> =
        (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter().filter(fails).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn one_seed_gives_one_run() {
    let outcome = || {
        let Cluster { answers, messages, bytes, pushes, .. } = run(7).cluster;
        (answers, messages, bytes, pushes)
    };
    assert_eq!(outcome(), outcome());
}

fn run(seed: u64) -> Search {
    let links = [Links { echo: 0.05, ..STANDARD }, HARSH, Links { loss: 0.2, jitter_ms: 400, ..STANDARD }];
    let mut cluster = Cluster::running([5, 3, 5, 4][seed as usize % 4], STANDARD, seed);
    cluster.save(deploy_instead("small.rules", SMALL));
    cluster.links = links[seed as usize % 3];
    let (changes, reads, old_disks) = (BTreeMap::new(), BTreeMap::new(), vec![vec![Vec::new()]; NAMES.len()]);
    let mut search = Search { cluster, changes, reads, old_disks, damaged: None };
    let calm = search.cluster.random.u8(2..16);
    for _ in 0..STEPS {
        search.operate();
        let pause = search.cluster.random.choice([5, 30, 100, 500, 2_000]).unwrap();
        search.cluster.run_for(Duration::from_millis(pause));
        if search.cluster.random.u8(..calm) == 0 {
            search.do_harm();
        }
    }
    search
}

impl Search {
    fn operate(&mut self) {
        let cluster = &mut self.cluster;
        let leaders = cluster.with_role(Role::Leader);
        let Some(leader) = cluster.random.choice(leaders) else { return };
        let newest = cluster.answers.values().filter_map(revision_of).max().unwrap_or(0);
        self.reads.insert(cluster.send_to(leader, "", None), newest);

        // Some are retries, of requests that may have been answered long ago.
        let id = format!("<{}>", cluster.random.usize(..self.changes.len() * 3 + 1));
        let change = self.changes.entry(id.clone()).or_insert_with(|| match cluster.random.u8(..25) {
            0 => replace(cluster.random.choice(NAMES).unwrap(), cluster.random.choice(NAMES).unwrap()),
            _ => put(&format!("ceiling feeder=f{} pu=1.0{}", cluster.random.u8(..4), cluster.random.u8(..))),
        });
        cluster.send_to(leader, &id, Some(change.clone()));
    }

    fn do_harm(&mut self) {
        let cluster = &mut self.cluster;
        self.damaged.take_if(|&mut at| matches!(cluster.role(at), Some(Role::Follower | Role::Leader)));
        let leader = cluster.with_role(Role::Leader).pop().filter(|_| cluster.random.bool());
        let at = leader.unwrap_or_else(|| cluster.random.usize(..NAMES.len()));
        self.old_disks[at].push(cluster.boards[at].disk.clone());
        match cluster.random.u8(..16) {
            0 => cluster.crash([at]),
            1 => (cluster.crash([at]), cluster.start([at])).1,
            2 => (cluster.crash(0..NAMES.len()), cluster.start((0..NAMES.len()).filter(|&other| other != at))).1,
            3..=5 if self.damaged.is_none_or(|damaged| damaged == at) => {
                let others = if cluster.random.bool() { 0..NAMES.len() } else { 0..0 };
                cluster.crash(others.clone().chain([at]));
                cluster.boards[at].disk = cluster.random.choice(&self.old_disks[at]).unwrap().clone();
                cluster.start(others.chain([at]));
                self.damaged = Some(at);
            }
            6 => {
                let companion = cluster.random.usize(..NAMES.len());
                cluster.isolate(&[at, companion]);
            }
            7 => cluster.cuts.extend((0..NAMES.len()).filter(|_| cluster.random.bool()).map(|to| (at, to))),
            8 => cluster.boards[at].paused_until = cluster.now + Duration::from_millis(cluster.random.u64(300..8_000)),
            9 => cluster.boards[at].disk_is_full = true,
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        self.cluster.cuts.clear();
        self.cluster.boards.iter_mut().for_each(|board| board.disk_is_full = false);
        self.cluster.start(0..NAMES.len());
    }

    fn judge(mut self) {
        self.heal();
        let cluster = &mut self.cluster;
        cluster.links = STANDARD;
        cluster.run_for(seconds(30));
        cluster.save(put("ceiling feeder=f1 pu=1"));
        cluster.settle(cluster.first_keepers);
        assert!(!cluster.alarms.iter().any(|alarm| alarm.contains("LOST")), "{:?}", cluster.alarms);

        let history: Vec<_> = cluster.read().history().collect();
        assert!(history.iter().map(|record| record.revision).eq(1..=history.len() as u64));
        let mut had_effect = BTreeSet::new();
        for (ticket, id) in (0..).map(Ticket).zip(&cluster.requests).filter(|(_, id)| self.changes.contains_key(*id)) {
            let statement = self.changes[id].statement(id);
            let saved_as: Vec<_> =
                history.iter().filter(|it| it.statement == statement).map(|it| it.revision).collect();
            match cluster.answers.get(&ticket) {
                Some(Answer::Saved { revision, .. }) => assert_eq!(saved_as, [*revision], "{id}"),
                Some(Answer::Refused { .. }) => assert_eq!(saved_as, [0; 0], "{id} was refused"),
                Some(Answer::Unavailable(_)) => continue,
                Some(Answer::Unknown { .. }) | None => assert!(saved_as.len() <= 1, "{id} was applied twice"),
            }
            had_effect.insert(id);
        }
        for (id, change) in self.changes.iter().filter(|(id, _)| !had_effect.contains(id)) {
            assert!(history.iter().all(|it| it.statement != change.statement(id)), "{id} was said to have no effect");
        }
        for (ticket, newest) in &self.reads {
            let Some(Ok(read)) = cluster.reads.get(ticket) else { continue };
            assert!(read.revision.0 >= *newest, "a stale read");
            assert!(read.history().eq(history.iter().take(read.revision.0 as usize).cloned()), "a read was undone");
        }
    }
}

fn revision_of(answer: &Answer) -> Option<u64> {
    if let Answer::Saved { revision, .. } = answer { Some(*revision) } else { None }
}
