//! A command is confirmed only when its effect is saved, and one whose time has run out is not carried out.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use poletop_inspect::api::Column;

use super::*;

const POINTS: &str = r#"
save_within_s = 0.5
modbus = { listen = "127.0.0.1:0" }
command = [{ name = "ceiling", fact = "ceiling", row = { feeder = "f1" }, column = "pu", range = [1, 1.06], modbus = 0 }]
toggle = [{ name = "low", fact = "ceiling", row = { feeder = "f1", pu = "1.040" }, modbus = 0 }]"#;
const TOGGLE: usize = 1;

/// Keepers that have this row of `ceiling`, whatever they are asked to save.
struct Holding(Record, [&'static str; 2]);

impl Keepers for Holding {
    fn save(&self, change: Change, deadline: Instant) -> Outcome {
        self.0.save(change, deadline)
    }

    fn fact(&self, name: &str, _: Instant) -> Option<(Relation, Vec<FactRow>)> {
        let columns =
            [("feeder", "feeder"), ("pu", "number")].map(|(name, ty)| Column { name: name.into(), ty: ty.into() });
        let row = columns.iter().zip(self.1).map(|(column, cell)| (column.name.clone(), cell.into())).collect();
        let fact = FactRow { relation: name.into(), row, revision: Some(2), in_use: true, ..FactRow::default() };
        Some((
            Relation { name: name.into(), kind: "fact".into(), live: false, columns: columns.into(), key_len: 1 },
            vec![fact],
        ))
    }
}

/// Keepers that never answer.
struct Stuck(Record);

impl Keepers for Stuck {
    fn save(&self, change: Change, deadline: Instant) -> Outcome {
        thread::sleep(deadline.saturating_duration_since(Instant::now()) + Duration::from_secs(2));
        self.0.save(change, deadline)
    }

    fn fact(&self, _: &str, _: Instant) -> Option<(Relation, Vec<FactRow>)> {
        None
    }
}

pub fn station_with(points: &str, keepers: impl Keepers + 'static) -> Station {
    let points = Points::parse(points).unwrap();
    Station { image: Image::new(&points), commands: Commands::new(&points, Box::new(keepers)), points }
}

#[test]
fn a_repeated_command_is_saved_again_unless_the_row_with_its_key_is_as_it_asks() {
    let saves = |value, row| {
        let changes = Arc::default();
        let station = station_with(&POINTS.replace("0.5", "60"), Holding(Record(Arc::clone(&changes), saved()), row));
        // A row that is there again after an off is someone else's, and keeps the point on.
        let again = if (value, row) == (0.0, ["f1", "1.04"]) { Verdict::Refused } else { Verdict::Saved };
        assert_eq!([(); 2].map(|()| station.execute(TOGGLE, value, just_now())), [Verdict::Saved, again]);
        changes.lock().unwrap().len()
    };
    assert_eq!([["f1", "1.04"], ["f1", "1.03"], ["f2", "1.04"]].map(|row| saves(0.0, row)), [1, 0, 0], "off");
    assert_eq!([["f1", "1.04"], ["f1", "1.03"], ["f2", "1.04"]].map(|row| saves(1.0, row)), [1, 2, 2], "on");
}

#[test]
fn a_value_that_cannot_be_saved_as_it_was_sent_is_refused() {
    let changes = Arc::default();
    let points = "modbus = { listen = '127.0.0.1:0' }\n[[command]]\nname = 'cap'\nfact = 'cap'\nrow = {}\n\
                  column = 'kw'\nrange = [-5, 5]\nmodbus = 0";
    let station = station_with(points, Record(Arc::clone(&changes), saved()));
    let reply = |value| modbus::answer(&station, just_now(), &write_ceiling(value));
    let swapped = [2.5_f32, 3.3, 1.05, -1.0].map(|value| value.to_bits().rotate_left(16));
    let integers = [3, 3 << 16, 1050 << 16, -3_i32 as u32];
    for value in swapped.into_iter().chain(integers).map(f32::from_bits).chain([4e-7, 1.4e-6, f32::INFINITY]) {
        assert_eq!(reply(value), [0x90, 3], "{value:?}");
    }
    for value in [0.0, 2.5, 1.0 / 3.0, 1e-6, -0.0] {
        assert_eq!(reply(value)[0], 16, "{value:?}");
    }
    assert_eq!(
        *changes.lock().unwrap(),
        ["0", "2.5", "0.333333", "0.000001", "0"].map(|kw| format!("put cap kw={kw}"))
    );
}

/// One of five digits has the very bytes of a number that was typed.
fn is_long(value: &f32) -> bool {
    format!("{value:.4e}").parse() != Ok(*value)
}

/// Whether a new outstation takes each of one master's values, for a point whose range is 0 to 10.
fn cap_is_taken() -> impl Fn(&f32) -> bool {
    let points = "modbus = { listen = '127.0.0.1:0' }\n[[command]]\nname = 'cap'\nfact = 'cap'\nrow = {}\n\
                  column = 'kw'\nrange = [0, 10]\nmodbus = 0";
    let station = station_with(points, Record(Arc::default(), saved()));
    move |value| modbus::answer(&station, just_now(), &write_ceiling(*value))[0] == 16
}

#[test]
fn a_swapped_float_is_refused_though_it_was_typed_beyond_the_range() {
    let sent = (1_001..=60_000_u16).map(|hundredths| crate::word_order::swapped(f32::from(hundredths) / 100.0));
    let long = Vec::from_iter(sent.filter(|it| (1.0..10.0).contains(it) && is_long(it)));
    assert!(long.len() > 100);
    assert_eq!(long.into_iter().step_by(10).find(|it| cap_is_taken()(it)), None);
}

#[test]
fn a_master_that_has_shown_that_it_swaps_words_has_no_computed_value_saved() {
    let is_taken = cap_is_taken();
    let computed = (1..30_000_u16).map(|it| crate::word_order::swapped(f32::from(it) / 3_001.0));
    assert!(!is_taken(&crate::word_order::swapped(5.0)));
    assert_eq!(computed.filter(is_long).find(&is_taken), None);
    assert!(is_taken(&5.0));
}

#[test]
fn a_swapped_float_that_spells_a_number_in_range_is_refused_unless_its_master_has_shown_its_order() {
    let is_taken = &cap_is_taken();
    let typed = (1..=1_000_u16).map(|hundredths| f32::from(hundredths) / 100.0);
    let in_range =
        Vec::from_iter(typed.clone().map(crate::word_order::swapped).filter(|it| (0.005..10.0).contains(it)));
    assert!(in_range.len() > 20);
    assert_eq!(in_range.iter().copied().find(is_taken), None);
    assert_eq!(typed.chain(in_range).find(|it| !is_taken(it)), None);
}

#[test]
fn modbus_units_0_and_255_mean_this_station() {
    let function_in_reply = |unit| {
        let ((station, _), listener) = (station(saved()), TcpListener::bind("127.0.0.1:0").unwrap());
        let (mut master, mut reply) = (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), Vec::new());
        master.write_all(&[0, 1, 0, 0, 0, 6, unit, 4, 0, 0, 0, 2]).unwrap();
        master.shutdown(std::net::Shutdown::Write).unwrap();
        modbus::serve(&station, 1, &Call::new(listener.accept().unwrap().0, Instant::now())).unwrap();
        master.read_to_end(&mut reply).unwrap();
        [reply[6], reply[7]]
    };
    assert_eq!([0, 1, 2, 255].map(function_in_reply), [[0, 4], [1, 4], [2, 0x84], [255, 4]]);
}

#[test]
fn a_modbus_connection_is_closed_beyond_1024_requests_that_wait_and_those_are_answered() {
    for (behind, is_served) in [(1_023, true), (1_025, false)] {
        let changes = Arc::default();
        let station = station_with(&POINTS.replace("0.5", "2"), Stuck(Record(Arc::clone(&changes), saved())));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut master, mut replies) = (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), Vec::new());
        // The command holds up the rest, whose function is unknown.
        let command = [&[0, 1, 0, 0, 0, 11, 1], &write_ceiling(1.04)[..]].concat();
        let others = [0, 1, 0, 0, 0, 2, 1, 99].repeat(behind);
        master.write_all(&[command, others].concat()).unwrap();
        master.shutdown(std::net::Shutdown::Write).unwrap();
        let outcome = modbus::serve(&station, 1, &Call::new(listener.accept().unwrap().0, Instant::now()));
        master.read_to_end(&mut replies).unwrap();
        assert_eq!((outcome.is_ok(), changes.lock().unwrap().len()), (is_served, 1));
        assert!(replies.len() >= 12 + 1_023 * 9, "{}", replies.len());
    }
}

