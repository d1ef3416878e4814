//! The protocols byte by byte, with a record in place of the keepers. Real masters and a real cluster are in the
//! tests of the command.

mod commands;
mod dnp3;
mod stop;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use poletop_inspect::api::{BadKey, Relation, Rows, Table};
use poletop_operator::api::FactRow;
use poletop_operator::{Change, Outcome};

use crate::commands::{Commands, Origin, Verdict};
use crate::iec104::link::LinkLayer;
use crate::iec104::session::Session;
use crate::image::{Image, Sample};
use crate::keepers::Keepers;
use crate::listening::Call;
use crate::{Points, Station, modbus, polling};

const EXAMPLE: &str = include_str!("../../../../examples/scada/village.toml");
const MASTER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const START: [u8; 6] = [0x68, 4, 0x07, 0, 0, 0];

/// Keeps each change, and gives it this outcome.
struct Record(Arc<Mutex<Vec<String>>>, Outcome);

impl Keepers for Record {
    fn save(&self, change: Change, _: Instant) -> Outcome {
        self.0.lock().unwrap().push(change.to_string());
        self.1.clone()
    }

    fn fact(&self, name: &str, _: Instant) -> Option<(Relation, Vec<FactRow>)> {
        Some((
            Relation { name: name.into(), kind: "fact".into(), live: false, columns: Vec::new(), key_len: 0 },
            Vec::new(),
        ))
    }
}

fn station(outcome: Outcome) -> (Station, Arc<Mutex<Vec<String>>>) {
    let (points, changes) = (Points::parse(EXAMPLE).unwrap(), Arc::default());
    let commands = Commands::new(&points, Box::new(Record(Arc::clone(&changes), outcome)));
    (Station { image: Image::new(&points), commands, points }, changes)
}

fn just_now() -> Origin {
    Origin { master: MASTER, arrived: Instant::now(), received: Instant::now() }
}

fn saved() -> Outcome {
    Outcome::Saved { revision: 2, warnings: String::new() }
}

fn write_ceiling(value: f32) -> Vec<u8> {
    [&[16, 0, 0, 0, 2, 4][..], &value.to_be_bytes()].concat()
}

/// A set-point command to station 1.
fn set(ioa: u16, value: f32, is_select: bool) -> Vec<u8> {
    [&[50, 1, 6, 0, 1, 0][..], &ioa.to_le_bytes(), &[0], &value.to_le_bytes(), &[u8::from(is_select) << 7]].concat()
}

fn causes(session: &mut Session) -> Vec<u8> {
    session.take_replies().iter().map(|reply| reply[2]).collect()
}

#[test]
fn a_point_is_not_off_if_its_key_names_nothing_or_its_keeper_is_not_current() {
    let points =
        "modbus = { listen = '127.0.0.1:0' }\n[[indication]]\nname = 'it'\nrelation = 'over'\nkey = ['F2']\nmodbus = 0";
    let (points, key) = (Points::parse(points).unwrap(), vec!["F2".to_owned()]);
    let value = |rows: Rows| {
        let rows = Rows { table: Table { columns: vec!["feeder".into()], ..Table::default() }, ..rows };
        let found = polling::queries(&points)[0].read(&points, std::slice::from_ref(&key), &rows, Instant::now());
        found.ok().and_then(|found| found[0].1.as_ref().ok().map(|sample| sample.value))
    };
    assert_eq!(value(Rows::default()), Some(0.0));
    assert_eq!(
        value(Rows { bad_keys: vec![BadKey { key: key.clone(), why: String::new() }], ..Rows::default() }),
        None
    );
    assert_eq!(value(Rows { not_current: Some(String::new()), ..Rows::default() }), None);
}

#[test]
fn polling_goes_on_for_as_long_as_a_master_is_connected_and_for_a_minute_after() {
    let (station, _) = station(saved());
    let is_wanted_in = |seconds| station.image.is_wanted(Instant::now() + Duration::from_secs(seconds));
    assert!(!is_wanted_in(0) && station.image.while_serving(|| is_wanted_in(90)));
    assert!(is_wanted_in(10) && !is_wanted_in(90));
}

