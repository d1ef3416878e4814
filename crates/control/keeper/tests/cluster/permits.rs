//! Gateways' permits, and devices that change gateway.

use std::collections::{BTreeMap, BTreeSet};

use poletop_keeper::{Change, Role};
use poletop_language::Number;
use poletop_plan::kept::{SavedState, Stamp, Writer};
use poletop_plan::permit::{
    ForGateways, Holding, Inventory, KeptRows, Later, LetGo, Permit, PermitRequest, Search, SentCommand, SentCommands,
    VERSIONS_IN_A_PERMIT,
};
use poletop_plan::write::{Delivery, Sending};
use poletop_plan::{DeviceName, NodeId, Revision};

use crate::bench::{Cluster, NAMES, seconds};
use crate::operator::{CURTAIL, deploy, grid_with, put};

/// The inverter f1i1 begins behind the first, and can be moved to the others.
const GATEWAYS: [&str; 3] = ["bus/f1b5", "bus/f1b6", "bus/f1b7"];
pub const OLD: &str = GATEWAYS[0];
pub const NEW: &str = GATEWAYS[1];

impl Cluster {
    /// As a gateway would, it asks again if the answer is a roll call.
    fn ask(&mut self, gateway: &str, request: PermitRequest) -> Option<Permit> {
        let sent_before = self.for_gateways.len();
        let mut permit = self.ask_once(gateway, request.clone());
        if self.for_gateways[sent_before..].iter().any(|it| matches!(it, ForGateways::RollCall { .. })) {
            permit = self.ask_once(gateway, PermitRequest { inventory: self.inventory(gateway, gateway), ..request });
        }
        self.permits.extend(permit.clone().map(|permit| (gateway.to_owned(), permit)));
        permit
    }

    pub fn inventory(&self, gateway: &str, signer: &str) -> Option<Box<Inventory>> {
        let (number, devices) =
            self.permits.get(gateway).map(|it| (it.number, it.terms.devices.clone())).unwrap_or_default();
        Some(Box::new(Inventory {
            gateway: gateway.into(),
            number,
            devices,
            is_from_disk: false,
            overrides: Vec::new(),
            signature: signer.into(),
        }))
    }

    /// Asks every keeper, and gives any permit that comes within a second.
    pub fn ask_once(&mut self, gateway: &str, mut request: PermitRequest) -> Option<Permit> {
        request.nonce = self.random.u64(..);
        for at in 0..NAMES.len() {
            if let Some(keeper) = &mut self.boards[at].keeper {
                keeper.handle_permit_requests(NodeId::of("depot"), vec![(NodeId::of(gateway), request.clone())]);
            }
            self.drive(at);
        }
        self.run_for(seconds(1));
        self.for_gateways.iter().find_map(|message| match message {
            ForGateways::Permits { sealed, .. } => sealed.permits.iter().find(|it| it.nonce == request.nonce).cloned(),
            _ => None,
        })
    }

    pub fn permit(&mut self, gateway: &str) -> Permit {
        self.ask(gateway, at_a_start()).expect("it is answered")
    }

    pub fn may_write(&mut self, gateway: &str) -> bool {
        self.permit(gateway).terms.devices.iter().any(|device| &*device.id == "f1i1")
    }

    pub fn say_let_go(&mut self, gateway: &str, signer: &str, number: u64) {
        self.ask(
            gateway,
            PermitRequest {
                let_go: Some(LetGo { number, states: Vec::new(), signature: signer.into(), ..LetGo::default() }),
                ..at_a_start()
            },
        );
    }

    pub fn holders(&self) -> Vec<String> {
        let leader = self.boards[self.with_role(Role::Leader)[0]].keeper.as_ref().unwrap();
        leader.status().held.into_iter().map(|held| format!("{} {}", held.holder, held.device)).collect()
    }
}

pub fn at_a_start() -> PermitRequest {
    PermitRequest { nonce: 0, terms: None, let_go: None, sent: None, kept: None, inventory: None, search: None }
}

pub fn move_to(gateway: &str) -> Change {
    grid_with("inverter", |text| text.replace("f1i1,f1b5,", &format!("f1i1,{},", &gateway["bus/".len()..])))
}

/// The old gateway has had a permit for f1i1, which is given, and a deploy has then moved that to the new one.
fn moved() -> (Cluster, Permit) {
    let mut cluster = Cluster::of(5);
    let before = cluster.permit(OLD);
    cluster.save(move_to(NEW));
    (cluster, before)
}

#[test]
fn numbers_rise_through_power_cuts_in_each_of_which_one_keeper_loses_its_disk() {
    let mut cluster = Cluster::of(5);
    let mut numbers = vec![100_000, cluster.permit(OLD).number];
    for _ in 0..3 {
        let leader = cluster.settle(5);
        cluster.crash(0..5);
        cluster.boards[leader].disk.clear();
        cluster.start(0..5);
        cluster.settle(5);
        numbers.push(cluster.permit(OLD).number);
    }
    assert!(numbers.is_sorted_by(|one, next| one < next), "{numbers:?}");
}

