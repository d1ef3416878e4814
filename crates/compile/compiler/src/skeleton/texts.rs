//! Every value as one word. A text is its rank among all texts, so words compare as their values do.

use std::sync::Arc;

use poletop_language::{Expr, HeadTerm, Model, Number, Program, Rule, Term, Type, Value};
use poletop_plan::Word;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

pub struct Texts<'a> {
    sorted: Vec<&'a Arc<str>>,
    ranks: FxHashMap<&'a str, Word>,
}

impl<'a> Texts<'a> {
    /// No rule can make a text, so these are all there will be.
    pub fn new(program: &'a Program, model: &'a Model) -> Self {
        let values = model.rows.iter().flatten().flatten().chain(program.rules.iter().flat_map(literals));
        let mut ranks = FxHashMap::default();
        let mut sorted = Vec::new();
        for value in values {
            if let Value::Text(text) = value
                && ranks.insert(&**text, 0).is_none()
            {
                sorted.push(text);
            }
        }
        sorted.par_sort_unstable();
        ranks.extend(sorted.iter().map(|&text| &**text).zip(0..));
        Texts { sorted, ranks }
    }

    pub fn word(&self, value: &Value) -> Word {
        match value {
            Value::Number(number) => number.millionths(),
            Value::Text(text) => self.ranks[&**text],
        }
    }

    pub fn text(&self, word: Word) -> &'a Arc<str> {
        self.sorted[word as usize]
    }

    pub fn show(&self, word: Word, ty: Type) -> Arc<str> {
        match ty {
            Type::Number => number(word).to_string().into(),
            Type::Text | Type::Id(_) => self.text(word).clone(),
        }
    }
}

pub fn number(word: Word) -> Number {
    Number::try_from(word).expect("a stored number is in range")
}

fn literals(rule: &Rule) -> Vec<&Value> {
    let mut found = Vec::new();
    for term in rule.reads().flat_map(|atom| &atom.terms) {
        if let Term::Literal(value) = term {
            found.push(value);
        }
    }
    let head = rule.terms.iter().map(HeadTerm::expr);
    let assigned = rule.assignments.iter().map(|assignment| &assignment.value);
    let compared = rule.comparisons.iter().flat_map(|comparison| [&comparison.left, &comparison.right]);
    for leaf in head.chain(assigned).chain(compared).flat_map(crate::syntax::leaves) {
        if let Expr::Literal(value) = leaf {
            found.push(value);
        }
    }
    found
}
