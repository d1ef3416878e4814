//! Wired gateways, radios and slow meters, seen by a gateway that only sends datagrams and notes what it hears.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use poletop_gateway::Action;
use poletop_language::Number;
use poletop_plan::{DeviceName, NodeId};
use poletop_plant::{Outage, Plant, Rival};
use poletop_protocol::link::{Datagram, Route};
use poletop_record::{FaultKind, PlantRecord, Time};
use poletop_scenario::{Conditions, ConditionsChange, NetworkChange, PlantEvent, Scenario, Spells};

use crate::rig::{Rig, at, event, scenario, tiny};

const HEAD: usize = 0;
const POLE: usize = 1;
/// The gateway of `b1`, which belongs to the pole.
const GATEWAY: usize = 1;
const EVERY: Duration = Duration::from_millis(100);

/// Sends the time to both controllers, in 72 bytes, ten times a second. With headers that is 100 bytes.
struct Caller {
    next: Time,
    actions: Vec<Action>,
    heard: Sender<Time>,
}

impl Rival for Caller {
    fn handle_sample(&mut self, _: &DeviceName, _: &str, _: &[Number]) {}

    fn handle_datagram(&mut self, now: Time, _: &[u8]) {
        self.heard.send(now).unwrap();
    }

    fn advance(&mut self, now: Time) -> Time {
        if now >= self.next {
            self.next = self.next + EVERY;
            let to = |name| Datagram { to: Route::Contact(NodeId::of(name)), bytes: now.0.to_le_bytes().repeat(9) };
            self.actions.extend(["head", "pole"].map(to).map(Action::Datagram));
        }
        self.next
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop()
    }
}

struct Calls {
    plant: Plant,
    heard: Receiver<Time>,
    /// By controller: when each datagram was sent, and when it came.
    arrived: [Vec<(Time, Time)>; 2],
}

impl Calls {
    /// The first call is at 1 s.
    fn new(scenario: &Scenario) -> Calls {
        let (mut plant, (sender, heard)) = (Plant::new(scenario).unwrap(), channel());
        let caller = |next| Box::new(Caller { next, actions: Vec::new(), heard: sender.clone() }) as _;
        plant.start_rivals(vec![caller(Time::NEVER), caller(at(1.0))]);
        plant.begin(Time(0));
        Calls { plant, heard, arrived: Default::default() }
    }

    fn run_to(&mut self, seconds: f64) {
        while self.plant.next_time() <= at(seconds) {
            let now = self.plant.next_time();
            self.plant.advance(now);
            while let Some((_, row, bytes)) = self.plant.poll_datagram() {
                self.arrived[row].push((Time(u64::from_le_bytes(bytes[..8].try_into().unwrap())), now));
            }
        }
    }

    fn sent(&self, row: usize) -> Vec<Time> {
        self.arrived[row].iter().map(|(sent, _)| *sent).collect()
    }
}

fn delayed(delay_ms: f64) -> Conditions {
    Conditions { delay_ms, ..Conditions::default() }
}

fn wired() -> Scenario {
    let mut scenario = Scenario { links: delayed(20.0), device_links: delayed(1.0), ..tiny("curtail", 0.5) };
    scenario.gateways.is_wired = true;
    scenario
}

fn spells(every_s: u64, shortest_ms: u64, longest_ms: u64) -> Option<Spells> {
    let [every, shortest, longest] = [1_000 * every_s, shortest_ms, longest_ms].map(Duration::from_millis);
    Some(Spells { every, shortest, longest })
}

/// From each fault of this kind to the gateway's next.
fn spells_of(record: &PlantRecord, gateway: &str, kind: FaultKind) -> Vec<(Time, Time)> {
    let its = Vec::from_iter(record.faults.iter().filter(|fault| fault.controller == gateway));
    its.windows(2).filter(|pair| pair[0].kind == kind).map(|pair| (pair[0].at, pair[1].at)).collect()
}

#[test]
fn a_wired_gateway_reaches_other_controllers_over_its_poles_link_and_at_its_cost() {
    let mut calls = Calls::new(&wired());
    calls.run_to(1.05);
    assert_eq!(calls.arrived, [[(at(1.0), at(1.021))], [(at(1.0), at(1.001))]]);
    [HEAD, POLE].into_iter().for_each(|row| calls.plant.handle_datagram(at(1.05), GATEWAY, row, vec![0; 22]));
    calls.run_to(1.09);
    assert_eq!(Vec::from_iter(calls.heard.try_iter()), [at(1.051), at(1.071)]);
    let forwarded = calls.plant.finish(at(1.09)).field.forwarded;
    assert_eq!((forwarded["pole"].bytes_out, forwarded["pole"].bytes_in), (100, 50));
    assert_eq!((forwarded["head"].bytes_out, forwarded["head"].bytes_in), (50, 100));
}

#[test]
fn a_wired_gateway_reaches_no_other_controller_while_its_pole_is_down_or_cut_off() {
    let mut calls = Calls::new(&wired());
    calls.run_to(1.05);
    calls.plant.handle_outage(at(1.05), Outage::Stopped(POLE, true));
    calls.plant.handle_datagram(at(1.05), GATEWAY, HEAD, vec![0]);
    calls.run_to(1.25);
    calls.plant.handle_outage(at(1.25), Outage::Stopped(POLE, false));
    calls.run_to(1.35);
    let cut = NetworkChange::Partition { event: 0, controllers: vec![POLE], lost: poletop_scenario::Lost::All };
    calls.plant.handle_network(at(1.35), &cut);
    calls.run_to(1.55);
    assert_eq!(calls.sent(HEAD), [at(1.0), at(1.3)]);
    assert_eq!(calls.sent(POLE).last(), Some(&at(1.5)));
    assert_eq!(calls.heard.try_iter().count(), 0);
    let out = &calls.plant.finish(at(9.0)).field.out_of_service["bus/b1"];
    assert_eq!(Vec::from_iter(out.iter()), [(at(1.05), at(3.25))]);
}