/// Each of 20 areas has 300 gateways, whose requests come by way of three depots. Their permits are not sealed in one go,
/// during which the leader would send no heartbeat, and few are sealed more than once.
#[test]
fn the_permits_of_a_whole_grid_are_granted_in_turns_and_mostly_once() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    for (area, depot) in (0..20).flat_map(|area| (0..3).map(move |depot| (area, depot))) {
        let requests = (0..300).map(|at| (NodeId::of(&format!("bus/{area}-{at}")), at_a_start())).collect();
        let keeper = cluster.boards[leader].keeper.as_mut().unwrap();
        keeper.handle_permit_requests(NodeId::of(&format!("depot {area}-{depot}")), requests);
    }
    cluster.run_for(seconds(1));
    let (mut by_entry, mut gateways) = (BTreeMap::<_, usize>::new(), BTreeSet::new());
    for message in &cluster.for_gateways {
        let ForGateways::Permits { sealed, .. } = message else { continue };
        sealed.permits.iter().for_each(|permit| *by_entry.entry(permit.number).or_default() += 1);
        gateways.extend(sealed.permits.iter().map(|permit| permit.gateway));
    }
    assert_eq!(gateways.len(), 6_000);
    assert!(by_entry.values().all(|&permits| permits <= 1_024), "{by_entry:?}");
    assert!(by_entry.values().sum::<usize>() < 8_000, "{by_entry:?}");
}

#[test]
fn a_controller_that_floods_the_leader_with_requests_holds_up_no_others() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    let keeper = cluster.boards[leader].keeper.as_mut().unwrap();
    keeper.handle_permit_requests(NodeId(u64::MAX), vec![(NodeId::of(OLD), at_a_start())]);
    for nonce in 0..10 {
        let flood = (0..2_000).map(|at| (NodeId(at), PermitRequest { nonce, ..at_a_start() })).collect();
        cluster.boards[leader].keeper.as_mut().unwrap().handle_permit_requests(NodeId(0), flood);
        cluster.drive(leader);
        cluster.run_for(seconds(1) / 25);
    }
    let is_for_it = |it: &ForGateways| matches!(it, ForGateways::Permits { relay: NodeId(u64::MAX), .. });
    assert!(cluster.for_gateways.iter().any(is_for_it));
}

#[test]
fn a_leader_that_is_cut_off_grants_nothing() {
    let mut cluster = Cluster::of(5);
    let leader = cluster.settle(5);
    cluster.isolate(&[leader]);
    assert_eq!(cluster.ask(OLD, at_a_start()), None);
}

#[test]
fn a_permit_has_the_revision_of_its_own_slice_and_is_not_repeated() {
    let mut cluster = Cluster::of(5);
    let revision = cluster.save(put("ceiling feeder=f1 pu=1.03"));
    let permit = cluster.permit("bus/f1b0");
    assert_eq!((permit.revision.0, cluster.permit("bus/f3b1").revision.0), (revision, 1));
    assert_eq!(cluster.ask("bus/f1b0", PermitRequest { terms: Some(permit.terms.digest()), ..at_a_start() }), None);
}

#[test]
fn a_moved_device_is_held_until_its_holder_has_obeyed_a_later_permit_and_signed_for_that() {
    let (mut cluster, before) = moved();
    cluster.run_for(seconds(600));
    assert!(matches!(cluster.for_gateways.last(), Some(ForGateways::Summons(all)) if *all == [NodeId::of(OLD)]));
    cluster.crash(0..5);
    cluster.start(0..5);
    cluster.settle(5);

    let after = cluster.permit(OLD);
    assert!(matches!(after.terms.holding, Holding::Wanted(_)) && !cluster.may_write(OLD));
    for (gateway, signer, number) in [(OLD, OLD, before.number), (OLD, NEW, after.number), (NEW, NEW, after.number)] {
        cluster.say_let_go(gateway, signer, number);
        assert!(!cluster.may_write(NEW));
    }
    assert_eq!(cluster.holders(), ["bus/f1b5 inverter/f1i1"]);
    cluster.say_let_go(OLD, OLD, after.number);
    assert!(cluster.may_write(NEW) && cluster.holders().is_empty());
}

#[test]
fn later_deploys_do_not_change_the_holder() {
    let (mut cluster, _) = moved();
    for gateway in [NEW, GATEWAYS[2], OLD] {
        cluster.save(move_to(gateway));
        assert!(!cluster.may_write(gateway));
        assert_eq!(cluster.holders(), ["bus/f1b5 inverter/f1i1"]);
    }
}

