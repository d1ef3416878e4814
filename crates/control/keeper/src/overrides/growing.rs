//! Foretells what overrides will gain by a deploy. Once that is saved their new pieces cannot be refused, whatever memory they take.

use std::collections::BTreeSet;
use std::sync::Arc;

use poletop_plan::overrides::Override;
use serde::{Deserialize, Serialize};

use super::covering::{Finder, open_as_switched};
use crate::Keeper;
use crate::footprint::Size;
use crate::ledger::Content;

/// An override on some rows, without its devices.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    terms: Arc<Override>,
    rows: BTreeSet<Arc<str>>,
    size: Size,
}

impl Keeper {
    pub(crate) fn outlines_of_overrides(&self) -> Vec<Outline> {
        let all = self.ahead().overrides.in_force.iter().map(|(&subject, saved)| Outline {
            terms: saved.terms.clone(),
            rows: saved.pieces.iter().flat_map(|piece| piece.covers()).map(|cover| cover.row.clone()).collect(),
            size: self.sizes.of(subject, &saved.pieces),
        });
        all.filter(|it| !it.rows.is_empty()).collect()
    }

    /// One that has only been passed on counts too.
    pub(crate) fn knows_of_a_stop(&self) -> bool {
        let logged = &self.ahead().overrides;
        let unsaved = self.overrides.found.values().filter(|it| !logged.lifted.contains(&it.subject));
        logged.in_force.values().map(|it| &it.terms).chain(unsaved.map(|it| &it.piece.of)).any(|it| it.is_a_stop())
    }
}

/// A device that returns to its row is covered already. A rollback must not be refused in vain, so it is presumed to bring such.
pub fn growth(overrides: &[Outline], before: &Content, after: &Content, is_a_rollback: bool) -> Option<Size> {
    let opened = [open_as_switched(before)?, open_as_switched(after)?];
    let [mut old, mut new] = opened.each_ref().map(|(program, grid, topology)| Finder::new(program, grid, topology));
    let mut total = Size::default();
    for Outline { terms, rows, size } in overrides {
        let (mut known, mut all) = (BTreeSet::new(), BTreeSet::new());
        for row in rows {
            let members = old.members_of(row).into_iter().flatten().filter(|_| !is_a_rollback);
            known.extend(members.map(|member| (old.gateway_of(member), member)));
            all.extend(new.members_of(row).into_iter().flatten());
        }
        all.extend(known.iter().map(|&(_, member)| member));
        let gained = Size::of_an_override(&new.pieces(terms, all, &known));
        total = total + gained.beyond(if is_a_rollback { *size } else { Size::of_an_override(&BTreeSet::new()) });
    }
    Some(total)
}
