//! `poletop plant` as a process, over real sockets. What its gateways do for real controllers is tested in `run`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};

use poletop_plant::process::{Command, Setup, Shard};
use poletop_record::Time;
use poletop_scenario::{Roster, Scenario};
use poletop_trust::Authority;

const POLETOP: &str = env!("CARGO_BIN_EXE_poletop");
const PATIENCE: Duration = Duration::from_secs(60);

/// Areas `s1` and `s2` of the curtailment case, but not `s3`, with a bare socket in the place of each controller.
fn setup(folder: &Path) -> (Setup, BTreeMap<String, UdpSocket>) {
    let case = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../cases/curtail");
    let (grid, program, scenario) = (case.join("grid"), case.join("program.rules"), folder.join("scenario.toml"));
    let text = format!("grid = {grid:?}\nprogram = {program:?}\nseconds = 1\nsun = 0.5");
    std::fs::write(&scenario, text).unwrap();
    Authority::generate().unwrap().save(&folder.join("authority.key")).unwrap();
    let members = Roster::of(&Scenario::load(&scenario).unwrap().grid).0;
    let sockets: Vec<_> = members.iter().map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
    let setup = Setup {
        scenario,
        seed: None,
        cluster: folder.to_owned(),
        areas: vec!["s1".into(), "s2".into()],
        feeders: None,
        host: [127, 0, 0, 1].into(),
        controllers: sockets.iter().map(|socket| socket.local_addr().unwrap()).collect(),
        record: Some(folder.join("record")),
    };
    (setup, members.into_iter().map(|member| member.name).zip(sockets).collect())
}

/// With each gateway's socket, by name.
fn start(setup: &Setup) -> (Shard, BTreeMap<String, SocketAddr>) {
    let mut shard = Shard::spawn(POLETOP.as_ref(), setup).unwrap();
    let gateways = shard.ready().unwrap();
    shard.send(&Command::Start { origin: SystemTime::now() }).unwrap();
    shard.send(&Command::Begin { zero: Time(0) }).unwrap();
    (shard, gateways)
}

fn await_calls(controllers: &BTreeMap<String, UdpSocket>, mut silent: BTreeSet<SocketAddr>) {
    let deadline = Instant::now() + PATIENCE;
    while !silent.is_empty() {
        assert!(Instant::now() < deadline, "{silent:?} have not called");
        std::thread::sleep(Duration::from_millis(10));
        for socket in controllers.values() {
            socket.set_nonblocking(true).unwrap();
            while let Ok((_, gateway)) = socket.recv_from(&mut [0; 2048]) {
                silent.remove(&gateway);
            }
        }
    }
}

#[test]
fn each_gateway_calls_from_a_socket_of_its_own() {
    let folder = tempfile::tempdir().unwrap();
    let (setup, controllers) = setup(folder.path());
    let (_shard, gateways) = start(&setup);
    let sockets: BTreeSet<_> = gateways.values().copied().collect();
    assert!(gateways.len() > controllers.len() && sockets.len() == gateways.len());
    await_calls(&controllers, sockets);
}

#[test]
fn a_flood_of_nonsense_at_one_gateway_holds_up_nobody() {
    let folder = tempfile::tempdir().unwrap();
    let (setup, controllers) = setup(folder.path());
    let (mut shard, gateways) = start(&setup);
    let (victim, stranger) = (*gateways.values().next().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    std::thread::scope(|scope| {
        let listener = scope.spawn(|| {
            // The first calls may have been made before the flood.
            (0..2).for_each(|_| await_calls(&controllers, gateways.values().copied().collect()));
        });
        for (first_byte, length) in
            (0..=u8::MAX).cycle().zip((0..3_000).cycle()).take_while(|_| !listener.is_finished())
        {
            for sender in [&stranger, &controllers["p1"]] {
                let _ = sender.send_to(&vec![first_byte; length], victim);
            }
        }
    });

    shard.check_alive().unwrap();
    shard.send(&Command::Stop { end: Time(0) }).unwrap();
    let record = shard.finish().unwrap();
    assert!(!record.readings["power"].devices["f1i1"].is_empty() && record.totals.lag.p99_ms() > 0.0);
    assert!(record.writes.values().flat_map(BTreeMap::values).all(Vec::is_empty));
}

#[test]
fn it_exits_when_its_input_closes() {
    let folder = tempfile::tempdir().unwrap();
    let (setup, _controllers) = setup(folder.path());
    let mut command = std::process::Command::new(POLETOP);
    let mut child = command.args(["plant", "--steered"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let start = Command::Start { origin: SystemTime::now() };
    let lines = [serde_json::to_string(&setup).unwrap(), serde_json::to_string(&start).unwrap()];
    writeln!(child.stdin.as_ref().unwrap(), "{}", lines.join("\n")).unwrap();
    let mut notices = BufReader::new(child.stdout.take().unwrap()).lines();
    assert!(notices.nth(1).unwrap().unwrap().starts_with(r#"{"progress""#));
    drop(child.stdin.take());
    assert!(child.wait().unwrap().success());
}

#[test]
fn a_bad_setup_is_explained_to_the_runner() {
    let folder = tempfile::tempdir().unwrap();
    let (mut setup, _controllers) = setup(folder.path());
    setup.areas.push("nowhere".into());
    let refusal = Shard::spawn(POLETOP.as_ref(), &setup).unwrap().ready().unwrap_err();
    assert!(refusal.to_string().contains("in the area `nowhere`"), "{refusal}");
}
