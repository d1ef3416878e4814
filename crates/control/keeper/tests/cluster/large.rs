//! What a large grid does to the keepers. Slow chores stand in for its size.

use std::collections::{BTreeMap, BTreeSet};

use poletop_keeper::{Answer, Change, Role};
use poletop_plan::NodeId;
use poletop_plan::permit::{ForGateways, LetGo, Permit, PermitRequest};

use crate::bench::{Cluster, NAMES, seconds};
use crate::operator::{grid_with, put};
use crate::permits::at_a_start;

const MOVED: usize = 2_200;

/// Of a megabyte.
fn large_deploy() -> Change {
    grid_with("notes", |_| {
        String::from_iter(["text\n".to_owned()].into_iter().chain((0..1_000).map(|row| format!("{row:0999}\n"))))
    })
}

/// Each meter has a gateway of its own.
fn meters_at(side: &str) -> Change {
    grid_with("meter", |_| {
        "id,gateway\n".to_owned() + &String::from_iter((0..MOVED).map(|at| format!("m{at},{side}{at}\n")))
    })
}

/// Gateways that ask twice a second, by way of three depots for each 200 of them, and check every permit that they take.
#[derive(Default)]
struct Fleet {
    gateways: BTreeMap<NodeId, (String, Option<Permit>)>,
    writers: BTreeMap<String, NodeId>,
}

impl Fleet {
    fn start(&mut self, side: &str, count: usize) {
        self.gateways.extend((0..count).map(|at| format!("{side}{at}")).map(|name| (NodeId::of(&name), (name, None))));
    }

    fn ask(&self, cluster: &mut Cluster) {
        let request = |(&id, (name, last)): (&NodeId, &(String, Option<Permit>))| {
            let Some(last) = last else { return (id, at_a_start()) };
            let let_go = (!last.terms.held.is_empty()).then(|| LetGo {
                overrides: Vec::new(),
                awaited: Default::default(),
                number: last.number,
                states: Vec::new(),
                signature: name.clone().into(),
            });
            (id, PermitRequest { nonce: last.number, terms: Some(last.terms.digest()), let_go, ..at_a_start() })
        };
        let requests = Vec::from_iter(self.gateways.iter().map(request));
        for at in 0..NAMES.len() {
            let Some(keeper) = &mut cluster.boards[at].keeper else { continue };
            for (area, requests) in (0..).zip(requests.chunks(200)) {
                (0..3).for_each(|depot| keeper.handle_permit_requests(NodeId(3 * area + depot), requests.to_vec()));
            }
            cluster.drive(at);
        }
    }

    fn take_permits(&mut self, cluster: &mut Cluster) {
        for message in cluster.for_gateways.drain(..) {
            let ForGateways::Permits { sealed, .. } = message else { continue };
            sealed.permits.iter().for_each(|permit| self.take(permit));
        }
    }

    fn take(&mut self, permit: &Permit) {
        let (name, last) = self.gateways.get_mut(&permit.gateway).unwrap();
        if permit.nonce != last.as_ref().map_or(0, |last| last.number) {
            return;
        }
        assert!(permit.number > permit.nonce, "the versions of {name} have fallen");
        for device in last.replace(permit.clone()).iter().flat_map(|last| &last.terms.devices) {
            self.writers.remove(&device.to_string());
        }
        for device in &permit.terms.devices {
            assert_eq!(self.writers.insert(device.to_string(), permit.gateway), None, "{device} has two writers");
        }
    }

    fn permitted(&self) -> usize {
        self.gateways.values().filter(|(_, permit)| permit.is_some()).count()
    }

    fn writing(&self, side: &str) -> usize {
        self.writers.values().filter(|gateway| self.gateways[gateway].0.starts_with(side)).count()
    }

