//! The leader checks a schedule's rows on another thread, and logs them in instalments.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::schedule::{Booklet, Bundle};
use poletop_plan::{Memory, Unread};
use poletop_schedule::{Declared, Options, Upload, Uploaded};

use super::Basis;
use crate::chores::cost;
use crate::desk::Purpose;
use crate::desk::requests::Asked;
use crate::ledger::{Content, ScheduleEdit, ScheduleStep, Schedules, Step};
use crate::{Answer, Change, Chore, Keeper, printable};

/// A row is kept for this long after it has ended, and for this long if only the leader's calendar says that it has.
const KEPT_S: i64 = 3_600;
const KEPT_UNWITNESSED_S: i64 = 86_400;
/// Of all the schedules together.
const MOST_BYTES: usize = 256 << 20;
/// A tenth of a second at 100 Mbit/s, and about two seconds on a link that loses 1% of its packets.
const INSTALMENT_BYTES: usize = 1 << 20;

/// A save whose last instalment is yet to be logged.
pub struct Logging {
    accepted: Accepted,
    /// How many bytes have been, and in which entry the last of those are.
    logged: usize,
    last_index: u64,
}

/// The year 3000. A stolen controller must not use the numbers of saves up.
const LATEST_SAVE: u64 = 32_503_680_000_000;

struct Accepted {
    edit: Vec<u8>,
    result: Arc<Schedules>,
    warnings: String,
}

impl Keeper {
    /// No other change is judged meanwhile, so the ledger ahead is still the same when it is logged.
    pub(crate) fn judge_schedule(&mut self, asked: Asked) {
        let bytes = if let Change::Schedule { text, .. } = &asked.1.change { text.len() } else { 0 };
        // Packed rows take three quarters as much in the log. Reading them takes no more memory than logging them will.
        if let Some(reason) = self
            .objection_to_dropping_lost_saves(&asked.1.change)
            .or_else(|| self.lack_of_room_for_an_entry(bytes / 4 * 3))
        {
            return self.refuse(asked, reason);
        }
        let (ahead, change, wall, memory) = (self.ahead(), asked.1.change.clone(), self.clock.wall, self.memory);
        if ahead.content.in_force().is_none() {
            return self.refuse(asked, "the keepers have no program and grid model yet".to_owned());
        }
        let (content, revision, era) = (ahead.content.clone(), ahead.next_revision().0, self.ledger().founder);
        let basis = self.basis(ahead, self.newest_plan().cloned().unwrap_or_default());
        let (overrides, save_seen) = (ahead.overrides.clone(), self.desk.save_seen.min(LATEST_SAVE));
        let judge = move || {
            let (name, unix_ms) = (Arc::default(), wall.as_millis() as u64);
            let blank = ScheduleEdit { name, rows: None, is_beneath: false, ended_by: 0, revision, unix_ms, era };
            let basis = basis();
            let (mut edit, mut warnings) = decide(change, blank, &content, &basis.schedules, memory)?;
            // The field takes only a save with a higher number than it has, whatever this calendar reads.
            if !edit.is_beneath {
                edit.unix_ms = edit.unix_ms.max(save_seen + 1);
            }
            let next = Basis { schedules: Arc::new(basis.schedules.after(&edit)), ..basis.clone() };
            check_sizes(&basis, &next)?;
            warnings += &overrides.warnings_of(&content, [&basis.schedules, &next.schedules], wall.as_secs() as i64);
            Ok(Accepted {
                edit: postcard::to_stdvec(&edit).expect("an edit always encodes"),
                result: next.schedules,
                warnings,
            })
        };
        self.desk.job = Some((Purpose::Judge(vec![asked]), self.now));
        self.chore(2 * Chore::BRIEF + cost::of(bytes, cost::INFLATING), judge, Keeper::finish_judging_a_schedule);
    }

    fn finish_judging_a_schedule(&mut self, judged: Result<Accepted, String>) {
        let with_room = |it: Accepted| self.lack_of_room_for_schedules(it.edit.len(), &it.result).map_or(Ok(it), Err);
        match judged.and_then(with_room) {
            Ok(accepted) => self.desk.logging = Some(Logging { accepted, logged: 0, last_index: 0 }),
            Err(reason) => {
                if let Some(asked) = self.end_the_job() {
                    self.refuse(asked, reason);
                }
            }
        }
    }

    /// Gives its request, unless that has been answered because the lead was lost.
    fn end_the_job(&mut self) -> Option<Asked> {
        if let (Purpose::Judge(mut batch), _) = self.desk.job.take()? { batch.pop() } else { None }
    }

