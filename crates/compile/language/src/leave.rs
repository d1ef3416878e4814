//! What becomes of an output that one program sets and the next does not.
//!
//! Its devices would stay at their fail-safe for good, so the operator must say how to *leave* them. With
//! `limit=rated_kw`, these lines are added to the new program, and nothing else has to know that they were:
//!
//! ```text
//! output limit(inverter; kw: number) at inverter.
//! failsafe limit(Device, Value) if inverter(Device, _, Value).
//! limit(Device, Value) if inverter(Device, _, Value).
//! ```

use std::collections::BTreeMap;

use crate::{Diagnostic, Number, Program, Relation, Stop, Type};

/// By output: a number, a column of its devices' table, or [`UNWRITTEN`].
pub type Leave = BTreeMap<String, String>;

/// Nothing is to write the output.
pub const UNWRITTEN: &str = "unwritten";
/// In place of a name, with [`UNWRITTEN`]: every output that is not named.
pub const ALL_OTHERS: &str = "*";

pub fn is_unwritten(leave: &Leave, output: &str) -> bool {
    leave.get(output).or(leave.get(ALL_OTHERS)).is_some_and(|how| how == UNWRITTEN)
}

/// The outputs of `old` that would lapse to their fail-safe under `new`. One declared `hold` has none to lapse to.
/// An output of the same name on another table is for other devices.
pub fn dropped<'a>(old: &'a Program, new: &'a Program) -> impl Iterator<Item = &'a Relation> {
    let has_failsafe = |id| old.rules.iter().any(|rule| rule.failsafe && rule.head == id);
    let table = |program: &'a Program, output: &Relation| output.device_table().map(|id| &program.relations[id].name);
    let is_kept = move |output: &Relation| {
        new.relations
            .iter()
            .any(|it| it.has_setpoints() && it.name == output.name && table(new, it) == table(old, output))
    };
    let outputs = old.relations.iter().enumerate().filter(move |&(id, it)| has_failsafe(id) && !is_kept(it));
    outputs.map(|(_, output)| output)
}

/// The text to add to `new`, so that it sets each dropped output that `leave` gives a value.
pub fn rules(old: &Program, new: &Program, leave: &Leave) -> Result<String, Diagnostic> {
    let for_one = |(name, value): (&String, &String)| match dropped(old, new).find(|output| output.name == *name) {
        Some(output) => constant(old, new, output, value),
        None => {
            Err(Diagnostic::error(format!("this change drops no output `{name}`, so it cannot leave it at {value}")))
        }
    };
    leave.iter().filter(|(_, how)| *how != UNWRITTEN).map(for_one).collect()
}

fn constant(old: &Program, new: &Program, output: &Relation, value: &str) -> Result<String, Diagnostic> {
    let table = &old.relations[output.device_table().expect("an output has devices")].name;
    let (name, device, unit) = (&output.name, &output.columns[0].name, &output.columns[1].name);
    let cannot = |why: String| Diagnostic::error(format!("cannot leave `{name}` at {value}: {why}"));
    let Some(id) = new.relation_named(table).filter(|&id| new.is_type(id)) else {
        return Err(cannot(format!("the program has no table `{table}`")).help("declare it in the program"));
    };
    let columns = &new.relations[id].columns;
    let mut terms = vec!["_"; columns.len()];
    terms[0] = "Device";
    let term = match (value.parse::<Number>(), columns.iter().position(|it| it.name == value && it.ty == Type::Number))
    {
        (Ok(number), _) => number.to_string(),
        (_, Some(column)) => {
            terms[column] = "Value";
            "Value".to_owned()
        }
        _ => {
            let help = format!("give a number, `{UNWRITTEN}`, or a column of numbers that the program declares");
            return Err(cannot(format!("the program's table `{table}` has no such column")).help(help));
        }
    };
    let key = if device == table { device.clone() } else { format!("{device}: {table}") };
    let rule = format!("{name}(Device, {term}) if {table}({}).", terms.join(", "));
    let stop = if let Stop::At(value) = output.stop { format!(" stop {}", value.short()) } else { String::new() };
    Ok(format!(
        "\n// Added by `--leave {name}={value}`, since the program before this one set `{name}`.\n\
         output {name}({key}; {unit}: number) at {device}{stop}.\nfailsafe {rule}\n{rule}\n"
    ))
}
