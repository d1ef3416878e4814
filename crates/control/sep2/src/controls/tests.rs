//! The promises, judged second by second at a model of a client that shares no code with the server.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::*;
use crate::Lease;

const OUTPUTS: [Output; 2] = [Output::ExportLimit, Output::ImportLimit];
/// Leased values are their own versions, which count from 1.
const FAILSAFE: u32 = 0;
const BEGIN: Time = 1_800_000_000;

/// The ways in which real clients differ.
#[derive(Clone, Copy, Debug)]
struct Habits {
    clock_ahead_s: i64,
    heeds_superseded: bool,
    takes_absence_for_cancelling: bool,
    responds: bool,
    /// How many controls it reads.
    page: usize,
}

struct Event {
    created: Time,
    start: Time,
    end: Time,
    values: Values,
}

struct Client {
    habits: Habits,
    events: BTreeMap<u64, Event>,
    over: BTreeSet<u64>,
    default: Values,
    unsent: Vec<(u64, u8)>,
}

impl Client {
    fn new(habits: Habits) -> Client {
        Client { habits, events: BTreeMap::new(), over: BTreeSet::new(), default: Values::new(), unsent: Vec::new() }
    }

    fn end(&mut self, id: u64, response: u8) {
        self.events.remove(&id);
        if self.over.insert(id) {
            self.unsent.push((id, response));
        }
    }

    fn read(&mut self, server: &mut Controls, now: Time, rng: &mut fastrand::Rng) {
        self.default = server.failsafes();
        let page = &server.listed()[..self.habits.page.min(server.listed().len())];
        assert!(server.listed().is_sorted_by_key(|it| (it.period.start, -it.created)), "not the standard's order");
        for control in page {
            match control.status(now).0 {
                Status::Cancelled => self.end(control.id, 6),
                Status::Superseded if self.habits.heeds_superseded => self.end(control.id, 7),
                _ if self.over.contains(&control.id) => {}
                _ => {
                    let start = control.period.start + rng.i64(0..=control.period.stagger_s.into());
                    let (end, values) = (start + control.duration_s(), control.period.values.clone());
                    self.events.entry(control.id).or_insert(Event { created: control.created, start, end, values });
                }
            }
        }
        if self.habits.takes_absence_for_cancelling {
            self.events.retain(|id, _| page.iter().any(|control| control.id == *id));
        }
        for (id, status) in self.unsent.drain(..).filter(|_| self.habits.responds) {
            server.respond(id, status);
        }
    }

    /// The newest running event wins, and ends for good all that it overlaps. Of two that are as new, the wrong one wins.
    fn values(&mut self, now: Time) -> Values {
        let now = now + self.habits.clock_ahead_s;
        let running = self.events.iter().filter(|(_, event)| (event.start..event.end).contains(&now));
        let mut values = self.default.clone();
        let Some((&id, winner)) = running.max_by_key(|(_, event)| (event.created, std::cmp::Reverse(&event.values)))
        else {
            return values;
        };
        values.extend(&winner.values);
        let loses =
            |other: &Event| other.created <= winner.created && other.start < winner.end && winner.start < other.end;
        let losers: Vec<u64> =
            self.events.iter().filter(|(other, event)| **other != id && loses(event)).map(|(id, _)| *id).collect();
        for loser in losers {
            self.end(loser, 7);
        }
        values
    }
}

/// The gateway's side of one output.
#[derive(Default)]
struct Writer {
    version: u32,
    expires: Time,
    next_write: Time,
    /// The latest end that each version was ever given.
    granted: BTreeMap<u32, Time>,
}

impl Writer {
    fn write(&mut self, server: &mut Controls, output: Output, expires: Time) {
        self.expires = expires;
        let granted = self.granted.entry(self.version).or_default();
        *granted = expires.max(*granted);
        let lease = Some(Lease { value: self.version, expires });
        server.write(output, Setpoint { version: self.version.into(), failsafe: FAILSAFE, lease }).unwrap();
    }
}

fn terms(poll_s: u32, clock_error_s: u32, spare_s: u32) -> Terms {
    let terms = Terms { poll_s, post_s: 300, clock_error_s, lease_s: 0, ramp_cs: None, gradient: None };
    Terms { lease_s: terms.least_lease_s() as u32 + spare_s, ..terms }
}

