//! All that can be known before any reading: the static relations whole, and the structural columns of the live ones.

mod aggregate;
mod failsafe;
mod join;
mod order;
mod running;
mod table;
mod texts;
mod too_large;

use std::ops::Range;

use poletop_language::{Diagnostic, Expr, MAX_STATIC_ROWS, Model, Program, Relation, Rule, Stratum, scaled_limit};
use rayon::prelude::*;

pub use failsafe::{Failsafes, failsafes};
pub use join::Binding;
pub use order::{Join, Probe, is_structural_negation};
pub use table::Table;
pub use texts::{Texts, number};

use crate::syntax::{contributions, structural};

/// The most rows that a stratum may have, and the most derivations that a program may, on the rows that must be compiled
/// together. That is usually one feeder.
pub const MAX_SKELETON_SIZE: usize = 6_000_000;

pub struct Skeleton<'a> {
    pub program: &'a Program,
    pub texts: Texts<'a>,
    /// By relation. An input or output has a row for each device.
    pub tables: Vec<Table>,
    /// The limits on one join, on one stratum and on static recursion, for a model of this size.
    most_visits: usize,
    most_rows: usize,
    most_static_rows: usize,
}

/// One way to find rows of a rule's head.
struct Source<'a> {
    join: Join<'a>,
    head: Vec<Expr>,
}

impl<'a> Skeleton<'a> {
    pub fn evaluate(program: &'a Program, model: &'a Model) -> Result<Self, Diagnostic> {
        let texts = Texts::new(program, model);
        let load = |(id, relation): (usize, &Relation)| {
            let width = structural(relation, &relation.columns).count();
            let (mut table, mut words) = (Table::new(width), Vec::new());
            for row in &model.rows[relation.device_table().unwrap_or(id)] {
                words.clear();
                words.extend(row[..width].iter().map(|value| texts.word(value)));
                table.insert(&words);
            }
            table
        };
        let tables = program.relations.par_iter().enumerate().map(load).collect();
        let stored_rows = model.rows.iter().map(Vec::len).sum();
        let [most_visits, most_rows, most_static_rows] =
            [join::MOST_VISITS, MAX_SKELETON_SIZE, MAX_STATIC_ROWS].map(|limit| scaled_limit(limit, stored_rows));
        let mut skeleton = Skeleton { program, texts, tables, most_visits, most_rows, most_static_rows };
        for stratum in &program.strata {
            let (head, rules) = (&program.relations[stratum.relations[0]], skeleton.rules(stratum));
            if head.kind.is_output() {
                continue;
            }
            if !head.live && rules.iter().any(|rule| rule.aggregates()) {
                skeleton.aggregate(stratum)?;
            } else {
                skeleton.saturate(stratum, &rules)?;
                if stratum.sweep {
                    skeleton.levels(stratum, &rules)?;
                }
            }
            if let Some(test) = head.running.filter(|_| !head.live) {
                skeleton.accumulate(rules[0], test)?;
            }
        }
        Ok(skeleton)
    }

    fn rules(&self, stratum: &Stratum) -> Vec<&'a Rule> {
        stratum.rules.iter().map(|&rule| &self.program.rules[rule]).collect()
    }

    /// Semi-naive: after the first round, each recursive atom in turn reads only the rows that it has not yet seen.
    fn saturate(&mut self, stratum: &Stratum, rules: &[&'a Rule]) -> Result<(), Diagnostic> {
        let mut recursive = Vec::new();
        for &rule in rules {
            let before = recursive.len();
            for (at, atom) in rule.atoms.iter().enumerate().filter(|(_, it)| stratum.relations.contains(&it.relation)) {
                recursive.push((self.source(rule, Some(at)), atom.relation, 0));
            }
            if recursive.len() == before {
                let source = self.source(rule, None);
                self.extend(stratum, &source, None)?;
            }
        }
        while recursive.iter().any(|(_, relation, seen)| (*seen as usize) < self.tables[*relation].len()) {
            for (source, relation, seen) in &mut recursive {
                let newest = *seen..self.tables[*relation].len() as u32;
                *seen = newest.end;
                self.extend(stratum, source, Some(newest))?;
            }
        }
        Ok(())
    }

    fn source(&mut self, rule: &'a Rule, first: Option<usize>) -> Source<'a> {
        Source { join: Join::plan(self, rule, first), head: contributions(self.program, rule, false).0 }
    }

    fn extend(&mut self, stratum: &Stratum, source: &Source, newest: Option<Range<u32>>) -> Result<(), Diagnostic> {
        let rule = source.join.rule;
        let found = self.distinct(source, newest)?;
        self.tables[rule.head].absorb(found);
        let size: usize = stratum.relations.iter().map(|&relation| self.tables[relation].len()).sum();
        if stratum.recursive && !self.program.relations[rule.head].live && size > self.most_static_rows {
            return Err(Diagnostic::error(format!(
                "this recursion has not ended after {} rows",
                self.most_static_rows
            ))
            .at(&self.program.source, rule.span, "it keeps deriving new ones")
            .help("add a comparison that stops it, or look for a loop in the data that it follows"));
        }
        self.bound_size(rule, size)
    }

    fn distinct(&self, source: &Source, newest: Option<Range<u32>>) -> Result<Table, Diagnostic> {
        let (mut found, mut row) = (Table::new(source.head.len()), Vec::new());
        source.join.run(self, newest, |binding| {
            binding.require(&source.head, &mut row)?;
            found.insert(&row);
            self.bound_size(source.join.rule, found.len())
        })?;
        Ok(found)
    }

    pub fn bound_size(&self, rule: &Rule, size: usize) -> Result<(), Diagnostic> {
        if size <= self.most_rows {
            return Ok(());
        }
        Err(self.too_large(rule, format!("it takes the plan past {} rows", self.most_rows)))
    }
}
