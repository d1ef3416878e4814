//! Looks at the live cluster every few seconds, and brings the alarms and the metrics up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use poletop_inspect::api::Rows;
use poletop_language::Role;
use poletop_operator::{Client, Status};
use rayon::prelude::*;
use serde::Serialize;

use crate::alarms::{Book, Findings, Phases, Unread};
use crate::feeders::{self, Figures};
use crate::{Shared, lock, now_ms};

/// A look that hangs would hold up the news that the keepers have gone.
const PATIENCE: Duration = Duration::from_secs(6);
/// After any keeper's role has changed: time for followers to tell the leader their alarms, even if a message is lost.
const RETELLING: Duration = Duration::from_secs(12);
/// How often the keepers are asked for their status while a look is under way.
const MEANWHILE_EVERY: Duration = Duration::from_secs(2);
/// A keeper works on 16 questions at once, and each may wait for a silent gateway. More would use up their patience in its queue.
const VIEWS_AT_ONCE: usize = 10;

pub fn run(shared: &Shared) {
    let client = shared.client.another().with_patience(PATIENCE);
    let (mut log_error, mut pace) = (None, Pace::default());
    let (mut roles, mut changed) = (None, Instant::now());
    let mut unread = (shared.store.recall(Unread::FILE), shared.store.recall(Phases::FILE));
    loop {
        let mut findings = Findings::default();
        let (asked_ms, status) = (now_ms(), client.status());
        status.iter().for_each(|status| shared.revoked.learn(&shared.store, status));
        findings.of_keepers(status.as_ref().map_err(ToString::to_string));
        mind(&shared.book, status.as_ref().map_err(ToString::to_string));
        let shown = status.as_ref().ok().map(|status| Vec::from_iter(status.keepers.iter().map(|it| it.role)));
        if shown != roles {
            (roles, changed) = (shown, Instant::now());
        }
        if changed.elapsed() < RETELLING {
            findings.cannot_see(&["keeper"]);
        }
        let deployed = status.as_ref().ok().filter(|status| status.program.is_some());
        let (looked, has_later_news) = minding_the_keepers(
            &shared.book,
            || client.status().map_err(|error| error.to_string()),
            || deployed.map(|status| look(shared, &client, (status, asked_ms), &mut unread, &mut findings)),
        );
        if has_later_news {
            findings.cannot_see(&["keepers"]);
            findings.cannot_see(&["keeper"]);
        }
        let feeders = looked.transpose().unwrap_or_else(|error| {
            findings
                .of_historian("look", format!("The grid cannot be seen, so no other alarm is up to date: {error:#}"));
            findings.cannot_see_the_grid();
            None
        });
        let (now, mut seen) = (now_ms(), lock(&shared.seen));
        (seen.feeders, seen.looked_ms) = (feeders.unwrap_or_default(), Some(now));
        // With no keeper there is no collection either, and one alarm says enough.
        if let Some(error) = seen.collection_error.as_ref().filter(|_| status.is_ok()) {
            let message = format!("History is not being recorded, and gateways keep only an hour: {error}");
            findings.of_historian("collect", message);
        }
        drop(seen);
        findings.of_damage(&shared.store.damaged());
        log_error
            .into_iter()
            .for_each(|error| findings.of_historian("log", format!("Alarms are not being logged: {error:#}")));

        let mut book = lock(&shared.book);
        log_error = book.review(now, &findings).err();
        let rest = pace.rest(now, shared.options.look_every, book.due_times_ms());
        drop(book);
        if !shared.rest(rest) {
            return;
        }
    }
}

/// When to look. Between two regular looks there is one for each time at which something that the first had seen could become
/// an alarm. What those early looks find waits for the next regular one, so they cannot multiply.
#[derive(Default)]
struct Pace {
    /// When the next regular look is due. `None` while it is the one that is under way.
    regular_ms: Option<i64>,
    early_ms: BTreeSet<i64>,
}

impl Pace {
    fn rest(&mut self, now_ms: i64, every: Duration, due_ms: BTreeSet<i64>) -> Duration {
        match self.regular_ms {
            None => self.early_ms = due_ms,
            Some(_) => self.early_ms.retain(|&it| it > now_ms && due_ms.contains(&it)),
        }
        let regular_ms = self.regular_ms.unwrap_or(i64::MAX).min(now_ms + every.as_millis() as i64);
        let early_ms = self.early_ms.first().copied().filter(|&it| it < regular_ms);
        self.regular_ms = early_ms.map(|_| regular_ms);
        Duration::from_millis((early_ms.unwrap_or(regular_ms) - now_ms).max(0) as u64)
    }
}

