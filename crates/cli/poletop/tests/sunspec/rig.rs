//! Five controllers as processes, set up as an operator would, and the devices of `devices.py`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Lines, Write};
use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

pub const CONTROLLERS: [&str; 5] = ["s1", "s2", "s3", "p1", "p2"];
/// With each one's bus. `b1` is at `p1` and `b2` at `p2`; the feeder, and `b0` with its meter, are at `s1`.
pub const INVERTERS: [(&str, &str); 6] =
    [("fine", "b1"), ("older", "b1"), ("hangs", "b1"), ("babbles", "b1"), ("coarse", "b2"), ("timerless", "b2")];
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Rig {
    controllers: BTreeMap<&'static str, Process>,
    devices: Process,
    answers: Lines<BufReader<ChildStdout>>,
    folder: TempDir,
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Rig {
    pub fn start() -> Rig {
        let here = Path::new(env!("CARGO_MANIFEST_DIR"));
        let mut python = Command::new(here.join("../../../scripts/sunspec-python"));
        python.arg(here.join("tests/sunspec/devices.py")).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut devices = Process(python.spawn().unwrap());
        let answers = BufReader::new(devices.0.stdout.take().unwrap()).lines();
        let mut rig = Rig { controllers: BTreeMap::new(), devices, answers, folder: tempfile::tempdir().unwrap() };
        let ports = rig.answer();
        write_grid(rig.folder.path(), &ports);
        rig.run(&["init", "."]);
        CONTROLLERS.into_iter().for_each(|name| rig.restart(name));
        rig
    }

    fn poletop(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
        command.current_dir(self.folder.path()).env("POLETOP_PROFILE", "cluster/operators/administer.toml");
        command.args(arguments);
        command
    }

    pub fn run(&self, arguments: &[&str]) {
        let output = self.poletop(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    pub fn restart(&mut self, name: &'static str) {
        let log = File::options().create(true).append(true).open(self.folder.path().join(name)).unwrap();
        let mut node = self.poletop(&["node", &format!("cluster/controllers/{name}/node.toml"), "--exit-with-parent"]);
        self.controllers.insert(name, Process(node.stdin(Stdio::piped()).stderr(log).spawn().unwrap()));
    }

    pub fn kill(&mut self, name: &str) {
        let mut process = self.controllers.remove(name).unwrap();
        assert!(process.0.try_wait().unwrap().is_none(), "{name} died by itself");
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill(Pid::from_raw(self.controllers[name].0.id() as i32), signal).unwrap();
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap_or_default()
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
    pub fn wait_until(&mut self, mut test: impl FnMut(&Rig, &Value) -> bool) -> Value {
        let start = Instant::now();
        loop {
            let read = self.ask("read");
            if test(self, &read) {
                return read;
            }
            assert!(start.elapsed() < PATIENCE, "it never came: {read}");
            std::thread::sleep(Duration::from_millis(300));
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        CONTROLLERS.into_iter().for_each(|name| println!("--- {name}\n{}", self.log(name)));
    }
}

fn write_grid(folder: &Path, ports: &Value) {
    let write = |table: &str, text: String| fs::write(folder.join(format!("{table}.csv")), text).unwrap();
    let place = |device: &str| format!("127.0.0.1:{}", ports[device]);
    // On an address of its own, so that no other test takes a port while its controller is down.
    let [.., high, low] = std::process::id().to_be_bytes();
    let sockets = CONTROLLERS.map(|_| UdpSocket::bind(format!("127.254.{high}.{low}:0")).unwrap());
    let controllers = CONTROLLERS.iter().zip(&sockets).map(|(name, socket)| {
        let kind = if name.starts_with('s') { "substation" } else { "pole" };
        format!("{name},north,{kind},{}\n", socket.local_addr().unwrap())
    });
    write("controller", format!("id,substation,kind,address\n{}", controllers.collect::<String>()));
    write("feeder", "id,controller,base_kv\nf1,s1,0.4\n".into());
    write("line", "to_bus,from_bus,r_ohm\nb1,b0,0.3\nb2,b0,0.3\n".into());
    let buses = [("b0", "s1", "meter"), ("b1", "p1", "older"), ("b2", "p2", "coarse")];
    let buses = buses.map(|(bus, controller, device)| format!("{bus},f1,{controller},{}/1,230\n", place(device)));
    write("bus", format!("id,feeder,controller,sunspec,nominal_v\n{}", buses.concat()));
    let inverters = INVERTERS.map(|(name, bus)| format!("{name},{bus},5,{}\n", place(name)));
    write("inverter", format!("id,bus,rated_kw,sunspec\n{}", inverters.concat()));
}
