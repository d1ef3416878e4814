//! Sends each `hold` command to an output that cannot be read back at most once, through any crash, lost disk or move.
//!
//! The driver asks before it sends one, and is cleared once the disk and a host, or the keepers, have its record. The keepers hear of each
//! record in the background, and every permit has what they know. A record also says whose disk may have later ones, and is
//! opened in this gateway's name as soon as the output enters service. So a start can tell these apart:
//!
//! - The keepers have no record, or one that its last gateway has closed. Nothing else has been sent.
//! - The disk's record is at least as new as theirs. It has all that was sent, unless a host remembers a newer. If none remembers
//!   any, the disk may have been put back, so any other command than its last is withheld. Only an upgrade excuses that.
//! - Theirs is open, and newer. Later commands may be [lost](Later::Lost), so the one that stands is withheld, even if it is the last that is known.
//!
//! A command that is withheld, or unanswered, has an [unknown](Delivery::Unknown) outcome until it ends or an operator settles it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::permit::{Later, Permit, SentCommand, SentCommands, VERSIONS_IN_A_PERMIT};
use poletop_plan::write::{Delivery, Sending};
use poletop_plan::{DeviceName, NodeId};
use poletop_protocol::timing::PATIENCE;

use crate::authority::Right;
use crate::outside::Outside;
use crate::{Action, Gateway, Instant};

/// The least time from a permit to the next word that nothing waits for, which bounds what those can cost the keepers' log.
const WORD_GAP: Duration = Duration::from_secs(1);
/// The stamp of a record that was made with no permit. It is newer than any that the keepers have, and the next permit dates it.
const UNDATED: u64 = u64::MAX;

/// A device, and one of its outputs.
pub type OutputName = (DeviceName, Arc<str>);
/// Whether an output of a device is one that cannot be read back.
pub type IsWriteOnly = Box<dyn Fn(&DeviceName, &str) -> bool + Send>;

/// A command, as its [record](SentCommand) has it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Given {
    pub value: Number,
    pub number: Option<Number>,
    pub is_interrupted: bool,
}

impl Given {
    pub fn of(value: Number, number: Option<Number>) -> Given {
        Given { value, number, is_interrupted: false }
    }
}

/// What an output is recorded to have been sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recalled {
    /// The last command that is known, unless that has ended.
    pub last: Option<(Given, Sending)>,
    /// Whether others may have been sent since.
    pub is_lost: bool,
}

impl Recalled {
    /// What has become of this command, which the rules give.
    pub fn outcome_of(&self, given: Given) -> Sending {
        let unknown = Sending { delivery: Delivery::Unknown, place: None };
        // A lost command may have undone the last that is known. Only an operator's order to send it is newer than the loss.
        let is_newest = |earlier: Sending| !self.is_lost || earlier.delivery == Delivery::Failed;
        match self.last.filter(|&(last, earlier)| last.value == given.value && is_newest(earlier)) {
            Some((last, earlier))
                if !last.is_interrupted && last.number.zip(given.number).is_none_or(|(old, new)| old == new) =>
            {
                earlier
            }
            Some((_, earlier)) => Sending { delivery: Delivery::Unknown, ..earlier },
            None => unknown,
        }
    }
}

fn find<'a>(records: &'a [SentCommand], device: &DeviceName, output: &str) -> Option<&'a SentCommand> {
    records.iter().find(|it| it.is_to(device, output))
}

/// `None` if the device is known to have no command in force.
pub fn recall(device: &DeviceName, output: &str, out: &Outside) -> Option<Recalled> {
    let record = find(&out.disk.saved().commands, device, output)?;
    let last = record.in_force.map(|(value, sending, _)| {
        let delivery = if sending.delivery == Delivery::Pending { Delivery::Unknown } else { sending.delivery };
        let given = Given { value, number: record.number, is_interrupted: record.is_interrupted };
        (given, Sending { delivery, ..sending })
    });
    Some(Recalled { last, is_lost: record.later == Later::Lost }).filter(|it| it.is_lost || it.last.is_some())
}

/// Takes the place of what [`recall`] gives.
pub fn note(device: &DeviceName, output: &Arc<str>, sent: Option<(Given, Sending)>, out: &mut Outside) {
    let (me, before) = (NodeId::of(&out.name), find(&out.disk.saved().commands, device, output));
    let mut record = SentCommand::none(device.clone(), output.clone(), 0, Later::OnDiskOf(me));
    if let Some((Given { value, number, is_interrupted }, sending)) = sent {
        (record.in_force, record.number, record.is_interrupted) = (Some((value, sending, me)), number, is_interrupted);
    }
    let told = |it: &SentCommand| it.in_force.map(|in_force| (in_force, it.number, it.is_interrupted));
    if before.and_then(told) != told(&record) || before.is_some_and(|it| it.later == Later::Lost) {
        save(record, out);
    }
}

