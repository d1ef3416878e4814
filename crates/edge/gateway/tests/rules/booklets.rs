//! Which rows a gateway follows, and from when.

use poletop_gateway::Source;
use poletop_number::Number;
use poletop_plan::schedule::{Booklet, Bundle, Edition, Entry, Row, ScheduleTalk, SealedBundle, Timetable};
use poletop_plan::{DeviceName, Input, Revision};
use poletop_protocol::Message;
use poletop_protocol::timing::TICK;

use crate::host::{GATEWAY, HOSTS, Plan, id, input, leased, revocation, seal_of};
use crate::leases::limited;
use crate::overrides::at_most;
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

fn bundle(sealer: &str, planned: u64, save: u64, booklet: Booklet) -> SealedBundle {
    let edition = Edition { generation: Revision(planned).generation(), save, planned: Revision(planned) };
    let (site, gateways, booklets) = (id(HOSTS[0]).home_site(), [id(GATEWAY)].into(), vec![booklet]);
    Bundle { site, hosts: Vec::new(), depots: Vec::new(), gateways, booklets }.seal(edition, seal_of(sealer))
}

fn scheduled(revision: u64) -> Plan {
    let inputs = vec![Input { is_scheduled: true, ..input("envelope", &["kw"]) }];
    Plan { inputs, ..Plan::new(revision, [leased("limit", 1.5)]) }
}

impl Rig {
    fn hand(&mut self, sealer: &str, planned: u64, save: u64, envelopes: Envelopes) {
        self.hand_over(sealer, planned, save, booklet(envelopes));
        self.wait(START);
    }

    /// With a manifest that names it, and the plan in force.
    fn hand_over(&mut self, sealer: &str, planned: u64, save: u64, booklet: Booklet) {
        let sealed = bundle(sealer, planned, save, booklet);
        self.save(|manifest| manifest.bundle = Some(sealed.mark()));
        self.send_rows(&sealed);
    }

    fn send_rows(&mut self, sealed: &SealedBundle) {
        let booklet = sealed.excerpt(0, self.hosts[0].booklet);
        self.say(0, Message::Schedules(ScheduleTalk::Booklet(Box::new(booklet))));
    }

    fn follows(&self, envelopes: Envelopes) -> bool {
        self.hosts[0].booklet == booklet(envelopes).digest(id(GATEWAY))
    }
}

#[test]
fn a_request_for_a_booklet_is_repeated_until_that_comes() {
    let (mut rig, sealed) = (limited(), bundle("keeper", 1, 20, booklet(&[("i", 2.0)])));
    let is_asked_again = |rig: &mut Rig| {
        rig.hosts[0].wants_a_booklet = false;
        rig.wait(TICK * 2);
        rig.hosts[0].wants_a_booklet
    };
    rig.say(0, Message::Schedules(ScheduleTalk::Offer(sealed.edition)));
    assert!(is_asked_again(&mut rig));
    rig.send_rows(&sealed);
    assert!(!is_asked_again(&mut rig));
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
    rig.wait(START);
    assert!(rig.follows(&[("i", 2.0)]));
}

#[test]
fn a_host_with_rows_that_no_manifest_names_does_not_keep_anothers_out() {
    let mut rig = Rig::new(scheduled(1));
    let [old, new] = [10, 20].map(|save| bundle("keeper", 1, save, booklet(&[("i", save as f64)])));
    rig.save(|manifest| manifest.bundle = Some(new.mark()));
    let is_wanted = |rig: &mut Rig, host: usize, sealed: &SealedBundle| {
        rig.say(host, Message::Schedules(ScheduleTalk::Offer(sealed.mark().edition)));
        rig.hosts[host].wants_a_booklet
    };
    assert!(is_wanted(&mut rig, 0, &old));
    rig.send_rows(&old);
    assert_eq!([is_wanted(&mut rig, 0, &old), is_wanted(&mut rig, 1, &new)], [false, true]);
}

