//! Boards die, come, go and lose their disks, while a pump stays under control. The plant's record is the judge.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use poletop_plan::{NodeId, OutputKind, Revision, SealedSlice};
use poletop_plant::process::{Command, Setup, Shard};
use poletop_record::{Source, Time, Write};
use poletop_trust::{Credentials, Purpose};
use serde_json::{Value, json};

use crate::cluster::{Cluster, POLETOP};

/// Longer than any lease.
const LEASE: Duration = Duration::from_secs(3);

/// The keepers `a`, `b` and `c`, and the spare `d`, in one area.
struct Station {
    cluster: Cluster,
    plant: Shard,
    origin: SystemTime,
}

impl Station {
    /// With the pump on the spare, held to 1 kW.
    fn start() -> Station {
        let cluster = Cluster::start(&["a", "b", "c", "d"].map(|name| (name, "s")));
        cluster.write("scenario.toml", "grid = \"cluster/grid\"\nprogram = \"first.rules\"\nseconds = 600\n");
        let scenario = poletop_scenario::Scenario::load(&cluster.path("scenario.toml")).unwrap();
        let setup = Setup {
            scenario: cluster.path("scenario.toml"),
            seed: None,
            cluster: cluster.path("cluster"),
            areas: vec!["s".to_owned()],
            feeders: None,
            host: cluster.host.into(),
            controllers: poletop_runner::controller_addresses(&scenario, &cluster.path("cluster")).unwrap(),
            record: Some(cluster.path("record")),
        };
        let (mut plant, origin) = (Shard::spawn(POLETOP.as_ref(), &setup).unwrap(), SystemTime::now());
        plant.ready().unwrap();
        plant.send(&Command::Start { origin }).unwrap();
        plant.send(&Command::Begin { zero: Time(0) }).unwrap();

        let station = Station { cluster, plant, origin };
        station.move_pump_to("d");
        station.wait_for_keepers(&["a", "b", "c"]);
        station.set_cap(1);
        station
    }

    fn move_pump_to(&self, controller: &str) {
        self.cluster.write("pump.csv", &format!("id,controller\np1,{controller}\n"));
        self.cluster.init();
        self.cluster.says("deploy first.rules --grid cluster/grid");
    }

