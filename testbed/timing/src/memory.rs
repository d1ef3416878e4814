//! What timers and states would be in a perfect system. So a reaction that passes through one is timed from the reading behind it.

use std::time::Duration;

use itertools::Itertools;
use poletop_language::Number;
use poletop_record::{Record, Spans, Time};

use crate::course::{Courses, Told, Turn};
use crate::inputs::{Known, Memory};

/// A change may take this long to be in force.
const SPREADING: Duration = Duration::from_secs(5);

impl Memory {
    pub fn learn(&mut self, record: &Record, commands: Courses<Told>) {
        for (port, turns) in commands.turns {
            let ideal = match turns
                .iter()
                .find_map(|it| if let Told::Count(length) = it.given { Some(length) } else { None })
            {
                Some(length) => timer(&turns, length, &upsets(record, &port, &turns)),
                None => turns.into_iter().map(jump).dedup_by(|one, next| one.1 == next.1).collect(),
            };
            self.0.insert(port, ideal);
        }
    }
}

/// A state has its new row as soon as the rules give that. A ramp is as its gateway had it.
fn jump(turn: Turn<Told>) -> (Time, Option<Known>) {
    (turn.at, if let Told::Jump(row) = turn.given { Some(Known::Sure(row)) } else { None })
}

/// When the language lets a timer lose count: while its gateway is out, in a freeze, and as a change sets it back.
fn upsets(record: &Record, (name, device): &(String, String), turns: &[Turn<Told>]) -> Spans {
    let series = record.plant.readings.get(name).and_then(|input| input.devices.get(&**device));
    let mut setbacks = Vec::new();
    for change in turns.iter().skip(1).filter(|it| it.scope.is_none() && matches!(it.given, Told::Count(_))) {
        let reset =
            turns.iter().find(|it| it.at > change.at && it.given == Told::Reset).map_or(Time::NEVER, |it| it.at);
        let samples = series.into_iter().flat_map(|series| series.since(change.at - poletop_verify::SURELY_FRESH));
        let mut pairs = samples.take_while(|it| it.at < reset.min(change.at + SPREADING)).tuple_windows();
        setbacks.extend(
            pairs.find(|(was, is)| is.at >= change.at && is.values < was.values).map(|(_, is)| (change.at, is.at)),
        );
    }
    let out = turns.iter().map(|it| it.out).dedup_by(|one, next| std::ptr::eq(*one, *next)).flat_map(Spans::iter);
    out.chain(record.plant.frozen.iter()).chain(setbacks).collect()
}

/// It ends when its atom has held for its length. If it is not known when that began, it may have ended at any time until then.
fn timer(turns: &[Turn<Told>], length: Number, upsets: &Spans) -> Vec<(Time, Option<Known>)> {
    let times = turns.iter().map(|it| it.at).chain(upsets.iter().flat_map(|(from, until)| [from, until]));
    let told = times.filter(|&at| turns[0].at <= at && at != Time::NEVER).sorted().dedup().map(|at| {
        let told = &turns[turns.partition_point(|it| it.at <= at) - 1].given;
        let is_upset = upsets.iter().any(|(from, until)| from <= at && at < until);
        (at, if is_upset && *told != Told::Reset { &Told::Unsure } else { told })
    });
    let told = told.dedup_by(|one, next| one.1 == next.1).chain([(Time::NEVER, &Told::Unsure)]);
    let (zero, ended) = (Known::Sure(vec![Number::ZERO]), vec![length]);
    let (mut ideal, mut was_reset) = (Vec::new(), false);
    for ((at, told), (until, _)) in told.tuple_windows() {
        let is_counting = matches!(told, Told::Count(_));
        let is_short = *told == Told::Reset || is_counting && was_reset;
        ideal.push((at, Some(if is_short { zero.clone() } else { Known::Perhaps(ended.clone()) })));
        let due = at + Duration::from_secs_f64(length.to_f64());
        ideal.extend((is_counting && due < until).then(|| (due, Some(Known::Sure(ended.clone())))));
        was_reset = *told == Told::Reset;
    }
    ideal
}