/// Raises the alarm if this shows that the keepers cannot save, and says so. It leaves all other conditions as they are.
fn mind(book: &Mutex<Book>, status: Result<&Status, String>) -> bool {
    let is_news = !status.as_ref().is_ok_and(|status| status.leader.is_some());
    if is_news {
        let mut findings = Findings::default();
        findings.of_keepers(status);
        findings.cannot_see(&[]);
        // The review that follows the look reports any error of the log.
        lock(book).review(now_ms(), &findings).ok();
    }
    is_news
}

/// A look that needs a new revision can take a minute on a large grid, or wait as long for keepers that have just gone. The
/// alarm that they cannot save must not wait for that. Also says whether they were found so meanwhile.
fn minding_the_keepers<T: Send>(
    book: &Mutex<Book>,
    ask: impl Fn() -> Result<Status, String>,
    look: impl FnOnce() -> T + Send,
) -> (T, bool) {
    let ((done, is_done), mut has_news) = (mpsc::channel::<()>(), false);
    std::thread::scope(|threads| {
        let look = threads.spawn(move || {
            let _until_it_ends = done;
            look()
        });
        while is_done.recv_timeout(MEANWHILE_EVERY) == Err(RecvTimeoutError::Timeout) {
            has_news |= mind(book, ask().as_ref().map_err(String::clone));
        }
        (look.join().expect("a look does not panic"), has_news)
    })
}

/// The questions are asked together, so that the keeper can answer them from one survey of the gateways.
fn look(
    shared: &Shared,
    client: &Client,
    (status, asked_ms): (&Status, i64),
    (unread, phases): &mut (Unread, Phases),
    findings: &mut Findings,
) -> Result<BTreeMap<Arc<str>, Figures>> {
    let deployed = shared.deployments.refresh(&shared.client, &shared.store, status, asked_ms)?;
    let views = deployed.programs.iter().flat_map(|it| {
        let views = it.program.relations.iter().enumerate().filter(|(_, view)| view.role == Role::Alarm);
        views.map(move |(id, view)| ((it, id), poletop_inspect::full_name(&it.program, view)))
    });
    let (ids, names): (Vec<_>, Vec<_>) = views.unzip();
    let names = Vec::from_iter(names.iter().map(String::as_str));
    let (sites, devices, views) = std::thread::scope(|threads| {
        let (sites, devices) = (threads.spawn(|| client.troubled_sites()), threads.spawn(|| client.all_devices()));
        let views = ask_for_views(&names, |name| Ok(client.rows(name, &[])?), || client.status().is_ok());
        (sites.join().expect("a call does not panic"), devices.join().expect("a call does not panic"), views)
    });
    let (sites, devices, views) = (sites?, devices?, views?);
    if let Some(why) = sites.not_current.as_ref().or(devices.not_current.as_ref()) {
        // What a keeper that is cut off does not hear says nothing of the grid.
        if sites.sites.iter().filter(|site| site.home_answers).count() + sites.omitted.values().sum::<usize>() <= 1 {
            bail!("{why}");
        }
        findings.may_be_outdated();
    }
    let answered = Vec::from_iter(views.iter().filter_map(|rows| rows.as_ref().ok()));
    let (now_ms, feeders) =
        (lock(&shared.book).after_every_active_alarm(now_ms()), feeders::figures(&deployed, &devices));
    let next = unread.then(now_ms, as_all_had_them(feeders::readings(&deployed, &devices), &answered));
    note(shared, Unread::FILE, next, unread);
    note(shared, Phases::FILE, phases.then(now_ms, &deployed, &feeders), phases);
    findings.of_sites(&deployed, &sites, &status.revoked);
    let silent = deployed.gateways_not_heard(&sites.sites);
    let uncollected = lock(&shared.seen).uncollected.among(&deployed, |gateway| silent.contains(gateway));
    if let Some(first) = uncollected.first() {
        let message = format!("The history of {} gateways, such as {first}, is not being fetched.", uncollected.len());
        findings.of_historian("fetch", message + " They keep only an hour.");
    }
    findings.of_feeders(&deployed, &feeders);
    findings.of_disobedience(&deployed, &sites);
    findings.of_unread_voltages(&deployed, unread, phases);
    findings.of_rules_left_out(&deployed);
    for ((view, name), rows) in ids.into_iter().zip(names).zip(views) {
        if !rows.as_ref().is_ok_and(|rows| rows.not_current.is_none()) {
            findings.cannot_see(&["program", name]);
        }
        match rows {
            Ok(rows) => findings.of_view(&deployed, view, &rows, unread),
            Err(error) => findings.of_historian("views", format!("Alarms such as {name} cannot be seen: {error:#}")),
        }
    }
    Ok(feeders)
}

