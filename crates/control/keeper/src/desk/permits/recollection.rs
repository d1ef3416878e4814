//! Before the leader releases a device, it asks its holder's hosts for their record. That may have a trip which the keepers never heard of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::NodeId;
use poletop_plan::kept::SavedState;
use poletop_plan::permit::{ForGateways, in_batches};

use super::summons::SUMMONS_BYTES;
use crate::ledger::Step;
use crate::text::printable;
use crate::{Change, Keeper, Request};

/// A release waits this long. Nobody can tell how many hosts are yet to answer, since the holder may have had several sites.
const PATIENCE: Duration = Duration::from_millis(1_500);
const GAP: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Recollection {
    /// When the hosts were first asked, for each request that waits.
    began: BTreeMap<String, Instant>,
    asked: Option<Instant>,
    /// When enough of each holder's hosts were last known to have shown what they have.
    heard: BTreeMap<NodeId, Instant>,
}

impl Keeper {
    pub(crate) fn awaits_records(&self, request: &Request) -> bool {
        let programs = || self.ahead().content.programs.checked().iter();
        let began = self.desk.permits.office.recollection.began.get(&request.id);
        matches!(request.change, Change::Release { .. })
            && programs().flat_map(|program| &program.relations).any(|relation| relation.is_state())
            && began.is_none_or(|&began| self.now - began < PATIENCE)
    }

    /// The hosts of these devices' holders have had their time.
    pub(crate) fn objection_to_releasing(&self, request: &Request, devices: &[String]) -> Option<String> {
        let Recollection { began, heard, .. } = &self.desk.permits.office.recollection;
        let began = began.get(&request.id)?;
        let mut holds = self.ahead().custody.holds().filter(|(device, _)| devices.contains(&device.to_string()));
        let (device, hold) = holds.find(|(_, hold)| heard.get(&NodeId::of(&hold.gateway)) < Some(began))?;
        let gateway = printable(&hold.gateway);
        Some(format!(
            "the hosts of {gateway} do not answer, and only they may know that {device} has tripped. Bring them back first. \
             If they are gone for good, `poletop revoke {gateway}` frees its devices with the states that the keepers have"
        ))
    }

    pub(super) fn ask_for_records(&mut self) -> bool {
        let Recollection { began, asked, .. } = &self.desk.permits.office.recollection;
        let waiting = self.desk.requests.waiting.iter().map(|(_, request)| request);
        if self.is_within(*asked, GAP) || !waiting.clone().any(|request| self.awaits_records(request)) {
            return false;
        }
        let (mut named, mut since) = (BTreeSet::new(), BTreeMap::new());
        for request in waiting {
            if let Change::Release { devices } = &request.change {
                named.extend(devices);
                since.insert(request.id.clone(), began.get(&request.id).copied().unwrap_or(self.now));
            }
        }
        let holds = self.ahead().custody.holds().filter(|(device, _)| named.contains(&device.to_string()));
        let holders = BTreeSet::from_iter(holds.map(|(_, hold)| NodeId::of(&hold.gateway)));
        let Recollection { began, asked, heard } = &mut self.desk.permits.office.recollection;
        heard.retain(|holder, _| holders.contains(holder));
        (*began, *asked) = (since, Some(self.now));
        for holders in in_batches(holders, SUMMONS_BYTES) {
            self.send_to_gateways(ForGateways::Recollect(holders));
        }
        true
    }

    /// The `Remembered` news of the controller on this board.
    pub fn handle_remembered(&mut self, gateway: NodeId, mut rows: Vec<SavedState>) {
        if !self.is_in_office() || !self.is_within(self.desk.permits.office.recollection.asked, PATIENCE) {
            return;
        }
        if rows.is_empty() {
            self.desk.permits.office.recollection.heard.insert(gateway, self.now);
        }
        let (custody, drops) = (&self.ahead().custody, &self.ahead().content.dropped_states);
        rows.retain(|row| {
            let copy = custody.states_of(&row.device, drops).find(|copy| copy.name == row.name);
            custody.holder_of(&row.device) == Some(gateway) && !drops.voids(row) && row.is_news_to(copy, custody.series)
        });
        if !rows.is_empty() {
            self.propose_for(Vec::new(), Step::Kept(rows), None);
        }
    }
}