#[test]
fn a_command_that_has_waited_too_long_or_been_overtaken_is_refused() {
    let (station, changes) = station(saved());
    let sent = |seconds_ago, value| {
        let then = Instant::now() - Duration::from_secs(seconds_ago);
        let origin = Origin { arrived: then, received: then, ..just_now() };
        modbus::answer(&station, origin, &write_ceiling(value))[0]
    };
    assert_eq!([sent(11, 1.01), sent(0, 1.02), sent(3, 1.03)], [0x90, 16, 0x90]);
    assert_eq!(*changes.lock().unwrap(), ["put ceiling feeder=f1 pu=1.02"]);
}

#[test]
fn a_modbus_commands_time_runs_while_it_waits_behind_another_on_its_connection() {
    let changes = Arc::default();
    let station = station_with(POINTS, Stuck(Record(Arc::clone(&changes), saved())));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut master = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let framed = |value| [&[0, 1, 0, 0, 0, 11, 1][..], &write_ceiling(value)].concat();
    master.write_all(&[framed(1.01), framed(1.02)].concat()).unwrap();
    master.shutdown(std::net::Shutdown::Write).unwrap();
    modbus::serve(&station, 1, &Call::new(listener.accept().unwrap().0, Instant::now())).unwrap();
    let mut replies = Vec::new();
    master.read_to_end(&mut replies).unwrap();
    assert!(replies.ends_with(&[0x90, 4]) && !changes.lock().unwrap().concat().contains("1.02"), "{replies:?}");
}

