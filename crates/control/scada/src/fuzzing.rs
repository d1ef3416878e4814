//! For the fuzz target `control_room`: any bytes from a master, in every protocol.

use std::io;
use std::time::{Duration, Instant};

use poletop_inspect::api::Relation;
use poletop_operator::api::FactRow;
use poletop_operator::{Change, Outcome};

use crate::commands::{Commands, Origin};
use crate::conversation::Protocol;
use crate::image::{Image, Sample};
use crate::keepers::Keepers;
use crate::{Points, Station, dnp3, iec104, modbus};

/// In the bytes that become frames of DNP3, each of which begins with its control byte.
pub const BETWEEN_FRAMES: u8 = 0xee;

struct Agreeable;

impl Keepers for Agreeable {
    fn save(&self, _: Change, _: Instant) -> Outcome {
        Outcome::Saved { revision: 2, warnings: String::new() }
    }

    fn fact(&self, name: &str, _: Instant) -> Option<(Relation, Vec<FactRow>)> {
        Some((
            Relation { name: name.into(), kind: "fact".into(), live: false, columns: Vec::new(), key_len: 0 },
            Vec::new(),
        ))
    }
}

/// Gives a function that plays one connection of each protocol to an outstation with these points.
pub fn as_a_master(points: Points) -> impl Fn(&[u8]) + Sync {
    let station = Station { image: Image::new(&points), commands: Commands::new(&points, Box::new(Agreeable)), points };
    move |bytes| {
        let now = Instant::now();
        let origin = Origin { master: ([127, 0, 0, 1], 1).into(), arrived: now, received: now };
        assert!(modbus::answer(&station, origin, bytes).len() <= 253);
        // Few random bytes pass a link layer, so they are also played inside sound frames.
        let message = &bytes[..bytes.len().min(249)];
        let framed = [&[0x68, 4, 7, 0, 0, 0, 0x68, 4 + message.len() as u8, 0, 0, 0, 0], message].concat();
        for bytes in [bytes.to_vec(), framed] {
            play(&station, origin, iec104::Connection::new(&station, 1), [bytes]).ok();
        }
        let outstation = dnp3::Outstation::new(1, None);
        let connect = || outstation.connection(&station, origin.master.ip(), now);
        play(&station, origin, connect(), [bytes.to_vec()]).ok();
        let framed = |(&control, data): (&u8, &[u8])| dnp3::link::frame(control, 1, 9, &data[..data.len().min(250)]);
        let frames = bytes.split(|&byte| byte == BETWEEN_FRAMES).filter_map(<[u8]>::split_first);
        play(&station, origin, connect(), frames.map(framed)).ok();
    }
}

/// A second passes before each piece, and one value changes.
fn play(
    station: &Station,
    origin: Origin,
    mut protocol: impl Protocol,
    pieces: impl IntoIterator<Item = Vec<u8>>,
) -> io::Result<()> {
    for (count, bytes) in pieces.into_iter().enumerate() {
        let now = origin.arrived + Duration::from_secs(1 + count as u64);
        station.image.update(count % station.points.all.len(), &Ok(Sample { value: bytes.len() as f64, as_of: now }));
        for order in protocol.receive(now, &bytes)? {
            protocol.conclude(&order, station.execute(order.point, order.value, origin));
        }
        protocol.send(now)?;
    }
    Ok(())
}
