//! An outstation: what a SCADA system (the *master*) connects to. `docs/scada.md` is the guide to it.
//!
//! It is a client of the operator's API, like any command, so it is off the control path and has only the rights of
//! its profile. A file of [`Points`] says what it serves. `polling` keeps their values in an `image`, which masters read
//! through `dnp3`, `iec104` or `modbus`. Their commands go through `commands` to the keepers.

mod commands;
mod conversation;
mod dnp3;
#[doc(hidden)]
pub mod fuzzing;
mod iec104;
mod image;
mod incoming;
mod keepers;
mod listening;
mod modbus;
mod points;
mod polling;
mod search;
mod sighting;
mod stop;
mod tls;
mod word_order;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use poletop_operator::Client;

use crate::commands::{Commands, Origin, Verdict};
use crate::image::Image;
use crate::listening::{Call, listen};
pub use crate::points::Points;
use crate::points::{PointId, Port};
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
    fn execute(&self, point: PointId, value: f64, origin: Origin) -> Verdict {
        let verdict = self.commands.execute(&self.points, point, value, origin);
        match verdict {
            Verdict::Saved => {
                let value = if self.commands.is_kept_on(point) { 1.0 } else { value };
                self.image.overrule(point, Some(value), Instant::now())
            }
            Verdict::Unknown => self.image.overrule(point, None, Instant::now()),
            Verdict::OutOfRange | Verdict::Refused => {}
        }
        verdict
    }
}

/// Starts an outstation on threads that last as long as the process. Returns where it listens for each protocol.
///
/// Paths in the file of points are relative to `folder`.
pub fn start(points: Points, folder: &Path, client: Client) -> anyhow::Result<Vec<(&'static str, SocketAddr)>> {
    let reader = Arc::new(client.another().with_patience(POLL_PATIENCE));
    let keepers = Box::new(client);
    let station = Arc::new(Station { image: Image::new(&points), commands: Commands::new(&points, keepers), points });
    let mut addresses = Vec::new();
    if let Some(ref port @ Port { station: number, .. }) = station.points.iec104 {
        addresses.push(listen("IEC 104", port, &station, move |station, call| {
            conversation::serve(station, iec104::Connection::new(station, number), call)
        })?);
    }
    if let Some(ref port @ Port { station: number, .. }) = station.points.modbus {
        let serve = move |station: &Station, call: &Call| modbus::serve(station, number, call);
        addresses.push(listen("Modbus TCP", port, &station, serve)?);
    }
    for port in &station.points.dnp3 {
        let tls = port.tls.as_ref().map(|files| files.load(folder)).transpose()?;
        let name = if tls.is_some() { "DNP3 over TLS" } else { "DNP3" };
        let dnp3 = Arc::new(dnp3::Outstation::new(port.station, tls));
        thread::spawn({
            let (dnp3, station) = (dnp3.clone(), station.clone());
            move || dnp3.watch_for_those_away(&station)
        });
        addresses.push(listen(name, port, &station, move |station, call| dnp3.serve(station, call))?);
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
