//! Reads a gateway's disk, whichever release wrote it. Mend `upgrade` when [`Saved`] changes.

use std::collections::BTreeSet;

use poletop_earlier::{gateway as old, whole};
use poletop_plan::directive::{Directive, SealedDirective};
use poletop_plan::earlier::{
    all, command, device, key, number, operator_revocation, piece, revocation, state, subject,
};
use poletop_plan::manifest::Manifests;
use poletop_plan::schedule::{Booklet, Edition};
use poletop_plan::{Revision, SealedAssignment};
use poletop_protocol::directives::Held;

use crate::Saved;
use crate::driver::Owed;

impl Saved {
    /// Raise it in each release that changes the form or the meaning of any field.
    pub const FORMAT: u32 = 6;

    /// From a file with this heading. Also gives the format that it was. `None` if this release cannot read it all.
    ///
    /// Earlier releases kept some parts in other files of the folder. `beside` reads one, by its name and its first line.
    pub fn read(heading: u32, bytes: &[u8], beside: impl Fn(&str, &[u8]) -> Option<Vec<u8>>) -> Option<(Saved, u32)> {
        if heading == Saved::FORMAT {
            return Some((whole(bytes)?, heading));
        }
        // Its own form is the same.
        if heading == 5 {
            return Some((Saved { is_migrated: true, ..whole(bytes)? }, heading));
        }
        let (saved, format) = old::read(heading, bytes, beside)?;
        Some((upgrade(saved)?, format))
    }
}

fn upgrade(old: old::Saved) -> Option<Saved> {
    let assignment = old.assignment.map(SealedAssignment::from);
    let revision = assignment.as_ref().and_then(SealedAssignment::revision).unwrap_or_default();
    let mut states: Vec<_> = all(old.states, |row| state(row.stamped(old.number, revision.0)))?;
    // Nothing says when these were last declared. If a deploy has voided one wrongly for that, the keepers' copy takes its place.
    let mut dropped: Vec<_> = all(old.dropped_states, |row| state(row.stamped(old.number, 0)))?;
    let in_use = BTreeSet::from_iter(states.iter().map(|row| (&row.device, &row.name)));
    dropped.retain(|row| !in_use.contains(&(&row.device, &row.name)));
    states.extend(dropped);
    Some(Saved {
        assignment,
        revocations: old.revocations.into_iter().map(revocation).collect(),
        states,
        number: old.number,
        devices: old.devices.into_iter().map(device).collect(),
        owed: all(old.owed, debt)?,
        commands: all(old.commands, command)?,
        directives: all(Vec::from_iter(old.directives.into_iter().filter(|it| it.piece.is_some())), directive)?,
        manifests: Manifests::default(),
        old_lifts: Vec::new(),
        booklet: old.schedules.map(booklet),
        bundle: 0,
        former_ends: Default::default(),
        silent: old.silent.into_iter().collect(),
        revoked_operators: old.revoked_operators.into_iter().map(operator_revocation).collect(),
        is_migrated: true,
    })
}

fn debt(old: old::Owed) -> Option<Owed> {
    let (name, revision) = (old.name.into(), Revision(old.revision));
    Some(Owed { device: device(old.device), name, revision, failsafe: number(old.failsafe)? })
}

/// Any other was a lift, which had already ended its pieces. These have no positions, so the keepers will lift them by name.
fn directive(old: old::Directive) -> Option<Held> {
    let piece = piece(old.piece?)?.into();
    let directive = Directive { subject: subject(old.subject), generation: old.generation, saved: None, piece };
    Some(Held { sealed: SealedDirective::as_stored(directive, old.seal), sealer: key(old.sealer) })
}

fn booklet(old::Schedules { generation, save, planned, booklet }: old::Schedules) -> (Edition, Booklet) {
    (Edition { generation, save, planned: Revision(planned) }, Booklet::as_stored(booklet))
}

#[cfg(test)]
mod tests {
    use poletop_engine::{Evaluator, is_sound_for};
    use poletop_plan::{Command, Memory, NodeId, Signatures};

    use super::*;

    struct Credulous;

    impl Signatures for Credulous {
        fn sealed_by(&self, _: &[u8], _: &[u8]) -> Option<NodeId> {
            Some(NodeId(1))
        }

        fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
            true
        }
    }

    /// Release 0.6.0 wrote it, under a stop.
    #[test]
    fn a_file_of_format_5_opens_whole() {
        let (saved, format) = Saved::read(5, include_bytes!("../tests/state-of-d9c0dde5"), |_, _| None).unwrap();
        assert!(saved.assignment.unwrap().open(&Credulous).is_some() && saved.manifests.newest().is_some());
        assert!(matches!(&saved.directives[..], [stop] if stop.sealed.directive.is_a_stop()) && format == 5);
        assert!(saved.is_migrated);
    }

    /// It is that of `bus/b` in the stored cluster, whose fail-safes are 1 kW.
    #[test]
    fn a_schedule_still_bounds_the_failsafe_of_an_earlier_assignment_whose_rules_are_not_run() {
        let (saved, _) = Saved::read(3, include_bytes!("../tests/state-of-1dd232bf"), |_, _| None).unwrap();
        let (assignment, _) = saved.assignment.unwrap().open(&Credulous).unwrap();
        let is_of_i4 = |device: &poletop_plan::DeviceName| &*device.id == "i4";
        let duty = assignment.duties.iter().find(|duty| duty.outputs.iter().any(|it| is_of_i4(&it.device))).unwrap();
        let circuits = duty.shape.fill(&duty.constants, Memory::UNLIMITED).unwrap();
        assert!(!is_sound_for(duty, &circuits.rules));

        let mut failsafes = Evaluator::new(circuits.failsafes.filter(|it| is_sound_for(duty, it)).unwrap().into());
        let envelope = duty.inputs.iter().position(|it| it.is_scheduled && is_of_i4(&it.device)).unwrap();
        let limit = duty.outputs.iter().position(|it| &*it.name == "limit" && is_of_i4(&it.device)).unwrap();
        for (row, failsafe) in [("0.25", "0.25"), ("7.5", "1")] {
            failsafes.set_reading(envelope, Some(&[row.parse().unwrap()]));
            assert_eq!(failsafes.command(limit, &duty.outputs[limit].kind), Command::Set(failsafe.parse().unwrap()));
        }
    }
}
