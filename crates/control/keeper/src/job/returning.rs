//! Works out what a rollback returns to, and what a removal takes away. Neither touches any other program.

use std::sync::Arc;

use poletop_language::{Diagnostic, Diagnostics, closest};
use poletop_plan::{ProgramName, Revision};

use super::decide::refuse;
use super::undoing::with_later_patches;
use crate::ledger::{Content, Deploy, Edit, NewTexts, listed};
use crate::target::Target;

/// By default, to just before the target's last deploy.
pub(super) fn roll_back(content: &Content, target: &Target, to: Option<Revision>) -> Result<Edit, Diagnostics> {
    let Some(oldest) = content.deploys.first() else { return refuse("nothing has been deployed yet") };
    if let Some(unknown) = target.programs.iter().find(|name| content.programs.editions_of(name).is_empty()) {
        return Err(no_such_program(content, unknown));
    }
    let to = to.or(target.last_deploy(content).map(|last| Revision(last.0 - 1))).unwrap_or(Revision(0));
    let deploy = content.deploys_but_for_patches().find(|deploy| deploy.revision <= to);
    if target.grid && deploy.is_none() {
        return refuse(format!("the keepers have no deploy before revision {}", oldest.revision));
    }
    let mut programs = NewTexts::new();
    for name in &target.programs {
        let editions = content.programs.editions_of(name);
        let Some(edition) = editions.iter().rfind(|it| it.revision <= to) else {
            let title = format!("the keepers have no deploy of {name} before revision {}", editions[0].revision);
            return Err(Diagnostic::error(title).help(format!("to take it away, `poletop remove {name}`")).into());
        };
        if edition.text.is_none() {
            check_removal(content, name)?;
        }
        programs.insert(name.clone(), edition.text.clone());
    }
    Ok(match deploy.filter(|_| target.grid) {
        Some(deploy) => with_the_model_of(deploy, programs, content),
        None => Edit::Restore { programs, model_of: None },
    })
}

fn with_the_model_of(deploy: &Deploy, programs: NewTexts, content: &Content) -> Edit {
    let patched = with_later_patches(deploy, &programs, content);
    match content.model().zip(content.model_of(deploy)) {
        Some((in_force, model)) if patched.is_some() || !content.is_kept_by_all(deploy) => {
            Edit::Remodel { programs, patch: Arc::new(in_force.patch_to(patched.as_ref().unwrap_or(model))) }
        }
        _ => Edit::Restore { programs, model_of: Some(deploy.revision) },
    }
}

/// Like a rollback, it may be what an emergency calls for.
pub(super) fn remove(content: &Content, name: &ProgramName) -> Result<Edit, Diagnostics> {
    check_removal(content, name)?;
    Ok(Edit::Restore { programs: [(name.clone(), None)].into(), model_of: None })
}

fn check_removal(content: &Content, name: &ProgramName) -> Result<(), Diagnostics> {
    if content.programs.text_of(name).is_none() {
        return Err(no_such_program(content, name));
    }
    if content.programs.in_force().count() == 1 {
        let error = Diagnostic::error(format!("{name} is the only program, so it cannot be removed"));
        return Err(error.help("first deploy the one that is to take its place").into());
    }
    Ok(())
}

fn no_such_program(content: &Content, name: &ProgramName) -> Diagnostics {
    let names = || content.programs.in_force().map(|(name, ..)| name);
    let help = match closest(name.as_str(), names().map(ProgramName::as_str)) {
        Some(meant) => format!("did you mean `{meant}`?"),
        None => format!("in force: {}", listed(names())),
    };
    Diagnostic::error(format!("no program `{name}` is in force")).help(help).into()
}
