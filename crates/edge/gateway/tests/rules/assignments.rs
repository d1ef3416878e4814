//! What a thief can and cannot do to a gateway, with a stolen pole or a stolen keeper.

use poletop_gateway::Source::{Failsafe, Lapse, Rule};
use poletop_plan::Revision;
use poletop_plan::permit::{Permit, SealedPermits};
use poletop_protocol::message::{Message, Receipt, encode};
use poletop_protocol::timing::TICK;

use crate::host::{GATEWAY, HOSTS, Plan, id, leased, revocation, seal_of};
use crate::leases::limited;
use crate::rig::{Answer, LEASE, Rig, START, THIEF, ms, set};

const LAST_OF_THE_GENERATION: u64 = 999_999_999;

fn revision(rig: &Rig) -> u64 {
    rig.gateway.assignment().unwrap().revision.0
}

fn thiefs(revision: u64) -> Plan {
    let outputs = [leased("limit", 99.0), leased("junk", 99.0)];
    Plan { sealer: "keeper-stolen", hosts: vec!["thief"], ..Plan::new(revision, outputs) }
}

pub fn after_revoking(names: &[&str]) -> Plan {
    let revision = Revision::first_of(names.len() as u64).0;
    let revocations = names.iter().map(|name| revocation(name)).collect();
    Plan { revocations, ..Plan::new(revision, [leased("limit", 1.5)]) }
}

#[test]
fn an_assignment_is_taken_from_anyone_but_only_if_it_is_sealed_newer_and_its_own() {
    let mut rig = Rig::new(Plan::new(5, [leased("limit", 1.5)]));
    let plan = |revision| Plan::new(revision, [leased("limit", 99.0)]);
    for refused in [Plan { sealer: "pole", ..plan(6) }, Plan { gateway: "bus/c", ..plan(6) }, plan(5), plan(4)] {
        rig.say(0, refused.message());
    }
    rig.say(0, plan(LAST_OF_THE_GENERATION + 1).message());
    assert_eq!((revision(&rig), rig.gateway.counters().forged), (5, 2));

    let bytes = encode(&plan(6).sealed());
    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1;
        if let Ok(damaged) = postcard::from_bytes(&damaged) {
            rig.say(0, Message::Assignment(damaged, Vec::new(), Default::default(), Vec::new()));
            // Any faster, and they would be over the sender's ration, and not looked at.
            rig.wait(TICK);
        }
    }
    assert_eq!((revision(&rig), rig.gateway.counters().links.excessive), (5, 0));
    rig.say(THIEF, plan(6).message());
    assert_eq!(revision(&rig), 6);
}

#[test]
fn an_old_plan_on_the_disk_does_not_bring_a_hosts_old_address_back() {
    let mut rig = limited();
    rig.deploy(Plan { address: "new", ..Plan::new(2, [leased("limit", 1.5)]) });
    rig.restart(rig.disk.clone());
    assert_eq!(&*rig.contacts.iter().rfind(|contact| *contact.name == *HOSTS[0]).unwrap().address, "new");
}

#[test]
fn an_answer_from_a_controller_that_is_no_host_is_refused_and_counted() {
    let mut rig = limited();
    rig.answer(THIEF, [set(9.0)]);
    assert_eq!((rig.written(), rig.gateway.counters().forged), (vec![], 1));
}

#[test]
fn a_claim_that_there_is_a_newer_slice_stops_nothing() {
    let mut rig = limited();
    rig.restart(rig.disk.clone());
    for claim in 1..=12 {
        rig.say(
            1,
            Message::Receipt(Receipt {
                revision: Revision(claim << 40),
                is_assigned: true,
                is_depot: true,
                is_strained: false,
                remit: None,
                record: Default::default(),
            }),
        );
        rig.wait(TICK);
    }
    rig.answer(0, [set(9.0)]);
    assert_eq!(rig.written(), [(1.5, Failsafe), (9.0, Rule)]);
}

#[test]
fn the_highest_claims_of_a_stolen_host_end_with_its_revocation() {
    let mut rig = crate::leases::long_limited_to(99.0);
    let lie = Answer { news: Some(u32::MAX / 2), ..[set(99.0)].into() };
    rig.answer(0, lie.clone());
    rig.answer(1, [set(9.0)]);
    assert_eq!(rig.written(), [(99.0, Rule)], "until then it wins");

    // Even a list of hosts that still had it would not let it back in.
    rig.hosts[1].note = None;
    rig.deploy(after_revoking(&["first"]));
    assert!(rig.hosts[1].note.is_some(), "the twin was not asked");
    rig.answer(1, Answer { revision: Some(1), ..[set(9.0)].into() });
    assert_eq!(rig.written(), [(1.5, Lapse), (9.0, Rule)]);
    for round in 0..30 {
        if round == 10 {
            rig.restart(rig.disk.clone());
        }
        rig.answer(0, lie.clone());
        rig.answer(1, [set(9.0)]);
        rig.wait(TICK);
    }
    assert_eq!(rig.written(), [(9.0, Rule); 2]);
}

