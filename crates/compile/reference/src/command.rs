//! What each device is told, for every kind of output and for states; and how `poletop eval` prints that.

use poletop_language::{Number, RelationId, Role};

use crate::table::Cell;
use crate::{Line, Run, Together, Undecided, choose};

/// The outcome for one device of an output or a state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// An output goes to its fail-safe value if it has one. Anything else is left as it is.
    Failsafe,
    Hold,
    Set(Number),
    Next(Vec<Number>),
    Rate(Vec<Number>),
    /// A value with its number.
    Numbered(Number, Number),
}

impl<'p> Run<'_, 'p> {
    /// `None` if there is no such output, state or device.
    pub fn command(&self, name: &str, device: &str) -> Option<Command> {
        self.find(name, device).map(|(output, device)| self.command_of(output, device))
    }

    /// The same, as a plan computes it. A latch may then give a value that the device's own rows have brought the fail-safe beyond.
    /// The gateway goes by its newest rows for that, and not by those of the cut.
    pub fn computed(&self, name: &str, device: &str) -> Option<Command> {
        let (output, device) = self.find(name, device)?;
        let latched = self.latched.get(&(output, device)).filter(|_| self.mark(output, device).is_some());
        Some(latched.map_or_else(|| self.command_of(output, device), |it| Command::Set(it.value)))
    }

    /// The relation that holds the candidates of an output or a state, and the device's name as the model has it.
    pub(crate) fn find(&self, name: &str, device: &str) -> Option<(RelationId, &'p str)> {
        let program = self.reference.program;
        let named = program.relation_named(name)?;
        let output = program.commands_of(named).or(program.relations[named].has_setpoints().then_some(named))?;
        let table = &self.tables[program.relations[output].device_table()?];
        if self.reference.left_out(output).is_some() || !self.reference.has(output, device) {
            return None;
        }
        table.matching(&[0], &[Cell::Text(device)]).first().map(|&number| (output, table.rows[number][0].text()))
    }

    pub(crate) fn command_of(&self, output: RelationId, device: &'p str) -> Command {
        let program = self.reference.program;
        if self.mark(output, device).is_some() {
            return self.latch_in_force(output, device).map_or(Command::Failsafe, |it| Command::Set(it.value));
        }
        match (program.relations[output].role, choose(program, &self.tables, output, device)) {
            (Role::Hold | Role::Commands { .. }, Err(Undecided::NoCandidate)) => Command::Hold,
            (Role::Commands { .. }, _) => self.state_command(output, device),
            (_, Ok(value)) if program.relations[output].is_numbered() => {
                let table = &self.tables[output];
                Command::Numbered(value, table.rows[table.matching(&[0], &[Cell::Text(device)])[0]][2].number())
            }
            (_, Ok(value)) => Command::Set(value),
            (_, Err(_)) => Command::Failsafe,
        }
    }

    fn state_command(&self, commands: RelationId, device: &'p str) -> Command {
        let table = &self.tables[commands];
        let (mut nexts, mut rates) = (Vec::new(), Vec::new());
        for &number in table.matching(&[0], &[Cell::Text(device)]) {
            let mut values: Vec<Number> = table.rows[number][1..].iter().map(|cell| cell.number()).collect();
            if values.pop() == Some(Number::ONE) { nexts.push(values) } else { rates.push(values) }
        }
        match (&nexts[..], &rates[..]) {
            ([next], _) => Command::Next(next.clone()),
            ([], [rate]) => Command::Rate(rate.clone()),
            _ => Command::Failsafe,
        }
    }

    /// The setpoints and commands as `poletop eval` prints them.
    pub fn to_csv(&self) -> String {
        Together(std::slice::from_ref(self)).to_csv()
    }

    /// Each output or column of a state, with a device, its value and the source of that; sorted.
    pub fn lines(&self) -> Vec<Line<'p>> {
        let (program, mut lines) = (self.reference.program, Vec::new());
        for (output, relation) in program.relations.iter().enumerate().filter(|(_, it)| it.kind.is_output()) {
            let names: Vec<String> = match relation.role {
                Role::Commands { state } => {
                    let state = &program.relations[state];
                    state.columns[1..].iter().map(|column| format!("{}.{}", state.name, column.name)).collect()
                }
                _ if relation.is_numbered() => {
                    vec![relation.name.clone(), format!("{}.number", relation.name)]
                }
                _ => vec![relation.name.clone()],
            };
            for device in self.reference.devices(output) {
                let failsafe = self.failsafe(&relation.name, device);
                let bounded = |value| self.bounded(&relation.name, device, value);
                let (values, source) = match self.command_of(output, device) {
                    Command::Failsafe => (Vec::from_iter(failsafe.map(bounded)), "failsafe"),
                    // An override never actuates an output that is declared `hold`, but it withholds what it does not allow.
                    Command::Set(value) | Command::Numbered(value, _)
                        if failsafe.is_none() && bounded(value) != value =>
                    {
                        (Vec::new(), "failsafe")
                    }
                    Command::Hold => (Vec::new(), "hold"),
                    Command::Set(value) => (vec![bounded(value)], "rule"),
                    Command::Numbered(value, number) => (vec![value, number], "rule"),
                    Command::Next(values) => (values, "next"),
                    Command::Rate(values) => (values, "rate"),
                };
                lines.extend(
                    names.iter().enumerate().map(|(at, name)| (name.clone(), device, values.get(at).copied(), source)),
                );
            }
        }
        lines.sort();
        lines
    }
}
