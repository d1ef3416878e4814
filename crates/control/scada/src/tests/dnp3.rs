//! DNP3 byte by byte, where a real master cannot be made to misbehave.

use std::time::{Duration, Instant};

use poletop_operator::Outcome;

use super::{EXAMPLE, MASTER, just_now, saved, station};
use crate::conversation::Protocol;
use crate::dnp3::link::{LinkLayer, frame};
use crate::dnp3::{Connection, Outstation};
use crate::fuzzing::{BETWEEN_FRAMES, as_a_master};
use crate::image::{Image, Sample};
use crate::{Points, Station};

const READ_EVENTS: [u8; 4] = [1, 60, 3, 6];
const ENABLE_REPORTS: [u8; 4] = [20, 60, 3, 6];

struct Master<'s> {
    station: &'s Station,
    connection: Connection<'s>,
    now: Instant,
}

impl<'s> Master<'s> {
    /// It has confirmed the empty report.
    fn of(outstation: &'s Outstation, station: &'s Station) -> Master<'s> {
        let now = Instant::now();
        let mut master = Master { station, connection: outstation.connection(station, MASTER.ip(), now), now };
        assert_eq!(master.say(0xc5, &[0])[0][..2], [0xf0, 130]);
        assert!(master.say(0xd0, &[0]).is_empty());
        master
    }

    /// Gives the fragments that come back.
    fn say(&mut self, control: u8, request: &[u8]) -> Vec<Vec<u8>> {
        let bytes = frame(0xc4, 1, 9, &[&[0xc0, control], request].concat());
        for order in self.connection.receive(self.now, &bytes).unwrap() {
            self.connection.conclude(&order, self.station.execute(order.point, order.value, just_now()));
        }
        self.wait(0)
    }

    fn wait(&mut self, seconds: u64) -> Vec<Vec<u8>> {
        self.now += Duration::from_secs(seconds);
        let (mut bytes, mut fragments) = (&self.connection.send(self.now).unwrap()[..], Vec::<Vec<u8>>::new());
        while let [_, _, length, ..] = *bytes {
            let length = usize::from(length - 5);
            let (blocks, rest) = bytes[10..].split_at(length + 2 * length.div_ceil(16));
            let segment = Vec::from_iter(blocks.chunks(18).flat_map(|block| &block[..block.len() - 2]).copied());
            fragments.extend((segment[0] & 0x40 != 0).then(Vec::new));
            fragments.last_mut().unwrap().extend(&segment[1..]);
            bytes = rest;
        }
        fragments
    }

    fn measure(&mut self, point: usize, value: f64) -> Vec<Vec<u8>> {
        self.station.image.update(point, &Ok(Sample { value, as_of: self.now }));
        self.wait(0)
    }

    /// Of a command with one float.
    fn status(&mut self, number: u8, function: u8, index: u8, value: f32) -> Option<u8> {
        let request = [&[function, 41, 3, 0x17, 1, index][..], &value.to_le_bytes(), &[0]].concat();
        self.say(0xc0 | number, &request).first().and_then(|response| response.last().copied())
    }
}

/// The flags and value of each event, in a fragment that has only floats with times.
fn events(fragment: &[u8]) -> Vec<(u8, f32)> {
    let objects = fragment.get(9..).unwrap_or_default().chunks(13);
    objects.map(|object| (object[2], f32::from_le_bytes(object[3..7].try_into().unwrap()))).collect()
}

fn with_points(text: &str) -> Station {
    let (points, (usual, _)) = (Points::parse(text).unwrap(), station(saved()));
    Station { image: Image::new(&points), points, ..usual }
}