#[test]
fn what_a_revoked_host_asked_for_lapses_at_once_and_its_standby_takes_over() {
    let mut rig = limited();
    rig.answer(0, [set(99.0)]);
    rig.wait(ms(5));
    rig.written();
    let learnt = rig.now;
    rig.deploy(after_revoking(&["first"]));
    assert_eq!((rig.written(), rig.writes.last().unwrap().0), (vec![(1.5, Lapse)], learnt));
    rig.answer(0, [set(99.0)]);
    rig.wait(LEASE * 10);
    assert_eq!(rig.written(), []);
    rig.answer(1, [set(9.0)]);
    assert_eq!(rig.written(), [(9.0, Rule)]);
}

#[test]
fn a_revoked_hosts_renewal_does_not_prolong_an_honest_lease() {
    let mut rig = limited();
    rig.answer(1, [set(9.0)]);
    let granted = rig.now;
    rig.wait(ms(1_000));
    rig.answer(0, [set(9.0)]);
    rig.deploy(after_revoking(&["first"]));
    rig.wait(LEASE);
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Lapse)]);
    rig.assert_written_by(granted + LEASE);
}

#[test]
fn word_of_a_revocation_sends_the_gateway_to_a_standby_before_the_proof_has_come() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    let plan = Plan { hosts: HOSTS[1..].to_vec(), ..after_revoking(&["first"]) };
    rig.hosts[1].note = None;
    rig.say(1, Message::Assignment(Box::new(plan.sealed()), Vec::new(), Default::default(), Vec::new()));
    assert!(rig.hosts[1].note.is_some() && revision(&rig) == 1);
    rig.answer(0, [set(99.0)]);
    rig.answer(1, [set(9.0)]);
    rig.deploy(plan);
    assert_eq!(rig.written(), [(9.0, Rule)]);
}

#[test]
fn revoking_a_dead_host_leaves_alone_what_its_standby_has_renewed() {
    let mut rig = limited();
    rig.answer(0, [set(9.0)]);
    rig.reach_only(&[1, 2]);
    rig.answer(1, [set(9.0)]);
    rig.keepers.has_leader = false;
    rig.deploy(after_revoking(&["first"]));
    // The old plan goes on until the new one's deadline.
    for _ in 0..3 {
        rig.answer(1, Answer { revision: Some(1), ..[set(9.0)].into() });
        rig.wait(ms(1_000));
    }
    assert_eq!(rig.written(), [(9.0, Rule)]);
    for _ in 0..2 {
        rig.answer(1, [set(8.0)]);
        rig.wait(ms(1_000));
    }
    assert_eq!(rig.written(), [(8.0, Rule)]);
}

#[test]
fn neither_a_thiefs_failsafe_nor_its_outputs_outlive_the_stolen_keepers_revocation() {
    for restarts in [false, true] {
        let mut rig = limited();
        rig.hosts[THIEF].plan = thiefs(LAST_OF_THE_GENERATION);
        rig.say(THIEF, thiefs(LAST_OF_THE_GENERATION).message());
        rig.wait(TICK);
        rig.answer(THIEF, [set(50.0), set(50.0)]);
        rig.wait(LEASE * 2);
        assert!(rig.gateway.in_force().all(|write| (write.value.to_f64(), write.source) == (99.0, Lapse)));

        // No honest host answers yet, so only the assignment can put it right.
        rig.deploy(after_revoking(&["keeper-stolen"]));
        if restarts {
            rig.restart(rig.disk.clone());
            rig.wait(START);
        }
        assert_eq!((&*rig.last().output, rig.last().value.to_f64()), ("limit", 1.5));
        assert!(rig.gateway.commands().map(|(output, _)| &*output.name).eq(["limit"]));
        rig.written();
        rig.say(THIEF, thiefs(Revision::first_of(1).0 + 7).message());
        rig.answer(THIEF, Answer { revision: Some(LAST_OF_THE_GENERATION), ..[set(50.0), set(50.0)].into() });
        rig.wait(ms(10));
        rig.answer(0, [set(9.0)]);
        assert_eq!((rig.written(), revision(&rig)), (vec![(9.0, Rule)], Revision::first_of(1).0));
    }
}

