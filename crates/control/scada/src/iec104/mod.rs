//! IEC 60870-5-104. `link` numbers and acknowledges frames, and `session` answers the messages (ASDUs) in them.
//!
//! The `iec104` crate encodes and decodes the messages. Its server is not used: `journal/scada.md` says why.

pub mod link;
pub mod session;

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use self::link::LinkLayer;
use self::session::{Order, Session};
use crate::Station;
use crate::commands::{Origin, Verdict};

pub const NAME: &str = "IEC 104";

/// How often a quiet connection looks for changed values, saved commands and timers that have run out.
const TICK: Duration = Duration::from_millis(50);
/// Of one master's commands that wait to be saved. More are refused.
const MOST_WAITING: usize = 64;

pub fn serve(station: &Station, common_address: u16, stream: TcpStream) -> io::Result<()> {
    let master = stream.peer_addr()?;
    let (orders, waiting) = mpsc::sync_channel::<Order>(MOST_WAITING);
    let (tell, verdicts) = mpsc::channel();
    thread::scope(|scope| {
        // Saving can take seconds, and the link must be kept up meanwhile.
        scope.spawn(move || {
            for order in waiting {
                let verdict = station.execute(order.point, order.value, Origin { master, received: order.received });
                if tell.send((order, verdict)).is_err() {
                    break;
                }
            }
        });
        converse(Session::new(station, common_address), stream, orders, verdicts)
    })
}

fn converse(
    mut session: Session,
    mut stream: TcpStream,
    orders: mpsc::SyncSender<Order>,
    verdicts: mpsc::Receiver<(Order, Verdict)>,
) -> io::Result<()> {
    stream.set_read_timeout(Some(TICK))?;
    let (mut link, mut buffer) = (LinkLayer::new(Instant::now()), [0; 1024]);
    loop {
        let bytes = match stream.read(&mut buffer) {
            Ok(0) => return Ok(()),
            Ok(length) => &buffer[..length],
            Err(it) if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut | ErrorKind::Interrupted) => &[],
            Err(error) => return Err(error),
        };
        let now = Instant::now();
        for message in link.receive(now, bytes)? {
            if let Some(order) = session.handle(now, &message)?
                && let Err(mpsc::TrySendError::Full(order)) = orders.try_send(order)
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