/// Changes the record of the output's command in force, if there is one.
pub fn amend(device: &DeviceName, output: &str, change: impl FnOnce(&mut SentCommand), out: &mut Outside) {
    let Some(before) = find(&out.disk.saved().commands, device, output).filter(|it| it.in_force.is_some()) else {
        return;
    };
    let mut record = before.clone();
    change(&mut record);
    if record != *before {
        save(record, out);
    }
}

pub fn newest_stamp(records: &[SentCommand]) -> u64 {
    records.iter().map(|it| it.stamp).filter(|&stamp| stamp != UNDATED).max().unwrap_or(0)
}

/// With a stamp above those of all the others.
fn save(record: SentCommand, out: &mut Outside) {
    // The number of the versions may be a thief's, and the keepers take no stamp that is ahead of their log.
    let first = out.permit_number.unwrap_or_default() * VERSIONS_IN_A_PERMIT;
    out.disk.change(|saved| {
        let stamp = SentCommand::stamp_after(newest_stamp(&saved.commands).max(first));
        saved.commands.retain(|it| !it.is_to(&record.device, &record.output));
        saved.commands.push(SentCommand { stamp, ..record });
    });
}

/// The output has been written a fail-safe with no version. That ends any command, even one that only the keepers know of.
pub fn overwrite(device: &DeviceName, output: &Arc<str>, out: &mut Outside) {
    if out.permit_number.is_some() {
        return note(device, output, None, out);
    }
    let (device, output) = (device.clone(), output.clone());
    let ended = SentCommand::none(device, output, UNDATED, Later::None);
    if ended.is_news_to(&out.disk.saved().commands) {
        out.disk.change(|saved| ended.merge_into(&mut saved.commands));
    }
}

/// Whether a gateway that found this record, and had none on its disk, would withhold whatever may have been sent since.
fn warns_of_later_commands(record: &SentCommand, sender: NodeId) -> bool {
    [Later::OnDiskOf(sender), Later::Lost].contains(&record.later)
}

/// What the keepers have been told, and are being told.
#[derive(Clone, Debug, Default)]
pub struct Witness {
    /// As of the last permit, and when that came.
    known: Option<(Vec<SentCommand>, Instant)>,
    /// It stays the same until the next permit, so that the request does.
    word: Option<SentCommands>,
    /// When this start opened each record.
    opened: BTreeMap<OutputName, Instant>,
    /// The commands that the driver waits to send.
    pending: BTreeMap<OutputName, Pending>,
    /// From the first permit until it may write: the stamps that only a record which it lacks can have, and whether a host has one.
    unaccounted: Option<Range<u64>>,
    lacks_a_record: bool,
    /// Whether the disk had any at the start.
    had_records: bool,
    /// The newest stamp that a host has. Without that, a disk that is put back could pass for the newest.
    copied: u64,
    is_stopped: bool,
}

#[derive(Clone, Debug)]
struct Pending {
    version: u64,
    sending: Sending,
    /// That of the disk which has its record.
    edition: u64,
}

