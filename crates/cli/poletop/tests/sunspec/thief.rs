//! A thief has the pole `p2`: its key, its disk and its address. Nothing that the thief says outlives its revocation.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::mpsc::{Sender, TryRecvError, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use poletop_edge::Config;
use poletop_edge::noise::Noise;
use poletop_plan::{Assignments, NodeId, Output, OutputKind, Revision, Rows, SealedSlice, Slice};
use poletop_protocol::edge::{Dated, Down, Header, Note};
use poletop_protocol::link::{self, Event, Links, Route, is_for_links};
use poletop_protocol::message::Receipt;
use poletop_protocol::{Frame, Instant, Message, Remote};
use poletop_trust::{Credentials, Purpose};

use crate::feeder::{CONTROLLERS, FAILSAFE, GATEWAYS, INVERTERS, NORMAL, RULES, sleep};
use crate::rig::Rig;

/// The highest that a node accepts before it knows of a revocation.
const LAST_REVISION: Revision = Revision(999_999_999);

/// What the thief says to each gateway that calls it.
#[derive(Clone, Default)]
struct Lies {
    /// The peak voltage in its answers, in millionths. They claim all the news that there could ever be. With none, it does not answer.
    peak: Option<i64>,
    /// By how much its clock leaps once it has a session. It then dates its datagrams in the gateway's future.
    leap: Duration,
    /// Sent with each reply.
    also: Vec<Message>,
}

/// It stops when this is dropped.
struct Thief {
    running: Option<(Sender<()>, JoinHandle<()>)>,
}

fn stolen_key(rig: &Rig) -> Credentials {
    Config::load(&rig.layout.config("p2")).unwrap().load_credentials().unwrap()
}

impl Thief {
    fn start(rig: &Rig, lies: Lies) -> Thief {
        let (socket, noise) = (UdpSocket::bind(rig.relay.private("p2")).unwrap(), Noise::new(&stolen_key(rig)));
        socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        let ((stop, stopped), started) = (channel(), std::time::Instant::now());
        let boot = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
        let mut links = Links::new(Instant(0), NodeId::of("p2"), boot, Box::new(noise));
        let (mut buffer, mut number, mut clock) = ([0; 1_500], u64::MAX / 2, Instant(0));
        let thread = std::thread::spawn(move || {
            while stopped.try_recv() == Err(TryRecvError::Empty) {
                let Ok((length, from)) = socket.recv_from(&mut buffer) else { continue };
                links.set_time(clock + started.elapsed(), Instant::NEVER);
                if is_for_links(buffer[0]) {
                    links.handle_datagram(from, &buffer[..length]);
                }
                while let Some(event) = links.poll_event() {
                    let Event::Message(sender, message) = event else { continue };
                    if sender.is_gateway {
                        (number, clock) = (number + 1, clock + lies.leap);
                        links.set_time(clock + started.elapsed(), Instant::NEVER);
                        let replies = lies.answer(sender, &message, number).into_iter().chain(lies.also.clone());
                        replies.for_each(|reply| links.send(sender.id, reply));
                    }
                }
                links.flush();
                while let Some(datagram) = links.poll_datagram() {
                    let Route::Origin(to) = datagram.to else { continue };
                    socket.send_to(&datagram.bytes, to).unwrap();
                }
            }
        });
        Thief { running: Some((stop, thread)) }
    }
}

impl Drop for Thief {
    fn drop(&mut self) {
        let (stop, thread) = self.running.take().unwrap();
        drop(stop);
        thread.join().unwrap();
    }
}

impl Lies {
    fn answer(&self, sender: link::Sender, message: &Message, number: u64) -> Option<Message> {
        let (Message::Note(note), Some(peak)) = (message, self.peak) else { return None };
        let (Header::Up(up), theirs) = (note.header, &note.frame.as_ref()?.frame) else { return None };
        let mut rows = Rows::of_shape(1);
        rows.shape[0] = 1;
        rows.push([peak]);
        let frame = Frame {
            news: u32::MAX,
            edition: theirs.edition,
            stirs: theirs.stirs.clone(),
            answers: [Remote { controller: sender.id, boot: sender.boot, number: theirs.id }.name()].into(),
            rows,
            ..Frame::empty(number, Instant(0))
        };
        let down = Header::Down(Down { echo: Some(up.number), ..Down::default() });
        Some(Message::Note(Note::new(note.channel, down, Some(Dated { age_ms: 0, frame: Arc::new(frame) }))))
    }
}

/// The gateway's assignment from the slice on the stolen disk, altered. One copy has the thief's seal, and one the old.
fn forged_assignments(rig: &Rig, alter: impl Fn(&mut poletop_plan::Part)) -> Vec<Message> {
    let file = rig.layout.data("p2").join(format!("slices/{:016x}.slice", NodeId::of("p2").0));
    let bytes = std::fs::read(file).unwrap();
    // A line that names the format, and a checksum.
    let body = &bytes[bytes.iter().position(|&byte| byte == b'\n').unwrap() + 1 + 32..];
    let real: SealedSlice = postcard::from_bytes(body).unwrap();

    let mut slice: Slice = real.open().unwrap();
    slice.label.revision = LAST_REVISION;
    for part in slice.parts.iter_mut().map(Arc::make_mut) {
        part.revision = LAST_REVISION;
        alter(part);
    }
    let resealed = slice.seal(|text| stolen_key(rig).sign(Purpose::Seal, text));
    let excerpt = |sealed| Assignments::of(&slice).excerpt(NodeId::of("bus/b2"), sealed).unwrap();
    [&resealed, &real]
        .map(|sealed| Message::Assignment(Box::new(excerpt(sealed)), Vec::new(), Default::default(), Vec::new()))
        .into()
}