#[test]
fn a_modbus_read_waits_for_the_poll_that_its_connection_has_begun() {
    let (station, _) = station(saved());
    let reply = std::thread::scope(|threads| {
        threads.spawn(|| {
            while !station.image.is_wanted(Instant::now()) {
                std::thread::yield_now();
            }
            std::thread::sleep(Duration::from_millis(50));
            station.image.update(0, &Ok(Sample { value: 2.0, as_of: Instant::now() }));
        });
        station.image.while_serving(|| modbus::answer(&station, just_now(), &[4, 0, 0, 0, 2]))
    });
    assert_eq!(reply[2..], 2.0_f32.to_be_bytes());
}

#[test]
fn points_with_long_keys_are_spread_over_more_questions() {
    let questions = |note: &str| {
        let toggle = |at| format!("[[toggle]]\nname = 't'\nfact = 'f'\nrow = {{ note = '{note}' }}\nmodbus = {at}\n");
        let file = "modbus = { listen = '127.0.0.1:0' }\n".to_owned() + &(0..400).map(toggle).collect::<String>();
        polling::queries(&Points::parse(&file).unwrap()).len()
    };
    assert_eq!([questions("x"), questions(&"x".repeat(93))], [1, 3]);
}

#[test]
fn a_mistake_in_the_file_is_named() {
    for (right, wrong, complaint) in [
        ("ioa = 1002", "ioa = 1001", "the same `ioa` as `f1 highest voltage`"),
        ("dnp3 = 1", "dnp3 = 0", "the same `dnp3` index as `f1 highest voltage`"),
        ("dnp3 = 1", "dnp3 = 1\ndnp3_class = 4", "from 0 to 3"),
        ("dnp3 = 1", "dnp3 = 1\ndnp3_scale = 0", "above 0"),
        ("[modbus]", "[modbus]\ntls = { certificate = 'a', key = 'b', trust = 'c' }", "only [[dnp3]] has `tls`"),
        ("modbus = 2", "modbus = 1", "a number takes two"),
        ("range = [1.0, 1.06]", "", "needs a `range`"),
        ("range = [1.0, 1.06]", "range = [1.06, 1.0]", "[lowest, highest]"),
        ("127.0.0.1:2404", "0.0.0.0:2404", "list the addresses that may connect"),
        ("select = true", "select = true\nmodbus = 8", "Modbus cannot select"),
        ("deadband", "dedband", "unknown field `dedband`"),
        ("poll_s = 4", "poll_s = 0", "from 0.5"),
    ] {
        let error = Points::parse(&EXAMPLE.replacen(right, wrong, 1)).err().expect(wrong);
        assert!(format!("{error:#}").contains(complaint), "{error:#}");
    }
}

#[test]
fn a_range_includes_its_ends_and_nothing_beyond() {
    let (station, changes) = station(saved());
    for value in [0.999_99, 1.060_01, -1.0, f32::NAN, f32::INFINITY, f32::MAX] {
        assert_eq!(modbus::answer(&station, just_now(), &write_ceiling(value)), [0x90, 3], "{value}");
    }
    for value in [1.0, 1.06] {
        assert_eq!(modbus::answer(&station, just_now(), &write_ceiling(value)), [16, 0, 0, 0, 2]);
    }
    assert_eq!(*changes.lock().unwrap(), ["put ceiling feeder=f1 pu=1", "put ceiling feeder=f1 pu=1.06"]);
}

#[test]
fn an_unknown_outcome_is_neither_confirmed_nor_refused() {
    let (station, _) = station(Outcome::Unknown { id: String::new(), reason: String::new() });
    assert_eq!(modbus::answer(&station, just_now(), &write_ceiling(1.04)), [0x90, 11]);
    let mut session = Session::new(&station, 1);
    let order = session.handle(Instant::now(), &set(5001, 1.04, false)).unwrap().unwrap();
    session.conclude(&order, Verdict::Unknown);
    assert_eq!(causes(&mut session), [0u8; 0]);
    session.conclude(&order, Verdict::Saved);
    assert_eq!(causes(&mut session), [7, 10]);
}