#[test]
fn a_poll_from_before_a_command_is_not_read_back_after_it() {
    let read_back = |outcome| {
        let ((station, _), before) = (station(outcome), Instant::now() - Duration::from_secs(1));
        let ceiling = station.points.by_ioa[&5001];
        station.execute(ceiling, 1.0, just_now());
        station.image.update(ceiling, &Ok(Sample { value: 1.05, as_of: before }));
        Some(station.image.read(ceiling, Instant::now())).filter(|it| it.is_valid).map(|it| it.number)
    };
    assert_eq!(read_back(saved()), Some(1.0));
    assert_eq!(read_back(Outcome::Unknown { id: String::new(), reason: String::new() }), None);
}

/// The command lies in the socket for longer than its time, as it does while the outstation is paused.
#[test]
fn a_commands_time_runs_while_it_lies_unread() {
    let modbus = [&[0, 1, 0, 0, 0, 11, 1][..], &write_ceiling(1.01)].concat();
    let iec104 = [&START[..], &[0x68, 18, 0, 0, 0, 0], &set(5001, 1.01, false)].concat();
    type Serve = fn(&crate::Station, u16, &Call) -> std::io::Result<()>;
    let serve_iec104: Serve = |station, address, call| {
        crate::conversation::serve(station, crate::iec104::Connection::new(station, address), call)
    };
    for (serve, bytes) in [(modbus::serve as Serve, modbus), (serve_iec104, iec104)] {
        let saves = |seconds_ago| {
            let ((station, changes), listener) = (station(saved()), TcpListener::bind("127.0.0.1:0").unwrap());
            let mut master = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            master.write_all(&bytes).and_then(|()| master.shutdown(std::net::Shutdown::Write)).unwrap();
            serve(
                &station,
                1,
                &Call::new(listener.accept().unwrap().0, Instant::now() - Duration::from_secs(seconds_ago)),
            )
            .unwrap();
            changes.lock().unwrap().len()
        };
        assert_eq!([0, 11].map(saves), [1, 0]);
    }
}

