//! Overrides bound all that is written, through restarts and deploys, until a manifest ends them.

use std::sync::Arc;

use poletop_gateway::Saved;
use poletop_gateway::Source::{Failsafe, Lapse, Rule};
use poletop_number::Number;
use poletop_plan::directive::{Confirmation, Directive, DirectiveId, Headcount, Roll, Subject};
use poletop_plan::evidence::Evidence;
use poletop_plan::manifest::{Era, Manifest, Named, Position, Summary, Version};
use poletop_plan::overrides::{Allowed, Cover, Override, Piece, Reach, Stop};
use poletop_plan::{Command, OutputKind, Revision, Take};
use poletop_protocol::Message;
use poletop_protocol::directives::catching_up::{CatchingUp, Rows};
use poletop_protocol::directives::{DirectiveTalk, Given, HeadcountTalk};
use poletop_protocol::history::{Cursor, Pace, Period};
use poletop_protocol::message::encode;
use poletop_protocol::report::{Query, Report};

use crate::assignments::after_revoking;
use crate::dropped::dropping;
use crate::host::{GATEWAY, HOSTS, Plan, SURE, id, leased, output, retiring_the_first_key_of, seal_of};
use crate::leases::{limited, long_limited_to};
use crate::rig::{Answer, LEASE, Rig, START, ms, set};

fn piece(subject: u64, (at_least, at_most): (Option<f64>, Option<f64>), device: &str) -> Directive {
    let allowed = Allowed { at_least: at_least.map(Number::from_f64), at_most: at_most.map(Number::from_f64) };
    let [name, owner, reason, output] = ["wo-12", "ann", "a crew is at work", "limit"].map(String::from);
    let of = Arc::new(Override { name, owner, reason, output, allowed, until_unix_s: None });
    let cover =
        Cover { row: "feeder/f".into(), gateway: id(GATEWAY), table: "inverter".into(), ids: vec![device.into()] };
    let piece = Arc::new(Piece { of, reach: Reach::Devices(vec![cover]) });
    Directive { subject: Subject(subject), generation: 0, saved: Some(entry(subject)), piece }
}

/// Overrides are saved in the order of their subjects.
fn entry(index: u64) -> Position {
    Position { era: Era(1), term: 2, index }
}

pub fn at_most(value: f64) -> Directive {
    piece(1, (None, Some(value)), "i")
}

impl Rig {
    /// The keepers save a change, and the hosts have its manifest.
    pub fn save(&mut self, change: impl FnOnce(&mut Manifest)) {
        change(&mut self.keepers.saves);
        self.keepers.saves.number += 1;
        self.hosts.iter_mut().for_each(|host| host.plan.saves = self.keepers.saves.clone());
        self.give_manifest(self.hosts[0].plan.clone());
    }

    fn give_manifest(&mut self, plan: Plan) {
        self.say(0, Message::Directives(DirectiveTalk::Give(Given::Manifest(plan.manifest()))));
    }

    pub fn name(&mut self, piece: &Directive) {
        self.save(|manifest| {
            piece.saved.into_iter().for_each(|save| manifest.coverage.add(save));
            manifest.overrides.push(Named { piece: piece.name(), gateways: Vec::new() });
            manifest.overrides.sort_by_key(|named| named.piece);
        });
    }

    pub fn impose(&mut self, piece: Directive) {
        self.give(piece.clone());
        self.name(&piece);
    }

    pub fn lift(&mut self, subject: u64) {
        self.save(|manifest| manifest.overrides.retain(|named| named.piece.subject != Subject(subject)));
    }

    /// With no manifest.
    fn give(&mut self, piece: Directive) {
        self.give_as("keeper", piece);
    }

    fn give_as(&mut self, sealer: &str, piece: Directive) {
        self.say(0, Message::Directives(DirectiveTalk::Give(Given::Piece(piece.seal(seal_of(sealer))))));
    }

    /// A manifest that would lift all that the keepers will ever save.
    fn give_a_thiefs_manifest(&mut self, sealer: &'static str) -> DirectiveId {
        let mut plan = Plan { sealer, ..self.hosts[0].plan.clone() };
        (plan.saves.number, plan.saves.overrides) = (u64::MAX, Vec::new());
        plan.saves.coverage.add(entry(u64::MAX));
        self.give_manifest(plan.clone());
        plan.manifest().manifest.id()
    }

    /// They begin another era from these saves, with a plan above any that they have lost.
    fn restore_the_keepers(&mut self, backup: Manifest) {
        self.keepers.saves = backup;
        self.keepers.saves.coverage.add(Position { era: Era(2), ..entry(5_000) });
        self.keepers.saves.number += 1;
        let plan = self.hosts[0].plan.clone();
        self.deploy(Plan { revision: plan.revision + 1_000_000, ..plan });
    }

    /// The value that the equipment has, and the one that it reverts to.
    pub fn equipment(&self) -> [f64; 2] {
        [self.last().value, self.last().failsafe().unwrap()].map(Number::to_f64)
    }

    fn compute(&mut self, value: f64) {
        self.wait(ms(700));
        self.answer(0, [set(value)]);
    }

    fn confirmation(&mut self) -> Option<(u32, usize)> {
        self.say(0, Message::Headcount(HeadcountTalk::AskGateway(Headcount { subject: Subject(1), number: 1 })));
        let Confirmation { ports, others } = self.hosts[0].confirmation.take()?;
        let mut own = Roll::default();
        let names = std::collections::BTreeSet::from_iter(self.gateway.in_force().map(|it| (&it.output, &it.device)));
        let mut rolls = names.into_iter().map(|(output, device)| {
            own.add(output, &device.table, &device.id);
            own
        });
        let spoken_for = rolls.position(|roll| roll == ports).map_or(0, |last| last + 1);
        Some((spoken_for.saturating_sub(others.len()) as u32, others.len()))
    }
}

fn stopped() -> Rig {
    let mut rig = long_limited_to(5.0);
    rig.impose(at_most(0.0));
    assert_eq!(rig.written().pop(), Some((0.0, Rule)));
    rig
}

