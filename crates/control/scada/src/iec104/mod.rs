//! IEC 60870-5-104. `link` numbers and acknowledges frames, and `session` answers the messages (ASDUs) in them.
//!
//! The `iec104` crate encodes the values. Its server is not used: `journal/scada.md` says why.

pub mod link;
pub mod session;

use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use self::link::LinkLayer;
use self::session::{Order, Session};
use crate::Station;
use crate::commands::{Origin, Verdict};
use crate::incoming::Incoming;

pub const NAME: &str = "IEC 104";

/// Of one master's commands that wait to be saved. More are refused.
const MOST_WAITING: usize = 64;

pub fn serve(station: &Station, common_address: u16, stream: TcpStream, opened: Instant) -> io::Result<()> {
    let (orders, waiting) = mpsc::sync_channel::<(Order, Origin)>(MOST_WAITING);
    let (tell, verdicts) = mpsc::channel();
    thread::scope(|scope| {
        // Saving can take seconds, and the link must be kept up meanwhile.
        scope.spawn(move || {
            for (order, origin) in waiting {
                let verdict = station.execute(order.point, order.value, origin);
                if tell.send((order, verdict)).is_err() {
                    break;
                }
            }
        });
        converse(Session::new(station, common_address), &stream, opened, orders, verdicts)
    })
}

/// After each look at the socket it also sees to changed values, saved commands and timers that have run out.
fn converse(
    mut session: Session,
    mut stream: &TcpStream,
    opened: Instant,
    orders: mpsc::SyncSender<(Order, Origin)>,
    verdicts: mpsc::Receiver<(Order, Verdict)>,
) -> io::Result<()> {
    let (master, mut incoming) = (stream.peer_addr()?, Incoming::new(stream, opened)?);
    let (mut link, mut buffer) = (LinkLayer::new(Instant::now()), [0; 1024]);
    loop {
        let bytes = match incoming.look(&mut buffer)? {
            Some(0) => return Ok(()),
            length => &buffer[..length.unwrap_or(0)],
        };
        let now = Instant::now();
        let origin = Origin { master, arrived: incoming.arrived, received: now };
        for message in link.receive(now, bytes)? {
            if let Some(order) = session.handle(now, &message)?
                && let Err(mpsc::TrySendError::Full((order, _))) = orders.try_send((order, origin))
            {
                session.conclude(&order, Verdict::Refused);
            }
        }
        verdicts.try_iter().for_each(|(order, verdict)| session.conclude(&order, verdict));
        // A slow master gets the latest values once it has caught up, and no backlog of old ones.
        if link.has_caught_up() {
            session.report_changes(now);
        }
        stream.write_all(&link.send(now, session.take_replies())?)?;
    }
}