impl Witness {
    /// Takes what the permit has that is newer than the disk, and forgets the devices that are no longer the gateway's.
    /// A record whose stamp is ahead of the keepers' log is dated by this permit. Gives the outputs whose command has changed.
    pub fn follow(&mut self, Permit { number, terms, commands, .. }: &Permit, out: &mut Outside) -> Vec<OutputName> {
        let (me, mut merged) = (NodeId::of(&out.name), out.disk.saved().commands.clone());
        if self.known.is_none() {
            // A disk has all that was recorded under permits before its last, though it may have forgotten those devices.
            self.had_records = newest_stamp(&merged) > 0;
            let known = newest_stamp(&merged).max(newest_stamp(commands));
            let first = (known + 1).max(out.disk.saved().number.saturating_mul(VERSIONS_IN_A_PERMIT));
            self.unaccounted = Some(first..number * VERSIONS_IN_A_PERMIT);
        }
        let says_something = |own: &SentCommand| own.stamp != UNDATED || own.in_force.is_some();
        let [permitted, held] = [&terms.devices, &terms.held].map(BTreeSet::from_iter);
        merged.retain(|it| permitted.contains(&it.device) || held.contains(&it.device));
        merged.retain(|own| says_something(own) || find(commands, &own.device, &own.output).is_some());
        for own in merged.iter_mut().filter(|own| own.is_from_after(*number)) {
            own.stamp = number * VERSIONS_IN_A_PERMIT;
        }
        let mut changed = Vec::new();
        for theirs in commands.iter().filter(|theirs| theirs.is_news_to(&merged)).cloned().collect::<Vec<_>>() {
            let own = find(&merged, &theirs.device, &theirs.output);
            let amends_own = own.is_some_and(|own| theirs.is_an_amendment_of(own));
            let is_whole = match theirs.later {
                Later::None => true,
                Later::OnDiskOf(gateway) => gateway == me && amends_own,
                Later::Lost => amends_own,
            };
            let record = if is_whole {
                theirs
            } else {
                SentCommand { stamp: number * VERSIONS_IN_A_PERMIT, ..theirs.with_later_ones_lost() }
            };
            if own.is_none_or(|own| own.in_force != record.in_force) {
                changed.push((record.device.clone(), record.output.clone()));
            }
            merged.retain(|it| !it.is_to(&record.device, &record.output));
            merged.push(record);
        }
        if out.disk.saved().commands != merged {
            out.disk.change(|saved| saved.commands = merged);
        }
        self.opened.retain(|(device, _), _| permitted.contains(device));
        (self.known, self.word) = (Some((commands.clone(), out.now)), None);
        changed
    }

    /// A disk that was copied while the gateway ran may be as new as the keepers' records, and yet not be the newest. A host
    /// that `remembers` a later stamp shows that. Gives the outputs that are then in doubt.
    fn hear_hosts(&mut self, mut remembers: impl Iterator<Item = u64>, out: &mut Outside) -> Vec<OutputName> {
        let Some(_) = self.unaccounted.take_if(|stamps| remembers.any(|it| stamps.contains(&it))) else {
            return Vec::new();
        };
        self.lacks_a_record = true;
        let own = out.disk.saved().commands.clone();
        own.iter().for_each(|record| save(record.clone().with_later_ones_lost(), out));
        own.into_iter().map(|record| (record.device, record.output)).collect()
    }

    /// Stamps the output's record anew in each start, so that no disk from an earlier one passes for the newest.
    fn open(&mut self, name: OutputName, out: &mut Outside) {
        let ((device, output), me) = (name.clone(), NodeId::of(&out.name));
        let last = find(&out.disk.saved().commands, &device, &output);
        let known = last.or_else(|| find(&out.disk.saved().commands, &device, SentCommand::ANY_OUTPUT));
        let is_lost = self.lacks_a_record || known.is_some_and(|it| it.later == Later::Lost);
        let later = if is_lost { Later::Lost } else { Later::OnDiskOf(me) };
        let last = last.cloned().unwrap_or_else(|| SentCommand::none(device, output, 0, later));
        save(SentCommand { later, ..last }, out);
        self.opened.insert(name, out.now);
    }

    fn theirs(&self, (device, output): &OutputName) -> Option<&SentCommand> {
        find(&self.known.as_ref()?.0, device, output)
    }

    fn is_open_with_the_keepers(&self, name: &OutputName, out: &Outside) -> bool {
        self.theirs(name).is_some_and(|theirs| warns_of_later_commands(theirs, NodeId::of(&out.name)))
    }

    /// A running gateway needs no keeper, so the disk and a host will do if they are lost just as the output enters service.
    fn is_recorded(&self, name: &OutputName, own: &SentCommand, edition: u64, out: &mut Outside) -> bool {
        let mut has_waited = || self.opened.get(name).is_none_or(|&opened| out.has_come(opened + PATIENCE));
        self.theirs(name).is_some_and(|theirs| theirs.stamp >= own.stamp)
            || (has_waited() || self.is_open_with_the_keepers(name, out))
                && out.disk.has_synced(edition)
                && self.copied >= own.stamp
    }

    /// Tells the driver of each command that it may now send.
    fn clear_recorded_commands(&mut self, out: &mut Outside) {
        for (name, pending) in std::mem::take(&mut self.pending) {
            let Pending { version, sending, edition } = pending;
            let own = find(&out.disk.saved().commands, &name.0, &name.1);
            let Some(own) = own.filter(|own| own.delivery() == Some(Delivery::Pending)).cloned() else { continue };
            if self.is_recorded(&name, &own, edition, out) {
                out.actions.push_back(Action::Recorded { device: name.0, output: name.1, version, sending });
            } else {
                self.pending.insert(name, pending);
            }
        }
    }