fn cases() -> impl Strategy<Value = (Terms, Habits, u64)> {
    let spare = prop_oneof![Just(0), 0..100_u32];
    (1..20_u32, 0..5_u32, spare, any::<[bool; 3]>(), any::<u64>()).prop_flat_map(|(poll, error, spare, flags, seed)| {
        let [heeds_superseded, takes_absence_for_cancelling, responds] = flags;
        (-i64::from(error)..=error.into()).prop_map(move |clock_ahead_s| {
            let habits =
                Habits { clock_ahead_s, heeds_superseded, takes_absence_for_cancelling, responds, page: usize::MAX };
            (terms(poll, error, spare), habits, seed)
        })
    })
}

proptest! {
    /// Leases stall, shrink and lapse, polls bunch up or stop, answers are lost, and either end loses its memory.
    #[test]
    fn no_value_outlasts_its_lease_or_comes_out_of_order((terms, habits, seed) in cases()) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let (mut server, mut client) = (Controls::default(), Client::new(habits));
        let mut writers = OUTPUTS.map(|_| Writer::default());
        let mut newest_seen = [0; 2];
        for now in BEGIN..BEGIN + 600 {
            if rng.u32(..200) == 0 {
                server = Controls::default();
            }
            if rng.u32(..200) == 0 {
                client = Client::new(habits);
            }
            for _ in 0..2 {
                for (writer, output) in writers.iter_mut().zip(OUTPUTS).filter(|(writer, _)| writer.next_write <= now) {
                    writer.version += u32::from(writer.version == 0 || rng.u32(..8) == 0);
                    let length = if rng.u32(..10) == 0 { rng.u32(..terms.lease_s) } else { terms.lease_s };
                    writer.write(&mut server, output, now + i64::from(length));
                    writer.next_write = now + if rng.u32(..40) == 0 { rng.i64(..150).max(0) } else { 0 };
                }
                if (now / 100) % 3 != 1 && rng.u32(..=terms.poll_s) == 0 {
                    server.poll(now, &terms);
                    if rng.u32(..4) != 0 {
                        client.read(&mut server, now, rng);
                    }
                }
                let values = client.values(now);
                for ((writer, output), newest) in writers.iter().zip(OUTPUTS).zip(&mut newest_seen) {
                    let Some(&value) = values.get(&output).filter(|value| **value != FAILSAFE) else { continue };
                    prop_assert!(now < writer.granted[&value], "{output:?} has {value} at {now}");
                    prop_assert!(*newest <= value, "{output:?} went back from {newest} to {value} at {now}");
                    *newest = value;
                }
            }
        }
    }

    /// The first output is renewed as seldom, and polls are as late, as the terms allow. The second comes and goes.
    #[test]
    fn a_renewed_lease_leaves_no_gap_and_each_poll_brings_the_newest_value((terms, habits, seed) in cases()) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let (mut server, mut client) = (Controls::default(), Client::new(habits));
        let mut writers = OUTPUTS.map(|_| Writer { version: 1, ..Writer::default() });
        let half = i64::from(terms.poll_s / 2);
        let (mut next_poll, mut expected) = (BEGIN, 0);
        for now in BEGIN..BEGIN + 600 {
            for (writer, output) in writers.iter_mut().zip(OUTPUTS).filter(|(writer, _)| writer.next_write <= now) {
                writer.version += u32::from(rng.u32(..30) == 0);
                // A second is lost when the end is rounded down.
                writer.write(&mut server, output, now + i64::from(terms.lease_s) - 1);
                let stalls = output == OUTPUTS[1] && rng.u32(..10) == 0;
                writer.next_write = now + 1 + if stalls { rng.i64(0..150) } else { half * rng.i64(0..=1) };
            }
            // Before the poll of this second, as well as after it.
            prop_assert_eq!(client.values(now).get(&OUTPUTS[0]).copied().unwrap_or(0), expected, "at {}", now);
            if now == next_poll {
                server.poll(now, &terms);
                client.read(&mut server, now, rng);
                expected = writers[0].version;
                next_poll = now + i64::from(terms.poll_s) + half * rng.i64(0..=1);
                prop_assert_eq!(client.values(now)[&OUTPUTS[0]], expected, "at {}", now);
                // A poll makes one control for each lease that may end before the next.
                let standing = server.listed().iter().filter(|it| it.stands()).count();
                prop_assert!(standing <= 1 + usize::from(writers[1].expires < writers[0].expires));
                prop_assert!(!habits.responds || server.listed().len() - standing <= 2, "{:?}", server.listed());
            }
        }
    }

    /// Values from 1,000 up are scheduled, each for one period.
    #[test]
    fn a_scheduled_value_keeps_to_its_period_and_gives_way_to_a_lease((terms, habits, seed) in cases()) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let habits = Habits { clock_ahead_s: 0, ..habits };
        let (mut server, mut client, mut writer) = (Controls::default(), Client::new(habits), Writer::default());
        writer.write(&mut server, OUTPUTS[0], 0);
        let (mut periods, mut schedule) = (Vec::<Period>::new(), Vec::new());
        for now in BEGIN..BEGIN + 600 {
            if rng.u32(..80) == 0 {
                let mut end = now - 20;
                schedule = Vec::from_iter((0..rng.u32(..6)).map(|_| {
                    let (start, stagger_s) = (end + 10 * rng.i64(0..=1), 15 * rng.u16(0..=1));
                    end = start + rng.i64(16..60);
                    let values = [(OUTPUTS[0], 1000 + periods.len() as u32)].into();
                    periods.push(Period { start, end, stagger_s, values });
                    periods.last().unwrap().clone()
                }));
                server.set_schedule(schedule.clone()).unwrap();
            }
            if rng.u32(..100) == 0 {
                writer.version += 1;
                writer.write(&mut server, OUTPUTS[0], now + i64::from(terms.lease_s) * rng.i64(0..=1));
            }
            let polls = rng.u32(..terms.poll_s) == 0;
            if polls {
                server.poll(now, &terms);
                let in_force = server.listed().iter().position(|it| it.status(now).0 == Status::Active);
                prop_assert!(in_force.is_none_or(|place| place == 0), "{:?} at {now}", server.listed());
                client.read(&mut server, now, rng);
            }
            let value = client.values(now).get(&OUTPUTS[0]).copied().unwrap_or(FAILSAFE);
            if let Some(period) = value.checked_sub(1000).map(|nth| &periods[nth as usize]) {
                prop_assert!((period.start..period.end).contains(&now), "{period:?} at {now}");
                prop_assert!(!polls || schedule.contains(period), "{period:?} was withdrawn by {now}");
            }
            if polls && now < writer.expires - i64::from(terms.clock_error_s) {
                prop_assert_eq!(value, writer.version, "at {}", now);
            } else if let Some(due) = schedule.iter().find(|p| polls && p.stagger_s == 0 && (p.start..p.end).contains(&now)) {
                prop_assert_eq!(value, due.values[&OUTPUTS[0]], "at {}", now);
            }
        }
    }
}

