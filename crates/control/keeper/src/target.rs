//! Which programs a change is of, and whether it is of the grid model. Changes with different targets never get in each other's way.

use poletop_plan::{ProgramName, Revision};

use crate::Change;
use crate::ledger::Content;

#[derive(Clone, Default)]
pub struct Target {
    pub programs: Vec<ProgramName>,
    pub grid: bool,
}

impl Target {
    /// An error says why that is not clear. The promotion of a shadow that is not there has no target.
    pub fn of(change: &Change, content: &Content) -> Result<Target, String> {
        let (programs, one) =
            (&content.programs, |name: &ProgramName| Target { programs: vec![name.clone()], grid: false });
        Ok(match change {
            Change::Deploy { grid, .. } => Target { programs: change.programs_named(), grid: grid.is_some() },
            Change::PatchGrid { .. } => Target { programs: Vec::new(), grid: true },
            Change::Rollback { program: None, grid: false, .. } => one(&programs.unnamed()?).widened(content),
            Change::Rollback { program, grid, .. } => Target { programs: Vec::from_iter(program.clone()), grid: *grid },
            Change::Remove { program, .. } | Change::Drop { program: Some(program) } => one(program),
            Change::Drop { program: None } => one(&programs.unnamed_shadow()?),
            Change::Shadow { program } => one(&program.program()),
            Change::Promote { fingerprint, .. } => {
                let reviewed = programs.shadows.iter().find(|(_, it)| it.text.fingerprint() == *fingerprint);
                reviewed.map(|(name, _)| one(name)).unwrap_or_default()
            }
            Change::Restore { .. } => {
                Target { programs: programs.editions().iter().map(|(name, _)| (*name).clone()).collect(), grid: true }
            }
            _ => Target::default(),
        })
    }

    /// Of the deploy that was saved as this revision, if that is still kept.
    pub fn of_deploy(revision: Revision, content: &Content) -> Option<Target> {
        let deploy = content.deploys.iter().find(|it| it.revision == revision)?;
        let editions = content.programs.editions().into_iter().filter(|(_, it)| it.revision == revision);
        Some(Target { programs: editions.map(|(name, _)| name.clone()).collect(), grid: deploy.is_of_the_grid })
    }

    /// While there is only one program, that and the grid model go together.
    pub fn widened(self, content: &Content) -> Target {
        match Vec::from_iter(content.programs.in_force())[..] {
            [(only, ..)] if self.programs.iter().all(|it| it == only) => {
                Target { programs: vec![only.clone()], grid: true }
            }
            _ => self,
        }
    }

    /// The last deploy of any of it. Patches do not count.
    pub fn last_deploy(&self, content: &Content) -> Option<Revision> {
        let editions = self.programs.iter().filter_map(|name| content.programs.last_edition_of(name));
        let of_the_grid = content.deploys_but_for_patches().find(|it| self.grid && it.is_of_the_grid);
        editions.map(|it| it.revision).chain(of_the_grid.map(|it| it.revision)).max()
    }
}