#[test]
fn a_revocation_that_no_administrator_signed_shuts_nobody_out() {
    let mut rig = limited();
    let mut plan = after_revoking(&["first"]);
    plan.revocations[0].signature.clear();
    rig.say(THIEF, plan.message());
    rig.answer(0, [set(9.0)]);
    assert_eq!((rig.written(), revision(&rig)), (vec![(9.0, Rule)], 1));
}

#[test]
fn a_revocation_that_no_keeper_has_sealed_shuts_nobody_out() {
    let mut rig = limited();
    let signed = Vec::from(HOSTS.map(revocation));
    for sealed in [Plan::new(1, [leased("limit", 1.5)]).sealed(), after_revoking(&["other"]).sealed()] {
        rig.say(THIEF, Message::Assignment(Box::new(sealed), signed.clone(), Default::default(), Vec::new()));
    }
    rig.answer(0, [set(9.0)]);
    assert_eq!((rig.written(), revision(&rig)), (vec![(9.0, Rule)], 1));
}

#[test]
fn a_gateway_needs_only_the_revocations_that_it_lacks_and_remembers_them_with_no_assignment() {
    let mut rig = limited();
    rig.say(0, after_revoking(&["one"]).message());
    let plan = after_revoking(&["one", "keeper-stolen"]);
    rig.say(
        0,
        Message::Assignment(Box::new(plan.sealed()), plan.revocations[1..].to_vec(), Default::default(), Vec::new()),
    );
    assert_eq!(revision(&rig), plan.revision);

    dismiss(&mut rig, "keeper", plan.revision + 1);
    rig.restart(rig.disk.clone());
    rig.say(THIEF, thiefs(7).message());
    assert_eq!(revision(&rig), 1, "it has only what the stub hosts have");
}

/// Answers the gateway's next request with a permit which says that it is in no slice.
fn dismiss(rig: &mut Rig, sealer: &'static str, revision: u64) {
    rig.keepers.has_leader = false;
    rig.say(0, Message::Summons(Vec::new()));
    rig.wait(ms(1_000));
    let (gateway, nonce, terms) = (id(GATEWAY), rig.keepers.request.as_ref().unwrap().nonce, Default::default());
    let (revision, hosts) = (Revision(revision), Vec::new());
    let permit = Permit {
        series: Default::default(),
        is_first: false,
        states: Vec::new(),
        commands: Vec::new(),
        gateway,
        nonce,
        number: 1,
        revision,
        terms,
        standing: poletop_plan::permit::Standing::Unassigned,
        hosts,
    };
    rig.say(0, Message::Permits(SealedPermits::new(vec![permit], seal_of(sealer))));
    assert!(rig.gateway.assignment().unwrap().duties.is_empty());
}

#[test]
fn a_thiefs_permit_does_not_outlive_its_revocation() {
    let mut rig = limited();
    dismiss(&mut rig, "keeper-stolen", u64::MAX);
    rig.say(0, after_revoking(&["keeper-stolen"]).message());
    assert_eq!(revision(&rig), Revision::first_of(1).0);
}

#[test]
fn a_gateway_shows_its_assignment_only_once_no_controller_has_that() {
    for (forgetful, is_shown) in [(1.., false), (0.., true)] {
        let mut rig = crate::leases::limited();
        rig.hosts[forgetful].iter_mut().for_each(|host| host.plan.revision = 0);
        rig.wait(std::time::Duration::from_secs(30));
        assert_eq!(rig.hosts.iter().any(|host| host.showings > 0), is_shown);
    }
}

#[test]
fn an_abridged_assignment_is_short_and_counts_only_after_the_one_before() {
    let plan = |revision| Plan::new(revision, Vec::from_iter((0..200).map(|it| leased(&format!("limit{it}"), 1.5))));
    let after = |old: u64, new: u64| {
        let old = plan(old).sealed().open(&crate::host::Seals).unwrap().0;
        Message::Assignment(Box::new(plan(new).sealed().abridged(&old)), Vec::new(), Vec::new(), Vec::new())
    };
    assert!(encode(&after(1, 2)).len() < 250 && encode(&plan(2).message()).len() > 5_000);
    let mut rig = Rig::new(plan(1));
    rig.say(0, after(2, 3));
    assert_eq!((revision(&rig), rig.gateway.counters().forged), (1, 0));
    rig.say(0, after(1, 2));
    rig.wait(TICK);
    rig.hosts.iter_mut().for_each(|host| host.is_reachable = false);
    rig.restart(rig.disk.clone());
    assert_eq!(rig.gateway.assignment(), Some(&plan(2).sealed().open(&crate::host::Seals).unwrap().0));
}
