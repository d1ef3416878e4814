//! An override bounds one leased output of some devices, or of all, whatever the program and its fail-safe say.

use std::fmt;
use std::sync::Arc;

use poletop_number::Number;
use serde::{Deserialize, Serialize};

use crate::{DeviceName, NodeId, Revision};

/// The name of the override that a stop makes, and the output that it holds at zero. It holds any other as its [`Stop`] says.
pub const STOP: &str = "stop";
pub const LIMIT: &str = crate::vocabulary::LIMIT;
/// What a stop is called once it covers only the devices of the gateways that it was taken back from.
pub const LOST_STOP: &str = "lost-stop";

/// What a stop does with an output other than `limit`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stop {
    /// Its declaration does not say, so it is kept between 0 and its fail-safe. It counts as stopped only if that is 0.
    #[default]
    Failsafe,
    At(Number),
    /// `stop none` leaves it running.
    Never,
}

/// What some overrides allow an output. The default allows anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Allowed {
    pub at_least: Option<Number>,
    pub at_most: Option<Number>,
}

/// All of an override but its devices.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Override {
    pub name: String,
    pub owner: String,
    pub reason: String,
    pub output: String,
    pub allowed: Allowed,
    /// When it is to be lifted, by its leader's calendar. Only keepers that have lost their own record go by this.
    pub until_unix_s: Option<u64>,
}

/// Some of an override's devices. Each piece repeats the rest, so that keepers who have lost it can have it back from any gateway.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Piece {
    pub of: Arc<Override>,
    pub reach: Reach,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    Everywhere,
    Devices(Vec<Cover>),
    /// Every device, by a stop whose keeper knew this revision to be saved. No later one widens or moves its bounds.
    EverywhereAsOf(Revision),
}

/// Devices behind one gateway that belong to a row which the override is on, or once did.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cover {
    /// As `table/id`.
    pub row: Arc<str>,
    pub gateway: NodeId,
    pub table: Arc<str>,
    pub ids: Vec<Arc<str>>,
}

impl Stop {
    /// `None` if it leaves the output running. With no value given, it moves no output away from 0.
    pub fn allowed(self, failsafe: Option<Number>) -> Option<Allowed> {
        let value = self.value(failsafe)?;
        let other = if self == Stop::Failsafe { Number::ZERO } else { value };
        Some(Allowed { at_least: Some(value.min(other)), at_most: Some(value.max(other)) })
    }

    /// The furthest from 0 that it allows.
    pub fn value(self, failsafe: Option<Number>) -> Option<Number> {
        match self {
            Stop::Failsafe => failsafe,
            Stop::At(value) => Some(value),
            Stop::Never => None,
        }
    }
}

impl Override {
    pub fn is_a_stop(&self) -> bool {
        [STOP, LOST_STOP].contains(&&*self.name) && self.output == LIMIT && self.allowed == Allowed::NO_POWER
    }

    /// What it says of one output that it [bounds](Piece::bounds), and that a stop holds within these bounds. `None` if it leaves that alone.
    pub fn applied_to(&self, output: &str, stopped: Option<Allowed>) -> Option<Override> {
        if self.output == output {
            return Some(self.clone());
        }
        Some(Override { output: output.to_owned(), allowed: stopped?, ..self.clone() })
    }
}

impl Allowed {
    pub const ANYTHING: Allowed = Allowed { at_least: None, at_most: None };
    pub const NO_POWER: Allowed = Allowed { at_least: None, at_most: Some(Number::ZERO) };

    /// Whether it allows nothing that the other forbids.
    pub fn is_within(self, other: Allowed) -> bool {
        let is_below = |most| self.at_most.is_some_and(|own| own <= most);
        self.at_least >= other.at_least && other.at_most.is_none_or(is_below)
    }

    /// Where the two disagree, `at_least` yields.
    pub fn bound(self, value: Number) -> Number {
        let raised = self.at_least.map_or(value, |least| value.max(least));
        self.at_most.map_or(raised, |most| raised.min(most))
    }

