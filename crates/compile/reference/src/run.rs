//! One run: from readings to rows, marks and setpoints.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use poletop_language::{Kind, Number, OwnBounds, Readings, RelationId, Row, Take};

use crate::derive::{Derivation, Faulted};
use crate::latches::Latched;
use crate::table::{Cell, Tables};
use crate::{Override, Reference, choose};

pub struct Run<'r, 'p> {
    pub(crate) reference: &'r Reference<'p>,
    pub(crate) tables: Tables<'p>,
    /// The same, but outputs have only the candidates by which own rows bound their fail-safes. `None` if no rule does so.
    bounds: Option<Tables<'p>>,
    /// The same with no row of any bus, if some device is behind another gateway than its bus.
    bounds_apart: Option<Tables<'p>>,
    marks: Vec<Mark<'p>>,
    /// By skeleton node: one of the marks that it could depend on.
    pub(crate) marked: Vec<Option<u32>>,
    /// The same for missing readings alone, also by way of states. It is empty if no state passes them on.
    marked_through_states: Vec<Option<u32>>,
    /// Empty if nothing is marked.
    pub(crate) latched: BTreeMap<(RelationId, &'p str), Latched>,
    pub(crate) overrides: Vec<Override>,
}

pub(crate) enum Mark<'p> {
    Missing { input: RelationId, device: &'p str },
    Fault(Faulted<'p>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Setpoint<'p> {
    pub output: &'p str,
    pub device: &'p str,
    pub value: Number,
    pub source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Rule,
    Failsafe,
}

impl Source {
    pub fn word(self) -> &'static str {
        if self == Source::Rule { "rule" } else { "failsafe" }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.word())
    }
}

impl<'p> Reference<'p> {
    /// Readings of devices that do not exist are ignored, and one with the wrong number of values, or with a value
    /// outside its range, is missing.
    pub fn evaluate(&self, readings: &Readings) -> Run<'_, 'p> {
        let mut derivation = Derivation::new(self.statics.clone());
        let mut marks = Vec::new();
        for (input, relation) in self.program.relations.iter().enumerate() {
            let Kind::Input { .. } = relation.kind else { continue };
            let table = Arc::make_mut(&mut derivation.tables[input]);
            let heard = readings.inputs.get(&relation.name);
            for device in self.devices(input) {
                match heard.and_then(|heard| heard.get(device)).filter(|values| relation.admits(values)) {
                    Some(values) => table.insert(
                        [Cell::Text(device)].into_iter().chain(values.iter().copied().map(Cell::Number)).collect(),
                    ),
                    None if relation.marks_when_missing() => marks.push(Mark::Missing { input, device }),
                    None => {}
                }
            }
        }
        let bounds = (!self.own_bounds.rules.is_empty()).then(|| self.bounds(derivation.tables.clone()));
        let bounds_apart = (bounds.is_some() && !self.model.apart.is_empty()).then(|| {
            let mut tables = derivation.tables.clone();
            self.program.states_of_buses().for_each(|state| tables[state] = self.statics[state].clone());
            self.bounds(tables)
        });
        for (clauses, levels) in self.strata.iter().zip(&self.sweeps) {
            match levels {
                Some(levels) => derivation.sweep(clauses, levels),
                None => derivation.stratum(clauses),
            }
        }
        marks.extend(derivation.faults.into_iter().map(Mark::Fault));
        // A timer goes missing when its atom does, so it is the last thing to blame.
        marks.sort_by_key(|mark| match mark {
            Mark::Missing { input, .. } => self.program.relations[*input].is_timer(),
            Mark::Fault(faulted) => self.program.missing_timer(faulted.rule).is_some(),
        });
        let missing = |mark: &Mark<'p>| match mark {
            Mark::Missing { input, device } => self.skeleton.node(*input, &[Cell::Text(device)]),
            Mark::Fault(_) => None,
        };
        let marked = self.skeleton.spread(marks.iter().map(|mark| match mark {
            Mark::Fault(faulted) => self.skeleton.node(self.program.rules[faulted.rule].head, &faulted.head),
            Mark::Missing { .. } => missing(mark),
        }));
        let marked_through_states = self.skeleton.spread_through_states(marks.iter().map(missing));
        let (tables, (latched, overrides)) = (derivation.tables, Default::default());
        let run = Run {
            reference: self,
            tables,
            bounds,
            bounds_apart,
            marks,
            marked,
            marked_through_states,
            latched,
            overrides,
        };
        if run.marks.is_empty() { run } else { Run { latched: run.find_latched(), ..run } }
    }