#[test]
fn the_link_answers_as_the_standard_says_and_hears_only_its_own_address() {
    let now = Instant::now();
    let mut link = LinkLayer::new(1, now);
    let mut exchange = |bytes: &[u8]| {
        let fragments = bytes.chunks(3).flat_map(|piece| link.receive(now, piece).unwrap()).count();
        (fragments, link.send(now, Vec::new()).unwrap().get(3).copied())
    };
    assert_eq!(exchange(&[0x05, 0x64, 0x05, 0xc0, 0x01, 0x00, 0x00, 0x04, 0xe9, 0x21]), (0, Some(0)));
    let confirmed = frame(0xf3, 1, 1_024, &[0xc0, 0xc0, 1]);
    assert_eq!([exchange(&confirmed), exchange(&confirmed)], [(1, Some(0)), (0, Some(0))]);
    assert_eq!(exchange(&frame(0xc9, 1, 1_024, &[])), (0, Some(11)));
    assert_eq!([2, 0xffff].map(|to| exchange(&frame(0xc4, to, 1_024, &[0xc0, 0xc0, 1]))), [(0, None); 2]);
    let segments = |headers: [u8; 2]| headers.map(|header| frame(0xc4, 1, 1_024, &[header, 0xc0])).concat();
    assert_eq!([[0x7f, 0x80], [0x41, 0x83]].map(|headers| exchange(&segments(headers)).0), [1, 0]);

    assert_eq!(link.send(now + Duration::from_secs(21), Vec::new()).unwrap()[3], 0x49);
    assert!(link.send(now + Duration::from_secs(36), Vec::new()).is_err());
    let mut damaged = confirmed;
    damaged[12] ^= 4;
    assert!(link.receive(now, &damaged).is_err());
}

#[test]
fn a_variation_with_no_flags_never_carries_a_value_that_is_invalid_or_does_not_fit() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    let objects = |master: &mut Master, group, variation| {
        master.say(0xc1, &[1, group, variation, 0, 0, 0]).remove(0).split_off(4)
    };
    assert_eq!(objects(&mut master, 1, 1), [1, 2, 1, 0, 0, 0, 0, 0x02]);
    master.measure(4, 1.0);
    assert_eq!(objects(&mut master, 1, 1), [1, 1, 1, 0, 0, 0, 0, 1]);
    master.measure(0, 1e6);
    assert_eq!(objects(&mut master, 30, 4), [30, 2, 1, 0, 0, 0, 0, 0x21, 0xff, 0x7f]);
    master.measure(0, 7.0);
    assert_eq!(objects(&mut master, 30, 4), [30, 4, 1, 0, 0, 0, 0, 7, 0]);
    master.wait(16);
    assert_eq!(objects(&mut master, 30, 4), [30, 2, 1, 0, 0, 0, 0, 0x04, 7, 0]);
}

#[test]
fn a_scaled_point_is_read_and_set_in_integers() {
    let text = EXAMPLE.replace("ioa = 5001", "dnp3_scale = 1000");
    let (station, outstation) = (with_points(&text), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    assert_eq!(master.say(0xc1, &[5, 41, 2, 0x17, 1, 0, 0x15, 4, 0])[0].last(), Some(&0));
    assert_eq!(station.image.read(5, master.now).number as f32, 1.045);
    assert_eq!(master.say(0xc2, &[1, 40, 0, 0, 0, 0])[0][4..], [40, 1, 1, 0, 0, 0, 0, 1, 0x15, 4, 0, 0]);
}

#[test]
fn what_is_not_served_is_named_in_the_indications() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    let cases: [(&[u8], _); 7] = [
        (&[13], [0x80, 1]),
        (&[1, 30, 9, 6], [0x80, 2]),
        (&[1, 30, 0, 0, 0, 9], [0x80, 4]),
        (&[1, 30, 0, 0, 3, 2], [0x80, 4]),
        (&[5, 41, 3, 0x17, 2, 0, 0, 0, 0x80, 0x3f, 0], [0x80, 4]),
        (&[1, 20, 0, 6], [0x80, 0]),
        (&[2, 80, 1, 0, 7, 7, 0], [0, 0]),
    ];
    for (request, indications) in cases {
        assert_eq!(master.say(0xc1, request)[0][2..4], indications, "{request:?}");
    }
}