#[test]
fn bytes_are_dated_from_the_last_look_that_emptied_the_socket() {
    let (listener, opened) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
    let mut master = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (stream, mut buffer) = (listener.accept().unwrap().0, [0; 2]);
    let (mut incoming, before) = (crate::incoming::Incoming::new(&stream, opened).unwrap(), Instant::now());
    assert_eq!(incoming.look(&mut buffer).unwrap(), None);
    let sent = Instant::now();
    master.write_all(&[0; 4]).unwrap();
    for _ in 0..2 {
        assert_eq!(incoming.read(&mut buffer).unwrap(), 2);
        assert!((before..=sent).contains(&incoming.arrived));
    }
}

/// Keepers whose rows of `ceiling` for f1 lie in layers, the newest last. They begin with an operator's, of revision 1.
/// The second part has each revision's mark.
#[derive(Clone)]
struct Layered(Arc<Mutex<(u64, Vec<FactRow>)>>, Arc<Mutex<std::collections::BTreeMap<u64, String>>>);

impl Layered {
    fn with(pu: &str) -> Layered {
        let keepers = Layered(Arc::default(), Arc::default());
        let row = [("feeder", "f1"), ("pu", pu)].map(|(column, cell)| (column.into(), cell.into())).into();
        keepers.save(Change::Put { relation: "ceiling".into(), row, for_s: None, based_on: None }, Instant::now());
        keepers
    }

    fn by(self, operator: &str) -> Layered {
        self.0.lock().unwrap().1[0].operator = operator.into();
        self
    }

    fn revisions(&self) -> Vec<u64> {
        self.0.lock().unwrap().1.iter().filter_map(|it| it.revision).collect()
    }
}

impl Keepers for Layered {
    fn save(&self, change: Change, _: Instant) -> Outcome {
        let (newest, layers) = &mut *self.0.lock().unwrap();
        *newest += 1;
        match change {
            Change::Put { relation, row, for_s, .. } => {
                let ends_in_s = for_s.map(u64::from);
                layers.push(FactRow { relation, row, revision: Some(*newest), ends_in_s, ..FactRow::default() });
            }
            Change::Delete { revision: None, .. } => drop(layers.pop()),
            Change::Delete { revision, .. } => layers.retain(|it| it.revision != revision),
            other => panic!("{other}"),
        }
        Outcome::Saved { revision: *newest, warnings: String::new() }
    }

    fn save_marked(&self, mark: &str, change: Change, deadline: Instant) -> Outcome {
        self.1.lock().unwrap().insert(self.0.lock().unwrap().0 + 1, mark.into());
        self.save(change, deadline)
    }

    fn mark_of(&self, revision: u64, _: Instant) -> Option<String> {
        self.1.lock().unwrap().get(&revision).cloned()
    }

    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)> {
        let (relation, _) = Holding(Record(Arc::default(), saved()), [""; 2]).fact(name, deadline)?;
        let mut layers = self.0.lock().unwrap().1.clone().into_iter().rev();
        Some((relation, Vec::from_iter(layers.next().map(|top| FactRow { covers: layers.collect(), ..top }))))
    }
}

fn timed_station(keepers: &Layered) -> Station {
    station_with(&POINTS.replace("0.5", "60").replace("modbus = 0", "for_s = 900, modbus = 0"), keepers.clone())
}

#[test]
fn an_off_ends_one_row_however_often_it_is_sent() {
    let keepers = Layered::with("1.03");
    let station = timed_station(&keepers);
    assert_eq!([1.0, 0.0, 0.0, 0.0].map(|value| station.execute(TOGGLE, value, just_now())), [Verdict::Saved; 4]);
    assert_eq!(keepers.revisions(), [1]);
}

