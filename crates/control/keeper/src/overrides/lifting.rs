//! Which overrides a lift ends. A lift may be held up for long, and must not end one that was given meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::directive::Subject;
use poletop_plan::overrides::{Override, STOP};

use crate::ledger::OverrideStep;
use crate::{Dated, Keeper, Request, printable, shortened};

const WHICH_BYTES: usize = 400;

/// Far longer than a client goes on trying.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// When each recent override and lift was first sent, at the latest.
#[derive(Default)]
pub struct FirstSent(BTreeMap<Subject, Sent>);

type Sent = (Instant, Option<Dated>);

impl FirstSent {
    pub fn note(&mut self, subject: Subject, at: Instant, dated: Option<Dated>) {
        let known = self.0.entry(subject).or_insert((at, dated));
        *known = (at.min(known.0), known.1.or(dated));
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, &mut (at, _)| now < at + REMEMBERED_FOR);
    }
}

impl Keeper {
    /// Call it before the request is submitted. Otherwise that counts as sent when it first came here.
    pub fn note_first_sent(&mut self, request: &Request, at: Instant) {
        if request.change.is_of_an_override() && !self.is_logged(&request.id) {
            self.overrides.first_sent.note(request.subject(), at, request.dated);
        }
    }

    /// Several operators may each have given a stop. The warnings name those that are left.
    pub(super) fn to_lift(
        &self,
        lift: &Request,
        (name, force, ids): (&str, bool, &[String]),
    ) -> Result<(Vec<Subject>, String), String> {
        let sent = self.overrides.first_sent.0.get(&lift.subject()).copied().unwrap_or((self.now, None));
        let mut subjects = lift.stops_in_doubt();
        let names_none = subjects.is_empty();
        let is_meant = |subject: Subject| match ids {
            [] if names_none => !self.was_given_after(subject, sent),
            ids => ids.contains(&subject.to_string()),
        };
        let named = self.ahead().overrides.named(name).filter(|(subject, _)| !subjects.contains(subject));
        let (ended, left): (Vec<_>, Vec<_>) =
            named.partition(|&(subject, it)| is_meant(subject) && (force || it.owner == lift.operator));
        subjects.extend(ended.iter().map(|&(subject, _)| subject));
        if !subjects.is_empty() {
            let warning = |(_, it): &(_, &Override)| {
                format!("warning: {}'s {name} is still in force: {}\n", it.owner, printable(&it.reason))
            };
            return Ok((subjects.into_iter().collect(), left.iter().map(warning).collect()));
        }
        Err(match (left.iter().find(|&&(subject, _)| is_meant(subject)), left.first()) {
            (Some((_, Override { owner, reason, .. })), _) => format!(
                "{name} is {owner}'s, for this reason: {}\nOnly they can lift it, or an administrator with --force",
                printable(reason)
            ),
            (_, Some((_, Override { owner, reason, .. }))) => {
                format!(
                    "this lift was meant for an earlier {name} than {owner}'s, which stays in force: {}",
                    printable(reason)
                )
            }
            _ => format!("no override named {name} is in force. `poletop overrides` lists those that are"),
        })
    }

    /// A stop is never refused, so a limited key has only its latest. That is logged first, and no gateway lets go between the two.
    pub(super) fn replace_earlier_stops(&mut self, stop: &Request) {
        let (overrides, new) = (&self.ahead().overrides, stop.subject());
        if stop.remit.is_none() || !overrides.in_force.contains_key(&new) {
            return;
        }
        let sent = self.overrides.first_sent.0.get(&new).copied().unwrap_or((self.now, None));
        let own = overrides.named(STOP).filter(|(_, it)| it.owner == stop.operator).map(|(subject, _)| subject);
        let earlier = Vec::from_iter(own.filter(|&subject| subject != new && !self.was_given_after(subject, sent)));
        if !earlier.is_empty() {
            self.log_override(Vec::new(), OverrideStep::Lift(earlier, None));
        }
    }

    /// For the history, if several overrides have this name: which of them these are.
    pub(super) fn which_of_several(&self, name: &str, subjects: &[Subject]) -> String {
        let named = Vec::from_iter(self.ahead().overrides.named(name));
        let ended = named.iter().filter(|(subject, _)| named.len() > 1 && subjects.contains(subject));
        let each = Vec::from_iter(ended.map(|(_, it)| format!("{}'s ({})", it.owner, it.reason)));
        if each.is_empty() {
            String::new()
        } else {
            shortened(&printable(&format!(": {}", each.join(", "))), WHICH_BYTES)
        }
    }

    /// Of one that never came to this keeper, only the calendar can tell. A date in the future shows nothing.
    fn was_given_after(&self, subject: Subject, (then, dated): Sent) -> bool {
        let by_calendar = || {
            let meanwhile = self.clock.wall.saturating_sub(self.now - then).as_secs() + 1..=self.clock.wall.as_secs();
            meanwhile.contains(&self.ahead().overrides.in_force[&subject].since_unix_s)
        };
        // This keeper's clock may have stood still in between. One machine that has sent both knows their order.
        let came_first = |(its, other): (Dated, Dated)| {
            its.machine != 0 && its.machine == other.machine && its.unix_ms < other.unix_ms
        };
        let known = self.overrides.first_sent.0.get(&subject);
        known.map_or_else(by_calendar, |&(sent, its)| sent > then && !its.zip(dated).is_some_and(came_first))
    }
}