fn renewed(server: &mut Controls, terms: &Terms, now: Time) {
    Writer { version: 1, ..Writer::default() }.write(server, OUTPUTS[0], now + i64::from(terms.lease_s));
    server.poll(now, terms);
}

#[test]
fn a_long_lease_is_renewed_seldom_and_soon_enough_for_a_missed_poll() {
    let (terms, mut server, mut ids) = (terms(60, 5, 768), Controls::default(), BTreeSet::new());
    for now in (BEGIN..BEGIN + 3600).step_by(60) {
        renewed(&mut server, &terms, now);
        let standing = server.listed().iter().find(|control| control.stands()).unwrap();
        assert!(standing.period.end > now + 2 * 60 + 5);
        ids.insert(standing.id);
    }
    assert_eq!((terms.lease_s, ids.len()), (900, 5));
}

#[test]
fn the_several_reads_of_one_poll_make_one_control() {
    let (terms, mut server) = (terms(60, 5, 0), Controls::default());
    (BEGIN..BEGIN + 10).for_each(|now| renewed(&mut server, &terms, now));
    assert_eq!(server.listed().len(), 1);
}

#[test]
fn a_second_value_in_one_second_waits_for_the_next() {
    let (terms, mut server, mut writer) = (terms(60, 5, 0), Controls::default(), Writer::default());
    for now in [BEGIN, BEGIN, BEGIN + 1] {
        writer.version += 1;
        writer.write(&mut server, OUTPUTS[0], BEGIN + 132);
        server.poll(now, &terms);
    }
    let made = server.listed().iter().map(|control| (control.created, control.period.values[&OUTPUTS[0]]));
    assert_eq!(Vec::from_iter(made), [(BEGIN + 1, 3), (BEGIN, 1)]);
}

