//! A real Mosquitto on loopback, and a small grid in a folder of its own.

use std::fs::{self, File};
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use tempfile::TempDir;

/// Only a failing test ever waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

const INPUT: &str = r#"[[input]]
name = "voltage"
table = "bus"
topic = "meters/{serial}/+"
time = "ts"
columns.pu = { field = "volts", per = "nominal_v" }

[[input]]
name = "brief"
table = "bus"
topic = "brief/{serial}"
time = "ts"
columns.pu = { field = "volts", per = "nominal_v" }

[[input]]
name = "power"
table = "inverter"
id = "i1"
topic = "solar/i1"
time = "ts"
every_s = 300
columns.kw.field = "kw"

[[input]]
name = "power"
table = "inverter"
id = "i2"
topic = "solar/i2"
time = "ts"
columns.kw.field = "kw"
"#;

pub struct Rig {
    /// The broker's three ports: with no TLS, with TLS and passwords, and with TLS and clients' certificates.
    pub plain: SocketAddr,
    pub by_password: SocketAddr,
    pub by_certificate: SocketAddr,
    folder: TempDir,
}

pub struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "it never came: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

impl Rig {
    /// The buses `b1` and `b2` have the meters `A1` and `A2`, an inverter each, and the gateway `g`.
    pub fn new() -> Rig {
        let [plain, by_password, by_certificate, s1, s2] = [(); 5].map(|()| poletop_ports::unused());
        let rig = Rig { plain, by_password, by_certificate, folder: tempfile::tempdir().unwrap() };
        fs::create_dir(rig.path("grid")).unwrap();
        let controllers = format!("id,substation,kind,address\ns1,a,substation,{s1}\ns2,a,substation,{s2}\n");
        rig.write("grid/controller.csv", &controllers);
        rig.write("grid/bus.csv", "id,controller,gateway,serial,nominal_v\nb1,s1,g,A1,200\nb2,s1,g,A2,200\n");
        rig.write("grid/inverter.csv", "id,bus\ni1,b1\ni2,b2\n");
        rig.run(&["init", "grid"]).unwrap();

        rig.make_authority("other", &[]);
        rig.make_authority("authority", &["broker", "client"]);
        rig.write("password", "open sesame\n");
        let mut passwords = rig.command("mosquitto_passwd");
        assert!(passwords.args(["-b", "-c", "passwords", "poletop", "open sesame"]).status().unwrap().success());
        let listener = |address: SocketAddr| format!("listener {} {}\n", address.port(), address.ip());
        let tls = "cafile authority.pem\ncertfile broker.pem\nkeyfile broker.key\n";
        let settings = [
            // If it is started by root, it would otherwise become a user who cannot read this folder.
            "user root\nper_listener_settings true\n".into(),
            format!("{}allow_anonymous true\n", listener(plain)),
            format!("{}{tls}password_file passwords\n", listener(by_password)),
            format!("{}{tls}require_certificate true\nuse_identity_as_username true\n", listener(by_certificate)),
        ];
        rig.write("mosquitto.conf", &settings.concat());
        rig
    }

    fn make_authority(&self, name: &str, holders: &[&str]) {
        let named = |name| {
            let mut params = CertificateParams::new([self.plain.ip().to_string()]).unwrap();
            params.distinguished_name.push(DnType::CommonName, name);
            (params, KeyPair::generate().unwrap())
        };
        let (mut params, key) = named(name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        self.write(&format!("{name}.pem"), &params.self_signed(&key).unwrap().pem());
        let issuer = Issuer::new(params, key);
        for holder in holders {
            let (params, key) = named(holder);
            self.write(&format!("{holder}.pem"), &params.signed_by(&key, &issuer).unwrap().pem());
            self.write(&format!("{holder}.key"), &key.serialize_pem());
        }
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.folder.path().join(file)
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::write(self.path(file), text).unwrap();
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap()
    }

    /// Writes `mqtt.toml`, with these lines under `[broker]`.
    pub fn configure(&self, broker: &str) {
        let head = "grid = 'cluster/grid'\ngateways = 'cluster/gateways'\ntrust_clock = true";
        self.write("mqtt.toml", &format!("{head}\n[broker]\n{broker}\n{INPUT}"));
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.folder.path()).env("PATH", std::env::var("PATH").unwrap() + ":/usr/sbin");
        command.env("POLETOP_PROFILE", "cluster/operators/administer.toml");
        command
    }

    /// What `poletop` printed, or its error.
    pub fn run(&self, arguments: &[&str]) -> Result<String, String> {
        let output = self.command(env!("CARGO_BIN_EXE_poletop")).args(arguments).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    /// All that it prints is added to the file `log`.
    fn spawn(&self, program: &str, arguments: &[&str]) -> Process {
        let log = || File::options().create(true).append(true).open(self.path("log")).unwrap();
        let child = self.command(program).args(arguments).stdout(log()).stderr(log()).spawn();
        Process(child.unwrap_or_else(|error| panic!("cannot start {program}: {error}")))
    }

    pub fn start(&self, arguments: &[&str]) -> Process {
        self.spawn(env!("CARGO_BIN_EXE_poletop"), arguments)
    }

    pub fn start_broker(&self) -> Process {
        let broker = self.spawn("mosquitto", &["-c", "mosquitto.conf"]);
        eventually("the broker", || TcpStream::connect(self.by_certificate).ok());
        broker
    }

    /// As a retained message, and it returns once the broker has it.
    pub fn publish(&self, topic: &str, message: &str) {
        let (host, port) = (self.plain.ip().to_string(), self.plain.port().to_string());
        let mut client = self.command("mosquitto_pub");
        client.args(["-h", &host, "-p", &port, "-q", "1", "--retain", "-t", topic, "--stdin-file"]);
        let mut client = client.stdin(Stdio::piped()).spawn().unwrap();
        client.stdin.take().unwrap().write_all(message.as_bytes()).unwrap();
        assert!(client.wait().unwrap().success());
    }

    #[track_caller]
    pub fn await_log(&self, text: &str) {
        eventually(text, || self.read("log").contains(text).then_some(()));
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", fs::read_to_string(self.path("log")).unwrap_or_default());
        }
    }
}
