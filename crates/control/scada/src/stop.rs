//! The point that gives the stop. It is on while anyone's stop is in force, and an off lifts only the outstation's own.

use std::time::Instant;

use poletop_operator::api::STOP;
use poletop_operator::{Change, Client};

use crate::commands::Verdict;
use crate::image::Sample;
use crate::points::Point;

/// A stop that is in force.
#[derive(Clone, Copy)]
pub struct Stop {
    pub is_own: bool,
    pub is_saved: bool,
}

pub fn change_for(point: &Point, is_on: bool) -> Change {
    match is_on {
        true => Change::Stop { reason: format!("the SCADA point `{}`", point.name) },
        false => Change::Lift { name: STOP.into(), force: false },
    }
}

/// A keeper that may be behind can show that there is a stop, but not that there is none.
pub fn in_force(client: &Client) -> Result<Vec<Stop>, String> {
    let listed = client.overrides().map_err(|error| error.to_string())?;
    let stops = listed.overrides.iter().filter(|it| it.name == STOP);
    let stops =
        stops.map(|it| Stop { is_own: it.owner == client.identity().name, is_saved: it.since_unix_s.is_some() });
    let stops = Vec::from_iter(stops);
    listed.not_current.filter(|_| stops.is_empty()).map_or(Ok(stops), Err)
}

pub fn read(client: &Client) -> Result<Sample, String> {
    let as_of = Instant::now();
    Ok(Sample { value: f64::from(!in_force(client)?.is_empty()), as_of })
}

/// The verdict on a command that needs no save. Many masters repeat each one on every scan. That must neither pile up
/// stops, nor lift one that someone has given since with the same profile. A first stop waits for no question.
pub fn settled(change: &Change, is_repeated: bool, stops: impl FnOnce() -> Option<Vec<Stop>>) -> Option<Verdict> {
    if let Change::Stop { .. } = change {
        let own = is_repeated.then(stops)??.into_iter().find(|it| it.is_own)?;
        return Some(if own.is_saved { Verdict::Saved } else { Verdict::Unknown });
    }
    match stops() {
        Some(stops) if stops.is_empty() => Some(Verdict::Saved),
        Some(stops) if !is_repeated && stops.iter().any(|it| it.is_own) => None,
        _ => Some(Verdict::Refused),
    }
}
