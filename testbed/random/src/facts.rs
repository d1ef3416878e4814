//! Random changes that an operator might make.

use poletop_language::{Diagnostics, Grid, NamedRow, Program};

use crate::World;
use crate::dice::Dice;
use crate::schema::FACTS;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FactChange {
    /// Otherwise it is a delete, whose row has only the key, and may not be there.
    pub put: bool,
    pub relation: String,
    pub row: NamedRow,
}

impl FactChange {
    pub fn apply(&self, program: &Program, grid: &Grid) -> Result<Grid, Diagnostics> {
        if self.put {
            grid.put(program, &self.relation, &self.row)
        } else {
            grid.delete(program, &self.relation, &self.row)
        }
    }
}

impl World {
    /// Every random program declares every fact, though it may not read it, and stays valid whatever their rows.
    pub fn fact_change(&self, seed: u64) -> FactChange {
        let dice = &mut Dice::new("fact", seed);
        let (fact, put) = (&FACTS[dice.within(0..=FACTS.len() - 1)], dice.percent(65));
        let columns = if put { fact.columns } else { &fact.columns[..fact.key_len] };
        let row = columns.iter().map(|&(name, sort)| (name.into(), self.value(sort, dice))).collect();
        FactChange { put, relation: fact.name.into(), row }
    }
}
