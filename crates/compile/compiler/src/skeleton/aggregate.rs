//! Static aggregates, pooled over a view's rules; and the order in which a sweep's groups are computed.

use std::ops::Range;

use poletop_engine::{Merger, is_within};
use poletop_language::{Diagnostic, Fault, RelationId, Rule, Stratum};
use poletop_plan::{Fold, Word};

use super::{Skeleton, Source, Table};
use crate::lists::Lists;
use crate::syntax::{contributions, structural};

/// The groups of one static view, with zero in each aggregate's column, and what bindings have brought to each.
struct Pool<'f> {
    folds: &'f [Fold],
    groups: Table,
    /// By group; `None` before its first binding, and once it is totalled.
    mergers: Vec<Option<Merger<'f>>>,
}

/// A view's place among its stratum's relations, and a row of its skeleton.
type Group = (usize, u32);

impl<'a> Skeleton<'a> {
    /// Fills the tables of a static stratum that aggregates. A view that is no sweep has just one level.
    pub(super) fn aggregate(&mut self, stratum: &'a Stratum) -> Result<(), Diagnostic> {
        let rules = self.rules(stratum);
        let rule_of = |view: &RelationId| *rules.iter().find(|rule| rule.head == *view).expect("it aggregates");
        let firsts: Vec<&Rule> = stratum.relations.iter().map(rule_of).collect();
        let folds: Vec<Vec<Fold>> = firsts.iter().map(|rule| contributions(self.program, rule, false).1).collect();
        let outline: Vec<&Rule> = stratum.outline.iter().collect();
        self.saturate(stratum, &outline)?;
        let mut levels = self.levels(stratum, &outline)?;
        let mut pools: Vec<Pool> = Vec::new();
        for (&view, folds) in stratum.relations.iter().zip(&folds) {
            let groups = std::mem::replace(&mut self.tables[view], Table::new(folds.len()));
            pools.push(Pool { folds, groups, mergers: Vec::new() });
        }

        // Each rule with an atom of the sweep is run once for each such atom, on the rows that a level adds to it.
        let mut recursive = Vec::new();
        for &rule in &rules {
            let inside = recursive_atoms(stratum, rule);
            recursive.extend(inside.iter().map(|&atom| (self.source(rule, Some(atom)), atom, inside.clone())));
            if inside.is_empty() {
                let source = self.source(rule, None);
                self.pour(&source, None, &mut pools[place(stratum, rule.head)], |_| true)?;
            }
        }
        if !stratum.sweep {
            levels = vec![(0..pools[0].groups.len() as u32).map(|row| (0, row)).collect()];
        }
        for level in levels {
            let old: Vec<u32> = self.tables.iter().map(|table| table.len() as u32).collect();
            for (view, row) in level {
                if let Some(merger) = pools[view].mergers.get_mut(row as usize).and_then(Option::take) {
                    self.finish(firsts[view], merger)?;
                }
            }
            for (source, atom, inside) in &recursive {
                let rule = source.join.rule;
                let relation = |atom: usize| rule.atoms[atom].relation;
                let newest = old[relation(*atom)]..self.tables[relation(*atom)].len() as u32;
                // A binding with several new rows counts only for the first of them.
                let is_first = |rows: &[u32]| inside.iter().all(|&it| it >= *atom || rows[it] < old[relation(it)]);
                self.pour(source, Some(newest), &mut pools[place(stratum, rule.head)], is_first)?;
            }
        }
        Ok(())
    }

    /// Adds a rule's bindings to their groups.
    fn pour(
        &self,
        source: &Source,
        newest: Option<Range<u32>>,
        pool: &mut Pool,
        counts: impl Fn(&[u32]) -> bool,
    ) -> Result<(), Diagnostic> {
        let (mut row, mut key) = (Vec::new(), Vec::<Word>::new());
        source.join.run(self, newest, |binding| {
            if !counts(&binding.rows) {
                return Ok(());
            }
            binding.require(&source.head, &mut row)?;
            key.clear();
            key.extend(row.iter().zip(pool.folds).map(|(&word, &fold)| if fold == Fold::Group { word } else { 0 }));
            let group = pool.groups.insert(&key) as usize;
            pool.mergers.resize_with(pool.groups.len(), || None);
            pool.mergers[group].get_or_insert_with(|| Merger::new(pool.folds)).add_row(&row);
            self.bound_size(source.join.rule, pool.groups.len())
        })
    }

    fn finish(&mut self, rule: &Rule, merger: Merger) -> Result<(), Diagnostic> {
        let ranges: Vec<_> = self.program.relations[rule.head].columns.iter().map(|column| column.range).collect();
        let tested =
            |cell: poletop_plan::Cell| is_within(&ranges, &cell.words).then_some(cell).ok_or(Fault::OutOfBounds);
        let cell = merger.into_whole().and_then(tested).map_err(|fault| {
            let help = if fault == Fault::OutOfBounds {
                "correct the data, or widen the range"
            } else {
                "sum in a larger unit"
            };
            Diagnostic::error(format!("this rule meets {fault} on this grid, whatever the readings"))
                .at(&self.program.source, rule.span, "in a total")
                .help(help)
        })?;
        self.tables[rule.head].insert(&cell.words);
        Ok(())
    }

