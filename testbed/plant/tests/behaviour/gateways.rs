//! The plant's real gateways, under one real controller: what the record says of their writes and their faults.

use std::net::{Ipv4Addr, SocketAddr};

use poletop_compiler::{Options, compile};
use poletop_controller::{Action, Controller, Instant, Stored};
use poletop_plan::directive::FromTheField;
use poletop_plan::permit::{ForGateways, Handover, SealedPermits, grant_as_planned};
use poletop_plan::{Contact, NodeId, Revision, Signatures, Slice};
use poletop_plant::{Outage, Plant};
use poletop_protocol::link::{Datagram, Route, Unsecured};
use poletop_record::{FaultKind, PlantRecord, Source, Time, Write};
use poletop_scenario::{Disk, Fault, PlantEvent, Scenario};

use crate::rig::{at, event, files, lasting, reading, tiny};

const PROGRAM: &str = "table bus(id; controller) at controller. table inverter(id; bus) at bus.
    input power(inverter; kw: number) at inverter.
    output limit(inverter; kw: number) at inverter. failsafe limit(I, 1.5) if inverter(I, _).
    limit(I, 9) if power(I, _).";

struct AnySeal;

impl Signatures for AnySeal {
    fn sealed_by(&self, _: &[u8], _: &[u8]) -> Option<NodeId> {
        Some(NodeId::of("head"))
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        false
    }
}

/// The controller `head` hosts everything, and the plant takes it to be the one in `row`.
struct Field {
    plant: Plant,
    controller: Controller,
    slices: Vec<Slice>,
    row: usize,
    now: Time,
}

impl Field {
    fn new(events: &[(f64, Fault, f64)]) -> Field {
        let mut scenario: Scenario = tiny("curtail", 1.0);
        scenario.program.text = PROGRAM.into();
        let buses = "id,feeder,controller,load_kw,load_kvar\nb0,f,head,0,0\nb1,f,head,0,0\n";
        let controllers = "id,substation,kind\nhead,north,substation\nfar,south,substation\n";
        scenario.grid.sheets.extend(files(&[("bus", buses), ("controller", controllers)]).sheets);
        for &(start, fault, seconds) in events {
            let (buses, controllers) = (vec!["b1".to_owned()], Vec::new());
            scenario
                .events
                .push(event(start, PlantEvent::Field { buses, controllers, fault, lasting: lasting(seconds) }));
        }
        let (id, program) = (NodeId::of("head"), poletop_language::check("", PROGRAM).unwrap());
        let options = Options { revision: Revision(1), keepers: vec!["head".into()], ..Options::default() };
        let plan = compile(&program, &scenario.grid, &options).unwrap();
        let stored = Stored { slices: vec![plan.slices[0].seal(|_| Vec::new())], ..Default::default() };
        let (contacts, keepers, trace) = Default::default();
        let (check_seal, security) = (Box::new(AnySeal), Box::new(Unsecured { me: id, is_gateway: false }));
        let config = poletop_controller::Config {
            id,
            boot: 1,
            contacts,
            keepers,
            trace,
            check_seal,
            security,
            memory: poletop_plan::Memory::UNLIMITED,
        };

        let mut plant = Plant::new(&scenario).unwrap();
        plant.start_gateways(Box::new(|info, boot| poletop_gateway::Config {
            name: info.name.clone(),
            boot,
            memory: poletop_plan::Memory::UNLIMITED,
            sign: Box::new(|_| Vec::new()),
            contacts: vec![Contact { name: "head".into(), address: "".into() }],
            trace: false,
            signatures: Box::new(AnySeal),
            security: Box::new(Unsecured { me: NodeId::of(&info.name), is_gateway: true }),
        }));
        plant.begin(Time(0));
        Field {
            plant,
            controller: Controller::new(Instant(0), config, stored),
            slices: plan.slices,
            row: 0,
            now: Time(0),
        }
    }

