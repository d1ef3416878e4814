//! The tables, facts, inputs and outputs that every random grid has, and from which each program chooses.

/// What a column holds. Finer than the language's types, in which zones and areas are both `text`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sort {
    Number,
    Zone,
    Area,
    Controller,
    Feeder,
    Bus,
    Inverter,
    Battery,
    Switch,
}

use Sort::*;

impl Sort {
    pub fn type_name(self) -> &'static str {
        match self {
            Number => "number",
            Zone | Area => "text",
            Controller => "controller",
            Feeder => "feeder",
            Bus => "bus",
            Inverter => "inverter",
            Battery => "battery",
            Switch => "switch",
        }
    }

    pub fn is_id(self) -> bool {
        self >= Controller
    }
}

pub struct Declared {
    pub name: &'static str,
    pub columns: &'static [(&'static str, Sort)],
    pub key_len: usize,
    /// The column that it is `at`; empty for `everywhere`.
    pub home: &'static str,
}

const fn keyed(name: &'static str, columns: &'static [(&'static str, Sort)], home: &'static str) -> Declared {
    Declared { name, columns, key_len: 1, home }
}

pub const TABLES: &[Declared] = &[
    keyed("controller", &[("id", Controller), ("substation", Area)], "id"),
    keyed("feeder", &[("id", Feeder), ("controller", Controller)], "controller"),
    keyed("bus", &[("id", Bus), ("feeder", Feeder), ("controller", Controller), ("zone", Zone)], "controller"),
    keyed("line", &[("to_bus", Bus), ("from_bus", Bus), ("r_ohm", Number)], "to_bus"),
    keyed("inverter", &[("id", Inverter), ("bus", Bus), ("rated_kw", Number)], "bus"),
    keyed("battery", &[("id", Battery), ("inverter", Inverter), ("kwh", Number)], "inverter"),
    keyed("switch", &[("id", Switch), ("near", Bus), ("far", Bus)], "near"),
];

pub const FACTS: &[Declared] = &[
    keyed("ceiling", &[("feeder", Feeder), ("pu", Number)], "feeder"),
    keyed("exempt", &[("inverter", Inverter)], "inverter"),
    keyed("weight", &[("bus", Bus), ("share", Number)], "bus"),
    keyed("tariff", &[("zone", Zone), ("price", Number)], ""),
    Declared { name: "cap", columns: &[("kw", Number)], key_len: 0, home: "" },
];

pub const INPUTS: &[Declared] = &[
    keyed("voltage", &[("bus", Bus), ("pu", Number)], "bus"),
    keyed("power", &[("inverter", Inverter), ("kw", Number), ("limit_kw", Number)], "inverter"),
    keyed("position", &[("switch", Switch), ("closed", Number)], "switch"),
    keyed("flow", &[("feeder", Feeder), ("kw", Number), ("amps", Number)], "feeder"),
    keyed("heat", &[("controller", Controller), ("degrees", Number)], "controller"),
    keyed("charge", &[("battery", Battery), ("kwh", Number)], "battery"),
];

/// Only programs of the second edition declare these.
pub const STATES: &[Declared] = &[
    keyed("ramp", &[("inverter", Inverter), ("x", Number)], "inverter"),
    keyed("log", &[("bus", Bus), ("day", Number), ("ops", Number)], "bus"),
];

pub const OUTPUTS: &[Declared] = &[
    keyed("limit", &[("inverter", Inverter), ("kw", Number)], "inverter"),
    keyed("reactive", &[("inverter", Inverter), ("kvar", Number)], "inverter"),
    keyed("shed", &[("bus", Bus), ("kw", Number)], "bus"),
    keyed("tap", &[("feeder", Feeder), ("step", Number)], "feeder"),
    keyed("trip", &[("switch", Switch), ("open", Number)], "switch"),
    keyed("fan", &[("controller", Controller), ("speed", Number)], "controller"),
    keyed("dispatch", &[("battery", Battery), ("kw", Number)], "battery"),
];

impl Declared {
    pub fn header(&self) -> String {
        self.columns.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(",")
    }

    /// The sort of an input's or output's devices.
    pub fn device(&self) -> Sort {
        self.columns[0].1
    }

    /// As in `bus(id; feeder, zone: text) at controller`.
    pub fn signature(&self) -> String {
        let column = |&(name, sort): &(&str, Sort)| match sort.type_name() {
            ty if name == "id" || name == ty => name.to_string(),
            ty => format!("{name}: {ty}"),
        };
        let list = |columns: &[(&str, Sort)]| columns.iter().map(column).collect::<Vec<_>>().join(", ");
        let (key, values) = self.columns.split_at(self.key_len);
        let values = if values.is_empty() { String::new() } else { format!("; {}", list(values)) };
        let home = if self.home.is_empty() { "everywhere".into() } else { format!("at {}", self.home) };
        format!("{}({}{values}) {home}", self.name, list(key))
    }
}
