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
/// From the end of the last fault to the next save. Late copies of a dead leader's messages can take five of these.
const SOON: Duration = seconds(12);
/// Compiling is not what is searched here, so it is kept short.
pub const SMALL: &str = "table feeder(id; controller) at controller. fact ceiling(feeder; pu: number) at feeder.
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
    /// Both ways of one link that never heals, if there is one.
    dead_link: Vec<(usize, usize)>,
}

#[test]
fn nothing_saved_is_lost_or_applied_twice_and_no_read_is_stale() {
    search(|seed| run(seed, false).judge(seconds(30)));
}

#[test]
fn saves_go_on_soon_after_changes_of_seats_revocations_and_failed_syncs_though_a_link_stays_dead() {
    search(|seed| run(seed, true).judge(Duration::ZERO));
}

/// The archive itself is the driver's. Here it is whole or lacking, and is copied in a while from any member that has it.
#[test]
fn the_archive_is_kept_too_though_it_is_damaged_and_is_slow_to_copy() {
    search(|seed| run_with(seed, true, Search::tend_archives).judge(Duration::ZERO));
}

#[test]
fn the_last_predecessor_waits_for_a_successor_that_has_only_just_been_seated() {
    run_with(7_005_201, true, Search::tend_archives).judge(Duration::ZERO);
}

#[test]
fn nothing_saved_is_lost_when_every_chore_is_done_on_another_thread() {
    search(|seed| run_with(seed, true, |search, _| search.cluster.slow_chores(300)).judge(Duration::ZERO));
}

#[test]
fn nothing_saved_is_lost_though_any_majority_may_go_on_by_an_administrators_true_word() {
    search(|seed| run_with(seed, seed / 4 % 2 == 0, Search::vouch).judge(Duration::ZERO));
}

/// A trial gives how long the first save took once the faults were over. `--nocapture` shows those times.
pub fn search(trial: fn(u64) -> Duration) {
    let seeds = std::env::var("KEEPER_SEEDS").unwrap_or("0..120".to_owned());
    let (first, end) = seeds.split_once("..").expect("a range, as in 0..100");
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let mut times: Vec<_> = seeds.map(|seed| (std::panic::catch_unwind(|| trial(seed)).ok(), seed)).collect();
    times.sort();
    println!(
        "median, 99% and worst, with their seeds: {:?}",
        [50, 99, 100].map(|it| times[(times.len() - 1) * it / 100])
    );
    let failed: Vec<u64> = times.iter().filter(|(took, _)| took.is_none()).map(|&(_, seed)| seed).collect();
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}

#[test]
fn one_seed_gives_one_run() {
    let outcome = |is_wide| {
        let Cluster { answers, messages, bytes, pushes, .. } = run(7, is_wide).cluster;
        (answers, messages, bytes, pushes)
    };
    assert_eq!([false, true].map(outcome), [false, true].map(outcome));
}

/// In a wide run, seats also change hands often, controllers are revoked, syncs fail, and one link stays dead.
fn run(seed: u64, is_wide: bool) -> Search {
    run_with(seed, is_wide, |_, _| {})
}

