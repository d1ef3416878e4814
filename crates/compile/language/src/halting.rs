//! A program that cannot run with the facts in force is halted, so that its fault blocks no fact that is needed.
//!
//! Each rule that would fault *overlooks* the change that broke it: it goes on reading the rows that it last ran with, and so gives
//! what it gave. Its other rules see every fact. Since that could leave anything too loose, it claims no more than its fail-safes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Assignment, Atom, Column, Compare, Comparison, Expr, HeadTerm, Home, Kind, Model, Number, Program,
    Relation,
};
use crate::{RelationId, Role, Row, Rule, RuleId, Span, Stratum, Term, Type, Value, Variable};

/// The keepers end a halted program's text with this and its [`Halt`], so every tool that is given the text runs it alike.
const HALTED: &str = "\n// The keepers have halted this program, which cannot run with the facts in force.\n// ";
/// Each culprit needs its own copy of the views behind it, and each change two rules.
const MOST_CULPRITS: usize = 16;
const MOST_CHANGES: usize = 1_000;

/// What the rules of a halted program overlook.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Halt(Vec<Overlooked>);

/// What overlooks a change, from the least to the most. Each number is where a rule starts in the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Culprit {
    /// Only the sums, counts and averages that the rule reads. So it still sees a tag on its own device.
    Totals(usize),
    Rule(usize),
    /// All the rules that give one total or one fail-safe with it.
    Kin(usize),
    All,
}

impl Culprit {
    pub fn start(self) -> Option<usize> {
        match self {
            Culprit::Totals(start) | Culprit::Rule(start) | Culprit::Kin(start) => Some(start),
            Culprit::All => None,
        }
    }
}

/// While the fact has the `new` row, or no row with that key, the culprit reads the `old` in its place.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Overlooked {
    culprit: Culprit,
    fact: String,
    old: Option<Vec<String>>,
    new: Option<Vec<String>>,
}

impl Halt {
    /// The text as it was written, and the halt if it has one.
    pub fn split(text: &str) -> (&str, Option<Halt>) {
        let parse = |(written, rest)| Some((written, Some(serde_json::from_str(rest).ok().filter(Halt::fits)?)));
        text.rsplit_once(HALTED).and_then(parse).unwrap_or((text, None))
    }

    /// `None` if it overlooks too much.
    pub fn after(&self, written: &str) -> Option<String> {
        Some(format!("{written}{HALTED}{}\n", serde_json::to_string(self).ok().filter(|_| self.fits())?))
    }

    fn fits(&self) -> bool {
        self.0.len() <= MOST_CHANGES && self.culprits().len() <= MOST_CULPRITS
    }

    pub fn culprits(&self) -> BTreeSet<Culprit> {
        self.0.iter().map(|it| it.culprit).collect()
    }

    /// The first cell of each row of this fact that is overlooked.
    pub fn first_cells<'a>(&'a self, fact: &'a str) -> impl Iterator<Item = Option<&'a str>> {
        let rows = self.0.iter().filter(move |it| it.fact == fact).filter_map(|it| it.new.as_ref().or(it.old.as_ref()));
        rows.map(|row| row.first().map(String::as_str))
    }

    /// Has the culprit overlook all that differs between the facts of these models.
    pub fn overlook(&mut self, program: &Program, culprit: Culprit, models: [&Model; 2]) {
        for (id, fact) in program.relations.iter().enumerate().filter(|(_, it)| it.kind == Kind::Fact) {
            let [old, new] =
                models.map(|it| BTreeMap::from_iter(it.rows[id].iter().map(|row| (&row[..fact.key_len], row))));
            let changed = old.keys().chain(new.keys()).filter(|&key| old.get(key) != new.get(key));
            for key in BTreeSet::from_iter(changed).into_iter().take(MOST_CHANGES + 1) {
                let [old, new] = [&old, &new].map(|rows| rows.get(key).map(|row| row.iter().map(spelt).collect()));
                let mut change = Overlooked { culprit, fact: fact.name.clone(), old, new };
                let key = change.key(fact).to_vec();
                let leads_to = |it: &Overlooked, row: &Option<Vec<String>>| {
                    it.culprit == culprit && it.fact == fact.name && it.new == *row && it.key(fact) == key
                };
                if let Some(earlier) = self.0.iter().find(|it| leads_to(it, &change.old)) {
                    change.old = earlier.old.clone();
                }
                self.0.retain(|it| !leads_to(it, &change.new));
                self.0.push(change);
            }
        }
    }
}