#[test]
fn an_off_is_refused_if_the_row_under_it_would_keep_the_point_on() {
    let keepers = Layered::with("1.04");
    let station = timed_station(&keepers);
    assert_eq!([1.0, 0.0].map(|value| station.execute(TOGGLE, value, just_now())), [Verdict::Saved, Verdict::Refused]);
    assert_eq!(keepers.revisions(), [1, 2]);
}

#[test]
fn an_off_that_comes_after_its_own_row_has_ended_spares_the_row_that_is_back() {
    let keepers = Layered::with("1.04");
    let station = timed_station(&keepers);
    station.execute(TOGGLE, 1.0, just_now());
    keepers.0.lock().unwrap().1.pop();
    assert_eq!(station.execute(TOGGLE, 0.0, just_now()), Verdict::Refused);
    assert_eq!(keepers.revisions(), [1]);
}

#[test]
fn a_timed_command_replaces_its_own_earlier_value_and_covers_an_operators() {
    let keepers = Layered::with("1.04");
    let station = timed_station(&keepers);
    for value in [1.01, 1.02, 1.03] {
        assert_eq!(station.execute(0, value, just_now()), Verdict::Saved);
    }
    assert_eq!(keepers.revisions(), [1, 5]);
}

#[test]
fn neither_an_off_nor_an_on_and_an_off_ends_a_crews_row() {
    let keepers = Layered::with("1.04").by("ann");
    let station = station_with(&POINTS.replace("0.5", "60"), keepers.clone());
    let verdicts = [0.0, 1.0, 0.0].map(|value| station.execute(TOGGLE, value, just_now()));
    assert_eq!((verdicts, keepers.revisions()), ([Verdict::Refused, Verdict::Saved, Verdict::Refused], vec![1]));
}

#[test]
fn after_a_restart_an_off_ends_the_points_own_row_and_not_the_one_under_it() {
    let keepers = Layered::with("1.03");
    for value in [1.0, 0.0, 0.0] {
        assert_eq!(timed_station(&keepers).execute(TOGGLE, value, just_now()), Verdict::Saved);
    }
    assert_eq!(keepers.revisions(), [1]);
}

