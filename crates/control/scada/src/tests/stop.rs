//! The stop is confirmed only if it is saved, waits for no other command, and is ended only by a later off.

use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Condvar;

use poletop_operator::api::{OverrideInForce, Overrides};

use super::commands::station_with;
use super::*;

const POINTS: &str = r#"
modbus = { listen = "127.0.0.1:0" }
iec104 = { listen = "127.0.0.1:0" }
command = [{ name = "cap", fact = "cap", row = {}, column = "kw", range = [0, 5], modbus = 0, ioa = 1 }]
stop = [{ name = "all off", modbus = 0, ioa = 2 }]"#;
const OWN_STOP: &str = "stop (the SCADA point `all off`)";

/// Keepers that save no fact until a stop has come.
#[derive(Clone, Default)]
struct Stopping(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    changes: Vec<String>,
    stops: Vec<OverrideInForce>,
    withdrawn: Vec<String>,
    /// It is then one keeper, which may be behind, and can only pass a stop on.
    is_cut_off: bool,
}

impl Stopping {
    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.0.0.lock().unwrap()
    }

    fn commander(&self) -> impl Fn(f64) -> Verdict + use<> {
        let station = station_with(POINTS, self.clone());
        move |value| station.execute(station.points.by_ioa[&2], value, just_now())
    }
}

impl Keepers for Stopping {
    fn save(&self, change: Change, deadline: Instant) -> Outcome {
        let must_wait = |state: &mut State| matches!(change, Change::Put { .. }) && state.stops.is_empty();
        let patience = deadline.saturating_duration_since(Instant::now());
        let (mut state, _) = self.0.1.wait_timeout_while(self.state(), patience, must_wait).unwrap();
        state.changes.push(change.to_string());
        let id = state.changes.len().to_string();
        match change {
            _ if state.is_cut_off => return self.save_again(id, change, deadline),
            Change::Stop { reason } => state.stops.push(OverrideInForce {
                id,
                name: "stop".into(),
                owner: self.operator().into(),
                reason,
                output: "limit".into(),
                at_least: None,
                at_most: Some("0".into()),
                on: Vec::new(),
                since_unix_s: Some(1),
                ends_in_s: None,
            }),
            Change::Lift { ids, stops_in_doubt, .. } => {
                state.stops.retain(|it| ids.len() + stops_in_doubt.len() > 0 && !ids.contains(&it.id));
                state.withdrawn.extend(stops_in_doubt.into_keys());
            }
            _ => {}
        }
        self.0.1.notify_all();
        saved()
    }

    fn save_stop(&self, stop: Change, deadline: Instant) -> (Outcome, String) {
        (self.save(stop, deadline), self.state().stops.last().map(|it| it.id.clone()).unwrap_or_default())
    }

    fn save_again(&self, id: String, _: Change, _: Instant) -> Outcome {
        Outcome::Unknown { id, reason: "passed on".into() }
    }

    fn fact(&self, _: &str, _: Instant) -> Option<(Relation, Vec<FactRow>)> {
        None
    }

    fn overrides(&self, _: Instant) -> Option<Overrides> {
        let state = self.state();
        Some(Overrides { overrides: state.stops.clone(), not_current: state.is_cut_off.then(String::new) })
    }
}

#[test]
fn a_master_that_repeats_itself_gives_one_stop_and_can_lift_one_that_it_gave_through_a_twin() {
    let keepers = Stopping::default();
    let command = keepers.commander();
    assert_eq!([0.0, 1.0, 1.0, 0.0, 0.0].map(&command), [Verdict::Saved; 5]);
    assert_eq!(keepers.commander()(1.0), Verdict::Saved);
    assert_eq!([0.0; 2].map(command), [Verdict::Refused, Verdict::Saved], "the first may have been sent before it");
    assert_eq!(keepers.state().changes, [OWN_STOP, "lift stop", OWN_STOP, "lift stop"]);
}

#[test]
fn an_off_spares_the_stop_of_an_operator_who_has_the_same_profile() {
    let keepers = Stopping::default();
    keepers.save(Change::Stop { reason: "a fire".into() }, Instant::now());
    assert_eq!([0.0, 1.0, 0.0].map(keepers.commander()), [Verdict::Refused, Verdict::Saved, Verdict::Saved]);
    assert_eq!(Vec::from_iter(keepers.state().stops.iter().map(|it| it.reason.clone())), ["a fire"]);
}