#[test]
fn a_stream_of_saves_holds_back_neither_a_return_nor_a_lift() {
    for is_a_lift in [false, true] {
        let mut rig = Rig::new(scheduled(1));
        rig.answer(0, [set(5.0)]);
        if is_a_lift {
            rig.impose(at_most(0.0));
        } else {
            rig.wait(2 * START);
        }
        let values = Vec::from_iter((1..10).map(|save| {
            rig.hand_over("keeper", 1, save, booklet(&[("i", save as f64)]));
            if save == 1 {
                rig.lift(1);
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
    let saved =
        [(2, 5.0), (3, 6.0)].map(|(planned, kw)| bundle("keeper", planned, 19 + planned, booklet(&[("i", kw)])));
    saved.iter().for_each(|sealed| rig.send_rows(sealed));
    (rig.keepers.saves.bundle, rig.keepers.saves.number) = (Some(saved[0].mark()), 9);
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

#[test]
fn a_plan_that_comes_ahead_of_earlier_rows_lowers_at_once_and_raises_only_when_they_have_come() {
    let mut rig = Rig::new(scheduled(1));
    rig.hand("keeper", 1, 20, &[("i", 9.0)]);
    let compute = |rig: &mut Rig, kw| {
        rig.wait(TICK);
        rig.answer(0, [set(kw)]);
        rig.last().value.to_f64()
    };
    assert_eq!((0..10).map(|_| compute(&mut rig, 4.0)).last(), Some(4.0));
    let lower = bundle("keeper", 1, 21, booklet(&[("i", 5.0)]));
    rig.save(|manifest| manifest.bundle = Some(lower.mark()));
    rig.deploy(scheduled(2));
    assert_eq!([3.0, 9.0].map(|kw| compute(&mut rig, kw)), [3.0, 3.0]);
    rig.wait(TICK);
    rig.send_rows(&lower);
    rig.answer(0, Answer { age: TICK / 2, ..[set(9.0)].into() });
    assert!(rig.written().iter().all(|&(kw, _)| kw < 9.0), "those answers rest on the old rows");
    assert_eq!(compute(&mut rig, 5.0), 5.0);
}

#[test]
fn no_restart_writes_the_looser_failsafe_of_a_plan_that_has_come_ahead_of_earlier_rows() {
    let mut rig = Rig::new(Plan::new(1, [leased("limit", 0.0)]));
    for _ in 0..10 {
        rig.wait(TICK);
        rig.answer(0, [set(0.0)]);
    }
    let rows = bundle("keeper", 1, 21, booklet(&[("i", 0.0)]));
    rig.save(|manifest| manifest.bundle = Some(rows.mark()));
    rig.deploy(scheduled(2));
    for _ in 0..2 {
        rig.wait(START);
        rig.restart(rig.disk.clone());
        rig.wait(4 * START);
        assert_eq!(rig.written().into_iter().map(|(kw, _)| kw).reduce(f64::max), Some(0.0));
    }
    rig.send_rows(&rows);
    rig.wait(2 * START);
    assert_eq!((rig.last().value.to_f64(), rig.last().revision), (1.5, Revision(2)), "these rows bound nothing");
}

#[test]
fn an_early_plan_gives_no_command_that_may_rest_on_the_rows_that_it_has_overtaken() {
    use poletop_plan::{OutputKind, Repeats};
    let held = |revision| Plan {
        inputs: scheduled(revision).inputs,
        ..Plan::new(revision, [crate::host::output("open", OutputKind::Hold(Repeats::IfNotShown))])
    };
    let mut rig = Rig::new(held(1));
    rig.hand("keeper", 1, 20, &[("i", 9.0)]);
    let command = |rig: &mut Rig, open| {
        for _ in 0..5 {
            rig.wait(TICK);
            rig.answer(0, Answer { shares_rows: true, ..[set(open)].into() });
        }
        rig.last().value.to_f64()
    };
    assert_eq!([1.0; 2].map(|open| command(&mut rig, open))[1], 1.0);
    let later = bundle("keeper", 1, 21, booklet(&[("i", 5.0)]));
    rig.save(|manifest| manifest.bundle = Some(later.mark()));
    rig.deploy(held(2));
    assert_eq!(command(&mut rig, 0.0), 1.0);
    rig.send_rows(&later);
    assert_eq!(command(&mut rig, 0.0), 0.0);
}

#[test]
fn rows_that_no_manifest_names_are_followed_only_if_the_leader_has_none_that_does() {
    use poletop_plan::manifest::{Summary, Version};
    use poletop_protocol::directives::catching_up::{CatchingUp, Rows};
    fn reply<const NUMBER: u64>(question: u64) -> Option<CatchingUp> {
        let summary = Summary { version: Version { revision: Revision(1), number: NUMBER }, parts: 0 };
        Some(CatchingUp::Reply(question, Some(vec![(id(HOSTS[0]).home_site(), summary)]), Rows::Settled, Vec::new()))
    }
    for (reply, is_lost) in [(reply::<1> as fn(_) -> _, true), (reply::<2>, false), (|_| None, false)] {
        let mut rig = Rig::new(scheduled(1));
        rig.hosts.iter_mut().for_each(|host| host.reply_to_a_question = reply);
        rig.save(|manifest| manifest.bundle = Some(bundle("keeper", 1, 20, booklet(&[("i", 9.0)])).mark()));
        rig.send_rows(&bundle("keeper", 1, 21, booklet(&[("i", 2.0)])));
        rig.wait(3 * START);
        assert_eq!(rig.follows(&[("i", 2.0)]), is_lost);
    }
}
