//! Looking inside a running cluster, as if the grid were one database.
//!
//! Gateways only say what they have, through their hosts. The keeper that is asked gathers that (`post`, `survey`, `readings`), and
//! evaluates it with the reference, so no controller does any work for a view that it does not already compute.
//! Every method of [`Inspector`] may block for seconds, and any number may run at once.

pub mod api;
mod atlas;
mod bearing;
mod census;
mod cut;
mod devices;
mod doubts;
mod drafts;
mod excerpts;
mod failsafes;
mod feeders;
mod idle;
mod keys;
mod naming;
mod outgrown;
mod periods;
mod post;
mod preview;
mod reach;
mod readings;
mod released;
mod rows;
mod scope;
mod selection;
mod setpoints;
mod shadow;
mod sides;
mod sites;
mod survey;
mod tables;
#[cfg(test)]
mod tests;
mod touched;
mod troubles;
mod verdict;
mod watched;
mod why;
mod world;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub use drafts::{check, deploys, programs_at};
pub use naming::full_name;
pub use poletop_compiler::{Pieces, sites_of_rows};
pub use poletop_controller::inspect::Errand;
use poletop_keeper::{Bounds, Snapshot};
use poletop_language::{Diagnostics, Program};
use poletop_plan::NodeId;
pub use post::Mailbox;
pub use world::Prepared;

use crate::census::Census;
use crate::excerpts::Excerpts;
use crate::post::Post;
use crate::survey::Surveys;
use crate::world::{Atlas, World};

const ALL_IS_LOST: &str = "the keepers have lost their saved changes, and do not know the programs and facts that the grid \
    still follows\nhelp: restore a backup with `poletop restore`. A deploy would lift every fact, such as a crew's tag";

pub struct Inspector {
    post: Post,
    surveys: Surveys,
    atlas: Mutex<Option<Arc<Atlas>>>,
    /// All of one atlas.
    worlds: Mutex<Vec<Arc<World>>>,
    excerpts: Mutex<Vec<Excerpts>>,
    last_shadow: Mutex<sides::LastShadow>,
    census: Mutex<Option<Arc<Census>>>,
    /// Those of the last question. They change with no revision.
    overrides: Mutex<Arc<Bounds>>,
    moves: reach::Moves,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Refused(String),
}

impl From<Diagnostics> for Error {
    fn from(diagnostics: Diagnostics) -> Error {
        Error::Refused(diagnostics.to_string())
    }
}

impl Error {
    fn unknown<'a>(what: &str, name: &str, known: impl IntoIterator<Item = &'a str>) -> Error {
        let hint = poletop_language::closest(name, known).map(|known| format!("; did you mean `{known}`?"));
        Error::NotFound(format!("there is no {what} `{name}`{}", hint.unwrap_or_default()))
    }
}

impl Inspector {
    /// `me` is the controller on this board. `send` is to give it the errands, and its replies go in the mailbox.
    pub fn new(me: NodeId, send: impl Fn(Vec<Errand>) + Send + Sync + 'static) -> (Inspector, Mailbox) {
        let (post, mailbox) = Post::new(me, Box::new(send));
        let (surveys, atlas, worlds, excerpts, last_shadow, census, overrides, moves) = Default::default();
        (Inspector { post, surveys, atlas, worlds, excerpts, last_shadow, census, overrides, moves }, mailbox)
    }

    /// Prepared once for each revision, while the other callers wait.
    fn atlas(&self, snapshot: &Snapshot) -> Result<Arc<Atlas>, Error> {
        *lock(&self.overrides) = snapshot.overrides.clone();
        let mut known = lock(&self.atlas);
        if let Some(atlas) = known.as_ref().filter(|it| it.copy == snapshot.copy && it.revision >= snapshot.revision) {
            return Ok(atlas.clone());
        }
        if snapshot.has_lost_changes && snapshot.deploys().next().is_none() {
            return Err(Error::Refused(ALL_IS_LOST.to_owned()));
        }
        let atlas = Atlas::prepare(snapshot, known.as_deref())?;
        Ok(known.insert(Arc::new(atlas)).clone())
    }

    /// Of the overview, which with one program is that program.
    fn world(&self, snapshot: &Snapshot) -> Result<Arc<World>, Error> {
        let atlas = self.atlas(snapshot)?;
        self.world_of(&atlas, &atlas.program)
    }

    /// Of one of the atlas's programs, or its overview. It takes far longer than an atlas, since the reference must be made
    /// ready for the whole grid.
    fn world_of(&self, atlas: &Arc<Atlas>, program: &Program) -> Result<Arc<World>, Error> {
        let mut known = lock(&self.worlds);
        known.retain(|world| Arc::ptr_eq(&world.atlas, atlas));
        if let Some(world) = known.iter().find(|world| world.in_force.program().source == program.source) {
            return Ok(world.clone());
        }
        let world = Arc::new(World::new(atlas.clone(), program.clone(), atlas.whole_grid()?.clone())?);
        known.push(world.clone());
        Ok(world)
    }
}

/// All that is locked here is a cache, so a holder's panic spoils nothing.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
