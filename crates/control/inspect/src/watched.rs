//! The readings that the control room watches, whatever the program in force reads.

use itertools::Itertools;
use poletop_language::Program;
use poletop_plan::vocabulary::{BUS, KW, LIMIT, LOWEST_PU, POWER, PU, VOLTAGE};

use crate::world::Atlas;

impl Atlas {
    /// Those of the program's that the grid model has.
    pub fn inverter_tables(&self) -> Vec<&str> {
        self.program.inverter_tables().into_iter().filter(|&table| self.deployed.sheets.contains_key(table)).collect()
    }
}

/// The voltages of buses, and the power of each inverter and of whatever else takes a limit. A reading must have every column of
/// its input, and few sensors tell their lowest phase, so each is the one input of a program of its own.
pub fn watched_inputs(atlas: &Atlas) -> Vec<Program> {
    let (program, sheets) = (&atlas.program, &atlas.deployed.sheets);
    let limited = program.output(LIMIT).and_then(|it| program.table_of(it));
    let powers = atlas.inverter_tables().into_iter().chain(limited).unique().map(|table| (table, POWER, KW));
    let all = [(BUS, VOLTAGE, PU)].into_iter().chain(powers).chain([(BUS, VOLTAGE, LOWEST_PU)]);
    let declare = |(table, input, column): (&str, &str, &str)| {
        let tables = match sheets.get(table)?.column(BUS).filter(|_| table != BUS) {
            Some(_) => format!("table bus(id; controller) at controller. table {table}(id; bus) at bus."),
            None => format!("table {table}(id; controller) at controller."),
        };
        let text = format!("{tables} input {input}({table}; {column}: number) at {table} optional.");
        poletop_language::check("watched.rules", &text).ok()
    };
    all.filter(|&watched| !declares(program, watched)).filter_map(declare).collect()
}

/// Whether the program reads this column of these devices, and gives its input no range.
fn declares(program: &Program, (table, input, column): (&str, &str, &str)) -> bool {
    program.inputs_known_as(input).any(|(own, its_table)| {
        its_table == table
            && own.columns.iter().any(|it| it.name == column)
            && own.columns.iter().all(|it| it.range.is_none())
    })
}
