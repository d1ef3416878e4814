//! What an output's equipment has shown of its writes. Every verdict that an operator is given begins in [`Port::standing`].

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::evidence::{Evidence, Standing};
use poletop_plan::overrides::Allowed;
use poletop_plan::{DeviceName, Revision};

use super::claimants::Membership;
use super::{Outputs, Port};
use crate::outside::Outside;
use crate::{Action, Instant};

/// Values that follow each other sooner than this are one run. Equipment that lags a little has one of them, and never the last.
const RUN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct Watched {
    evidence: Evidence,
    /// The present value, with the version that first had it, and when.
    present: (Number, u64, Instant),
    /// The first version of the run that this ends, and the least and the most of its values. A run has one plan.
    run: (u64, Number, Number),
    plan: Revision,
    failsafe: Option<Number>,
    /// The driver has been told to leave it alone, and so forgets it.
    is_over: bool,
}

impl Outputs {
    pub fn note_evidence(&mut self, device: &DeviceName, output: &str, evidence: Evidence) {
        let Some(port) = self.ports.find_mut(device, |port| port.is(device, output)) else { return };
        evidence.taken.into_iter().for_each(|taken| port.note_arrival(taken.version));
        if let Some(watched) = &mut port.watched {
            watched.evidence = evidence;
        }
    }
}

impl Port {
    /// How far its equipment is known to be within an override's bounds, or with none, to have what it is being written.
    pub fn standing(&self, bounds: Option<Allowed>) -> Standing {
        let Some(Watched { evidence, present: (value, ..), run: (first, least, most), .. }) = self.watched else {
            return Standing::Unknown;
        };
        match bounds {
            Some(bounds) => evidence.standing(bounds),
            None if self.has_yet_to_write(value) => Standing::Unknown,
            None => evidence.since(first).standing(Allowed { at_least: Some(least), at_most: Some(most) }),
        }
    }

    /// Whether this value is about to give way: to a later one, to a command that waits, or as a program's claim ends.
    fn has_yet_to_write(&self, value: Number) -> bool {
        let command = self.obeyed.as_ref().and_then(|it| it.command.setpoint()).filter(|_| self.is_hold());
        self.last().is_none_or(|last| last.value != value)
            || command.is_some_and(|command| command != value)
            || self.claimants.iter().any(|it| matches!(it.standing, Membership::Leaving(..)))
    }

    /// Follows its writes, and has the driver say what the equipment has. A write with no version does not count, since
    /// equipment may rightly ignore it.
    pub(super) fn watch(&mut self, out: &mut Outside) {
        let Some(last) = self.writer.last.as_ref().filter(|last| !last.is_unnumbered()) else {
            self.watched = None;
            return;
        };
        let plan = self.obeyed.as_ref().map_or(last.revision, |it| it.revision.max(last.revision));
        let (value, failsafe, is_over) = (last.value, last.failsafe(), self.writer.is_left_alone);
        // Each command to a `hold` output is a run of its own, though it may repeat a value.
        let is_new = |it: &Watched| {
            (it.present.0, it.failsafe) != (value, failsafe) || last.hold.is_some() && it.present.1 != last.version
        };
        let (present, run) = ((value, last.version, out.now), (last.version, value, value));
        match &mut self.watched {
            Some(watched) if is_over => watched.is_over = true,
            None if is_over => {}
            Some(watched) if !watched.is_over && !is_new(watched) => {
                if std::mem::replace(&mut watched.plan, plan) != plan {
                    watched.run = (watched.present.1, value, value);
                }
            }
            Some(Watched {
                present: before,
                run: (_, least, most),
                plan: its,
                failsafe: theirs,
                is_over: false,
                ..
            }) if *its == plan && last.hold.is_none() && out.now < before.2 + RUN => {
                (*before, *least, *most, *theirs) = (present, value.min(*least), value.max(*most), failsafe);
            }
            // The driver goes on with what it has seen since the override came.
            Some(watched) if !watched.is_over && self.bounding.is_overridden() => {
                *watched = Watched { present, run, plan, failsafe, ..*watched };
            }
            watched => {
                *watched = Some(Watched { evidence: Evidence::default(), present, run, plan, failsafe, is_over });
                self.writer.tell(Action::Watch { device: self.device.clone(), output: self.name.clone() }, out);
            }
        }
    }
}
