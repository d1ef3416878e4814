//! Controllers and gateways as processes, set up as an operator would, and the devices of `devices.py`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Lines, Write};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Once;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use poletop_edge::{Config, gateway};
use poletop_operator::Client;
use poletop_setup::init::Layout;
use poletop_trust::Profile;
use serde_json::Value;
use tempfile::TempDir;

use crate::relay::Relay;

/// Only a failing test ever waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    pub relay: Relay,
    pub layout: Layout,
    nodes: BTreeMap<&'static str, Process>,
    devices: Process,
    answers: Lines<BufReader<ChildStdout>>,
    ports: Value,
    folder: TempDir,
}

pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// They go on when it is dropped.
pub struct Paused(Vec<Pid>);

impl Drop for Paused {
    fn drop(&mut self) {
        self.0.iter().for_each(|&process| _ = kill(process, Signal::SIGCONT));
    }
}

fn is_gateway(node: &str) -> bool {
    node.contains('/')
}

impl Rig {
    /// `devices` are the arguments of `devices.py`. It writes `grid/controller.csv`, and starts no node.
    pub fn new(devices: &str, controllers: &[&'static str], gateways: &[&'static str]) -> Rig {
        static INSTALL: Once = Once::new();
        let here = Path::new(env!("CARGO_MANIFEST_DIR"));
        let python = || Command::new(here.join("../../../scripts/sunspec-python"));
        INSTALL.call_once(|| assert!(python().args(["-c", ""]).status().unwrap().success()));
        let mut python = python();
        python.arg(here.join("tests/sunspec/devices.py")).args(devices.split(' '));
        let mut devices = Process(python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let answers = BufReader::new(devices.0.stdout.take().unwrap()).lines();

        let (folder, relay) = (tempfile::tempdir().unwrap(), Relay::start([controllers, gateways].concat()));
        let layout = Layout(folder.path().join("cluster"));
        let mut rig = Rig { relay, layout, nodes: BTreeMap::new(), devices, answers, ports: Value::Null, folder };
        rig.ports = rig.answer();
        let row = |name: &&str| {
            let kind = if name.starts_with('s') { "substation" } else { "pole" };
            format!("{name},north,{kind},{},local\n", rig.relay.public(name))
        };
        let rows: String = controllers.iter().map(row).collect();
        rig.write("grid/controller.csv", &format!("id,substation,kind,address,gateway_link\n{rows}"));
        rig
    }

    /// Where a device listens.
    pub fn place(&self, device: &str) -> String {
        format!("127.0.0.1:{}", self.ports[device])
    }

    pub fn write(&self, file: &str, text: &str) {
        let path = self.folder.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    /// Changes the one place in a file that has `old`.
    pub fn edit(&self, file: &str, old: &str, new: &str) {
        let text = fs::read_to_string(self.folder.path().join(file)).unwrap();
        assert_eq!(text.matches(old).count(), 1, "{text}");
        self.write(file, &text.replace(old, new));
    }

    /// Runs `init`, and moves each node behind the relay. A gateway also gets a socket, to be watched through.
    pub fn init(&self) {
        self.run(&["init", "grid"]);
        for &node in self.relay.nodes().iter().filter(|node| self.config(node).exists()) {
            let (path, listen) = (self.config(node), self.relay.private(node));
            if is_gateway(node) {
                let (listen, socket) = (Some(listen), Some("data/equipment.sock".into()));
                gateway::Config { listen, socket, ..gateway::Config::read(&path).unwrap() }.save(&path).unwrap();
            } else {
                Config { listen, ..Config::read(&path).unwrap() }.save(&path).unwrap();
            }
        }
    }

    pub fn config(&self, node: &str) -> PathBuf {
        if is_gateway(node) { self.layout.gateway_config(node) } else { self.layout.config(node) }
    }

    pub fn client(&self) -> Client {
        Client::new(Profile::load(&self.layout.0.join("operators/administer.toml")).unwrap())
    }

    pub fn poletop(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
        command.current_dir(self.folder.path()).env("POLETOP_PROFILE", "cluster/operators/administer.toml");
        command.args(arguments);
        command
    }

    #[track_caller]
    pub fn run(&self, arguments: &[&str]) {
        let output = self.poletop(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    pub fn status(&self) -> String {
        String::from_utf8(self.poletop(&["status"]).output().unwrap().stdout).unwrap()
    }

    pub fn start(&mut self, node: &'static str) {
        let log = File::options().create(true).append(true).open(self.config(node).with_file_name("log")).unwrap();
        let (kind, config) = (if is_gateway(node) { "gateway" } else { "node" }, self.config(node));
        let mut command = self.poletop(&[kind, config.to_str().unwrap(), "--exit-with-parent"]);
        self.nodes.insert(node, Process(command.stdin(Stdio::piped()).stderr(log).spawn().unwrap()));
    }

    pub fn kill(&mut self, node: &str) {
        let mut process = self.nodes.remove(node).unwrap();
        assert!(process.0.try_wait().unwrap().is_none(), "{node} died by itself");
    }

    /// As for an upgrade.
    pub fn stop(&mut self, node: &str) {
        self.signal(node, Signal::SIGTERM);
        let mut process = self.nodes.remove(node).unwrap();
        assert!(process.0.wait().unwrap().success());
    }

    pub fn empty_disk(&self, node: &str) {
        fs::remove_dir_all(self.config(node).with_file_name("data")).unwrap();
    }

    pub fn signal(&self, node: &str, signal: Signal) {
        kill(Pid::from_raw(self.nodes[node].0.id() as i32), signal).unwrap();
    }

    pub fn pause_children_of(&self, node: &str) -> Paused {
        let parent = format!("\nPPid:\t{}\n", self.nodes[node].0.id());
        let all = fs::read_dir("/proc").unwrap().flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
        let is_its = |id: &i32| fs::read_to_string(format!("/proc/{id}/status")).is_ok_and(|it| it.contains(&parent));
        let children = all.filter(is_its).map(Pid::from_raw);
        Paused(children.filter(|&child| kill(child, Signal::SIGSTOP).is_ok()).collect())
    }

    pub fn log_of(&self, node: &str) -> String {
        fs::read_to_string(self.config(node).with_file_name("log")).unwrap_or_default()
    }

    pub fn logged(&self, node: &str, text: &str) -> bool {
        self.log_of(node).contains(text)
    }

    /// The write that a gateway has in force, or else its next one, as its socket gives it.
    pub fn write_in_force(&self, gateway: &str) -> Value {
        let mut socket = UnixStream::connect(self.layout.gateway_socket(gateway)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.write_all(b"{\"type\":\"watch\"}\n").unwrap();
        let mut lines = BufReader::new(socket).lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()));
        lines.find_map(|line| line.ok().filter(|line| line["type"] == "write")).unwrap()
    }

    /// A line for `devices.py`.
    pub fn ask(&mut self, line: &str) -> Value {
        writeln!(self.devices.0.stdin.as_ref().unwrap(), "{line}").unwrap();
        self.answer()
    }

    fn answer(&mut self) -> Value {
        serde_json::from_str(&self.answers.next().expect("devices.py has ended").unwrap()).unwrap()
    }

    /// Until what the outside client reads passes the test.
    #[track_caller]
    pub fn wait_until(&mut self, mut test: impl FnMut(&Value) -> bool) -> Value {
        let start = Instant::now();
        loop {
            let read = self.ask("read");
            if test(&read) {
                return read;
            }
            assert!(start.elapsed() < PATIENCE, "it never came: {read}");
            std::thread::sleep(Duration::from_millis(300));
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for node in self.relay.nodes().iter().filter(|_| std::thread::panicking()) {
            println!("--- {node}\n{}", self.log_of(node));
        }
    }
}
