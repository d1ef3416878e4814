//! Cuts the pieces that some ids are in out of a grid, for whoever would look at a few feeders of a large one.

use poletop_language::{Grid, Model, Program, RelationId};
use rayon::prelude::*;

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

    /// Lends them an index that has been built already. It is given back as of the edition that it had.
    pub(super) fn with_index<T>(
        program: &Program,
        links: &LinkColumns,
        rows: &mut Rows,
        work: impl FnOnce(&mut Pieces) -> T,
    ) -> T {
        let edition = rows.edition().clone();
        let mut pieces = Pieces { program: program.clone(), links: Some(links.clone()), rows: std::mem::take(rows) };
        let result = work(&mut pieces);
        *rows = pieces.rows;
        rows.follow(program, links, &edition);
        result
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

    /// Cuts the whole into such grids, of about so many rows each, and works on them side by side. A change to one piece
    /// seldom changes any grid but its own.
    pub fn divide<T: Send>(&mut self, whole: &Grid, rows: usize, work: impl Fn(&Grid) -> T + Sync) -> Vec<T> {
        let links = self.links.as_ref().filter(|_| Model::can_bind_in_pieces(&self.program, whole));
        let Some(links) = links.filter(|_| whole.row_count() > rows) else { return vec![work(whole)] };
        // Each has a copy of the shared rows, which must not outweigh its own.
        let shared = self.program.relations.iter().enumerate().filter(|&(id, _)| links.is_shared(id));
        let shared_rows = shared.filter_map(|(_, it)| Some(whole.sheets.get(&it.name)?.row_count())).sum();
        self.rows.follow(&self.program, links, whole);
        let division = Division { program: &self.program, links, rows: &self.rows };
        let lots = division.lots((whole.row_count() / rows.max(shared_rows)).next_power_of_two());
        lots.into_par_iter().with_max_len(1).map(|groups| work(&division.excerpt(&groups, whole).grid)).collect()
    }
}
