//! An output that is declared `hold`. It has no lease, and is written once for each command that the rules give.

use poletop_number::Number;
use poletop_plan::{Command, OutputKind};

use super::Grant;
use super::writer::{Term, Writer};
use crate::asking::{Asking, Effect};
use crate::outside::Outside;
use crate::sent::{self, Recalled};
use crate::{Action, Hold, Instant, Source};

#[derive(Clone, Debug)]
pub struct Held {
    asking: Asking,
    /// The version and value of the last command, until that ends. The driver may speak of it after the device has left.
    command: Option<(u64, Number)>,
    /// One from before the output entered service here, until it ends or the driver is given it.
    resumed: Option<Recalled>,
}

impl Held {
    pub fn new(now: Instant) -> Held {
        Held { asking: Asking::unknown(now), command: None, resumed: None }
    }

    /// The output is out of service, so another may command the device.
    pub fn lose_track(&mut self, now: Instant) {
        self.asking = Asking::unknown(now);
    }

    /// The keepers know better what the output was last sent, as when an operator has settled that.
    pub fn recall_afresh(&mut self, now: Instant) {
        (self.asking, self.command) = (Asking::unknown(now), None);
    }

    /// The value of the command with this version, unless it has ended.
    pub fn command_with(&self, version: u64) -> Option<Number> {
        self.command.filter(|&(last, _)| last == version).map(|(_, value)| value)
    }

    /// If it cannot go on until it has an answer from younger readings: how young.
    pub fn awaits(&self) -> Option<Instant> {
        self.asking.awaits()
    }

    /// Carries out an admitted command. Gives the version of the write that it made, renewed or let go.
    pub fn obey(
        &mut self,
        kind: &OutputKind,
        command: &Command,
        grant: &Grant,
        writer: &mut Writer,
        out: &mut Outside,
    ) -> Option<u64> {
        let reads_optional = *kind == OutputKind::Hold { reads_optional: true };
        let was_leased = self.cancel_lease(grant, writer, out);
        if self.asking.is_unknown() {
            self.resume(writer, out);
        }
        match self.asking.hear(command, grant, reads_optional, out.now)? {
            Effect::Begins { value, may_be_in_force } => {
                self.end_command(writer, out);
                out.counters.writes += 1;
                self.send(
                    value,
                    Hold { asked_until: grant.expires, may_be_in_force, earlier: None },
                    grant,
                    writer,
                    out,
                );
            }
            Effect::Continues if self.resumed.is_some() => self.hand_over_resumed(command, grant, writer, out),
            Effect::Continues => writer.renew(grant.expires, out),
            Effect::MayHaveEnded => return Some(writer.version),
            Effect::Ends => {
                self.end_command(writer, out);
                // Otherwise the driver must have time to stop the device's own timer.
                if !was_leased {
                    withdraw(writer, out);
                }
            }
        }
        writer.note_backer(grant);
        Some(writer.last.as_ref().map_or(0, |last| last.version))
    }

    /// The output is being written under a lease, so no earlier command is in force.
    pub fn end(&mut self, writer: &Writer, out: &mut Outside) {
        self.end_command(writer, out);
        self.asking.end(out.now);
    }

    /// Takes up any command that the device was sent before the output entered service here.
    fn resume(&mut self, writer: &mut Writer, out: &Outside) {
        self.resumed = sent::recall(&writer.device, &writer.name, out);
        let Some(Recalled { last, is_lost }) = self.resumed else { return };
        self.asking.resume(last.filter(|_| !is_lost).map(|(value, _)| value));
        // A lease would have ended that command, so only an old disk can have shown one as owed.
        writer.owed.take_if(|_| last.is_some());
    }

    /// The rules still give that command. Only the driver can tell whether it has the equipment that was sent it.
    fn hand_over_resumed(&mut self, command: &Command, grant: &Grant, writer: &mut Writer, out: &mut Outside) {
        let (Some(resumed), &Command::Set(value)) = (self.resumed.take(), command) else { return };
        let earlier = Some(resumed.outcome_of(value));
        self.send(value, Hold { asked_until: grant.expires, may_be_in_force: true, earlier }, grant, writer, out);
    }

    fn send(&mut self, value: Number, hold: Hold, grant: &Grant, writer: &mut Writer, out: &mut Outside) {
        let write = writer.numbered((value, Source::Rule), (grant.revision, grant.host.clone()), Term::Hold(hold));
        self.command = Some((write.version, value));
        writer.send(write, out);
    }

    fn end_command(&mut self, writer: &Writer, out: &mut Outside) {
        (self.command, self.resumed) = (None, None);
        sent::note(&writer.device, &writer.name, None, out);
    }

    /// The output has just been declared `hold`, so the computed value that it has is to stay. The same write is given to
    /// the driver again, with no lease. Returns false if there was none to cancel.
    fn cancel_lease(&mut self, grant: &Grant, writer: &mut Writer, out: &mut Outside) -> bool {
        let Some(last) = &mut writer.last else { return false };
        let Some(leased_until) = last.deadline() else { return false };
        (last.lease, last.hold) =
            (None, Some(Hold { asked_until: grant.expires, may_be_in_force: true, earlier: None }));
        self.asking.take_over(last.value, leased_until);
        self.command = Some((last.version, last.value));
        out.actions.push_back(Action::Write(last.clone()));
        writer.note_backer(grant);
        true
    }
}

/// Tells the driver at once that any command is given no more.
pub fn withdraw(writer: &mut Writer, out: &mut Outside) {
    if writer.last.as_ref().is_some_and(|last| last.hold.is_some() && !last.is_left_alone(out.now)) {
        writer.move_the_end(out.now, out);
    }
}