    /// No command is cleared from now on, so those that wait have certainly not been sent.
    pub fn stop(&mut self, out: &mut Outside) {
        self.is_stopped = true;
        std::mem::take(&mut self.pending).keys().for_each(|(device, output)| note(device, output, None, out));
    }

    /// What the keepers lack, if it is time to tell them. A holder's last word must have it all, so it `is_due` at once.
    pub fn word(&mut self, is_due: bool, sign: &dyn Fn(&[u8]) -> Vec<u8>, out: &Outside) -> Option<SentCommands> {
        let (known, since) = self.known.as_ref()?;
        let is_awaited = !self.pending.is_empty() || self.opened.values().any(|opened| opened >= since);
        let is_due = is_due || is_awaited;
        if self.word.is_none() || is_due {
            let news = Vec::from_iter(out.disk.saved().commands.iter().filter(|it| it.is_news_to(known)).cloned());
            let is_new = self.word.as_ref().map_or(!news.is_empty(), |word| word.commands != news);
            if is_new && (is_due || out.now - *since >= WORD_GAP) {
                let unsigned = SentCommands { commands: news, signature: Vec::new() };
                self.word = Some(SentCommands { signature: sign(&unsigned.text()), ..unsigned });
            }
        }
        self.word.clone()
    }

    /// It is made again if it still has news.
    pub fn drop_word(&mut self) {
        self.word = None;
    }
}

impl Gateway {
    /// Says which outputs cannot be read back, whenever the equipment changes. At first none is taken to be so.
    pub fn set_write_only(&mut self, is_write_only: impl Fn(&DeviceName, &str) -> bool + Send + 'static) {
        self.is_write_only = Box::new(is_write_only);
    }

    /// What has become of the write with this version, to a `hold` output that cannot be read back. If it is pending, the
    /// driver must wait for [`Action::Recorded`]. It may be called after [`Gateway::stop`] too.
    pub fn handle_delivery(&mut self, device: &DeviceName, output: &Arc<str>, version: u64, sending: Sending) {
        let (witness, out, is_pending) =
            (&mut self.permits.witness, &mut self.out, sending.delivery == Delivery::Pending);
        let given = self.devices.outputs.command_with(device, output, version);
        let Some(given) = given.filter(|_| !(is_pending && witness.is_stopped)) else { return };
        note(device, output, (sending.delivery != Delivery::Failed).then_some((given, sending)), out);
        if is_pending {
            let pending = Pending { version, sending, edition: out.disk.needed() };
            witness.pending.insert((device.clone(), output.clone()), pending);
        }
        out.save_if_due();
    }

    /// The commands of unknown outcome that the keepers have been told of, and so raise an alarm for. `None` until it has a permit.
    pub fn commands_in_doubt(&self) -> Option<impl Iterator<Item = (&DeviceName, &Arc<str>, Number)>> {
        let (known, _) = self.permits.witness.known.as_ref()?;
        Some(known.iter().filter_map(|it| Some((&it.device, &it.output, it.in_doubt()?))))
    }

    pub(crate) fn record_commands(&mut self) {
        let Gateway { permits, devices, kept, hosts, is_write_only, out, .. } = self;
        for (device, output) in permits.witness.hear_hosts(kept.last_commands.values().copied(), out) {
            devices.outputs.recall_afresh(&device, &output, out.now);
        }
        for port in devices.outputs.held_ports().filter(|port| is_write_only(&port.device, &port.name)) {
            let name = (port.device.clone(), port.name.clone());
            port.held.remembered = devices.states.note_given_under((&name.0, &name.1), port.held.given_under(), out);
            if permits.rights.names(&port.device) && !permits.witness.opened.contains_key(&name) {
                permits.witness.open(name, out);
            }
        }
        let witness = &mut permits.witness;
        let is_starting = witness.unaccounted.is_some() || witness.lacks_a_record;
        if is_starting && devices.outputs.ports().iter().any(|port| port.right == Right::Write) {
            (witness.unaccounted, witness.lacks_a_record) = (None, false);
            let is_unproved = witness.had_records && !out.disk.saved().is_migrated && !kept.holders.knew_of_a_command();
            for port in devices.outputs.held_ports().filter(|port| is_write_only(&port.device, &port.name)) {
                port.held.is_unproved = is_unproved;
            }
        }
        witness.copied = kept.holders.last_command(hosts);
        witness.clear_recorded_commands(out);
    }
}
