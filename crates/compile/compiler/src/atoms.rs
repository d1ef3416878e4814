//! Describes each timer's atom, so that its gateway can tell whether a change could have made that false.
//!
//! A cell's digest covers its derivations, with their rules and constants, and the digests of the cells that they read. So it
//! changes with a rule, or with a bus that joins a feeder's peak. It does not change with a fact or a rule that the cell could
//! not depend on, with the order of anything, or with where anything is computed.
//!
//! Lowering `Top` in `V > Top` can only add rows. If no negation or aggregate lies between that rule and the atom, it can only
//! make the atom true. Such a *threshold* is left out of the digest and listed beside it, provided that the atom has one value for it.

use std::collections::BTreeMap;

use poletop_language::{Compare, Kind};
use poletop_plan::{CellId, Derivation, FAULT, Fold, Formula, Mode, Pattern, Register, Template, TimedAtom, Word};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::ground::Ground;
use crate::scope::Scope;
use crate::slices::hash;
use crate::syntax::measured;

/// Of each cell of one scope that a timer could depend on.
pub struct Digests<'a> {
    ground: &'a Ground<'a>,
    /// These leave nothing out.
    exact: FxHashMap<CellId, u64>,
    loose: FxHashMap<CellId, (u64, Thresholds)>,
}

/// By a digest of the rule and the comparison. `None` where derivations differ in it.
type Thresholds = BTreeMap<u64, Option<Word>>;

/// A text's word is its rank among all texts, which any other text can change.
#[derive(Serialize)]
enum Value<'a> {
    Word(Word),
    Text(&'a str),
}

impl<'a> Digests<'a> {
    pub fn new(ground: &'a Ground<'a>, scope: &Scope) -> Digests<'a> {
        let mut digests = Digests { ground, exact: FxHashMap::default(), loose: FxHashMap::default() };
        let constants = (0..scope.constants.len()).map(|at| at..at + 1);
        for component in constants.chain(scope.components()) {
            let cells = scope.cells[component].iter().map(|cell| cell.id);
            digests.add(&Vec::from_iter(cells.filter(|&cell| ground.is_timed(cell))));
        }
        digests
    }

    /// For the cell of a timer's commands. Its rule for `rate` reads the atom alone, and the other has a negation.
    pub fn timed_by(&self, commands: CellId) -> TimedAtom {
        let ground = self.ground;
        let is_a_rate = |it: &&Derivation| ground.skeleton.program.rules[it.template as usize].negated.is_empty();
        let is_empty = |&cell: &CellId| ground.constants[cell as usize].as_ref().is_some_and(|it| it.count == 0);
        let rate = ground.derivations[commands as usize].iter().find(is_a_rate);
        let Some(rate) = rate.filter(|rate| !rate.cells.iter().any(is_empty)) else { return TimedAtom::NEVER };
        let Some((digest, thresholds)) = rate.cells.first().and_then(|atom| self.loose.get(atom)) else {
            return TimedAtom { digest: self.exact[&commands], thresholds: Vec::new() };
        };
        TimedAtom { digest: *digest, thresholds: thresholds.values().flatten().copied().collect() }
    }

    /// One cell, or those of a cycle. Among themselves they go by their names, and each depends on all.
    fn add(&mut self, cells: &[CellId]) {
        let ground = self.ground;
        let name = |cell: CellId| match ground.constants[cell as usize] {
            Some(_) => 0,
            None => hash(&(&ground.relation(cell).name, ground.show_key(cell))),
        };
        let named = Vec::from_iter(cells.iter().map(|&cell| (cell, name(cell))));
        self.exact.extend(named.iter().copied());
        self.loose.extend(named.iter().map(|&(cell, name)| (cell, (name, Thresholds::new()))));

        let exact = sum(named.iter().map(|&(cell, name)| hash(&(name, self.content(cell, None)))));
        let mut loose = (exact, Thresholds::new());
        if cells.iter().all(|&cell| ground.family(cell).folds.iter().all(|fold| *fold == Fold::Group)) {
            let mut thresholds = Thresholds::new();
            let digest =
                sum(named.iter().map(|&(cell, name)| hash(&(name, self.content(cell, Some(&mut thresholds))))));
            if thresholds.values().all(Option::is_some) {
                loose = (digest, thresholds);
            }
        }
        self.exact.extend(named.iter().map(|&(cell, name)| (cell, hash(&(name, exact)))));
        self.loose.extend(named.iter().map(|&(cell, name)| (cell, (hash(&(name, loose.0)), loose.1.clone()))));
    }

    /// Given a place for them, it leaves the thresholds out.
    fn content(&self, cell: CellId, mut thresholds: Option<&mut Thresholds>) -> u64 {
        let (ground, family, relation) = (self.ground, self.ground.family(cell), self.ground.relation(cell));
        if let Some(constant) = &ground.constants[cell as usize] {
            let values = self.values(&constant.words, family.text_columns.iter().cycle());
            return hash(&(constant.marked, constant.count, values));
        }
        let columns = Vec::from_iter(measured(relation, &relation.columns).map(|column| &column.name));
        let reading = relation.kind.is_input().then_some((columns, relation.kind == Kind::Input { optional: true }));
        let derivations = ground.derivations[cell as usize].iter();
        let derivations = sum(derivations.map(|it| self.derivation(it, thresholds.as_deref_mut())));
        hash(&(reading, &family.folds, &family.ranges, derivations))
    }

    fn derivation(&self, derivation: &Derivation, thresholds: Option<&mut Thresholds>) -> u64 {
        let residual = &self.ground.residuals[derivation.template as usize];
        let mut template = Template::clone(&residual.template);
        let mut constants = self.values(&derivation.constants, residual.constants.iter().map(|(_, is_text)| is_text));
        let cells: Vec<u64> = match thresholds.filter(|_| template.mode == Mode::Plain) {
            None => derivation.cells.iter().map(|cell| self.exact[cell]).collect(),
            Some(thresholds) => {
                let own = take_thresholds(&mut template, &mut constants);
                let reads = Vec::from_iter(derivation.cells.iter().map(|&cell| &self.ground.relation(cell).name));
                let own = own.into_iter().enumerate().map(|(at, value)| (hash(&(&reads, &template, at)), Some(value)));
                for (place, value) in own.chain(derivation.cells.iter().flat_map(|cell| self.loose[cell].1.clone())) {
                    let known = thresholds.entry(place).or_insert(value);
                    *known = known.filter(|_| *known == value);
                }
                derivation.cells.iter().map(|cell| self.loose[cell].0).collect()
            }
        };
        let negated = derivation.negated.iter().map(|it| {
            let key = self.values(&it.key, residual.text_keys[it.negation as usize].iter());
            hash(&(it.negation, self.exact[&it.cell], key))
        });
        hash(&(template, constants, cells, sum(negated)))
    }

    fn values<'t>(&self, words: &[Word], are_texts: impl Iterator<Item = &'t bool>) -> Vec<Value<'a>> {
        let value = |(&word, &is_text): (&Word, &bool)| match is_text && word != FAULT {
            true => Value::Text(self.ground.skeleton.texts.text(word)),
            false => Value::Word(word),
        };
        words.iter().zip(are_texts).map(value).collect()
    }
}

