//! Who may write to a device. `permits` works that out, and `outputs` obeys it.

use poletop_plan::OutputKind;

/// What the gateway may do to a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Right {
    /// Nothing, in the silence after a start.
    #[default]
    NotYet,
    /// Nothing, since its permit does not name the device, or has just given it and is newer than the assignment.
    None,
    /// Set it to its fail-safe if it shows no setpoint at all. There is no permit yet, and neither the disk nor
    /// the hosts know of one that names the device.
    IfVacant,
    /// Set it to its fail-safe, with no version. The permit is from before this start, or newer than the assignment.
    Failsafe,
    Write,
}

impl Right {
    /// Whether answers are taken for such an output. A state is not written to equipment, so `states` judges for itself.
    pub fn covers(self, kind: &OutputKind) -> bool {
        self == Right::Write || self != Right::NotYet && matches!(kind, OutputKind::State(_))
    }
}

/// All that the permits say of one device.
#[derive(Clone, Copy, Debug)]
pub struct Authority {
    pub right: Right,
    /// Whether nobody else may write to it, though it is no longer this gateway's.
    pub is_held: bool,
    /// Whether it is held, and nobody is kept waiting until it has its fail-safe.
    pub may_be_awaited: bool,
    /// Whether a host remembers the gateway on a later plan than this start's disk had.
    pub has_an_old_disk: bool,
}