#[test]
fn a_selection_serves_once_for_its_own_value_and_not_for_long() {
    let ((station, _), now) = (station(saved()), Instant::now());
    let mut session = Session::new(&station, 1);
    let mut acts =
        |seconds, message: Vec<u8>| session.handle(now + Duration::from_secs(seconds), &message).unwrap().is_some();
    let (select, execute) = (|value| set(5002, value, true), |value| set(5002, value, false));
    assert!(!acts(0, execute(1.04)));
    assert!(!acts(0, select(1.04)) && !acts(0, execute(1.05)));
    assert!(!acts(0, select(1.04)) && !acts(31, execute(1.04)));
    assert!(!acts(40, select(1.04)) && acts(41, execute(1.04)) && !acts(41, execute(1.04)));
    let mut as_a_test = set(5001, 1.04, false);
    as_a_test[2] |= 0x80;
    assert!(!acts(50, as_a_test));
}

#[test]
fn each_request_of_an_ordinary_master_is_answered_with_its_own_originator() {
    let (station, _) = station(saved());
    let (mut session, time) = (Session::new(&station, 1), [0, 0, 1, 2, 3, 4, 27]);
    type Bytes<'a> = &'a [u8];
    let cases: [(u8, u8, Bytes, Bytes, Bytes); 11] = [
        (100, 6, &[0, 0, 0, 20], &[], &[7, 20, 20, 10]),
        (100, 0x86, &[0, 0, 0, 20], &[], &[0x87, 0x94, 0x94, 0x8a]),
        (100, 8, &[0, 0, 0, 20], &[], &[0x49]),
        (100, 6, &[1, 0, 0, 20], &[], &[0x40 | 47]),
        (100, 60, &[0, 0, 0, 20], &[], &[0x40 | 45]),
        (101, 6, &[0, 0, 0, 5], &[], &[7, 10]),
        (102, 5, &[0xe9, 3, 0], &[], &[5]),
        (103, 6, &[0, 0, 0], &time, &[7]),
        (107, 6, &[0, 0, 0, 1, 0], &time, &[7]),
        (58, 6, &[0x71, 0x17, 0, 0x8d], &time, &[7]),
        (45, 6, &[0x71, 0x17, 0, 0xfd], &[], &[7]),
    ];
    for (type_id, cause, object, time, expected) in cases {
        let message = [&[type_id, 1, cause, 9, 1, 0], object, time].concat();
        session.handle(Instant::now(), &message).unwrap();
        let replies = session.take_replies();
        assert_eq!(Vec::from_iter(replies.iter().map(|reply| reply[2])), expected, "{message:?}");
        assert!(replies.iter().all(|it| it[3] == 9 && (it[0] != type_id || it[3..] == message[3..])), "{replies:?}");
    }
    let mut dated = [&set(5001, 1.04, false)[..], &time].concat();
    dated[0] = 63;
    assert_eq!(session.handle(Instant::now(), &dated).unwrap().unwrap().value, 1.04);
}

