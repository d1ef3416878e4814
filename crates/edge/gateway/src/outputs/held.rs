//! An output that is declared `hold`. It has no lease, and is written once for each command that the rules give.
//!
//! A new command has another value, a higher number, or follows a gap that no fault could have made. The compiler says which
//! gaps those are, in [`Repeats`]. Missing data, silence, a failover and a new revision are no gaps, so none of them can actuate a device twice.
//!
//! A command that may or may not be new is left to the driver, which sends it only to a device that shows another value.
//! If the device cannot be read back and may have had it, it is withheld with an alarm.

use poletop_number::Number;
use poletop_plan::write::Sending;
use poletop_plan::{Command, OutputKind, Repeats};

use super::Grant;
use super::writer::{Term, Writer};
use crate::memos::{Memo, Memos};
use crate::outside::Outside;
use crate::sent::{self, Given, Recalled};
use crate::{Action, Hold, Instant, Source};

#[derive(Clone, Debug)]
pub struct Held {
    last: Last,
    /// When that last changed. Hosts answer out of order, so only younger readings may change it again.
    changed: Instant,
    /// When the device may last have been given a command. Only readings that were measured later may give it another.
    acted: Instant,
    /// `None` until its memo has been read, or it has acted.
    deed: Option<Deed>,
    /// If the last answer would have begun or ended a command, but for the age of its readings: how young they must be.
    awaited: Option<Instant>,
    /// The last write's version and command, while the device may have that. The driver may speak of it after the device has left.
    written: Option<(u64, Given)>,
    /// What [`Held::given_under`] last was, in any start and at any gateway.
    pub remembered: Option<Number>,
    /// No host can say that the disk has the last command before this start.
    pub is_unproved: bool,
}

/// When a command last began or ended, in any start and at any gateway.
#[derive(Clone, Copy, Debug)]
struct Deed {
    at: Instant,
    /// The value of the one that began. A driver may have put that right since, on a later report.
    standing: Option<Number>,
    is_new: bool,
}

/// The last command that the device was given.
#[derive(Clone, Copy, Debug)]
enum Last {
    /// It has had none since the output entered service here, and no record tells of an earlier one.
    Unknown,
    /// It is from before then, and the device cannot be read back.
    Recalled(Recalled),
    /// It stands. The plan that last gave it said this of gaps, unless that had it under a lease.
    Standing(Given, Option<Repeats>),
    /// The rules have since given no value, which may have been a fault's doing.
    Interrupted(Number),
    Ended,
}

/// How a command that the rules give follows from the last.
enum Succession {
    Same,
    New,
    /// Only the device or the record of what it was sent can tell.
    Unclear,
}

impl Last {
    fn succeeded_by(self, new: Given) -> Succession {
        let after = |old: Given| match old.number.zip(new.number) {
            _ if old.value != new.value => Succession::New,
            Some((old, new)) if new > old => Succession::New,
            // Its counter has been reset or restored.
            Some((old, new)) if new < old => Succession::Unclear,
            _ => Succession::Same,
        };
        match self {
            Last::Standing(old, _) => after(old),
            Last::Recalled(Recalled { last: Some((old, _)), is_lost: false })
                if matches!(after(old), Succession::New) =>
            {
                Succession::New
            }
            Last::Interrupted(value) if value != new.value => Succession::New,
            Last::Unknown | Last::Recalled(_) | Last::Interrupted(_) => Succession::Unclear,
            Last::Ended => Succession::New,
        }
    }
}

impl Held {
    pub fn new(now: Instant) -> Held {
        Held {
            last: Last::Unknown,
            changed: now,
            acted: now,
            deed: None,
            awaited: None,
            written: None,
            remembered: None,
            is_unproved: false,
        }
    }

    /// The output is out of service, so another may command the device.
    pub fn lose_track(&mut self, now: Instant) {
        *self = Held { written: self.written, ..Held::new(now) };
    }

    /// The keepers know better what the output was last sent, as when an operator has settled that.
    pub fn recall_afresh(&mut self, now: Instant) {
        *self = Held::new(now);
    }

