//! Runs a program's `topology` by itself, which needs neither readings nor a skeleton.

use poletop_language::feeders::Topology;
use poletop_language::{Diagnostics, Grid, Model, Program, Type};

use crate::limits::Limits;
use crate::prepare::{Recalled, static_views};

/// The grid has the facts in force.
pub fn topology(program: &Program, grid: &Grid) -> Result<Topology, Diagnostics> {
    let Some((view, Type::Id(table))) = program.topology.map(|id| (id, program.relations[id].columns[0].ty)) else {
        return Ok(Topology::default());
    };
    let (model, behind) = (Model::bind(program, grid)?, program.relations_behind([view]));
    let strata = Vec::from_iter(program.strata.iter().filter(|stratum| behind.contains(&stratum.relations[0])));
    let tables = static_views(program, &model, &strata, &Recalled::new(), Limits::of_grid(&model));
    let mut topology = Topology { table: program.relations[table].name.clone(), ..Topology::default() };
    for row in &tables.map_err(|refusal| refusal.diagnostic)?[view].rows {
        topology.feeders.entry(row[0].text().into()).or_default().push(row[1].text().into());
    }
    topology.feeders.values_mut().for_each(|feeders| feeders.sort());
    Ok(topology)
}
