//! An outstation: what a SCADA system (the *master*) connects to. `docs/scada.md` is the guide to it.
//!
//! It is a client of the operator's API, like any command, so it is off the control path and has only the rights of
//! its profile. A file of [`Points`] says what it serves. `polling` keeps their values in an `image`, which masters read
//! through `iec104` or `modbus`. Their commands go through `commands` to the keepers.

mod commands;
#[doc(hidden)]
pub mod fuzzing;
mod iec104;
mod image;
mod incoming;
mod listening;
mod modbus;
mod points;
mod polling;
mod stop;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use poletop_operator::Client;

use crate::commands::{Commands, Origin, Verdict};
use crate::image::Image;
use crate::points::PointId;
pub use crate::points::Points;
pub use crate::polling::NO_ROW;

/// A keeper that has not answered a poll by now is given up for another.
const POLL_PATIENCE: Duration = Duration::from_secs(5);

/// What all the threads of an outstation share.
struct Station {
    points: Points,
    image: Image,
    commands: Commands,
}

impl Station {
    /// Once the fact may have changed, no master reads the value from before.
    fn execute(&self, point: PointId, value: f32, origin: Origin) -> Verdict {
        let verdict = self.commands.execute(&self.points, point, value, origin);
        match verdict {
            // Someone else's stop may keep the point on.
            Verdict::Saved if self.points.all[point].is_the_stop && value == 0.0 => {
                self.image.overrule(point, None, Instant::now())
            }
            Verdict::Saved => self.image.overrule(point, Some(value.into()), Instant::now()),
            Verdict::Unknown => self.image.overrule(point, None, Instant::now()),
            Verdict::OutOfRange | Verdict::Refused => {}
        }
        verdict
    }
}

/// Starts an outstation on threads that last as long as the process. Returns where it listens for each protocol.
pub fn start(points: Points, client: Client) -> anyhow::Result<Vec<(&'static str, SocketAddr)>> {
    let reader = Arc::new(client.another().with_patience(POLL_PATIENCE));
    let keepers = Box::new(client);
    let station = Arc::new(Station { image: Image::new(&points), commands: Commands::new(&points, keepers), points });
    let mut addresses = Vec::new();
    if let Some(port) = &station.points.iec104 {
        addresses.push((iec104::NAME, listening::listen(iec104::NAME, port, &station, iec104::serve)?));
    }
    if let Some(port) = &station.points.modbus {
        addresses.push((modbus::NAME, listening::listen(modbus::NAME, port, &station, modbus::serve)?));
    }
    polling::start(&station, &reader);
    Ok(addresses)
}

/// Reads every point once. Gives each one's name, and its value or why it has none.
pub fn read_once(points: &Points, client: &Client) -> Vec<(String, Result<f64, String>)> {
    let mut values: Vec<_> = polling::queries(points).iter().flat_map(|query| query.ask(points, client)).collect();
    values.sort_by_key(|&(point, _)| point);
    values.into_iter().map(|(point, it)| (points.all[point].name.clone(), it.map(|it| it.value))).collect()
}

/// Nothing that is locked here can be left half changed, so a holder's panic spoils nothing.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests;
