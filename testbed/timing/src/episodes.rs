//! Holds what reached each device against what it was owed.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_language::Number;
use poletop_record::{Record, Source, Time, Write};
use rayon::prelude::*;

use crate::course::{Courses, Owed, Turn};

/// An episode that takes longer is late.
pub const DEADLINE: Duration = Duration::from_secs(1);
/// One that is still open after this long is unanswered.
const LIMIT: Duration = Duration::from_secs(10);
/// A value that was written after a step may be this share of the step away. Other readings have moved meanwhile, and no cut has them all
/// as they were at one instant. The check `phantom` holds each value to the last digit.
const TOLERANCE: f64 = 0.05;

/// All the devices that one reading, or one timer, should move.
#[derive(Clone, Debug, PartialEq)]
pub struct Episode {
    pub start: Time,
    /// Those that could be served throughout its first second, counted once for each output that should move. They are its weight.
    pub devices: u64,
    /// How many of them held the new value within that second.
    pub in_time: u64,
    /// That of the worst.
    pub fate: Fate,
    /// The output and device that had it.
    pub last: (String, String),
}

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Answered(Duration),
    Unanswered,
    /// The device went to its fail-safe before it had the new value.
    FailedSafe,
    /// It was in fail-safe at the start.
    NeverBegan,
}

impl Fate {
    pub fn is_in_time(self) -> bool {
        self <= Fate::Answered(DEADLINE)
    }
}

pub fn find(record: &Record, courses: &Courses<Owed>) -> Vec<Episode> {
    let of_port = |(port @ (output, device), turns): (&(String, String), &Vec<Turn<Owed>>)| {
        let writes = record.plant.writes.get(output).and_then(|devices| devices.get(&**device));
        let writes = writes.map_or(&[][..], Vec::as_slice);
        let fates = (1..turns.len()).filter_map(|place| {
            Some(((turns[place].at, turns[place].scope?), follow(&turns[place - 1..], writes, record.run.end)?))
        });
        (port.clone(), Vec::from_iter(fates))
    };
    let ports: Vec<_> = courses.turns.par_iter().map(of_port).collect();
    let mut episodes = BTreeMap::new();
    for (port, fates) in &ports {
        for &((start, scope), fate) in fates {
            let new = || Episode { start, devices: 0, in_time: 0, fate, last: port.clone() };
            let episode = episodes.entry((start, scope)).or_insert_with(new);
            episode.devices += 1;
            episode.in_time += u64::from(fate.is_in_time());
            if fate > episode.fate {
                (episode.fate, episode.last) = (fate, port.clone());
            }
        }
    }
    episodes.into_values().collect()
}

/// All that a device has been owed since a step, which is what a write after that step may rest on.
struct Reach {
    least: f64,
    most: f64,
    slack: f64,
}

/// What came of the step from the first turn to the second. It is `None` if the device need not move, or could not be served; or if
/// within the first second the step was taken back, or the record ceased to say what was owed.
fn follow(turns: &[Turn<Owed>], writes: &[Write], end: Time) -> Option<Fate> {
    let (start, Owed::Between { least, most, .. }) = (turns[1].at, turns[1].given) else { return None };
    let (before, mut later) = writes.split_at(writes.partition_point(|write| write.at < start));
    let (mut held, mut owed, mut turns_left) = (before.last(), turns[1].given, &turns[2..]);
    let (step, was_failsafe) = match turns[0].given {
        Owed::Between { least: low, most: high, is_failsafe } => (distance([low, high], [least, most]), is_failsafe),
        Owed::Nothing => (0.0, false),
        Owed::Unsure => return None,
    };
    let is_a_step = step > 0.0 || turns[0].given == Owed::Nothing;
    if !is_a_step || turns[1].out.overlaps(start, start + DEADLINE) || has(held, owed) {
        return None;
    }
    if !was_failsafe && turns[0].given != Owed::Nothing && !is_computed(held) {
        return Some(Fate::NeverBegan);
    }
    let mut reach = Reach { least: least.to_f64(), most: most.to_f64(), slack: TOLERANCE * step };
    loop {
        let [write_at, turn_at] =
            [later.first().map(|it| it.at), turns_left.first().map(|it| it.at)].map(|it| it.unwrap_or(Time::NEVER));
        let now = write_at.min(turn_at);
        let given_up = |at: Time| (at - start > DEADLINE).then_some(Fate::Unanswered);
        if now > end.min(start + LIMIT) {
            return given_up(end);
        }
        if turn_at <= write_at {
            owed = turns_left.split_off_first()?.given;
        } else {
            held = later.split_off_first();
        }
        let Owed::Between { least, most, is_failsafe } = owed else { return given_up(now) };
        (reach.least, reach.most) = (reach.least.min(least.to_f64()), reach.most.max(most.to_f64()));
        let moved = held.filter(|write| write.at >= start);
        let is_within =
            |write: &Write| (reach.least - reach.slack..=reach.most + reach.slack).contains(&write.value.to_f64());
        match moved {
            Some(write) if write.source == Source::Rule && is_within(write) || has(moved, owed) => {
                return Some(Fate::Answered(now - start));
            }
            Some(write) if write.source != Source::Rule && !is_failsafe && !was_failsafe => {
                return Some(Fate::FailedSafe);
            }
            None if has(held, owed) => return (now - start > DEADLINE).then_some(Fate::Answered(now - start)),
            _ => {}
        }
    }
}

fn is_computed(held: Option<&Write>) -> bool {
    held.is_some_and(|write| write.source == Source::Rule)
}

fn has(held: Option<&Write>, owed: Owed) -> bool {
    let Owed::Between { least, most, is_failsafe } = owed else { return false };
    held.is_some_and(|write| (least..=most).contains(&write.value)) && is_computed(held) != is_failsafe
}

/// It is not above 0 if they meet.
fn distance([low, high]: [Number; 2], [least, most]: [Number; 2]) -> f64 {
    (least.to_f64() - high.to_f64()).max(low.to_f64() - most.to_f64())
}
