//! Random programs, valid by construction.
//!
//! A program grows view by view, each reading those before it, and its outputs read the last. Rules with atoms drawn
//! blindly almost never fire, so each new atom is tied to the body by a walk through the grid's tables.

mod body;
mod commands;
mod expression;
mod inequality;
mod outputs;
mod recursion;
mod second_edition;
mod teams;
mod views;
mod walk;

use std::collections::BTreeMap;
use std::rc::Rc;

use poletop_language::{LIMIT, Role};

use crate::World;
use crate::dice::Dice;
use crate::schema::{Declared, FACTS, INPUTS, Sort, TABLES};

/// Drafts to try before settling for the best of them.
const DRAFTS: usize = 12;

/// Makes a program one that keepers accept after any other. Each output whose fail-safe would ignore a fact gets a `take`.
/// What a stop does goes by an output's name alone, since a random deploy would otherwise loosen it.
pub fn deployable(mut text: String) -> String {
    let Ok(program) = poletop_language::check("random.rules", &text) else { return text };
    let loose = Vec::from_iter(program.loose_restraints().into_iter().map(|(rule, _)| program.rules[rule].head));
    let leased = program.relations.iter().enumerate().filter(|(_, it)| it.has_setpoints() && it.role != Role::Hold);
    let clauses = leased.map(|(id, output)| {
        let take = if loose.contains(&id) { " take min" } else { "" };
        let stop = match &*output.name {
            LIMIT => "",
            "fan" => " stop none",
            "tap" => " stop 1",
            _ => " stop 0",
        };
        (output.span.end, [take, stop].concat())
    });
    for (end, clauses) in BTreeMap::from_iter(clauses).into_iter().rev() {
        text.insert_str(end, &clauses);
    }
    text
}

impl World {
    /// The text of a program that is valid on this grid. Nine in ten are chosen for having mostly computed setpoints
    /// that depend on other sites; the rest are taken as they come.
    pub fn program(&self, seed: u64) -> String {
        self.best_draft(seed, false)
    }

    /// As [`World::program`], but it also aggregates over inequalities, and its outputs have both rules that read what is
    /// near and rules that read a total over the whole grid. It is apart so that a seed of `program` keeps its meaning.
    pub fn mixed_program(&self, seed: u64) -> String {
        self.best_draft(seed, true)
    }

    fn best_draft(&self, seed: u64, is_mixed: bool) -> String {
        let dice = &mut Dice::new("program", seed);
        if dice.percent(10) {
            return Draft::write(self, dice, is_mixed, false);
        }
        let mut best = (0, String::new());
        for _ in 0..DRAFTS {
            let text = Draft::write(self, dice, is_mixed, false);
            // Out of one more than there are, so that a lone setpoint does not pass by luck.
            let survey = self.survey(&text, seed);
            let percent = 100 * survey.remote / (survey.setpoints + 1);
            if percent >= 65 {
                return text;
            }
            best = best.max((percent, text));
        }
        best.1
    }
}

/// What the generator must know of a relation to use it validly.
struct Relation {
    name: String,
    columns: Vec<Column>,
    live: bool,
    /// About how many rows it has, to keep joins from exploding.
    rows: f64,
}

#[derive(Clone, Copy)]
struct Column {
    sort: Sort,
    measured: bool,
}

struct Draft<'a> {
    world: &'a World,
    dice: &'a mut Dice,
    /// In the order they were made.
    relations: Vec<Rc<Relation>>,
    statements: Vec<String>,
    is_mixed: bool,
    /// Whether it may use the language's second edition. If not, that draws no dice, so a seed keeps its program.
    second_edition: bool,
}

impl Draft<'_> {
    fn write(world: &World, dice: &mut Dice, is_mixed: bool, second_edition: bool) -> String {
        Draft::write_with(world, dice, (is_mixed, second_edition), |_| ())
    }

    /// `more` comes after the usual outputs.
    fn write_with(
        world: &World,
        dice: &mut Dice,
        (is_mixed, second_edition): (bool, bool),
        more: fn(&mut Draft),
    ) -> String {
        let mut draft = Draft { world, dice, relations: Vec::new(), statements: Vec::new(), is_mixed, second_edition };
        draft.declarations();
        let states = draft.declare_states();
        for _ in 0..draft.dice.within(0..=2) {
            if is_mixed && draft.dice.percent(40) { draft.inequality(false) } else { draft.static_view() }
        }
        for _ in 0..draft.dice.within(1..=6) {
            if is_mixed && draft.dice.percent(30) { draft.inequality(true) } else { draft.live_view() }
        }
        draft.outputs();
        more(&mut draft);
        states.into_iter().for_each(|state| draft.commands(state));
        if draft.dice.percent(20) {
            draft.dice.shuffle(&mut draft.statements);
        }
        if draft.newly(20) {
            draft.in_two_files()
        } else {
            draft.statements.iter().map(|it| format!("{it}.\n")).collect()
        }
    }

    fn declarations(&mut self) {
        TABLES.iter().for_each(|table| self.declare("table", table, ""));
        FACTS.iter().for_each(|fact| self.declare("fact", fact, ""));
        let sure = self.dice.within(0..=1);
        for (index, input) in INPUTS.iter().enumerate() {
            if index == sure || self.dice.percent(35) {
                let optional = self.dice.pick(&["", " optional"]);
                self.declare("input", input, optional);
            }
        }
    }

    fn declare(&mut self, kind: &str, declared: &Declared, ending: &str) {
        let signature = if kind == "input" { self.ranged(declared.signature(), "0..3") } else { declared.signature() };
        self.statements.push(format!("{kind} {signature}{ending}"));
        self.add_declared(declared, kind == "input");
    }

    fn add_declared(&mut self, declared: &Declared, live: bool) {
        let columns = declared.columns.iter().map(|&(_, sort)| Column { sort, measured: live && sort == Sort::Number });
        let rows = declared.columns[..declared.key_len].iter().map(|&(_, sort)| self.count(sort)).product();
        self.relations.push(Rc::new(Relation { name: declared.name.into(), columns: columns.collect(), live, rows }));
    }

    fn count(&self, sort: Sort) -> f64 {
        self.world.members(sort).len() as f64
    }

    /// The most bindings that a body should have.
    fn budget(&self) -> f64 {
        10.0 * (self.count(Sort::Inverter) + self.count(Sort::Bus))
    }

    fn named(&self, name: &str) -> Option<Rc<Relation>> {
        self.relations.iter().find(|relation| relation.name == name).cloned()
    }

    fn table(&self, name: &str) -> Rc<Relation> {
        self.named(name).expect("every table and fact is declared")
    }

    /// The live or the static relations of modest size.
    fn sources(&self, live: bool) -> Vec<Rc<Relation>> {
        self.relations.iter().filter(|it| it.live == live && it.rows <= self.budget()).cloned().collect()
    }

    /// As often as not the newest, so that views build on each other.
    fn source(&mut self, live: bool) -> Rc<Relation> {
        let sources = self.sources(live);
        if self.dice.percent(50) { sources[sources.len() - 1].clone() } else { self.dice.pick(&sources) }
    }
}
