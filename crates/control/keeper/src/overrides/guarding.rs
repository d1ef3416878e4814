//! A change that has compiled is checked against the overrides in force by then, and the schedules' rows, which no compiler is sent.

use poletop_language::{Diagnostic, Diagnostics};
use poletop_plan::overrides::Piece;

use super::overruling::{Orders, Overruled, could_overrule, escaped, overruled_anew};
use crate::job::{Product, consent_to};
use crate::ledger::{Content, Edit, Overrides, Schedules};
use crate::{Change, Keeper, Request};

impl Overrides {
    fn each_in_pieces(&self) -> Vec<Vec<&Piece>> {
        self.in_force.values().map(|saved| saved.pieces.iter().map(|piece| &**piece).collect()).collect()
    }

    fn could_overrule_any(&self) -> bool {
        self.in_force.values().any(|saved| could_overrule(&saved.terms))
    }

    /// For rows that are saved under an override which overrules them.
    pub(crate) fn warnings_of(&self, content: &Content, schedules: [&Schedules; 2], now_s: i64) -> String {
        let orders = schedules.map(|schedules| Orders { content, schedules, now_s });
        overruled_anew(&self.each_in_pieces(), orders)
            .iter()
            .map(|it| format!("warning: {}\n", it.shelved.what))
            .collect()
    }
}

impl Keeper {
    /// Such a fact may be refused after its compile, so it shares that with no other.
    pub(crate) fn could_bring_devices_under_an_override(&self, change: &Change) -> bool {
        let (Change::Put { relation, .. } | Change::Delete { relation, .. }) = change else { return false };
        self.ahead().content.is_switched_by(relation) && self.ahead().overrides.could_overrule_any()
    }

    /// The check, for another thread. `None` if no override could be concerned.
    ///
    /// A tag must be saved whatever overrules it, so that is only warned of. No fact may move a device that another holds.
    pub(crate) fn guard_of_overrides(
        &self,
        request @ Request { change, .. }: &Request,
        edits: &[Edit],
    ) -> Option<impl FnOnce(Product) -> Result<Product, String> + Send + use<>> {
        let (ahead, is_a_deploy) = (self.ahead(), edits.iter().any(Edit::is_deploy));
        let is_concerned = match is_a_deploy {
            true => ahead.overrides.in_force.values().any(|it| !it.terms.is_a_stop()),
            false => edits.iter().any(Edit::is_a_put_or_a_delete) && ahead.overrides.could_overrule_any(),
        };
        is_concerned.then_some(())?;
        let (content, schedules, overrides) = (ahead.content.clone(), ahead.schedules.clone(), ahead.overrides.clone());
        let (revision, now_s) = (ahead.next_revision(), request.present_s(self.clock.wall.as_secs()) as i64);
        let shelve = change.terms().filter(|_| !change.is_a_restore()).map(|terms| terms.shelve);
        Some(move |mut product: Product| {
            let (mut after, overrides) = (Content::clone(&content), overrides.each_in_pieces());
            product.edits.iter().for_each(|edit| after.edit(edit.clone(), revision));
            let orders = [&*content, &after].map(|content| Orders { content, schedules: &schedules, now_s });
            let overruled = overruled_anew(&overrides, orders);
            let moved = overruled.iter().filter(|it| it.is_brought_under && !is_a_deploy);
            let refusals = Diagnostics(moved.map(refusal).collect());
            if !refusals.is_empty() {
                return Err(refusals.to_string());
            }
            let lost = overruled.into_iter().map(|it| it.shelved).chain(escaped(&overrides, [&content, &after]));
            let lost = Vec::from_iter(lost);
            product.warnings.extend(lost.iter().map(|it| format!("warning: {}\n", it.what)));
            shelve.map_or(Ok(()), |allowed| consent_to(lost, &allowed)).map_err(|it| it.to_string())?;
            Ok(product)
        })
    }
}

fn refusal(Overruled { shelved, .. }: &Overruled) -> Diagnostic {
    Diagnostic::error(&shelved.what)
        .help("first lift that override. If it is given again afterwards, the command will ask")
}
