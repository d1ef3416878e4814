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
use std::sync::atomic::{AtomicUsize, Ordering};

use poletop_language::{Diagnostic, Expr, MAX_STATIC_ROWS, Model, Program, Relation, Rule, Stratum};
use rayon::prelude::*;

pub use failsafe::failsafes;
pub use join::Binding;
pub use order::{Join, Probe, is_structural_negation};
pub use table::Table;
pub use texts::{Texts, number};

use crate::syntax::{contributions, structural};

/// The most rows that a stratum may have, and the most derivations that a program may. Ten times Lakeshore needs a
/// third of it.
pub const MAX_SKELETON_SIZE: usize = 6_000_000;

pub struct Skeleton<'a> {
    pub program: &'a Program,
    pub texts: Texts<'a>,
    /// By relation. An input or output has a row for each device.
    pub tables: Vec<Table>,
    /// The most rows that any one join has looked at.
    most_visits: AtomicUsize,
    /// The greatest size that has been tested against the limit.
    most_rows: AtomicUsize,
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
        let mut skeleton =
            Skeleton { program, texts, tables, most_visits: AtomicUsize::new(0), most_rows: AtomicUsize::new(0) };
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
        if stratum.recursive && !self.program.relations[rule.head].live && size > MAX_STATIC_ROWS {
            return Err(Diagnostic::error(format!("this recursion has not ended after {MAX_STATIC_ROWS} rows"))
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

    /// The greatest share that it has used of any limit on its size.
    pub fn fullness(&self) -> f64 {
        let of_stratum = |stratum: &Stratum| {
            let size: usize = stratum.relations.iter().map(|&relation| self.tables[relation].len()).sum();
            size as f64 / MAX_STATIC_ROWS as f64
        };
        let visits = self.most_visits.load(Ordering::Relaxed) as f64 / join::MOST_VISITS as f64;
        let rows = self.most_rows.load(Ordering::Relaxed) as f64 / MAX_SKELETON_SIZE as f64;
        self.program.strata.iter().filter(|it| it.recursive).map(of_stratum).fold(visits.max(rows), f64::max)
    }

    pub fn bound_size(&self, rule: &Rule, size: usize) -> Result<(), Diagnostic> {
        self.most_rows.fetch_max(size, Ordering::Relaxed);
        if size <= MAX_SKELETON_SIZE {
            return Ok(());
        }
        Err(self.too_large(rule, format!("it takes the plan past {MAX_SKELETON_SIZE} rows")))
    }
}
