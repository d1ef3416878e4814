//! A cluster that an earlier release filled, unpacked and run by this build. `fixtures/make` says what is in it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use poletop_plan::{Memory, NodeId, SealedSlice};
use serde_json::Value;

pub const KEEPERS: [&str; 3] = ["s1", "s2", "s4"];

pub struct Fixture {
    running: BTreeMap<String, Child>,
    pub address: String,
    folder: tempfile::TempDir,
    /// The stores name their addresses, so the tests of one fixture take turns.
    _turn: TcpListener,
}

#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(180), "never saw {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

impl Fixture {
    pub fn of(commit: &str) -> Fixture {
        let folder = tempfile::tempdir().unwrap();
        let packed = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/stored/fixtures/{commit}.tar.gz"));
        assert!(Command::new("tar").arg("-xzf").arg(packed).current_dir(&folder).status().unwrap().success());
        // The changelog's step for settings that are gone.
        let step = r"sed -i '/^link = /d; /^\[\[gateway\]\]/,/^$/d' cluster/controllers/*/node.toml";
        assert!(Command::new("sh").args(["-c", step]).current_dir(&folder).status().unwrap().success());
        let address = fs::read_to_string(folder.path().join("said/address")).unwrap().trim().to_owned();
        let turn = eventually("its turn", || TcpListener::bind((&*address, 7399)).ok());
        Fixture { running: BTreeMap::new(), address, folder, _turn: turn }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// What the earlier release answered.
    pub fn said(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.path(&format!("said/{name}.json"))).unwrap()).unwrap()
    }

    pub fn start(&mut self, names: &[&str]) {
        for &name in names {
            let line = match name {
                "historian" => {
                    format!("historian history --listen {}:7450 --keep 50y --keep-totals 50y", self.address)
                }
                _ if name.contains('/') => format!("gateway cluster/gateways/{name}/gateway.toml --exit-with-parent"),
                _ => format!("node cluster/controllers/{name}/node.toml --exit-with-parent"),
            };
            let log = File::create(self.log_path(name)).unwrap();
            self.running
                .insert(name.to_owned(), self.command(&line).stdin(Stdio::piped()).stderr(log).spawn().unwrap());
        }
    }

    pub fn kill(&mut self, names: &[&str]) {
        for &name in names {
            let mut process = self.running.remove(name).unwrap();
            process.kill().and_then(|()| process.wait()).unwrap();
        }
    }

    /// Waits for it to end by itself, and says whether that was with an error.
    pub fn has_failed(&mut self, name: &str) -> bool {
        let process = self.running.get_mut(name).unwrap();
        !eventually("its end", || process.try_wait().unwrap()).success()
    }

    /// Of its latest start.
    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.log_path(name)).unwrap()
    }

    fn log_path(&self, name: &str) -> PathBuf {
        self.path(&format!("{}.log", name.replace('/', "-")))
    }

    pub fn run(&self, line: &str) -> Output {
        self.run_alone(&format!("{line} --timeout 2m"))
    }

    /// For a command that needs no cluster.
    pub fn run_alone(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// Whether a controller's own slice, as its disk has it, revokes this operator.
    pub fn has_stored(&self, controller: &str, operator: &str) -> bool {
        let name = format!("cluster/controllers/{controller}/data/slices/{:016x}.slice", NodeId::of(controller).0);
        let bytes = fs::read(self.path(&name)).unwrap_or_default();
        let after_heading = bytes.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default();
        let slice = after_heading.get(32..).and_then(|body| postcard::from_bytes::<SealedSlice>(body).ok());
        slice.is_some_and(|it| it.revocations(Memory::UNLIMITED).iter().any(|it| it.is_of_the_operator(operator)))
    }

    #[track_caller]
    pub fn json(&self, line: &str) -> Value {
        let output = self.run(&format!("{line} --json"));
        assert!(output.status.success(), "{line}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
        command.current_dir(&self.folder).args(line.split(' '));
        command.env("POLETOP_PROFILE", "cluster/operators/administer.toml");
        command.env("POLETOP_HISTORIAN", format!("{}:7450", self.address));
        command
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        for process in self.running.values_mut() {
            process.kill().and_then(|()| process.wait()).ok();
        }
    }
}
