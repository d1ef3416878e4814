//! Keeps each gateway's [record](poletop_protocol::record), on the disk too, and shows it to that gateway, or to keepers who are about
//! to release its devices.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::NodeId;
use poletop_plan::directive::FromTheField;
use poletop_protocol::Message;
use poletop_protocol::link::Sender;
use poletop_protocol::record::{Kept, Name, Record, RecordTalk, contents};
use poletop_protocol::timing::PATIENCE;

use crate::{Action, Controller, Instant};

pub struct Records {
    kept: BTreeMap<NodeId, Kept>,
    /// On the leader's board: when each controller last answered for each gateway.
    answers: BTreeMap<(NodeId, NodeId, Answer), Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Answer {
    Record,
    /// A depot hears half of the hosts of each site that it stocks, so any record among them has been shown.
    AllWereAsked,
}

impl Records {
    pub fn new(stored: Vec<(NodeId, Record)>) -> Records {
        let kept = stored.into_iter().map(|(gateway, record)| (gateway, record.into())).collect();
        Records { kept, answers: BTreeMap::new() }
    }

    pub fn name_of(&self, gateway: NodeId) -> Name {
        self.kept.get(&gateway).map(Kept::name).unwrap_or_default()
    }
}

impl Controller {
    pub(crate) fn hear_of_a_record(&mut self, sender: Sender, talk: RecordTalk) {
        let is_a_keeper = sender.id == self.out.me || self.stock.sources.keepers().contains(&sender.id);
        let is_a_depot = self.stock.sources.upstream().contains(&sender.id);
        match talk {
            _ if sender.is_gateway => self.hear_of_its_own_record(sender.id, talk),
            RecordTalk::Wanted { gateways, is_to_pass_on } if is_a_keeper => self.show_records(gateways, is_to_pass_on),
            RecordTalk::Wanted { gateways, .. } if is_a_depot => self.show_records(gateways, false),
            // It hosts a site of another area.
            RecordTalk::Wanted { .. } => {}
            RecordTalk::Of(gateway, record) => self.open_for_the_keeper(sender.id, gateway, &record),
            _ => self.out.counters.forged += 1,
        }
    }

    fn hear_of_its_own_record(&mut self, gateway: NodeId, talk: RecordTalk) {
        let (kept, out) = (self.records.kept.entry(gateway).or_default(), &mut self.out);
        let before = kept.name();
        let reply = kept.answer(talk);
        if kept.name() != before {
            out.actions.push_back(Action::StoreRecord(gateway, kept.record().clone()));
        }
        match reply {
            // A jump may be waiting for it.
            Some(has @ RecordTalk::Has(_)) => {
                out.links.send_copies(gateway, Message::Record(has), out.links.is_lossy())
            }
            Some(shown) => out.links.send(gateway, Message::Record(shown)),
            None => out.counters.forged += 1,
        }
    }

    pub(crate) fn ask_for_records(&mut self, gateways: Vec<NodeId>) {
        let wanted = Message::Record(RecordTalk::Wanted { gateways, is_to_pass_on: true });
        self.stock.all_depots().into_iter().for_each(|to| self.out.links.send(to, wanted.clone()));
    }

    fn show_records(&mut self, gateways: Vec<NodeId>, is_to_pass_on: bool) {
        let Controller { records, stock, out, .. } = self;
        for gateway in BTreeSet::from_iter(&gateways) {
            let Some(kept) = records.kept.get(gateway) else { continue };
            // This board may have one too.
            for &keeper in stock.sources.keepers().iter().chain([&out.me]) {
                out.links.send(keeper, Message::Record(RecordTalk::Of(*gateway, kept.record().clone())));
            }
        }
        // The gateway may be in no slice any more, so any of them may have been its host.
        let hosts = stock.current().filter(|_| is_to_pass_on).flat_map(|slice| &slice.label.hosts);
        for &host in BTreeSet::from_iter(hosts) {
            let gateways = gateways.clone();
            out.links.send(host, Message::Record(RecordTalk::Wanted { gateways, is_to_pass_on: false }));
            out.links.send(host, Message::Ping);
        }
        let is_heard = |&&host: &&NodeId| host == out.me || out.links.heard(host) > Some(out.now - PATIENCE);
        let mut sites = stock.current().map(|slice| &slice.label.hosts);
        if is_to_pass_on && sites.all(|hosts| 2 * hosts.iter().filter(is_heard).count() >= hosts.len()) {
            for &keeper in stock.sources.keepers().iter().chain([&out.me]) {
                let none = |&gateway| Message::Record(RecordTalk::Of(gateway, Record::default()));
                gateways.iter().map(none).for_each(|none| out.links.send(keeper, none));
            }
        }
    }

    /// No rows at all tell the keeper that it has heard enough: half of the hosts that the record names, or else every area.
    fn open_for_the_keeper(&mut self, from: NodeId, gateway: NodeId, record: &Record) {
        let Controller { records: Records { answers, .. }, stock, out, .. } = self;
        answers.retain(|_, at| out.now - *at < PATIENCE);
        let has_heard_enough = if *record == Record::default() {
            answers.insert((gateway, from, Answer::AllWereAsked), out.now);
            stock.reaches_every_site(|depot| answers.contains_key(&(gateway, depot, Answer::AllWereAsked)))
        } else if out.links.may_show_a_seal(from) {
            let opened = contents::open(record, &*self.check_seal);
            let Some((memory, _)) = opened.filter(|(_, key)| key.holder == gateway && !stock.revocations.bars(*key))
            else {
                return out.links.note_forgery(from);
            };
            if !memory.rows.is_empty() {
                out.actions.push_back(Action::FromTheField(FromTheField::Remembered(gateway, memory.rows)));
            }
            answers.insert((gateway, from, Answer::Record), out.now);
            let shown = memory.hosts.iter().filter(|it| answers.contains_key(&(gateway, it.id(), Answer::Record)));
            2 * shown.count() >= memory.hosts.len()
        } else {
            false
        };
        if has_heard_enough {
            out.actions.push_back(Action::FromTheField(FromTheField::Remembered(gateway, Vec::new())));
        }
    }
}
