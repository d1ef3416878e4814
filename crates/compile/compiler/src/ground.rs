//! Grounds the live rules on the skeleton: a graph of cells, and of the derivations that lead to each.
//!
//! For example, take `peak(F, max V) if on(B, F), voltage(B, V)` on a feeder with three buses. There is a cell for each
//! bus's voltage and one for the feeder's peak. The peak has three derivations, and each reads one voltage. The join with
//! `on` is done here, so it leaves no trace in the plan.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use poletop_engine::Merger;
use poletop_language::{Atom, Diagnostic, Expr, Relation, RelationId, Role, Rule, RuleId, Term, Type};
use poletop_plan::{Cell, CellId, Derivation, FAULT, Fold, Negated, Ranges, Word};
use rayon::prelude::*;

use crate::lists::Lists;
use crate::residual::Residual;
use crate::skeleton::{Binding, Join, Probe, Skeleton, Table};
use crate::syntax::{contributions, has_cells, is_live, measured, measured_variable, read_by, structural};

pub struct Ground<'a> {
    /// Its tables give the cells' keys.
    pub skeleton: Skeleton<'a>,
    /// One for each table of the skeleton.
    pub families: Vec<Family>,
    /// By cell.
    pub family_of: Vec<u32>,
    /// By cell: its contents, once they are known not to depend on any reading.
    pub constants: Vec<Option<Box<Cell>>>,
    /// By cell. Here a derivation's template is the number of its rule.
    pub derivations: Lists<Derivation>,
    /// By rule.
    pub residuals: Vec<Residual>,
    /// By relation: whether a timer could depend on it.
    timed: Vec<bool>,
}

/// The cells of one relation; or of one negated static atom, which are the values that it forbids.
pub struct Family {
    pub relation: RelationId,
    first: CellId,
    /// Families can be evaluated in this order. It is the same within a stratum, and outputs come last.
    pub stage: usize,
    pub recursive: bool,
    pub folds: Arc<[Fold]>,
    /// What its readings or its totals must lie in. Other values are tested by the rules that make them.
    pub ranges: Ranges,
    pub text_columns: Vec<bool>,
}

struct Grounder<'a> {
    id: RuleId,
    join: Join<'a>,
    negations: Vec<Lookup>,
}

/// Finds the cells that a negated atom could match.
enum Lookup {
    /// `unknown` are the skeleton's columns in which the atom has a measured variable.
    Live {
        probe: Probe,
        unknown: Vec<usize>,
    },
    Static {
        family: usize,
        key: Vec<Expr>,
    },
}

impl<'a> Ground<'a> {
    pub fn new(skeleton: Skeleton<'a>) -> Result<Self, Diagnostic> {
        let program = skeleton.program;
        let is_a_timers =
            |it: &Relation| matches!(it.role, Role::Commands { state } if program.relations[state].is_timer());
        let mut ground = Ground {
            skeleton,
            families: Vec::new(),
            family_of: Vec::new(),
            constants: Vec::new(),
            derivations: Lists::new(),
            residuals: Residual::all(program),
            timed: read_by(program, is_a_timers, false),
        };
        (0..program.relations.len()).for_each(|relation| ground.add_relation(relation));
        let rules = program.rules.iter().enumerate();
        let grounders: Vec<Grounder> = rules
            .filter(|(_, rule)| !rule.failsafe && has_cells(&program.relations[rule.head]))
            .map(|(id, rule)| ground.grounder(id, rule))
            .collect();
        let size = AtomicUsize::new(0);
        let found: Vec<_> = grounders.par_iter().map(|grounder| ground.derive(grounder, &size)).collect();
        let found: Vec<_> = found.into_iter().collect::<Result<_, _>>()?;
        ground.derivations = Lists::grouped(ground.family_of.len(), found.into_iter().flatten());
        Ok(ground)
    }

    pub fn family(&self, cell: CellId) -> &Family {
        &self.families[self.family_of[cell as usize] as usize]
    }