    /// The digest of the states behind the command that stands, if it has any and a gap would end it.
    pub fn given_under(&self) -> Option<Number> {
        if let Last::Standing(_, Some(repeats)) = self.last { states_behind(repeats) } else { None }
    }

    /// Says whether that is news. With no memo it has never had a command, unless an earlier release gave that.
    pub fn recall_its_deed(&mut self, memo: impl FnOnce() -> Memo, memos: &Memos, out: &Outside) -> bool {
        let (is_news, is_migrated) = (self.deed.is_none(), out.disk.saved().is_migrated);
        self.deed.get_or_insert_with(|| match memo() {
            memo @ [Some(_), standing, ..] => Deed { at: memos.time_of(memo, self.acted), standing, is_new: false },
            _ if is_migrated => Deed { at: self.acted, standing: None, is_new: true },
            _ => Deed { at: Instant::LONG_AGO, standing: None, is_new: false },
        });
        is_news
    }

    pub fn take_a_new_deed(&mut self, memos: &Memos) -> Option<Memo> {
        let deed = self.deed.as_mut()?;
        std::mem::take(&mut deed.is_new).then(|| memos.of_a_deed(deed.at, deed.standing))
    }

    /// The command with this version, unless it has ended.
    pub fn command_with(&self, version: u64) -> Option<Given> {
        self.written.filter(|&(last, _)| last == version).map(|(_, given)| given)
    }

    /// If it cannot go on until it has an answer from younger readings: how young.
    pub fn awaits(&self) -> Option<Instant> {
        self.awaited
    }

    /// Its next change will need readings from after this.
    pub fn changed(&self) -> Instant {
        self.changed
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
        let OutputKind::Hold(repeats) = *kind else { return None };
        let was_leased = self.cancel_lease(grant, writer, out);
        if let (Last::Unknown, Some(recalled)) = (self.last, sent::recall(&writer.device, &writer.name, out)) {
            self.last = Last::Recalled(recalled);
            // A lease would have ended that command, so only an old disk can have shown one as owed.
            writer.owed.take_if(|_| recalled.last.is_some());
        }
        self.awaited = None;
        match *command {
            Command::Set(value) => self.give(Given::of(value, None), repeats, grant, writer, out)?,
            Command::Numbered(value, number) => {
                self.give(Given::of(value, Some(number)), repeats, grant, writer, out)?
            }
            Command::Hold => {
                if self.deed.is_some_and(|it| it.standing.is_some()) && grant.as_of > self.changed {
                    self.deed = Some(Deed { at: out.now, standing: None, is_new: true });
                }
                self.note_a_gap(repeats, grant, writer, out)?;
                // Otherwise the driver must have time to stop the device's own timer.
                if !was_leased {
                    withdraw(writer, out);
                }
            }
            _ => return None,
        }
        writer.note_backer(grant);
        Some(writer.last.as_ref().map_or(0, |last| last.version))
    }

    /// The output is being written under a lease, so no earlier command is in force.
    pub fn end(&mut self, writer: &Writer, out: &mut Outside) {
        (self.last, self.changed, self.written) = (Last::Ended, out.now, None);
        sent::note(&writer.device, &writer.name, None, out);
    }

    /// `None` if its readings are too old.
    fn give(
        &mut self,
        given: Given,
        repeats: Repeats,
        grant: &Grant,
        writer: &mut Writer,
        out: &mut Outside,
    ) -> Option<()> {
        let is_unproved = self.is_unproved && matches!(self.last, Last::Unknown | Last::Recalled(_));
        let succession = if is_unproved { Succession::Unclear } else { self.last.succeeded_by(given) };
        if !matches!(succession, Succession::Same) {
            self.await_younger_readings(grant)?;
            let deed = self.deed.filter(|it| it.standing != Some(given.value));
            if grant.taken <= deed.map_or(self.acted, |it| it.at.min(self.acted)) {
                return None;
            }
            (self.changed, self.acted) = (out.now, out.now);
            self.deed = Some(Deed { at: out.now, standing: Some(given.value), is_new: true });
        }
        match succession {
            Succession::Same => {
                writer.last.iter_mut().for_each(|last| last.rest_on(grant.taken));
                writer.renew(grant.expires, out);
                // A deploy has begun or ceased to number the commands.
                if let Some((_, written)) = self.written.as_mut().filter(|it| it.1 != given) {
                    *written = given;
                    sent::amend(&writer.device, &writer.name, |record| record.number = given.number, out);
                }
            }
            Succession::New => {
                sent::note(&writer.device, &writer.name, None, out);
                self.send(given, (false, None), grant, writer, out);
            }
            Succession::Unclear => {
                let recalled = sent::recall(&writer.device, &writer.name, out).or(is_unproved.then(Recalled::default));
                let earlier = recalled.map(|it| it.outcome_of(given));
                self.send(given, (true, earlier), grant, writer, out);
            }
        }
        self.last = Last::Standing(given, Some(repeats));
        Some(())
    }

