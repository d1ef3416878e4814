//! An assignment as commits a79917ef to 1dd232bf sealed it.

use serde::Deserialize;

use super::circuit4::Circuit;
use super::format3::{self as old, Output};
use crate::format4::{Device, NodeId, Revision};

/// Before the name of an input that is a schedule.
const SCHEDULED: char = '@';

#[derive(Deserialize)]
pub struct Assignment {
    pub gateway: String,
    pub site: NodeId,
    pub revision: Revision,
    /// Each name with its address.
    pub hosts: Vec<(String, String)>,
    pub duties: Vec<Duty>,
    pub revocations: Option<[u8; 32]>,
}

#[derive(Deserialize)]
pub struct Duty {
    pub plan: [u8; 8],
    pub revision: Revision,
    pub position: u32,
    pub depth: u8,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// Its circuits, without their constants.
    shape: Vec<u8>,
    constants: Vec<i64>,
}

#[derive(Deserialize)]
pub struct Input {
    pub device: Device,
    name: String,
    pub columns: Vec<String>,
    /// Its lane and three flags, which say how it was sent.
    _sending: u8,
}

impl Duty {
    /// The circuit by which schedules bound its fail-safes, if it has one, and the constants that have been taken out of that.
    pub fn failsafes(&self) -> Option<(&[u8], &[i64])> {
        let (rules, rest) = postcard::take_from_bytes::<Circuit>(&self.shape).ok()?;
        Some((rest, self.constants.get(rules.count_constants()..)?)).filter(|_| !rest.is_empty())
    }
}

impl Input {
    pub fn name(&self) -> &str {
        self.name.strip_prefix(SCHEDULED).unwrap_or(&self.name)
    }

    pub fn is_scheduled(&self) -> bool {
        self.name.starts_with(SCHEDULED)
    }
}

impl From<old::Assignment> for Assignment {
    fn from(old::Assignment { gateway, site, revision, hosts, duties, revocations }: old::Assignment) -> Assignment {
        let input = |old::Input { device, name, columns, .. }| Input { device, name, columns, _sending: 0 };
        let duty = |old::Duty { plan, revision, position, inputs, outputs }| {
            let inputs = inputs.into_iter().map(input).collect();
            Duty { plan, revision, position, depth: 0, inputs, outputs, shape: Vec::new(), constants: Vec::new() }
        };
        Assignment { gateway, site, revision, hosts, duties: duties.into_iter().map(duty).collect(), revocations }
    }
}
