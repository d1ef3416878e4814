//! The reference, made ready on a few feeders at a time. Those run side by side, and a new revision keeps all that it leaves alone.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use poletop_inspect::{Pieces, Prepared};
use poletop_language::{Grid, Program, RelationId};
use rayon::prelude::*;

/// Of the grid model, in one reference. A run on so few stays in the processor's cache.
pub const ROWS: usize = 8_192;

#[derive(Default)]
pub struct References {
    /// Each with the digest of the rows that it was made from.
    all: Vec<(blake3::Hash, Arc<Prepared>)>,
    /// By relation.
    unknown: Vec<Option<String>>,
}

impl References {
    /// For another revision, with about so many rows in each. A grid that the program does not divide has one.
    pub fn then(&self, program: &Program, grid: &Grid, rows: usize) -> Result<References> {
        let prepare = |piece: &Grid| {
            let digest = digest(piece);
            match self.all.iter().find(|(known, it)| *known == digest && it.program().source == program.source) {
                Some(known) => Ok(known.clone()),
                None => Prepared::without_sites(program.clone(), piece).map(|it| (digest, Arc::new(it))),
            }
        };
        let all: Result<Vec<_>, _> = Pieces::new(program).divide(grid, rows, prepare).into_iter().collect();
        let all = all.map_err(|errors| anyhow!("{errors}"))?;
        let unknown = (0..program.relations.len()).map(|id| all.iter().find_map(|(_, it)| it.why_unknown(id)));
        Ok(References { unknown: unknown.collect(), all })
    }

    /// Each device is in just one of them, with all that it could depend on.
    pub fn par_iter(&self) -> impl IndexedParallelIterator<Item = &Prepared> {
        self.all.par_iter().map(|(_, prepared)| &**prepared)
    }

    /// Why nothing is known of what the rules give a relation, if that is so anywhere.
    pub fn why_unknown(&self, relation: RelationId) -> Option<&str> {
        self.unknown[relation].as_deref()
    }
}

fn digest(grid: &Grid) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    // A fact's first row gives every other lot an empty file.
    let sheets = grid.sheets.iter().filter(|(_, sheet)| sheet.row_count() > 0);
    for text in sheets.flat_map(|(name, sheet)| [name, sheet.text()]) {
        hasher.update(&text.len().to_le_bytes()).update(text.as_bytes());
    }
    hasher.finalize()
}