#[test]
fn a_removal_and_a_rollback_make_holders_too() {
    let mut cluster = Cluster::of(5);
    cluster.save(move_to(NEW));
    assert!(cluster.may_write(NEW), "a gateway that has never had a permit holds nothing");
    cluster.save(Change::rollback(None));
    assert_eq!(cluster.holders(), ["bus/f1b6 inverter/f1i1"]);

    cluster.save(Change::Release { devices: vec!["inverter/f1i1".into()] });
    assert!(cluster.may_write(OLD));
    cluster.save(grid_with("inverter", |text| text.replace("f1i1,f1b5,5\n", "")));
    assert_eq!(cluster.holders(), ["bus/f1b5 inverter/f1i1"]);
}

#[test]
fn the_holder_of_a_removed_device_is_told_when_a_gateway_wants_it_again() {
    let mut cluster = Cluster::of(3);
    cluster.permit(OLD);
    cluster.save(grid_with("inverter", |text| text.replace("f1i1,f1b5,5\n", "")));
    let terms = cluster.permit(OLD).terms;
    assert!(matches!(terms.holding, Holding::Removed(..)));
    cluster.save(move_to(NEW));
    let next = cluster.ask(OLD, PermitRequest { terms: Some(terms.digest()), ..at_a_start() }).unwrap();
    assert!(matches!(next.terms.holding, Holding::Wanted(_)) && !cluster.may_write(NEW));
}

#[test]
fn a_holders_word_frees_a_moved_device_and_not_a_removed_one_that_it_still_waits_for() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("inverter", |text| text.to_owned() + "extra,f1b5,5\n"));
    cluster.permit(OLD);
    cluster.save(move_to(NEW));
    let permit = cluster.permit(OLD);
    let awaited = permit.terms.removed();
    assert_eq!(Vec::from_iter(awaited.iter().map(|it| &*it.id)), ["extra"]);
    let let_go = Some(LetGo { number: permit.number, awaited, signature: OLD.into(), ..LetGo::default() });
    cluster.ask(OLD, PermitRequest { let_go, ..at_a_start() });
    assert!(cluster.may_write(NEW));
    assert_eq!(cluster.holders(), ["bus/f1b5 inverter/extra"]);
}

#[test]
fn an_administrator_frees_a_device_by_releasing_it_or_by_revoking_its_holder() {
    let release = |device: &str| Change::Release { devices: vec![device.into()] };
    for change in [release("inverter/f1i1"), Change::Revoke { controller: OLD.into() }] {
        let (mut cluster, _) = moved();
        cluster.assert_refuses(release("inverter/f1i2"), "no gateway holds inverter/f1i2");
        cluster.save(change);
        assert!(cluster.may_write(NEW));
    }
}

#[test]
fn a_gateway_whose_old_key_is_retired_still_holds_its_device_and_lets_go_only_by_its_new_one() {
    let (mut cluster, _) = moved();
    cluster.save(Change::RetireKeys { name: Some(OLD.into()), below: 2 });
    cluster.assert_refuses(Change::RetireKeys { name: Some(OLD.into()), below: 2 }, "retired already");
    let number = cluster.permit(OLD).number;
    for (signature, is_freed) in [(OLD.to_owned(), false), (format!("{OLD}+"), true)] {
        cluster.say_let_go(OLD, &signature, number);
        assert_eq!(cluster.may_write(NEW), is_freed);
    }
}

#[test]
fn a_gateway_that_is_revoked_holds_nothing_and_is_granted_nothing() {
    let mut cluster = Cluster::of(5);
    cluster.permit(OLD);
    cluster.save(Change::Revoke { controller: OLD.into() });
    assert_eq!(cluster.ask(OLD, at_a_start()), None);
    cluster.save(move_to(NEW));
    assert!(cluster.may_write(NEW));
}

fn state(id: &str) -> SavedState {
    let device = DeviceName { table: "inverter".into(), id: id.into() };
    let (columns, stamp) = (vec![("x".into(), Number::ONE)], Stamp::unset(Revision(1)));
    SavedState { device, name: "latch".into(), columns, stamp }
}

/// The row after a gateway with this permit has set it.
fn set(mut row: SavedState, x: Number, permit: &Permit) -> SavedState {
    row.stamp.advance(Writer { start: 0, permit: Some((permit.series, permit.number)) }, permit.revision);
    SavedState { columns: vec![("x".into(), x)], ..row }
}

fn latches(permit: Permit) -> Vec<(String, Number)> {
    permit.states.iter().map(|row| (row.device.id.to_string(), row.columns[0].1)).collect()
}

fn latch_at(x: Number) -> Vec<(String, Number)> {
    vec![("f1i1".into(), x)]
}

