//! The controllers that keep the gateway's record: its hosts, and its own pole.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_plan::{Contact, KeyId, NodeId, Revocations, Signatures};
use poletop_protocol::Message;
use poletop_protocol::record::contents::{self, Memory};
use poletop_protocol::record::{Name, Record};

use super::exchange::{Exchange, Version};
use crate::Instant;
use crate::hosts::{Hosts, ROUTINE};
use crate::kept_rows::Rows;
use crate::outside::Outside;

/// Once a start has read one host's record, it waits this long for the others'. All are sent each jump, but only one need have it.
const OTHERS: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct Holders {
    pub pole: Option<NodeId>,
    exchanges: BTreeMap<NodeId, Exchange>,
    /// What each has shown, with the key that signed it, until the gateway knows whether that is retired.
    shown: BTreeMap<NodeId, (Memory, KeyId)>,
    /// `None` until the gateway knows its hosts.
    own: Option<Version>,
    /// Whether its rows are left out of that for their length.
    is_too_long: bool,
}

impl Holders {
    pub fn hear_name(&mut self, from: NodeId, name: Name, now: Instant) {
        self.exchanges.entry(from).or_insert(Exchange::NEW).hear_name(name, self.own.as_ref(), now);
    }

    /// Gives the hosts that it names, since only they may be able to tell an empty disk which keys are retired.
    pub fn hear_record(
        &mut self,
        from: NodeId,
        record: Record,
        signatures: &dyn Signatures,
        out: &mut Outside,
    ) -> &[Contact] {
        let Some(exchange) = self.exchanges.get_mut(&from).filter(|it| it.awaits_a_record()) else { return &[] };
        let opened = contents::open(&record, signatures).filter(|(_, key)| key.holder == NodeId::of(&out.name));
        out.counters.forged += u64::from(opened.is_none() && record != Record::default());
        exchange.hear_record(record);
        self.shown.remove(&from);
        opened.map_or(&[], |opened| &self.shown.entry(from).or_insert(opened).0.hosts)
    }

    /// Takes in the records of the controllers that know of no more revocations than the gateway does.
    pub fn take_shown(&mut self, hosts: &Hosts, revocations: &Revocations, now: Instant) -> Vec<(NodeId, Memory)> {
        let mut believed = Vec::new();
        for (&id, exchange) in &mut self.exchanges {
            if let Some(shown) = exchange.shown().filter(|_| hosts.newest_at(id) <= revocations.last_revision()) {
                exchange.note_read(shown.clone(), now);
                believed.extend(self.shown.remove(&id).filter(|(_, key)| !revocations.bars(*key)).map(|it| (id, it.0)));
            }
        }
        believed
    }

    /// Whether the start has all that it can expect to be told. If its assignment is `outdated`, it may yet have other hosts.
    pub fn have_been_read(&self, hosts: &Hosts, is_outdated: bool, out: &mut Outside) -> bool {
        let read_at = |host| self.exchanges.get(&host).and_then(|it| it.read_at);
        let Some(first) = hosts.ids().filter_map(read_at).min() else { return false };
        let has_all =
            hosts.ids().all(|it| read_at(it).is_some()) && self.exchanges.values().all(|it| it.has().is_some());
        has_all && !is_outdated || out.has_come(first + OTHERS)
    }

    /// Makes the record that they are to have. It takes a signature only if it says something new.
    pub fn write(&mut self, hosts: &[Contact], last_command: u64, rows: &Rows, sign: &dyn Fn(&[u8]) -> Vec<u8>) {
        let mut record = contents::unsigned(hosts, last_command, rows.all());
        self.is_too_long = !contents::has_room_for_a_signature(&record);
        if self.is_too_long {
            record = contents::unsigned(hosts, last_command, &[]);
        }
        match self.own.as_mut().filter(|own| contents::says_the_same(&own.record, &record)) {
            Some(own) => own.edition = rows.edition(),
            None => {
                contents::sign(&mut record, sign);
                self.own = Some(Version::of(record, rows.edition()));
            }
        }
    }

    /// The gateway has a new key.
    pub fn drop_signature(&mut self) {
        self.own = None;
    }

    /// The latest edition of the rows that a host has. No jump waits for a copy that cannot be made.
    pub fn copied(&self, hosts: &Hosts) -> u64 {
        let Some(own) = &self.own else { return 0 };
        let editions = hosts.ids().filter_map(|host| self.exchanges.get(&host)?.edition(own));
        if self.is_too_long { own.edition } else { editions.max().unwrap_or(0) }
    }

    /// The newest stamp of a command that a host has been told.
    pub fn last_command(&self, hosts: &Hosts) -> u64 {
        let records = hosts.ids().filter_map(|host| self.exchanges.get(&host)?.has());
        records.filter_map(|it| contents::last_command(&it.record)).max().unwrap_or(0)
    }

    /// Whether any knew of a command before this start told it of one.
    pub fn knew_of_a_command(&self) -> bool {
        self.exchanges.values().any(|it| it.knew_of_a_command)
    }

    /// A pole is written to only by a start that has a permit, and so knows who its hosts really are.
    pub fn advance(&mut self, hosts: &Hosts, has_a_permit: bool, out: &mut Outside) {
        self.exchanges.retain(|&id, _| hosts.knows(id));
        for (&id, exchange) in &mut self.exchanges {
            let is_host = hosts.ids().any(|host| host == id);
            let is_wanted = |own: &&Version| match is_host {
                true => own.has_more_than_hosts || exchange.has().is_some_and(|it| !it.is_empty()),
                false => self.pole == Some(id) && has_a_permit && !out.links.is_strained(),
            };
            let own = self.own.as_ref().filter(is_wanted);
            if !exchange.is_open(own) {
                continue;
            }
            // No jump waits for the pole, so a busy row costs it one patch for each routine check-in.
            let is_current = |(has, own): (&Version, &Version)| contents::has_the_same_hosts(&has.record, &own.record);
            let may_wait = !is_host && exchange.has().zip(own).is_some_and(is_current);
            let rests_until = if may_wait { exchange.sent_at + ROUTINE } else { Instant::LONG_AGO };
            let (timeout, heard) = (out.links.timeout(id) + out.links.queueing(), out.links.heard(id));
            if exchange.due(timeout, heard).max(rests_until) <= out.now
                && let Some(talk) = exchange.say(own, out.now)
            {
                let twice = is_host && out.links.is_lossy() && !out.links.is_strained();
                out.links.send_copies(id, Message::Record(talk), twice);
            }
            out.wake_by(exchange.due(timeout, heard).max(rests_until));
        }
    }
}
