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

/// Runs a command, which must succeed or fail as given, and say these words. Gives all that it said.
#[track_caller]
fn expect(folder: &Path, args: &str, succeeds: bool, words: &str) -> String {
    let output = poletop(folder, args).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() == succeeds && said.contains(words), "`{args}` gave {said}");
    said
}

fn grid_to_enrol_in() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let controllers = "id,substation,kind\ns1,a,substation\ns2,a,substation\ns3,b,substation\np,a,pole\n";
    std::fs::write(folder.path().join("controller.csv"), controllers).unwrap();
    std::fs::write(folder.path().join("bus.csv"), "id,controller\nb1,p\n").unwrap();
    expect(folder.path(), "init .", true, "4 of them new");
    folder
}

#[test]
fn an_enrolled_boards_key_is_never_in_the_authoritys_folder_and_its_role_comes_from_the_grid() {
    let folder = grid_to_enrol_in();
    let (at, read) = (folder.path(), |file: &str| std::fs::read_to_string(folder.path().join(file)).unwrap());
    let has_no_key = || {
        let mut files = at.join("cluster/controllers/p").read_dir().unwrap().map(|entry| entry.unwrap().path());
        files.all(|file| !std::fs::read_to_string(file).unwrap().contains("PRIVATE KEY"))
    };
    let said = expect(at, "enrol request p board", true, "new key");
    let key = said.split([' ', ',']).nth(5).unwrap();
    expect(at, "enrol request p board", true, key);
    expect(at, "enrol sign board/request.pem", false, &format!("p     pole  a     {key}"));
    assert!(!has_no_key());
    expect(at, "enrol sign board/request.pem --yes", true, "generation 2");
    expect(at, "enrol sign board/request.pem --yes", false, "has its certificate already");
    expect(at, "enrol accept cluster/controllers/p board", true, "ready for p (pole)");
    expect(at, "node board/node.toml --check", true, "is sound");
    expect(at, "init .", true, "0 of them new");
    assert!(has_no_key());

    expect(at, "enrol request bus/b1 gateway", true, "new key");
    expect(at, "enrol sign gateway/request.pem --yes", true, "generation 3");
    std::fs::copy(at.join("gateway/request.pem"), at.join("first.pem")).unwrap();
    expect(at, "enrol accept cluster/gateways/bus/b1 gateway", true, "ready for bus/b1 (gateway)");
    expect(at, "gateway gateway --check", true, "is sound");
    expect(at, "enrol request bus/b1 gateway", true, "new key");
    expect(at, "enrol sign gateway/request.pem --yes", true, "generation 4");
    expect(at, "enrol sign first.pem --yes", false, "has been signed before");

    std::fs::write(at.join("controller.csv"), read("controller.csv").replace("p,a,pole", "p,b,substation")).unwrap();
    expect(at, "init .", true, "4 controllers");
    assert!(has_no_key());
    expect(at, "enrol accept cluster/controllers/p board", true, "p (substation), with a key of generation 2");
}

#[test]
fn a_wrong_request_or_certificate_is_refused_and_the_board_keeps_its_key() {
    let folder = grid_to_enrol_in();
    let (at, read) = (folder.path(), |file: &str| std::fs::read_to_string(folder.path().join(file)).unwrap());
    for (name, board) in [("p", "board"), ("p", "rival"), ("q", "stranger")] {
        expect(at, &format!("enrol request {name} {board}"), true, "new key");
    }
    expect(at, "enrol sign board/request.pem stranger/request.pem --yes", false, "no controller or gateway `q`");
    expect(at, "enrol sign board/request.pem rival/request.pem --yes", false, "two of these requests");
    expect(at, "enrol sign board/new.key --yes", false, "not a request");
    // That line of a request is all signature.
    let third = |file| read(file).lines().nth(3).unwrap().to_owned();
    let spliced = read("board/request.pem").replace(&third("board/request.pem"), &third("rival/request.pem"));
    std::fs::write(at.join("spliced.pem"), spliced).unwrap();
    expect(at, "enrol sign spliced.pem --yes", false, "signature does not match");
    expect(at, "enrol accept cluster/controllers/p board", false, "cannot read");

    expect(at, "enrol sign board/request.pem --yes", true, "Signed");
    expect(at, "enrol accept cluster/controllers/p rival", false, "that certificate is for the key");
    expect(at, "enrol accept cluster/controllers/p board", true, "ready");
    let credentials = read("board/credentials.pem");
    expect(at, "enrol request s1 board", false, "belongs to p (pole)");
    expect(at, "enrol request p board", true, "new key");
    expect(at, "init . --out other", true, "4 of them new");
    expect(at, "enrol sign board/request.pem --out other --yes", true, "Signed");
    expect(at, "enrol accept other/controllers/p board", false, "another grid's authority");
    assert_eq!(read("board/credentials.pem"), credentials);
}