impl Overlooked {
    fn key(&self, fact: &Relation) -> &[String] {
        self.old.as_ref().or(self.new.as_ref()).and_then(|row| row.get(..fact.key_len)).unwrap_or_default()
    }

    /// The old and the new. `None` if they are no rows of the fact, as when someone has edited the text.
    fn rows(&self, fact: &Relation) -> Option<[Option<Row>; 2]> {
        let value = |(cell, column): (&String, &Column)| match column.ty {
            Type::Number => cell.parse().ok().map(Value::Number),
            Type::Text | Type::Id(_) => Some(Value::Text(cell.as_str().into())),
        };
        let row = |cells: &Option<Vec<String>>| match cells {
            Some(cells) if cells.len() != fact.columns.len() => None,
            Some(cells) => cells.iter().zip(&fact.columns).map(value).collect::<Option<Row>>().map(Some),
            None => Some(None),
        };
        Some([row(&self.old)?, row(&self.new)?])
    }
}

fn variable(name: &str, column: &Column) -> Variable {
    Variable { name: name.to_owned(), ty: column.ty, measured: false }
}

fn spelt(value: &Value) -> String {
    match value {
        Value::Number(number) => number.to_string(),
        Value::Text(text) => text.to_string(),
    }
}

impl Program {
    pub fn is_halted(&self) -> bool {
        Halt::split(&self.source.text).1.is_some()
    }

    /// What could overlook a change for the sake of the rule in whose text this is, from the least to the most.
    pub fn culprits_at(&self, span: Span) -> Vec<Culprit> {
        let rule = self.rules.iter().map(|rule| rule.span).find(|it| it.range().contains(&span.start));
        let some = rule.into_iter().flat_map(|Span { start, .. }| {
            let own = self.rules_of(Culprit::Rule(start));
            let totals = (!self.totals_behind(&own).is_empty()).then_some(Culprit::Totals(start));
            let kin = Some(Culprit::Kin(start)).filter(|&it| self.rules_of(it) != own);
            totals.into_iter().chain([Culprit::Rule(start)]).chain(kin)
        });
        some.chain([Culprit::All]).collect()
    }

    pub(crate) fn halt(&mut self, halt: &Halt) {
        self.overlook(halt);
        let Program { relations, rules, strata, .. } = self;
        let mut ceilings = Vec::new();
        for rule in rules.iter_mut().filter(|rule| relations[rule.head].role == Role::Plain) {
            match (relations[rule.head].kind, rule.failsafe) {
                // Its other rules go on, since they can then only tighten.
                (Kind::Output { take: Some(_) }, true) => ceilings.push(Rule { failsafe: false, ..rule.clone() }),
                (Kind::Output { take: None }, false) => {
                    let [left, right] = [(); 2].map(|()| Expr::number(Number::ZERO));
                    rule.comparisons.push(Comparison { left, op: Compare::Lt, right, span: rule.span });
                }
                _ => {}
            }
        }
        for rule in ceilings {
            let stratum = strata.iter_mut().find(|it| it.relations.contains(&rule.head));
            stratum.expect("an output has a stratum").rules.push(rules.len());
            rules.push(rule);
        }
    }

    /// The part of a halt that lets it run. Culprits that others read come first, so that those copy them as they have become.
    pub fn overlook(&mut self, halt: &Halt) {
        let own_relations = self.relations.len();
        let mut all = Vec::from_iter(halt.culprits().into_iter().map(|it| (it, self.rules_of(it))));
        let has_a_head_in = |stratum: &Stratum, &rule: &RuleId| stratum.relations.contains(&self.rules[rule].head);
        all.sort_by_key(|(culprit, rules)| {
            (
                *culprit == Culprit::All,
                self.strata.iter().position(|it| rules.iter().any(|rule| has_a_head_in(it, rule))),
            )
        });
        for (culprit, rules) in all {
            let mut rules = if culprit == Culprit::All { self.rules_of(culprit) } else { rules };
            let mut copies = BTreeMap::new();
            for fact in 0..own_relations {
                let relation = &self.relations[fact];
                let is_of_it = |it: &&Overlooked| it.culprit == culprit && it.fact == relation.name;
                let changes = Vec::from_iter(halt.0.iter().filter(is_of_it).filter_map(|it| it.rows(relation)));
                if relation.kind == Kind::Fact && !changes.is_empty() {
                    copies.insert(fact, self.add_view_without(fact, changes));
                }
            }
            if matches!(culprit, Culprit::Totals(_)) {
                let totals = self.totals_behind(&rules);
                let copied =
                    self.copy_views(&self.relations_behind(totals.clone()), &rules, own_relations, &mut copies);
                self.have_read(&copied.collect(), &copies);
                copies.retain(|view, _| totals.contains(view));
            }
            rules.extend(self.copy_views(&self.views_behind(&rules), &rules, own_relations, &mut copies));
            self.have_read(&rules, &copies);
        }
    }

