//! Enrolment and rotation on a running cluster. `cluster` has the boards' own folders, and `office` is the authority's.

use std::fs;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use poletop_edge::noise::Noise;
use poletop_plan::{KeyGeneration, NodeId};
use poletop_protocol::link::Links;
use poletop_protocol::{Instant, Message};
use poletop_trust::{Authority, Credentials, Identity, Role};

use crate::feeder::{CONTROLLERS, FAILSAFE, GATEWAYS, INVERTERS, NORMAL, RULES};
use crate::overrides::KEEPERS;
use crate::rig::{PATIENCE, Process, Rig};

const ENROLLED: &str = "bus/b3";
const OPERATORS: [&str; 3] = ["view", "operate", "administer"];
const RETIRE: &str = "rotate retire --all --below 3";

#[track_caller]
fn eventually(what: &str, holds: impl Fn() -> bool) {
    let start = std::time::Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        crate::feeder::sleep(0.2);
    }
}

impl Rig {
    fn key_file(&self, node: &str) -> PathBuf {
        self.config(node).with_file_name("credentials.pem")
    }

    fn open_an_office(&self) {
        let copy = "mkdir ../office && tar -c --exclude=data --exclude=log . | tar -x -C ../office";
        assert!(Command::new("sh").args(["-c", copy]).current_dir(&self.layout.0).status().unwrap().success());
    }

    /// Replaces a file in `cluster` with the office's.
    fn deliver(&self, file: &Path) {
        let in_office = self.layout.0.with_file_name("office").join(file.strip_prefix(&self.layout.0).unwrap());
        fs::copy(in_office, file).unwrap();
    }

    fn deliver_profiles(&self) {
        for profile in OPERATORS.map(|operator| self.layout.operator(operator)) {
            fs::copy(&profile, profile.with_extension("old")).unwrap();
            self.deliver(&profile);
        }
    }

    fn enrol(&self) {
        let board = format!("cluster/gateways/{ENROLLED}");
        self.expect(&format!("enrol request {ENROLLED} {board}"), 0, "stays here");
        self.expect(&format!("enrol sign {board}/request.pem --out office --yes"), 0, "Signed");
        self.expect(&format!("enrol accept office/gateways/{ENROLLED} {board}"), 0, "is ready");
    }

    /// How many of these keys get a session with the node. A good key calls after them, so its answer shows that all were heard.
    fn sessions_given(&self, node: &str, keys: &[Credentials]) -> usize {
        let (socket, callee) = (UdpSocket::bind("127.0.0.1:0").unwrap(), NodeId::of(node));
        socket.set_read_timeout(Some(Duration::from_millis(50))).unwrap();
        let caller = |(key, boot): (&Credentials, u64)| {
            Links::new(Instant(0), NodeId::of(&key.identity().name), boot, Box::new(Noise::new(key)))
        };
        let mut callers = Vec::from_iter(keys.iter().chain([&self.spare_key(9)]).zip(1..).map(caller));
        let (started, mut buffer) = (std::time::Instant::now(), [0; 1_500]);
        while callers[keys.len()].session_count() == 0 {
            assert!(started.elapsed() < PATIENCE, "{node} never answered");
            for links in &mut callers {
                links.set_time(Instant(0) + started.elapsed(), Instant::NEVER);
                links.introduce(callee);
                links.send(callee, Message::Ping);
                while let Some(datagram) = links.poll_datagram() {
                    socket.send_to(&datagram.bytes, self.relay.private(node)).unwrap();
                }
            }
            if let Ok((length, from)) = socket.recv_from(&mut buffer) {
                callers.iter_mut().for_each(|links| links.handle_datagram(from, &buffer[..length]));
            }
        }
        callers[..keys.len()].iter().map(Links::session_count).sum()
    }

    fn spare_key(&self, generation: u32) -> Credentials {
        let mut authority = Authority::load(&self.layout.authority_key()).unwrap();
        authority.generation = KeyGeneration(generation);
        authority.issue(&Identity::controller(&format!("spare {generation}"), Role::Pole, "north")).unwrap()
    }

    fn assert_refuses(&self, old_keys: &[Credentials]) {
        for node in CONTROLLERS.into_iter().chain(GATEWAYS) {
            assert_eq!(self.sessions_given(node, old_keys), 0, "at {node}");
        }
        for operator in OPERATORS {
            self.await_words(&format!("status --profile cluster/operators/{operator}.old"), "is retired");
        }
    }

    /// `i1` is overridden, `i2` follows its schedule, and the others the voltage. Gives the time.
    fn wait_for_all_in_force(&mut self, seconds: f64) -> f64 {
        self.wait_for(&["i1"], 20.0, 0.0);
        self.wait_for(&["i2"], 40.0, seconds);
        self.wait_for(&["i3", "i4"], NORMAL, seconds)
    }

