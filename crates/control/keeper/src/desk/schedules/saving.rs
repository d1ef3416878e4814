//! The leader checks a schedule's rows on another thread, and logs them as one entry.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::schedule::{Booklet, Bundle};
use poletop_schedule::{Declared, Options, Upload};

use super::Basis;
use crate::chores::cost;
use crate::desk::Purpose;
use crate::desk::requests::Asked;
use crate::ledger::{Content, ScheduleEdit, ScheduleStep, Schedules, Step};
use crate::{Answer, Change, Chore, Keeper};

/// A row is kept for this long after it has ended, and for this long if only the leader's calendar says that it has.
const KEPT_S: i64 = 3_600;
const KEPT_UNWITNESSED_S: i64 = 86_400;
/// Of all the schedules together.
const MOST_BYTES: usize = 256 << 20;

struct Accepted {
    edit: Vec<u8>,
    result: Arc<Schedules>,
    warnings: String,
}

impl Keeper {
    /// No other change is judged meanwhile, so the ledger ahead is still the same when it is logged.
    pub(crate) fn judge_schedule(&mut self, asked: Asked) {
        let (ahead, change, wall) = (self.ahead(), asked.1.change.clone(), self.clock.wall);
        if ahead.content.in_force().is_none() {
            return self.refuse(asked, "the keepers have no program and grid model yet".to_owned());
        }
        let (content, revision, era) = (ahead.content.clone(), ahead.next_revision().0, self.ledger().founder);
        let basis = self.basis(ahead, self.newest_plan().cloned().unwrap_or_default());
        let bytes = if let Change::Schedule { text, .. } = &change { text.len() } else { 0 };
        let judge = move || {
            let (name, unix_ms) = (Arc::default(), wall.as_millis() as u64);
            let blank = ScheduleEdit { name, rows: None, is_beneath: false, ended_by: 0, revision, unix_ms, era };
            let basis = basis();
            let (edit, warnings) = decide(change, blank, &content, &basis.schedules)?;
            let next = Basis { schedules: Arc::new(basis.schedules.after(&edit)), ..basis.clone() };
            if next.schedules.bytes() > basis.schedules.bytes() {
                check_sizes(&basis, &next)?;
            }
            Ok(Accepted {
                edit: postcard::to_stdvec(&edit).expect("an edit always encodes"),
                result: next.schedules,
                warnings,
            })
        };
        self.desk.job = Some((Purpose::Judge(vec![asked]), self.now));
        self.chore(2 * Chore::BRIEF + cost::of(bytes, cost::INFLATING), judge, Keeper::log_schedule);
    }

    fn log_schedule(&mut self, judged: Result<Accepted, String>) {
        // If the lead was lost meanwhile, it has been answered.
        let Some((Purpose::Judge(mut batch), _)) = self.desk.job.take() else { return };
        let asked = batch.remove(0);
        let with_room = |it: Accepted| self.lack_of_room_for_schedules(it.edit.len(), &it.result).map_or(Ok(it), Err);
        match judged.and_then(with_room) {
            _ if self.is_late(&asked, Duration::ZERO) => self.answer_as_late(asked.0),
            Ok(Accepted { edit, result, warnings }) => {
                let (ticket, (_, record)) = (asked.0, self.entry_for(asked.0, asked.1));
                let answer = Answer::Saved { revision: self.ahead().next_revision().0, warnings };
                let step = ScheduleStep { record, edit, result: Some(result) };
                self.propose_for(vec![(ticket, answer)], Step::Schedule(Box::new(step)), None);
            }
            Err(reason) => self.refuse(asked, reason),
        }
    }
}

/// Fills in the edit, and gives any warnings.
fn decide(
    change: Change,
    blank: ScheduleEdit,
    content: &Content,
    saved: &Schedules,
) -> Result<(ScheduleEdit, String), String> {
    let Change::Schedule { relation, name: file, text, packed, beneath, unix_s } = change else {
        let Change::ClearSchedule { relation } = change else { unreachable!("it is of a schedule") };
        let name = saved.all.keys().map(|(name, _)| name.clone()).find(|name| **name == relation);
        let name = name.ok_or_else(|| {
            format!("no schedule `{relation}` has any rows. `poletop schedule` lists those that have")
        })?;
        return Ok((ScheduleEdit { name, ..blank }, String::new()));
    };
    let (program, grid) = content.open().map_err(|errors| errors.to_string())?;
    let shadow = content.shadow.as_ref().and_then(|(_, it)| poletop_language::check(&it.name, &it.text).ok());
    let programs = Vec::from_iter([program].into_iter().chain(shadow));
    let declared = Declared::find(&programs, &relation)?;
    let upload = match packed {
        true => Upload::unpack(&text).ok_or("the text is not as `poletop schedule` packs it")?,
        false => Upload::read(&file, text.as_bytes(), declared, Options::default())?,
    };
    upload.check(&file, declared, &grid)?;
    let (own_s, last_end) = (blank.unix_ms as i64 / 1_000, upload.0.iter().map(|it| it.timetable.span().end).max());
    let now_s = unix_s.map_or(own_s, |theirs| theirs.clamp(0, own_s));
    let has_ended = last_end <= Some(now_s);
    let ended_by = match unix_s {
        Some(_) => now_s - KEPT_S,
        // If the whole file is in the past by the leader's calendar, that may be the one at fault.
        None => last_end.unwrap_or(0).min(now_s) - KEPT_UNWITNESSED_S,
    };
    let warnings = if has_ended { format!("warning: every row of {file} has already ended\n") } else { String::new() };
    let rows = Some((declared.table().into(), upload));
    Ok((ScheduleEdit { name: relation.into(), rows, is_beneath: beneath, ended_by, ..blank }, warnings))
}

/// Says why some of it could not be kept or delivered, if so.
fn check_sizes(before: &Basis, next: &Basis) -> Result<(), String> {
    let at_most = |whose: &dyn Fn() -> String, bytes: usize, most: usize| {
        let [megabytes, limit] = [bytes, most].map(|bytes| bytes as f64 / 1e6);
        let error = || {
            format!(
                "error: the schedules of {} would take {megabytes:.1} MB, and may take {limit:.1}\n\
                 help: save fewer days ahead. Each value takes about two bytes\n",
                whose()
            )
        };
        if bytes <= most { Ok(()) } else { Err(error()) }
    };
    at_most(&|| "the whole grid".into(), next.schedules.bytes(), MOST_BYTES)?;
    let name = |gateway| next.directory.name_of(gateway).unwrap_or_default();
    for bundle in next.bundles_since(Some(before)).into_iter().filter_map(|(_, bundle)| bundle) {
        for (&gateway, booklet) in bundle.gateways.iter().zip(&bundle.booklets) {
            at_most(&|| format!("the gateway {}", name(gateway)), booklet.bytes(), Booklet::LONGEST)?;
        }
        at_most(&|| format!("the site that has {}", name(bundle.gateways[0])), bundle.bytes(), Bundle::LONGEST)?;
    }
    Ok(())
}
