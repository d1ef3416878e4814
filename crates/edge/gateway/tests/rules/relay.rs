//! Rules that compute nothing: every reading goes up, and every output's candidates come down. So a stub host can give any command.

use poletop_plan::{Circuit, Command, Field, Input, Output, Rows};
use poletop_protocol::past::{Moment, Moments, Past, Since};

pub fn circuit(inputs: &[Input], outputs: &[Output]) -> Circuit {
    let field = |cell: usize, width: usize, is_timed| Field {
        cell: cell as u32,
        width: width as u32,
        most_rows: 1,
        unread: 0,
        lane: 0,
        is_timed,
    };
    let down = (inputs.len()..).zip(outputs).map(|(cell, it)| field(cell, it.kind.width(), it.kind.is_timer()));
    Circuit {
        optional: vec![true; inputs.len()],
        reading_ranges: inputs.iter().map(|input| vec![None; input.columns.len()].into()).collect(),
        to_parent: (0..).zip(inputs).map(|(cell, it)| field(cell, it.columns.len(), it.is_timed)).collect(),
        setpoints: down.clone().map(|field| field.cell).collect(),
        from_parent: down.collect(),
        ..Circuit::default()
    }
}

/// The answer that gives these commands.
pub fn rows(commands: &[Command]) -> Rows {
    let mut rows = Rows::of_shape(commands.len().div_ceil(4));
    for (at, command) in commands.iter().enumerate() {
        let (status, values, is_next) = match command {
            Command::Hold => (0, &[][..], None),
            Command::Set(value) => (1, std::slice::from_ref(value), None),
            Command::Numbered(value, number) => (1, &[*value, *number][..], None),
            Command::Next(values) => (1, &values[..], Some(1)),
            Command::Rate(values) => (1, &values[..], Some(0)),
            Command::Failsafe => (3, &[][..], None),
        };
        rows.shape[at / 4] |= status << (at % 4 * 2);
        rows.push(values.iter().map(|value| value.millionths()).chain(is_next));
    }
    rows
}

/// They have been the same `since` then. If that `follows_a_dip`, each timer was told to start again just before.
pub fn past(commands: &[Command], since: Since, follows_a_dip: bool) -> Past {
    let reset =
        |command: &Command| if let Command::Rate(row) = command { Command::Next(row.clone()) } else { Command::Hold };
    let dip = follows_a_dip.then(|| rows(&Vec::from_iter(commands.iter().map(reset))));
    let moments = Vec::from_iter([rows(commands)].into_iter().chain(dip).map(|rows| Moment { since, rows }));
    let picks = vec![[0].into_iter().collect(); moments.len()];
    Past::Answers(Moments(moments), picks)
}
