//! Makes a disk of today's format from those of earlier releases, which the crate `poletop-earlier` reads.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use poletop_earlier::keeper::{self as old, Column, Declaration, Declared, Joined, format4, format5};
use poletop_language::{Kind, Programs, Relation, Role, Type};

use crate::clock::Mark;
use crate::{Record, disk};

type Log = old::Log<format5::Ledger>;

/// What earlier releases have left in a keeper's store.
#[derive(Default, PartialEq)]
pub struct EarlierLogs {
    /// If there is one, the others have been migrated to it, and count for nothing.
    pub format5: Vec<Vec<u8>>,
    pub format4: Vec<Vec<u8>>,
    /// Of format 2 or 3. It stayed when it was migrated to format 4, and operators may have gone back to it.
    pub before: Vec<Vec<u8>>,
    /// The id of the last change that it had when a release of format 4 last looked.
    pub last_seen: Option<String>,
}

pub struct Migrated {
    /// It alone holds all that the disk did. There is none if the only log was damaged from its start.
    pub record: Option<Vec<u8>>,
    /// How many records at the end of the log were damaged.
    pub unreadable: usize,
    /// If the log of format 4 has been set aside: the revision from which the archive has only records of that log.
    pub set_aside_from: Option<u64>,
}

#[derive(Debug)]
pub enum Unmigrated {
    UnknownFormat,
    Archive(io::Error),
}

impl EarlierLogs {
    /// `archive` gives the archived records with some revisions, oldest first.
    pub fn migrate(
        &self,
        keeper: &str,
        archive: impl FnOnce(Range<u64>) -> io::Result<Vec<Record>>,
    ) -> Result<Migrated, Unmigrated> {
        // Its table names its format, so a first record that is of none is damaged.
        let is_damaged = |log: &[Vec<u8>]| log.first().is_some_and(|first| old::format_of(first).is_none());
        if is_damaged(&self.format5) {
            return Ok(Migrated { record: None, unreadable: self.format5.len(), set_aside_from: None });
        } else if !self.format5.is_empty() {
            return migrated(read5(&self.format5, keeper).ok_or(Unmigrated::UnknownFormat)?, 0, None);
        }
        let read = |records: &[Vec<u8>]| {
            let read = || old::read(records, keeper, &declarations).ok_or(Unmigrated::UnknownFormat);
            (!records.is_empty()).then(read).transpose()
        };
        let (sound, lost) = self.format4.split_at(if is_damaged(&self.format4) { 0 } else { self.format4.len() });
        let archive = |revisions| Ok(archive(revisions)?.into_iter().map(as_earlier).collect());
        let Joined { log, set_aside_from } = match (read(&self.before)?, read(sound)?) {
            (Some(earlier), Some(later)) => {
                old::join(earlier, later, self.last_seen.as_deref(), archive).map_err(Unmigrated::Archive)?
            }
            (Some(log), None) | (None, Some(log)) => Joined { log, set_aside_from: None },
            (None, None) => return Ok(Migrated { record: None, unreadable: lost.len(), set_aside_from: None }),
        };
        migrated(log.into(), lost.len(), set_aside_from)
    }
}

fn migrated(log: Log, lost: usize, set_aside_from: Option<u64>) -> Result<Migrated, Unmigrated> {
    let unreadable = log.unreadable + lost;
    Ok(Migrated { record: Some(record_of(log).ok_or(Unmigrated::UnknownFormat)?), unreadable, set_aside_from })
}

/// A backup's one record, in today's format if it was of an earlier one.
pub fn of_a_backup(record: Vec<u8>) -> Vec<u8> {
    let disk = std::slice::from_ref(&record);
    let log = read5(disk, "").or_else(|| old::read(disk, "", &declarations).map(Log::from));
    log.and_then(record_of).unwrap_or(record)
}

fn read5(records: &[Vec<u8>], keeper: &str) -> Option<Log> {
    // Each change of a fact asks about the programs in force.
    let last = RefCell::new((Vec::<format5::Program>::new(), None));
    old::read5(records, keeper, &|texts| {
        let mut last = last.borrow_mut();
        if !last.0.iter().eq(texts.iter().copied()) {
            *last = (texts.iter().copied().cloned().collect(), linked(texts).map(Rc::new));
        }
        last.1.clone()
    })
}

fn record_of(log: Log) -> Option<Vec<u8>> {
    let mark = log.mark.map(|(time, wall)| Mark { time, wall });
    Some(disk::record_of(&crate::ledger::upgrade(log.ledger)?, log.promised, mark))
}