#[test]
fn an_override_and_its_lift_act_at_once_and_lengthen_no_lease() {
    let mut rig = long_limited_to(5.0);
    let expires = rig.last().expires();
    rig.impose(at_most(1.0));
    assert_eq!((rig.equipment(), rig.last().expires()), ([1.0, 1.0], expires));
    rig.lift(1);
    assert_eq!((rig.equipment(), rig.last().expires()), ([5.0, 1.5], expires));
}

#[test]
fn a_value_that_a_lift_sets_free_lasts_no_longer_than_its_own_readings_allow() {
    let mut rig = stopped();
    rig.answer(0, [set(9.0)]);
    rig.answer(0, Answer { age: ms(1_000), ..[set(8.0)].into() });
    let ends = rig.now - ms(1_000) + LEASE;
    rig.lift(1);
    assert_eq!(rig.equipment(), [8.0, 1.5]);
    rig.wait(LEASE);
    rig.assert_written_by(ends);
    assert_eq!(rig.last().source, Lapse);
}

#[test]
fn values_beyond_the_bound_actuate_nothing_and_those_within_it_pass() {
    let mut rig = long_limited_to(5.0);
    rig.impose(at_most(1.0));
    rig.written();
    [6.0, 7.0, 0.5, 8.0].into_iter().for_each(|value| rig.compute(value));
    rig.wait(2 * LEASE);
    assert_eq!(rig.written(), [(0.5, Rule), (1.0, Rule), (1.0, Lapse)]);
    rig.lift(1);
    assert_eq!(rig.written(), [(1.5, Failsafe)]);
}

#[test]
fn the_reversion_value_is_bounded_even_if_the_value_need_not_be() {
    let mut rig = long_limited_to(0.5);
    rig.impose(at_most(1.0));
    assert_eq!(rig.equipment(), [0.5, 1.0]);
}

#[test]
fn at_least_yields_to_at_most_and_another_devices_override_does_nothing() {
    let mut rig = long_limited_to(0.5);
    rig.impose(piece(1, (None, Some(0.0)), "other"));
    rig.impose(piece(2, (Some(4.0), None), "i"));
    assert_eq!(rig.equipment(), [4.0, 4.0]);
    rig.impose(piece(3, (None, Some(2.0)), "i"));
    assert_eq!(rig.equipment(), [2.0, 2.0]);
}

#[test]
fn only_a_sealed_manifest_that_covers_it_and_leaves_it_out_ends_it_and_then_it_cannot_come_back() {
    let mut rig = long_limited_to(5.0);
    rig.give(at_most(0.0));
    rig.written();
    rig.give_a_thiefs_manifest("thief");
    rig.save(|manifest| manifest.coverage.add(entry(0)));
    rig.restart(rig.disk.clone());
    rig.wait(START);
    rig.deploy(Plan::new(2, [leased("limit", 3.0)]));
    rig.compute(5.0);
    rig.stop();
    assert!(rig.written().iter().all(|&(value, _)| value == 0.0));

    rig.restart(rig.disk.clone());
    rig.wait(START);
    rig.save(|manifest| manifest.coverage.add(entry(1)));
    rig.restart(rig.disk.clone());
    rig.wait(START);
    rig.give(at_most(0.0));
    assert_eq!(rig.equipment(), [3.0, 3.0]);
}

#[test]
fn another_sites_manifest_lifts_nothing_though_its_slice_has_the_same_revision() {
    let mut rig = stopped();
    let mut others = rig.hosts[0].plan.clone();
    (others.saves.site, others.saves.number, others.saves.overrides) = (id(HOSTS[1]).home_site(), 9, Vec::new());
    rig.give_manifest(others);
    rig.compute(5.0);
    assert_eq!(rig.equipment(), [0.0, 0.0]);
}

#[test]
fn a_stop_that_was_never_saved_stands_until_a_manifest_names_it_as_lifted() {
    let mut rig = long_limited_to(5.0);
    rig.give(Directive { saved: None, ..at_most(0.0) });
    rig.save(|manifest| manifest.coverage.add(entry(u64::MAX)));
    rig.compute(5.0);
    assert_eq!(rig.equipment(), [0.0, 0.0]);
    rig.save(|manifest| manifest.lifted.push(Subject(1)));
    assert_eq!(rig.equipment(), [5.0, 1.5]);
}

#[test]
fn restored_keepers_neither_lift_an_override_that_they_have_lost_nor_bring_back_one_whose_lift_they_have() {
    let mut rig = stopped();
    let backup = rig.keepers.saves.clone();
    rig.impose(piece(2, (Some(2.0), Some(3.0)), "i"));
    rig.lift(1);
    rig.restore_the_keepers(backup);
    for _start in 0..2 {
        rig.give(at_most(0.0));
        assert_eq!([1.0, 5.0].map(|value| (rig.compute(value), rig.equipment()[0]).1), [2.0, 3.0]);
        assert_eq!(rig.confirmation(), None);
        rig.restart(rig.disk.clone());
        rig.wait(START);
    }
}

#[test]
fn a_lift_that_only_a_host_still_knows_of_ends_an_override_whichever_manifest_comes_first() {
    for comes_first in [true, false] {
        let mut rig = long_limited_to(5.0);
        let (backup, mut lifting) = (rig.keepers.saves.clone(), rig.hosts[0].plan.clone());
        rig.impose(at_most(0.0));
        lifting.saves = Manifest { number: 2, overrides: Vec::new(), ..rig.keepers.saves.clone() };
        lifting.saves.coverage.add(entry(2));
        // It names a slice that the gateway never gets.
        lifting.revision += 1;
        if comes_first {
            rig.give_manifest(lifting.clone());
        }
        rig.restore_the_keepers(backup);
        if !comes_first {
            rig.give_manifest(lifting);
        }
        (0..10).for_each(|_| rig.compute(5.0));
        assert_eq!(rig.equipment(), [5.0, 1.5]);
    }
}

#[test]
fn a_piece_that_comes_early_lowers_at_once_and_raises_only_under_a_whole_manifest() {
    let (mut rig, both, upper) =
        (long_limited_to(0.5), piece(1, (Some(4.0), Some(6.0)), "i"), piece(2, (None, Some(2.0)), "i"));
    rig.give(both.clone());
    assert_eq!([9.0, 0.5].map(|value| (rig.compute(value), rig.equipment()[0]).1), [6.0, 0.5]);
    rig.name(&upper);
    rig.name(&both);
    rig.compute(0.5);
    rig.written();
    rig.give(upper);
    assert_eq!(rig.written(), [(2.0, Rule)]);
}