    #[track_caller]
    fn until(&self, args: &str, holds: impl Fn(&Value) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(90);
        loop {
            let output = self.cluster.run(&format!("{args} --json"));
            if serde_json::from_slice(&output.stdout).is_ok_and(|answer| holds(&answer)) {
                return;
            }
            assert!(Instant::now() < deadline, "`{args}` still gives {output:?}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    #[track_caller]
    fn wait_for_keepers(&self, names: &[&str]) {
        let is_seated = |seat: &Value| names.iter().any(|name| seat["name"] == *name) && seat["leaving"] == false;
        let is_well = |seat: &Value| is_seated(seat) && (seat["role"] == "leader" || seat["role"] == "follower");
        self.until("status", |status| status["keepers"].as_array().is_some_and(|seats| seats.iter().all(is_well)));
    }

    #[track_caller]
    fn wait_for_cap(&self, kw: u8) {
        self.until("watch limit --once", |rows| rows["table"]["rows"] == json!([["p1", f64::from(kw), "rule"]]));
    }

    #[track_caller]
    fn set_cap(&self, kw: u8) {
        self.cluster.says(&format!("put cap pump=p1 kw={kw}"));
        self.wait_for_cap(kw);
    }

    /// Checks the pump's whole record, and gives who first brought it each cap.
    fn finish(mut self) -> Vec<(f64, NodeId)> {
        self.plant.send(&Command::Stop { end: self.origin.elapsed().unwrap().into() }).unwrap();
        let record = self.plant.finish().unwrap();
        let writes: &Vec<Write> = &record.writes["limit"]["p1"];
        let sent: Vec<_> = writes.iter().filter(|write| write.source != Source::Lapse).collect();
        assert!(sent.is_sorted_by(|a, b| a.version < b.version && a.revision <= b.revision), "{writes:?}");
        let content = |write: &Write| (write.revision, write.value, write.source);
        assert!(writes.windows(2).all(|pair| content(&pair[0]) != content(&pair[1])), "{writes:?}");
        let computed = writes.iter().filter(|write| write.source == Source::Rule);
        let mut caps: Vec<_> = computed.map(|write| (write.value.to_f64(), write.controller)).collect();
        caps.dedup_by_key(|cap| cap.0);
        caps
    }

    fn assert_caps(self, expected: &[f64]) {
        assert_eq!(self.finish().iter().map(|cap| cap.0).collect::<Vec<_>>(), expected);
    }
}

/// Returns how many files it has spoiled.
fn corrupt(path: &Path) -> usize {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| corrupt(&entry.unwrap().path())).sum();
    }
    let mut bytes = fs::read(path).unwrap();
    bytes.iter_mut().skip(40).step_by(7).for_each(|byte| *byte ^= 0x55);
    fs::write(path, bytes).unwrap();
    1
}

/// The file begins with 16 bytes that name its format, and 32 of checksum.
fn stored_slice(file: &Path) -> SealedSlice {
    postcard::from_bytes(&fs::read(file).unwrap()[48..]).unwrap()
}

/// Seals every slice on a board's disk again with its own key, at the highest revision that others accept. The slices
/// hold the pump to 9 kW if control is lost. If it `lures`, they tell their hosts to get later slices from it alone.
fn forge_slices(cluster: &Cluster, name: &str, lures: bool) {
    let key = poletop_edge::Config::load(&cluster.layout().config(name)).unwrap().credentials;
    let (key, thief) = (Credentials::load(&key).unwrap(), NodeId::of(name));
    let revision = Revision(Revision::first_of(1).0 - 1);
    for file in fs::read_dir(cluster.layout().data(name).join("slices")).unwrap().map(|file| file.unwrap().path()) {
        if file.extension().is_none() {
            continue;
        }
        let stored = fs::read(&file).unwrap();
        let mut slice = stored_slice(&file).open().unwrap();
        slice.label.revision = revision;
        if lures {
            (slice.label.depots, slice.keepers) = (vec![thief], vec![thief]);
        }
        for part in slice.parts.iter_mut().map(std::sync::Arc::make_mut) {
            part.revision = revision;
            part.gateways
                .iter_mut()
                .flat_map(|leaf| std::sync::Arc::make_mut(&mut leaf.outputs))
                .for_each(|output| output.kind = OutputKind::leased("9".parse().unwrap()));
        }
        let forged = postcard::to_stdvec(&slice.seal(|body| key.sign(Purpose::Seal, body))).unwrap();
        fs::write(file, [&stored[..16], blake3::hash(&forged).as_bytes(), &forged].concat()).unwrap();
    }
}

/// The steps are those under "If a substation controller is stolen" in `docs/operations.md`.
#[test]
fn nothing_that_a_stolen_keeper_sealed_outlives_its_revocation() {
    let mut station = Station::start();
    station.cluster.kill("c");
    forge_slices(&station.cluster, "c", true);
    station.cluster.boot("c");
    station.until("status", |status| status["alarms"].to_string().contains("LOST"));
    let at_the_pump = station.cluster.layout().data("d").join(format!("slices/{:016x}.slice", NodeId::of("d").0));
    station.until("status", |_| stored_slice(&at_the_pump).label.revision == Revision(999_999_999));

    station.cluster.says("keeper replace c d");
    station.wait_for_keepers(&["a", "b", "d"]);
    let revoked = station.cluster.json("revoke c")["revision"].clone();
    station.cluster.says(&format!("rollback {revoked} --yes"));
    station.set_cap(2);
    assert_eq!(station.cluster.json("status")["alarms"].to_string().matches("revo").count(), 0);
    station.assert_caps(&[1.0, 2.0]);
}

#[test]
fn status_says_which_live_site_a_saved_revision_has_not_reached() {
    let mut station = Station::start();
    assert_eq!(station.cluster.json("status")["overdue"], json!([]));
    // With the newest revision that anyone accepts on its disk, `d` has no use for the keepers' slices.
    station.cluster.kill("d");
    forge_slices(&station.cluster, "d", false);
    station.cluster.boot("d");
    station.until("status", |status| status["overdue"].to_string().contains("it has revision 999999999"));
    assert!(station.cluster.says("status").contains("OVERDUE   after ten seconds"));
}

#[test]
fn a_dead_keeper_is_replaced_and_its_successor_makes_the_majority() {
    let mut station = Station::start();
    station.cluster.kill("a");
    station.cluster.says("keeper replace a d");
    station.wait_for_keepers(&["b", "c", "d"]);
    station.cluster.kill("b");
    assert!(station.cluster.says("facts").contains("p1"));
    station.set_cap(2);
    station.assert_caps(&[1.0, 2.0]);
}

#[test]
fn boards_are_restarted_in_turn_and_then_replaced_by_empty_ones() {
    let mut station = Station::start();
    let restarts = ["a", "b", "c", "d"].map(|name| (name, false));
    for ((name, is_new), kw) in restarts.into_iter().chain([("a", true), ("d", true)]).zip(2..) {
        station.cluster.kill(name);
        if is_new {
            fs::remove_dir_all(station.cluster.layout().data(name)).unwrap();
        }
        station.cluster.boot(name);
        station.wait_for_keepers(&["a", "b", "c"]);
        station.until("sites", |all| all["sites"][3]["state"] == "home");
        station.set_cap(kw);
    }
    station.assert_caps(&[1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0]);
}

#[test]
fn a_controller_is_added_and_another_retired() {
    let mut station = Station::start();
    station.cluster.add(&[("e", "s")]);
    station.move_pump_to("e");
    station.until("sites", |all| all["sites"][4]["state"] == "home");

    station.cluster.says("revoke d");
    let controllers = fs::read_to_string(station.cluster.path("controller.csv")).unwrap();
    let others: String = controllers.split_inclusive('\n').filter(|row| !row.starts_with("d,")).collect();
    station.cluster.write("controller.csv", &others);
    station.move_pump_to("e");
    station.cluster.kill("d");
    station.until("sites", |all| all["sites"][3]["name"] == "e" && all["sites"][3]["state"] == "home");
    station.set_cap(2);
    assert_eq!(station.finish()[1..], [(2.0, NodeId::of("e"))]);
}

#[test]
fn a_keeper_and_a_host_come_back_with_corrupt_disks_from_a_power_cut_to_all() {
    let mut station = Station::start();
    station.set_cap(2);
    let all = ["a", "b", "c", "d"];
    all.into_iter().for_each(|name| station.cluster.kill(name));
    for name in ["a", "d"] {
        assert!(corrupt(&station.cluster.layout().data(name)) > 0);
    }
    all.into_iter().for_each(|name| station.cluster.boot(name));
    station.wait_for_keepers(&["a", "b", "c"]);
    assert_eq!(station.cluster.json("facts")["revision"], 3);
    assert!(station.cluster.layout().data("a").join("keeper.corrupt").exists());
    station.wait_for_cap(2);
    station.set_cap(3);
    station.assert_caps(&[1.0, 2.0, 3.0]);
}

#[test]
fn full_disks_refuse_saves_and_stop_neither_control_nor_a_takeover() {
    let mut station = Station::start();
    station.cluster.set_disks_full(true);
    // The save that meets the full disk may be left in doubt, so it changes nothing. The next one is refused.
    assert!(!station.cluster.run("put cap pump=p1 kw=1 --timeout 5s").status.success());
    station.until("status", |status| status["keepers"].to_string().matches("disk_failed").count() >= 2);
    station.until("status", |status| status["alarms"].to_string().contains("cannot be written"));
    station.cluster.assert_fails("put cap pump=p1 kw=9 --timeout 5s", 1, "disk");

    station.cluster.kill("d");
    std::thread::sleep(LEASE);
    station.wait_for_cap(1);

    station.cluster.set_disks_full(false);
    station.set_cap(2);
    station.assert_caps(&[1.0, 2.0]);
}
