//! From a syntax tree to a checked [`Program`], one pass to a file.
//!
//! A rule with an error in it is left out of the later passes. Those only find more wrong as they see more rules, so
//! what they say of the others is still true.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::files::File;
use crate::syntax::tree::{self, Tree};
use crate::unfolding::Found;
use crate::{Diagnostic, Diagnostics, Kind, Program, RelationId, Source, Span, Type, syntax};

mod aliases;
mod declarations;
mod disagreement;
mod expressions;
mod fragile;
mod heading;
mod heads;
mod holds;
mod homes;
mod lints;
mod measured;
mod merged_latches;
mod missing_timers;
mod ranges;
mod rules;
mod silence;
mod states;
mod stops;
mod strata;
mod sweeps;
mod time;
mod timers;
mod topology;
mod types;
mod uses;

struct Checker<'a> {
    tree: &'a Tree<'a>,
    program: Program,
    files: Vec<File<'a>>,
    /// The declared relations, which all files share.
    names: FxHashMap<&'a str, RelationId>,
    /// The views that are not declared, by file.
    private: FxHashMap<(usize, &'a str), RelationId>,
    timers: Vec<timers::Timer>,
    /// All that declared columns are typed by.
    type_names: FxHashSet<&'a str>,
    /// For each relation, its declaration if it has one.
    declarations: Vec<Option<&'a tree::Declaration<'a>>>,
    /// For each column of each relation, the type that it was properly declared with.
    declared_types: Vec<Vec<Option<Type>>>,
    /// For each of the program's rules, how it was written. The rules that `for` implies come after these.
    written: Vec<&'a tree::Rule<'a>>,
    errors: Diagnostics,
}

pub fn check(source: &Arc<Source>) -> Result<Program, Diagnostics> {
    let mut errors = Diagnostics::default();
    let files = source.files();
    let tree = syntax::parse(source, &files, &mut errors);
    let columns = tree.declarations.iter().flat_map(|declaration| &declaration.columns);
    let mut checker = Checker {
        tree: &tree,
        program: Program::empty(source.clone()),
        files,
        names: FxHashMap::default(),
        private: FxHashMap::default(),
        timers: Vec::new(),
        type_names: columns.map(|column| column.ty.unwrap_or(column.name).text).collect(),
        declarations: Vec::new(),
        declared_types: Vec::new(),
        written: Vec::new(),
        errors,
    };
    checker.check_heading();
    checker.check_uses();
    checker.declare();
    checker.declare_aliases();
    checker.check_stops();
    checker.check_times();
    checker.check_homes();
    checker.declare_commands();
    checker.check_heads();
    checker.lower_rules();
    checker.add_timer_rules();
    checker.stratify();
    checker.infer_types();
    checker.type_timers();
    checker.classify_timers();
    checker.find_measured();
    checker.check_sweeps();
    checker.check_topology();
    if checker.errors.is_empty() {
        checker.lint();
        checker.enforce_ranges();
        checker.add_rules_for_missing_timers();
        checker.add_unfolded_bounds();
        checker.add_ways_round_merging_views();
        checker.add_abstentions();
        checker.outline_static_sweeps();
    }
    checker.rename_outputs();
    checker.set_apart();
    let Checker { mut program, errors, .. } = checker;
    program.warnings = program.warnings.in_source_order();
    errors.in_source_order().or_accept(program)
}

impl Checker<'_> {
    /// They change no computed setpoint, and each evaluator bounds fail-safes by them as by any other rule.
    fn add_unfolded_bounds(&mut self) {
        let found = self.program.unfolded_bounds();
        for rule in self.refusing_what_is_given_up(found) {
            self.add_implied(crate::Rule { is_unfolded: true, ..rule }, "as far as it reads no sensor");
        }
    }

    /// A program that is in force already keeps what has been found.
    fn refusing_what_is_given_up<T>(&mut self, Found { all, given_up }: Found<T>) -> Vec<T> {
        for rule in given_up {
            let output = self.name(self.program.rules[rule].head);
            let title = format!("in fail-safe, `{output}` might ignore a fact, a schedule or a state");
            let error = self
                .error(title, self.written[rule].head.span, "there are too many ways through the views that this reads")
                .help(format!("give each such limit a rule of its own for `{output}`, and keep it out of the views that read sensors"));
            if !self.program.hazards.is_full() {
                self.program.hazards.push(error);
            }
        }
        all
    }

    fn error(&self, title: impl Into<String>, span: Span, label: impl Into<String>) -> Diagnostic {
        Diagnostic::error(title).at(&self.program.source, span, label)
    }

    /// Builds the error only while there is room for it, since looking for a suggestion can be slow.
    fn refuse(&mut self, build: impl FnOnce(&Self) -> Diagnostic) {
        if !self.errors.is_full() {
            let error = build(self);
            self.errors.push(error);
        }
    }

    fn warn(&mut self, build: impl FnOnce(&Self) -> Diagnostic) {
        if !self.program.warnings.is_full() {
            let warning = Diagnostic { is_error: false, ..build(self) };
            self.program.warnings.push(warning);
        }
    }

    /// Adds a label on the place that brought a relation into being, unless it is built in.
    fn with_origin(&self, diagnostic: Diagnostic, relation: RelationId, label: impl Into<String>) -> Diagnostic {
        match self.program.relations[relation].span {
            span if span == Span::default() => diagnostic,
            span => diagnostic.at(&self.program.source, span, label),
        }
    }

    fn name(&self, relation: RelationId) -> &str {
        &self.program.relations[relation].name
    }

    fn kind(&self, relation: RelationId) -> Kind {
        self.program.relations[relation].kind
    }

    fn text(&self, span: Span) -> &str {
        &self.program.source.text[span.range()]
    }

    fn is_damaged(&self, name: &str) -> bool {
        self.tree.damaged.contains(name)
    }
}
