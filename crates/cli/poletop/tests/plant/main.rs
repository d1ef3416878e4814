//! `poletop plant` as a process, over real sockets.

mod revocation;

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use poletop_device::{Claimant, Decoder, DeviceTime, Epoch, FromDevice, Setpoint, Source, ToDevice, Wanted, encode};
use poletop_language::{Grid, Number};
use poletop_plan::{ControllerId, DeviceName, Revision};
use poletop_plant::process::{Briefing, Command, Setup, Shard};
use poletop_record::Time;
use poletop_scenario::Scenario;
use poletop_trust::{Access, Authority, Credentials, Identity, Role, server_name};
use rustls::{ClientConnection, StreamOwned};

const POLETOP: &str = env!("CARGO_BIN_EXE_poletop");
const PATIENCE: Duration = Duration::from_secs(60);

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

/// Areas `s1` and `s2` of the curtailment case, but not `s3`.
fn setup(folder: &Path, authority: &Authority) -> Setup {
    let case = repository("cases/curtail");
    let text =
        format!("grid = {:?}\nprogram = {:?}\nseconds = 1\nsun = 0.5\n", case.join("grid"), case.join("program.rules"));
    let (scenario, credentials) = (folder.join("scenario.toml"), folder.join("gateway.pem"));
    std::fs::write(&scenario, text).unwrap();
    authority.issue(&Identity::gateway("plant")).unwrap().save(&credentials).unwrap();
    let listen = ["s1", "s2"].map(|area| (area.to_owned(), "127.0.0.1:0".parse().unwrap())).into();
    Setup { scenario, seed: None, credentials, listen, record: Some(folder.join("record")) }
}

struct Running {
    shard: Shard,
    authority: Authority,
    addresses: BTreeMap<String, SocketAddr>,
    _folder: tempfile::TempDir,
}

impl Running {
    fn start() -> Running {
        let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
        let shard = Shard::spawn(POLETOP.as_ref(), &setup(folder.path(), &authority)).unwrap();
        Running::steer(shard, authority, folder)
    }

    /// The example feeder, in area `s1`, with an inverter `f1i1`.
    fn with_opendss() -> Running {
        let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
        let (model, grid) = (folder.path().join("Master.dss"), folder.path().join("grid"));
        let example = repository("examples/feeders/orchard-road/Master.dss");
        let inverter = "New PVSystem.f1i1 bus1=school kv=12.47 kva=5 pmpp=5";
        std::fs::write(&model, format!("redirect {example:?}\n{inverter}\n")).unwrap();
        let cache = Path::new(env!("CARGO_TARGET_TMPDIR"));
        let mut import = std::process::Command::new(POLETOP);
        import.args(["import", "opendss"]).arg(&model).arg("--out").arg(&grid).env("POLETOP_CACHE", cache);
        assert!(import.output().unwrap().status.success());

        let mut setup = setup(folder.path(), &authority);
        setup.listen.remove("s2");
        let mut scenario = Scenario::load(&setup.scenario).unwrap();
        scenario.grid = Grid::load(&grid).unwrap();
        let briefing = Briefing::new(&scenario, &model).unwrap();
        let shard =
            Shard::spawn_foreign(poletop_plant::opendss::Cache::at(cache).unwrap().plant().unwrap(), &setup, briefing);
        Running::steer(shard.unwrap(), authority, folder)
    }

    fn steer(mut shard: Shard, authority: Authority, folder: tempfile::TempDir) -> Running {
        let addresses = shard.ready().unwrap();
        shard.send(&Command::Start { origin: SystemTime::now() }).unwrap();
        shard.send(&Command::Begin { zero: Time(0) }).unwrap();
        Running { shard, authority, addresses, _folder: folder }
    }

    /// Always to the port of `s1`.
    fn call(&self, authority: &Authority, identity: &Identity) -> Link {
        Link::open(&authority.issue(identity).unwrap(), self.addresses["s1"])
    }

    fn controller(&self, name: &str, area: &str) -> Link {
        self.call(&self.authority, &Identity::controller(name, Role::Pole, area))
    }
}

struct Link {
    stream: StreamOwned<ClientConnection, TcpStream>,
    decoder: Decoder,
}

impl Link {
    fn open(credentials: &Credentials, address: SocketAddr) -> Link {
        let config = credentials.client_config(|who| who.role == Role::Gateway);
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.set_write_timeout(Some(PATIENCE)).unwrap();
        let tls = ClientConnection::new(config.into(), server_name()).unwrap();
        Link { stream: StreamOwned::new(tls, socket), decoder: Decoder::default() }
    }

