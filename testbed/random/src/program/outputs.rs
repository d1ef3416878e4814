//! Outputs, their rules and their fail-safes.

use super::body::{Body, Variable};
use super::views::term;
use super::{Draft, Relation};
use crate::schema::{Declared, OUTPUTS, Sort};

impl Draft<'_> {
    /// Each reads the last view, which is often one more aggregate: that is what makes it depend on other sites.
    pub fn outputs(&mut self) {
        let mut outputs: Vec<&Declared> = OUTPUTS.iter().collect();
        self.dice.shuffle(&mut outputs);
        for output in outputs.into_iter().take(self.dice.pick(&[1, 1, 1, 2, 2, 3])) {
            let take = self.dice.pick(&["", " take min", " take max"]);
            let (signature, holds) = (self.ranged(output.signature(), "-50..8"), self.newly(30));
            self.statements.push(format!("output {signature}{take}{}", if holds { " hold" } else { "" }));
            if !holds {
                self.failsafe(output, take);
            }
            if self.is_mixed && self.dice.percent(70) {
                self.inequality(true);
            } else if self.dice.percent(50) {
                self.aggregate(true);
            }
            let source = self.sources(true).pop().expect("there is an input");
            self.candidates(output, &source, take);
            if self.is_mixed && !take.is_empty() && self.dice.percent(50) {
                let total = self.grid_wide_total();
                self.candidates(output, &total, take);
            }
        }
    }

    fn failsafe(&mut self, output: &Declared, take: &str) {
        let head = format!("failsafe {}", output.name);
        if output.device() == Sort::Inverter && self.dice.percent(30) {
            self.statements.push(format!("{head}(I, Rated / 3) if inverter(I, _, Rated), not exempt(I)"));
            return self.statements.push(format!("{head}(I, 0) if exempt(I)"));
        }
        for _ in 0..if take.is_empty() { 1 } else { self.dice.within(1..=2) } {
            let (mut body, device) = self.each_device(output);
            let value = self.expression(&mut body).text;
            self.rule(&head, &[body.name(device), value], &body);
        }
    }

    fn candidates(&mut self, output: &Declared, source: &Relation, take: &str) {
        let (mut body, device) = self.reading(output, source);
        let value = self.expression(&mut body).text;
        self.conditions(&mut body);
        self.rule(output.name, &[body.name(device), value], &body);

        match self.dice.within(0..=9) {
            // Another value exactly where the first rule gives none.
            0..=4 if body.live => {
                let covered = self.view(vec![(vec![term(&body, device)], body)], self.count(output.device()));
                self.relations.pop();
                let other = self.source(true);
                let (mut body, device) =
                    if self.dice.percent(50) { self.reading(output, &other) } else { self.each_device(output) };
                let value = self.expression(&mut body).text;
                body.parts.push(format!("not {}({})", covered.name, body.name(device)));
                self.rule(output.name, &[body.name(device), value], &body);
            }
            5..=6 if !take.is_empty() => {
                let (body, device) = self.each_device(output);
                let loser = if take.ends_with("min") { "50" } else { "-50" };
                self.rule(output.name, &[body.name(device), loser.into()], &body);
            }
            7 => {
                let source = self.source(true);
                self.candidates(output, &source, take);
            }
            8 if self.dice.percent(30) => {
                let device = if self.dice.percent(50) { self.literal(output.device()) } else { "\"nobody\"".into() };
                self.statements.push(format!("{}({device}, 1)", output.name));
            }
            _ => {}
        }
    }

    /// A body for each device that reads `source`, and perhaps more.
    pub fn reading(&mut self, output: &Declared, source: &Relation) -> (Body, Variable) {
        let (mut body, device) = self.each_device(output);
        self.join_near(&mut body, source, Some(device));
        for _ in 0..self.dice.pick(&[0, 0, 1, 1, 2]) {
            let live = self.dice.percent(80);
            let other = self.source(live);
            self.join_near(&mut body, &other, Some(device));
        }
        (body, device)
    }

    pub fn each_device(&mut self, output: &Declared) -> (Body, Variable) {
        let mut body = Body::new();
        let device = self.any_of(&mut body, output.device());
        (body, device)
    }
}
