//! Finds in the keepers' history what a point was last set to, by this outstation before a restart or by another.

use std::ops::Range;
use std::time::Instant;

use poletop_operator::Change;

use crate::keepers::Keepers;
use crate::points::Point;

/// The history may be long, so a search that runs out of time goes on with the point's next command.
#[derive(Default)]
pub struct Search {
    revisions: Range<u64>,
    /// Those from this on have been read.
    reached: u64,
    found: Option<Change>,
}

impl Search {
    /// The last of outstations' puts to the point's row before the end of these revisions, unless it is far before their start.
    /// `None` if that is not yet known.
    pub fn last_put(
        &mut self,
        keepers: &dyn Keepers,
        point: &Point,
        revisions: Range<u64>,
        deadline: Instant,
    ) -> Option<Option<&Change>> {
        if self.revisions != revisions {
            *self = Search { reached: revisions.end, revisions, found: None };
        }
        let is_to_the_point = |it: &Change| {
            let Change::Put { relation, row, .. } = it else { return false };
            *relation == point.relation && point.row.iter().all(|(column, cell)| row.get(column) == Some(cell))
        };
        while self.found.is_none() && self.reached > self.revisions.start {
            let (puts, first) = keepers.puts_before(self.reached, deadline)?;
            (self.found, self.reached) = (puts.into_iter().rfind(is_to_the_point), first.min(self.reached - 1));
        }
        Some(self.found.as_ref())
    }
}
