//! Just after each minute ends, fetches from every gateway all the periods that are not yet stored, and stores them.
//!
//! Gateways keep an hour whether or not it has been fetched. So any failure here is mended by the next round.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use jiff::civil::Date;
use poletop_inspect::api::{Periods, PeriodsQuery};
use poletop_operator::Role;
use poletop_protocol::history::{PERIODS_KEPT, Page, Period, USUAL_PERIOD};
use poletop_protocol::message::encode;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deployed::Deployed;
use crate::minute::{self, Collected, Metered};
use crate::store::{DeviceRow, Store, Time};
use crate::{Shared, lock, now_ms};

const CURSORS: &str = "cursors.json";
/// The minute of the batch that is being stored and how many it had before, until the cursors have that batch.
const STORING: &str = "storing.json";
/// On a large grid nearly every question waits seconds for a silent gateway, so they are made few. The end of this range bounds
/// what a keeper holds in memory for one.
const GATEWAYS_IN_A_QUESTION: Range<usize> = 2_000..8_000;
/// Each mostly waits for its slowest gateway. A keeper works on 16 questions at once, and operators need some of those.
const QUESTIONS_AT_ONCE: usize = 8;
/// After a period's end, for the gateways whose idea of the time is a little late.
const SETTLING_MS: i64 = 1_500;
const RETRY: Duration = Duration::from_secs(5);
/// No gateway keeps a period for longer.
pub const LONGEST_DELAY: Duration = USUAL_PERIOD.saturating_mul(PERIODS_KEPT as u32 + 1);
/// In periods. It leaves some rounds in which to fetch one before its gateway forgets it.
const MOST_LEFT_WAITING: i64 = PERIODS_KEPT as i64 - 10;
/// Rounds in a row, before it is an alarm.
const MOST_MISSED: u32 = 5;
/// The totals are brought up to date, and old files removed, once in so many rounds.
const UPKEEP_EVERY: u64 = 10;

/// By gateway, the boot and number of the last period that is stored.
pub type Cursors = BTreeMap<String, [u32; 2]>;
/// By the start of the minute that they belong to.
type Fetched = BTreeMap<Time, Vec<Collected>>;

/// By gateway, how many questions in a row have brought no page, since it was last seen to be silent.
#[derive(Default)]
pub struct Uncollected(BTreeMap<String, u32>);

impl Uncollected {
    /// The keepers ask only the gateways that have an assignment.
    pub fn note(&mut self, query: &PeriodsQuery, answer: &Periods) {
        let under_way = hex::encode(encode(&Page::under_way()));
        for gateway in query.after.keys() {
            let missed = self.0.entry(gateway.clone()).or_default();
            let has_come = answer.pages.get(gateway).is_some_and(|page| *page != under_way);
            *missed = if has_come || !answer.assignments.contains_key(gateway) { 0 } else { *missed + 1 };
        }
    }

    /// Those that have long answered every question but the historian's. A silent one has an alarm of its own.
    pub fn among(&mut self, deployed: &Deployed, is_silent: impl Fn(&str) -> bool) -> Vec<String> {
        let wanted: FxHashSet<_> = deployed.layout.gateways.iter().map(|(name, _)| name).collect();
        self.0.retain(|gateway, missed| *missed > 0 && wanted.contains(gateway) && !is_silent(gateway));
        self.0.iter().filter(|&(_, &missed)| missed >= MOST_MISSED).map(|(gateway, _)| gateway.clone()).collect()
    }
}

/// A crash can come between a batch and the cursors that follow it. Its periods must not be fetched again, since their
/// gateway may have been told another time meanwhile, and they would then be stored under another minute too.
pub fn recall_cursors(store: &Store) -> Cursors {
    let mut cursors: Cursors = store.recall(CURSORS);
    let Some((time, before)) = store.recall::<Option<(i64, usize)>>(STORING) else { return cursors };
    let stored = store.names_at(Time(time)).ok().and_then(|names| store.read::<DeviceRow>(*names.get(before)?).ok());
    for row in stored.into_iter().flatten() {
        let (stored, cursor) = ([row.boot as u32, row.period as u32], cursors.entry(row.gateway).or_default());
        *cursor = if cursor[0] == stored[0] { stored.max(*cursor) } else { stored };
    }
    // The next batch takes the place of this one in the note.
    store.remember(CURSORS, &cursors).ok();
    cursors
}

