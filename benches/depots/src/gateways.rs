//! What gateways do with their permits: a holder lets go, and signs its word. All that happens is noted, for the checks.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Mutex;

use anyhow::Result;
use poletop_plan::NodeId;
use poletop_plan::permit::{LetGo, Permit, PermitRequest};
use poletop_trust::{Authority, Identity, Purpose};

use crate::cluster::Cluster;

pub struct Gateways {
    /// No gateway has a folder, so one that must sign is issued its key then.
    authority: Authority,
    names: HashMap<NodeId, String>,
    /// In the order that they were taken.
    permits: Mutex<Vec<Permit>>,
}

pub fn at_a_start() -> PermitRequest {
    let nonce = fastrand::u64(..);
    PermitRequest { nonce, terms: None, let_go: None, sent: None, search: None, kept: None, inventory: None }
}

impl Gateways {
    pub fn of(cluster: &Cluster, folder: &Path) -> Result<Gateways> {
        let names = cluster.areas.iter().flat_map(|area| &area.gateways).map(|name| (NodeId::of(name), name.clone()));
        Ok(Gateways {
            authority: Authority::load(&folder.join("authority.key"))?,
            names: names.collect(),
            permits: Mutex::default(),
        })
    }

    /// Gives the gateway's next request, if it has one to make.
    pub fn take(&self, permit: &Permit) -> Option<PermitRequest> {
        self.permits.lock().expect("no thread panics").push(permit.clone());
        permit.terms.holding.since()?;
        let key =
            self.authority.issue(&Identity::gateway(&self.names[&permit.gateway])).expect("it is a gateway's name");
        let word = LetGo { number: permit.number, ..LetGo::default() };
        Some(PermitRequest {
            let_go: Some(LetGo { signature: key.sign(Purpose::LetGo, &word.text()), ..word }),
            ..at_a_start()
        })
    }

    /// A line for each permit: its gateway, its number and its devices.
    pub fn record(&self) -> String {
        let line = |permit: &Permit| {
            let devices = String::from_iter(permit.terms.devices.iter().map(|device| format!(" {device}")));
            format!("{} {}{devices}\n", self.names[&permit.gateway], permit.number)
        };
        self.permits.lock().expect("no thread panics").iter().map(line).collect()
    }
}