    /// Sorts the skeleton of a sweep so that each group reads only earlier levels, or refuses it for a loop.
    pub(super) fn levels(&mut self, stratum: &Stratum, rules: &[&'a Rule]) -> Result<Vec<Vec<Group>>, Diagnostic> {
        let (mut groups, mut firsts) = (Vec::<Group>::new(), Vec::new());
        for (view, &relation) in stratum.relations.iter().enumerate() {
            firsts.push(groups.len() as u32);
            groups.extend((0..self.tables[relation].len() as u32).map(|row| (view, row)));
        }
        let number = |relation: RelationId, row: u32| firsts[place(stratum, relation)] + row;
        // From a group to one that reads it, with the rule by which it does.
        let (mut edges, mut row) = (Vec::<(u32, u32, &Rule)>::new(), Vec::new());
        for &rule in rules.iter().filter(|rule| !recursive_atoms(stratum, rule).is_empty()) {
            let (source, inside) = (self.source(rule, None), recursive_atoms(stratum, rule));
            source.join.run(self, None, |binding| {
                binding.require(&source.head, &mut row)?;
                let head = number(rule.head, self.tables[rule.head].find(&row).expect("the skeleton is complete"));
                edges.extend(inside.iter().map(|&it| (number(rule.atoms[it].relation, binding.rows[it]), head, rule)));
                self.bound_size(rule, edges.len())
            })?;
        }

        let readers = Lists::grouped(groups.len(), edges.iter().map(|&(read, head, _)| (read, head as usize)));
        let mut waiting = vec![0u32; groups.len()];
        readers.items.iter().for_each(|&head| waiting[head] += 1);
        let mut ready: Vec<usize> = (0..groups.len()).filter(|&group| waiting[group] == 0).collect();
        let mut levels = Vec::new();
        while !ready.is_empty() {
            levels.push(ready.iter().map(|&group| groups[group]).collect());
            let released = ready.iter().flat_map(|&group| &readers[group]).copied().filter(|&head| {
                waiting[head] -= 1;
                waiting[head] == 0
            });
            ready = released.collect();
        }
        edges.retain(|&(read, ..)| waiting[read as usize] > 0);
        if edges.is_empty() { Ok(levels) } else { Err(self.looped(stratum, &groups, &edges)) }
    }

    /// Each group that is left reads another that is left, so following those reads must come round.
    fn looped(&self, stratum: &Stratum, groups: &[Group], left: &[(u32, u32, &Rule)]) -> Diagnostic {
        const SHOWN: usize = 8;
        let reads = Lists::grouped(groups.len(), left.iter().map(|&(read, head, rule)| (head, (read, rule))));
        let (mut seen, mut start) = (vec![false; groups.len()], left[0].0 as usize);
        while !std::mem::replace(&mut seen[start], true) {
            start = reads[start][0].0 as usize;
        }
        let rule = reads[start][0].1;
        let next = |&group: &usize| Some(reads[group][0].0 as usize).filter(|&read| read != start);
        let circle: Vec<usize> = std::iter::successors(Some(start), next).collect();
        let mut names: Vec<String> =
            circle.iter().take(SHOWN).map(|&it| self.show_group(stratum, groups[it])).collect();
        names.extend((circle.len() > SHOWN).then(|| format!("{} more", circle.len() - SHOWN)));
        names.push(names[0].clone());
        Diagnostic::error(format!("on this grid, `{}` depends on itself", names[0]))
            .at(&self.program.source, rule.span, "this rule closes the loop")
            .help(format!("the loop is {}", names.join(" <- ")))
            .help("a sweep goes one way along a tree: look for a loop in the data, or give each direction its own view")
    }

    fn show_group(&self, stratum: &Stratum, (view, row): Group) -> String {
        let id = stratum.relations[view];
        let (relation, rules) = (&self.program.relations[id], self.rules(stratum));
        let terms = &rules.iter().find(|rule| rule.head == id).expect("it aggregates").terms;
        let columns = structural(relation, &relation.columns).zip(structural(relation, terms));
        let key = columns.zip(self.tables[id].row(row)).filter(|((_, term), _)| term.aggregate().is_none());
        let key: Vec<_> = key.map(|((column, _), &word)| self.texts.show(word, column.ty)).collect();
        format!("{}({})", relation.name, key.join(", "))
    }
}

fn place(stratum: &Stratum, view: RelationId) -> usize {
    stratum.relations.partition_point(|&other| other < view)
}

/// The places of the rule's atoms that read its own stratum.
fn recursive_atoms(stratum: &Stratum, rule: &Rule) -> Vec<usize> {
    (0..rule.atoms.len()).filter(|&at| stratum.relations.contains(&rule.atoms[at].relation)).collect()
}