    fn restart_with_no_disk(&mut self, gateway: &'static str) {
        self.stop(gateway);
        self.empty_disk(gateway);
        self.start(gateway);
    }
}

#[test]
fn a_gateway_is_enrolled_and_every_key_is_rotated_with_no_failsafe_and_each_old_key_is_refused_for_good() {
    let mut rig = Rig::feeder_running(&[RULES, crate::schedules::RULES].concat());
    let nodes = [&CONTROLLERS[..], &GATEWAYS].concat();
    rig.open_an_office();
    let key_of = |rig: &Rig, node| Credentials::load(&rig.key_file(node)).unwrap();
    let mut old_keys = Vec::from_iter(nodes.iter().map(|node| key_of(&rig, node)));

    fs::remove_file(rig.key_file(ENROLLED)).unwrap();
    rig.enrol();
    old_keys.push(key_of(&rig, ENROLLED));
    GATEWAYS.into_iter().for_each(|gateway| rig.trust_clock(gateway, true));
    rig.write_envelopes(&INVERTERS.map(|id| (id, -60, 9_000, if id == "i2" { 2 } else { 5 })));
    rig.expect("schedule envelope --from day.csv --zone UTC", 0, "Saved");
    rig.expect("override wo-1 limit --at-most 1 --on inverter/i1 --reason crew", 0, "Saved");
    rig.run(&["backup", "before.backup"]);
    let since = rig.wait_for_all_in_force(2.5);

    rig.expect("rotate issue --all --out office", 0, "enrol again   bus/b3");
    rig.expect(&format!("{RETIRE} --force"), 1, "s1 is a keeper, so it cannot be cut off");
    nodes.iter().filter(|&&node| node != ENROLLED).for_each(|node| rig.deliver(&rig.key_file(node)));
    rig.await_words(RETIRE, "bus/b3 still uses a key of generation 2\nerror: nothing is retired");
    rig.enrol();
    rig.await_words(RETIRE, "would retire the key of this very profile");
    rig.deliver_profiles();
    let stand_in = [rig.spare_key(2)];
    assert_eq!(rig.sessions_given("p1", &stand_in), 1);
    rig.await_words(RETIRE, "Saved as revision 1000000000: retire all keys below generation 3");
    eventually("all have the floor", || nodes.iter().all(|node| rig.sessions_given(node, &stand_in) == 0));
    rig.assert_refuses(&old_keys);
    // Until the last lease from before the floor has run out.
    let log = rig.log();
    rig.wait_for(&["i4"], NORMAL, log.now - log.last("i4").at + 2.5);
    rig.assert_untouched(&INVERTERS, since, "the rotation began");

    ["bus/b1", "bus/b2"].into_iter().for_each(|gateway| rig.restart_with_no_disk(gateway));
    rig.await_words("overrides wo-1", "1 of 1 devices have confirmed it");
    rig.wait_for_all_in_force(0.0);

    // Everything restarts, and the keepers come back from a backup that lacks the floor.
    nodes.iter().for_each(|node| rig.stop(node));
    KEEPERS.iter().for_each(|keeper| rig.empty_disk(keeper));
    nodes.iter().for_each(|node| rig.start(node));
    rig.await_words("status", "retired   all keys below generation 3");
    rig.run(&["restore", "before.backup", "--yes"]);
    rig.wait_for_all_in_force(0.0);
    rig.await_words("status", "retired   all keys below generation 3");
    rig.assert_refuses(&old_keys);
    rig.assert_untouched(&["i1"], since, "it was overridden");
}