#[test]
fn a_lease_that_is_cut_short_ends_its_control_sooner() {
    let (terms, mut server) = (terms(60, 5, 768), Controls::default());
    renewed(&mut server, &terms, BEGIN);
    Writer { version: 1, ..Writer::default() }.write(&mut server, OUTPUTS[0], BEGIN + 300);
    server.poll(BEGIN + 60, &terms);
    let standing = server.listed().iter().filter(|control| control.stands()).map(|control| control.period.end);
    assert_eq!(Vec::from_iter(standing), [BEGIN + 295]);
}

/// py20305 goes to its default control when one is cancelled, before it has read the next.
#[test]
fn a_new_output_cancels_nothing() {
    let (terms, mut server) = (terms(60, 5, 0), Controls::default());
    renewed(&mut server, &terms, BEGIN);
    server.write(OUTPUTS[1], Setpoint { version: 1, failsafe: 0, lease: None }).unwrap();
    renewed(&mut server, &terms, BEGIN + 1);
    let statuses = Vec::from_iter(server.listed().iter().map(|control| control.status(BEGIN + 1).0));
    assert_eq!(statuses, [Status::Active, Status::Superseded]);
}

#[test]
fn a_page_of_one_has_the_leased_control_whatever_rows_and_leases_came_before() {
    let habits = Habits {
        clock_ahead_s: 0,
        heeds_superseded: true,
        takes_absence_for_cancelling: false,
        responds: false,
        page: 1,
    };
    let (terms, mut server, mut writer) = (terms(1, 0, 3596), Controls::default(), Writer::default());
    let (mut client, rng) = (Client::new(habits), &mut fastrand::Rng::with_seed(0));
    let row = Period { start: BEGIN - 900, end: BEGIN + 900, stagger_s: 0, values: [(OUTPUTS[0], 1000)].into() };
    server.set_schedule(vec![row]).unwrap();
    server.poll(BEGIN - 1, &terms);
    for now in BEGIN..BEGIN + 100 {
        let is_leased = now % 7 != 0;
        writer.version += 1;
        writer.write(&mut server, OUTPUTS[0], if is_leased { now + 3600 } else { 0 });
        server.poll(now, &terms);
        client.read(&mut server, now, rng);
        assert_eq!(client.values(now)[&OUTPUTS[0]] == writer.version, is_leased, "at {now}");
    }
}

/// The second row is published ahead, and begins while the first leased control is still listed.
#[test]
fn a_page_of_one_has_each_row_that_is_in_force_after_a_lease_has_ended_early() {
    let habits = Habits {
        clock_ahead_s: 0,
        heeds_superseded: true,
        takes_absence_for_cancelling: false,
        responds: false,
        page: 1,
    };
    for stagger_s in [0, 5] {
        let (terms, mut server) = (terms(1, 0, 3596), Controls::default());
        let (mut client, rng) = (Client::new(habits), &mut fastrand::Rng::with_seed(0));
        let setpoint = |lease| Setpoint { version: 1, failsafe: 500, lease };
        server.write(OUTPUTS[0], setpoint(Some(Lease { value: 1291, expires: BEGIN + 3600 }))).unwrap();
        let rows = [(BEGIN + 1, BEGIN + 20, 106), (BEGIN + 20, BEGIN + 40, 50)];
        let row = |(start, end, watts)| Period { start, end, stagger_s, values: [(OUTPUTS[0], watts)].into() };
        server.poll(BEGIN, &terms);
        server.set_schedule(rows.map(row).into()).unwrap();
        server.poll(BEGIN + 3, &terms);
        client.read(&mut server, BEGIN + 3, rng);
        assert_eq!(client.values(BEGIN + 3)[&OUTPUTS[0]], 1291);

        server.write(OUTPUTS[0], setpoint(None)).unwrap();
        for (from, end, watts) in [(BEGIN + 4, BEGIN + 20, 106), rows[1], (BEGIN + 40, BEGIN + 50, 500)] {
            for now in from..end {
                server.poll(now, &terms);
                client.read(&mut server, now, rng);
                assert_eq!(client.values(now)[&OUTPUTS[0]], watts, "at {now}: {:?}", server.listed());
                assert!(server.told.last_created <= from, "a row is published again only once");
            }
        }
    }
}

#[test]
fn a_client_that_never_responds_has_a_bounded_list() {
    let (terms, mut server, mut writer) = (terms(1, 0, 3596), Controls::default(), Writer::default());
    for now in BEGIN..BEGIN + 1000 {
        writer.version += 1;
        writer.write(&mut server, OUTPUTS[0], now + 3600);
        server.poll(now, &terms);
    }
    assert_eq!((server.listed().len(), server.past.len()), (MOST_WITHDRAWN + 1, MOST_PAST));
    assert_eq!(server.listed()[0].period.values[&OUTPUTS[0]], 1000);
}

