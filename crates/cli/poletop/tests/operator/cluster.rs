//! A few substation controllers, set up and started as `docs/operations.md` says, with one pump on the first.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};

use poletop_setup::init::Layout;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;

pub const POLETOP: &str = env!("CARGO_BIN_EXE_poletop");
pub const PROGRAM: &str = "table pump(id; controller) at controller. fact cap(pump; kw: number) at pump.
    output limit(pump; kw: number) at pump take min. failsafe limit(P, 0) if pump(P, _). limit(P, Kw) if cap(P, Kw).";

pub struct Cluster {
    /// They end when their standard input closes.
    nodes: BTreeMap<String, Child>,
    pub host: Ipv4Addr,
    folder: tempfile::TempDir,
}

fn poletop(folder: &Path, args: &str) -> Command {
    let mut command = Command::new(POLETOP);
    command.current_dir(folder).args(args.split(' ')).env("XDG_CONFIG_HOME", folder).env_remove("POLETOP_PROFILE");
    command
}

/// A loopback address that no other cluster has, so that fixed ports are free. A port that is found free and used later
/// may be taken meanwhile.
fn own_address() -> Ipv4Addr {
    static CLUSTERS: AtomicU8 = AtomicU8::new(0);
    let [.., high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, high | 0x80, low, 200 + CLUSTERS.fetch_add(1, Ordering::Relaxed))
}

impl Cluster {
    /// With each controller's name and area.
    pub fn start(controllers: &[(&str, &str)]) -> Cluster {
        let (nodes, folder) = (BTreeMap::new(), tempfile::tempdir().unwrap());
        let mut cluster = Cluster { nodes, host: own_address(), folder };
        cluster.write("controller.csv", "id,substation,kind,address\n");
        cluster.write("pump.csv", &format!("id,controller\np1,{}\n", controllers[0].0));
        cluster.write("first.rules", PROGRAM);
        cluster.add(controllers);

        // As the demo does, so that the commands need no set-up.
        fs::create_dir(cluster.path("poletop")).unwrap();
        let profile = cluster.layout().profile(poletop_trust::Access::Administer);
        fs::copy(profile, cluster.path("poletop/profile.toml")).unwrap();
        cluster
    }

    pub fn add(&mut self, controllers: &[(&str, &str)]) {
        let mut rows = fs::read_to_string(self.path("controller.csv")).unwrap();
        for (name, area) in controllers {
            rows += &format!("{name},{area},substation,{}:{}\n", self.host, 7400 + rows.lines().count());
        }
        self.write("controller.csv", &rows);
        self.init();
        controllers.iter().for_each(|(name, _)| self.boot(name));
    }

    pub fn init(&self) {
        let output = self.run("init .");
        assert!(output.status.success(), "{output:?}");
    }

    pub fn boot(&mut self, name: &str) {
        // With this signal ignored, a write beyond the limit on file sizes fails, as one to a full disk does.
        let mut command = Command::new("sh");
        command.args(["-c", "trap '' XFSZ; exec \"$0\" node \"$1\" --exit-with-parent", POLETOP]);
        let node = command.arg(self.layout().config(name)).stdin(Stdio::piped()).stderr(Stdio::null()).spawn();
        self.nodes.insert(name.to_owned(), node.unwrap());
    }

    pub fn kill(&mut self, name: &str) {
        let mut node = self.nodes.remove(name).unwrap();
        node.kill().and_then(|()| node.wait()).unwrap();
    }

    /// Restarts every controller with this line at the top of its configuration.
    pub fn restart_with(&mut self, setting: &str) {
        for name in self.nodes.keys().cloned().collect::<Vec<_>>() {
            self.kill(&name);
            let config = self.layout().config(&name);
            fs::write(&config, format!("{setting}\n{}", fs::read_to_string(&config).unwrap())).unwrap();
            self.boot(&name);
        }
    }

    /// The folder of a controller's slices, and of its keeper's store and archive.
    pub fn data(&self, name: &str) -> PathBuf {
        poletop_edge::Config::load(&self.layout().config(name)).unwrap().data
    }

    /// A controller's memory, apart from the program's own code.
    pub fn heap_kb(&self, name: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.nodes[name].id())).unwrap();
        let kb = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
        kb.unwrap().trim().parse().unwrap()
    }

    pub fn are_all_running(&mut self) -> bool {
        self.nodes.values_mut().all(|node| node.try_wait().unwrap().is_none())
    }

    /// The compiler processes that these controllers have started.
    pub fn compilers(&self) -> Vec<Pid> {
        let parents: Vec<_> = self.nodes.values().map(|node| format!("PPid:\t{}\n", node.id())).collect();
        let child = |entry: fs::DirEntry| {
            let status = fs::read_to_string(entry.path().join("status")).ok()?;
            parents.iter().find(|parent| status.contains(*parent))?;
            Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)
        };
        fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect()
    }

    pub fn set_disks_full(&self, are_full: bool) {
        for node in self.nodes.values() {
            let limit = Rlimit { current: are_full.then_some(0), maximum: None };
            prlimit(Some(Pid::from_child(node)), Resource::Fsize, limit).unwrap();
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn layout(&self) -> Layout {
        Layout(self.path("cluster"))
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn run(&self, args: &str) -> Output {
        self.command(args).output().unwrap()
    }

    pub fn command(&self, args: &str) -> Command {
        poletop(self.folder.path(), args)
    }

    #[track_caller]
    pub fn says(&self, args: &str) -> String {
        let output = self.run(&format!("{args} --timeout 2m"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn json(&self, args: &str) -> Value {
        serde_json::from_str(&self.says(&format!("{args} --json"))).unwrap()
    }

    #[track_caller]
    pub fn assert_fails(&self, args: &str, code: i32, words: &str) {
        let output = self.run(args);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(code) && said.contains(words) && output.stdout.is_empty(), "{said}");
    }
}
