//! Keepers with empty disks cannot tell a new cluster from one whose log has been lost. So before they save its first
//! plan, the leader's board asks some of that plan's controllers, the *witnesses*, what slices they have. It does the same
//! before a restore, which must not undo a lost change unasked.
//!
//! A witness answers with a poll, so one that has a newer slice is asked for it as proof, like any other that polls.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_plan::{NodeId, Revision};
use poletop_protocol::message::SliceTalk;

use super::Stock;
use crate::Instant;
use crate::outside::Outside;

/// No keeper waits for so long.
const GIVEN_UP: Duration = Duration::from_secs(10);

/// How far the witnesses have come with their answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Canvass {
    /// They have not been asked, or nothing has come from any that has yet to answer.
    #[default]
    Silent,
    /// One has been heard from, and has neither shown a newer slice nor said that it has none.
    Answering,
    /// None has a newer slice than has been shown.
    Over,
}

pub struct Witnesses {
    since: Instant,
    /// Those that have not said that they have no newer slice.
    awaited: BTreeSet<NodeId>,
}

impl Stock {
    pub fn begin_canvass(&mut self, awaited: BTreeSet<NodeId>, out: &mut Outside) {
        self.witnesses = Some(Witnesses { since: out.now, awaited });
        self.ask_witnesses(|_| true, out);
    }

    pub fn canvass(&self, out: &Outside) -> Canvass {
        match &self.witnesses {
            None if self.highest_revision > Revision(0) => Canvass::Over,
            Some(Witnesses { awaited, .. }) if awaited.is_empty() => Canvass::Over,
            Some(Witnesses { since, awaited }) if awaited.iter().any(|&it| out.links.heard(it) >= Some(*since)) => {
                Canvass::Answering
            }
            _ => Canvass::Silent,
        }
    }

    pub(super) fn ask_witnesses(&mut self, is_due: impl Fn(NodeId) -> bool, out: &mut Outside) {
        self.witnesses.take_if(|it| out.now - it.since > GIVEN_UP);
        for &witness in self.witnesses.iter().flat_map(|it| &it.awaited).filter(|&&it| is_due(it)) {
            out.tell(witness, SliceTalk::WhatHaveYou);
        }
    }

    pub(super) fn note_nothing_newer_at(&mut self, peer: NodeId) {
        if let Some(witnesses) = &mut self.witnesses {
            witnesses.awaited.remove(&peer);
        }
    }

    pub fn hear_what_have_you(&self, from: NodeId, out: &mut Outside) {
        if self.sources.includes(from) {
            self.poll(from, out);
        }
    }
}