    fn run_until(&mut self, cluster: &mut Cluster, limit_s: u64, is_done: impl Fn(&Fleet) -> bool) {
        for step in 0..limit_s * 100 {
            if is_done(self) {
                return;
            }
            if step % 50 == 0 {
                self.ask(cluster);
            }
            cluster.run_for(seconds(1) / 100);
            self.take_permits(cluster);
        }
        panic!("after {limit_s} s, {} have permits and {} devices have writers", self.permitted(), self.writers.len());
    }
}

#[test]
fn the_leader_keeps_its_place_while_every_keeper_takes_many_elections_worth_of_time_over_a_deploy() {
    let mut cluster = Cluster::of(5);
    let (leader, began) = (cluster.settle(5), cluster.now);
    cluster.slow_chores(800);
    let ticket = cluster.send_as("ann", leader, large_deploy());
    cluster.run_until(seconds(120), |it| it.answers.contains_key(&ticket) || it.with_role(Role::Leader) != [leader]);
    assert!(matches!(cluster.answers.get(&ticket), Some(Answer::Saved { .. })) && cluster.now - began > seconds(20));
}

#[test]
fn a_large_deploy_is_saved_once_whenever_its_leader_is_killed() {
    for tenths in (1..40).step_by(3) {
        let mut cluster = Cluster::of(5);
        cluster.save(put("ceiling feeder=f1 pu=1.04"));
        let leader = cluster.settle(5);
        cluster.slow_chores(60);
        let ticket = cluster.send_as("ann", leader, large_deploy());
        cluster.run_for(seconds(tenths) / 10);
        cluster.crash([leader]);
        cluster.run_for(seconds(15));
        let id = cluster.requests[ticket.0 as usize].clone();
        assert!(matches!(cluster.try_as(&id, &large_deploy()), Some(Answer::Saved { revision: 3, .. })), "{tenths}");
        assert!(cluster.has("ceiling feeder=f1 pu=1.04"));
    }
}

#[test]
fn after_a_blackout_permits_wait_for_no_compile_and_outlast_the_death_of_the_leader() {
    let (mut cluster, mut fleet) = (Cluster::of(5), Fleet::default());
    cluster.save(put("ceiling feeder=f1 pu=1.04"));
    let before = ["bus/f1b5", "bus/f2b1"].map(|gateway| cluster.permit(gateway));
    cluster.for_gateways.clear();
    cluster.crash(0..5);
    cluster.compile_time = seconds(1_000);
    cluster.slow_chores(30);
    cluster.start(0..5);
    fleet.start("bus/f1b", 3_000);
    fleet.start("bus/f2b", 3_000);
    fleet.run_until(&mut cluster, 10, |fleet| fleet.permitted() > 0);
    assert!(fleet.permitted() < 6_000);
    cluster.crash(cluster.with_role(Role::Leader));
    fleet.run_until(&mut cluster, 10, |fleet| fleet.permitted() == 6_000);
    assert_eq!(BTreeSet::from_iter(before.iter().map(|it| it.revision)).len(), 2);
    for before in before {
        let after = fleet.gateways[&before.gateway].1.clone().unwrap();
        assert!(after.number > before.number);
        assert_eq!(after, Permit { number: after.number, nonce: after.nonce, is_first: false, ..before });
    }
}

#[test]
fn thousands_of_devices_move_with_one_writer_each_though_the_leader_is_killed_twice() {
    let (mut cluster, mut fleet) = (Cluster::of(5), Fleet::default());
    cluster.save(meters_at("old"));
    fleet.start("old", MOVED);
    fleet.start("new", MOVED);
    fleet.run_until(&mut cluster, 5, |fleet| fleet.permitted() == 2 * MOVED);
    cluster.save(meters_at("new"));
    cluster.crash(cluster.with_role(Role::Leader));
    fleet.run_until(&mut cluster, 10, |fleet| fleet.writing("new") > 0);
    assert!(fleet.writing("new") < MOVED);
    cluster.crash(cluster.with_role(Role::Leader));
    fleet.run_until(&mut cluster, 10, |fleet| fleet.writing("new") == MOVED);
}