#[test]
fn an_older_version_and_an_unsound_schedule_are_refused() {
    let mut server = Controls::default();
    let setpoint = |version, failsafe| Setpoint { version, failsafe, lease: None };
    server.write(OUTPUTS[0], setpoint(5, 1500)).unwrap();
    assert_eq!(server.write(OUTPUTS[0], setpoint(4, 9000)), Err(Refused::Outdated(5)));
    assert_eq!(server.failsafes()[&OUTPUTS[0]], 1500);

    let period = |start, end, stagger_s| Period { start, end, stagger_s, values: [(OUTPUTS[0], 1)].into() };
    let unsound = [vec![period(5, 5, 0)], vec![period(0, 9, 9)], vec![period(0, 9, 0), period(8, 20, 0)]];
    for schedule in unsound.into_iter().chain([vec![period(Time::MIN, Time::MAX, 0)]]) {
        assert!(server.set_schedule(schedule).is_err());
    }
}

/// The first output is leased at 5,000 and falls to 3,000, and the second at 4,000 and 2,000. The client polls only once.
#[test]
fn a_tighter_period_begins_on_time_under_a_lease_and_outlasts_it() {
    let habits = Habits {
        clock_ahead_s: 0,
        heeds_superseded: true,
        takes_absence_for_cancelling: true,
        responds: true,
        page: 9,
    };
    let scheduled = |from| {
        let (mut server, mut client) = (Controls::default(), Client::new(habits));
        for (output, value) in OUTPUTS.into_iter().zip([5000, 4000]) {
            let lease = Some(Lease { value, expires: BEGIN + 135 });
            server.write(output, Setpoint { version: 1, failsafe: value - 2000, lease }).unwrap();
        }
        let values = OUTPUTS.into_iter().zip([1000, 2000]).collect();
        server.set_schedule(vec![Period { start: BEGIN + from, end: BEGIN + 900, stagger_s: 0, values }]).unwrap();
        server.poll(BEGIN, &terms(60, 5, 3));
        client.read(&mut server, BEGIN, &mut fastrand::Rng::with_seed(0));
        [29, 30, 129, 130, 899, 900].map(|after| OUTPUTS.map(|output| client.values(BEGIN + after)[&output]))
    };
    let (leased, both, row, default) = ([5000, 4000], [1000, 4000], [1000, 2000], [3000, 2000]);
    assert_eq!(scheduled(30), [leased, both, both, row, row, default]);
    assert_eq!(scheduled(-30), [leased, leased, leased, row, row, default]);
}

proptest! {
    /// Both outputs fall to 3,000, and are leased at 5,000 and their version. The rows give the first 1,000.
    #[test]
    fn a_lease_that_rows_cut_into_still_ends_in_time_and_a_row_holds_until_the_next_poll((terms, habits, seed) in cases()) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let (mut server, mut client) = (Controls::default(), Client::new(Habits { clock_ahead_s: 0, ..habits }));
        let rows = Vec::from_iter((0..10).map(|nth| {
            let start = BEGIN + 60 * nth + rng.i64(0..20);
            Period { start, end: start + rng.i64(1..=40), stagger_s: 0, values: OUTPUTS.into_iter().zip([1000, 3000]).collect() }
        }));
        server.set_schedule(rows.clone()).unwrap();
        let (mut ends, mut polled) = (vec![BEGIN], BEGIN);
        for now in BEGIN..BEGIN + 600 {
            if (now / 150) % 2 == 0 {
                ends.extend((rng.u32(..30) == 0).then_some(0));
                *ends.last_mut().unwrap() = now + i64::from(terms.lease_s);
                let lease = Some(Lease { value: 4999 + ends.len() as u32, expires: ends[ends.len() - 1] });
                OUTPUTS.iter().for_each(|it| server.write(*it, Setpoint { version: ends.len() as u64, failsafe: 3000, lease }).unwrap());
            }
            if now == BEGIN || (now / 100) % 3 != 1 && rng.u32(..terms.poll_s) == 0 {
                server.poll(now, &terms);
                client.read(&mut server, now, rng);
                polled = now;
            }
            let values = client.values(now);
            for nth in values.values().filter_map(|value| value.checked_sub(5000)) {
                prop_assert!(now < ends[nth as usize], "{values:?} at {now}");
            }
            let row = rows.iter().find(|row| (row.start..row.end).contains(&now));
            let is_leased = server.told.granted.last().is_some_and(|it| now < it.end);
            prop_assert!(!is_leased || row.is_some() || values[&OUTPUTS[0]] >= 5000, "a lease is lost between rows at {now}");
            let is_free = row.is_none() || row.is_some_and(|row| row.start + 2 <= polled) && values[&OUTPUTS[0]] >= 5000;
            prop_assert_eq!(values[&OUTPUTS[0]] != 1000, is_free, "{:?} at {}", values, now);
        }
    }
}

