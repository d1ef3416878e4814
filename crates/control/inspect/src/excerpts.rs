//! A question about a few rows is answered on only their pieces of the grid, which are usually their feeders. So `why`, a feeder's
//! page and SCADA's points cost the same on any grid, and after any fact.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use poletop_compiler::Pieces;
use poletop_keeper::Snapshot;
use poletop_language::RelationId;

use crate::world::{Atlas, World};
use crate::{Error, Inspector, lock};

const MOST_KEPT: usize = 64;

type Ids = BTreeSet<(RelationId, String)>;

#[derive(Default)]
pub struct Excerpts {
    pieces: Option<Pieces>,
    /// All of one revision, newest first.
    recent: VecDeque<(Ids, Arc<World>)>,
}

impl Inspector {
    /// One that has at least these rows. Each is given by its relation's name and its first cells, of which `_` could be anything.
    pub(crate) fn world_around<'a>(
        &self,
        snapshot: &Snapshot,
        rows: impl IntoIterator<Item = (&'a str, Vec<&'a str>)>,
    ) -> Result<Arc<World>, Error> {
        self.excerpt(&self.atlas(snapshot)?, rows).map_or_else(|| self.world(snapshot), Ok)
    }

    /// `None` if they need the whole grid.
    fn excerpt<'a>(
        &self,
        atlas: &Arc<Atlas>,
        rows: impl IntoIterator<Item = (&'a str, Vec<&'a str>)>,
    ) -> Option<Arc<World>> {
        let (mut excerpts, program, mut ids) = (lock(&self.excerpts), &atlas.program, Ids::new());
        let Excerpts { pieces, recent } = &mut *excerpts;
        pieces.take_if(|pieces| !pieces.are_of(program));
        let pieces = pieces.get_or_insert_with(|| Pieces::new(program));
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
        let world = Arc::new(World::of_excerpt(atlas.clone(), grid).ok()?);
        let recent = &mut lock(&self.excerpts).recent;
        recent.truncate(MOST_KEPT - 1);
        recent.push_front((ids, world.clone()));
        Some(world)
    }
}
