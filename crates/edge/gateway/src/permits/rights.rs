//! What a start may do to each device, by its permit. Until it has one, it goes by its disk, or by what its hosts remember.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::permit::{Permit, Terms};
use poletop_plan::{Assignment, DeviceName, OutputKind, Revision, SealedAssignment, StateKind};
use poletop_protocol::message::Remit;

use crate::authority::Right;
use crate::outside::Outside;
use crate::{Instant, Saved};

/// Nothing is written for this long after a start. By then the last start's requests to equipment have arrived, and any
/// usual lease of its has ended. A longer one [may still be in force](crate::Lease::may_be_in_force).
pub const SILENCE: Duration = Duration::from_secs(2);

const _: () = assert!(SILENCE.as_millis() >= poletop_plan::Timing::USUAL.lease().as_millis());

#[derive(Clone, Debug)]
pub struct Rights {
    /// `None` once the silence is over.
    silent_until: Option<Instant>,
    stage: Stage,
    /// Whether the disk has had a permit.
    had_a_permit: bool,
    /// Only a remit of a later revision can know better than the disk. None can if the last start was left with no work.
    disk_knows_to: Revision,
    /// Each device that the latest permit names, and the revision of the permit that gave it.
    devices: BTreeMap<DeviceName, Revision>,
    /// Those that have come since the gateway was under way. Its last start can have left no setpoint at them.
    gained: BTreeSet<DeviceName>,
    /// Whether the assignment has a device that a new permit might give.
    lacks_a_device: bool,
    /// The remit that the hosts remember, and whether that is to every device of the assignment, under no newer plan.
    remembered: Option<Remit>,
    is_vouched_for: bool,
    /// Whether rights may have changed since the outputs were last told theirs.
    /// Whether any host has remembered a later plan than the disk's.
    pub has_an_old_disk: bool,
    pub has_news: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Starting,
    /// It has got through the silence with nothing to write, and so has asked for no permit. If it is given a device, the leader
    /// has until this time to say that its disk is old.
    Reading {
        doubts_its_disk_until: Option<Instant>,
    },
    Permitted,
}

impl Rights {
    pub fn new(now: Instant, saved: &Saved) -> Rights {
        let had_a_permit = saved.number > 0;
        let assigned = saved.assignment.as_ref().and_then(SealedAssignment::revision);
        Rights {
            silent_until: Some(now + SILENCE),
            stage: Stage::Starting,
            had_a_permit,
            disk_knows_to: if had_a_permit { assigned.unwrap_or(Revision(u64::MAX)) } else { Revision(0) },
            devices: BTreeMap::new(),
            gained: BTreeSet::new(),
            lacks_a_device: false,
            remembered: None,
            is_vouched_for: false,
            has_an_old_disk: false,
            has_news: false,
        }
    }

    /// The disk still has the devices of the permit before.
    pub fn follow(&mut self, Permit { revision, terms, .. }: &Permit, saved: &Saved) {
        let since = |device| self.devices.get(device).map_or(*revision, |since| *since.min(revision));
        self.devices = terms.devices.iter().map(|device| (device.clone(), since(device))).collect();
        let knows_what_it_had = self.stage != Stage::Starting || self.had_a_permit;
        let is_gained = |it: &&DeviceName| self.gained.contains(it) || knows_what_it_had && !saved.devices.contains(it);
        self.gained = terms.devices.iter().filter(is_gained).cloned().collect();
        self.stage = Stage::Permitted;
    }

    pub fn is_silent(&self) -> bool {
        self.silent_until.is_some()
    }

    pub fn end_the_silence(&mut self) {
        (self.silent_until, self.has_news) = (None, true);
    }

    /// It matters only until this start has a permit.
    pub fn note_remembered(&mut self, find: impl FnOnce() -> Option<Remit>) {
        let remit = (self.stage != Stage::Permitted).then(find).flatten().filter(|it| it.revision > self.disk_knows_to);
        self.has_news |= std::mem::replace(&mut self.remembered, remit) != remit;
    }