#[test]
fn a_device_whose_gateway_was_revoked_keeps_its_rows() {
    let (mut cluster, _) = moved();
    let let_go = LetGo {
        number: cluster.permit(OLD).number,
        states: vec![state("f1i1")],
        signature: OLD.into(),
        ..LetGo::default()
    };
    cluster.ask(OLD, PermitRequest { let_go: Some(let_go), ..at_a_start() });
    assert!(cluster.may_write(NEW));
    cluster.save(Change::Revoke { controller: NEW.into() });
    cluster.save(move_to(GATEWAYS[2]));
    assert_eq!(latches(cluster.permit(GATEWAYS[2])), latch_at(Number::ONE));
}

#[test]
fn a_gateway_that_was_never_permitted_a_device_with_kept_states_does_not_hold_it_or_lose_them() {
    for is_permitted in [false, true] {
        let (mut cluster, _) = moved();
        // It writes to other devices.
        assert!(!cluster.permit(NEW).terms.devices.is_empty());
        let number = cluster.permit(OLD).number;
        let let_go = Some(LetGo { number, states: vec![state("f1i1")], signature: OLD.into(), ..LetGo::default() });
        cluster.ask(OLD, PermitRequest { let_go, ..at_a_start() });
        assert!(!is_permitted || cluster.may_write(NEW));
        cluster.save(Change::rollback(None));
        assert_eq!(cluster.holders().len(), usize::from(is_permitted));
        assert_eq!(latches(cluster.permit(OLD)), latch_at(Number::ONE)[..usize::from(!is_permitted)]);
    }
}

#[test]
fn kept_states_go_from_the_holder_to_the_next_gateway() {
    let (mut cluster, _) = moved();
    // It has no say in the states of a device that it does not hold.
    let states = vec![state("f1i1"), state("f1i3")];
    let number = cluster.permit(OLD).number;
    let let_go = Some(LetGo { number, states, signature: OLD.into(), ..LetGo::default() });
    cluster.ask(OLD, PermitRequest { let_go, ..at_a_start() });
    assert_eq!((latches(cluster.permit(NEW)), cluster.permit("bus/f1b7").states), (latch_at(Number::ONE), vec![]));
}

#[test]
fn only_a_devices_own_gateway_changes_the_copy_of_its_rows_and_only_by_a_later_one() {
    let (mut cluster, _) = moved();
    let [first, last] = [(); 2].map(|()| cluster.permit(OLD));
    let states = vec![set(state("f1i1"), Number::ONE, &last)];
    let let_go = Some(LetGo { number: last.number, states, signature: OLD.into(), ..LetGo::default() });
    cluster.ask(OLD, PermitRequest { let_go, ..at_a_start() });
    let new = cluster.permit(NEW);
    let reset = |permit| set(state("f1i1"), Number::ZERO, permit);
    for (gateway, signer, permit) in [(OLD, OLD, &new), (NEW, OLD, &new), (NEW, NEW, &first)] {
        cluster.ask(gateway, telling_of(reset(permit), signer));
        assert_eq!(latches(cluster.permit(NEW)), latch_at(Number::ONE), "after the word of {signer} for {gateway}");
    }
    // A thief's row that claims a permit far ahead does not keep later ones out.
    cluster.ask(NEW, telling_of(reset(&Permit { number: u64::MAX, ..new.clone() }), NEW));
    let copy = cluster.permit(NEW).states.remove(0);
    assert_eq!(copy.columns[0].1, Number::ZERO);
    cluster.ask(NEW, telling_of(set(copy, Number::ONE, &new), NEW));
    assert_eq!(latches(cluster.permit(NEW)), latch_at(Number::ONE));
}

fn telling_of(row: SavedState, signer: &str) -> PermitRequest {
    PermitRequest { kept: Some(KeptRows { rows: vec![row], signature: signer.into() }.into()), ..at_a_start() }
}

#[test]
fn a_copy_from_before_its_state_was_dropped_is_void_though_it_is_declared_again_or_told_late() {
    let latch =
        "state latch(inverter; x: 0..1 starts 0) at inverter kept.\nnext latch(I, 1) if power(I, P, _), P > 9.\n";
    let declaring = |state: &str| deploy("latch.rules", &format!("{CURTAIL}{state}"));
    let others = [
        ("", true),
        (&latch.replace("x:", "y:"), true),
        (&latch.replace("0..1", "0..2"), false),
        (&latch.replace(" kept", ""), false),
    ];
    for (between, is_dropped) in others {
        let mut cluster = Cluster::of(3);
        cluster.save(declaring(latch));
        let [first, late] = [(); 2].map(|()| set(state("f1i1"), Number::ONE, &cluster.permit(OLD)));
        cluster.ask(OLD, telling_of(first, OLD));
        cluster.save(declaring(between));
        cluster.save(declaring(latch));
        let permit = cluster.ask(OLD, telling_of(late, OLD)).unwrap();
        assert_eq!(permit.states.is_empty(), is_dropped);
        let since = set(state("f1i1"), Number::ONE, &permit);
        assert_eq!(cluster.ask(OLD, telling_of(since.clone(), OLD)).unwrap().states, [since]);
    }
}