#[test]
fn events_stay_until_they_are_confirmed_even_through_a_new_connection() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    assert!([1.04, 1.0401, 1.05].iter().all(|&value| master.measure(0, value).is_empty()));
    assert_eq!(events(&master.say(0xc1, &READ_EVENTS)[0]), [(1, 1.04), (1, 1.05)]);
    master.say(0xc2, &[0]);
    drop(master);
    let mut master = Master::of(&outstation, &station);
    assert_eq!(events(&master.say(0xc3, &[1, 60, 3, 7, 1])[0]), [(1, 1.04)]);
    master.say(0xc3, &[0]);
    master.wait(16);
    assert_eq!(events(&master.say(0xc4, &READ_EVENTS)[0]), [(1, 1.05), (4, 1.05)]);
}

#[test]
fn what_comes_and_goes_while_a_master_is_away_is_told_when_it_is_back() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    master.measure(0, 1.04);
    assert!(!outstation.awaits_a_master(Instant::now()));
    drop(master);
    let left = Instant::now();
    assert_eq!([1_800, 3_600].map(|s| outstation.awaits_a_master(left + Duration::from_secs(s))), [true, false]);
    for value in [1.07, 1.03] {
        station.image.update(0, &Ok(Sample { value, as_of: left }));
        outstation.note_changes_for_those_away(&station, left);
    }
    let mut master = Master::of(&outstation, &station);
    assert_eq!(events(&master.say(0xc1, &READ_EVENTS)[0]), [(1, 1.04), (1, 1.07), (1, 1.03)]);
}

#[test]
fn reports_go_on_after_a_new_connection() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    Master::of(&outstation, &station).say(0xc1, &ENABLE_REPORTS);
    let reports = Master::of(&outstation, &station).measure(0, 1.04);
    assert_eq!(Vec::from_iter(reports.iter().map(|it| events(it))), [[(1, 1.04)]]);
}

#[test]
fn a_master_that_is_back_before_its_broken_connection_has_ended_gets_the_events_of_that() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut broken = Master::of(&outstation, &station);
    assert!([1.07, 1.03].iter().all(|&value| broken.measure(0, value).is_empty()));
    let mut master = Master::of(&outstation, &station);
    drop(broken);
    assert_eq!(events(&master.say(0xc1, &READ_EVENTS)[0]), [(1, 1.07), (1, 1.03)]);
}

#[test]
fn a_report_is_repeated_until_it_is_confirmed_and_a_read_waits_for_that() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    master.say(0xc1, &ENABLE_REPORTS);
    assert_eq!(master.measure(0, 1.04)[0][..2], [0xf1, 130]);
    assert!(master.measure(0, 1.05).is_empty() && master.wait(4).is_empty());
    assert_eq!(events(&master.wait(1)[0]), [(1, 1.04), (1, 1.05)]);
    assert!(master.say(0xc2, &READ_EVENTS).is_empty() && master.say(0xd1, &[0]).is_empty());
    assert_eq!(master.say(0xd2, &[0]), [[0xc2, 129, 0x80, 0]]);
    assert!(master.measure(4, 1.0).is_empty(), "class 1 was not enabled");
}

#[test]
fn ten_thousand_events_are_all_kept() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    (1..=10_000).for_each(|value| _ = master.measure(0, value.into()));
    let (mut responses, mut values) = (master.say(0xc1, &READ_EVENTS), Vec::new());
    while let Some(response) = responses.pop() {
        assert_eq!(response[3], 0);
        values.extend(events(&response).into_iter().map(|(_, value)| value as u32));
        responses = master.say(0xc0 | response[0] & 15, &[0]);
    }
    assert_eq!(values, Vec::from_iter(1..=10_000));
}

#[test]
fn an_overflow_is_flagged_and_keeps_each_points_last_event() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    master.measure(1, 55.0);
    (1..=10_010).for_each(|value| _ = master.measure(0, value.into()));
    let response = master.say(0xc1, &READ_EVENTS).remove(0);
    assert_eq!((response[3], events(&response)), (8, vec![(1, 55.0), (1, 10_009.0), (1, 10_010.0)]));
    master.say(0xc1, &[0]);
    assert_eq!(master.say(0xc2, &READ_EVENTS), [[0xc2, 129, 0x80, 0]]);
}