    pub fn relation(&self, cell: CellId) -> &'a Relation {
        &self.skeleton.program.relations[self.family(cell).relation]
    }

    /// Whether a timer could depend on the cell's relation.
    pub fn is_timed(&self, cell: CellId) -> bool {
        self.timed[self.family(cell).relation]
    }

    /// The cell's place in its table of the skeleton.
    pub fn row(&self, cell: CellId) -> u32 {
        cell - self.family(cell).first
    }

    pub fn key(&self, cell: CellId) -> &[Word] {
        self.skeleton.tables[self.family_of[cell as usize] as usize].row(self.row(cell))
    }

    /// The key of a relation's cell, as an operator would write it.
    pub fn show_key(&self, cell: CellId) -> Vec<Arc<str>> {
        let relation = self.relation(cell);
        let key = structural(relation, &relation.columns).zip(self.key(cell));
        key.map(|(column, &word)| self.skeleton.texts.show(word, column.ty)).collect()
    }

    /// Adds cells with no values for a view that has no skeleton rows, and gives the first. They are ordered as they are numbered,
    /// may read each other, and come after all other views.
    pub fn add_flags(&mut self, relation: RelationId, count: usize) -> CellId {
        let (mut keys, first) = (Table::new(1), self.family_of.len() as CellId);
        (0..count).for_each(|number| _ = keys.insert(&[number as Word]));
        self.skeleton.tables.push(keys);
        let (stage, folds, ranges) = (self.skeleton.program.strata.len() + 1, [].into(), Ranges::default());
        let family = Family { relation, first, stage, recursive: true, folds, ranges, text_columns: Vec::new() };
        self.add_family(family, (0..count).map(|_| None));
        first
    }

    /// The cells of a relation.
    pub fn cells_of(&self, relation: RelationId) -> Range<CellId> {
        let first = self.families[relation].first;
        first..first + self.skeleton.tables[relation].len() as CellId
    }

    fn add_relation(&mut self, id: RelationId) {
        let program = self.skeleton.program;
        let relation = &program.relations[id];
        let stratum = program.strata.iter().position(|stratum| stratum.relations.contains(&id));
        let mut text_columns: Vec<bool> =
            measured(relation, &relation.columns).map(|it| it.ty != Type::Number).collect();
        let folds = program.rules.iter().find(|rule| rule.head == id).map(|rule| contributions(program, rule, true).1);
        if let Some(folds) = folds.as_ref().filter(|folds| Fold::are_running(folds)) {
            let words = |(&is_text, fold): (&bool, &Fold)| std::iter::repeat_n(is_text, fold.share_width());
            text_columns = text_columns.iter().zip(folds).flat_map(words).collect();
        }
        // An abstention is outside any range, and each rule that was written tests its own value.
        let may_abstain = program.abstains && relation.has_setpoints();
        let ranges = measured(relation, &relation.columns).map(|it| it.range.filter(|_| !may_abstain)).collect();
        let family = Family {
            relation: id,
            ranges,
            first: self.family_of.len() as CellId,
            stage: stratum.map_or(0, |at| at + 1)
                + if relation.kind.is_output() { program.strata.len() + 1 } else { 0 },
            recursive: stratum.is_some_and(|at| program.strata[at].recursive),
            folds: folds.unwrap_or_else(|| vec![Fold::Group; text_columns.len()]).into(),
            text_columns,
        };
        let cells = if has_cells(relation) { self.skeleton.tables[id].len() } else { 0 };
        self.add_family(family, (0..cells).map(|_| None));
    }

    fn add_family(&mut self, family: Family, contents: impl Iterator<Item = Option<Box<Cell>>>) {
        self.constants.extend(contents);
        self.family_of.resize(self.constants.len(), self.families.len() as u32);
        self.families.push(family);
    }

    /// Plans the join over a rule's structural atoms, and how each of its negations will be looked up.
    fn grounder(&mut self, id: RuleId, rule: &'a Rule) -> Grounder<'a> {
        let program = self.skeleton.program;
        let mut join = Join::plan(&mut self.skeleton, rule, None);
        let negated = self.residuals[id].negated.clone();
        let lookup = |atom: &Atom| {
            if !is_live(program, atom) {
                return self.forbid(rule, atom);
            }
            let terms = structural(&program.relations[atom.relation], &atom.terms).enumerate();
            let unknown = terms.filter_map(|(at, term)| measured_variable(rule, term).and(Some(at))).collect();
            Lookup::Live { probe: join.probe_after(&mut self.skeleton, atom), unknown }
        };
        let negations = negated.iter().map(|&at| &rule.negated[at]).map(lookup).collect();
        Grounder { id, join, negations }
    }

    /// Groups a static relation by what the atom knows ahead, into constant cells of what it does not.
    fn forbid(&mut self, rule: &Rule, atom: &Atom) -> Lookup {
        let (mut known, mut key, mut unknown, mut text_columns) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (column, term) in atom.terms.iter().enumerate() {
            match term {
                Term::Variable(variable) if rule.variables[*variable].measured => {
                    unknown.push(column);
                    text_columns.push(rule.variables[*variable].ty != Type::Number);
                    continue;
                }
                Term::Variable(variable) => key.push(Expr::Variable(*variable)),
                Term::Literal(value) => key.push(Expr::Literal(value.clone())),
                Term::Any => continue,
            }
            known.push(column);
        }
        let folds: Arc<[Fold]> = vec![Fold::Group; unknown.len()].into();
        let (mut keys, mut mergers) = (Table::new(known.len()), Vec::new());
        for row in self.skeleton.tables[atom.relation].rows() {
            let pick = |columns: &[usize]| columns.iter().map(|&column| row[column]).collect::<Vec<Word>>();
            let group = keys.insert(&pick(&known)) as usize;
            mergers.resize_with(keys.len(), || Merger::new(&folds));
            mergers[group].add_row(&pick(&unknown));
        }
        self.skeleton.tables.push(keys);
        let (relation, first) = (atom.relation, self.family_of.len() as CellId);
        let ranges = Ranges::default();
        let family = Family { relation, first, stage: 0, recursive: false, folds: folds.clone(), ranges, text_columns };
        self.add_family(family, mergers.into_iter().map(|merger| Some(Box::new(merger.into_share()))));
        Lookup::Static { family: self.families.len() - 1, key }
    }

    /// Every derivation of one rule, with the cell of its head.
    fn derive(&self, grounder: &Grounder, size: &AtomicUsize) -> Result<Vec<(CellId, Derivation)>, Diagnostic> {
        const COUNTED_AT_ONCE: usize = 4096;
        let (program, rule) = (self.skeleton.program, grounder.join.rule);
        let (key, values) = (contributions(program, rule, false).0, contributions(program, rule, true).0);
        let reads_nothing_live = !rule.reads().any(|atom| is_live(program, atom));
        let (mut found, mut row, mut uncounted) = (Vec::new(), Vec::new(), 0);
        grounder.join.run(&self.skeleton, None, |binding| {
            if reads_nothing_live {
                binding.require(&values, &mut row)?;
            }
            binding.require(&key, &mut row)?;
            // There is no cell for a device that does not exist.
            let Some(head) = self.skeleton.tables[rule.head].find(&row) else { return Ok(()) };
            let derivation = self.derivation(grounder, binding)?;
            uncounted += 1 + derivation.negated.len();
            found.push((self.families[rule.head].first + head, derivation));
            if uncounted < COUNTED_AT_ONCE {
                return Ok(());
            }
            self.skeleton.bound_size(rule, size.fetch_add(std::mem::take(&mut uncounted), Ordering::Relaxed))
        })?;
        Ok(found)
    }

    /// The cells and constants that one binding of a rule reads.
    fn derivation(&self, grounder: &Grounder, binding: &Binding) -> Result<Derivation, Diagnostic> {
        let (rule, residual) = (grounder.join.rule, &self.residuals[grounder.id]);
        let mut negated = Vec::new();
        for (lookup, negation) in grounder.negations.iter().zip(0..) {
            match lookup {
                Lookup::Live { probe, unknown } => negated.extend(binding.matching(probe).map(|row| {
                    let cell = self.families[probe.relation].first + row;
                    Negated { negation, cell, key: unknown.iter().map(|&column| self.key(cell)[column]).collect() }
                })),
                Lookup::Static { family, key } => {
                    let mut words = Vec::new();
                    binding.require(key, &mut words)?;
                    let cell = self.skeleton.tables[*family].find(&words).map(|row| self.families[*family].first + row);
                    negated.extend(cell.map(|cell| Negated { negation, cell, key: Default::default() }));
                }
            }
        }
        let cell = |&atom: &usize| self.families[rule.atoms[atom].relation].first + binding.rows[atom];
        Ok(Derivation {
            template: grounder.id as u32,
            cells: residual.atoms.iter().map(cell).collect(),
            constants: residual.constants.iter().map(|(expr, _)| binding.compute(expr).unwrap_or(FAULT)).collect(),
            negated,
        })
    }
}
