//! Chooses the order in which to join the structural part of a rule's body.

use poletop_language::{Assignment, Atom, Comparison, Kind, Program, RelationId, Rule, Term};
use poletop_plan::{Pattern, Register, Word};

use super::Skeleton;
use crate::syntax::{compared, is_live, measured_variable, structural, variable_of, variables};

pub struct Join<'a> {
    pub rule: &'a Rule,
    pub steps: Vec<Step<'a>>,
    /// At the start: a place for each variable, then the literals of the atoms.
    pub registers: Vec<Word>,
}

pub enum Step<'a> {
    /// The first of them reads only the newest rows, if the join was made for that.
    Scan {
        atom: usize,
        probe: Probe,
    },
    /// Reads the one row of static running totals that the comparison picks.
    Search {
        atom: usize,
        probe: Probe,
        comparison: &'a Comparison,
    },
    Absent(Probe),
    Assign(&'a Assignment),
    Test(&'a Comparison),
}

/// Looks up the skeleton rows that match an atom.
pub struct Probe {
    pub relation: RelationId,
    pub index: usize,
    pub key: Vec<Register>,
    pub patterns: Vec<Pattern>,
}

struct Planner<'a, 's> {
    skeleton: &'s mut Skeleton<'a>,
    join: Join<'a>,
    bound: Vec<bool>,
    assignments: Vec<&'a Assignment>,
    comparisons: Vec<&'a Comparison>,
    negated: Vec<&'a Atom>,
}

impl<'a> Join<'a> {
    /// Greedy: the atom likely to match fewest rows comes next, and each filter as soon as it can be computed.
    pub fn plan(skeleton: &mut Skeleton<'a>, rule: &'a Rule, first: Option<usize>) -> Join<'a> {
        let program = skeleton.program;
        let mut planner = Planner {
            skeleton,
            join: Join { rule, steps: Vec::new(), registers: vec![0; rule.variables.len()] },
            bound: vec![false; rule.variables.len()],
            assignments: rule.assignments.iter().collect(),
            comparisons: rule.comparisons.iter().collect(),
            negated: rule.negated.iter().filter(|atom| is_structural_negation(program, rule, atom)).collect(),
        };
        let mut left: Vec<usize> = (0..rule.atoms.len()).filter(|&atom| Some(atom) != first).collect();
        let is_searched = |atom: &mut usize| {
            let relation = &program.relations[rule.atoms[*atom].relation];
            relation.running.is_some() && !relation.live
        };
        let searched = left.pop_if(is_searched).zip(rule.comparisons.last());
        first.into_iter().for_each(|atom| planner.scan(atom));
        planner.filter();
        while let Some(at) = (0..left.len()).min_by_key(|&at| planner.cost(&rule.atoms[left[at]])) {
            planner.scan(left.remove(at));
            planner.filter();
        }
        if let Some((atom, comparison)) = searched {
            let probe = planner.join.probe(planner.skeleton, &rule.atoms[atom], &mut planner.bound);
            planner.join.steps.push(Step::Search { atom, probe, comparison });
        }
        planner.join
    }

    /// For use once the join has bound every structural variable. A measured one matches anything.
    pub fn probe_after(&mut self, skeleton: &mut Skeleton, atom: &Atom) -> Probe {
        let mut bound: Vec<bool> = self.rule.variables.iter().map(|variable| !variable.measured).collect();
        self.probe(skeleton, atom, &mut bound)
    }

    fn probe(&mut self, skeleton: &mut Skeleton, atom: &Atom, bound: &mut [bool]) -> Probe {
        let known_before = bound.to_vec();
        let (mut columns, mut key, mut patterns) = (Vec::new(), Vec::new(), Vec::new());
        for (column, term) in structural(&skeleton.program.relations[atom.relation], &atom.terms).enumerate() {
            let pattern = match term {
                Term::Any => Pattern::Any,
                Term::Variable(variable) if self.rule.variables[*variable].measured => Pattern::Any,
                Term::Variable(variable) if bound[*variable] => Pattern::Equal(*variable as Register),
                Term::Variable(variable) => {
                    bound[*variable] = true;
                    Pattern::Bind(*variable as Register)
                }
                Term::Literal(value) => {
                    self.registers.push(skeleton.texts.word(value));
                    Pattern::Equal(self.registers.len() as Register - 1)
                }
            };
            if let Pattern::Equal(register) = pattern
                && known_before.get(register as usize) != Some(&false)
            {
                columns.push(column);
                key.push(register);
            }
            patterns.push(pattern);
        }
        Probe { relation: atom.relation, index: skeleton.tables[atom.relation].index_on(columns), key, patterns }
    }
}

/// Whether the skeleton keeps this negated atom.
pub fn is_structural_negation(program: &Program, rule: &Rule, atom: &Atom) -> bool {
    !is_live(program, atom) && atom.terms.iter().all(|term| measured_variable(rule, term).is_none())
}

impl Planner<'_, '_> {
    /// Lookups by key first, then atoms joined to what is known, then the rest; among equals, the smallest.
    fn cost(&self, atom: &Atom) -> (bool, bool, usize) {
        let relation = &self.skeleton.program.relations[atom.relation];
        let terms: Vec<&Term> = structural(relation, &atom.terms).collect();
        let key_len = if matches!(relation.kind, Kind::Table | Kind::Fact) { relation.key_len } else { terms.len() };
        let known = |term: &&Term| variable_of(term).is_none_or(|variable| self.bound[variable]);
        let joined = terms.iter().filter_map(|term| variable_of(term)).any(|variable| self.bound[variable]);
        (!terms[..key_len].iter().all(known), !joined, self.skeleton.tables[atom.relation].len())
    }

    fn scan(&mut self, atom: usize) {
        let rule = self.join.rule;
        let probe = self.join.probe(self.skeleton, &rule.atoms[atom], &mut self.bound);
        self.join.steps.push(Step::Scan { atom, probe });
    }

    /// Measured variables are never bound, so whatever has one is left for run time.
    fn filter(&mut self) {
        let Planner { skeleton, join, bound, assignments, comparisons, negated } = self;
        assignments.retain(|assignment| {
            let ready = variables(&assignment.value).all(|variable| bound[variable]);
            if ready {
                bound[assignment.variable] = true;
                join.steps.push(Step::Assign(assignment));
            }
            !ready
        });
        join.steps
            .extend(comparisons.extract_if(.., |it| compared(it).all(|variable| bound[variable])).map(Step::Test));
        for atom in negated.extract_if(.., |atom| atom.terms.iter().filter_map(variable_of).all(|it| bound[it])) {
            let probe = join.probe_after(skeleton, atom);
            join.steps.push(Step::Absent(probe));
        }
    }
}
