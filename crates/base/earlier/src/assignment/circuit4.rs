//! A gateway's circuit in format 4, read only so far as to find its end and count its constants.
//!
//! A list of operators, folds or comparisons is read as a list of the numbers of their variants.

use serde::Deserialize;

type Ranges = Vec<Option<(i64, i64)>>;
/// A cell, its width, its most rows, its unread columns, its lane and two flags.
type Field = (u32, u32, u32, u64, u8, bool, bool);
type Formula = Vec<Token>;
/// The negation, its cell and its key.
type Negated = (u32, u32, Vec<i64>);
/// The template, its cells, its constants and its negations.
type Derivation = (u32, Vec<u32>, Vec<i64>, Vec<Negated>);
/// The merge, whether it is whole, its cycle, its shares and its derivations.
type Step = (u32, bool, u32, Vec<u32>, Vec<Derivation>);

#[derive(Deserialize)]
pub struct Circuit {
    _optional: Vec<bool>,
    _reading_ranges: Vec<Ranges>,
    /// Each with whether it is marked, its count of rows, and its words.
    constants: Vec<(bool, u32, Vec<i64>)>,
    _children: Vec<NoChild>,
    up: Vec<Step>,
    _to_parent: Vec<Field>,
    _from_parent: Vec<Field>,
    down: Vec<Step>,
    _setpoints: Vec<u32>,
    _views: Vec<(String, Vec<String>, u32, bool)>,
    _templates: Vec<Template>,
    _merges: Vec<Vec<u32>>,
    _merge_ranges: Vec<Ranges>,
    _timer_tests: Vec<(u32, u32, u32, i64)>,
}

#[derive(Deserialize)]
enum NoChild {}

#[derive(Deserialize)]
struct Template {
    _variables: u32,
    _atoms: Vec<Vec<Pattern>>,
    _assignments: Vec<(u32, Formula)>,
    _tests: Vec<(Formula, u32, Formula)>,
    _negations: Vec<(Vec<u32>, Vec<Option<u32>>)>,
    _head: Vec<Formula>,
    _ordered: Vec<bool>,
    _mode: Mode,
}

#[derive(Deserialize)]
enum Pattern {
    Any,
    Bind { _register: u32 },
    Equal { _register: u32 },
}

#[derive(Deserialize)]
enum Token {
    Register { _register: u32 },
    Literal { _word: i64 },
    Unary { _operator: u32 },
    Binary { _operator: u32 },
}

#[derive(Deserialize)]
enum Mode {
    Plain,
    Collect { _structural_key: Option<Formula> },
    LookUp { _test: u32, _threshold: Formula, _is_structural: bool, _sources: Vec<Source> },
}

#[derive(Deserialize)]
enum Source {
    Own,
    Total { _fold: u32 },
    Repeated { _fold: u32 },
}

impl Circuit {
    pub fn count_constants(&self) -> usize {
        let derivations = self.up.iter().chain(&self.down).flat_map(|(.., derivations)| derivations);
        let of_rules =
            derivations.map(|(_, _, own, negated)| own.len() + negated.iter().map(|it| it.2.len()).sum::<usize>());
        self.constants.iter().map(|(.., words)| words.len()).chain(of_rules).sum()
    }
}