#[test]
fn an_override_is_not_confirmed_while_only_its_upper_bound_is_in_force() {
    let (mut rig, both) = (long_limited_to(5.0), piece(1, (Some(2.0), Some(3.0)), "i"));
    rig.give(both.clone());
    rig.compute(5.0);
    assert_eq!((rig.equipment(), rig.confirmation()), ([3.0, 1.5], None));
    assert_eq!(rig.gateway.confirmed_overrides().count(), 0);
    rig.name(&both);
    rig.compute(5.0);
    assert_eq!((rig.equipment(), rig.confirmation()), ([3.0, 2.0], Some((1, 0))));
    assert_eq!(rig.gateway.confirmed_overrides().count(), 1);
}

#[test]
fn a_plan_that_comes_early_loosens_neither_a_value_nor_a_failsafe() {
    for (take, tight) in [(Take::Min, 0.5), (Take::Max, 2.5)] {
        let plan = |revision, failsafe| {
            let kind =
                OutputKind::Leased { failsafe: Number::from_f64(failsafe), take: Some(take), stop: Stop::Failsafe };
            Plan::new(revision, [output("limit", kind)])
        };
        for (failsafe, value) in [(1.5, tight), (1.5, 1.5), (tight, 1.5)] {
            let (mut rig, on_its_way) = (Rig::new(plan(1, tight)), piece(1, (None, Some(9.0)), "i"));
            rig.compute(tight);
            rig.name(&on_its_way);
            rig.deploy(plan(2, failsafe));
            for _ in 0..60 {
                rig.compute(value);
                assert_eq!(rig.equipment(), [tight; 2]);
            }
            rig.give(on_its_way);
            (0..10).for_each(|_| rig.compute(value));
            assert_eq!(rig.equipment(), [value, failsafe]);
        }
    }
}

/// They are read in one turn, as after a pause.
#[test]
fn a_failsafe_that_a_later_plan_overtakes_before_the_driver_has_it_is_not_written_under_the_earlier() {
    for failsafe in [1.5, 0.5] {
        let mut rig = limited();
        rig.keepers.permits_left = 0;
        rig.restart(rig.disk.clone());
        rig.wait(START);
        let before = rig.writes.len();
        let piece = at_most(1.0).seal(seal_of("keeper"));
        rig.hosts[0].links.send(id(GATEWAY), Message::Directives(DirectiveTalk::Give(Given::Piece(piece))));
        for revision in [2, 3] {
            let plan = Plan::new(revision, [leased("limit", if revision == 3 { failsafe } else { 1.5 })]);
            rig.hosts[0].links.send(id(GATEWAY), plan.message());
        }
        rig.wait(ms(1));
        let written = Vec::from_iter(rig.writes[before..].iter().map(|(_, it)| (it.value.to_f64(), it.revision.0)));
        assert_eq!(written, [(failsafe.min(1.0), 3)]);
    }
}

fn battery(revision: u64, take: Option<Take>, stop: Stop) -> Plan {
    Plan::new(revision, [output("discharge", OutputKind::Leased { failsafe: Number::ZERO, take, stop })])
}

fn with_terms(mut directive: Directive, change: impl FnOnce(&mut Override)) -> Directive {
    change(Arc::make_mut(&mut Arc::make_mut(&mut directive.piece).of));
    directive
}

fn on_the_battery(bounds: (Option<f64>, Option<f64>)) -> Directive {
    with_terms(piece(1, bounds, "i"), |it| it.output = "discharge".into())
}

#[test]
fn only_a_plan_that_was_saved_before_a_stop_widens_or_moves_its_bounds() {
    let one = Stop::At(Number::ONE);
    for (as_of, later, expected) in [(1, Stop::Never, 0.0), (1, one, 0.0), (2, Stop::Never, -10.0), (2, one, 1.0)] {
        let mut rig = Rig::new(battery(1, None, Stop::At(Number::ZERO)));
        let mut stop = with_terms(at_most(0.0), |it| it.name = "stop".into());
        Arc::make_mut(&mut stop.piece).reach = Reach::EverywhereAsOf(Revision(as_of));
        rig.compute(-10.0);
        rig.impose(stop);
        rig.compute(-10.0);
        rig.deploy(battery(2, None, later));
        for _start in 0..2 {
            (0..10).for_each(|_| rig.compute(-10.0));
            assert_eq!(rig.equipment()[0], expected);
            rig.restart(rig.disk.clone());
            rig.wait(START);
        }
        rig.lift(1);
        (0..5).for_each(|_| rig.compute(-10.0));
        assert_eq!(rig.equipment()[0], -10.0);
    }
}

#[test]
fn a_plan_that_comes_early_passes_no_lower_bound_that_is_on_its_way() {
    for take in [None, Some(Take::Min), Some(Take::Max)] {
        let (mut rig, on_its_way) = (Rig::new(battery(1, take, Stop::Never)), on_the_battery((Some(0.0), None)));
        rig.compute(0.0);
        rig.name(&on_its_way);
        rig.deploy(battery(2, take, Stop::Never));
        (0..20).for_each(|_| rig.compute(-10.0));
        rig.give(on_its_way);
        rig.compute(-10.0);
        assert!(rig.written().iter().all(|&(value, _)| value == 0.0));
    }
}

#[test]
fn a_lifted_lower_bound_holds_until_the_output_is_on_the_plan_that_was_saved_before_the_lift() {
    let mut rig = Rig::new(battery(1, Some(Take::Max), Stop::Never));
    rig.impose(on_the_battery((Some(0.0), None)));
    rig.compute(-10.0);
    rig.deploy(battery(2, Some(Take::Max), Stop::Never));
    rig.lift(1);
    assert_eq!(rig.equipment()[0], 0.0);
    (0..10).for_each(|_| rig.compute(-2.0));
    assert_eq!(rig.equipment()[0], -2.0);
    assert!(rig.written().iter().all(|&(value, _)| value >= -2.0));
}

