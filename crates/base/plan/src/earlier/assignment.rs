//! Makes today's assignment from one that an earlier release sealed.
//!
//! Its duties have no rules but those for their fail-safes. So they say which outputs and states the gateway has, and with which fail-safes, until it is sent another.

use std::sync::Arc;

use poletop_earlier::assignment as old;

use super::{all, device, node, number};
use crate::{
    Assignment, Contact, Duty, Input, Output, OutputKind, PlanName, Repeats, Revision, RevokedDigest, Shape,
    StateColumn, StateKind, StateSpec, TimedAtom, TreeName,
};

pub fn read(bytes: &[u8]) -> Option<Assignment> {
    let old = old::read(bytes)?;
    Some(Assignment {
        gateway: old.gateway.into(),
        site: node(old.site).home_site(),
        revision: Revision(old.revision),
        hosts: all(old.hosts, |(name, address)| Some(Contact { name: name.into(), address: address.into() }))?,
        duties: all(old.duties, duty)?,
        dropped: Vec::new(),
        merges_claims: false,
        revocations: RevokedDigest(old.revocations),
        drops: Default::default(),
    })
}

fn duty(old: old::Duty) -> Option<Duty> {
    // Such a circuit has no fields, and all else in it is encoded as it was.
    let (shape, constants) =
        old.failsafes().map(|(it, values)| (Shape::of_failsafes(it), values.into())).unwrap_or_default();
    Some(Duty {
        shape,
        constants,
        plan: PlanName(u64::from_le_bytes(old.plan)),
        tree: TreeName(u64::from_le_bytes(old.plan)),
        revision: Revision(old.revision),
        position: old.position,
        depth: old.depth,
        inputs: old.inputs.into_iter().map(input).collect(),
        outputs: all(old.outputs, output)?,
        ..Duty::default()
    })
}

fn input(old: old::Input) -> Input {
    Input {
        known_as: None,
        name: old.name().into(),
        is_scheduled: old.is_scheduled(),
        device: device(old.device),
        columns: old.columns.into_iter().map(Arc::from).collect(),
        lane: 0,
        is_optional: false,
        is_timed: false,
        held_for: Default::default(),
    }
}

fn output(old: old::Output) -> Option<Output> {
    let kind = match old.kind {
        old::OutputKind::Leased { failsafe } => OutputKind::leased(number(failsafe)?),
        old::OutputKind::Hold { .. } => OutputKind::Hold(Repeats::IfNotShown),
        old::OutputKind::State { columns, kind } => {
            OutputKind::State(Arc::new(StateSpec { columns: all(columns, column)?, kind: state_kind(kind) }))
        }
    };
    Some(Output { device: device(old.device), name: old.name.into(), kind, awaits_reports: false })
}

fn column(old::StateColumn { name, low, high, start }: old::StateColumn) -> Option<StateColumn> {
    Some(StateColumn { name: name.into(), low: number(low)?, high: number(high)?, start: number(start)? })
}

fn state_kind(old: old::StateKind) -> StateKind {
    match old {
        old::StateKind::Plain => StateKind::Plain,
        old::StateKind::Kept => StateKind::Kept,
        old::StateKind::Timer => {
            StateKind::Timer { atom: TimedAtom { digest: 1, thresholds: Vec::new() }, is_afresh: false }
        }
        old::StateKind::TimerOf { digest, thresholds } => {
            StateKind::Timer { atom: TimedAtom { digest: u64::from_le_bytes(digest), thresholds }, is_afresh: false }
        }
    }
}