    /// The bus whose states may bound this device's fail-safes, if there is one.
    pub fn bus_beside(&self, output: &str, device: &str) -> Option<&str> {
        let output = self.program.relation_named(output).filter(|&it| !self.is_apart(it, device))?;
        let (table, row) = self.row_of(output, device).filter(|_| self.program.states_of_buses().next().is_some())?;
        Some(self.model.rows[table][row][self.program.bus_column(table)?].as_text()?)
    }

    fn is_apart(&self, output: RelationId, device: &str) -> bool {
        self.row_of(output, device).is_some_and(|row| self.model.apart.contains(&row))
    }

    fn row_of(&self, output: RelationId, device: &str) -> Option<(RelationId, usize)> {
        let table = self.program.relations[output].device_table()?;
        Some((table, self.model.row_of(table, device)?))
    }

    /// Runs the rules that bound fail-safes, on tables that have only readings and static rows.
    fn bounds(&self, mut tables: Tables<'p>) -> Tables<'p> {
        let OwnBounds { rules, views, assumed } = &self.own_bounds;
        for &view in assumed {
            let table = Arc::make_mut(&mut tables[view]);
            self.skeleton.rows(view).for_each(|(_, row)| table.insert(row.clone()));
        }
        let mut derivation = Derivation::new(tables);
        for clauses in &self.strata {
            if clauses.iter().any(|clause| views.contains(&clause.rule.head)) {
                derivation.stratum(clauses);
            }
        }
        for clause in self.strata.iter().flatten().filter(|clause| rules.contains(&clause.id)) {
            derivation.stratum(std::slice::from_ref(clause));
        }
        derivation.tables
    }
}

impl<'p> Run<'_, 'p> {
    /// `None` if there is no such output or device, or if it has no fail-safe value. [`Run::command`] covers those.
    pub fn setpoint(&self, output: &str, device: &str) -> Option<Setpoint<'p>> {
        let (&output, failsafes) = self.reference.failsafes.get_key_value(output)?;
        let (&device, _) = failsafes.get_key_value(device)?;
        let relation = self.reference.program.relation_named(output)?;
        let (value, source) = match choose(self.reference.program, &self.tables, relation, device) {
            Ok(value) if self.mark(relation, device).is_none() => (value, Source::Rule),
            _ => match self.latch_in_force(relation, device) {
                Some(latched) => (latched.value, Source::Rule),
                None => (self.failsafe(output, device)?, Source::Failsafe),
            },
        };
        Some(Setpoint { output, device, value: self.bounded(output, device, value), source })
    }

    /// Within what the device's schedules and states allow, but before any override.
    pub fn failsafe(&self, output: &str, device: &str) -> Option<Number> {
        let (program, declared) = (self.reference.program, self.reference.failsafe(output, device)?);
        let output = program.relation_named(output)?;
        let apart = self.bounds_apart.as_ref().filter(|_| self.reference.is_apart(output, device));
        let Some(bounds) = apart.or(self.bounds.as_ref()) else { return Some(declared) };
        Some(match (choose(program, bounds, output, device), program.relations[output].kind) {
            (Ok(bound), Kind::Output { take: Some(Take::Max) }) => declared.max(bound),
            (Ok(bound), _) => declared.min(bound),
            (Err(_), _) => declared,
        })
    }

    /// One for each device of each output that has fail-safes, sorted by output and then device.
    pub fn setpoints(&self) -> impl Iterator<Item = Setpoint<'p>> {
        let outputs = self.reference.failsafes.iter();
        outputs.flat_map(|(output, devices)| devices.keys().filter_map(|device| self.setpoint(output, device)))
    }

    /// The rows of any relation, sorted. An output's rows are its candidates.
    pub fn rows(&self, relation: RelationId) -> Vec<Row> {
        let rows = self.tables[relation].rows.iter();
        let mut rows: Vec<Row> = rows.map(|row| row.iter().map(|cell| cell.value()).collect()).collect();
        rows.sort();
        rows
    }

    /// What holds a marked output tighter than its fail-safe, as the device's own rows bound that.
    pub(crate) fn latch_in_force(&self, output: RelationId, device: &'p str) -> Option<Latched> {
        let latched = *self.latched.get(&(output, device))?;
        let failsafe = self.failsafe(&self.reference.program.relations[output].name, device)?;
        (self.mark(output, device).is_some() && latched.is_tighter_than(failsafe)).then_some(latched)
    }

    /// A missing reading or a fault that this setpoint could depend on.
    pub(crate) fn mark(&self, output: RelationId, device: &'p str) -> Option<&Mark<'p>> {
        let node = self.reference.skeleton.node(output, &[Cell::Text(device)])?;
        let has_setpoints = self.reference.program.relations[output].has_setpoints();
        let through_a_state = self.marked_through_states.get(node).copied().flatten().filter(|_| has_setpoints);
        Some(&self.marks[self.marked[node].or(through_a_state)? as usize])
    }
}