#[test]
fn a_lift_that_is_known_only_by_name_answers_restored_keepers() {
    let mut rig = long_limited_to(5.0);
    let lifted = Directive { saved: None, ..at_most(0.0) };
    rig.impose(lifted.clone());
    // As after an upgrade, no position shows that the backup lacks the lift.
    let backup = rig.keepers.saves.clone();
    rig.save(|manifest| (manifest.overrides, manifest.lifted) = (Vec::new(), vec![Subject(1)]));
    rig.restore_the_keepers(backup);
    rig.give(lifted);
    (0..10).for_each(|_| rig.compute(5.0));
    assert_eq!(rig.equipment(), [5.0, 1.5]);
}

#[test]
fn a_piece_that_its_manifest_names_is_asked_for_and_its_lack_is_reported() {
    let mut rig = long_limited_to(5.0);
    rig.name(&at_most(0.0));
    rig.wait(START);
    let asks = |it: &DirectiveTalk| matches!(it, DirectiveTalk::Stock { lacks, .. } if *lacks == [at_most(0.0).name()]);
    assert!(rig.hosts[1].directive_talk.iter().any(asks));
    let is_reported = |rig: &mut Rig| {
        rig.wait(START);
        let query = Query { number: 1, wants_answers: false, steps: Vec::new(), history: None };
        rig.say(0, Message::Question(encode(&query)));
        let (_, report): (u64, Report) = postcard::from_bytes(&rig.hosts[0].replies.pop().unwrap()).unwrap();
        report.troubles.iter().any(|(_, it)| *it.why == *poletop_protocol::report::LACKS_A_PART)
    };
    assert!(!is_reported(&mut rig));
    rig.wait(ms(15_000));
    assert!(is_reported(&mut rig));
    rig.give(at_most(0.0));
    assert!(!is_reported(&mut rig));
}

#[test]
fn after_a_lost_disk_nothing_is_written_until_the_override_is_back() {
    let mut rig = stopped();
    rig.restart(Saved::default());
    (0..10).for_each(|_| rig.compute(5.0));
    assert_eq!(rig.written(), []);
    rig.give(at_most(0.0));
    rig.compute(5.0);
    assert_eq!((rig.equipment(), rig.last().source), ([0.0, 0.0], Rule));
}

#[test]
fn an_override_that_a_permit_found_in_force_is_not_awaited_after_its_lift() {
    let mut rig = stopped();
    rig.restart(Saved::default());
    rig.wait(START);
    rig.lift(1);
    (0..5).for_each(|_| rig.compute(5.0));
    assert_eq!(rig.equipment(), [5.0, 1.5]);
}

#[test]
fn before_its_permit_a_gateway_raises_no_limit() {
    let mut rig = limited();
    rig.reach_only(&[]);
    rig.restart(rig.disk.clone());
    rig.wait(START);
    assert_eq!((rig.written(), rig.must_not_raise), (vec![(1.5, Lapse)], true));
    rig.reach_only(&[0]);
    rig.wait(START);
    assert_eq!((rig.written()[0], rig.must_not_raise), ((1.5, Failsafe), false));
}

#[test]
fn a_program_escapes_it_neither_by_dropping_the_output_nor_by_declaring_it_hold() {
    let mut rig = stopped();
    rig.deploy(Plan::new(2, [output("limit", SURE)]));
    (0..5).for_each(|_| rig.compute(5.0));
    assert!(rig.written().iter().all(|&(value, _)| value == 0.0));
    rig.lift(1);
    rig.compute(5.0);
    assert_eq!(rig.written().pop(), Some((5.0, Rule)));

    let mut rig = stopped();
    rig.deploy(dropping(2, 1.5));
    rig.wait(3 * LEASE);
    assert_eq!((rig.equipment(), rig.is_driven), ([0.0, 0.0], true));
    rig.lift(1);
    rig.wait(2 * LEASE);
    assert_eq!((rig.equipment(), rig.is_driven), ([1.5, 1.5], false));
}

#[test]
fn a_thiefs_override_ends_after_its_revocation_and_a_genuine_one_that_it_sealed_never_does() {
    let mut rig = long_limited_to(5.0);
    rig.give_as("keeper-stolen", at_most(2.0));
    rig.give_as("keeper-stolen", piece(2, (None, Some(1.0)), "i"));
    let sealed_afresh = Directive { generation: 1, ..at_most(2.0) };
    rig.name(&sealed_afresh);
    rig.written();
    rig.keepers.has_leader = false;
    rig.deploy(after_revoking(&["keeper-stolen"]));
    (0..3).for_each(|_| rig.compute(5.0));
    assert_eq!(rig.last().value.to_f64(), 1.0);
    rig.keepers.has_leader = true;
    rig.compute(5.0);
    assert_eq!(rig.last().value.to_f64(), 2.0);
    rig.give(sealed_afresh);
    rig.compute(5.0);
    assert_eq!(rig.last().value.to_f64(), 2.0);
    assert!(rig.written().iter().all(|&(value, _)| value <= 2.0));
}

#[test]
fn the_keepers_are_told_of_an_override_whose_seal_no_longer_counts_before_it_is_dropped() {
    for restarts in [false, true] {
        let mut rig = long_limited_to(5.0);
        rig.give_as("keeper-lost", at_most(2.0));
        rig.keepers.has_leader = !restarts;
        rig.deploy(after_revoking(&["keeper-lost"]));
        if restarts {
            rig.compute(5.0);
            rig.restart(rig.disk.clone());
            (rig.keepers.has_leader, rig.keepers.request) = (true, None);
        }
        let mut told = None;
        for _ in 0..1_000 {
            told = told.or(rig.keepers.request.take().and_then(|it| it.inventory));
            rig.wait(ms(5));
        }
        assert_eq!(told.map(|it| it.overrides), Some(vec![at_most(2.0)]));
    }
}

#[test]
fn they_are_told_of_each_however_many_there_are() {
    let mut rig = long_limited_to(5.0);
    for subject in 0..600 {
        rig.give_as("keeper-lost", piece(subject, (None, Some(2.0)), "i"));
        rig.wait(ms(50));
    }
    rig.deploy(after_revoking(&["keeper-lost"]));
    (0..20).for_each(|_| rig.compute(5.0));
    assert_eq!((rig.keepers.weighed.len(), rig.equipment()[0]), (600, 5.0));
}

