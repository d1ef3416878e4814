//! What the language's second edition adds: ranges, sweeps, states, timers and several files.
//!
//! These are not all valid by construction. A static value may fall outside a range, and a sweep along switches may
//! loop. Such drafts test that the compiler and the reference refuse the same programs.

use std::rc::Rc;

use super::body::Body;
use super::views::term;
use super::{Column, DRAFTS, Draft, Relation};
use crate::World;
use crate::dice::Dice;
use crate::schema::{Declared, STATES, Sort};

const BUS: Column = Column { sort: Sort::Bus, measured: false };

impl World {
    /// A well-formed program of the second edition, which this grid may still refuse.
    pub fn second_edition_draft(&self, seed: u64) -> String {
        Draft::write(self, &mut Dice::new("second edition", seed), seed.is_multiple_of(3), true)
    }

    /// A program of the second edition that is valid on this grid. Its states need [`crate::with_states`].
    pub fn second_edition_program(&self, seed: u64) -> String {
        self.valid_draft(seed, |_| ())
    }

    /// The same, with outputs that test timers or number their commands.
    pub fn commanding_program(&self, seed: u64) -> String {
        self.valid_draft(seed, |draft| draft.timed_outputs())
    }

    fn valid_draft(&self, seed: u64, more: fn(&mut Draft)) -> String {
        let dice = &mut Dice::new("second edition program", seed);
        let drafts = std::iter::repeat_with(|| Draft::write_with(self, dice, (seed.is_multiple_of(3), true), more));
        let valid = drafts.filter_map(|text| Some((self.try_survey(&text, seed).ok()?.remote, text)));
        valid.take(DRAFTS / 4).max_by_key(|(remote, _)| *remote > 0).expect("there is no end of drafts").1
    }
}

impl Draft<'_> {
    /// Whether to use something of the second edition here.
    pub fn newly(&mut self, percent: usize) -> bool {
        self.second_edition && self.dice.percent(percent)
    }

    /// Now and then gives a declaration's numbers a range.
    pub fn ranged(&mut self, columns: String, range: &str) -> String {
        if self.newly(25) { columns.replace(": number", &format!(": {range}")) } else { columns }
    }

    /// As in `sum N1 + 2`. The brackets of `min (A) * B` would make a function of it, so that gets a `0 +` first.
    pub fn aggregate_of_expression(&mut self, body: &mut Body, aggregate: Option<&str>) -> String {
        let aggregate = aggregate.unwrap_or_else(|| self.dice.pick(&["sum", "sum", "avg", "min", "max"]));
        let value = self.expression(body).text;
        format!("{aggregate} {}{value}", if value.starts_with('(') { "0 + " } else { "" })
    }

    /// Totals something up or down the lines, through one view or two.
    pub fn sweep(&mut self, live: bool) {
        let aggregate = self.dice.pick(&["sum", "sum", "avg", "min", "max"]);
        let (mut body, anchor) = self.opening(live);
        let bus = match anchor.filter(|&anchor| !body.variables[anchor].measured) {
            Some(anchor) => self.walk(&mut body, anchor, Sort::Bus),
            None => self.any_of(&mut body, Sort::Bus),
        };
        let total = Column { sort: Sort::Number, measured: live };
        let head = vec![term(&body, bus), (total, self.aggregate_of_expression(&mut body, Some(aggregate)))];
        let buses = self.count(Sort::Bus);
        let first = self.view(vec![(head, body)], buses).name.clone();
        if self.dice.percent(40) {
            self.statements.push(format!("{first}(B, {aggregate} 0) if bus(B, _, _, _)"));
        }
        let mut last = first.clone();
        if self.dice.percent(30) {
            last.clone_from(&self.new_view(vec![BUS, total], live, buses).name);
            self.statements.push(format!("{last}(B, min X) if {first}(B, X)"));
            self.statements.push(format!("{last}(B, min Most) if weight(B, Most)"));
        }
        let mut step = self.dice.pick(&["line(A, B, R)", "line(B, A, R)"]).to_owned();
        if self.dice.percent(8) {
            step = "switch(_, A, B), R = 1".into();
        } else if self.dice.percent(20) {
            // Two rows of the sweep in one binding, which may be finished at the same level or at different ones.
            step = format!("line(A, B, R), line(C, B, _), {last}(C, Y), Y >= X");
        }
        let test = self.dice.pick(&["", "", "", ", X < 4", ", not cap(X)"]);
        let value = self.dice.pick(&["X + R", "X + R", "R * X", "R / X", "floor(X) + R"]);
        self.statements.push(format!("{first}(B, {aggregate} {value}) if {step}, {last}(A, X){test}"));
    }

    /// The devices of which something has been true for a while.
    pub fn timed(&mut self) {
        let source = self.source(true);
        let sort = self.dice.pick(&[Sort::Inverter, Sort::Bus, Sort::Feeder]);
        let watched = self.watching(&source, sort);
        let timed = self.new_view(watched.columns.clone(), true, self.count(sort));
        let time = self.dice.pick(&["3 s", "0.05 min", "1 h"]);
        self.statements.push(format!("{}(D) if {}(D) for {time}", timed.name, watched.name));
    }

    /// A view that a timer can test.
    pub fn watched(&mut self, sort: Sort) -> Rc<Relation> {
        let source = self.source(true);
        self.watching(&source, sort)
    }

    fn watching(&mut self, source: &Relation, sort: Sort) -> Rc<Relation> {
        let mut body = Body::new();
        let device = self.any_of(&mut body, sort);
        self.join_near(&mut body, source, Some(device));
        self.comparison(&mut body);
        self.view(vec![(vec![term(&body, device)], body)], self.count(sort))
    }

    pub fn declare_states(&mut self) -> Vec<&'static Declared> {
        let states: Vec<_> = STATES.iter().filter(|_| self.newly(40)).collect();
        for state in &states {
            let clauses = self.dice.pick(&["", " optional", " optional stands", " kept", " optional kept"]);
            self.statements.push(format!("state {}{clauses}", state.signature().replace("number", "-1..4 starts 0")));
            self.add_declared(state, true);
        }
        states
    }

    pub fn commands(&mut self, state: &Declared) {
        for _ in 0..self.dice.within(0..=3) {
            let source = self.source(true);
            let (mut body, device) = self.reading(state, &source);
            let mut terms = vec![body.name(device)];
            terms.extend(state.columns[1..].iter().map(|_| self.expression(&mut body).text));
            self.comparison(&mut body);
            let verb = self.dice.pick(&["rate", "next"]);
            self.rule(&format!("{verb} {}", state.name), &terms, &body);
        }
    }

    /// Moves the tables and fail-safes to a second file, in the one text that a deployment sends.
    pub fn in_two_files(&self) -> String {
        let statements = self.statements.iter().map(|statement| format!("{statement}.\n"));
        let (grid, rest): (Vec<_>, Vec<_>) =
            statements.partition(|it| it.starts_with("table ") || it.starts_with("failsafe "));
        format!("use \"grid.rules\".\n{}\n#file \"grid.rules\"\n{}", rest.concat(), grid.concat())
    }
}