    /// The rules give no value. `None` if that is no news, or if its readings are too old.
    fn note_a_gap(&mut self, repeats: Repeats, grant: &Grant, writer: &Writer, out: &mut Outside) -> Option<()> {
        let is_sure = match self.last {
            // A new program's own timers and states begin at their starts, which is no word on the last one's command.
            Last::Standing(_, given_under) => given_under == Some(repeats),
            Last::Recalled(Recalled { last, .. }) => last.is_none_or(|(given, _)| {
                !given.is_interrupted && states_behind(repeats).is_none_or(|it| Some(it) == self.remembered)
            }),
            Last::Unknown | Last::Interrupted(_) | Last::Ended => return None,
        };
        self.await_younger_readings(grant)?;
        match (repeats, self.last) {
            (Repeats::ByNumber, _) => {}
            (Repeats::AfterAGap { .. }, _) if is_sure => self.end(writer, out),
            (_, last) => {
                if let Last::Standing(given, _) = last {
                    (self.last, self.changed) = (Last::Interrupted(given.value), out.now);
                }
                self.written.iter_mut().for_each(|(_, written)| written.is_interrupted = true);
                sent::amend(&writer.device, &writer.name, |record| record.is_interrupted = true, out);
            }
        }
        Some(())
    }

    fn await_younger_readings(&mut self, grant: &Grant) -> Option<()> {
        self.awaited = (grant.as_of <= self.changed).then_some(self.changed);
        self.awaited.is_none().then_some(())
    }

    fn send(
        &mut self,
        given: Given,
        (may_be_in_force, earlier): (bool, Option<Sending>),
        grant: &Grant,
        writer: &mut Writer,
        out: &mut Outside,
    ) {
        let hold =
            Hold { asked_until: grant.expires, taken: grant.taken, may_be_in_force, earlier, number: given.number };
        let write =
            writer.numbered((given.value, Source::Rule), (grant.revision, grant.host.clone()), Term::Hold(hold));
        self.written = Some((write.version, given));
        out.counters.writes += u64::from(earlier.is_none());
        writer.send(write, out);
    }

    /// The output has just been declared `hold`, so the computed value that it has is to stay. The same write is given to
    /// the driver again, with no lease. Returns false if there was none to cancel.
    fn cancel_lease(&mut self, grant: &Grant, writer: &mut Writer, out: &mut Outside) -> bool {
        let Some(last) = writer.last.as_mut().filter(|last| last.deadline().is_some()) else { return false };
        let hold =
            Hold { asked_until: grant.expires, taken: grant.taken, may_be_in_force: true, earlier: None, number: None };
        (last.lease, last.hold) = (None, Some(hold));
        let given = Given::of(last.value, None);
        (self.last, self.written) = (Last::Standing(given, None), Some((last.version, given)));
        out.actions.push_back(Action::Write(last.clone()));
        writer.note_backer(grant);
        true
    }
}

fn states_behind(repeats: Repeats) -> Option<Number> {
    let Repeats::AfterAGap { memory: memory @ 1.. } = repeats else { return None };
    Number::from_millionths(memory.into()).ok()
}

/// Tells the driver at once that any command is given no more.
pub fn withdraw(writer: &mut Writer, out: &mut Outside) {
    if writer.last.as_ref().is_some_and(|last| last.hold.is_some() && !last.is_left_alone(out.now)) {
        writer.move_the_end(out.now, out);
    }
}
