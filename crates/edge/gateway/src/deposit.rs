//! Keeps the revocations of operators that a host has left here, and shows them whenever the keepers may have lost their log.

use std::time::Duration;

use poletop_plan::{NodeId, OperatorRevocation};
use poletop_protocol::Message;

use crate::{Gateway, Instant};

/// Nothing says that the keepers have heard, so they are shown so many times, this far apart.
const SHOWINGS: u32 = 6;
const GAP: Duration = Duration::from_secs(5);

/// The showings that are left.
pub struct Showings {
    left: u32,
    next: Instant,
}

impl Showings {
    pub const NONE: Showings = Showings { left: 0, next: Instant::LONG_AGO };

    pub fn begin(&mut self) {
        self.left = SHOWINGS;
    }
}

impl Gateway {
    pub(crate) fn hear_of_revoked_operators(&mut self, from: NodeId, all: Vec<OperatorRevocation>) {
        let out = &mut self.out;
        if !self.hosts.may_ask(from) || !out.links.may_show_a_seal(from) {
            return;
        }
        for new in all {
            if out.disk.saved().revoked_operators.contains(&new) {
                continue;
            }
            if !self.signatures.is_an_administrators(&new.statement(), &new.signature) {
                return out.links.note_forgery(from);
            }
            out.disk.hint(|saved| {
                saved.revoked_operators.retain(|it| it.operator != new.operator);
                saved.revoked_operators.push(new);
            });
        }
        out.links.send(from, Message::RevokedOperators(Vec::new()));
    }

    pub(crate) fn show_revoked_operators(&mut self) {
        let Gateway { showings, hosts, out, .. } = self;
        if out.disk.saved().revoked_operators.is_empty() {
            showings.left = 0;
        }
        if showings.left > 0 && out.has_come(showings.next) {
            *showings = Showings { left: showings.left - 1, next: out.now + GAP };
            for host in hosts.ids() {
                out.links.send(host, Message::RevokedOperators(out.disk.saved().revoked_operators.clone()));
            }
        }
    }
}
