//! Which of a program's tables and inputs are those of [`poletop_plan::vocabulary`].

use poletop_plan::vocabulary::{DeviceKind, INVERTER, LIMIT, POWER};

use crate::{Program, Relation, Role};

impl Relation {
    /// What the equipment and the tools call it.
    pub fn known_name(&self) -> &str {
        self.known_as.as_deref().unwrap_or(&self.name)
    }
}

impl Program {
    /// The name of the table of an input's or an output's devices.
    pub fn table_of(&self, relation: &Relation) -> Option<&str> {
        Some(&self.relations[relation.device_table()?].name)
    }

    /// The output of this name.
    pub fn output(&self, name: &str) -> Option<&Relation> {
        self.relations.iter().find(|it| it.has_setpoints() && it.name == name)
    }

    /// The inputs that the equipment knows by this name, each with the table of its devices.
    pub fn inputs_known_as(&self, name: &str) -> impl Iterator<Item = (&Relation, &str)> {
        let inputs = self.relations.iter().filter(move |it| it.kind.is_input() && it.known_name() == name);
        inputs.filter_map(|input| Some((input, self.table_of(input)?)))
    }

    /// What the devices of a table are, whether or not the program declares it. Any others that take a `limit` are inverters.
    pub fn kind_of(&self, table: &str) -> Option<&'static DeviceKind> {
        let name = self.relation_named(table).map_or(table, |id| self.relations[id].known_name());
        let has_limits = || self.output(LIMIT).and_then(|it| self.table_of(it)) == Some(table);
        DeviceKind::named(name).or_else(|| DeviceKind::named(INVERTER).filter(|_| has_limits()))
    }

    /// The tables whose devices the reports and the console treat as inverters, which need not all be in the grid model.
    ///
    /// If the program declares none, they are those of no known kind whose `power` it reads, or to which it gives a leased setpoint.
    pub fn inverter_tables(&self) -> Vec<&str> {
        let is_of_inverters = |table: &&str| self.kind_of(table).is_some_and(|kind| kind.name == INVERTER);
        let declared = (0..self.relations.len()).filter(|&id| self.is_type(id)).map(|id| &*self.relations[id].name);
        let mut tables = Vec::from_iter(declared.clone().filter(is_of_inverters));
        if tables.is_empty() {
            let counts = |it: &&Relation| it.role == Role::Plain && (it.kind.is_output() || it.known_name() == POWER);
            let used = Vec::from_iter(self.relations.iter().filter(counts).filter_map(|it| self.table_of(it)));
            tables.extend(declared.filter(|table| used.contains(table) && self.kind_of(table).is_none()));
        }
        tables.extend(Some(INVERTER).filter(|it| is_of_inverters(it) && !tables.contains(it)));
        tables
    }
}