#[test]
fn a_released_device_comes_with_the_copy_of_its_rows_whatever_its_holder_goes_on_to_make_of_them() {
    let mut cluster = Cluster::of(3);
    let old = cluster.permit(OLD);
    let told = set(state("f1i1"), Number::ONE, &old);
    cluster.ask(OLD, telling_of(told.clone(), OLD));
    cluster.save(move_to(NEW));
    cluster.save(Change::Release { devices: vec!["inverter/f1i1".into()] });
    let new = cluster.permit(NEW);
    assert_eq!(latches(new.clone()), latch_at(Number::ONE));
    let mut with_no_permit = told.clone();
    with_no_permit.stamp.advance(Writer { start: 1, permit: None }, old.revision);
    for mut later in [set(told, Number::ZERO, &old), with_no_permit] {
        assert!(later.merge(&new.states[0], Some(new.series)));
    }
}

#[test]
fn a_release_waits_for_what_the_holders_hosts_remember() {
    let latch =
        "state latch(inverter; x: 0..1 starts 0) at inverter kept.\nnext latch(I, 1) if power(I, P, _), P > 9.\n";
    for (gateway, remembered) in [(OLD, latch_at(Number::ONE)), (NEW, Vec::new())] {
        let mut cluster = Cluster::of(3);
        cluster.save(deploy("latch.rules", &format!("{CURTAIL}{latch}")));
        let tripped = set(state("f1i1"), Number::ONE, &cluster.permit(OLD));
        cluster.save(move_to(NEW));
        let leader = cluster.settle(3);
        cluster.send_as("ann", leader, Change::Release { devices: vec!["inverter/f1i1".into()] });
        cluster.run_for(seconds(1));
        assert!(
            cluster
                .for_gateways
                .iter()
                .any(|it| matches!(it, ForGateways::Recollect(all) if *all == [NodeId::of(OLD)]))
        );
        let keeper = cluster.boards[leader].keeper.as_mut().unwrap();
        keeper.handle_remembered(NodeId::of(OLD), Vec::new());
        keeper.handle_remembered(NodeId::of(gateway), vec![tripped]);
        cluster.run_for(seconds(2));
        assert!(cluster.may_write(NEW));
        assert_eq!(latches(cluster.permit(NEW)), remembered);
    }
}

#[test]
fn a_release_is_refused_while_nothing_is_heard_of_the_holders_record() {
    let mut cluster = Cluster::of(3);
    let latch =
        "state latch(inverter; x: 0..1 starts 0) at inverter kept.\nnext latch(I, 1) if power(I, P, _), P > 9.\n";
    cluster.save(deploy("latch.rules", &format!("{CURTAIL}{latch}")));
    cluster.permit(OLD);
    cluster.save(move_to(NEW));
    cluster.assert_refuses(Change::Release { devices: vec!["inverter/f1i1".into()] }, "do not answer");
    cluster.save(Change::Revoke { controller: OLD.into() });
    assert!(cluster.may_write(NEW));
}

#[test]
fn a_program_is_not_removed_while_its_heir_lacks_a_trip() {
    let text = "table bus(id; controller) at controller. table inverter(id; bus) at bus.
        input power(inverter; kw: number) at inverter. output limit(inverter; kw: number) at inverter take min.
        failsafe limit(I, 0) if inverter(I, _). state latch(inverter; x: 0..1 starts 0) at inverter kept.
        next latch(I, 1) if power(I, P), P > 9. limit(I, 5 - 5 * X) if latch(I, X).";
    let mut cluster = Cluster::of(3);
    cluster.save(crate::operator::deploy_instead("main.rules", text));
    let tripped = set(state("f1i1"), Number::ONE, &cluster.permit(OLD));
    cluster.ask(OLD, telling_of(tripped, OLD));
    cluster.save(deploy("guard.rules", &format!("program guard. {text}")));
    let removal = || Change::remove(poletop_plan::ProgramName::MAIN).shelving_all();
    cluster.assert_refuses(removal(), "`latch` at 1 device, where `guard.latch` differs: inverter/f1i1");
    let heirs = set(SavedState { name: "guard.latch".into(), ..state("f1i1") }, Number::ONE, &cluster.permit(OLD));
    cluster.ask(OLD, telling_of(heirs, OLD));
    cluster.save(removal());
}

