//! Cuts the pieces that some ids are in out of a grid, for whoever would look at a few feeders of a large one.

use poletop_language::{Grid, Model, Program, RelationId};

use super::batches::Division;
use super::links::LinkColumns;
use super::rows::{LinkId, Rows};

/// For one program. It indexes the first grid that it is given, and after that only what changes.
pub struct Pieces {
    program: Program,
    /// `None` if the program's grids cannot be divided.
    links: Option<LinkColumns>,
    rows: Rows,
}

impl Pieces {
    pub fn new(program: &Program) -> Pieces {
        Pieces { program: program.clone(), links: LinkColumns::find(program), rows: Rows::default() }
    }

    pub fn are_of(&self, program: &Program) -> bool {
        self.program.source == program.source
    }

    /// Ids, each with its table, whose pieces have every row of the relation that begins with these cells. A cell that is
    /// `None` could be anything. The result is `None` if such rows could be anywhere.
    pub fn locate<'a>(&self, relation: RelationId, cells: &[Option<&'a str>]) -> Option<Vec<(RelationId, &'a str)>> {
        let links = self.links.as_ref()?;
        let id = links.of(relation).iter().find_map(|link| Some((link.table, (*cells.get(link.column)?)?)));
        (id.is_some() || links.is_shared(relation)).then(|| Vec::from_iter(id))
    }

    /// The program gives these pieces the same rows on this small grid as on the whole. It has every piece that a tie joins to them.
    pub fn around<'a>(&mut self, whole: &Grid, ids: impl Iterator<Item = (RelationId, &'a str)>) -> Option<Grid> {
        let links = self.links.as_ref().filter(|_| Model::can_bind_in_pieces(&self.program, whole))?;
        self.rows.follow(&self.program, links, whole);
        let division = Division { program: &self.program, links, rows: &self.rows };
        let group = division.over_all_bridges(ids.map(|(table, id)| LinkId::new(table, id)).collect());
        Some(division.excerpt(&[group], whole).grid)
    }
}
