//! Reads a gateway's disk, whichever release wrote it. Mend `upgrade` when [`Saved`] changes, and never a frozen format.

mod format3;

use std::collections::BTreeMap;

use poletop_plan::earlier::{all, command, device, number, revocation, state, whole};
use poletop_plan::permit::SavedState;
use poletop_plan::{Revision, SealedAssignment};
use serde::Serialize;

use crate::Saved;
use crate::driver::Owed;

/// What a gateway had when it was upgraded. Operators may go back to that release, whose keepers know of nothing since.
pub struct Upgraded {
    format: u32,
    /// The `kept` states that it had then, each with the last row that it knows.
    states: Vec<SavedState>,
    /// Format 1 believes only a number that is vouched for with this.
    secret: [u8; 32],
}

impl Default for Upgraded {
    fn default() -> Upgraded {
        Upgraded { format: Saved::FIRST_PART, states: Vec::new(), secret: [0; 32] }
    }
}

impl Upgraded {
    /// Names the secret that is derived from the gateway's key.
    pub const SECRET: &str = "poletop 1 boot records";

    /// `then` is what the disk had at the upgrade, in that format. `now` is the file's heading and bytes today.
    pub fn new(format: u32, then: Saved, now: (u32, &[u8]), secret: [u8; 32]) -> Upgraded {
        let mut upgraded = Upgraded { format, states: then.states, secret };
        let first = format3::read(now.0, now.1).and_then(|(first, _)| upgrade(first));
        upgraded.with(&first.unwrap_or_default().states);
        upgraded
    }

    /// What [`Saved::departed`] begins as.
    pub fn departed(&self) -> Vec<SavedState> {
        self.states.iter().map(|row| SavedState { columns: Vec::new(), ..row.clone() }).collect()
    }

    /// Format 1's count of starts, which its versions begin with. Its revision and its nonce are zero.
    fn boot_record(&self, number: u64) -> Option<(u32, u64, [u8; 8], [u8; 16])> {
        let number = u32::try_from(number).ok()?;
        let tag = blake3::keyed_hash(&self.secret, &[&number.to_le_bytes()[..], &[0; 16]].concat());
        Some((number, 0, [0; 8], *tag.as_bytes().first_chunk()?))
    }

    /// These rows, and then those of the states that have left the gateway or the program.
    fn with(&mut self, today: &[SavedState]) -> Vec<SavedState> {
        let (by_name, mut all) =
            (BTreeMap::from_iter(today.iter().map(|it| ((&it.device, &it.name), it))), today.to_vec());
        for state in &mut self.states {
            match by_name.get(&(&state.device, &state.name)) {
                Some(row) => state.columns = row.columns.clone(),
                None => all.push(state.clone()),
            }
        }
        all
    }
}

impl Saved {
    /// Raise it in each release that changes the form or the meaning of any field.
    pub const FORMAT: u32 = 4;
    /// The latest format that a file begins in, and is headed with.
    pub const FIRST_PART: u32 = 3;

    /// What to put on the disk, as postcard, with the format to head it with: the states in that format, and then the whole in today's.
    ///
    /// Releases of formats 1 and 3 take any later one for damage, and would start each latch afresh. They ignore what follows their
    /// own. So going back a release keeps the `kept` states and the versions, and so does coming forward again.
    pub fn stored(&self, upgraded: &mut Upgraded) -> (u32, impl Serialize) {
        #[derive(Serialize)]
        #[serde(untagged)]
        enum First<One, Three> {
            Format1(One),
            Format3(Three),
        }
        upgraded.with(&Vec::from_iter(self.departed.iter().filter(|row| !row.columns.is_empty()).cloned()));
        let (Saved { revocations, number, devices, dropped_states, owed, .. }, states) =
            (self, upgraded.with(&self.states));
        let of_names = revocations.iter().filter_map(|it| Some((it.revoked()?, &it.request, &it.signature)));
        let revocations = Vec::from_iter(of_names);
        let (no_assignment, no_earlier, no_commands) = (None::<()>, &[(); 0][..], &[(); 0][..]);
        let (heading, first) = if upgraded.format == 1 {
            (1, First::Format1((upgraded.boot_record(*number), no_assignment, revocations, states)))
        } else {
            let first =
                (no_assignment, revocations, states, number, devices, dropped_states, owed, no_earlier, no_commands);
            (Saved::FIRST_PART, First::Format3(first))
        };
        (heading, (first, Saved::FORMAT, self))
    }