#[test]
fn a_long_response_goes_in_fragments_each_after_the_last_is_confirmed() {
    let point = |index| format!("[[measurement]]\nname = 'm'\nrelation = 'r'\ncolumn = 'c'\ndnp3 = {index}\n");
    let text = "[[dnp3]]\nlisten = '127.0.0.1:0'\n".to_owned() + &(0..1_000).map(point).collect::<String>();
    let (station, outstation) = (with_points(&text), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    let fragments =
        [master.say(0xcf, &[1, 60, 1, 6, 60, 1, 6]), master.say(0xcf, &[0]), master.say(0xc0, &[0])].concat();
    let outline = |it: &Vec<u8>| (it[0], u16::from_le_bytes([it[7], it[8]]), u16::from_le_bytes([it[9], it[10]]));
    assert_eq!(Vec::from_iter(fragments.iter().map(outline)), [(0xaf, 0, 403), (0x20, 404, 807), (0x41, 808, 999)]);
    assert!(fragments.iter().all(|fragment| fragment.len() <= 2_048));
}

#[test]
fn an_operate_must_follow_its_own_select_at_once_and_a_repeat_of_it_is_only_answered() {
    let ((station, changes), outstation) = (station(saved()), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    assert_eq!([master.status(0, 4, 1, 1.04), master.status(1, 5, 1, 1.04)], [Some(2); 2]);
    assert_eq!([master.status(2, 3, 1, 1.04), master.status(3, 4, 1, 1.05)], [Some(0), Some(2)]);
    assert_eq!([master.status(4, 3, 1, 1.04), master.status(6, 4, 1, 1.04)], [Some(0), Some(2)]);
    assert_eq!([master.status(7, 3, 1, 1.5), master.status(8, 4, 1, 1.5)], [Some(12); 2]);
    master.status(9, 3, 1, 1.04);
    master.now += Duration::from_secs(31);
    assert_eq!(master.status(10, 4, 1, 1.04), Some(1));
    assert!(changes.lock().unwrap().is_empty());
    assert_eq!(
        [(15, 3), (15, 3), (0, 4), (0, 4)].map(|(number, step)| master.status(number, step, 1, 1.04)),
        [Some(0); 4]
    );
    assert_eq!(*changes.lock().unwrap(), ["put ceiling feeder=f2 pu=1.04 for 3600 s"]);
}

#[test]
fn a_command_that_was_not_saved_is_never_confirmed() {
    let unknown = Outcome::Unknown { id: String::new(), reason: String::new() };
    for (outcome, status) in [(unknown, None), (Outcome::Refused { reason: String::new() }, Some(18))] {
        let ((station, _), outstation) = (station(outcome), Outstation::new(1, None));
        assert_eq!(Master::of(&outstation, &station).status(0, 5, 0, 1.04), status);
    }
}

#[test]
fn the_verdict_on_a_command_that_was_given_up_does_not_answer_the_next() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let mut master = Master::of(&outstation, &station);
    let [first, _] = [0xc1, 0xc2].map(|control| {
        let request = frame(0xc4, 1, 9, &[0xc0, control, 5, 41, 2, 0x17, 1, 0, 1, 0, 0]);
        master.connection.receive(master.now, &request).unwrap().remove(0)
    });
    master.connection.conclude(&first, crate::Verdict::Saved);
    assert!(master.wait(0).is_empty());
}

#[test]
fn mangled_conversations_never_panic() {
    let (play, mut random) = (as_a_master(Points::parse(EXAMPLE).unwrap()), fastrand::Rng::with_seed(3));
    let requests: [&[u8]; 8] = [
        &[0xd0, 0],
        &[0xc1, 0],
        &[0xc1, 20, 60, 3, 6],
        &[0xc1, 1, 60, 3, 7, 2, 32, 4, 6, 60, 1, 6],
        &[0xc1, 1, 30, 3, 1, 0, 0, 3, 0, 1, 1, 0x17, 2, 0, 1, 10, 1, 8, 2, 0],
        &[0xc1, 2, 80, 1, 0, 7, 7, 0, 50, 1, 7, 1, 0, 0, 0, 0, 0, 0],
        &[0xc1, 3, 41, 3, 0x28, 1, 0, 0, 0, 0xb8, 0x1e, 0x85, 0x3f, 0],
        &[0xc2, 5, 12, 1, 0x17, 1, 0, 3, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0],
    ];
    for _ in 0..30_000 {
        let frames = [(); 5].map(|()| [&[0xc4, 0xc0], random.choice(requests).unwrap()].concat());
        let mut bytes = frames.join(&BETWEEN_FRAMES);
        for _ in 0..3 {
            let (at, most) = (random.usize(..bytes.len()), random.choice([9, 255]).unwrap());
            bytes[at] = random.u8(..=most);
        }
        play(&bytes);
    }
}

#[test]
fn two_masters_with_the_same_addresses_each_get_every_event() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let take = |master: &mut Master| {
        let response = master.say(0xc1, &READ_EVENTS).remove(0);
        master.say(0xc1, &[0]);
        (Vec::from_iter(events(&response).iter().map(|it| it.1)), response[2] & 0x80 != 0)
    };
    let [mut one, mut other] = [(); 2].map(|()| Master::of(&outstation, &station));
    for master in [&mut one, &mut other] {
        master.say(0xc0, &[2, 80, 1, 0, 7, 7, 0]);
    }
    one.measure(0, 1.04);
    assert_eq!([take(&mut one), take(&mut other)], [(vec![1.04], false), (vec![1.04], false)]);
    for (value, away_s, told) in [(1.07, 60, (vec![1.07], false)), (1.02, 3_601, (vec![], true))] {
        drop(other);
        one.measure(0, value);
        assert_eq!(take(&mut one), (vec![value as f32], false));
        outstation.note_changes_for_those_away(&station, Instant::now() + Duration::from_secs(away_s));
        other = Master::of(&outstation, &station);
        assert_eq!(take(&mut other), told);
    }
}