#[test]
fn a_retired_keys_override_stands_until_it_is_sealed_afresh_and_a_thiefs_seals_end() {
    let mut rig = long_limited_to(5.0);
    rig.impose(at_most(2.0));
    rig.give(piece(2, (None, Some(1.0)), "i"));
    rig.keepers.leader = "keeper+";
    let after = Plan {
        sealer: "keeper+",
        revocations: vec![retiring_the_first_key_of("keeper")],
        ..after_revoking(&["nobody"])
    };
    rig.written();
    rig.deploy(after.clone());
    (0..3).for_each(|_| rig.compute(5.0));
    assert_eq!(rig.last().value.to_f64(), 2.0);

    let sealed_afresh = Directive { generation: 1, ..at_most(2.0) };
    rig.give_as("keeper+", sealed_afresh);
    for _start in 0..2 {
        rig.give_a_thiefs_manifest("keeper");
        rig.give(piece(3, (None, Some(1.0)), "i"));
        rig.say(0, Plan { sealer: "keeper", revision: after.revision + 1, ..after.clone() }.message());
        (0..3).for_each(|_| rig.compute(5.0));
        assert_eq!((rig.last().value.to_f64(), rig.gateway.assignment().unwrap().revision.0), (2.0, after.revision));
        rig.restart(rig.disk.clone());
        rig.wait(LEASE + START);
    }
    assert!(rig.written().iter().all(|&(value, _)| value <= 2.0));
}

impl Rig {
    fn retire_the_keepers_key(&mut self) {
        self.keepers.leader = "keeper+";
        let revocations = vec![retiring_the_first_key_of("keeper")];
        self.deploy(Plan { sealer: "keeper+", revocations, ..after_revoking(&["nobody"]) });
    }

    fn after_its_stop_is_sealed_afresh(&mut self) -> f64 {
        self.give_as("keeper+", Directive { generation: 1, ..at_most(0.0) });
        (0..10).for_each(|_| self.compute(5.0));
        self.equipment()[0]
    }
}

#[test]
fn a_lift_outlasts_its_key_and_then_answers_restored_keepers() {
    let mut rig = stopped();
    let backup = rig.keepers.saves.clone();
    rig.impose(piece(2, (None, Some(9.0)), "i"));
    rig.lift(1);
    rig.retire_the_keepers_key();
    rig.restart(rig.disk.clone());
    rig.wait(LEASE + START);
    rig.restore_the_keepers(backup);
    assert_eq!(rig.after_its_stop_is_sealed_afresh(), 5.0);
}

#[test]
fn a_thiefs_manifest_ends_nothing_once_its_key_is_retired() {
    let mut rig = stopped();
    let stolen = rig.give_a_thiefs_manifest("keeper");
    rig.retire_the_keepers_key();
    for _start in 0..2 {
        rig.hosts.iter_mut().for_each(|host| host.directive_talk.clear());
        rig.give_a_thiefs_manifest("keeper");
        assert_eq!(rig.after_its_stop_is_sealed_afresh(), 0.0);
        rig.restart(rig.disk.clone());
        rig.wait(LEASE + START);
        let passes_it_on = |talk: &DirectiveTalk| match talk {
            DirectiveTalk::Give(Given::Manifest(it)) => it.manifest.number == u64::MAX,
            DirectiveTalk::Offer(ids) => ids.contains(&stolen),
            _ => false,
        };
        assert!(!rig.hosts.iter().flat_map(|host| &host.directive_talk).any(passes_it_on));
    }
}

/// The gateway sees just what it does in the last test, where the override must stand.
#[test]
fn known_issue_a_lift_that_only_a_retired_key_has_sealed_outlasts_the_keepers_log() {
    let mut rig = stopped();
    let backup = rig.keepers.saves.clone();
    rig.lift(1);
    rig.keepers.saves = backup;
    rig.retire_the_keepers_key();
    poletop_known::Issue { measure: "kW that the override takes back", right: 0.0, worst: 5.0 }
        .is((5.0 - rig.after_its_stop_is_sealed_afresh()).abs());
}

#[test]
fn it_is_confirmed_only_once_the_disk_and_the_equipment_have_it() {
    let mut rig = long_limited_to(5.0);
    assert_eq!(rig.confirmation(), None);
    (rig.is_disk_full, rig.takes_writes) = (true, false);
    rig.impose(at_most(0.0));
    assert_eq!((rig.equipment(), rig.confirmation()), ([0.0, 0.0], None));
    rig.is_disk_full = false;
    rig.wait(START);
    let (device, limit) = (rig.last().device.clone(), rig.last().output.clone());
    rig.gateway.handle_evidence(&device, &limit, Evidence::seen(0, Number::ONE));
    assert_eq!(rig.confirmation(), Some((0, 1)));
    rig.gateway.handle_evidence(&device, &limit, Evidence::seen(0, Number::ZERO));
    assert_eq!(rig.confirmation(), Some((1, 0)));
    rig.gateway.handle_status(&device, &limit, Err("it does not answer".into()));
    assert_eq!(rig.confirmation(), Some((0, 1)));
}

#[test]
fn a_host_that_has_asked_is_told_once_more_when_the_equipment_confirms() {
    let mut rig = long_limited_to(5.0);
    rig.takes_writes = false;
    rig.impose(at_most(0.0));
    assert_eq!(rig.confirmation(), Some((0, 1)));
    let (device, limit) = (rig.last().device.clone(), rig.last().output.clone());
    let told = [Number::ONE, Number::ZERO, Number::ZERO].map(|value| {
        rig.gateway.handle_evidence(&device, &limit, Evidence::seen(0, value));
        rig.wait(ms(300));
        rig.hosts[0].confirmation.take().map(|it| it.others.len())
    });
    assert_eq!(told, [None, Some(0), None]);
}