#[test]
fn a_node_that_force_has_cut_off_is_back_once_it_has_its_key_and_neither_a_historian_nor_the_next_leader_needs_a_restart()
 {
    let mut rig = Rig::feeder();
    let address = poletop_ports::unused().to_string();
    let mut historian = rig.poletop(&["historian", "history", "--listen", &address, "--look", "1s"]);
    let _historian = Process(historian.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    rig.open_an_office();
    rig.expect("rotate issue p9 --out office", 1, "there is no controller, gateway or operator `p9`");
    rig.expect("rotate retire p9 --below 2", 1, "has no controller or gateway p9");
    rig.expect("rotate issue --all --out office", 0, "generation 2");
    let late = ["p3", "bus/b4"];
    for node in CONTROLLERS.into_iter().chain(GATEWAYS).filter(|node| !late.contains(node)) {
        rig.deliver(&rig.key_file(node));
    }
    rig.deliver_profiles();
    let retire = "rotate retire --all --below 2";
    let named = "bus/b4 still uses a key of generation 1\np3 still uses a key of generation 1\nerror";
    eventually("only those two are named", || rig.try_command(retire).1.starts_with(named));
    rig.expect("rotate retire p3 --operator --below 2", 1, "nothing is retired");
    rig.expect(&format!("{retire} --force"), 0, "Saved");
    rig.wait_for(&["i4"], FAILSAFE, 0.0);
    late.iter().for_each(|node| rig.deliver(&rig.key_file(node)));
    rig.wait_for(&INVERTERS, NORMAL, 0.0);
    rig.await_words(retire, "retired already");

    let alarms = format!("alarms --historian {address}");
    rig.await_words(&format!("{alarms} --profile cluster/operators/view.old"), "is retired");
    eventually("the historian serves a new key", || rig.try_command(&alarms).0 == Some(0));

    rig.kill(&rig.client().status().unwrap().name);
    rig.await_words("put off inverter=i1", "Saved");
    rig.wait_for(&["i1"], 0.0, 0.0);
}

impl Rig {
    fn rotate_every_key(&self) {
        self.open_an_office();
        self.expect("rotate issue --all --out office", 0, "generation 2");
        CONTROLLERS.into_iter().chain(GATEWAYS).for_each(|node| self.deliver(&self.key_file(node)));
        self.deliver_profiles();
        self.await_words("rotate retire --all --below 2", "Saved");
    }

    fn saved_by(&self, gateway: &str) -> Vec<u8> {
        let files = fs::read_dir(self.config(gateway).with_file_name("data")).unwrap().flatten();
        files.flat_map(|file| fs::read(file.path()).unwrap_or_default()).collect()
    }
}

#[test]
fn a_lift_outlasts_the_rotation_of_every_key_and_then_the_loss_of_the_keepers_log() {
    let mut rig = Rig::feeder();
    rig.expect("override wo-1 limit --at-most 1 --on inverter/i2 --reason crew", 0, "Saved");
    rig.wait_for(&["i2"], 20.0, 0.0);
    rig.run(&["backup", "before.backup"]);
    rig.expect("lift wo-1", 0, "Saved");
    rig.wait_for(&["i2"], NORMAL, 0.0);
    CONTROLLERS.iter().for_each(|node| rig.stop(node));
    CONTROLLERS.iter().for_each(|node| rig.start(node));
    rig.rotate_every_key();
    // A manifest's list of slices, with only the first revision of the next generation.
    let slices = [1, 0x80, 0x94, 0xeb, 0xdc, 3];
    eventually("the lift is sealed afresh", || rig.saved_by("bus/b2").windows(slices.len()).any(|it| it == slices));

    let nodes = [&CONTROLLERS[..], &GATEWAYS].concat();
    nodes.iter().for_each(|node| rig.stop(node));
    KEEPERS.iter().for_each(|keeper| rig.empty_disk(keeper));
    let since = rig.log().now;
    nodes.iter().for_each(|node| rig.start(node));
    rig.await_words("status", "retired   all keys below generation 2");
    rig.run(&["restore", "before.backup", "--yes"]);
    rig.await_words("overrides", "No override is in force");
    rig.wait_for_steady(&INVERTERS, NORMAL);
    assert!(rig.log().since("i2", since).iter().all(|change| change.percent != 20.0));
}

#[test]
fn a_revocation_by_an_old_key_comes_back_to_restored_keepers_that_have_retired_that_key_again() {
    let mut rig = Rig::feeder();
    rig.run(&["backup", "before.backup"]);
    rig.expect("revoke --operator view", 0, "Saved");
    let since = rig.wait_for(&INVERTERS, NORMAL, 2.5);
    rig.rotate_every_key();
    rig.expect("put off inverter=i1", 0, "Saved");
    rig.wait_for(&["i1"], 0.0, 2.5);
    rig.assert_untouched(&INVERTERS[1..], since, "the rotation began");

    CONTROLLERS.into_iter().chain(GATEWAYS).for_each(|node| rig.stop(node));
    for keeper in KEEPERS {
        rig.empty_disk(keeper);
        rig.start(keeper);
    }
    rig.run(&["restore", "before.backup", "--yes"]);
    rig.expect("rotate retire administer --operator --below 2", 0, "Saved");
    assert_eq!(rig.client().status().unwrap().revoked_operators, [""; 0]);
    CONTROLLERS.into_iter().filter(|node| !KEEPERS.contains(node)).for_each(|node| rig.start(node));
    eventually("the revocation is back", || rig.client().status().unwrap().revoked_operators == ["view"]);
}
