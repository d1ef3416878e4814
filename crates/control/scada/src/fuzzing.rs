//! For the fuzz target `control_room`: any bytes from a master, in both protocols.

use std::time::Instant;

use poletop_inspect::api::Relation;
use poletop_operator::api::FactRow;
use poletop_operator::{Change, Outcome};

use crate::commands::{Commands, Keepers, Origin};
use crate::iec104::link::LinkLayer;
use crate::iec104::session::Session;
use crate::image::Image;
use crate::{Points, Station, modbus};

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
        let (mut link, mut session) = (LinkLayer::new(now), Session::new(&station, 1));
        // No frame holds a longer message.
        let unframed = bytes[..bytes.len().min(249)].to_vec();
        for message in link.receive(now, bytes).unwrap_or_default().into_iter().chain([unframed]) {
            if let Ok(Some(order)) = session.handle(now, &message) {
                session.conclude(&order, station.execute(order.point, order.value, origin));
            }
        }
        link.send(now, session.take_replies()).ok();
    }
}