#[test]
fn a_toggle_leaves_a_crews_row_with_another_value_in_force() {
    use Verdict::{Refused, Saved};
    for (crews, cells, verdicts) in [
        ("1.01", ", pu = '1.04' }", [Saved, Refused, Saved]),
        ("1", "}, column = 'pu'", [Refused, Saved, Refused]),
        ("0", "}, column = 'pu'", [Saved, Refused, Saved]),
    ] {
        let keepers = Layered::with(crews).by("ann");
        let station = station_with(&POINTS.replace("0.5", "60").replace(r#", pu = "1.040" }"#, cells), keepers.clone());
        assert_eq!([0.0, 1.0, 0.0].map(|value| station.execute(TOGGLE, value, just_now())), verdicts, "{crews}");
        assert_eq!(keepers.revisions(), [1]);
    }
}

#[test]
fn an_off_ends_what_was_turned_on_through_a_twin_once_it_is_known_to_be_the_later() {
    let keepers = Layered::with("1.03");
    let [first, second] = [(); 2].map(|()| timed_station(&keepers));
    for (station, value) in [(&first, 1.0), (&first, 0.0), (&second, 1.0)] {
        assert_eq!(station.execute(TOGGLE, value, just_now()), Verdict::Saved);
    }
    assert_eq!([just_now(); 2].map(|held_up| first.execute(TOGGLE, 0.0, held_up)), [Verdict::Refused; 2]);
    assert_eq!(first.execute(TOGGLE, 0.0, just_now()), Verdict::Saved);
    assert_eq!(keepers.revisions(), [1]);
}

#[test]
fn a_toggle_leaves_the_row_of_another_toggle_with_the_same_key() {
    let keepers = Layered(Arc::default(), Arc::default());
    let [one, other] =
        ["1.04", "1.02"].map(|pu| station_with(&POINTS.replace("0.5", "60").replace("1.040", pu), keepers.clone()));
    assert_eq!(one.execute(TOGGLE, 1.0, just_now()), Verdict::Saved);
    assert_eq!([1.0, 0.0].map(|value| other.execute(TOGGLE, value, just_now())), [Verdict::Refused, Verdict::Saved]);
    assert_eq!(keepers.revisions(), [1]);
}

#[test]
fn a_repeated_number_leaves_a_crews_later_row_in_force_and_a_new_one_replaces_it() {
    let keepers = Layered::with("1.01").by("ann");
    let station = station_with(&POINTS.replace("0.5", "60"), keepers.clone());
    assert_eq!(station.execute(0, 1.05, just_now()), Verdict::Saved);
    keepers.save(crate::commands::change_for(&station.points.all[0], 1.0).unwrap(), Instant::now());
    let verdicts = [1.05, 1.05, 1.04].map(|value| station.execute(0, value, just_now()));
    assert_eq!(verdicts, [Verdict::Refused, Verdict::Refused, Verdict::Saved]);
}

/// A crew has put its row as revision 2,000. A master's last number was 1.05, as revision 7. So many more reads succeed.
#[derive(Clone)]
struct Faltering(Arc<Mutex<(usize, Vec<Change>)>>);

impl Faltering {
    fn read(&self) -> Option<()> {
        let reads = &mut self.0.lock().unwrap().0;
        reads.checked_sub(1).map(|left| *reads = left)
    }
}

impl Keepers for Faltering {
    fn save(&self, change: Change, _: Instant) -> Outcome {
        if matches!(change, Change::Put { based_on: Some(..2_000), .. }) {
            return Outcome::Refused { reason: "a later row".into() };
        }
        self.0.lock().unwrap().1.push(change);
        saved()
    }

    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)> {
        let (relation, mut rows) = Holding(Record(Arc::default(), saved()), ["f1", "1"]).fact(name, deadline)?;
        rows[0].revision = Some(2_000);
        self.read().map(|()| (relation, rows))
    }

    fn puts_before(&self, revision: u64, _: Instant) -> Option<(Vec<Change>, u64)> {
        let row = [("feeder", "f1"), ("pu", "1.05")].map(|(column, cell)| (column.into(), cell.into())).into();
        let put = Change::Put { relation: "ceiling".into(), row, for_s: None, based_on: None };
        let first = revision.saturating_sub(500);
        self.read().map(|()| (Vec::from_iter((first..revision).contains(&7).then_some(put)), first))
    }
}

#[test]
fn after_a_restart_a_scan_leaves_a_crews_row_however_little_can_be_read_and_a_new_number_soon_replaces_it() {
    for (value, is_new) in [(1.05, false), (1.04, true)] {
        let keepers = Faltering(Arc::default());
        let station = station_with(&POINTS.replace("0.5", "60"), keepers.clone());
        let verdicts = [0, 1, 3, 3].map(|reads| {
            keepers.0.lock().unwrap().0 = reads;
            station.execute(0, value, just_now()) == Verdict::Saved
        });
        assert_eq!(verdicts, [false, false, false, is_new]);
        assert_eq!(keepers.0.lock().unwrap().1.len(), usize::from(is_new));
    }
}

/// A twin outstation's put is saved just before the first of this one's.
struct Crossed(Layered);

impl Keepers for Crossed {
    fn save(&self, change: Change, deadline: Instant) -> Outcome {
        if self.0.revisions() == [1] {
            self.0.save_marked("", change.clone(), deadline);
        }
        match change {
            Change::Put { based_on: Some(..2), .. } => Outcome::Refused { reason: "a later row".into() },
            _ => self.0.save(change, deadline),
        }
    }

    fn fact(&self, name: &str, deadline: Instant) -> Option<(Relation, Vec<FactRow>)> {
        self.0.fact(name, deadline)
    }
}

#[test]
fn a_new_number_that_crosses_with_a_twins_is_saved() {
    let keepers = Layered::with("1.01");
    let station = station_with(&POINTS.replace("0.5", "60"), Crossed(keepers.clone()));
    assert_eq!((station.execute(0, 1.05, just_now()), keepers.revisions()), (Verdict::Saved, vec![1, 2, 3]));
}
