//! Whether a keeper may say that no stop is in force.
//!
//! Any keeper passes a stop on unsaved, so a leader's log does not show that there is none. After a time in which it did not
//! lead or did not run, the leader therefore asks the others. A follower repeats what its leader has just told it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::NodeId;
use poletop_plan::overrides::STOP;
use serde::{Deserialize, Serialize};

use crate::Keeper;
use crate::standing::{ASK_EVERY, SILENCE};
use crate::wire::Body;

/// A keeper that does not answer is waited for this long. By then the controllers have brought any stop that it passed on to
/// a part of the grid that the leader can reach.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Assurance {
    /// There only while this keeper leads.
    inquiry: Option<Inquiry>,
    /// As a follower: from the last answer to a read.
    leaders_word: Option<LeadersWord>,
}

struct Inquiry {
    term: u64,
    /// An answer to an earlier inquiry may have waited through a pause.
    number: u64,
    began: Instant,
    ticked: Instant,
    next_ask: Instant,
    /// Those that have said that they have no unsaved stop.
    cleared: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct LeadersWord {
    /// Of the saved overrides that are in force. One gets its revision only after any compile, so that does not show them.
    digest: u64,
    doubt: Option<String>,
}

impl Keeper {
    /// Why the overrides that this keeper lists may lack one. A follower's answer is as new as its last [`Keeper::read_anywhere`].
    pub fn doubt_of_overrides(&self) -> Option<String> {
        let doubt = match &self.overrides.assurance.leaders_word {
            _ if self.is_leader() => self.leaders_doubt(),
            Some(word) if word.digest == self.digest_of_overrides() => word.doubt.clone(),
            _ => return Some(format!("{} has yet to catch up with a leader", self.name)),
        };
        doubt.filter(|_| !self.has_a_stop())
    }

    pub(crate) fn leaders_word(&self) -> LeadersWord {
        let unsaved = || self.has_an_unsaved_stop().then(|| "a stop has been given, and is being saved".to_owned());
        LeadersWord { digest: self.digest_of_overrides(), doubt: unsaved().or_else(|| self.leaders_doubt()) }
    }

    pub(crate) fn hear_leaders_word(&mut self, word: LeadersWord) {
        self.overrides.assurance.leaders_word = Some(word);
    }

    pub(super) fn inquire_about_stops(&mut self) {
        let (now, term) = (self.now, self.raft.raft.term);
        let mut inquiry = match self.overrides.assurance.inquiry.take() {
            _ if !self.is_leader() => return,
            Some(inquiry) if inquiry.is_unbroken(term, now) => Inquiry { ticked: now, ..inquiry },
            _ => Inquiry {
                term,
                number: self.random.u64(..),
                began: now,
                ticked: now,
                next_ask: now,
                cleared: BTreeSet::new(),
            },
        };
        if now >= inquiry.next_ask {
            inquiry.next_ask = now + ASK_EVERY;
            for keeper in self.awaited_by(&inquiry).into_keys() {
                self.send(keeper, Body::AnyStops(inquiry.number));
            }
        }
        self.overrides.assurance.inquiry = Some(inquiry);
    }

    /// With one, it says nothing until that is saved.
    pub(crate) fn answer_about_stops(&mut self, leader: NodeId, number: u64) {
        if !self.has_an_unsaved_stop() {
            self.send(leader, Body::NoStops(number));
        }
    }

    pub(crate) fn hear_of_no_stops(&mut self, from: NodeId, number: u64) {
        if let Some(inquiry) = self.overrides.assurance.inquiry.as_mut().filter(|it| it.number == number) {
            inquiry.cleared.insert(from);
        }
    }

    fn leaders_doubt(&self) -> Option<String> {
        let inquiry = self.overrides.assurance.inquiry.as_ref();
        let Some(inquiry) = inquiry.filter(|it| self.is_in_office() && it.is_unbroken(self.raft.raft.term, self.now))
        else {
            return Some(format!("{} has only just begun to lead, or was paused", self.name));
        };
        if self.overrides.unsaved.is_told_of_one(self.now) {
            return Some("another keeper has passed a stop on, which the leader has yet to save".to_owned());
        }
        let awaited = Vec::from_iter(self.awaited_by(inquiry).into_values()).join(", ");
        (!awaited.is_empty()).then(|| format!("the leader has yet to hear whether {awaited} passed a stop on"))
    }

    /// Each with its name.
    fn awaited_by(&self, inquiry: &Inquiry) -> BTreeMap<NodeId, String> {
        let keepers = self.ledger().everyone().filter(|_| self.now - inquiry.began < ANSWER_WITHIN);
        let awaited = keepers.filter(|it| it.id() != self.me && !inquiry.cleared.contains(&it.id()));
        awaited.map(|it| (it.id(), it.name.to_string())).collect()
    }

    fn has_a_stop(&self) -> bool {
        self.overrides_in_force().values().any(|it| it.name == STOP)
    }

    fn has_an_unsaved_stop(&self) -> bool {
        let saved = &self.ledger().overrides.in_force;
        self.overrides_in_force().iter().any(|(subject, it)| it.name == STOP && !saved.contains_key(subject))
    }

    fn digest_of_overrides(&self) -> u64 {
        self.ledger().overrides.in_force.keys().fold(0, |digest, subject| digest ^ subject.0)
    }
}

impl Inquiry {
    /// Whether its keeper has led, and run, ever since it began.
    fn is_unbroken(&self, term: u64, now: Instant) -> bool {
        self.term == term && now - self.ticked < SILENCE
    }
}
