//! Remembers the `hold` command in force at each output that cannot be read back, so that no later start sends it again.
//!
//! The driver says which commands those are. Each goes to the disk at once, and to the keepers in the background, since a disk
//! may be old and a device may move. Every permit has what the keepers know, and the newer of the two counts. No command waits for either.

use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::permit::{Permit, SentCommand, SentCommands, VERSIONS_IN_A_PERMIT};
use poletop_plan::write::Sending;
use poletop_plan::{DeviceName, NodeId};

use crate::outside::Outside;
use crate::{Gateway, Instant};

/// The least time from a permit to the next word, which bounds what commands can cost the keepers' log.
const WORD_GAP: Duration = Duration::from_secs(1);
/// The stamp of a record that was made with no permit. It is newer than any that the keepers have, and the next permit dates it.
const UNDATED: u64 = u64::MAX;

fn in_force(device: &DeviceName, output: &str, out: &Outside) -> Option<(Number, Sending, NodeId)> {
    out.disk.saved().commands.iter().find(|it| it.is_to(device, output))?.in_force
}

/// The value that the output was last sent, unless that command has ended.
pub fn recall(device: &DeviceName, output: &str, out: &Outside) -> Option<(Number, Sending)> {
    let (value, sending, gateway) = in_force(device, output, out)?;
    let has_a_place = [NodeId::of(&out.name), SentCommand::BEFORE_A_REMOVAL].contains(&gateway);
    Some((value, Sending { place: sending.place.filter(|_| has_a_place), ..sending }))
}

/// Takes the place of what [`recall`] gives.
pub fn note(device: &DeviceName, output: &Arc<str>, sent: Option<(Number, Sending)>, out: &mut Outside) {
    let before = in_force(device, output, out);
    let in_force = sent.map(|(value, sending)| (value, sending, NodeId::of(&out.name)));
    if before != in_force {
        // The number of the versions may be a thief's, and the keepers take no stamp that is ahead of their log.
        let first = out.permit_number.unwrap_or_default() * VERSIONS_IN_A_PERMIT;
        out.disk.change(|saved| {
            let last = saved.commands.extract_if(.., |it| it.is_to(device, output)).next().map_or(0, |it| it.stamp);
            let stamp = last.max(first).saturating_add(1);
            saved.commands.push(SentCommand { device: device.clone(), output: output.clone(), stamp, in_force });
        });
    }
}

/// The output has been written a fail-safe with no version. That ends any command, even one that only the keepers know of.
pub fn overwrite(device: &DeviceName, output: &Arc<str>, out: &mut Outside) {
    if out.permit_number.is_some() {
        return note(device, output, None, out);
    }
    let ended = SentCommand { device: device.clone(), output: output.clone(), stamp: UNDATED, in_force: None };
    if ended.is_news_to(&out.disk.saved().commands) {
        out.disk.change(|saved| ended.merge_into(&mut saved.commands));
    }
}

/// What the keepers have been told, and are being told.
#[derive(Clone, Debug, Default)]
pub struct Witness {
    /// As of the last permit, and when that came.
    known: Option<(Vec<SentCommand>, Instant)>,
    /// It stays the same until the next permit, so that the request does.
    word: Option<SentCommands>,
}

impl Witness {
    /// Takes what the permit has that is newer than the disk, and forgets the devices that are no longer the gateway's.
    /// A record whose stamp is ahead of the keepers' log is dated by this permit, unless they have the same.
    pub fn follow(&mut self, Permit { number, terms, commands, .. }: &Permit, out: &mut Outside) {
        let mut merged = out.disk.saved().commands.clone();
        merged.retain(|it| terms.devices.contains(&it.device) || terms.held.contains(&it.device));
        merged.retain_mut(|own| {
            if own.is_from_after(*number) {
                let theirs = commands.iter().find(|it| it.is_to(&own.device, &own.output));
                if theirs.and_then(|it| it.in_force) == own.in_force {
                    return false;
                }
                own.stamp = number * VERSIONS_IN_A_PERMIT;
            }
            true
        });
        commands.iter().for_each(|command| command.clone().merge_into(&mut merged));
        out.disk.change(|saved| saved.commands = merged);
        (self.known, self.word) = (Some((commands.clone(), out.now)), None);
    }

    /// What the keepers lack, if it is time to tell them. A holder's last word must have it all, so it `is_due` at once.
    pub fn word(&mut self, is_due: bool, sign: &dyn Fn(&[u8]) -> Vec<u8>, out: &Outside) -> Option<SentCommands> {
        let (known, since) = self.known.as_ref()?;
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
}

impl Gateway {
    /// What has become of the write with this version, to a `hold` output that cannot be read back. It may be called after
    /// [`Gateway::stop`] too.
    pub fn handle_delivery(&mut self, device: &DeviceName, output: &str, version: u64, sending: Sending) {
        self.devices.outputs.note_delivery(device, output, version, sending, &mut self.out);
        self.out.save_if_due();
    }
}
