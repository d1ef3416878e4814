//! Keeps each gateway's [record](poletop_protocol::record), on the disk too, and shows it to that gateway, or to keepers who are about
//! to release its devices.

use std::collections::{BTreeMap, BTreeSet};

use poletop_plan::NodeId;
use poletop_plan::directive::FromTheField;
use poletop_protocol::Message;
use poletop_protocol::link::Sender;
use poletop_protocol::record::{Kept, Name, Record, RecordTalk, contents};
use poletop_protocol::timing::RETRY;

use crate::{Action, Controller};

pub struct Records(BTreeMap<NodeId, Kept>);

impl Records {
    pub fn new(stored: Vec<(NodeId, Record)>) -> Records {
        Records(stored.into_iter().map(|(gateway, record)| (gateway, record.into())).collect())
    }

    pub fn name_of(&self, gateway: NodeId) -> Name {
        self.0.get(&gateway).map(Kept::name).unwrap_or_default()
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
        let (kept, out) = (self.records.0.entry(gateway).or_default(), &mut self.out);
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

    /// A gateway that has never had a trip may have no record. That is known once every area is in reach.
    pub(crate) fn ask_for_records(&mut self, gateways: Vec<NodeId>) {
        let Controller { stock, out, .. } = self;
        let wanted = Message::Record(RecordTalk::Wanted { gateways: gateways.clone(), is_to_pass_on: true });
        for depot in stock.all_depots() {
            out.links.send(depot, wanted.clone());
            out.links.send(depot, Message::Ping);
        }
        if stock.reaches_every_site(|depot| depot == out.me || out.links.heard(depot) > Some(out.now - RETRY)) {
            let none = |gateway| Action::FromTheField(FromTheField::Remembered(gateway, Vec::new()));
            out.actions.extend(gateways.into_iter().map(none));
        }
    }

    fn show_records(&mut self, gateways: Vec<NodeId>, is_to_pass_on: bool) {
        let Controller { records, stock, out, .. } = self;
        for gateway in BTreeSet::from_iter(&gateways) {
            let Some(kept) = records.0.get(gateway) else { continue };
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
        }
    }

    fn open_for_the_keeper(&mut self, from: NodeId, gateway: NodeId, record: &Record) {
        if *record == Record::default() || !self.out.links.may_show_a_seal(from) {
            return;
        }
        match contents::open(record, &*self.check_seal) {
            Some((memory, key)) if key.holder == gateway && !self.stock.revocations.bars(key) => {
                self.out.actions.push_back(Action::FromTheField(FromTheField::Remembered(gateway, memory.rows)));
            }
            _ => self.out.links.note_forgery(from),
        }
    }
}
