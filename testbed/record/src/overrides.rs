//! The overrides of a run: what was asked for, and what gateways confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_scenario::{Overriding, Request};
use serde::{Deserialize, Serialize};

use crate::{Operation, Record, Time};

/// An override, a stop or a lift. It changes no program, grid or fact, so it is not among [`Record::operator`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OverrideRequest {
    pub operation: Operation,
    pub asked: Overriding,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Obedience {
    /// By an override's request and then by device: when a gateway would first have confirmed it.
    pub confirmed: BTreeMap<String, BTreeMap<Arc<str>, Time>>,
    /// Each output and device that a gateway with an old disk, or none, set to its fail-safe before it had a permit.
    pub forgetful_failsafes: Vec<(Arc<str>, Arc<str>, Time)>,
    /// By output and device: the versions of those writes that changed only the value that the equipment reverts to.
    #[serde(default)]
    pub reversions: BTreeSet<(Arc<str>, Arc<str>, u64)>,
    /// The same of each write that said that its value may be in force, as it was. A driver only renews that.
    #[serde(default)]
    pub resumptions: BTreeSet<(Arc<str>, Arc<str>, u64)>,
    #[serde(default)]
    pub rows: crate::ScheduledRows,
}

impl Obedience {
    pub fn merge(&mut self, other: Obedience) {
        for (request, devices) in other.confirmed {
            let ours = self.confirmed.entry(request).or_default();
            for (device, at) in devices {
                ours.entry(device).and_modify(|first| *first = at.min(*first)).or_insert(at);
            }
        }
        self.forgetful_failsafes.extend(other.forgetful_failsafes);
        self.reversions.extend(other.reversions);
        self.resumptions.extend(other.resumptions);
        self.rows.merge(other.rows);
    }

    pub fn only_resumed(&self, output: &str, device: &str, version: u64) -> bool {
        !self.resumptions.is_empty() && self.resumptions.contains(&(output.into(), device.into(), version))
    }

    pub fn changed_only_the_reversion(&self, output: &str, device: &str, version: u64) -> bool {
        !self.reversions.is_empty() && self.reversions.contains(&(output.into(), device.into(), version))
    }
}

impl Record {
    pub(crate) fn set_overrides_apart(&mut self, requests: &BTreeMap<String, Request>) {
        for operation in std::mem::take(&mut self.operator) {
            match requests.get(&operation.request) {
                Some(Request::Overriding(asked)) => {
                    self.run.overrides.push(OverrideRequest { operation, asked: asked.clone() })
                }
                _ => self.operator.push(operation),
            }
        }
    }
}
