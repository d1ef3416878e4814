//! Which readings the rows of a view could depend on, so that a look at one feeder need not read the whole grid.

use poletop_language::{Kind, RelationId, Value};

use crate::table::Cell;
use crate::{Reference, Run};

/// A row as it is known before any reading. Its measured columns are `None`: `peak("f1", _)` is `[Some("f1"), None]`.
pub type Outline = Vec<Option<Value>>;

impl<'p> Reference<'p> {
    /// The readings, by input and device, that could affect any wanted row of a live view.
    pub fn readings_behind(
        &self,
        view: RelationId,
        is_wanted: impl Fn(&Outline) -> bool,
    ) -> Vec<(RelationId, &'p str)> {
        let wanted = self.skeleton.rows(view).filter(|(_, row)| is_wanted(&self.outline(view, row)));
        let is_behind = self.skeleton.behind(wanted.map(|(node, _)| node));
        let inputs = (0..self.program.relations.len()).filter(|&id| self.program.relations[id].kind.is_input());
        let readings = inputs.flat_map(|input| self.skeleton.rows(input).map(move |(node, row)| (node, input, row)));
        readings.filter(|&(node, ..)| is_behind[node]).map(|(_, input, row)| (input, row[0].text())).collect()
    }

    /// The rows of a view or an output that these readings could affect, each with the place of the first that could.
    pub fn first_affecting(&self, view: RelationId, readings: &[(RelationId, &str)]) -> Vec<(Outline, usize)> {
        let (marks, relations) = (self.spread_from(readings), &self.program.relations);
        let reaches_through_states = |input: RelationId| {
            relations[view].has_setpoints() && relations[input].kind == Kind::Input { optional: false }
        };
        let through_states = self.skeleton.spread_through_states(readings.iter().map(|&(input, device)| {
            reaches_through_states(input).then(|| self.skeleton.node(input, &[Cell::Text(device)]))?
        }));
        let first = |node: usize| marks[node].into_iter().chain(through_states.get(node).copied().flatten()).min();
        let affected = self.skeleton.rows(view).filter_map(|(node, row)| Some((row, first(node)?)));
        affected.map(|(row, first)| (self.outline(view, row), first as usize)).collect()
    }

    fn spread_from(&self, readings: &[(RelationId, &str)]) -> Vec<Option<u32>> {
        self.skeleton.spread(readings.iter().map(|&(input, device)| self.skeleton.node(input, &[Cell::Text(device)])))
    }

    fn outline(&self, relation: RelationId, row: &[Cell]) -> Outline {
        let columns = self.program.relations[relation].columns.iter();
        columns.zip(row).map(|(column, cell)| (!column.measured).then(|| cell.value())).collect()
    }
}

impl Run<'_, '_> {
    /// The rows of a view that could depend on a fault, on a required reading that is missing, or on any of `unknown`.
    pub fn doubtful_rows(&self, view: RelationId, unknown: &[(RelationId, &str)]) -> Vec<Outline> {
        if self.reference.left_out(view).is_some() {
            return vec![vec![None; self.reference.program.relations[view].columns.len()]];
        }
        let (reference, marks) = (self.reference, self.reference.spread_from(unknown));
        let doubtful = reference.skeleton.rows(view).filter(|&(node, _)| self.marked[node].or(marks[node]).is_some());
        doubtful.map(|(_, row)| reference.outline(view, row)).collect()
    }
}