#[test]
fn no_permit_is_the_first_for_a_device_that_another_gateway_has_had() {
    let frees: [fn(&mut Cluster); 2] = [
        |cluster| {
            let number = cluster.permit(OLD).number;
            cluster.say_let_go(OLD, OLD, number);
        },
        |cluster| _ = cluster.save(Change::Release { devices: vec!["inverter/f1i1".into()] }),
    ];
    for free in frees {
        let (mut cluster, first) = moved();
        free(&mut cluster);
        assert_eq!((first.is_first, cluster.permit(NEW).is_first), (true, false));
    }
}

#[test]
fn a_gateway_that_is_in_no_slice_any_more_is_told_so() {
    let mut cluster = Cluster::of(5);
    let terms = Some(cluster.permit("feeder/f1").terms.digest());
    cluster.save(put("ceiling feeder=f1 pu=1.03"));
    for has_duties in [false, true] {
        let search = Some(Search { known: Revision(1), has_duties });
        let permit = cluster.ask("feeder/f1", PermitRequest { terms, search, ..at_a_start() });
        assert_eq!(permit.map(|it| (it.is_assigned(), it.revision)), has_duties.then_some((false, Revision(2))));
    }
}

#[test]
fn the_last_search_of_a_gateway_that_has_found_its_work_is_not_answered_later() {
    let mut cluster = Cluster::of(5);
    let permit = cluster.permit("bus/f1b7");
    let search = Some(Search { known: permit.revision, has_duties: false });
    let request = PermitRequest { terms: Some(permit.terms.digest()), search, ..at_a_start() };
    assert!(cluster.ask("bus/f1b7", request).is_none());
    cluster.run_for(seconds(2));
    cluster.for_gateways.clear();
    cluster.save(put("ceiling feeder=f1 pu=1.03"));
    cluster.run_for(seconds(1));
    assert!(!cluster.for_gateways.iter().any(|it| matches!(it, ForGateways::Permits { .. })));
}

#[test]
fn what_a_device_was_sent_is_taken_from_its_writer_alone_and_goes_with_it() {
    let command = |stamp| SentCommand {
        number: None,
        is_interrupted: false,
        device: state("f1i1").device,
        output: "close".into(),
        stamp,
        in_force: Some((Number::ONE, Sending { delivery: Delivery::Acknowledged, place: None }, NodeId::of(OLD))),
        later: Later::None,
    };
    let word =
        |signer: &str, stamp| Some(Box::new(SentCommands { commands: vec![command(stamp)], signature: signer.into() }));
    let (mut cluster, _) = moved();
    cluster.permit(NEW);
    for (gateway, signer) in [(NEW, NEW), (OLD, NEW)] {
        cluster.ask(gateway, PermitRequest { sent: word(signer, 9), ..at_a_start() });
    }
    let permit = cluster.ask(OLD, PermitRequest { sent: word(OLD, 1), ..at_a_start() }).unwrap();
    assert_eq!(permit.commands, [command(1)]);
    let let_go = Some(LetGo { number: permit.number, states: Vec::new(), signature: OLD.into(), ..LetGo::default() });
    cluster.ask(OLD, PermitRequest { let_go, sent: word(OLD, 3), ..at_a_start() });
    cluster.crash(0..5);
    cluster.start(0..5);
    cluster.settle(5);
    let permit = cluster.ask(NEW, PermitRequest { sent: word(NEW, 2), ..at_a_start() }).unwrap();
    assert_eq!(permit.commands, [command(3)]);
    cluster.save(Change::Revoke { controller: OLD.into() });
    assert_eq!(
        cluster.permit(NEW).commands,
        [SentCommand { number: None, is_interrupted: false, in_force: None, later: Later::Lost, ..command(4) }]
    );
}

/// The thief is found out only after its device has moved. The new gateway then has its record, and would tell of it again.
#[test]
fn no_stamp_of_a_stolen_gateway_makes_its_successors_commands_lose() {
    let word = |signer: &str, stamp, value| {
        let sending = Sending { delivery: Delivery::Acknowledged, place: None };
        let in_force = Some((Number::from_f64(value), sending, NodeId::of(signer)));
        let commands = vec![SentCommand {
            number: None,
            is_interrupted: false,
            device: state("f1i1").device,
            output: "close".into(),
            stamp,
            in_force,
            later: Later::None,
        }];
        PermitRequest { sent: Some(Box::new(SentCommands { commands, signature: signer.into() })), ..at_a_start() }
    };
    let mut cluster = Cluster::of(5);
    let number = cluster.permit(OLD).number;
    let last_of_its_own = (number + 1) * VERSIONS_IN_A_PERMIT - 1;
    assert_eq!(cluster.ask(OLD, word(OLD, last_of_its_own, 1.0)).unwrap().commands.len(), 1);
    for stamp in [last_of_its_own * 2, u64::MAX] {
        cluster.ask(OLD, word(OLD, stamp, 1.0));
    }
    cluster.save(move_to(NEW));
    cluster.save(Change::Release { devices: vec![state("f1i1").device.to_string()] });
    let open = word(NEW, cluster.permit(NEW).number * VERSIONS_IN_A_PERMIT + 1, 0.0);
    cluster.ask(NEW, open.clone());
    cluster.save(Change::Revoke { controller: OLD.into() });
    assert_eq!(cluster.permit(NEW).commands, open.sent.unwrap().commands);
}

