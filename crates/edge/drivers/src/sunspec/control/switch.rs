//! What a control's `Ena` point is worth. Some inverters obey it and always read it as off, and others acknowledge it and stay
//! off. Their registers are the same, so the setpoint in force is known for neither.

use std::time::Duration;

use super::RESEND;

/// An inverter may show one write late, or restart just after it.
const MOST_UNSHOWN: u8 = 2;

#[derive(Default)]
pub struct Switch {
    /// It has been read as on, or the inverter has been seen to act as if off while it was read so.
    is_credible: bool,
    /// After how many writes running it has been read as off.
    unshown: u8,
    /// When it last acknowledged being switched on, unless it has been read as on since.
    acknowledged: Option<Duration>,
    is_unread: bool,
}

impl Switch {
    pub fn note_written(&mut self, now: Duration) {
        (self.acknowledged, self.is_unread) = (Some(now), true);
    }

    pub fn note_read(&mut self, is_on: bool) {
        if is_on {
            *self = Switch { is_credible: true, ..Switch::default() };
        } else if std::mem::take(&mut self.is_unread) {
            self.unshown = self.unshown.saturating_add(1);
        }
    }

    /// The inverter produces more than its limit would allow. That proves nothing after a write, since it may be ramping down.
    pub fn note_limit_exceeded(&mut self) {
        self.is_credible |= self.acknowledged.is_none();
    }

    /// Whether it has been switched on since it was last read as on.
    pub fn is_awaited(&self) -> bool {
        self.acknowledged.is_some()
    }

    pub fn never_shows(&self) -> bool {
        self.unshown >= MOST_UNSHOWN
    }

    /// Whether the control is off when this reads so.
    pub fn is_credible(&self) -> bool {
        self.is_credible && !self.never_shows()
    }

    /// One that never shows a write is taken to be on for a while after each, so that the control's other points get their turn.
    pub fn is_presumed_on(&self, now: Duration) -> bool {
        self.never_shows() && self.acknowledged.is_some_and(|at| now < at + RESEND)
    }
}