fn as_earlier(Record { revision, previous, unix_s, operator, what, statement, signature }: Record) -> format4::Record {
    format4::Record { revision, previous, unix_s, operator, what, statement, signature }
}

fn linked(texts: &[&format5::Program]) -> Option<format5::Linked> {
    let checked = texts.iter().map(|(name, text)| poletop_language::check(name, text).ok()).collect::<Option<_>>()?;
    let (programs, mut linked) = (Programs::link(checked).ok()?, format5::Linked::default());
    for program in programs.iter() {
        for relation in &program.relations {
            if let (Role::State { kept, .. }, Some(table)) = (relation.role, program.table_of(relation)) {
                let columns = relation.columns.iter().skip(1).map(|it| &*it.name);
                let state = format5::declaration(table, &relation.name, columns);
                linked.states.insert(state);
                linked.kept_states.extend(kept.then_some(state));
            } else if relation.kind == Kind::Fact && program.switches_by(&relation.name) {
                linked.switches.insert(relation.name.clone());
            }
        }
    }
    Some(linked)
}

fn declarations((name, text): &format4::Program) -> Option<Vec<Declaration>> {
    let program = poletop_language::check(name, text).ok()?;
    let declaration = |relation: &Relation| {
        let kind = match (relation.role, relation.columns.first().map(|key| key.ty)) {
            _ if relation.kind == Kind::Fact => Declared::Fact { key: relation.key_len },
            (Role::State { kept, .. }, Some(Type::Id(table))) => {
                Declared::State { table: program.relations[table].name.clone(), is_kept: kept }
            }
            _ => return None,
        };
        let columns = relation.columns.iter().map(|it| Column {
            name: it.name.clone(),
            is_number: it.ty == Type::Number,
            start: it.start.map(|start| start.millionths()),
        });
        Some(Declaration { name: relation.name.clone(), kind, columns: columns.collect() })
    };
    Some(program.relations.iter().filter_map(declaration).collect())
}

#[cfg(test)]
mod tests {
    use poletop_earlier::keeper::format3;

    use super::*;
    use crate::ledger::facts::{declared_facts, spelt, stacks};
    use crate::ledger::{Content, upgrade};

    /// Of a release that wrote so many bytes after its ledger, with one deploy.
    fn stored(tail: usize, program: &str, notes: &str) -> format3::Ledger {
        let shortest = (0..200).find(|&bytes| format3::ledger(&vec![0; bytes]).is_some()).unwrap();
        let mut ledger = (shortest + tail..200).find_map(|bytes| format3::ledger(&vec![0; bytes])).unwrap();
        let (program, files) = (("a.rules".into(), program.into()), [("notes".into(), notes.into())].into());
        ledger.content.deploys.push(format3::Deploy { revision: 9, program, model: [1; 32] });
        ledger.content.models.insert([1; 32], format3::Model { hash: [1; 32], files });
        ledger
    }

    fn content(old: format3::Ledger) -> Content {
        Content::clone(&upgrade(old.upgrade(&declarations).unwrap().into()).unwrap().content)
    }

    #[test]
    fn a_stored_file_of_one_column_has_one_column_still() {
        let grid = content(stored(0, "", "From the GIS; do not edit\nSurveyed\n")).model().unwrap().grid();
        assert!(grid.is_ok_and(|grid| grid.sheets["notes"].row(0).eq(["Surveyed"])));
    }

    #[test]
    fn the_same_rows_are_in_force_as_under_the_release_that_widened_their_key() {
        for (tail, in_force) in [(0, 2), (1, 1)] {
            let mut old = stored(tail, "fact cap(id: number, why: text; kw: number) everywhere.", "id\n");
            for (revision, why) in [(2, "contract"), (3, "test")] {
                let row = [("id", "1"), ("why", why), ("kw", "5")].map(|it| (it.0.into(), it.1.into())).into();
                let key = [("id".into(), spelt(None, "id", "1"))].into();
                let ends = (why == "test").then_some(std::time::Duration::MAX);
                old.content.facts.push(format3::Fact { revision, relation: "cap".into(), key, row: Some(row), ends });
            }
            let new = content(old);
            let (program, grid) = new.open().unwrap();
            assert_eq!(stacks(declared_facts(&program).next().unwrap(), &grid, &new.facts).len(), in_force);
        }
    }
}