/// A gateway sends a command again if its place has changed, but only if the record is its own, or from before a removal.
#[test]
fn the_commands_of_a_device_that_is_put_back_behind_another_gateway_count_only_at_their_place() {
    let sending = Sending { delivery: Delivery::Acknowledged, place: Some(7) };
    let command = |stamp, gateway| SentCommand {
        number: None,
        is_interrupted: false,
        device: state("f1i1").device,
        output: "close".into(),
        stamp,
        in_force: Some((Number::ONE, sending, gateway)),
        later: Later::None,
    };
    let sent = Some(Box::new(SentCommands { commands: vec![command(1, NodeId::of(OLD))], signature: OLD.into() }));
    let mut cluster = Cluster::of(5);
    cluster.permit(OLD);
    cluster.ask(OLD, PermitRequest { sent: sent.clone(), ..at_a_start() });
    cluster.save(grid_with("inverter", |text| text.replace("f1i1,f1b5,5\n", "")));
    let number = cluster.ask(OLD, PermitRequest { sent, ..at_a_start() }).unwrap().number;
    cluster.say_let_go(OLD, OLD, number);
    cluster.save(move_to(NEW));
    assert_eq!(cluster.permit(NEW).commands, [command(2, SentCommand::BEFORE_A_REMOVAL)]);

    // Nobody has looked at the place yet, so a move changes nothing.
    cluster.save(move_to(GATEWAYS[2]));
    assert_eq!(cluster.permit(NEW).commands, [command(2, SentCommand::BEFORE_A_REMOVAL)]);

    // Once a gateway has found the same place, the next takes it for the same equipment, whatever its place.
    let sent = Some(Box::new(SentCommands { commands: vec![command(3, NodeId::of(NEW))], signature: NEW.into() }));
    let number = cluster.ask(NEW, PermitRequest { sent, ..at_a_start() }).unwrap().number;
    cluster.say_let_go(NEW, NEW, number);
    assert_eq!(cluster.permit(GATEWAYS[2]).commands, [command(3, NodeId::of(NEW))]);
}

#[test]
fn a_command_that_the_keepers_hear_of_after_its_device_was_removed_counts_only_at_its_place() {
    let in_force = Some((Number::ONE, Sending { delivery: Delivery::Acknowledged, place: Some(7) }, NodeId::of(OLD)));
    let commands = vec![SentCommand {
        number: None,
        is_interrupted: false,
        device: state("f1i1").device,
        output: "close".into(),
        stamp: 1,
        in_force,
        later: Later::None,
    }];
    let mut cluster = Cluster::of(5);
    cluster.permit(OLD);
    cluster.save(grid_with("inverter", |text| text.replace("f1i1,f1b5,5\n", "")));
    let sent = Some(Box::new(SentCommands { commands, signature: OLD.into() }));
    let number = cluster.ask(OLD, PermitRequest { sent, ..at_a_start() }).unwrap().number;
    cluster.say_let_go(OLD, OLD, number);
    cluster.save(move_to(NEW));
    assert_eq!(cluster.permit(NEW).commands[0].in_force.unwrap().2, SentCommand::BEFORE_A_REMOVAL);
}

/// The old gateway has told the keepers that f1i1 was sent a command, and may send more.
fn with_a_command(delivery: Delivery) -> (Cluster, SentCommand) {
    let (in_force, later) =
        (Some((Number::ONE, Sending { delivery, place: None }, NodeId::of(OLD))), Later::OnDiskOf(NodeId::of(OLD)));
    let command = SentCommand {
        number: None,
        is_interrupted: false,
        device: state("f1i1").device,
        output: "close".into(),
        stamp: 100,
        in_force,
        later,
    };
    let sent = Some(Box::new(SentCommands { commands: vec![command.clone()], signature: OLD.into() }));
    let mut cluster = Cluster::of(5);
    cluster.permit(OLD);
    assert_eq!(
        cluster.ask(OLD, PermitRequest { sent, ..at_a_start() }).unwrap().commands,
        std::slice::from_ref(&command)
    );
    (cluster, command)
}

/// A revoked gateway may have been a thief's, so the keepers keep only that something may have been sent.
#[test]
fn a_command_is_not_given_again_when_its_gateway_is_revoked_and_replaced() {
    let (mut cluster, command) = with_a_command(Delivery::Acknowledged);
    cluster.save(Change::Revoke { controller: OLD.into() });
    cluster.save(move_to(NEW));
    assert!(cluster.may_write(NEW));
    assert_eq!(
        cluster.permit(NEW).commands,
        [SentCommand {
            number: None,
            is_interrupted: false,
            stamp: 101,
            in_force: None,
            later: Later::Lost,
            ..command
        }]
    );
}

