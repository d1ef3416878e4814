//! One run: from readings to rows, marks and setpoints.

use std::fmt;
use std::sync::Arc;

use poletop_language::{Kind, Number, Readings, RelationId, Row};

use crate::derive::{Derivation, Faulted};
use crate::table::{Cell, Tables};
use crate::{Reference, choose};

pub struct Run<'r, 'p> {
    pub(crate) reference: &'r Reference<'p>,
    pub(crate) tables: Tables<'p>,
    marks: Vec<Mark<'p>>,
    /// By skeleton node: one of the marks that it could depend on.
    marked: Vec<Option<u32>>,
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

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Source::Rule { "rule" } else { "failsafe" })
    }
}

impl<'p> Reference<'p> {
    /// Readings of devices that do not exist are ignored, and one with the wrong number of values is missing.
    pub fn evaluate(&self, readings: &Readings) -> Run<'_, 'p> {
        let mut derivation = Derivation::new(self.statics.clone());
        let mut marks = Vec::new();
        for (input, relation) in self.program.relations.iter().enumerate() {
            let Kind::Input { optional } = relation.kind else { continue };
            let table = Arc::make_mut(&mut derivation.tables[input]);
            let heard = readings.inputs.get(&relation.name);
            for device in self.devices(input) {
                match heard.and_then(|heard| heard.get(device)).filter(|it| 1 + it.len() == relation.columns.len()) {
                    Some(values) => table.insert(
                        [Cell::Text(device)].into_iter().chain(values.iter().copied().map(Cell::Number)).collect(),
                    ),
                    None if optional => {}
                    None => marks.push(Mark::Missing { input, device }),
                }
            }
        }
        self.strata.iter().for_each(|clauses| derivation.stratum(clauses));
        marks.extend(derivation.faults.into_iter().map(Mark::Fault));
        let marked = self.skeleton.spread(marks.iter().map(|mark| match mark {
            Mark::Missing { input, device } => self.skeleton.node(*input, &[Cell::Text(device)]),
            Mark::Fault(faulted) => self.skeleton.node(self.program.rules[faulted.rule].head, &faulted.head),
        }));
        Run { reference: self, tables: derivation.tables, marks, marked }
    }
}

impl<'p> Run<'_, 'p> {
    /// `None` if there is no such output or device.
    pub fn setpoint(&self, output: &str, device: &str) -> Option<Setpoint<'p>> {
        let (&output, failsafes) = self.reference.failsafes.get_key_value(output)?;
        let (&device, &failsafe) = failsafes.get_key_value(device)?;
        let relation = self.reference.program.relation_named(output)?;
        let (value, source) = match choose(self.reference.program, &self.tables, relation, device) {
            Ok(value) if self.mark(relation, device).is_none() => (value, Source::Rule),
            _ => (failsafe, Source::Failsafe),
        };
        Some(Setpoint { output, device, value, source })
    }

    /// One for each device of each output, sorted by output and then device.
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

    /// The setpoints as `poletop eval` prints them.
    pub fn to_csv(&self) -> String {
        const IN_MEMORY: &str = "text is written to memory";
        let mut csv = csv::Writer::from_writer(Vec::new());
        csv.write_record(["output", "device", "value", "source"]).expect(IN_MEMORY);
        for Setpoint { output, device, value, source } in self.setpoints() {
            csv.write_record([output, device, &value.to_string(), &source.to_string()]).expect(IN_MEMORY);
        }
        String::from_utf8(csv.into_inner().expect(IN_MEMORY)).expect(IN_MEMORY)
    }

    /// A missing reading or a fault that this setpoint could depend on.
    pub(crate) fn mark(&self, output: RelationId, device: &'p str) -> Option<&Mark<'p>> {
        let node = self.reference.skeleton.node(output, &[Cell::Text(device)])?;
        Some(&self.marks[self.marked[node]? as usize])
    }
}