/// Both outputs fall to 3,000 and are leased at 5,000, for so long. Gives what a client that polls once has, so long after.
fn after_one_poll<const N: usize>(leases_s: [i64; 2], rows: &[(i64, i64, u16)], times: [i64; N]) -> [[u32; 2]; N] {
    let habits = Habits {
        clock_ahead_s: 0,
        heeds_superseded: true,
        takes_absence_for_cancelling: true,
        responds: true,
        page: 9,
    };
    let (mut server, mut client) = (Controls::withheld(Lfdi([1; 20]), Told::default()), Client::new(habits));
    for (output, lease_s) in OUTPUTS.into_iter().zip(leases_s) {
        let lease = Some(Lease { value: 5000, expires: BEGIN + lease_s });
        server.write(output, Setpoint { version: 1, failsafe: 3000, lease }).unwrap();
    }
    let values = Values::from_iter(OUTPUTS.into_iter().zip([1000, 3000]));
    let row = |&(start, end, stagger_s): &_| Period {
        start: BEGIN + start,
        end: BEGIN + end,
        stagger_s,
        values: values.clone(),
    };
    server.set_schedule(rows.iter().map(row).collect()).unwrap();
    server.publish();
    server.poll(BEGIN, &terms(60, 0, 0));
    client.read(&mut server, BEGIN, &mut fastrand::Rng::with_seed(0));
    times.map(|after| OUTPUTS.map(|output| client.values(BEGIN + after)[&output]))
}

#[test]
fn a_lease_goes_on_after_a_row_and_until_a_staggered_one_begins() {
    let (leased, row) = ([5000; 2], [1000, 5000]);
    assert_eq!(
        after_one_poll([900; 2], &[(10, 20, 0)], [9, 10, 20, 899, 900]),
        [leased, row, leased, leased, [3000; 2]]
    );
    let staggered = after_one_poll([900; 2], &[(10, 100, 30)], std::array::from_fn::<_, 100, _>(|after| after as i64));
    assert!(staggered[..70].is_sorted_by_key(|it| *it == row) && staggered.iter().all(|it| [leased, row].contains(it)));
    assert_eq!([40, 69, 70].map(|after| staggered[after]), [row, row, leased]);
}

#[test]
fn a_row_holds_until_the_rules_have_had_time_to_answer_it_and_for_an_output_with_no_lease() {
    assert_eq!([0, -1, -2].map(|start| after_one_poll([900; 2], &[(start, 50, 0)], [0])[0][0]), [1000, 1000, 5000]);
    assert_eq!(after_one_poll([0, 900], &[(-30, 50, 0)], [0, 50]), [[1000, 5000], [3000, 5000]]);
}

#[test]
fn a_lease_that_is_running_out_is_kept_to_its_end_and_costs_no_other() {
    assert_eq!(after_one_poll([20, 900], &[], [0, 19, 20, 899]), [[5000; 2], [5000; 2], [3000, 5000], [3000, 5000]]);
}

#[test]
fn a_control_that_is_looser_than_the_default_asks_only_for_a_receipt_which_stands_for_its_start() {
    let (terms, mut server) = (terms(60, 5, 768), Controls::default());
    let mut responses = Vec::new();
    for (now, value) in (BEGIN..).zip([5000, 4000, 0]) {
        let lease = Some(Lease { value, expires: now + 900 });
        server.write(OUTPUTS[0], Setpoint { version: 1, failsafe: 1500, lease }).unwrap();
        server.poll(now, &terms);
        let Control { id, asks_only_for_a_receipt, .. } = server.listed()[0];
        responses.push((asks_only_for_a_receipt, server.respond(id, RECEIVED).unwrap().1, server.listed().len()));
    }
    assert_eq!(responses, [(true, STARTED, 1), (true, STARTED, 1), (false, RECEIVED, 1)]);
}