/// One that fails costs the others nothing, unless no keeper answers any more.
fn ask_for_views(
    names: &[&str],
    ask: impl Fn(&str) -> Result<Rows> + Sync,
    any_keeper_answers: impl Fn() -> bool + Sync,
) -> Result<Vec<Result<Rows>>> {
    let are_gone = AtomicBool::new(false);
    let ask = |name: &&str| {
        ensure!(!are_gone.load(Ordering::Relaxed), "no keeper answers");
        ask(name).inspect_err(|_| _ = are_gone.fetch_or(!any_keeper_answers(), Ordering::Relaxed))
    };
    let threads = rayon::ThreadPoolBuilder::new().num_threads(names.len().clamp(1, VIEWS_AT_ONCE)).build()?;
    Ok(threads.install(|| names.par_iter().with_max_len(1).map(ask).collect()))
}

/// An input, a device, and whether its reading was had.
type Reading<'a> = (&'a str, &'a str, bool);

/// The answers of one look may be from several surveys, and a reading may have come or gone between them.
fn as_all_had_them<'a>(
    readings: impl IntoIterator<Item = Reading<'a>>,
    views: &[&Rows],
) -> impl Iterator<Item = Reading<'a>> {
    readings.into_iter().map(move |(input, device, is_read)| {
        let lacks_it = |view: &&Rows| view.unread.get(input).is_some_and(|devices| devices.contains(device));
        (input, device, is_read && !views.iter().any(lacks_it))
    })
}

/// A full disk must not stop the alarms. An older file makes a loss seem newer after a restart, which clears none.
fn note<T: PartialEq + Serialize>(shared: &Shared, file: &str, next: T, known: &mut T) {
    if next != *known {
        shared.store.remember(file, &next).ok();
        *known = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Priority;

    #[test]
    fn news_of_the_keepers_in_the_middle_of_a_look_does_not_begin_another_conditions_wait_again() {
        let folder = tempfile::tempdir().unwrap();
        let (book, mut low) = (Mutex::new(Book::open(&folder.path().join("log")).unwrap()), Findings::default());
        low.add(&["voltage", "f1", "low"], Priority::High, None, 2_000, String::new());
        lock(&book).review(now_ms() - 60_000, &low).unwrap();
        mind(&book, Err("paused".to_owned()));
        assert_eq!(lock(&book).alarms().len(), 1, "the keepers' own alarm waits for no second look");
        lock(&book).review(now_ms(), &low).unwrap();
        assert!(lock(&book).alarms().iter().any(|alarm| alarm.condition.key[0] == "voltage"));
    }

    #[test]
    fn a_condition_is_looked_at_when_it_is_due_even_if_a_regular_look_comes_first() {
        let (mut pace, mut now_ms) = (Pace::default(), 0);
        let looks = [(); 5].map(|()| {
            let due_ms = [2_000, 20_000].into_iter().filter(|&due| due > now_ms).collect();
            now_ms += pace.rest(now_ms, Duration::from_secs(15), due_ms).as_millis() as i64;
            now_ms / 1_000
        });
        assert_eq!(looks, [2, 15, 20, 30, 45]);
    }

    #[test]
    fn a_reading_that_an_alarms_view_lacked_is_lost_though_the_devices_answer_had_it() {
        let view = Rows { unread: [("power".into(), ["i1".into()].into())].into(), ..Rows::default() };
        let had = Vec::from_iter(as_all_had_them([("power", "i1", true), ("power", "i2", true)], &[&view]));
        assert_eq!(had, [("power", "i1", false), ("power", "i2", true)]);
    }

    #[test]
    fn no_view_waits_in_a_keepers_queue_and_one_that_fails_hides_no_other() {
        let (in_hand, names) = (Arc::new(()), [&["bad"][..], &["good"; 80]].concat());
        let ask = |name: &str| {
            let question = in_hand.clone();
            std::thread::sleep(Duration::from_millis(20));
            ensure!(name == "good" && Arc::strong_count(&question) <= 16);
            Ok(Rows::default())
        };
        assert_eq!(ask_for_views(&names, ask, || true).unwrap().iter().flatten().count(), 80);
    }

    #[test]
    fn keepers_that_go_while_a_look_hangs_are_an_alarm_before_it_ends() {
        let folder = tempfile::tempdir().unwrap();
        let book = Mutex::new(Book::open(&folder.path().join("events.jsonl")).unwrap());
        let look = || {
            (0..600).find_map(|_| {
                std::thread::sleep(Duration::from_millis(100));
                lock(&book).alarms().pop()
            })
        };
        let (alarm, has_news) = minding_the_keepers(&book, || Err("paused".to_owned()), look);
        assert!(has_news && alarm.unwrap().condition.message.contains("cannot save"));
    }
}
