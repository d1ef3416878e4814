//! The overrides in force, as operators see them. A keeper can say this with no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::Number;
use poletop_plan::directive::{Headcount, Subject};
use poletop_plan::overrides::{Override, Piece, STOP};
use poletop_plan::permit::ForGateways;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::CensusJob;
use crate::{Action, Bounds, Keeper};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OverrideInForce {
    /// Tells apart the stops of several operators, which have one name.
    pub id: String,
    pub name: String,
    pub owner: String,
    pub reason: String,
    pub output: String,
    pub at_least: Option<String>,
    pub at_most: Option<String>,
    /// Each as `table/id`. With none it is on every device.
    pub on: Vec<String>,
    /// When it was saved. `None` if it has been passed on to the gateways, and is not known to be saved.
    pub since_unix_s: Option<u64>,
    pub ends_in_s: Option<u64>,
}

impl Keeper {
    /// The first so many, by this keeper's own ledger. Stops come first, and then the newest.
    pub fn overrides(&self, most: usize) -> Vec<OverrideInForce> {
        let saved = &self.ledger().overrides.in_force;
        let mut all = Vec::from_iter(self.overrides_in_force());
        all.sort_by_key(|(subject, it)| {
            (it.name != STOP, saved.get(subject).map(|it| std::cmp::Reverse(it.since_unix_s)))
        });
        let describe = |(subject, terms): (Subject, &Override)| {
            let (Override { name, owner, reason, output, allowed, .. }, saved) = (terms.clone(), saved.get(&subject));
            let rows = BTreeSet::from_iter(self.pieces_of(subject).flat_map(|piece| piece.covers()).map(|it| &*it.row));
            OverrideInForce {
                id: subject.to_string(),
                name,
                owner,
                reason,
                output,
                at_least: allowed.at_least.map(Number::short),
                at_most: allowed.at_most.map(Number::short),
                on: rows.into_iter().map(str::to_owned).collect(),
                since_unix_s: saved.map(|it| it.since_unix_s),
                ends_in_s: saved.and_then(|it| it.ends).map(|ends| ends.saturating_sub(self.clock.time).as_secs()),
            }
        };
        all.into_iter().take(most).map(describe).collect()
    }

    pub(crate) fn overrides_in_force(&self) -> BTreeMap<Subject, &Override> {
        let (saved, found) = (&self.ledger().overrides, &self.overrides.found);
        let unsaved = found.values().map(|directive| (directive.subject, &*directive.piece.of));
        let all = unsaved.chain(saved.in_force.iter().map(|(&subject, it)| (subject, &*it.terms)));
        all.filter(|(subject, _)| !saved.lifted.contains(subject) && !self.overrides.found_lifts.contains(subject))
            .collect()
    }

    pub(crate) fn bounds(&self) -> Bounds {
        let pieces = |subject| self.pieces_of(subject).map(move |piece| (subject, piece.clone()));
        self.overrides_in_force().into_keys().flat_map(pieces).collect()
    }

    fn pieces_of(&self, subject: Subject) -> impl Iterator<Item = &Arc<Piece>> {
        let saved = self.ledger().overrides.in_force.get(&subject).into_iter().flat_map(|it| &it.pieces);
        saved.chain(self.overrides.found.range(subject.pieces()).map(|(_, directive)| &directive.piece))
    }

    /// Has the controller on this board ask the gateways. `None` if no such override is in force.
    pub fn begin_headcount(&mut self, headcount: Headcount) -> Option<CensusJob> {
        self.overrides_in_force().get(&headcount.subject)?;
        self.spread_overrides();
        self.actions.push_back(Action::SendToGateways(ForGateways::Headcount(headcount)));
        Some(CensusJob {
            content: self.ledger().content.clone(),
            pieces: self.pieces_of(headcount.subject).cloned().collect(),
        })
    }
}