pub fn run(shared: &Shared) {
    let period_ms = i64::from(shared.options.period_s) * 1_000;
    let (mut cursors, mut unfolded): (Cursors, BTreeSet<Date>) = (recall_cursors(&shared.store), BTreeSet::new());
    // A crash may have left the last dates unfolded.
    unfolded.extend(shared.store.dates().unwrap_or_default().into_iter().rev().take(2));
    let (mut enrolled, mut owes_upkeep) = (None, false);
    for round in 0.. {
        let began_ms = now_ms();
        let mut outcome = collect(shared, &mut cursors, &mut unfolded, &mut enrolled);
        // This comes even after a failure, since it may be what frees the disk.
        if round % UPKEEP_EVERY == 0 || owes_upkeep {
            let kept_up = upkeep(shared, &mut unfolded);
            owes_upkeep = kept_up.is_err();
            outcome = outcome.and(kept_up);
        }
        let error = outcome.err().map(|error| format!("{error:#}"));
        error.iter().for_each(|error| tracing::warn!("cannot record history: {error}"));
        // A period that has ended during this round is fetched at once.
        let due_ms = began_ms + period_ms - (began_ms - SETTLING_MS).rem_euclid(period_ms);
        let next = Duration::from_millis((due_ms - now_ms()).clamp(0, period_ms) as u64);
        let rest = if error.is_some() { next.min(RETRY) } else { next };
        lock(&shared.seen).collection_error = error;
        if !shared.rest(rest) {
            return;
        }
    }
}

/// `enrolled` is the last date whose totals were given the customers of a deploy, with that deploy's revision.
fn collect(
    shared: &Shared,
    cursors: &mut Cursors,
    unfolded: &mut BTreeSet<Date>,
    enrolled: &mut Option<(Date, u64)>,
) -> Result<()> {
    let Shared { client, store, options, deployments, .. } = shared;
    let (began_ms, status) = (now_ms(), client.status()?);
    let Some(program) = &status.program else { return Ok(()) };
    let newest = deployments.refresh(client, store, &status, began_ms)?;
    let today = store.date_of(Time(began_ms))?;
    if *enrolled != Some((today, program.revision)) {
        store.enrol(today, newest.customers())?;
        *enrolled = Some((today, program.revision));
    }
    let ask = |query: &PeriodsQuery| {
        let mut periods = client.periods(query)?;
        lock(&shared.seen).uncollected.note(query, &periods);
        if status.role != Role::Leader {
            periods.pages.retain(|gateway, page| !awaits_a_later_model(&newest, query, gateway, page));
        }
        Ok(periods)
    };
    let from = cursors.clone();
    let keep = |time: Time, collected| {
        let in_force = deployments.at(time.0 + i64::from(options.period_s) * 1_000);
        save(store, time, collected, (&newest, in_force.as_deref()), cursors)?;
        unfolded.insert(store.date_of(time)?);
        Ok(())
    };
    fetch(&newest, &from, (began_ms, options.period_s), ask, |time| shared.rest(time), keep)
}

fn decode(page: &str) -> Option<Page> {
    postcard::from_bytes(&hex::decode(page).ok()?).ok()
}

/// Whether a page has devices that a later deploy than this may have given its gateway. Their minutes would be dropped, so the
/// page is left there until a leader gives that deploy, or the gateway is soon to forget it.
pub fn awaits_a_later_model(deployed: &Deployed, query: &PeriodsQuery, gateway: &str, page: &str) -> bool {
    let (Some(page), period_ms) = (decode(page), i64::from(query.period_s) * 1_000) else { return false };
    let periods = Vec::from_iter(page.periods.iter().filter_map(|bytes| Period::decode(bytes)));
    let Some((time, _)) = periods.first().map(|first| place(&page, first, period_ms)) else { return false };
    let mut devices = page.inputs.iter().map(|it| &it.device).chain(page.outputs.iter().map(|it| &it.0));
    query.unix_ms - time.0 < period_ms * MOST_LEFT_WAITING
        && periods.iter().any(|it| !(1..=deployed.revision).contains(&it.revision.0))
        && devices.any(|it| !deployed.stands_for(gateway, (&it.table, &it.id), time))
}

