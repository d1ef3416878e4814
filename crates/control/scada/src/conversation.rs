//! One connection of a protocol in which the outstation also speaks unasked.

use std::io::{self, Write};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::Station;
use crate::commands::{Origin, Verdict};
use crate::incoming::Incoming;
use crate::listening::Call;
use crate::points::PointId;

/// How long a master has to execute what it has selected.
pub const SELECTED_FOR: Duration = Duration::from_secs(30);
/// A link is tested after this much silence. It is IEC 104's t3.
pub const TEST_AFTER: Duration = Duration::from_secs(20);
/// How long a master may leave a test unanswered. It is IEC 104's t1.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(15);
/// Of one master's commands that wait to be saved. More are refused.
const MOST_WAITING: usize = 64;

/// A command that is to be saved.
pub struct Order<T> {
    pub point: PointId,
    pub value: f64,
    /// What its protocol needs in order to answer it.
    pub ticket: T,
}

/// All the layers of a protocol, with no I/O. After an error the connection is closed.
pub trait Protocol {
    type Ticket: Send;

    /// Takes bytes from the master, and gives the commands that they complete.
    fn receive(&mut self, now: Instant, bytes: &[u8]) -> io::Result<Vec<Order<Self::Ticket>>>;

    fn conclude(&mut self, order: &Order<Self::Ticket>, verdict: Verdict);

    /// Whether the caller may now give commands.
    fn trusts_its_caller(&self) -> bool {
        true
    }

    /// Gives all the bytes that are now to be sent. It is called often, to see to changed values and timers.
    fn send(&mut self, now: Instant) -> io::Result<Vec<u8>>;
}

type Queue<T> = mpsc::SyncSender<(Order<T>, Origin)>;
type Verdicts<T> = mpsc::Sender<(Order<T>, Verdict)>;

/// Saving can take seconds, and the link must be kept up meanwhile. Stops have a thread of their own, so that they wait for no
/// other command. A lift passes through their queue first, so that it overtakes none.
pub fn serve<P: Protocol>(station: &Station, protocol: P, call: &Call) -> io::Result<()> {
    let [(stops, waiting_stops), (others, waiting_others)] =
        [(); 2].map(|()| mpsc::sync_channel::<(Order<P::Ticket>, Origin)>(MOST_WAITING));
    let (tell, verdicts) = mpsc::channel();
    let tell = &tell;
    let carry_out = move |order: Order<P::Ticket>, origin| {
        let verdict = station.execute(order.point, order.value, origin);
        tell.send((order, verdict)).ok()
    };
    thread::scope(|scope| {
        scope.spawn(move || waiting_others.into_iter().try_for_each(|(order, origin)| carry_out(order, origin)));
        let lifts = others.clone();
        scope.spawn(move || {
            for (order, origin) in waiting_stops {
                if order.value == 0.0 {
                    enqueue(&lifts, order, origin, tell);
                } else {
                    carry_out(order, origin);
                }
            }
        });
        let dispatch = move |order: Order<P::Ticket>, origin| {
            enqueue(if station.points.all[order.point].is_the_stop { &stops } else { &others }, order, origin, tell)
        };
        converse(protocol, call, dispatch, verdicts)
    })
}

fn enqueue<T>(queue: &Queue<T>, order: Order<T>, origin: Origin, tell: &Verdicts<T>) {
    if let Err(mpsc::TrySendError::Full((order, _))) = queue.try_send((order, origin)) {
        tell.send((order, Verdict::Refused)).ok();
    }
}

fn converse<P: Protocol>(
    mut protocol: P,
    call: &Call,
    dispatch: impl Fn(Order<P::Ticket>, Origin),
    verdicts: mpsc::Receiver<(Order<P::Ticket>, Verdict)>,
) -> io::Result<()> {
    let (mut stream, opened) = (&call.stream, call.opened);
    let (master, mut incoming, mut buffer) = (stream.peer_addr()?, Incoming::new(stream, opened)?, [0; 1024]);
    let mut received = opened;
    loop {
        let bytes = match incoming.look(&mut buffer)? {
            Some(0) => return Ok(()),
            length => &buffer[..length.unwrap_or(0)],
        };
        let now = Instant::now();
        for order in protocol.receive(now, bytes)? {
            received = now.max(received + Duration::from_nanos(1));
            dispatch(order, Origin { master, arrived: incoming.arrived, received });
        }
        if !bytes.is_empty() && protocol.trusts_its_caller() {
            call.note_a_master();
        }
        verdicts.try_iter().for_each(|(order, verdict)| protocol.conclude(&order, verdict));
        stream.write_all(&protocol.send(now)?)?;
    }
}