fn sum(digests: impl Iterator<Item = u64>) -> u64 {
    digests.fold(0, u64::wrapping_add)
}

/// Puts 0 in place of each number that is one side of an inequality and is used for nothing else. Gives those numbers, each with the
/// sign with which a lower one passes more.
fn take_thresholds(template: &mut Template, constants: &mut [Value]) -> Vec<Word> {
    let (used, first_constant, mut thresholds) = (registers_read(template), template.variables, Vec::new());
    for (left, test, right) in &mut template.tests {
        let sign = match test {
            Compare::Gt | Compare::Ge => 1,
            Compare::Lt | Compare::Le => -1,
            Compare::Eq | Compare::Ne => continue,
        };
        for (side, sign) in [(right, sign), (left, -sign)] {
            let word = match side {
                Formula::Literal(word) => word,
                Formula::Register(register) if used.iter().filter(|it| *it == register).count() == 1 => {
                    match register.checked_sub(first_constant).map(|at| &mut constants[at as usize]) {
                        Some(Value::Word(word)) if *word != FAULT => word,
                        _ => continue,
                    }
                }
                _ => continue,
            };
            thresholds.push(sign * std::mem::take(word));
        }
    }
    thresholds
}

/// Each as often as it is read.
fn registers_read(template: &Template) -> Vec<Register> {
    let compared =
        template.atoms.iter().flatten().filter_map(|it| if let Pattern::Equal(it) = it { Some(it) } else { None });
    let negated = template.negations.iter().flat_map(|it| it.key.iter().chain(it.columns.iter().flatten()));
    let mut registers = Vec::from_iter(compared.chain(negated).copied());
    let tested = template.tests.iter().flat_map(|(left, _, right)| [left, right]);
    let mut formulas =
        Vec::from_iter(tested.chain(template.assignments.iter().map(|(_, it)| it)).chain(&template.head));
    while let Some(formula) = formulas.pop() {
        match formula {
            Formula::Register(register) => registers.push(*register),
            Formula::Literal(_) => {}
            Formula::Unary(_, operand) => formulas.push(operand),
            Formula::Binary(_, left, right) => formulas.extend([&**left, &**right]),
        }
    }
    registers
}