    /// One host's word is enough, since it can only spare a write.
    pub fn note_newest_remembered(&mut self, revision: Option<Revision>) {
        let is_later = revision > Some(self.disk_knows_to);
        self.has_news |= is_later && !self.has_an_old_disk;
        self.has_an_old_disk |= is_later;
    }

    /// What the hosts are to remember, once there is a permit.
    pub fn remit(&self, own: Option<&Assignment>) -> Option<Remit> {
        own.filter(|_| self.stage == Stage::Permitted).map(|own| remit_to(own, |device| self.names(device)))
    }

    /// Whether rights may have changed since this was last asked. `permitted` is the revision of the latest permit.
    pub fn review(&mut self, own: Option<&Assignment>, permitted: Revision, out: &mut Outside) -> bool {
        self.has_news |= self.silent_until.take_if(|until| out.has_come(*until)).is_some();
        if self.has_news {
            self.follow_the_assignment(own, permitted, out.now);
        }
        if let Stage::Reading { doubts_its_disk_until } = &mut self.stage {
            self.has_news |= doubts_its_disk_until.take_if(|until| out.has_come(*until)).is_some();
        }
        std::mem::take(&mut self.has_news)
    }

    fn follow_the_assignment(&mut self, own: Option<&Assignment>, permitted: Revision, now: Instant) {
        // One that is older than the latest permit is no reason to ask for another.
        let lacks =
            own.is_some_and(|own| own.revision >= permitted && !written_by(own).iter().all(|it| self.names(it)));
        self.stage = match self.stage {
            Stage::Reading { .. } if lacks && !self.lacks_a_device => {
                Stage::Reading { doubts_its_disk_until: Some(now + SILENCE) }
            }
            Stage::Starting if !self.is_silent() && own.is_some() && !lacks => {
                Stage::Reading { doubts_its_disk_until: None }
            }
            stage => stage,
        };
        self.lacks_a_device = lacks;
        self.is_vouched_for = self.remembered.zip(own).is_some_and(|(remembered, own)| {
            let all = remit_to(own, |_| true);
            remembered.devices == all.devices && remembered.revision <= all.revision
        });
    }

    pub fn lacks_a_device(&self) -> bool {
        self.lacks_a_device
    }

    /// Whether its latest permit of this start gives it the device.
    pub fn names(&self, device: &DeviceName) -> bool {
        self.devices.contains_key(device)
    }

    /// What may be done to a device, with an assignment of this revision.
    pub fn to(&self, device: &DeviceName, assigned: Revision, out: &Outside) -> Right {
        let had_it = || self.is_vouched_for || out.disk.saved().devices.contains(device);
        match (self.devices.get(device), self.stage) {
            _ if self.is_silent() => Right::NotYet,
            (Some(&since), _) if since <= assigned => Right::Write,
            _ if self.gained.contains(device) => Right::None,
            (_, Stage::Reading { doubts_its_disk_until: Some(_) }) if had_it() => Right::IfVacant,
            _ if had_it() => Right::Failsafe,
            (_, Stage::Starting) => Right::IfVacant,
            _ => Right::None,
        }
    }
}

/// The devices that it has any output or `kept` state of.
pub fn written_by(assignment: &Assignment) -> BTreeSet<&DeviceName> {
    let outputs = assignment.duties.iter().flat_map(|duty| duty.outputs.iter());
    outputs
        .chain(assignment.dropped.iter().map(|it| &it.output))
        .filter(|output| !matches!(&output.kind, OutputKind::State(spec) if spec.kind != StateKind::Kept))
        .map(|output| &output.device)
        .collect()
}

fn remit_to(assignment: &Assignment, is_permitted: impl Fn(&DeviceName) -> bool) -> Remit {
    let devices = written_by(assignment).into_iter().filter(|device| is_permitted(device)).cloned().collect();
    let revision = assignment.duties.iter().map(|duty| duty.revision).max().unwrap_or(assignment.revision);
    Remit { devices: Terms { devices, ..Terms::default() }.digest(), revision }
}
