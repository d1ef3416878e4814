//! Outputs whose own rules test timers, which may be `afresh`, and `hold` outputs that number their commands.

use super::Draft;
use crate::schema::{OUTPUTS, Sort};

impl Draft<'_> {
    pub fn timed_outputs(&mut self) {
        for name in ["order", "trim"].into_iter().take(self.dice.within(1..=2)) {
            let like = &OUTPUTS[self.dice.within(0..=OUTPUTS.len() - 1)];
            // A record knows a device by its output and its id, and a battery has its inverter's id.
            let name = &if like.device() == Sort::Battery { format!("{name}_battery") } else { name.to_owned() };
            let clauses =
                self.dice.pick(&["numbered", "numbered", " hold", " take min hold", " take min", " take max"]);
            let (is_numbered, signature) = (clauses == "numbered", like.signature().replacen(like.name, name, 1));
            self.statements.push(match is_numbered {
                true => format!("output {} hold", signature.replace("number)", "number, n: number)")),
                false => format!("output {signature}{clauses}"),
            });
            if !is_numbered && !clauses.ends_with("hold") {
                let (body, device) = self.each_device(like);
                self.rule(&format!("failsafe {name}"), &[body.name(device), "2".into()], &body);
            }
            for _ in 0..self.dice.within(1..=3) {
                let source = self.source(true);
                let (mut body, device) =
                    if self.dice.percent(50) { self.reading(like, &source) } else { self.each_device(like) };
                // Few values, so that rules agree and commands repeat.
                let value = if self.dice.percent(70) {
                    self.dice.pick(&["0", "1"]).into()
                } else {
                    self.expression(&mut body).text
                };
                let mut terms = vec![body.name(device), value];
                terms.extend(is_numbered.then(|| self.expression(&mut body).text));
                for _ in 0..self.dice.pick(&[0, 1, 1, 2]) {
                    let (watched, time) =
                        (self.watched(like.device()), self.dice.pick(&["1 s", "3 s", "1 s afresh", "3 s afresh"]));
                    body.parts.push(format!("{}({}) for {time}", watched.name, body.name(device)));
                }
                self.rule(name, &terms, &body);
            }
        }
    }
}
