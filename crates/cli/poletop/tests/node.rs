//! `poletop init`, `poletop node` and `poletop gateway` as processes.

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, Command, Stdio};

fn poletop(folder: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_poletop"));
    command.current_dir(folder).args(args.split(' ')).env_remove("POLETOP_LOG");
    command
}

/// Starts a grid's one controller, stops it in the given way, and expects a clean exit.
fn stops_cleanly(stop: impl FnOnce(&mut Child)) {
    let folder = tempfile::tempdir().unwrap();
    let controllers = format!("id,substation,kind,address\ns,a,substation,{}\n", poletop_ports::unused());
    std::fs::write(folder.path().join("controller.csv"), controllers).unwrap();
    assert!(poletop(folder.path(), "init .").output().unwrap().status.success());

    let mut command = poletop(folder.path(), "node cluster/controllers/s/node.toml --exit-with-parent --log-json");
    let mut node = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(node.stderr.take().unwrap()).lines();
    let mut log = lines.map(|line| serde_json::from_str::<serde_json::Value>(&line.unwrap()).unwrap());
    assert!(log.any(|line| line["fields"]["message"] == "running"));
    stop(&mut node);
    assert!(log.any(|line| line["fields"]["message"] == "stopped"));
    assert!(node.wait().unwrap().success());
}

#[test]
fn a_node_stops_on_sigterm() {
    stops_cleanly(|node| {
        assert!(Command::new("sh").args(["-c", &format!("kill {}", node.id())]).status().unwrap().success());
    });
}

#[test]
fn a_node_stops_with_its_parent() {
    stops_cleanly(|node| drop(node.stdin.take()));
}

#[test]
fn one_process_runs_every_gateway_in_a_folder_and_they_stop_together() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("controller.csv"), "id,substation,kind\ns,a,substation\n").unwrap();
    std::fs::write(folder.path().join("bus.csv"), "id,controller\nb1,s\nb2,s\n").unwrap();
    let nobody = UdpSocket::bind("127.0.0.1:0").unwrap();
    let init = format!("init . --first-port {}", nobody.local_addr().unwrap().port());
    assert!(poletop(folder.path(), &init).output().unwrap().status.success());

    let mut command = poletop(folder.path(), "gateway cluster/gateways/bus --exit-with-parent --log-json");
    let mut process = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let mut log = lines.map(|line| serde_json::from_str::<serde_json::Value>(&line.unwrap()).unwrap());
    for message in ["running", "stopped"] {
        let lines = log.by_ref().filter(|line| line["fields"]["message"] == message);
        let mut names: Vec<_> = lines.take(2).map(|line| line["span"]["id"].as_str().unwrap().to_owned()).collect();
        names.sort();
        assert_eq!(names, ["bus/b1", "bus/b2"]);
        drop(process.stdin.take());
    }
    assert!(process.wait().unwrap().success());
}

#[test]
fn completions_know_the_commands() {
    let script = poletop(Path::new("."), "completions bash").output().unwrap().stdout;
    assert!(String::from_utf8(script).unwrap().contains("--exit-with-parent"));
}
