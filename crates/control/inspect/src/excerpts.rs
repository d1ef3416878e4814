//! A question about a few rows is answered on only their pieces of the grid, which are usually their feeders. So `why`, a feeder's
//! page and SCADA's points cost the same on any grid, and after any fact.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use poletop_compiler::Pieces;
use poletop_language::{Program, RelationId};

use crate::world::{Atlas, World};
use crate::{Error, Inspector, lock};

const MOST_KEPT: usize = 64;

type Ids = BTreeSet<(RelationId, String)>;

/// Those of one program.
pub struct Excerpts {
    pieces: Pieces,
    /// All of one revision, newest first.
    recent: VecDeque<(Ids, Arc<World>)>,
}

impl Excerpts {
    fn of<'a>(program: &Program, all: &'a mut Vec<Excerpts>) -> &'a mut Excerpts {
        let place = all.iter().position(|it| it.pieces.are_of(program)).unwrap_or_else(|| {
            all.push(Excerpts { pieces: Pieces::new(program), recent: VecDeque::new() });
            all.len() - 1
        });
        &mut all[place]
    }
}

impl Inspector {
    /// One that has at least these rows. Each is given by its relation's name and its first cells, of which `_` could be anything.
    pub(crate) fn world_around<'a>(
        &self,
        atlas: &Arc<Atlas>,
        program: &Program,
        rows: impl IntoIterator<Item = (&'a str, Vec<&'a str>)>,
    ) -> Result<Arc<World>, Error> {
        self.excerpt(atlas, program, rows).map_or_else(|| self.world_of(atlas, program), Ok)
    }

    /// `None` if they need the whole grid.
    fn excerpt<'a>(
        &self,
        atlas: &Arc<Atlas>,
        program: &Program,
        rows: impl IntoIterator<Item = (&'a str, Vec<&'a str>)>,
    ) -> Option<Arc<World>> {
        let (mut excerpts, mut ids) = (lock(&self.excerpts), Ids::new());
        excerpts.retain(|it| atlas.programs.iter().any(|program| it.pieces.are_of(program)));
        let Excerpts { pieces, recent } = Excerpts::of(program, &mut excerpts);
        for (relation, cells) in
            rows.into_iter().filter_map(|(name, cells)| Some((program.relation_named(name)?, cells)))
        {
            let cells = Vec::from_iter(cells.into_iter().map(|cell| (cell != "_").then_some(cell)));
            ids.extend(pieces.locate(relation, &cells)?.into_iter().map(|(table, id)| (table, id.to_owned())));
        }
        recent.retain(|(_, world)| Arc::ptr_eq(&world.atlas, atlas));
        if let Some((_, world)) = recent.iter().find(|(known, _)| *known == ids) {
            return Some(world.clone());
        }
        let grid = pieces.around(atlas.whole_grid().ok()?, ids.iter().map(|(table, id)| (*table, id.as_str())))?;
        drop(excerpts);
        let world = Arc::new(World::of_excerpt(atlas.clone(), program.clone(), grid).ok()?);
        let mut excerpts = lock(&self.excerpts);
        let recent = &mut Excerpts::of(program, &mut excerpts).recent;
        recent.truncate(MOST_KEPT - 1);
        recent.push_front((ids, world.clone()));
        Some(world)
    }
}