fn run_with(seed: u64, is_wide: bool, before_step: fn(&mut Search, usize)) -> Search {
    let links = [Links { echo: 0.05, ..STANDARD }, HARSH, Links { loss: 0.2, jitter_ms: 400, ..STANDARD }];
    let mut cluster = Cluster::running([5, 3, 5, 4][seed as usize % 4], STANDARD, seed);
    cluster.save(deploy_instead("small.rules", SMALL));
    cluster.links = links[seed as usize % 3];
    let (changes, reads, old_disks) = (BTreeMap::new(), BTreeMap::new(), vec![vec![Vec::new()]; NAMES.len()]);
    let ends = is_wide.then(|| (cluster.random.usize(..NAMES.len()), cluster.random.usize(..NAMES.len())));
    let dead_link = ends.into_iter().flat_map(|(one, other)| [(one, other), (other, one)]).collect();
    let mut search = Search { cluster, changes, reads, old_disks, damaged: None, dead_link };
    let calm = search.cluster.random.u8(2..16);
    for step in 0..STEPS {
        before_step(&mut search, step);
        search.operate();
        let pause = search.cluster.random.choice([5, 30, 100, 500, 2_000]).unwrap();
        search.cluster.run_for(Duration::from_millis(pause));
        if search.cluster.random.u8(..calm) == 0 {
            search.do_harm();
        }
        if is_wide && search.cluster.random.u8(..2 * calm) == 0 {
            search.do_wider_harm();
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

    fn do_wider_harm(&mut self) {
        let cluster = &mut self.cluster;
        let (one, other) = (cluster.random.usize(..NAMES.len()), cluster.random.usize(..NAMES.len()));
        match cluster.random.u8(..8) {
            0 => cluster.boards[one].syncs_fail = true,
            1 => cluster.cuts.extend([(one, other), (other, one)]),
            2 => self.ask_for(Change::Revoke { controller: NAMES[one].into() }),
            3 => {
                let newest = cluster.plans.values().next_back().and_then(|slices| slices[0].open());
                cluster.boards[one].slice_keepers = newest.unwrap().keepers;
            }
            _ => {
                let spare = cluster.with_role(Role::Dormant).pop().unwrap_or(other);
                self.ask_for(replace(NAMES[one], NAMES[spare]));
            }
        }
    }

    /// Now and then some keepers are lost and one restarts. An administrator vouches for any disk but the damaged one.
    fn vouch(&mut self, _: usize) {
        let cluster = &mut self.cluster;
        if cluster.random.u8(..25) == 0 {
            let mut members = members(cluster);
            cluster.random.shuffle(&mut members);
            let (away, left) = members.split_at(members.len().saturating_sub(1) / 2);
            if cluster.random.bool() {
                cluster.crash(away.iter().copied())
            } else {
                cluster.isolate(away)
            }
            cluster.crash(left.first().copied());
            cluster.start(left.first().copied());
        }
        for at in (0..NAMES.len()).filter(|&at| self.damaged != Some(at)) {
            if cluster.random.u8(..3) == 0 {
                cluster.vouch_for(at).ok();
            }
        }
    }

    /// An archive is damaged only while every keeper is sound, as the promise has it.
    fn tend_archives(&mut self, step: usize) {
        let cluster = &mut self.cluster;
        if step == 0 {
            return cluster.boards[cluster.first_keepers..].iter_mut().for_each(|board| board.lacks_archive = true);
        }
        let (at, members) = (cluster.random.usize(..NAMES.len()), members(cluster));
        let is_sound =
            members.len() == cluster.first_keepers && members.iter().all(|&it| !cluster.boards[it].lacks_archive);
        match cluster.random.u8(..10) {
            0 if is_sound => cluster.boards[at].lacks_archive = true,
            1..=3 => copy_archive(cluster, at),
            _ => {}
        }
    }

    fn ask_for(&mut self, change: Change) {
        let Some(leader) = self.cluster.with_role(Role::Leader).pop() else { return };
        let id = format!("<wide {}>", self.changes.len());
        self.changes.insert(id.clone(), change.clone());
        self.cluster.send_to(leader, &id, Some(change));
    }

    fn heal(&mut self) {
        self.cluster.cuts.clone_from(&self.dead_link);
        self.cluster.boards.iter_mut().for_each(|board| (board.disk_is_full, board.syncs_fail) = (false, false));
        self.cluster.start(0..NAMES.len());
    }

    fn judge(mut self, lull: Duration) -> Duration {
        self.heal();
        let cluster = &mut self.cluster;
        cluster.links = STANDARD;
        let paused_until = cluster.boards.iter().map(|board| board.paused_until).fold(cluster.now, Duration::max);
        cluster.run_for(lull.max(paused_until - cluster.now));
        let healed = cluster.now;
        cluster.save(put("ceiling feeder=f1 pu=1"));
        let took = cluster.now - healed;
        assert!(took < SOON, "the first save took {took:?}");
        // With no lull, a seat may still be moving, and the leader's with it.
        cluster.run_for(SOON.saturating_sub(lull));
        cluster.settle(cluster.first_keepers);
        (0..NAMES.len()).for_each(|at| copy_archive(cluster, at));
        assert!(members(cluster).iter().all(|&at| !cluster.boards[at].lacks_archive), "the archive is lost");
        assert!(!cluster.alarms.iter().any(|alarm| alarm.contains("LOST")), "{:?}", cluster.alarms);

        let history: Vec<_> = cluster.read().history().collect();
        let mut previous = 0;
        for record in &history {
            let is_next = record.revision == previous + 1 || record.what.starts_with("revoke");
            assert!(is_next && record.previous == previous, "the history has a hole");
            previous = record.revision;
        }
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
            let then = history.iter().take_while(|record| record.revision <= read.revision.0);
            assert!(read.history().eq(then.cloned()), "a read was undone");
        }
        took
    }
}

fn members(cluster: &Cluster) -> Vec<usize> {
    [Role::Leader, Role::Follower].into_iter().flat_map(|role| cluster.with_role(role)).collect()
}

fn copy_archive(cluster: &mut Cluster, to: usize) {
    let members = members(cluster);
    if members.contains(&to) && members.iter().any(|&from| !cluster.boards[from].lacks_archive) {
        cluster.boards[to].lacks_archive = false;
    }
}

fn revision_of(answer: &Answer) -> Option<u64> {
    if let Answer::Saved { revision, .. } = answer { Some(*revision) } else { None }
}
