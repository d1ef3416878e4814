//! Recursive views. They follow lines and switches, which together have cycles.

use super::body::Body;
use super::views::term;
use super::{Column, Draft};
use crate::schema::Sort;

const BUS: Column = Column { sort: Sort::Bus, measured: false };
const NUMBER: Column = Column { sort: Sort::Number, measured: false };

impl Draft<'_> {
    pub fn static_recursion(&mut self) {
        let buses = self.count(Sort::Bus);
        let rules = match self.dice.within(0..=2) {
            0 => {
                let ohms = &self.new_view(vec![BUS, NUMBER], false, buses).name;
                [
                    format!("{ohms}(B, 0) if bus(B, _, _, _), not line(B, _, _)"),
                    format!("{ohms}(B, Up + R) if line(B, A, R), {ohms}(A, Up)"),
                ]
            }
            1 => {
                let hops = &self.new_view(vec![BUS, NUMBER], false, 2.0 * buses).name;
                [
                    format!("{hops}(B, 0) if bus(B, _, _, _)"),
                    format!("{hops}(B, M) if {hops}(A, N), switch(_, A, B), M = N + 1, M < 3"),
                ]
            }
            _ => {
                let below = &self.new_view(vec![BUS, BUS], false, 3.0 * buses).name;
                [format!("{below}(B, B) if bus(B, _, _, _)"), format!("{below}(A, C) if {below}(A, B), line(C, B, _)")]
            }
        };
        self.statements.extend(rules);
    }

    /// Spreads marks, or values, from some buses along edges that readings may open and close.
    pub fn live_recursion(&mut self) {
        let (mut body, source) = (Body::new(), self.source(true));
        let variables = self.join(&mut body, &source, &[]);
        let Some(key) = source.key() else { return self.closure() };
        if self.dice.percent(20) {
            return self.closure();
        }
        let bus = self.walk(&mut body, variables[key], Sort::Bus);
        let mut head = vec![term(&body, bus)];
        let carried = self.dice.any(variables.into_iter().filter(|&variable| variable != bus));
        head.extend(carried.filter(|_| self.dice.percent(70)).map(|variable| term(&body, variable)));
        if head.len() == 1 || self.dice.percent(40) {
            self.comparison(&mut body);
        }
        let (columns, rest): (Vec<_>, _) =
            (head.iter().map(|(column, _)| *column).collect(), if head.len() == 2 { ", X" } else { "" });
        let rows = self.count(Sort::Bus) * if head.len() == 2 { body.size / 2.0 } else { 1.0 };
        let edges = [self.edge(), self.edge()];
        let first = self.view(vec![(head, body)], rows).name.clone();
        let second =
            if self.dice.percent(25) { self.new_view(columns, true, rows).name.clone() } else { first.clone() };
        self.statements.push(format!("{second}(B{rest}) if {first}(A{rest}), {}", edges[0]));
        self.statements.push(format!("{first}(A{rest}) if {second}(B{rest}), {}", edges[1]));
    }

    /// Which buses are connected, by a rule that reads its own view twice.
    fn closure(&mut self) {
        let (edge, gate) = (self.edge(), self.gate());
        let path = &self.new_view(vec![BUS, BUS], true, self.count(Sort::Bus) * 4.0).name;
        self.statements.push(format!("{path}(A, B) if {edge}"));
        self.statements.push(format!("{path}(A, B) if switch(_, B, A), {gate}"));
        self.statements.push(format!("{path}(A, C) if {path}(A, B), {path}(B, C)"));
    }

    /// Body parts that lead from bus `A` to bus `B`.
    fn edge(&mut self) -> String {
        match self.dice.within(0..=4) {
            0 | 1 if self.named("position").is_some() => "switch(S, A, B), position(S, 1)".into(),
            0 => "switch(_, A, B)".into(),
            1 | 2 => "line(B, A, _)".into(),
            _ => format!("line(B, A, _), {}", self.gate()),
        }
    }

    /// Body parts that read an input at bus `B`, and may fault.
    fn gate(&mut self) -> String {
        let reading = match self.named("voltage") {
            Some(_) => "voltage(B, G)",
            None => "inverter(I, B, _), power(I, G, _)",
        };
        format!("{reading}, {}", self.dice.pick(&["G >= 1", "G < 1.06", "sqrt(G) > 0.99", "not cap(G)"]))
    }
}