    fn have_read(&mut self, rules: &BTreeSet<RuleId>, copies: &BTreeMap<RelationId, RelationId>) {
        let outlines = self.strata.iter_mut().filter(|it| it.rules.iter().any(|rule| rules.contains(rule)));
        let chosen = self.rules.iter_mut().enumerate().filter(|(id, _)| rules.contains(id)).map(|(_, rule)| rule);
        for rule in chosen.chain(outlines.flat_map(|it| &mut it.outline)) {
            for atom in rule.atoms.iter_mut().chain(&mut rule.negated) {
                atom.relation = *copies.get(&atom.relation).unwrap_or(&atom.relation);
            }
        }
    }

    fn views_behind(&self, rules: &BTreeSet<RuleId>) -> BTreeSet<RelationId> {
        self.relations_behind(rules.iter().flat_map(|&id| self.rules[id].reads()).map(|it| it.relation))
    }

    fn totals_behind(&self, rules: &BTreeSet<RuleId>) -> BTreeSet<RelationId> {
        let adds_up =
            |it: &HeadTerm| matches!(it.aggregate(), Some(Aggregate::Sum | Aggregate::Count | Aggregate::Avg));
        let totals =
            self.rules.iter().enumerate().filter(|(id, it)| !rules.contains(id) && it.terms.iter().any(adds_up));
        &BTreeSet::from_iter(totals.map(|(_, it)| it.head)) & &self.views_behind(rules)
    }

    /// The rules of one recursion go together. Overrides follow the topology, so it overlooks nothing.
    fn rules_of(&self, culprit: Culprit) -> BTreeSet<RuleId> {
        let whole = self.rules.iter().map(|rule| rule.span).find(|it| Some(it.start) == culprit.start());
        let is_within = |it: &&Rule| !it.is_unfolded && whole.is_some_and(|all| all.range().contains(&it.span.start));
        let (mut failsafes, mut views, with_kin) =
            (BTreeSet::new(), BTreeSet::new(), matches!(culprit, Culprit::Kin(_)));
        for rule in self.rules.iter().filter(is_within) {
            failsafes.extend((with_kin && rule.failsafe).then_some(rule.head));
            let stratum = self.strata.iter().find(|it| it.relations.contains(&rule.head));
            let together = stratum.filter(|it| it.recursive || with_kin && rule.aggregates());
            views.extend(together.into_iter().flat_map(|it| &it.relations).copied());
        }
        let of_the_topology = self.relations_behind(self.topology);
        let is_one = |rule: &Rule| {
            let goes_with_it = if rule.failsafe { &failsafes } else { &views }.contains(&rule.head);
            (culprit == Culprit::All || is_within(&rule) || goes_with_it) && !of_the_topology.contains(&rule.head)
        };
        (0..self.rules.len()).filter(|&id| is_one(&self.rules[id])).collect()
    }

    fn add_copy_of(&mut self, relation: RelationId) -> RelationId {
        let (original, id) = (self.relations[relation].clone(), self.relations.len());
        let name = format!("{}.as_it_was_{id}", original.name);
        self.relations.push(Relation { name, known_as: None, kind: Kind::View, role: Role::Plain, ..original });
        id
    }

    /// The fact's rows as they would be without these changes.
    fn add_view_without(&mut self, fact: RelationId, changes: Vec<[Option<Row>; 2]>) -> RelationId {
        let Relation { columns, key_len, span, .. } = self.relations[fact].clone();
        let [view, hidden] = [(); 2].map(|()| self.add_copy_of(fact));
        for id in [view, hidden] {
            (self.relations[id].home, self.relations[id].key_len) = (Home::Free, columns.len());
        }
        let whole = |relation| Atom { relation, terms: (0..columns.len()).map(Term::Variable).collect(), span };
        let mut rules = Vec::new();
        for [old, new] in &changes {
            rules.extend(new.iter().map(|new| Rule { head: hidden, ..self.rule_for(fact, new) }));
            let Some(old) = old else { continue };
            let mut rule = new.as_ref().map_or_else(|| self.rule_for_no(fact, old), |new| self.rule_for(fact, new));
            rule.terms.truncate(key_len);
            rule.terms.extend(old[key_len..].iter().map(|value| HeadTerm::Expr(Expr::Literal(value.clone()))));
            rules.push(Rule { head: view, ..rule });
        }
        let hides_any = rules.iter().any(|it| it.head == hidden);
        let negated = Vec::from_iter(hides_any.then(|| whole(hidden)));
        rules.push(Rule { head: view, negated, ..self.rule_for(fact, &[]) });
        self.relations.truncate(hidden + usize::from(hides_any));
        self.rules.extend(rules);
        for head in view..self.relations.len() {
            let rules = (0..self.rules.len()).filter(|&id| self.rules[id].head == head).collect();
            let (relations, outline) = (vec![head], Vec::new());
            self.strata.insert(0, Stratum { relations, rules, recursive: false, sweep: false, outline });
        }
        view
    }

