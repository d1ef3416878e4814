//! What is remembered of a device, as gateways, their hosts and the keepers hold it: the rows of its `kept` states and ended timers,
//! and memos of its outputs.

mod stamp;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_number::Number;
use serde::{Deserialize, Serialize};

pub use self::stamp::{Series, Stamp, Writer};
use crate::{DeviceName, NodeId, Revision};

/// The row of one state, timer or output.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedState {
    pub device: DeviceName,
    pub name: Arc<str>,
    /// A row that lacks its state's columns stands for the starts.
    pub columns: Vec<(Arc<str>, Number)>,
    pub stamp: Stamp,
}

/// What a row may say of an output, in place of a state's columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Memo {
    /// The `memory` of [`Repeats::AfterAGap`](crate::Repeats::AfterAGap) under which the rules last gave its command.
    GivenUnder,
    /// The fail-safe that it is owed, since its device has left the grid. Its stamp has the revision of its last plan.
    Owed,
    /// Beside that: an override, a schedule or a state may have held it tighter.
    MayBeBounded,
}

impl Memo {
    /// No state can have a column of this name.
    fn column(self) -> &'static str {
        match self {
            Memo::GivenUnder => "given under",
            Memo::Owed => "is owed",
            Memo::MayBeBounded => "may be bounded",
        }
    }

    pub fn columns(self, value: Number) -> Vec<(Arc<str>, Number)> {
        vec![(self.column().into(), value)]
    }

    pub fn of(self, row: &SavedState) -> Option<Number> {
        row.columns.iter().find(|(name, _)| **name == *self.column()).map(|&(_, value)| value)
    }
}

impl SavedState {
    /// Follows the name of a state that is not `kept`, in that of a row which has columns while the state's namesake lacks its trip.
    pub const AHEAD: &str = " ahead";

    /// Becomes the later of the two, as [`Stamp::merge`] decides, and says whether that is the other.
    pub fn merge(&mut self, other: &SavedState, current: Option<Series>) -> bool {
        let is_replaced = self.stamp.merge(&other.stamp, current);
        if is_replaced {
            self.columns.clone_from(&other.columns);
        }
        is_replaced
    }

    /// What a copy that is farther from the gateway becomes when it hears of this row.
    pub fn over(&self, copy: &SavedState, current: Series) -> SavedState {
        let mut merged = self.clone();
        merged.merge(copy, Some(current));
        merged
    }

    /// Whether it would replace such a copy.
    pub fn is_news_to(&self, copy: Option<&SavedState>, current: Series) -> bool {
        copy.is_none_or(|copy| {
            let merged = self.over(copy, current);
            merged.columns != copy.columns || !merged.stamp.names_the_same_change_as(&copy.stamp)
        })
    }

    pub fn declaration(&self) -> Declaration {
        Declaration::of(&self.device.table, &self.name, self.columns.iter().map(|(name, _)| &**name))
    }
}

/// A hash of what a deploy must keep for a state to go on: its table, its name, and the names of its columns in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Declaration(NodeId);

impl Declaration {
    pub fn as_stored(hash: poletop_earlier::format5::Declaration) -> Declaration {
        Declaration(crate::earlier::node(hash))
    }

    /// That of where a stop holds an output. A deploy that changes this drops it.
    pub fn of_stop(table: &str, output: &str) -> Declaration {
        Declaration(NodeId::of(&format!("{table} {output} stop")))
    }

    pub fn of<'a>(table: &str, name: &str, columns: impl Iterator<Item = &'a str>) -> Declaration {
        let mut columns = Vec::from_iter(columns);
        columns.sort_unstable();
        Declaration(NodeId::of(&format!("{table} {name}({})", columns.join(","))))
    }
}

/// The last deploy that dropped each state or timer, as far as the keepers know. Every assignment has them all, so that a gateway
/// which has missed a drop learns of it together with the state's return.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Drops(BTreeMap<Declaration, Revision>);

impl Drops {
    /// Whether a state that was declared so under this revision has been dropped since.
    pub fn has_ended(&self, declaration: impl FnOnce() -> Declaration, revision: Revision) -> bool {
        self.has_any_after(revision) && self.0.get(&declaration()).is_some_and(|&it| it > revision)
    }

    pub fn has_any_after(&self, revision: Revision) -> bool {
        self.0.values().any(|&it| it > revision)
    }

    /// Such a row counts as none.
    pub fn voids(&self, row: &SavedState) -> bool {
        self.has_ended(|| row.declaration(), row.stamp.revision())
    }

    pub fn iter(&self) -> impl Iterator<Item = (Declaration, Revision)> {
        self.0.iter().map(|(&declaration, &revision)| (declaration, revision))
    }
}

impl Extend<(Declaration, Revision)> for Drops {
    fn extend<I: IntoIterator<Item = (Declaration, Revision)>>(&mut self, drops: I) {
        for (declaration, revision) in drops {
            let last = self.0.entry(declaration).or_default();
            *last = revision.max(*last);
        }
    }
}

impl FromIterator<(Declaration, Revision)> for Drops {
    fn from_iter<I: IntoIterator<Item = (Declaration, Revision)>>(drops: I) -> Drops {
        let mut all = Drops::default();
        all.extend(drops);
        all
    }
}