    /// Each waits until the one before is committed, so that a stop, a lift or a permit is never logged behind more than one.
    pub(crate) fn log_an_instalment(&mut self) -> bool {
        let (is_wanted, committed) = (matches!(self.desk.job, Some((Purpose::Judge(_), _))), self.ledger().tip.index);
        let Some(Logging { accepted, logged, .. }) =
            self.desk.logging.take_if(|it| !is_wanted || it.last_index <= committed)
        else {
            return false;
        };
        let end = accepted.edit.len().min(logged + INSTALMENT_BYTES);
        let bytes = Arc::new(accepted.edit[logged..end].to_vec().into());
        let mut step = Box::new(ScheduleStep { is_first: logged == 0, bytes, record: None, result: None });
        if is_wanted && end < accepted.edit.len() {
            if self.propose_for(Vec::new(), Step::Schedule(step), None) {
                self.desk.logging =
                    Some(Logging { accepted, logged: end, last_index: self.raft.raft.raft_log.last_index() });
            } else if let Some((ticket, _)) = self.end_the_job() {
                self.answer(ticket, Answer::Unavailable(self.unavailable()));
            }
            return true;
        }
        match self.end_the_job() {
            Some(asked) if self.is_late(&asked, Duration::ZERO) => self.answer_as_late(asked.0),
            Some((ticket, request)) => {
                (step.record, step.result) = (Some(self.entry_for(ticket, request).1), Some(accepted.result));
                let answer = Answer::Saved { revision: self.ahead().next_revision().0, warnings: accepted.warnings };
                self.propose_for(vec![(ticket, answer)], Step::Schedule(step), None);
            }
            None => {}
        }
        true
    }
}

/// Fills in the edit, and gives any warnings.
fn decide(
    change: Change,
    blank: ScheduleEdit,
    content: &Content,
    saved: &Schedules,
    memory: Memory,
) -> Result<(ScheduleEdit, String), String> {
    let (programs, grid) = content.open_with_shadow().map_err(|errors| errors.to_string())?;
    let Change::Schedule { relation, name: file, text, packed, beneath, unix_s, .. } = change else {
        let Change::ClearSchedule { relation } = change else { unreachable!("it is of a schedule") };
        let mut warnings = String::new();
        // Gateways may follow rows that the keepers have lost.
        if saved.all.keys().all(|(name, _)| **name != relation) {
            Declared::find(&programs, &relation)?;
            warnings = format!("warning: the keepers had no rows of `{relation}`\n");
        }
        return Ok((ScheduleEdit { name: relation.into(), ..blank }, warnings));
    };
    let declared = Declared::find(&programs, &relation)?;
    let (upload, ignored) = match packed {
        true => Upload::unpack(&text, memory).map(|upload| (upload, String::new())).map_err(|why| match why {
            Unread::Damaged => "the text is not as `poletop schedule` packs it",
            Unread::NoRoom => "the leader has no memory for the rows of so many devices. Save fewer at a time",
        })?,
        false => Upload::read(&file, text.as_bytes(), declared, Options::default())?,
    };
    for Uploaded { device, timetable, .. } in &upload.0 {
        at_most(&|| printable(device), timetable.bytes(), Booklet::LONGEST)?;
    }
    upload.check(&file, declared, &grid)?;
    let (own_s, last_end) = (blank.unix_ms as i64 / 1_000, upload.0.iter().map(|it| it.timetable.span().end).max());
    let now_s = unix_s.map_or(own_s, |theirs| theirs.clamp(0, own_s));
    let has_ended = last_end <= Some(now_s);
    let ended_by = match unix_s {
        Some(_) => now_s - KEPT_S,
        // If the whole file is in the past by the leader's calendar, that may be the one at fault.
        None => last_end.unwrap_or(0).min(now_s) - KEPT_UNWITNESSED_S,
    };
    let warnings =
        if has_ended { format!("{ignored}warning: every row of {file} has already ended\n") } else { ignored };
    let rows = Some((declared.table().into(), upload));
    // Rows that go beneath are a backup's, and must not overtake a later save that only the gateways still have.
    let unix_ms = if beneath && saved.were_ever_saved() { 0 } else { blank.unix_ms };
    Ok((ScheduleEdit { name: relation.into(), rows, is_beneath: beneath, ended_by, unix_ms, ..blank }, warnings))
}

fn at_most(whose: &dyn Fn() -> String, bytes: usize, most: usize) -> Result<(), String> {
    let [megabytes, limit] = [bytes, most].map(|bytes| bytes as f64 / 1e6);
    let error = || {
        format!(
            "error: the schedules of {} would take {megabytes:.1} MB, and may take {limit:.1}\n\
             help: save fewer days ahead. Each value takes about two bytes\n",
            whose()
        )
    };
    if bytes <= most { Ok(()) } else { Err(error()) }
}

/// Says why some of it could not be kept or delivered, if so. What is too large already may stay, so long as it does not grow.
pub(super) fn check_sizes(before: &Basis, next: &Basis) -> Result<(), String> {
    let check = |whose: &dyn Fn() -> String, bytes: usize, was: &dyn Fn() -> usize, most: usize| {
        at_most(whose, bytes, most).or_else(|error| if bytes <= was() { Ok(()) } else { Err(error) })
    };
    check(&|| "the whole grid".into(), next.schedules.bytes(), &|| before.schedules.bytes(), MOST_BYTES)?;
    let name = |gateway| next.directory.name_of(gateway).unwrap_or_default();
    for bundle in next.bundles_since(Some(before)).into_iter().filter_map(|(_, bundle)| bundle) {
        for (&gateway, booklet) in bundle.gateways.iter().zip(&bundle.booklets) {
            let was = || before.schedules.booklet(before.directory.devices_of(gateway)).bytes();
            check(&|| format!("the gateway {}", name(gateway)), booklet.bytes(), &was, Booklet::LONGEST)?;
        }
        let was = || before.bundle(bundle.site).map_or(0, |it| it.bytes());
        check(&|| format!("the site that has {}", name(bundle.gateways[0])), bundle.bytes(), &was, Bundle::LONGEST)?;
    }
    Ok(())
}
