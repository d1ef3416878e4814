//! Static joins from one thing in the grid to another. These are what carry a rule across sites.

use super::Draft;
use super::body::{Body, Variable};
use crate::schema::Sort;

/// A table, with its column that is farther from the buses and its column that is nearer.
type Step = (&'static str, usize, usize);

impl Draft<'_> {
    /// Goes from a variable to things of sort `to`, by way of their buses, and sometimes of those buses' neighbours.
    pub fn walk(&mut self, body: &mut Body, from: Variable, to: Sort) -> Variable {
        let (sort, detour) = (body.variables[from].sort, self.dice.percent(12));
        if sort == to && !detour {
            return from;
        }
        let mut steps = self.steps_to_bus(sort);
        if detour {
            let (table, a, b) = self.dice.pick(&[("line", 0, 1), ("line", 0, 1), ("switch", 1, 2)]);
            steps.push(if self.dice.percent(60) { (table, a, b) } else { (table, b, a) });
        }
        for (table, far, near) in self.steps_to_bus(to).into_iter().rev() {
            if steps.last() == Some(&(table, far, near)) {
                steps.pop();
            } else {
                steps.push((table, near, far));
            }
        }
        steps
            .into_iter()
            .fold(from, |at, (table, here, there)| self.join(body, &self.table(table), &[(here, at)])[there])
    }

    fn steps_to_bus(&mut self, sort: Sort) -> Vec<Step> {
        match sort {
            Sort::Bus | Sort::Number => vec![],
            Sort::Inverter => vec![("inverter", 0, 1)],
            Sort::Battery => vec![("battery", 0, 1), ("inverter", 0, 1)],
            Sort::Switch => vec![("switch", 0, self.dice.within(1..=2))],
            Sort::Feeder => vec![("bus", 1, 0)],
            Sort::Zone => vec![("bus", 3, 0)],
            Sort::Controller if self.dice.percent(15) => vec![("feeder", 1, 0), ("bus", 1, 0)],
            Sort::Controller => vec![("bus", 2, 0)],
            Sort::Area => vec![("controller", 1, 0), ("bus", 2, 0)],
        }
    }
}