#[test]
fn a_command_whose_time_tag_is_not_recent_is_refused_unless_it_gives_the_stop() {
    let file = "iec104 = { listen = '127.0.0.1:0' }\nstop = [{ name = 'stop', ioa = 1 }]\n\
                toggle = [{ name = 'tag', fact = 'tag', ioa = 2 }]";
    let points = Points::parse(file).unwrap();
    let commands = Commands::new(&points, Box::new(Record(Arc::default(), saved())));
    let station = Station { image: Image::new(&points), commands, points };
    let tag = |ahead_s: i64| {
        let it = jiff::tz::TimeZone::UTC.to_datetime(jiff::Timestamp::now() + jiff::SignedDuration::from_secs(ahead_s));
        let [low, high] = (it.second() as u16 * 1_000).to_le_bytes();
        [low, high, it.minute() as u8, it.hour() as u8, it.day() as u8, it.month() as u8, (it.year() - 2000) as u8]
    };
    let is_taken = |session: &mut Session, ioa: u8, is_on: u8, tag: [u8; 7]| {
        let order =
            session.handle(Instant::now(), &[&[58, 1, 6, 0, 1, 0, ioa, 0, 0, is_on][..], &tag].concat()).unwrap();
        assert_eq!(causes(session), if order.is_some() { vec![] } else { vec![0x47] });
        order.is_some()
    };
    let session = &mut Session::new(&station, 1);
    assert_eq!([0, -5, -100, 100].map(|ahead_s| is_taken(session, 2, 0, tag(ahead_s))), [true, true, false, false]);
    assert_eq!([1, 0].map(|is_on| is_taken(session, 1, is_on, tag(-100))), [true, false]);
    let mut invalid = tag(0);
    invalid[2] |= 0x80;
    assert!(!is_taken(session, 2, 0, invalid));

    session.handle(Instant::now(), &[&[103, 1, 6, 0, 1, 0, 0, 0, 0][..], &tag(7_000)].concat()).unwrap();
    assert_eq!(causes(session), [7]);
    assert_eq!(
        [7_000, 0].map(|ahead_s| is_taken(session, 2, 0, tag(ahead_s))),
        [true, false],
        "by the master's own clock"
    );
}

#[test]
fn a_value_is_sent_when_it_leaves_its_deadband_or_goes_stale() {
    let ((station, _), now) = (station(saved()), Instant::now());
    let mut session = Session::new(&station, 1);
    let mut quality_sent = |value, seconds| {
        station.image.update(0, &Ok(Sample { value, as_of: now }));
        session.report_changes(now + Duration::from_secs(seconds));
        session.take_replies().first().map(|reply| reply[reply.len() - 1])
    };
    assert_eq!(quality_sent(1.04, 0), Some(0));
    assert_eq!(quality_sent(1.0404, 1), None);
    assert_eq!(quality_sent(1.0408, 2), Some(0));
    assert_eq!(quality_sent(1.0408, 16), Some(0x80));
}

#[test]
fn frames_keep_their_numbers_through_a_restart_of_data_transfer_and_past_the_last_number() {
    let now = Instant::now();
    let mut link = LinkLayer::new(now);
    link.receive(now, &[START, START].concat()).unwrap();
    assert_eq!(link.send(now, Vec::new()).unwrap(), [0x68, 4, 0x0B, 0, 0, 0].repeat(2));
    for number in (0..40_000u32).map(|number| number % 32_768) {
        let [[low, high], [a, b]] = [number, (number + 1) % 32_768].map(|it| ((it as u16) << 1).to_le_bytes());
        assert_eq!(link.send(now, vec![vec![9]]).unwrap(), [0x68, 5, low, high, 0, 0, 9]);
        link.receive(now, &[0x68, 4, 0x13, 0, 0, 0]).unwrap();
        assert!(link.send(now, Vec::new()).unwrap().is_empty(), "a stop waits for the acknowledgement");
        link.receive(now, &[0x68, 4, 1, 0, a, b]).unwrap();
        assert_eq!(link.send(now, Vec::new()).unwrap(), [0x68, 4, 0x23, 0, 0, 0]);
        link.receive(now, &START).unwrap();
        link.send(now, Vec::new()).unwrap();
    }
}

#[test]
fn a_silent_master_gets_one_window_or_one_test_and_is_then_cut_off() {
    let now = Instant::now();
    let (mut busy, mut idle, after) =
        (LinkLayer::new(now), LinkLayer::new(now), |seconds| now + Duration::from_secs(seconds));
    busy.receive(now, &START).unwrap();
    assert_eq!(busy.send(now, vec![vec![9]; 50]).unwrap().len(), 6 + 12 * 7);
    assert!(busy.send(after(14), Vec::new()).is_ok() && busy.send(after(16), Vec::new()).is_err());
    assert_eq!(idle.send(after(21), Vec::new()).unwrap(), [0x68, 4, 0x43, 0, 0, 0]);
    assert!(idle.send(after(34), Vec::new()).unwrap().is_empty() && idle.send(after(36), Vec::new()).is_err());
}