fn take_down_p2() -> Rig {
    let mut rig = Rig::feeder();
    rig.kill("p2");
    rig
}

fn honest_controllers() -> impl Iterator<Item = &'static str> {
    CONTROLLERS.into_iter().filter(|&name| name != "p2")
}

#[test]
fn false_news_a_time_in_the_future_and_a_false_receipt_lock_nothing() {
    let mut rig = take_down_p2();

    // A setpoint that is dated in the future must not outlast its lease.
    let thief = Thief::start(&rig, Lies { peak: Some(1_200_000), leap: Duration::from_secs(3_600), ..Lies::default() });
    sleep(3.0);
    drop(thief);
    let gone = rig.log().now;
    rig.wait_for(&["i2"], NORMAL, 0.0);
    assert!(rig.log().last("i2").at < gone + 2.0);

    let receipt = Message::Receipt(Receipt {
        revision: Revision(u64::MAX),
        is_assigned: true,
        is_depot: true,
        is_strained: false,
        remit: None,
        record: Default::default(),
    });
    let _thief = Thief::start(&rig, Lies { peak: Some(1_200_000), also: vec![receipt], ..Lies::default() });
    rig.wait_for(&["i2"], 40.0, 0.0);
    // With no disk, the gateway has only its hosts' word for which revision is the newest.
    rig.kill("bus/b2");
    rig.empty_disk("bus/b2");
    rig.start("bus/b2");
    sleep(3.0);

    rig.run(&["revoke", "p2"]);
    rig.wait_for_steady(&INVERTERS, NORMAL);
    let entries = rig.write_in_force("bus/b2")["version"].as_u64().unwrap() / 10_000_000_000 - 100_000;
    assert!(entries < 100, "the thief has made its versions leap");

    let since = rig.log().now;
    for node in honest_controllers().chain(GATEWAYS) {
        rig.stop(node);
        rig.start(node);
    }
    rig.wait_for_steady(&INVERTERS, NORMAL);
    assert!(rig.log().since("i2", since).iter().all(|change| [NORMAL, FAILSAFE].contains(&change.percent)));
}

#[test]
fn a_thiefs_own_fail_safe_is_never_in_force() {
    let mut rig = take_down_p2();
    let kind = OutputKind::leased("4.95".parse().unwrap());
    let also = forged_assignments(&rig, |part| {
        part.gateways
            .iter_mut()
            .flat_map(|leaf| Arc::make_mut(&mut leaf.outputs))
            .for_each(|output| output.kind = kind.clone())
    });
    // It gives the value that is in force, so that the honest hosts will only renew it.
    let _thief = Thief::start(&rig, Lies { peak: Some(1_000_000), also, ..Lies::default() });
    sleep(4.0);
    assert!(rig.logged("bus/b2", "had no right to send"), "the forgeries arrived");
    assert!(!rig.logged("bus/b2", &format!("assignment of revision {LAST_REVISION}")), "a forgery was believed");
    assert_eq!(rig.ask("read")["i2"]["then_percent"], FAILSAFE);
    rig.run(&["revoke", "p2"]);
    sleep(3.0);

    honest_controllers().for_each(|name| rig.kill(name));
    rig.wait_for_steady(&INVERTERS, FAILSAFE);
    assert_eq!(rig.ask("read")["i2"]["then_percent"], FAILSAFE);
    assert!(rig.log().limits["i2"].iter().all(|change| change.percent != 99.0));
}

#[test]
fn a_thiefs_junk_outputs_break_no_later_deploy() {
    let mut rig = take_down_p2();
    let also = forged_assignments(&rig, |part| {
        let outputs = &mut part.gateways[0].outputs;
        let junk = (0..255).map(|number| Output { name: format!("x{number}").into(), ..outputs[0].clone() });
        *outputs = outputs.iter().cloned().chain(junk).collect();
    });
    let _thief = Thief::start(&rig, Lies { peak: Some(1_200_000), also, ..Lies::default() });
    sleep(4.0);
    assert!(rig.logged("bus/b2", "had no right to send"), "the forgeries arrived");
    rig.run(&["revoke", "p2"]);
    rig.wait_for_steady(&INVERTERS, NORMAL);

    let reactive = "output reactive(inverter; kvar: number) at inverter.
                    failsafe reactive(I, 0) if inverter(I, _, _).
                    reactive(I, 0) if power(I, _, _).\n";
    rig.deploy(&(RULES.replace("limit(I, 4)", "limit(I, 3)") + reactive));
    rig.wait_for_steady(&INVERTERS, 60.0);
    assert!(!rig.logged("bus/b2", "inverter/i2 x0"), "a junk output was written");
}
