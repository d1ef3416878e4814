//! Which rows a gateway follows when the keepers have lost the save that it has.

use poletop_number::Number;
use poletop_plan::schedule::{Booklet, Bundle, Edition, Entry, Row, ScheduleTalk, Timetable};
use poletop_plan::{DeviceName, Revision};
use poletop_protocol::Message;

use crate::host::{GATEWAY, HOSTS, Plan, id, revocation, seal_of};
use crate::leases::limited;
use crate::rig::{Rig, START};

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
        self.hand_over(sealer, planned, save, booklet(envelopes));
    }

    fn hand_over(&mut self, sealer: &str, planned: u64, save: u64, booklet: Booklet) {
        let edition = Edition { generation: Revision(planned).generation(), save, planned: Revision(planned) };
        let (site, gateways, booklets) = (id(HOSTS[0]).home_site(), [id(GATEWAY)].into(), vec![booklet]);
        let bundle = Bundle { site, hosts: Vec::new(), depots: Vec::new(), gateways, booklets };
        let sealed = bundle.seal(edition, seal_of(sealer)).excerpt(0, self.hosts[0].booklet);
        self.say(0, Message::Schedules(ScheduleTalk::Booklet(Box::new(sealed))));
        self.wait(START);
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
    rig.hand_over("keeper", 1, 21, Booklet::of(&entries));
    assert!(rig.follows(&[("i", 2.0)]));
}