#[test]
fn a_broken_connection_that_has_been_replaced_is_owed_nothing() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let [broken, mut master] = [(); 2].map(|()| Master::of(&outstation, &station));
    master.measure(0, 1.04);
    master.say(0xc1, &READ_EVENTS);
    master.say(0xc1, &[0]);
    drop((broken, master));
    assert_eq!(events(&Master::of(&outstation, &station).say(0xc1, &READ_EVENTS)[0]), []);
}

#[test]
fn a_master_that_was_taken_for_a_broken_link_is_told_of_a_restart() {
    let (station, outstation) = (with_points(EXAMPLE), Outstation::new(1, None));
    let [quiet, mut other] = [(); 2].map(|()| Master::of(&outstation, &station));
    other.say(0xc0, &[2, 80, 1, 0, 7, 7, 0]);
    drop(quiet);
    assert_eq!(Master::of(&outstation, &station).say(0xc1, &READ_EVENTS)[0][2], 0x80);
}

#[test]
fn an_integer_or_a_double_is_saved_with_all_its_digits() {
    let points = "dnp3 = [{ listen = '127.0.0.1:0' }]
        command = [{ name = 'it', fact = 'order', row = { bus = 'b' }, column = 'n', range = [0, 1e12], dnp3 = 0 }]";
    let (station, changes) = station(saved());
    let (points, outstation) = (Points::parse(points).unwrap(), Outstation::new(1, None));
    let station = Station { image: Image::new(&points), points, ..station };
    let mut master = Master::of(&outstation, &station);
    let double = |value: f64| value.to_le_bytes().to_vec();
    let sent = [
        (1, 26_060_701_i32.to_le_bytes().to_vec(), "26060701"),
        (4, double(1_234.567_891), "1234.567891"),
        (4, double(999_999_999_997.0), "999999999997"),
        (3, 230.1_f32.to_le_bytes().to_vec(), "230.1"),
    ];
    for (number, (variation, value, text)) in (0xc1..).zip(sent) {
        let response = master.say(number, &[&[5, 41, variation, 0x17, 1, 0][..], &value, &[0]].concat());
        let change = changes.lock().unwrap().pop().unwrap();
        assert!(response[0].ends_with(&[0]) && change.split([' ', '=']).any(|it| it == text), "{change}");
    }
}