    /// Gives the fact's rows that begin with these cells. It has a variable for each column, since a planner cannot divide the grid
    /// of a rule with a literal id in its head.
    fn rule_for(&self, fact: RelationId, cells: &[Value]) -> Rule {
        let Relation { columns, span, name, .. } = &self.relations[fact];
        let is = |(place, cell): (usize, &Value)| Comparison {
            left: Expr::Variable(place),
            op: Compare::Eq,
            right: Expr::Literal(cell.clone()),
            span: *span,
        };
        Rule {
            head: fact,
            failsafe: false,
            terms: (0..columns.len()).map(|it| HeadTerm::Expr(Expr::Variable(it))).collect(),
            atoms: vec![Atom { relation: fact, terms: (0..columns.len()).map(Term::Variable).collect(), span: *span }],
            negated: Vec::new(),
            assignments: Vec::new(),
            comparisons: cells.iter().enumerate().map(is).collect(),
            variables: columns.iter().map(|it| variable(&it.name.to_uppercase(), it)).collect(),
            span: *span,
            implied: Some(format!("`{name}`, as it was before the change that halted this program")),
            is_unfolded: false,
        }
    }

    /// Gives this row's key if the fact has no row with it.
    fn rule_for_no(&self, fact: RelationId, row: &[Value]) -> Rule {
        let (Relation { columns, key_len, span, .. }, mut rule) = (&self.relations[fact], self.rule_for(fact, row));
        let (mut absent, tests) = (rule.atoms.remove(0), std::mem::take(&mut rule.comparisons));
        absent.terms[*key_len..].fill(Term::Any);
        rule.negated.push(absent);
        for (place, test) in tests.into_iter().enumerate() {
            match columns[place].ty {
                Type::Id(table) if place < *key_len => {
                    let first = rule.variables.len();
                    rule.variables.extend(self.relations[table].columns[1..].iter().map(|it| variable("_", it)));
                    let terms = [place].into_iter().chain(first..rule.variables.len()).map(Term::Variable).collect();
                    rule.atoms.push(Atom { relation: table, terms, span: *span });
                    rule.comparisons.push(test);
                }
                _ => rule.assignments.push(Assignment { variable: place, value: test.right, span: *span }),
            }
        }
        rule
    }

    /// Adds to the `copies` each of the program's own views, of those `behind` some readers, that reads any which has one. Gives the new rules.
    fn copy_views(
        &mut self,
        behind: &BTreeSet<RelationId>,
        readers: &BTreeSet<RuleId>,
        own_relations: usize,
        copies: &mut BTreeMap<RelationId, RelationId>,
    ) -> std::ops::Range<RuleId> {
        let first = self.rules.len();
        for stratum in std::mem::take(&mut self.strata) {
            let reads_a_copy = |&id: &RuleId| self.rules[id].reads().any(|it| copies.contains_key(&it.relation));
            let (head, is_changed) = (stratum.relations[0], stratum.rules.iter().any(reads_a_copy));
            let is_a_view = head < own_relations && self.relations[head].kind == Kind::View && behind.contains(&head);
            let has_no_copy = !stratum.relations.iter().any(|it| copies.contains_key(it));
            if is_changed && is_a_view && has_no_copy && !stratum.rules.iter().all(|rule| readers.contains(rule)) {
                let mut copy = stratum.clone();
                for view in &mut copy.relations {
                    *view = *copies.entry(*view).or_insert(self.add_copy_of(*view));
                }
                copy.outline.iter_mut().for_each(|rule| rule.head = copies[&rule.head]);
                for id in &mut copy.rules {
                    let rule = self.rules[std::mem::replace(id, self.rules.len())].clone();
                    self.rules.push(Rule { head: copies[&rule.head], ..rule });
                }
                self.strata.push(copy);
            }
            self.strata.push(stratum);
        }
        first..self.rules.len()
    }
}