#[test]
fn a_device_that_another_override_keeps_out_of_its_bounds_does_not_confirm_it() {
    let mut rig = long_limited_to(5.0);
    rig.impose(piece(1, (Some(3.0), None), "i"));
    rig.compute(5.0);
    assert_eq!(rig.confirmation(), Some((1, 0)));
    rig.impose(piece(2, (None, Some(0.0)), "i"));
    rig.compute(5.0);
    assert_eq!(rig.confirmation(), Some((0, 1)));
}

/// A stop goes out before it is saved, so manifests list its lift by name, and the keepers list only the last 64.
fn limit_as_a_stop_comes_back(later_lifts: u64) -> f64 {
    let (mut rig, stop) = (long_limited_to(5.0), Directive { saved: None, ..at_most(0.0) });
    rig.impose(stop.clone());
    for subject in 1..=1 + later_lifts {
        rig.save(|manifest| {
            manifest.overrides.clear();
            manifest.lifted = (subject.saturating_sub(63).max(1)..=subject).map(Subject).collect();
        });
        rig.compute(5.0);
    }
    rig.restart(rig.disk.clone());
    rig.wait(START);
    rig.give(stop);
    rig.compute(5.0);
    rig.equipment()[0]
}

#[test]
fn a_stop_that_is_lifted_by_name_cannot_come_back() {
    assert_eq!(limit_as_a_stop_comes_back(63), 5.0);
}

#[test]
fn a_stop_cannot_come_back_after_a_hundred_later_stops() {
    assert_eq!(limit_as_a_stop_comes_back(100), 5.0);
}

#[test]
fn a_lifted_override_cannot_come_back_after_any_number_of_other_lifts() {
    let mut rig = stopped();
    for subject in 1..40 {
        rig.impose(piece(subject + 1, (None, Some(9.0)), "i"));
        rig.lift(subject);
        rig.compute(5.0);
    }
    rig.restart(rig.disk.clone());
    rig.wait(START);
    rig.give(at_most(0.0));
    rig.compute(5.0);
    assert_eq!(rig.equipment(), [5.0, 1.5]);
}

#[test]
fn an_old_disks_failsafe_undoes_no_stop_at_a_limit_that_has_been_dropped_or_declared_hold() {
    for later in [dropping(2, 1.5), Plan::new(2, [output("limit", SURE)])] {
        let mut rig = long_limited_to(5.0);
        let old = rig.disk.clone();
        rig.impose(at_most(0.0));
        rig.deploy(later);
        rig.wait(3 * LEASE);
        rig.written();
        rig.restart(old);
        rig.wait(2 * START);
        rig.give(at_most(0.0));
        rig.wait(LEASE);
        assert!(rig.written().iter().all(|&(value, _)| value == 0.0));
    }
}

#[test]
fn a_hold_command_that_is_withheld_is_not_reported_as_the_one_before() {
    let mut rig = long_limited_to(5.0);
    rig.impose(at_most(2.0));
    rig.deploy(Plan::new(2, [output("limit", SURE)]));
    (0..5).for_each(|_| rig.compute(1.0));
    (0..5).for_each(|_| rig.compute(5.0));
    assert_eq!(Vec::from_iter(rig.gateway.commands().map(|(_, command)| command)), [Command::Failsafe]);
}

#[test]
fn an_output_that_has_lapsed_is_not_raised_by_a_plan_that_is_known_to_be_old() {
    let mut rig = long_limited_to(5.0);
    rig.wait(2 * LEASE);
    rig.say(0, Message::Reminder(Revision(2)));
    rig.compute(5.0);
    assert_eq!(rig.equipment()[0], 1.5);
    rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
    rig.compute(4.0);
    assert_eq!(rig.equipment()[0], 4.0);
}

#[test]
fn an_output_that_has_lapsed_is_not_lowered_either_while_it_lacks_an_override() {
    fn first_manifest(question: u64) -> Option<CatchingUp> {
        vouch(question, Version { revision: Revision(1), number: 1 })
    }
    let (mut rig, at_least) = (long_lapsed(first_manifest), piece(1, (Some(1.0), None), "i"));
    rig.written();
    rig.name(&at_least);
    rig.compute(0.5);
    rig.give(at_least);
    assert_eq!(rig.written(), [(1.0, Rule)]);
}

#[test]
fn a_lift_gives_an_output_that_has_lapsed_the_failsafe_of_the_newest_plan() {
    let mut rig = stopped();
    rig.wait(2 * LEASE);
    rig.deploy(Plan::new(2, [leased("limit", 0.5)]));
    rig.wait(2 * LEASE);
    rig.written();
    rig.lift(1);
    assert_eq!(rig.written(), [(0.5, Failsafe)]);
}

#[test]
fn a_lift_reaches_an_output_that_was_dropped_under_its_override_though_the_gateway_has_restarted() {
    let mut rig = stopped();
    rig.deploy(dropping(2, 1.5));
    rig.wait(3 * LEASE);
    rig.restart(rig.disk.clone());
    rig.wait(2 * START);
    assert_eq!(rig.equipment(), [0.0, 0.0]);
    rig.lift(1);
    assert_eq!(rig.equipment(), [1.5, 1.5]);
}

impl Rig {
    fn hosts_reply(&mut self, reply: fn(u64) -> Option<CatchingUp>) {
        self.hosts.iter_mut().for_each(|host| host.reply_to_a_question = reply);
    }

    /// What the equipment has after a host has answered with 5 for so many seconds.
    fn after_answers_for(&mut self, seconds: u64) -> f64 {
        for _ in 0..2 * seconds {
            self.wait(ms(500));
            self.answer(0, [set(5.0)]);
        }
        self.equipment()[0]
    }
}

fn long_lapsed(reply: fn(u64) -> Option<CatchingUp>) -> Rig {
    let mut rig = long_limited_to(5.0);
    rig.wait(2 * LEASE);
    rig.hosts_reply(reply);
    rig
}

fn vouch(question: u64, version: Version) -> Option<CatchingUp> {
    let site = (id(HOSTS[0]).home_site(), Summary { version, parts: 7 });
    Some(CatchingUp::Reply(question, Some(vec![site]), Rows::Settled, Vec::new()))
}

fn revision_2_is_saved(question: u64) -> Option<CatchingUp> {
    vouch(question, Version { revision: Revision(2), number: 0 })
}

