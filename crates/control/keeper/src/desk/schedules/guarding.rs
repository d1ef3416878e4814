//! A deploy that has compiled is checked against the saved rows, which no compiler is sent.

use poletop_language::{Program, Relation, Role};
use poletop_plan::schedule::{Row, Timetable};

use super::Basis;
use super::saving::check_sizes;
use crate::desk::Purpose;
use crate::desk::requests::Asked;
use crate::job::{Product, Shelved, consent_to, loss_of_effect};
use crate::ledger::{Content, Linked, Schedules};
use crate::{Chore, Keeper, printable};

impl Keeper {
    /// No other change is judged meanwhile.
    pub(in crate::desk) fn guard_schedules(&mut self, batch: Vec<Asked>, result: Result<Product, String>) {
        let ahead = self.ahead();
        let terms = batch[0].1.change.terms().filter(|_| !ahead.schedules.all.is_empty());
        let (Some(terms), Ok(product), false) = (terms, &result, batch[0].1.change.is_a_restore()) else {
            return self.canvass_or_log(batch, result);
        };
        let (content, mut product, revision) = (ahead.content.clone(), product.clone(), ahead.next_revision());
        let basis = self.basis(ahead, self.newest_plan().cloned().unwrap_or_default());
        let now_s = batch[0].1.present_s(self.clock.wall.as_secs()) as i64;
        let check = move || {
            let (basis, mut after) = (basis(), Content::clone(&content));
            product.edits.iter().for_each(|edit| after.edit(edit.clone(), revision));
            if let (Ok(old), Ok(new)) = (content.programs.linked(), after.programs.linked()) {
                let voided = voided(old, new, &basis.schedules, now_s);
                product.warnings.extend(voided.iter().map(|it| format!("warning: {}\n", it.what)));
                consent_to(voided, &terms.shelve).map_err(|it| it.to_string())?;
            }
            if let Some((model, plan)) =
                after.model().filter(|it| it.hash != basis.directory.model).zip(product.slices.clone())
            {
                check_sizes(&basis, &Basis { directory: basis.directory.after(model).into(), plan, ..basis.clone() })?;
            }
            Ok(product)
        };
        self.desk.job = Some((Purpose::Judge(batch), self.now));
        self.chore(2 * Chore::BRIEF, check, |keeper, result| {
            if let Some((Purpose::Judge(batch), _)) = keeper.desk.job.take() {
                keeper.canvass_or_log(batch, result);
            }
        });
    }
}

/// The schedules with rows to come that count under the old programs, and would not under the new.
fn voided(old: &Linked, new: &Linked, schedules: &Schedules, now_s: i64) -> Vec<Shelved> {
    let mut all = Vec::new();
    for ((name, table), schedule) in &schedules.all {
        let Some(was) = declared(&old.overview, name, table) else { continue };
        let (loss, is) = (loss_of_effect(&old.programs, &new.programs, name), declared(&new.overview, name, table));
        let shape = |it: &Relation| Vec::from_iter(it.columns[1..].iter().map(|it| (it.name.clone(), it.range)));
        if loss.is_none() && is.is_some_and(|is| shape(is) == shape(was)) {
            continue;
        }
        let is_lost =
            |row: Row| row.until > now_s && fits(&row, was) && (loss.is_some() || !is.is_some_and(|is| fits(&row, is)));
        let has_one = |timetable: &Timetable| timetable.span().end > now_s && timetable.each_row().any(is_lost);
        if let Some((device, _)) = schedule.timetables.iter().find(|(_, timetable)| has_one(timetable)) {
            let why = loss.unwrap_or_else(|| "they do not fit its new declaration".to_owned());
            let what =
                format!("saved rows of `{name}`, as for `{}`, would lose their effect, since {why}", printable(device));
            all.push(Shelved { fact: name.to_string(), what, is_an_order: true });
        }
    }
    all
}

fn declared<'a>(program: &'a Program, name: &str, table: &str) -> Option<&'a Relation> {
    let relation = &program.relations[program.relation_named(name)?];
    let is_of_table = relation.columns.first()?.ty == poletop_language::Type::Id(program.relation_named(table)?);
    (relation.role == Role::Schedule && is_of_table).then_some(relation)
}

fn fits(row: &Row, schedule: &Relation) -> bool {
    schedule.columns[1..].iter().all(|column| {
        let place = row.columns.iter().position(|it| **it == *column.name);
        place.is_some_and(|place| column.range.is_none_or(|range| range.contains(row.values[place])))
    })
}
