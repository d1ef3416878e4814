//! Controllers and IEEE 2030.5 servers as processes, set up as an operator would.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use poletop_edge::{Config, gateway};
use poletop_rooftops::certificate_and_key;
use poletop_trust::Profile;
use serde_json::Value;

use crate::relay::Relay;

/// Only a failing test ever waits this long.
const PATIENCE: Duration = Duration::from_secs(90);
pub const KEEPERS: [&str; 3] = ["s1", "s2", "s3"];
/// The second is a copy of the first's folder, as if on another machine.
pub const SERVERS: [&str; 2] = ["sep2", "spare"];

/// Each home exports up to 5 kW, or 2 kW while any on its feeder reports a high voltage.
const RULES: &str = "
    table bus(id; controller) at controller.
    table home(id; bus) at bus as inverter.
    input voltage(home; pu: number) at home optional fresh 10 min.
    input power(home; kw: number) at home optional fresh 10 min.
    output export_limit(home; kw: number) at home take min stop 0.
    failsafe export_limit(H, 1.5) if home(H, _).
    export_limit(H, 5) if home(H, _).
    export_limit(H, 2) if home(H, _), voltage(_, V), V > 1.05.";

pub struct Rig {
    pub relay: Relay,
    processes: BTreeMap<&'static str, Child>,
    folder: tempfile::TempDir,
}

#[track_caller]
pub fn eventually<T>(mut find: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = find() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "it never came");
        std::thread::sleep(Duration::from_millis(200));
    }
}

impl Rig {
    /// `homes` is home.csv without the columns `bus` and `gateway`. The bus is on the first of the `poles`, or else at a keeper.
    pub fn start(poles: &[&'static str], homes: &str, lease_s: u32) -> Rig {
        let relay = Relay::start([&KEEPERS, poles, &SERVERS].concat());
        let mut rig = Rig { relay, processes: BTreeMap::new(), folder: tempfile::tempdir().unwrap() };
        let controllers = [&KEEPERS, poles].concat();
        let row = |name: &&str| {
            let kind = if KEEPERS.contains(name) { "substation" } else { "pole" };
            format!("{name},north,{kind},{},local\n", rig.relay.public(name))
        };
        let rows = String::from_iter(controllers.iter().map(row));
        rig.write("grid/controller.csv", &format!("id,substation,kind,address,gateway_link\n{rows}"));
        rig.write("grid/bus.csv", &format!("id,controller,nominal_v\nb1,{},230\n", poles.first().unwrap_or(&"s1")));
        let (header, rows) = homes.split_once('\n').unwrap();
        let rows = String::from_iter(rows.lines().map(|row| format!("b1,f1,{}\n", row.trim())));
        rig.write("grid/home.csv", &format!("bus,gateway,{header}\n{rows}"));
        rig.run("init grid");

        let (certificate, key) = certificate_and_key();
        rig.write("cluster/sep2/server.pem", &certificate);
        rig.write("cluster/sep2/server.key", &key);
        rig.write("cluster/sep2/sep2.toml", "listen = '127.0.0.1:0'\ntrust_clock = true\n");
        assert!(
            Command::new("cp")
                .args(["-r", "sep2", "spare"])
                .current_dir(rig.path("cluster"))
                .status()
                .unwrap()
                .success()
        );
        for server in SERVERS {
            let (path, listen) =
                (rig.path(&format!("cluster/{server}/gateways/f1/gateway.toml")), rig.relay.private(server));
            gateway::Config { listen: Some(listen), ..gateway::Config::read(&path).unwrap() }.save(&path).unwrap();
        }
        for name in controllers {
            let path = rig.path(&format!("cluster/controllers/{name}/node.toml"));
            Config { listen: rig.relay.private(name), ..Config::read(&path).unwrap() }.save(&path).unwrap();
            rig.spawn(name, &format!("node cluster/controllers/{name}/node.toml"));
        }
        rig.write_program(lease_s, "");
        rig.run("deploy homes.rules --grid cluster/grid --yes --timeout 90s");
        rig
    }

    pub fn write_program(&self, lease_s: u32, more: &str) {
        self.write("homes.rules", &format!("lease {lease_s} s. {RULES} {more}"));
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.folder.path().join(file)
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::create_dir_all(self.path(file).parent().unwrap()).unwrap();
        fs::write(self.path(file), text).unwrap();
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
        command.current_dir(self.folder.path()).env("POLETOP_PROFILE", "cluster/operators/administer.toml");
        command.args(words.split(' '));
        command
    }

    pub fn client(&self) -> poletop_operator::Client {
        poletop_operator::Client::new(Profile::load(&self.path("cluster/operators/view.toml")).unwrap())
    }

    pub fn output(&self, words: &str) -> Output {
        self.command(words).output().unwrap()
    }

    /// What it prints, however it exits.
    pub fn says(&self, words: &str) -> String {
        let Output { stdout, stderr, .. } = self.output(words);
        String::from_utf8([stdout, stderr].concat()).unwrap()
    }

    #[track_caller]
    pub fn run(&self, words: &str) {
        let output = self.output(words);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// What the keepers know of how the only home stands to the stop. One that has confirmed it is `seen`.
    pub fn standing(&self, home: &str) -> String {
        let counted: Value = serde_json::from_slice(&self.output("overrides stop --json").stdout).unwrap();
        let standing = &counted["overrides"][0]["confirmations"]["standings"][format!("home/{home}")];
        let is_confirmed = counted["overrides"][0]["confirmations"]["confirmed"] == 1;
        standing.as_str().unwrap_or(if is_confirmed { "seen" } else { "unknown" }).to_owned()
    }

    fn spawn(&mut self, name: &'static str, words: &str) -> &mut Child {
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}.log"))).unwrap();
        let mut command = self.command(&format!("{words} --exit-with-parent"));
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        self.processes.entry(name).insert_entry(child).into_mut()
    }

    /// Waits until it serves. `None` if it ends first.
    pub fn serve(&mut self, server: &'static str) -> Option<SocketAddr> {
        let output = self.spawn(server, &format!("sep2 cluster/{server}/sep2.toml")).stdout.take().unwrap();
        let line = BufReader::new(output).lines().next()?.unwrap();
        Some(line.strip_prefix("Serving IEEE 2030.5 at https://")?.strip_suffix("/dcap")?.parse().unwrap())
    }

    /// It reads its profile again within 2 s. Nothing listens on these ports.
    pub fn hide_the_keepers_from(&self, server: &str) {
        let path = self.path(&format!("cluster/{server}/profile.toml"));
        let mut profile = Profile::load(&path).unwrap();
        profile.keepers.iter_mut().for_each(|keeper| keeper.address = poletop_ports::unused().to_string());
        profile.save(&path).unwrap();
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill(Pid::from_raw(self.processes[name].id() as i32), signal).unwrap();
    }

    /// Gives the code that it exits with.
    pub fn wait_for(&mut self, name: &str) -> Option<i32> {
        eventually(|| self.processes.get_mut(name).unwrap().try_wait().unwrap()).code()
    }

    pub fn kill(&mut self, name: &str) {
        self.signal(name, Signal::SIGKILL);
        self.wait_for(name);
    }

    pub fn log_of(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap_or_default()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for process in self.processes.values_mut() {
            let _ = process.kill().and_then(|()| process.wait());
        }
        for name in self.processes.keys().filter(|_| std::thread::panicking()) {
            println!("--- {name}\n{}", self.log_of(name));
        }
    }
}
