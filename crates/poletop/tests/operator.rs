//! The operator's commands against three real controller processes.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use serde_json::{Value, json};

const KEEPERS: [&str; 3] = ["a", "b", "c"];
const PROGRAM: &str = "table pump(id; controller) at controller. fact cap(pump; kw: number) at pump.
    output limit(pump; kw: number) at pump. failsafe limit(P, 0) if pump(P, _). limit(P, Kw) if cap(P, Kw).";

struct Cluster {
    /// They end when their standard input closes.
    nodes: Vec<Child>,
    folder: tempfile::TempDir,
}

fn poletop(folder: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
    command.current_dir(folder).args(args.split(' ')).env("XDG_CONFIG_HOME", folder).env_remove("POLETOP_PROFILE");
    command
}

impl Cluster {
    fn start() -> Cluster {
        let folder = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
        let ports = KEEPERS.map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).map(|it| it.local_addr().unwrap());
        let rows: String = KEEPERS.iter().zip(ports).map(|(id, at)| format!("{id},{id},substation,{at}\n")).collect();
        write("controller.csv", &format!("id,substation,kind,address\n{rows}"));
        write("pump.csv", "id,controller\np1,a\n");
        write("first.rules", PROGRAM);
        write("second.rules", &PROGRAM.replace("0)", "1)"));
        write("broken.rules", &PROGRAM.replace("if cap", "if cup"));
        assert!(poletop(folder.path(), "init .").output().unwrap().status.success());

        // As the demo does, so that the commands need no set-up.
        fs::create_dir(folder.path().join("poletop")).unwrap();
        let profile =
            poletop_node::init::Layout(folder.path().join("cluster")).profile(poletop_trust::Access::Administer);
        fs::copy(profile, folder.path().join("poletop/profile.toml")).unwrap();

        let start = |name| {
            let args = format!("node cluster/controllers/{name}/node.toml --exit-with-parent");
            poletop(folder.path(), &args).stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
        };
        Cluster { nodes: KEEPERS.map(start).into(), folder }
    }

    fn run(&self, args: &str) -> Output {
        poletop(self.folder.path(), args).output().unwrap()
    }

    #[track_caller]
    fn says(&self, args: &str) -> String {
        let output = self.run(&format!("{args} --timeout 2m"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn json(&self, args: &str) -> Value {
        serde_json::from_str(&self.says(&format!("{args} --json"))).unwrap()
    }

    #[track_caller]
    fn assert_fails(&self, args: &str, code: i32, words: &str) {
        let output = self.run(args);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(code) && said.contains(words) && output.stdout.is_empty(), "{said}");
    }

    fn kill(&mut self) {
        for mut node in self.nodes.drain(..) {
            node.kill().and_then(|()| node.wait()).unwrap();
        }
    }
}

#[test]
fn an_operators_day() {
    let mut cluster = Cluster::start();
    assert!(cluster.says("deploy first.rules --grid cluster/grid").starts_with("Saved as revision 1"));
    cluster.assert_fails("deploy broken.rules", 1, "broken.rules:2");
    cluster.assert_fails("deploy --grid nowhere", 1, "nowhere");
    cluster.assert_fails("put cap pump=p2 kw=1", 1, "p2");
    cluster.assert_fails("put cap p1 1", 2, "name the column");

    assert_eq!(cluster.json("put cap pump=p1 kw=5"), json!({"outcome": "saved", "revision": 2, "warnings": ""}));
    cluster.says("put cap pump=p1 kw=3 --for 2h");
    assert!(cluster.says("facts").contains("revision 3, ends in 1h"));
    cluster.says("delete cap pump=p1");
    assert_eq!(cluster.json("facts"), json!({"revision": 4, "facts": []}));

    cluster.says("deploy second.rules --shadow");
    assert_eq!(cluster.json("status")["shadow"]["name"], "second.rules");
    cluster.says("promote");
    cluster.assert_fails("drop", 1, "no shadow");
    cluster.says("rollback");
    assert!(cluster.says("status").contains("first.rules, since revision 7"));
    cluster.assert_fails("revoke a", 1, "is a keeper");
    cluster.assert_fails("keeper replace a b", 1, "keeper already");
    assert!(cluster.says("history -n 1").ends_with("roll back the last deploy\n"));

    cluster.kill();
    cluster.assert_fails("put cap pump=p1 kw=1 --timeout 1s", 1, "no keeper is leading");
    cluster.assert_fails("put cap pump=p1 kw=1 --timeout 1s --id again", 3, "--id again");
}
