//! The programs in force and those that a change would leave, each ready to be run on the same readings.

use std::sync::Arc;

use poletop_keeper::{ProgramText, Snapshot};
use poletop_language::{Grid, Program};

use crate::world::{Prepared, World};
use crate::{Error, Inspector, lock};

/// The programs that run together.
pub type Side<'a> = Vec<&'a Prepared>;

pub struct Sides {
    /// Of the overview of those in force.
    pub world: Arc<World>,
    in_force: Vec<Arc<World>>,
    /// The places in `in_force` of those that stay as they are.
    kept: Vec<usize>,
    new: Vec<Prepared>,
    /// With the facts, after the change.
    pub grid: Grid,
}

impl Sides {
    pub fn both(&self) -> [Side<'_>; 2] {
        let in_force = Vec::from_iter(self.in_force.iter().map(|world| &world.in_force));
        let next = self.kept.iter().map(|&place| in_force[place]).chain(&self.new).collect();
        [in_force, next]
    }

    pub fn why_setpoints_are_unknown(&self) -> Option<String> {
        self.both().concat().into_iter().find_map(Prepared::why_setpoints_are_unknown)
    }
}

/// Those of the last shadow that was compared, which a console asks about every few seconds.
pub type LastShadow = Option<(ProgramText, Arc<Sides>)>;

impl Inspector {
    /// The outer error is of what is in force, and the inner one of the change.
    pub(crate) fn sides(&self, now: &Snapshot, after: &Snapshot) -> Result<Result<Sides, Error>, Error> {
        let atlas = self.atlas(now)?;
        let is_kept = |old: &Program, new: &Program| old.source == new.source && after.has_the_model_of(now);
        let prepare = || {
            let ((programs, grid), mut kept, mut new) = (after.all_in_force()?, Vec::new(), Vec::new());
            for program in programs.into_vec() {
                match atlas.programs.iter().position(|old| is_kept(old, &program)) {
                    Some(place) => kept.push(place),
                    None => new.push(Prepared::on(program, &grid)?),
                }
            }
            Ok((kept, new, grid))
        };
        let (kept, new, grid) = match prepare() {
            Ok(next) => next,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let in_force = atlas.programs.iter().map(|program| self.world_of(&atlas, program)).collect::<Result<_, _>>()?;
        Ok(Ok(Sides { world: self.world_of(&atlas, &atlas.program)?, in_force, kept, new, grid }))
    }

    pub(crate) fn sides_of_a_shadow(&self, now: &Snapshot, shadow: &ProgramText) -> Result<Arc<Sides>, Error> {
        let (atlas, mut last) = (self.atlas(now)?, lock(&self.last_shadow));
        let known = last.take().filter(|(text, sides)| text == shadow && Arc::ptr_eq(&sides.world.atlas, &atlas));
        let sides = match known {
            Some((_, sides)) => sides,
            None => Arc::new(self.sides(now, &now.with_program(shadow))??),
        };
        Ok(last.insert((shadow.clone(), sides)).1.clone())
    }
}