#[test]
fn the_links_of_one_radio_lose_the_same_packets() {
    let heard = |has_one_radio| {
        let mut scenario = tiny("curtail", 0.5);
        (scenario.device_links.loss, scenario.gateways.has_one_radio) = (0.3, has_one_radio);
        let mut calls = Calls::new(&scenario);
        calls.run_to(100.95);
        assert!((650..750).contains(&calls.sent(HEAD).len()));
        (calls.sent(HEAD), calls.sent(POLE))
    };
    let (together, apart) = (heard(true), heard(false));
    assert!(together.0 == together.1 && apart.0 != apart.1);
}

#[test]
fn a_dark_gateway_loses_everything_and_a_stalled_one_holds_it_back() {
    for kind in [FaultKind::Dark, FaultKind::Stall] {
        let mut scenario = Scenario { device_links: delayed(10.0), ..tiny("curtail", 0.5) };
        let gateways = &mut scenario.gateways;
        *(if kind == FaultKind::Dark { &mut gateways.dark } else { &mut gateways.stalls }) = spells(4, 300, 1_000);
        gateways.until = Some(Duration::from_secs(30));
        let mut calls = Calls::new(&scenario);
        let times = || (10..400).map(|tenth| at(f64::from(tenth) / 10.0));
        for now in times() {
            calls.run_to(now.seconds());
            calls.plant.handle_datagram(now, GATEWAY, HEAD, vec![0]);
        }
        calls.run_to(39.95);
        let spells = spells_of(&calls.plant.finish(at(39.95)), "bus/b1", kind);
        assert!(spells.len() >= 3 && spells.iter().all(|(_, end)| *end <= at(30.0)), "{spells:?}");
        let passes = |time: Time| match spells.iter().find(|(from, to)| (*from..*to).contains(&time)) {
            Some((_, end)) => (kind == FaultKind::Stall).then_some(*end),
            None => Some(time),
        };
        let link = Duration::from_millis(10);
        assert_eq!(calls.arrived[HEAD], Vec::from_iter(times().filter_map(|sent| Some((sent, passes(sent)? + link)))));
        assert!(calls.heard.try_iter().eq(times().filter_map(|sent| passes(sent + link))));
    }
}

#[test]
fn as_many_gateways_are_dark_at_second_0_as_later_whatever_the_shards() {
    let grid = poletop_lakeshore::generate(poletop_lakeshore::Size::of(100), 1).unwrap();
    let mut scenario = scenario("curtail", grid, 0.0);
    scenario.gateways.dark = spells(20, 1_000, 3_000);
    let dark = |count| {
        let mut record = PlantRecord::default();
        for mut plant in Plant::divided(&scenario, count).unwrap() {
            plant.begin(Time(0));
            record.merge(plant.finish(at(4.0)));
        }
        record.faults.sort();
        record
    };
    let record = dark(1);
    assert_eq!(record.faults, dark(3).faults);
    for now in [at(0.0), at(4.0)] {
        let count = |kind| record.faults.iter().filter(|fault| fault.kind == kind && fault.at <= now).count();
        let share = (count(FaultKind::Dark) - count(FaultKind::Light)) as f64 / record.field.gateways.len() as f64;
        assert!((0.07..0.13).contains(&share), "{share} at {now}");
    }
}

#[test]
fn weak_gateways_have_other_links_and_a_surge_adds_to_either_kind() {
    for (share, delay_s) in [(0.0, 0.05), (1.0, 0.1)] {
        let mut scenario = Scenario { device_links: delayed(50.0), ..tiny("curtail", 0.5) };
        scenario.gateways.weak = Some((share, ConditionsChange { delay_ms: Some(100.0), ..Default::default() }));
        let fault =
            poletop_scenario::Fault::Links(ConditionsChange { extra_delay_ms: Some(200.0), ..Default::default() });
        scenario.events =
            vec![event(1.05, PlantEvent::Field { buses: vec![], controllers: vec![], fault, lasting: None })];
        let mut calls = Calls::new(&scenario);
        calls.run_to(2.0);
        assert_eq!(calls.arrived[HEAD][..2], [(at(1.0), at(1.0 + delay_s)), (at(1.1), at(1.3 + delay_s))]);
    }
}

#[test]
fn a_gateways_bytes_are_counted_until_the_closing_freeze_and_the_lost_ones_too() {
    let mut scenario = Scenario { length: Duration::from_secs(9), ..tiny("curtail", 0.5) };
    scenario.device_links.loss = 1.0;
    scenario.events = vec![event(1.95, PlantEvent::Freeze { lasting: None })];
    // Ten calls to each of two controllers.
    assert_eq!(Calls::new(&scenario).plant.finish(at(9.0)).field.gateways["bus/b1"], 2_000.0 / 1.95);
}

#[test]
fn a_slow_meter_is_read_once_a_second_and_is_not_silent_in_between() {
    let mut scenario = Scenario { events: vec![crate::episodes::over(2.0, 3.0)], ..tiny("curtail", 0.5) };
    scenario.devices.measure_every = Duration::from_secs(1);
    let record = Rig::new(&scenario).finish(8.999);
    for series in record.readings.values().flat_map(|input| input.devices.values()) {
        let times = Vec::from_iter(series.iter().map(|sample| sample.at));
        assert!(times.len() == 9 && times.windows(2).all(|pair| pair[1] - pair[0] == Duration::from_secs(1)));
    }
    assert_eq!((record.episodes[0].inverters, record.episodes[0].left_out), (2, 0));
}
