//! Which rows a gateway follows, and from when.

use poletop_gateway::Source;
use poletop_number::Number;
use poletop_plan::schedule::{Booklet, Bundle, Edition, Entry, Row, ScheduleTalk, Timetable};
use poletop_plan::{DeviceName, Input, Revision};
use poletop_protocol::Message;
use poletop_protocol::timing::TICK;

use crate::host::{GATEWAY, HOSTS, Plan, id, input, leased, revocation, seal_of};
use crate::leases::limited;
use crate::overrides::{at_most, lift};
use crate::rig::{Answer, Rig, START, ms, set};

/// Each inverter with its kW.
type Envelopes<'a> = &'a [(&'a str, f64)];

fn booklet(envelopes: Envelopes) -> Booklet {
    let entry = |&(id, kw): &(&str, f64)| {
        let row = Row { from: 0, until: 1, columns: ["kw".into()].into(), values: [Number::from_f64(kw)][..].into() };
        let timetables = vec![("envelope".into(), Timetable::of(&[row]).unwrap())];
        Entry { device: DeviceName { table: "inverter".into(), id: id.into() }, timetables }
    };
    Booklet::of(&Vec::from_iter(envelopes.iter().map(entry)))
}

impl Rig {
    fn hand(&mut self, sealer: &str, planned: u64, save: u64, envelopes: Envelopes) {
        self.hand_over(sealer, planned, save, 0, booklet(envelopes));
        self.wait(START);
    }

    fn hand_over(&mut self, sealer: &str, planned: u64, save: u64, after: u64, booklet: Booklet) {
        let edition = Edition { generation: Revision(planned).generation(), save, planned: Revision(planned) };
        let (site, gateways, booklets) = (id(HOSTS[0]).home_site(), [id(GATEWAY)].into(), vec![booklet]);
        let bundle = Bundle { site, hosts: Vec::new(), depots: Vec::new(), gateways, booklets };
        let sealed = bundle.seal(edition, Revision(after), seal_of(sealer)).excerpt(0, self.hosts[0].booklet);
        self.say(0, Message::Schedules(ScheduleTalk::Booklet(Box::new(sealed))));
    }

    fn follows(&self, envelopes: Envelopes) -> bool {
        self.hosts[0].booklet == booklet(envelopes).digest(id(GATEWAY))
    }
}

#[test]
fn a_device_that_comes_after_a_restore_gets_the_keepers_rows_and_the_others_keep_the_lost_save() {
    let mut rig = limited();
    rig.hand("keeper", 1, 20, &[("i", 2.0), ("leaving", 2.0)]);
    for (save, kw) in [(10, 5.0), (11, 4.0)] {
        rig.hand("keeper", 1_000_001, save, &[("i", 9.0), ("moved", kw)]);
        assert!(rig.follows(&[("i", 2.0), ("moved", kw)]));
    }
    rig.hand("keeper", 1_000_001, 30, &[("i", 9.0), ("moved", 4.0)]);
    assert!(rig.follows(&[("i", 9.0), ("moved", 4.0)]));
}

#[test]
fn a_revocation_ends_a_later_save_only_if_it_is_of_that_saves_sealer() {
    for (revoked, kw) in [("bus/spare", 2.0), ("keeper-stolen", 9.0)] {
        let (mut rig, revision) = (limited(), Revision::first_of(1).0);
        rig.hand("keeper-stolen", 1, u64::MAX, &[("i", 2.0)]);
        rig.hand("keeper", 2, 10, &[("i", 9.0)]);
        rig.restart(rig.disk.clone());
        rig.wait(START);
        rig.deploy(Plan { revision, revocations: vec![revocation(revoked)], ..rig.hosts[0].plan.clone() });
        rig.hand("keeper", revision, 10, &[("i", 9.0)]);
        assert!(rig.follows(&[("i", kw)]), "{revoked}");
    }
}

#[test]
fn a_malformed_timetable_is_not_taken_for_an_empty_one() {
    let mut rig = limited();
    rig.hand("keeper", 1, 20, &[("i", 2.0)]);
    let mut entries = booklet(&[("i", 9.0)]).entries();
    entries[0].timetables[0].1 = postcard::from_bytes(&[3, 0, 2, 1]).unwrap();
    rig.hand_over("keeper", 1, 21, 0, Booklet::of(&entries));
    rig.wait(START);
    assert!(rig.follows(&[("i", 2.0)]));
}

#[test]
fn a_stream_of_saves_holds_back_neither_a_return_nor_a_lift() {
    for is_a_lift in [false, true] {
        let inputs = vec![Input { is_scheduled: true, ..input("envelope", &["kw"]) }];
        let mut rig = Rig::new(Plan { inputs, ..Plan::new(1, [leased("limit", 1.5)]) });
        rig.answer(0, [set(5.0)]);
        if is_a_lift {
            rig.give(at_most(0.0));
        } else {
            rig.wait(2 * START);
        }
        let values = Vec::from_iter((1..10).map(|save| {
            rig.hand_over("keeper", 1, save, 0, booklet(&[("i", save as f64)]));
            if save == 1 {
                rig.give(lift(1));
            }
            rig.answer(0, Answer { age: ms(900), ..[set(5.0)].into() });
            rig.wait(ms(400));
            rig.last().value.to_f64()
        }));
        assert!(values[2] < 5.0, "those readings are from before the first save: {values:?}");
        assert_eq!(values[8], 5.0, "{values:?}");
    }
}

#[test]
fn rows_wait_for_a_change_that_was_saved_before_them_and_the_plan_that_it_replaces_raises_nothing() {
    let mut rig = limited();
    rig.hand("keeper", 1, 20, &[("i", 0.0)]);
    for _ in 0..10 {
        rig.answer(0, [set(0.0)]);
        rig.wait(TICK);
    }
    rig.written();
    rig.hand_over("keeper", 2, 21, 2, booklet(&[("i", 5.0)]));
    rig.hand_over("keeper", 3, 22, 3, booklet(&[("i", 6.0)]));
    rig.wait(TICK);
    assert!(rig.follows(&[("i", 0.0)]));
    rig.deploy(Plan::new(2, [leased("limit", 0.0)]));
    rig.wait(TICK);
    assert!(rig.follows(&[("i", 5.0)]));
    rig.answer(0, Answer { revision: Some(1), ..[set(5.0)].into() });
    assert_eq!(rig.written(), []);
    rig.wait(TICK);
    rig.answer(0, [set(3.0)]);
    assert_eq!(rig.written(), [(3.0, Source::Rule)]);
}
