//! Tells the author of a `hold` output when the same value may not be sent a second time.

use super::Checker;
use crate::dependence::Dependence;
use crate::{Frailty, Relation, RelationId, Role};

impl Checker<'_> {
    pub(super) fn lint_unsure_outputs(&mut self) {
        for output in 0..self.program.relations.len() {
            let relation = &self.program.relations[output];
            if relation.role != Role::Hold || relation.is_numbered() || self.program.warnings.is_full() {
                continue;
            }
            let Some((input, frailty)) = self.program.frailty_behind(output).filter(|_| !self.is_read_back(output))
            else {
                continue;
            };
            self.warn(|c| {
                let (name, [key, value]) = (c.name(output), [0, 1].map(|it| &c.program.relations[output].columns[it].name));
                let (cause, cure) = match frailty {
                    Frailty::Optional => ("the rules go on without this", "make that input required"),
                    Frailty::NotKept => ("a restart puts this back at its start", "declare that state `kept`"),
                    Frailty::Ramps => ("a restart loses what a `rate` has lately added to this", "use `for` in place of that `rate`"),
                    Frailty::Afresh => ("a fault starts this timer again", "use a timer that is not `afresh`, and that does not read itself"),
                };
                let title = format!("a fault can look like the end of a command to `{name}`");
                c.with_origin(c.error(title, c.program.relations[output].span, ""), input, cause)
                    .help("so the same value after a gap is sent only to a device that shows another; if the device cannot be read back, it is withheld with an alarm")
                    .help(format!("to repeat a command, number it from a fact or a `kept` state: `{name}({key}; {value}: number, n: number)`"))
                    .help(format!("or {cure}"))
            });
        }
    }

    /// Whether its rules read a sensor of the same device with a column named like its value. Such a device shows what it has.
    fn is_read_back(&self, output: RelationId) -> bool {
        let [device, value] = [0, 1].map(|it| &self.program.relations[output].columns[it]);
        let shows_it = |input: &Relation| {
            let is_a_sensor = input.kind.is_input() && input.role == Role::Plain;
            is_a_sensor && input.columns[0].ty == device.ty && input.columns[1..].iter().any(|it| it.name == value.name)
        };
        Dependence::within_a_run(&self.program)
            .behind([output])
            .into_iter()
            .any(|it| shows_it(&self.program.relations[it]))
    }
}