    /// Whether it allows only one value.
    pub fn is_pinned(self) -> bool {
        self.at_most.is_some() && self.at_most <= self.at_least
    }

    /// Whether an output that has this value is held there.
    pub fn is_bounded_at(self, value: Number) -> bool {
        [self.at_least, self.at_most].contains(&Some(value))
    }

    pub fn includes(self, value: Number) -> bool {
        self.bound(value) == value
    }
}

/// The bounds of one output of one device, under these overrides as [applied](Override::applied_to) to it. The tightest hold,
/// and no other takes it outside a stop's.
pub fn bounds_of<'a>(overrides: impl IntoIterator<Item = &'a Override>) -> Allowed {
    let [mut stops, mut others] = [Allowed::ANYTHING; 2];
    for Override { name, allowed, .. } in overrides {
        let all = if [STOP, LOST_STOP].contains(&&**name) { &mut stops } else { &mut others };
        all.at_least = all.at_least.max(allowed.at_least);
        all.at_most = all.at_most.into_iter().chain(allowed.at_most).min();
    }
    let within_the_stop = |bound: Option<Number>| bound.map(|it| stops.bound(it));
    Allowed {
        at_least: within_the_stop(others.at_least).or(stops.at_least),
        at_most: within_the_stop(others.at_most).or(stops.at_most),
    }
}

impl fmt::Display for Allowed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&spell_bounds(
            self.at_least.map(Number::short).as_deref(),
            self.at_most.map(Number::short).as_deref(),
        ))
    }
}

pub fn spell_bounds(at_least: Option<&str>, at_most: Option<&str>) -> String {
    match (at_least, at_most) {
        (Some(least), Some(most)) => format!("at least {least} and at most {most}"),
        (Some(least), None) => format!("at least {least}"),
        (None, Some(most)) => format!("at most {most}"),
        (None, None) => "unbounded".to_owned(),
    }
}

impl Piece {
    pub fn is_everywhere(&self) -> bool {
        !matches!(self.reach, Reach::Devices(_))
    }

    /// For a stop: the last revision that may set its bounds as it likes.
    pub fn stops_as_of(&self) -> Option<Revision> {
        let revision = if let Reach::EverywhereAsOf(revision) = self.reach { revision } else { Revision(0) };
        self.of.is_a_stop().then_some(revision)
    }

    /// There are none if it is for every device.
    pub fn covers(&self) -> &[Cover] {
        if let Reach::Devices(covers) = &self.reach { covers } else { &[] }
    }

    pub fn bounds(&self, device: &DeviceName, output: &str) -> bool {
        let has_it = |cover: &Cover| cover.table == device.table && cover.ids.contains(&device.id);
        (self.of.output == output || self.of.is_a_stop()) && (self.is_everywhere() || self.covers().iter().any(has_it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn number(value: i64) -> Number {
        Number::from_integer(value).unwrap()
    }

    fn terms(name: &str, at_least: Option<i64>, at_most: Option<i64>) -> Override {
        let [at_least, at_most] = [at_least, at_most].map(|it| it.map(number));
        let (name, output, allowed) = (name.into(), "discharge".into(), Allowed { at_least, at_most });
        Override { name, owner: String::new(), reason: String::new(), output, allowed, until_unix_s: None }
    }

    #[test]
    fn a_stop_bounds_whatever_the_other_overrides_give() {
        let ends = || [None, Some(-5), Some(0), Some(2), Some(5)];
        for stop in [(None, Some(0)), (Some(0), Some(0)), (Some(0), Some(3)), (Some(-3), Some(0)), (Some(1), Some(1))] {
            for (least, most) in ends().into_iter().flat_map(|least| ends().map(|most| (least, most))) {
                let all = [terms("a", least, None), terms(STOP, stop.0, stop.1), terms("b", None, most)];
                for value in (-9..9).map(number) {
                    let expected = all[1].allowed.bound(all[2].allowed.bound(all[0].allowed.bound(value)));
                    assert_eq!(bounds_of(&all).bound(value), expected, "{all:?}");
                }
            }
        }
    }
}