#[test]
fn an_output_that_has_long_lapsed_waits_for_its_hosts_to_catch_up_but_not_for_ever() {
    let mut rig = long_lapsed(|_| None);
    let values = [(); 6].map(|()| {
        rig.wait(ms(400));
        rig.answer(0, [set(5.0)]);
        rig.equipment()[0]
    });
    assert_eq!([values[0], values[4], values[5]], [1.5, 1.5, 5.0]);
}

#[test]
fn it_waits_longer_while_a_substation_looks_for_the_leader() {
    let mut rig = long_lapsed(|_| Some(CatchingUp::NoLeader));
    assert_eq!([15, 1].map(|seconds| rig.after_answers_for(seconds)), [1.5, 5.0]);
}

#[test]
fn time_with_no_host_does_not_count_towards_that_wait() {
    let mut rig = long_lapsed(|_| None);
    rig.after_answers_for(1);
    rig.wait(10 * LEASE);
    assert_eq!(rig.after_answers_for(2), 1.5);
}

#[test]
fn an_output_returns_with_no_leader_though_its_link_flaps() {
    let mut rig = long_lapsed(|_| Some(CatchingUp::NoLeader));
    let values = [(); 6].map(|()| {
        rig.wait(2 * LEASE);
        [1, 4].map(|seconds| rig.after_answers_for(seconds))
    });
    assert_eq!(values.map(|[at_first, _]| at_first), [1.5; 6]);
    assert_eq!(values.map(|[_, later]| later), [1.5, 1.5, 1.5, 5.0, 5.0, 5.0]);
    rig.after_answers_for(20);
    rig.wait(2 * LEASE);
    assert_eq!(rig.after_answers_for(14), 1.5);
}

impl Rig {
    fn answer_for_two_seconds(&mut self, command: Command) {
        for _ in 0..4 {
            self.wait(ms(500));
            self.answer(0, [command.clone()]);
        }
    }
}

#[test]
fn an_output_that_has_lacked_a_reading_catches_up_first_and_one_that_had_no_candidate_need_not() {
    // The first is marked, and the second has no row.
    for (command, value) in [(Command::Failsafe, 1.5), (Command::Hold, 5.0)] {
        let mut rig = long_limited_to(5.0);
        rig.hosts_reply(|_| Some(CatchingUp::Wait));
        rig.answer_for_two_seconds(command);
        assert_eq!(rig.after_answers_for(3), value);
        rig.hosts_reply(|question| Some(CatchingUp::Reply(question, None, Rows::Settled, Vec::new())));
        assert_eq!(rig.after_answers_for(2), 5.0);
    }
}

#[test]
fn with_no_leader_it_waits_only_two_seconds_unless_its_hosts_were_silent_too() {
    for (silence, value) in [(ms(0), 5.0), (2 * LEASE, 1.5)] {
        let mut rig = long_limited_to(5.0);
        rig.hosts_reply(|_| Some(CatchingUp::NoLeader));
        rig.answer_for_two_seconds(Command::Failsafe);
        rig.wait(silence);
        rig.answer_for_two_seconds(Command::Failsafe);
        assert_eq!([2, 1].map(|seconds| rig.after_answers_for(seconds)), [1.5, value]);
    }
}

#[test]
fn a_hold_command_that_ends_and_comes_again_during_that_wait_is_sent_after_it() {
    let mut rig = Rig::new(Plan::new(1, [output("close", SURE)]));
    rig.answer_for_two_seconds(set(1.0));
    rig.hosts_reply(|_| Some(CatchingUp::Wait));
    [Command::Failsafe, Command::Hold, set(1.0)].into_iter().for_each(|it| rig.answer_for_two_seconds(it));
    assert_eq!(rig.written(), [(1.0, Rule)]);
    rig.hosts_reply(|question| Some(CatchingUp::Reply(question, None, Rows::Settled, Vec::new())));
    rig.answer_for_two_seconds(set(1.0));
    assert_eq!(rig.written(), [(1.0, Rule)]);
}

#[test]
fn an_island_gives_no_hold_command_after_a_lapse_however_long_it_has_no_leader() {
    let mut rig = Rig::new(Plan::new(1, [output("close", SURE)]));
    rig.answer_for_two_seconds(set(0.0));
    rig.wait(2 * LEASE);
    rig.written();
    rig.hosts_reply(|_| Some(CatchingUp::NoLeader));
    (0..30).for_each(|_| rig.answer_for_two_seconds(set(1.0)));
    assert_eq!(rig.written(), []);
    rig.hosts_reply(|question| Some(CatchingUp::Reply(question, None, Rows::Settled, Vec::new())));
    rig.answer_for_two_seconds(set(1.0));
    assert_eq!(rig.written(), [(1.0, Rule)]);
}

#[test]
fn an_output_that_is_shown_to_be_behind_waits_for_as_long_as_it_is() {
    for reply in [revision_2_is_saved, |_| Some(CatchingUp::Wait)] {
        let mut rig = long_lapsed(reply);
        assert_eq!(rig.after_answers_for(60), 1.5);
        rig.hosts_reply(revision_2_is_saved);
        rig.deploy(Plan::new(2, [leased("limit", 1.5)]));
        assert_eq!(rig.after_answers_for(2), 5.0);
    }
}

#[test]
fn a_return_and_a_lift_wait_for_other_sites_rows_only_if_the_answer_rests_on_such() {
    for (is_a_lift, shares_far_rows) in [(false, false), (false, true), (true, false), (true, true)] {
        let after_an_answer = |rig: &mut Rig| {
            rig.answer(0, Answer { shares_rows: true, shares_far_rows, ..[set(5.0)].into() });
            rig.wait(ms(400));
            rig.equipment()[0]
        };
        let mut rig = if is_a_lift { stopped() } else { long_lapsed(|_| None) };
        rig.hosts_reply(|question| {
            Some(CatchingUp::Reply(question, None, Rows::Spreading, vec![(id(HOSTS[0]).home_site(), Rows::Settled)]))
        });
        after_an_answer(&mut rig);
        rig.lift(1);
        let last = (0..10).fold(0.0, |_, _| after_an_answer(&mut rig));
        assert_eq!(last < 5.0, shares_far_rows);
    }
}