#[test]
fn only_a_holder_that_lets_go_closes_its_record_of_commands() {
    for has_let_go in [true, false] {
        let (mut cluster, command) = with_a_command(Delivery::Acknowledged);
        cluster.save(move_to(NEW));
        if has_let_go {
            let number = cluster.permit(OLD).number;
            cluster.say_let_go(OLD, OLD, number);
        } else {
            cluster.save(Change::Release { devices: vec![state("f1i1").device.to_string()] });
        }
        let closed =
            SentCommand { number: None, is_interrupted: false, stamp: 101, later: Later::None, ..command.clone() };
        assert_eq!(cluster.permit(NEW).commands, [if has_let_go { closed } else { command }]);
    }
}

#[test]
fn an_operator_settles_a_command_in_doubt_once_and_its_gateway_is_told() {
    let send = |output: &str| Change::SendCommand { device: "inverter/f1i1".into(), output: output.into() };
    let dismiss = Change::DismissCommand { device: "inverter/f1i1".into(), output: "close".into() };
    for (change, delivery) in [(send("close"), Delivery::Failed), (dismiss, Delivery::Acknowledged)] {
        let (mut cluster, _) = with_a_command(Delivery::Unknown);
        let Permit { terms, commands, .. } = cluster.permit(OLD);
        cluster.assert_refuses(send("open"), "no command open to inverter/f1i1 is in doubt");
        cluster.save(change);
        cluster.assert_refuses(send("close"), "no command close to inverter/f1i1 is in doubt");
        let permit =
            cluster.ask(OLD, PermitRequest { terms: Some(terms.digest_with(&commands)), ..at_a_start() }).unwrap();
        assert_eq!(permit.commands[0].delivery(), Some(delivery));
    }
}

#[test]
fn numbers_rise_though_every_keeper_is_restored_from_a_backup() {
    let mut cluster = Cluster::of(3);
    let backup: Vec<_> = cluster.boards.iter().map(|board| board.disk.clone()).collect();
    let before = (0..20).map(|_| cluster.permit(OLD).number).max().unwrap();
    cluster.crash(0..3);
    cluster.boards.iter_mut().zip(backup).for_each(|(board, disk)| board.disk = disk);
    cluster.start(0..3);
    cluster.settle(3);
    assert!(cluster.permit(OLD).number > before, "if the gateway has lost its disk too, its versions would fall");
}

#[test]
fn removed_devices_are_remembered_while_a_rollback_could_bring_them_back_and_then_only_the_last_few_hundred() {
    let device = |nth: u64| DeviceName { table: "inverter".into(), id: format!("x{nth}").into() };
    let rows = String::from_iter((0..2_000).map(|nth| format!("x{nth},f1b5,1\n")));
    let with_them = || grid_with("inverter", |text| format!("{text}{rows}"));
    let mut cluster = Cluster::of(3);
    cluster.save(with_them());
    cluster.permit(OLD);
    let command = |nth| SentCommand {
        number: None,
        is_interrupted: false,
        device: device(nth),
        output: "close".into(),
        stamp: 1 + nth,
        in_force: None,
        later: Later::None,
    };
    let sent = Some(Box::new(SentCommands { commands: (0..2_000).map(command).collect(), signature: OLD.into() }));
    assert_eq!(cluster.ask(OLD, PermitRequest { sent, ..at_a_start() }).unwrap().commands.len(), 2_000);

    // The keepers have three grid models.
    for (later_models, remembered) in [(1, (2_000, Some(1))), (2, (500, Some(1_501)))] {
        cluster.save(grid_with("inverter", str::to_owned));
        let held = cluster.permit(OLD);
        assert_eq!(held.commands.len(), 2_000, "they are still held");
        cluster.say_let_go(OLD, OLD, held.number);
        for nth in 0..later_models {
            cluster.save(grid_with("inverter", |text| format!("{text}y{later_models}{nth},f1b6,1\n")));
        }
        cluster.permit(OLD);
        cluster.save(with_them());
        let kept = cluster.permit(OLD).commands;
        assert_eq!((kept.len(), kept.iter().map(|it| it.stamp).min()), remembered);
    }
}

#[test]
fn calendars_that_leap_at_every_start_do_not_use_the_numbers_up() {
    let mut cluster = Cluster::of(3);
    for _ in 0..100 {
        cluster.crash(0..3);
        cluster.boards.iter_mut().for_each(|board| board.calendar_ahead_s += 31 * 86_400);
        cluster.start(0..3);
        cluster.settle(3);
    }
    // A gateway takes none over about 922 million.
    assert!(cluster.permit(OLD).number < 500_000_000);
}