    /// From a file with this heading. Also gives the format that it was. `None` if this release cannot read it all.
    pub fn read(heading: u32, bytes: &[u8]) -> Option<(Saved, u32)> {
        match format3::read(heading, bytes)? {
            (first, []) => Some((upgrade(first)?, heading)),
            (_, rest) => {
                whole(rest).filter(|&(format, _)| format == Saved::FORMAT).map(|(format, saved)| (saved, format))
            }
        }
    }
}

fn upgrade(
    format3::Saved { since_format2: old, owed, earlier: _old_plans, commands }: format3::Saved,
) -> Option<Saved> {
    let debt = |old: format3::Owed| {
        let (name, revision) = (old.name.into(), Revision(old.revision));
        Some(Owed { device: device(old.device), name, revision, failsafe: number(old.failsafe)? })
    };
    Some(Saved {
        assignment: old.assignment.and_then(assignment),
        revocations: old.revocations.into_iter().map(revocation).collect(),
        states: all(old.states, state)?,
        number: old.number,
        devices: old.devices.into_iter().map(device).collect(),
        dropped_states: all(old.dropped_states, state)?,
        owed: all(owed, debt)?,
        commands: all(commands, command)?,
        directives: Vec::new(),
        booklet: None,
        ..Saved::default()
    })
}

/// Only a keeper can seal an assignment, so it is kept as it is. One whose seal no longer holds is fetched afresh.
fn assignment(old: format3::SealedAssignment) -> Option<SealedAssignment> {
    whole(&postcard::to_stdvec(&old).ok()?)
}

#[cfg(test)]
mod tests {
    use poletop_number::Number;
    use poletop_plan::{DeviceName, SignedRevocation};

    use super::*;

    fn saved() -> Saved {
        let device = DeviceName { table: "relay".into(), id: "r".into() };
        let row =
            SavedState { device: device.clone(), name: "tripped".into(), columns: vec![("on".into(), Number::ONE)] };
        Saved {
            revocations: vec![SignedRevocation {
                name: "p".into(),
                request: "1".into(),
                signature: vec![2],
                below: None,
            }],
            states: vec![row.clone()],
            number: 100_007,
            devices: [device.clone()].into(),
            dropped_states: vec![row],
            owed: vec![Owed { device, name: "limit".into(), revision: Revision(3), failsafe: Number::ONE }],
            ..Saved::default()
        }
    }

    #[test]
    fn a_release_of_format_3_finds_the_states_in_todays_file() {
        let file = postcard::to_stdvec(&saved().stored(&mut Upgraded::default()).1).unwrap();
        assert_eq!(Saved::read(Saved::FIRST_PART, &file), Some((saved(), Saved::FORMAT)));
        assert_eq!(upgrade(postcard::from_bytes(&file).unwrap()), Some(saved()));
    }

    #[test]
    fn the_release_that_a_gateway_came_from_finds_its_states_though_their_device_has_left_since() {
        for format in [1, 3] {
            let (mut then, mut file) = (saved(), (format, Vec::new()));
            then.states[0].columns[0].1 = Number::ZERO;
            for today in [saved(), Saved::default(), Saved::default()] {
                let mut upgraded = Upgraded::new(format, then.clone(), (file.0, &file.1), [0; 32]);
                let (heading, stored) = today.stored(&mut upgraded);
                file = (heading, postcard::to_stdvec(&stored).unwrap());
                assert_eq!(Saved::read(format, &file.1), Some((today.clone(), Saved::FORMAT)));
                assert_eq!(upgrade(format3::read(format, &file.1).unwrap().0).unwrap().states, saved().states);
            }
        }
    }

    #[test]
    fn a_later_format_is_not_read_though_it_begins_in_the_same_way() {
        let mut file = postcard::to_stdvec(&saved().stored(&mut Upgraded::default()).1).unwrap();
        let format_at = file.len() - postcard::to_stdvec(&saved()).unwrap().len() - 1;
        file[format_at] += 1;
        assert_eq!(Saved::read(Saved::FIRST_PART, &file), None);
    }
}