/// Asks again, after a rest, for as long as any gateway has more. Only periods that were over by `began_ms` are taken,
/// so that each minute comes from all the gateways at once and can be explained. Each is given to `keep` as soon as they
/// are all past it, so that a long backlog is not lost with the next failure.
pub fn fetch(
    deployed: &Deployed,
    cursors: &Cursors,
    (began_ms, period_s): (i64, u16),
    ask: impl Fn(&PeriodsQuery) -> Result<Periods> + Sync,
    rest: impl Fn(Duration) -> bool,
    mut keep: impl FnMut(Time, Vec<Collected>) -> Result<()>,
) -> Result<()> {
    let mut fetched = Fetched::new();
    let cursor = |name: &String| (name.clone(), cursors.get(name).copied().unwrap_or_default());
    let mut wanted: Vec<_> = deployed.layout.gateways.iter().map(|(name, _)| cursor(name)).collect();
    let former = deployed.moves.former_gateways(Time(began_ms));
    wanted.extend(former.keys().map(cursor));
    // A gateway that still has more after this is lying or very slow, and must not hold up the others' next minutes.
    for _ in 0..PERIODS_KEPT {
        let (asked, mut rest_ms, mut whole_before) = (Instant::now(), 0, Time(i64::MAX));
        let all = std::mem::take(&mut wanted);
        let size =
            all.len().div_ceil(QUESTIONS_AT_ONCE).clamp(GATEWAYS_IN_A_QUESTION.start, GATEWAYS_IN_A_QUESTION.end);
        let batches = Vec::from_iter(all.chunks(size));
        let answers = ask_side_by_side(&batches, |some| {
            let after = some.iter().cloned().collect();
            let query = PeriodsQuery { unix_ms: now_ms(), period_s, after, former: former.clone() };
            let periods = ask(&query)?;
            deployed.note_assignments(&periods);
            Ok(Answer::open(&query, periods, began_ms))
        })?;
        // A cursor passes over all earlier periods, so those must be stored first.
        if is_set_back(&fetched, &answers) {
            std::mem::take(&mut fetched).into_iter().try_for_each(|(time, collected)| keep(time, collected))?;
        }
        for answer in answers {
            (rest_ms, whole_before) = (rest_ms.max(answer.rest_ms), whole_before.min(answer.whole_before));
            wanted.extend(answer.unfinished);
            for (time, period) in answer.periods {
                fetched.entry(time).or_default().push(period);
            }
        }
        fetched.extract_if(..whole_before, |_, _| true).try_for_each(|(time, collected)| keep(time, collected))?;
        if wanted.is_empty() || !rest(Duration::from_millis(rest_ms.into()).saturating_sub(asked.elapsed())) {
            break;
        }
    }
    fetched.into_iter().try_for_each(|(time, collected)| keep(time, collected))
}

/// Whether some gateway has been told another time since its last page, so that its next period is of an earlier minute.
fn is_set_back(fetched: &Fetched, answers: &[Answer]) -> bool {
    let waiting = fetched.iter().flat_map(|(time, all)| all.iter().map(move |it| (&it.gateway, time)));
    let latest = FxHashMap::from_iter(waiting);
    answers.iter().flat_map(|it| &it.periods).any(|(time, it)| latest.get(&it.gateway).is_some_and(|&last| last > time))
}

/// What one question has brought.
struct Answer {
    periods: Vec<(Time, Collected)>,
    /// The gateways that have more, each with its cursor.
    unfinished: Vec<(String, [u32; 2])>,
    /// None of those has more for an earlier minute.
    whole_before: Time,
    rest_ms: u32,
}

impl Answer {
    /// It takes only the periods that were over by `began_ms`.
    fn open(query: &PeriodsQuery, Periods { pages, rest_ms, .. }: Periods, began_ms: i64) -> Answer {
        let period_ms = i64::from(query.period_s) * 1_000;
        let mut answer = Answer { periods: Vec::new(), unfinished: Vec::new(), whole_before: Time(i64::MAX), rest_ms };
        for (name, text) in pages {
            let Some(mut page) = decode(&text) else { continue };
            if page.is_under_way() {
                answer.unfinished.extend(query.after.get(&name).map(|&cursor| (name, cursor)));
                continue;
            }
            let periods = std::mem::take(&mut page.periods);
            let (page, gateway, mut last) = (Arc::new(page), Arc::<str>::from(name.as_str()), None);
            for bytes in periods {
                let Some(period) = Period::decode(&bytes) else { continue };
                let ((time, is_aligned), number) = (place(&page, &period, period_ms), period.number);
                last = Some((number, Time(time.0.saturating_add(is_aligned.into()))))
                    .filter(|_| time.0 > 0 && time.0 <= began_ms - period_ms);
                if last.is_some() {
                    let (gateway, page) = (gateway.clone(), page.clone());
                    answer.periods.push((time, Collected { gateway, page, number, bytes, is_aligned }));
                }
            }
            if let Some((number, is_past)) = last.filter(|_| page.has_more) {
                answer.unfinished.push((name, [page.boot, number]));
                answer.whole_before = answer.whole_before.min(is_past);
            }
        }
        answer
    }
}

/// The answers are in the order of the batches. After an error no more are asked.
fn ask_side_by_side<T: Sync>(batches: &[T], ask: impl Fn(&T) -> Result<Answer> + Sync + Send) -> Result<Vec<Answer>> {
    let threads = rayon::ThreadPoolBuilder::new().num_threads(batches.len().clamp(1, QUESTIONS_AT_ONCE)).build()?;
    threads.install(|| batches.par_iter().with_max_len(1).map(ask).collect())
}

