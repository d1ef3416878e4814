//! An assignment as commits 88b231a to ca7f9eb1 sealed it, with no rules.

use serde::Deserialize;

use crate::format3::{Device, Millionths, NodeId};

#[derive(Deserialize)]
pub struct Assignment {
    pub gateway: String,
    pub site: NodeId,
    pub revision: u64,
    /// Each name with its address.
    pub hosts: Vec<(String, String)>,
    pub duties: Vec<Duty>,
    pub revocations: Option<[u8; 32]>,
}

#[derive(Deserialize)]
pub struct Duty {
    pub plan: [u8; 8],
    pub revision: u64,
    pub position: u32,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
}

#[derive(Deserialize)]
pub struct Input {
    pub device: Device,
    pub name: String,
    pub columns: Vec<String>,
    /// Its lane and two flags, which say how it was sent.
    _sending: u8,
}

#[derive(Deserialize)]
pub struct Output {
    pub device: Device,
    pub name: String,
    pub kind: OutputKind,
}

#[derive(Deserialize)]
pub enum OutputKind {
    Leased { failsafe: Millionths },
    Hold { reads_optional: bool },
    State { columns: Vec<StateColumn>, kind: StateKind },
}

#[derive(Deserialize)]
pub struct StateColumn {
    pub name: String,
    pub low: Millionths,
    pub high: Millionths,
    pub start: Millionths,
}

#[derive(Deserialize)]
pub enum StateKind {
    Plain,
    Kept,
    Timer,
    TimerOf { digest: [u8; 8], thresholds: Vec<i64> },
}