    fn send(&mut self, messages: &[ToDevice]) -> std::io::Result<()> {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| encode(message, &mut bytes).unwrap());
        self.stream.write_all(&bytes)
    }

    /// `None` once the plant has hung up.
    fn next(&mut self) -> Option<FromDevice> {
        loop {
            if let Some(message) = self.decoder.pop().unwrap() {
                return Some(message);
            }
            let mut buffer = [0; 4096];
            match self.stream.read(&mut buffer) {
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => panic!("the plant is silent"),
                Ok(0) | Err(_) => return None,
                Ok(length) => self.decoder.push(&buffer[..length]),
            }
        }
    }

    fn ask(&mut self, message: ToDevice) -> Option<FromDevice> {
        self.send(&[message]).ok()?;
        self.next()
    }

    /// The time and values of the next reading.
    fn reading(&mut self) -> (DeviceTime, Vec<f64>) {
        match self.next() {
            Some(FromDevice::Reading { reading, .. }) => {
                (reading.taken, reading.values.iter().map(|n| n.to_f64()).collect())
            }
            other => panic!("{other:?} is no reading"),
        }
    }
}

fn claim(epoch: u64) -> ToDevice {
    ToDevice::Claim {
        channel: 0,
        device: DeviceName { table: "inverter".into(), id: "f1i1".into() },
        claimant: Claimant { epoch: Epoch(epoch), site: ControllerId::of("p1").home_site(), revision: Revision(1) },
        inputs: vec![Wanted { name: "power".into(), columns: ["limit_kw".into()].into() }],
        outputs: vec!["limit".into()],
    }
}

#[test]
fn a_controller_drives_an_inverter_and_the_record_says_so() {
    let mut plant = Running::start();
    let mut link = plant.controller("p1", "s1");
    assert!(matches!(link.ask(claim(1)), Some(FromDevice::Claimed { .. })));
    let (taken, limit) = link.reading();
    assert_eq!(limit, [5.0]);
    let (value, expires) = (Number::from_f64(2.0), DeviceTime(taken.0 + 600_000_000));
    let setpoint =
        Setpoint { revision: Revision(1), version: 1, value, source: Source::Rule, failsafe: value, expires };
    link.send(&[ToDevice::Write { channel: 0, output: 0, setpoint }]).unwrap();
    assert!((0..300).any(|_| link.reading().1 == [2.0]));
    assert!(
        (0..300).any(|_| link.reading().1 == [2.0] && plant.shard.progress().is_some_and(|now| now.controlled == 1))
    );

    plant.shard.check_alive().unwrap();
    plant.shard.send(&Command::Stop { end: Time(0) }).unwrap();
    let record = plant.shard.finish().unwrap();
    assert!(matches!(record.writes["limit"]["f1i1"][..], [write] if write.controller == ControllerId::of("p1")));
    assert!(record.readings["power"].devices["f1i1"].taken_at(Time(taken.0 - record.clock_offsets["s1"])).is_some());
    assert!(record.totals.lag.p99_ms() > 0.0);
}

#[test]
fn only_a_controller_of_the_area_reaches_a_device() {
    let plant = Running::start();
    assert_eq!(plant.controller("p9", "s2").ask(claim(1)), Some(FromDevice::Unknown { channel: 0 }));
    assert_eq!(plant.controller("p9", "s3").ask(claim(1)), None);
    assert_eq!(plant.call(&plant.authority, &Identity::operator("ann", Access::Administer)).ask(claim(1)), None);
    let stranger = Authority::generate().unwrap();
    assert_eq!(plant.call(&stranger, &Identity::controller("p1", Role::Pole, "s1")).ask(claim(1)), None);
}

#[test]
fn a_caller_that_stalls_talks_nonsense_or_never_reads_holds_up_nobody() {
    let plant = Running::start();
    let _stalled = TcpStream::connect(plant.addresses["s1"]).unwrap();
    let mut healthy = plant.controller("p1", "s1");
    healthy.ask(claim(1)).unwrap();

    let mut garbled = plant.controller("p2", "s1");
    garbled.stream.write_all(&[0xff; 4]).unwrap();
    assert_eq!(garbled.next(), None);
    let (mut deaf, pings) = (plant.controller("p3", "s1"), vec![ToDevice::Ping { token: u64::MAX }; 1_000]);
    assert!((0..20_000).any(|_| deaf.send(&pings).is_err()), "the plant must hang up, not buffer without end");

    let times: Vec<_> = (0..8).map(|_| healthy.reading().0).collect();
    assert!(times.windows(2).all(|pair| pair[1].0 - pair[0].0 == 200_000));
}

#[test]
fn it_exits_when_its_input_closes() {
    let folder = tempfile::tempdir().unwrap();
    let setup = setup(folder.path(), &Authority::generate().unwrap());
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
    let mut setup = setup(folder.path(), &Authority::generate().unwrap());
    setup.listen.insert("nowhere".into(), "127.0.0.1:0".parse().unwrap());
    let refusal = Shard::spawn(POLETOP.as_ref(), &setup).unwrap().ready().unwrap_err();
    assert!(refusal.to_string().contains("in the area `nowhere`"), "{refusal}");
}