/// The minute that most of a period is in, and whether it ended when that minute did. One from before the gateway was
/// told the time did not.
fn place(page: &Page, period: &Period, period_ms: i64) -> (Time, bool) {
    let (began, length) = (period.began_ms.saturating_add(page.to_unix_ms).max(0), i64::from(period.length_ms));
    let start = began.saturating_add(length.min(period_ms) / 2) / period_ms * period_ms;
    (Time(start), (began - start + length - period_ms).abs() <= SETTLING_MS)
}

/// `newest` says where the devices are if the revision that was in force is not known.
pub fn save(
    store: &Store,
    time: Time,
    mut collected: Vec<Collected>,
    (newest, in_force): (&Deployed, Option<&Deployed>),
    cursors: &mut Cursors,
) -> Result<()> {
    let reached: Vec<_> = collected.iter().map(|it| (it.gateway.to_string(), [it.page.boot, it.number])).collect();
    // The cursors on the disk may have been lost.
    let (mut metered, earlier) = (Metered::default(), store.names_at(time)?);
    for &name in &earlier {
        let rows = store.read::<DeviceRow>(name)?;
        let rows = bearing_on(&collected, &rows);
        rows.iter().for_each(|row| metered.add(row));
        let stored: FxHashSet<_> = rows.iter().map(|it| (it.gateway.as_str(), it.boot, it.period)).collect();
        collected.retain(|it| !stored.contains(&(&*it.gateway, it.page.boot.into(), it.number.into())));
    }
    if !collected.is_empty() {
        store.remember(STORING, &Some((time.0, earlier.len())))?;
        add_batch(store, time, collected, (newest, in_force), &unbuilt(newest, cursors), metered)?;
    }
    cursors.extend(reached);
    store.remember(CURSORS, cursors)?;
    store.forget(STORING);
    Ok(())
}

/// The rows that have a gateway or a device in common with these periods.
fn bearing_on<'r>(collected: &[Collected], rows: &'r [DeviceRow]) -> Vec<&'r DeviceRow> {
    let gateways: FxHashSet<&str> = collected.iter().map(|it| &*it.gateway).collect();
    let mut devices = FxHashSet::<&str>::default();
    for Collected { page, .. } in collected {
        devices.extend(page.inputs.iter().map(|it| &*it.device.id).chain(page.outputs.iter().map(|it| &*it.0.id)));
    }
    rows.par_iter().filter(|row| gateways.contains(&*row.gateway) || devices.contains(&*row.device)).collect()
}

/// The gateways that have only optional inputs and have never been heard. They are for buses that have no meter.
fn unbuilt<'d>(deployed: &'d Deployed, cursors: &Cursors) -> FxHashSet<&'d str> {
    let optional = deployed.layout.gateways.iter().filter(|(_, is_optional)| *is_optional);
    optional.map(|(name, _)| name.as_str()).filter(|&name| !cursors.contains_key(name)).collect()
}

/// Stores some gateways' rows, and explains again those of the same minute that came before them.
fn add_batch(
    store: &Store,
    time: Time,
    collected: Vec<Collected>,
    (newest, in_force): (&Deployed, Option<&Deployed>),
    unbuilt: &FxHashSet<&str>,
    metered: Metered,
) -> Result<()> {
    // Without the revision of that time, the earlier batches would only lose the reasons that they have.
    let earlier = if in_force.is_some() { store.names_at(time)? } else { Vec::new() };
    let (names, mut pages): (Vec<_>, Vec<_>) =
        earlier.into_iter().filter_map(|name| Some((name, store.pages::<Vec<Collected>>(name)?))).unzip();
    pages.push(collected);
    let mut batches = minute::rows(time, &pages, (newest, in_force), unbuilt, metered);
    let new = batches.pop().expect("each list of pages gives a batch");
    names.iter().zip(&batches).try_for_each(|(&name, batch)| store.write_setpoints(name, &batch.setpoints))?;
    store.append(time, new, &pages[names.len()])
}

fn upkeep(shared: &Shared, unfolded: &mut BTreeSet<Date>) -> Result<()> {
    let (Shared { store, options, .. }, now) = (shared, Time(now_ms()));
    store.forget_pages(Time(now.0 - LONGEST_DELAY.as_millis() as i64))?;
    store.expire(store.end_of_keeping(now, options.keep)?, store.end_of_keeping(now, options.keep_totals)?)?;
    while let Some(&date) = unfolded.first() {
        store.fold(date)?;
        unfolded.remove(&date);
    }
    Ok(())
}