    /// The controller knows a gateway by a port, which is its place in the plant.
    fn run_to(&mut self, seconds: f64) {
        while self.now < at(seconds) {
            self.now.0 += 1_000;
            let now = Instant(self.now.0 as i64);
            self.plant.advance(self.now);
            while let Some((gateway, _, bytes)) = self.plant.poll_datagram() {
                self.controller.handle_datagram(now, SocketAddr::from((Ipv4Addr::LOCALHOST, gateway as u16)), &bytes);
            }
            self.controller.advance(now);
            while let Some(action) = self.controller.poll_action() {
                match action {
                    Action::Datagram(Datagram { to: Route::Origin(origin), bytes }) => {
                        self.plant.handle_datagram(self.now, origin.port().into(), self.row, bytes);
                    }
                    Action::PermitRequests { relay, requests } => {
                        let sealed =
                            SealedPermits::new(grant_as_planned(&self.slices, self.now.0, &requests), |_| vec![]);
                        self.controller.send_to_gateways(now, ForGateways::Permits { relay, sealed });
                    }
                    Action::FromTheField(FromTheField::Question(number)) => {
                        self.controller
                            .send_to_gateways(now, ForGateways::Led(number, Handover::Done { has_a_plan: false }));
                    }
                    _ => {}
                }
            }
        }
    }

    fn finish(mut self, seconds: f64) -> PlantRecord {
        self.run_to(seconds);
        self.plant.finish(self.now)
    }
}

/// Requires that `i1` had one computed setpoint until an outage at second 4, lapsed when that lease ended, and had the
/// setpoint again, as a new version, after the outage ended at second 8.
#[track_caller]
fn assert_lapsed_and_came_back(record: &PlantRecord) {
    let writes = record.writes["limit"]["i1"].iter().filter(|write| write.source != Source::Failsafe);
    let [first, lapse, again] = Vec::from_iter(writes.copied())[..] else { panic!("{:?}", record.writes) };
    assert_eq!([first, again].map(|write| (write.source, write.value.to_f64())), [(Source::Rule, 9.0); 2]);
    assert!(first.controller == NodeId::of("head") && first.expires > first.at + lasting(2.0).unwrap());
    assert!((at(4.0)..=at(6.0)).contains(&first.expires));
    assert_eq!(lapse, Write { at: first.expires, source: Source::Lapse, value: lapse.value, ..first });
    assert_eq!((lapse.value.to_f64(), reading(record, "power", "i1", 7.9)[1]), (1.5, 1.5));
    assert!(again.at > at(8.0) && again.version > first.version && again.expires > at(12.0));
    // Second 0 is the very start, when nothing is controlled yet.
    let in_failsafe = 2.0 * ((first.at - Time(0)) + (again.at - lapse.at)).as_secs_f64();
    assert!((record.totals.failsafe_inverter_s - in_failsafe).abs() < 0.01, "{:?}", record.totals);
}

#[test]
fn the_record_has_writes_and_lapses_and_how_far_each_lease_ran() {
    let mut field = Field::new(&[]);
    field.run_to(4.0);
    assert!(field.plant.all_controlled());
    field.plant.handle_outage(field.now, Outage::DevicesCut(0, true));
    field.run_to(4.1);
    let heard = field.controller.counters().gateway_frames_in;
    field.run_to(8.0);
    assert_eq!(field.controller.counters().gateway_frames_in, heard, "a cut holds in both directions");
    field.plant.handle_outage(field.now, Outage::DevicesCut(0, false));
    assert_lapsed_and_came_back(&field.finish(12.0));
}

#[test]
fn equipment_falls_back_on_time_whatever_befalls_its_gateway() {
    let kills = [Disk::Keep, Disk::Old, Disk::Empty].map(|disk| (Fault::Kill { disk }, FaultKind::Kill));
    let cut = Fault::Partition { one_way: false, devices: false };
    for (fault, kind) in kills.into_iter().chain([(Fault::Pause, FaultKind::Pause), (cut, FaultKind::Partition)]) {
        let record = Field::new(&[(4.0, fault, 4.0)]).finish(12.0);
        assert_lapsed_and_came_back(&record);
        assert_eq!((record.faults.len(), record.faults[0].kind, &*record.faults[0].controller), (2, kind, "bus/b1"));
    }
}

#[test]
fn a_controller_of_another_area_reaches_no_gateway() {
    let record = Field { row: 1, ..Field::new(&[]) }.finish(5.0);
    assert!(record.writes.is_empty());
}
