//! The ways in which devices depart from SunSpec, and what the driver does about each.
//!
//! None is tied to a maker, and none is a setting: each is learned from what a device refuses or ignores.

use std::collections::BTreeSet;
use std::fmt;

pub type Quirks = BTreeSet<Quirk>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quirk {
    NoEndMarker,
    ShortReads,
    UnreadablePoints,
    IncompleteMeasurements,
    IncompleteControls,
    WriteOnlyControl,
    FixedSwitch,
    ShortWrites,
    NoFunction16,
    ShortTimer,
}

impl Quirk {
    /// What the device does, and what the driver then does.
    fn row(self) -> (&'static str, &'static str) {
        use Quirk::*;
        match self {
            NoEndMarker => ("its list of models has no end marker", "the list ends where it stops answering"),
            ShortReads => ("it does not give a whole model at once", "the model is read in pieces"),
            UnreadablePoints => ("it does not give some points at all", "they are left out of each read"),
            IncompleteMeasurements => ("its newest model of measurements lacks some", "another model is read"),
            IncompleteControls => ("its model 704 lacks a control", "that of model 123 is used"),
            WriteOnlyControl => ("a control cannot be read back", "it is written every 2 s, and gives no `limit_kw`"),
            FixedSwitch => ("a control's `Ena` point cannot be written", "only the value is set"),
            ShortWrites => ("it does not take a whole control at once", "each point is written by itself"),
            NoFunction16 => ("it does not take function 16", "function 6 is used"),
            ShortTimer => (
                "it does not hold a reversion timer as long as the lease",
                "a shorter one is kept going, and it reverts that soon if its gateway stops",
            ),
        }
    }
}

impl fmt::Display for Quirk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, remedy) = self.row();
        write!(f, "{sign}, so {remedy}")
    }
}
