//! What a key that is limited to some programs, facts and schedules may change. All that is not listed here is refused.

use poletop_plan::{Owned, Remit};

use crate::ledger::Content;
use crate::target::Target;
use crate::{Change, printable};

/// Why a key with this remit may not make the change, if so. `has_a_loss` says that the keepers have lost saved changes.
pub fn objection(remit: &Remit, change: &Change, content: &Content, has_a_loss: bool) -> Option<String> {
    let lacks = |kind: Owned, name: &str| {
        (!remit.covers(kind, name)).then(|| format!("change the {} {}", kind.word(), printable(name)))
    };
    let beyond = match change {
        // A lift ends only its sender's own stops.
        Change::Stop { .. } | Change::Lift { force: false, .. } => None,
        _ if has_a_loss => Some("answer a loss of saved changes, which bears on every program".to_owned()),
        Change::Put { relation, .. } | Change::PutFile { relation, .. } | Change::Delete { relation, .. } => {
            lacks(Owned::Fact, relation)
        }
        Change::Schedule { drops_lost: true, .. } | Change::Schedule { beneath: true, .. } => {
            Some("answer a loss of saved rows, which bears on every schedule".to_owned())
        }
        Change::Schedule { relation, .. } | Change::ClearSchedule { relation } => lacks(Owned::Schedule, relation),
        Change::Deploy { insist: true, .. } | Change::Promote { insist: true, .. } => {
            Some("insist, since all programs share the boards".to_owned())
        }
        Change::Deploy { .. }
        | Change::PatchGrid { .. }
        | Change::Rollback { .. }
        | Change::Remove { .. }
        | Change::Shadow { .. }
        | Change::Promote { .. }
        | Change::Drop { .. } => match Target::of(change, content) {
            Ok(Target { programs, grid }) => {
                let of_the_grid = || grid.then(|| "change the grid model".to_owned());
                programs.iter().find_map(|name| lacks(Owned::Program, name.as_str())).or_else(of_the_grid)
            }
            Err(unclear) => return Some(unclear),
        },
        Change::SendCommand { output, .. } | Change::DismissCommand { output, .. } => {
            let mut own = content.programs.checked().iter().filter(|it| remit.covers(Owned::Program, it.name.as_str()));
            let is_own = own.any(|program| program.output(output).is_some());
            (!is_own).then(|| format!("settle a command of {}, which none of its programs sets", printable(output)))
        }
        Change::Override { .. } => Some("give an override, which overrules every program".to_owned()),
        _ => Some(format!("{change}")),
    };
    beyond.map(|what| format!("this key is limited to {remit}, so it may not {what}"))
}
