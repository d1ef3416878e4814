//! Whether an answer over TCP may be that of another question. There is no I/O here.
//!
//! Many bridges to RS-485 put the newest question's number on whatever comes from their serial side. That may be a repeat of an
//! earlier answer, which shows by being the same. Or it may be a late one, so it is doubted if it would fit a question that has
//! had none. A read whose answer is in doubt is made again, with a length that no other has. A sound device is spared that.

use std::collections::BTreeMap;

use super::Table;
use super::answers::Shape;

/// The most registers that one read may have.
const LONGEST_READ: u16 = 125;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Question {
    pub unit: u8,
    pub table: Table,
    pub address: u16,
    pub count: u16,
}

#[derive(Default)]
pub struct Bridge {
    /// The last answer that was believed to each question, and whether it was then the same as another's.
    believed: BTreeMap<Question, (Vec<u16>, bool)>,
    /// The newest of those, and its question.
    newest: Option<Question>,
    /// Of the questions whose answers may still come.
    owed: Vec<Shape>,
}

impl Bridge {
    pub fn note_unanswered(&mut self, shape: Shape) {
        if !self.owed.contains(&shape) {
            self.owed.push(shape);
        }
    }

    /// A bridge answers in order, so an answer that fits no earlier question shows that none of those is left.
    pub fn note_answer(&mut self, shape: Shape) {
        if !self.owed.contains(&shape) {
            self.note_in_step();
        }
    }

    pub fn note_in_step(&mut self) {
        self.owed.clear();
    }

    /// Registers that are equal and stay so raise no doubt. But a repeat may have hidden among them, so their parting does.
    pub fn doubts(&self, question: Question, shape: Shape, words: &[u16]) -> bool {
        let is_suspect = match self.believed.get(&question) {
            Some((last, _)) if last == words => false,
            Some((_, true)) => true,
            _ => self.is_anothers(question, words),
        };
        is_suspect || self.owed.contains(&shape)
    }

    /// Inverters of one make have much in common, so of other units only the answer just before counts.
    fn is_anothers(&self, question: Question, words: &[u16]) -> bool {
        let is_near = |other: &Question| other.unit == question.unit || Some(*other) == self.newest;
        let is_rival = |other: &Question| *other != question && other.table == question.table && is_near(other);
        self.believed.iter().any(|(other, (theirs, _))| is_rival(other) && theirs == words)
    }

    pub fn believe(&mut self, question: Question, words: &[u16]) {
        self.believed.insert(question, (words.to_vec(), self.is_anothers(question, words)));
        self.newest = Some(question);
    }

    /// The same read with a count that none of the unit's others has. Many devices refuse one that splits a value of two registers.
    pub fn wider(&self, question: Question) -> Option<Question> {
        let step = if matches!(question.table, Table::Coil | Table::Discrete) { 8 } else { 2 };
        let is_taken = |wider: &Question| {
            let is_like = |it: &Question| (it.unit, it.table, it.count) == (wider.unit, wider.table, wider.count);
            self.believed.keys().any(|it| is_like(it) && it.address != wider.address)
        };
        let counts = (question.count + step..=LONGEST_READ).step_by(step.into());
        counts.map(|count| Question { count, ..question }).find(|wider| !is_taken(wider))
    }
}