#[test]
fn a_return_and_a_lift_wait_for_other_gateways_rows_only_if_the_answer_rests_on_such() {
    for (is_a_lift, shares_rows) in [(false, false), (false, true), (true, false), (true, true)] {
        let after_an_answer = |rig: &mut Rig| {
            rig.answer(0, Answer { shares_rows, ..[set(5.0)].into() });
            rig.wait(ms(400));
            rig.equipment()[0]
        };
        let mut rig = if is_a_lift { stopped() } else { long_lapsed(|_| None) };
        rig.hosts_reply(|question| Some(CatchingUp::Reply(question, None, Rows::Spreading, Vec::new())));
        after_an_answer(&mut rig);
        rig.lift(1);
        assert!((0..20).all(|_| (after_an_answer(&mut rig) < 5.0) == shares_rows));
        rig.hosts_reply(|question| Some(CatchingUp::Reply(question, None, Rows::SettledFor(0), Vec::new())));
        assert_eq!(after_an_answer(&mut rig) < 5.0, shares_rows, "that answer was made before they settled");
        assert_eq!(after_an_answer(&mut rig), 5.0);
    }
}

#[test]
fn the_reply_to_an_earlier_question_clears_nothing() {
    let mut rig = long_lapsed(|_| Some(CatchingUp::Reply(1, None, Rows::Settled, Vec::new())));
    assert_eq!(rig.after_answers_for(1), 5.0);
    rig.wait(2 * LEASE);
    assert_eq!(rig.after_answers_for(5), 1.5);
}

#[test]
fn a_lift_waits_for_the_plan_that_was_saved_before_it_however_long_and_for_no_leader() {
    let mut rig = stopped();
    rig.hosts_reply(|_| None);
    rig.keepers.has_leader = false;
    (rig.keepers.saves.overrides, rig.keepers.saves.number) = (Vec::new(), 9);
    let next = Plan { saves: rig.keepers.saves.clone(), ..Plan::new(2, [leased("limit", 1.5)]) };
    rig.give_manifest(next.clone());
    assert_eq!(rig.after_answers_for(60), 0.0);
    rig.deploy(next);
    rig.answer(0, Answer { revision: Some(1), ..[set(9.0)].into() });
    assert_eq!(rig.equipment()[0], 0.0, "the old plan has raised it");
    assert_eq!(rig.after_answers_for(2), 5.0);
}

#[test]
fn the_lift_of_a_stop_does_not_overtake_that_of_an_at_least() {
    let mut rig = stopped();
    rig.impose(piece(2, (Some(9.0), None), "i"));
    rig.written();
    // Only the manifest of the second lift comes.
    rig.save(|manifest| manifest.overrides.clear());
    assert_eq!(rig.written(), [(5.0, Rule)]);
}

#[test]
fn an_old_disks_lower_bound_raises_nothing_once_a_permit_has_left_it_out() {
    for (at_most, hosts_have_the_lift) in [(None, true), (Some(9.0), true), (None, false), (Some(9.0), false)] {
        let mut rig = limited();
        rig.impose(piece(2, (Some(8.0), at_most), "i"));
        let (old, before) = (rig.disk.clone(), rig.hosts[0].plan.clone());
        rig.lift(2);
        rig.hosts.iter_mut().filter(|_| !hosts_have_the_lift).for_each(|host| host.plan = before.clone());
        rig.written();
        rig.restart(old);
        rig.after_answers_for(10);
        assert!(rig.written().iter().all(|&(value, _)| value <= 5.0), "raised by a lifted override");
        if hosts_have_the_lift {
            assert_eq!(rig.last().value.to_f64(), 5.0);
        }
        rig.lift(2);
        assert_eq!(rig.after_answers_for(1), 5.0);
    }
}

#[test]
fn a_period_names_only_the_overrides_that_held_an_output_though_they_have_been_lifted() {
    let mut rig = stopped();
    rig.impose(piece(2, (None, Some(9.0)), "i"));
    rig.compute(5.0);
    rig.lift(1);
    (0..100).for_each(|_| rig.compute(5.0));
    assert_eq!(named_in_the_history(&mut rig), [["wo-12", "ann", "a crew is at work"]]);
}

#[test]
fn a_period_names_an_override_that_held_only_a_failsafe() {
    let mut rig = long_limited_to(5.0);
    rig.wait(ms(3_000));
    rig.impose(at_most(0.0));
    rig.wait(ms(70_000));
    assert_eq!(named_in_the_history(&mut rig), [["wo-12", "ann", "a crew is at work"]]);
}

fn named_in_the_history(rig: &mut Rig) -> Vec<[String; 3]> {
    let history = Some((Pace { unix_ms: 0, period_s: 60 }, Cursor::default()));
    rig.say(0, Message::Question(encode(&Query { number: 1, wants_answers: false, steps: Vec::new(), history })));
    let (_, report): (u64, Report) = postcard::from_bytes(&rig.hosts[0].replies[0]).unwrap();
    let named = report.history.unwrap().periods.into_iter().flat_map(|it| Period::decode(&it).unwrap().overrides);
    named.map(|it| [it.name, it.owner, it.reason]).collect()
}

#[test]
fn a_gateway_offers_a_saved_override_only_to_hosts_that_may_lack_it() {
    let offered = |rig: &mut Rig| {
        rig.wait(ms(8_000));
        let is_an_offer = |it: DirectiveTalk| matches!(it, DirectiveTalk::Offer(_));
        Vec::from_iter(rig.hosts[..3].iter_mut().map(|host| host.directive_talk.drain(..).any(is_an_offer)))
    };
    let mut rig = long_limited_to(5.0);
    rig.impose(at_most(0.0));
    assert_eq!(offered(&mut rig), [false; 3]);
    let later = Manifest { number: 9, ..rig.keepers.saves.clone() };
    let manifest = Plan { saves: later, ..rig.hosts[0].plan.clone() }.manifest();
    rig.say(1, Message::Directives(DirectiveTalk::Give(Given::Manifest(manifest))));
    assert_eq!(offered(&mut rig), [true, false, false]);
    rig.say(1, Message::Directives(DirectiveTalk::Unreached(id(HOSTS[2]))));
    assert_eq!(offered(&mut rig)[1..], [false, true]);
}