#[test]
fn mangled_requests_never_panic_and_never_save_a_value_out_of_range() {
    let ((station, changes), now) = (station(saved()), Instant::now());
    let (mut random, mut session) = (fastrand::Rng::with_seed(1), Session::new(&station, 1));
    let framed = [&START[..], &[0x68, 18, 0, 0, 0, 0], &set(5001, 1.04, false)].concat();
    let samples = [
        write_ceiling(1.04),
        vec![4, 0, 0, 0, 4],
        vec![1, 0, 0, 0, 1],
        vec![15, 0, 0, 0, 1, 1, 1],
        set(5001, 1.04, false),
        vec![102, 1, 5, 0, 1, 0, 0xE9, 3, 0],
        vec![100, 1, 6, 0, 1, 0, 0, 0, 0, 20],
        vec![46, 1, 6, 0, 1, 0, 0x71, 0x17, 0, 2],
        framed,
    ];
    for _ in 0..200_000 {
        let mut bytes = random.choice(&samples).unwrap().clone();
        for _ in 0..random.usize(1..4) {
            let at = random.usize(..bytes.len());
            match random.u8(..8) {
                0 => bytes.truncate(at + 1),
                1 => bytes.push(random.u8(..)),
                _ => bytes[at] = random.u8(..),
            }
        }
        assert!(modbus::answer(&station, just_now(), &bytes).len() <= 253);
        let unframed = LinkLayer::new(now).receive(now, &bytes).unwrap_or_default();
        for message in unframed.iter().chain([&bytes]) {
            if let Ok(Some(order)) = session.handle(now, message) {
                station.execute(order.point, order.value, just_now());
            }
        }
        session.take_replies();
    }
    let changes = changes.lock().unwrap();
    let ceilings: Vec<f64> = changes.iter().filter_map(|it| it.split_once("pu=")?.1.parse().ok()).collect();
    assert!(ceilings.len() > 100 && ceilings.iter().all(|pu| (1.0..=1.06).contains(pu)));
}

#[test]
fn callers_that_say_nothing_keep_no_master_out_and_displace_none() {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    let station = Arc::new(station(saved()).0);
    let port = crate::points::Port { listen: "127.0.0.1:0".parse().unwrap(), ..station.points.modbus.clone().unwrap() };
    let (_, address) = crate::listen("Modbus", &port, &station, |it, call| modbus::serve(it, 1, call)).unwrap();
    let connect = || TcpStream::connect(address).unwrap();
    let is_served = |mut master: &TcpStream| {
        let request = [&[0, 1, 0, 0, 0, 11, 1][..], &write_ceiling(1.01)].concat();
        master.write_all(&request).and_then(|()| master.read_exact(&mut [0; 12])).is_ok()
    };
    let first = connect();
    assert!(is_served(&first));
    let strangers = Vec::from_iter((0..100).map(|_| connect()));
    assert!(is_served(&connect()) && is_served(&first));
    assert!(!is_served(&strangers[0]), "the oldest has made way");
}

#[test]
fn a_point_is_as_old_as_the_readings_of_its_own_key() {
    use poletop_inspect::api::{Freshness, KeyAge};

    let point = |n| format!("[[indication]]\nname = '{n}'\nrelation = 'over'\nkey = ['f{n}']\nmodbus = {n}\n");
    let points = Points::parse(&format!("modbus = {{ listen = '127.0.0.1:0' }}\n{}{}", point(0), point(1))).unwrap();
    let (keys, ages, asked) = (["f0", "f1"].map(|it| vec![it.to_owned()]), [200, 9_000], Instant::now());
    let rows = Rows {
        table: Table { columns: vec!["feeder".into()], ..Table::default() },
        freshness: Freshness { oldest_ms: Some(9_000), ..Freshness::default() },
        key_ages: keys.iter().zip(ages).map(|(key, ms)| KeyAge { key: key.clone(), oldest_ms: Some(ms) }).collect(),
        ..Rows::default()
    };
    let found = polling::queries(&points)[0].read(&points, &keys, &rows, asked).unwrap();
    assert_eq!(Vec::from_iter(found.into_iter().map(|(_, it)| (asked - it.unwrap().as_of).as_millis() as u32)), ages);
}