#[test]
fn a_stop_is_sent_though_a_keeper_that_may_be_behind_lists_it_and_its_repeats_are_one_request() {
    let keepers = Stopping::default();
    let command = keepers.commander();
    assert_eq!(command(1.0), Verdict::Saved);
    keepers.state().is_cut_off = true;
    assert_eq!([1.0; 3].map(command), [Verdict::Unknown; 3]);
    assert_eq!(keepers.state().changes, [OWN_STOP; 2]);
}

#[test]
fn a_stop_overtakes_a_command_that_waits_on_its_connection() {
    let modbus = [&[0, 1, 0, 0, 0, 11, 1][..], &write_ceiling(4.0), &[0, 2, 0, 0, 0, 6, 1, 5, 0, 0, 0xFF, 0]].concat();
    let stop = [0x68, 14, 2, 0, 0, 0, 45, 1, 6, 0, 1, 0, 2, 0, 0, 1];
    let iec104 = [&START[..], &[0x68, 18, 0, 0, 0, 0], &set(1, 4.0, false), &stop].concat();
    for (is_modbus, bytes) in [(true, modbus), (false, iec104)] {
        let (keepers, listener) = (Stopping::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut master = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        master.write_all(&bytes).and_then(|()| master.shutdown(Shutdown::Write)).unwrap();
        let (station, stream) = (&station_with(POINTS, keepers.clone()), listener.accept().unwrap().0);
        let served = match is_modbus {
            true => modbus::serve(station, 1, &Call::new(stream, Instant::now())),
            false => crate::conversation::serve(
                station,
                crate::iec104::Connection::new(station, 1),
                &Call::new(stream, Instant::now()),
            ),
        };
        served.unwrap();
        assert_eq!(keepers.state().changes, [OWN_STOP, "put cap kw=4"]);
    }
}

#[test]
fn an_off_is_confirmed_only_once_a_stop_of_unknown_outcome_can_no_longer_take_effect() {
    let keepers = Stopping::default();
    let command = keepers.commander();
    keepers.state().is_cut_off = true;
    assert_eq!([1.0, 0.0].map(&command), [Verdict::Unknown, Verdict::Refused]);
    keepers.state().is_cut_off = false;
    assert_eq!([0.0; 2].map(&command), [Verdict::Saved; 2]);
    assert_eq!(keepers.state().changes, [OWN_STOP, "lift stop"]);
    assert_eq!(keepers.state().withdrawn, ["1"]);
}

#[test]
fn an_off_does_not_lift_the_stop_that_followed_it_in_the_same_read() {
    let single = |number: u8, is_on| [0x68, 14, 2 * number, 0, 0, 0, 45, 1, 6, 0, 1, 0, 2, 0, 0, is_on];
    let bytes = [&START[..], &[0x68, 18, 0, 0, 0, 0], &set(1, 4.0, false), &single(1, 0), &single(2, 1)].concat();
    for _ in 0..20 {
        let (keepers, listener) = (Stopping::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut master = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        master.write_all(&bytes).and_then(|()| master.shutdown(Shutdown::Write)).unwrap();
        let (station, stream) = (&station_with(POINTS, keepers.clone()), listener.accept().unwrap().0);
        crate::conversation::serve(
            station,
            crate::iec104::Connection::new(station, 1),
            &Call::new(stream, Instant::now()),
        )
        .unwrap();
        assert_eq!(keepers.state().stops.len(), 1);
    }
}

#[test]
fn after_an_off_the_point_says_whether_anyones_stop_is_left() {
    let keepers = Stopping::default();
    let station = station_with(POINTS, keepers.clone());
    let read_after = |values: &[f64]| {
        let point = station.points.by_ioa[&2];
        values.iter().for_each(|&value| _ = station.execute(point, value, just_now()));
        Some(station.image.read(point, Instant::now())).filter(|it| it.is_valid).map(|it| it.number)
    };
    assert_eq!(read_after(&[0.0]), Some(0.0));
    keepers.save(Change::Stop { reason: "a fire".into() }, Instant::now());
    assert_eq!(read_after(&[1.0, 0.0]), Some(1.0));
}

#[test]
fn an_off_that_was_held_up_spares_the_stop_that_a_twin_has_given_in_place_of_its_own() {
    let keepers = Stopping::default();
    let paused = keepers.commander();
    paused(1.0);
    assert_eq!([0.0, 1.0].map(keepers.commander()), [Verdict::Saved; 2]);
    assert_eq!(paused(0.0), Verdict::Refused);
    assert_eq!([1.0, 0.0].map(keepers.commander()), [Verdict::Saved; 2], "one from before its own is no later");
    assert!(keepers.state().stops.is_empty());
}
