//! The socket of JSON lines.

use std::io::{BufRead, BufReader, Write as _};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use poletop_drivers::{Source, Write, now};
use poletop_plan::Revision;
use poletop_plan::evidence::Standing::{Acknowledged, Contradicted, Seen, Sent};
use poletop_plan::overrides::Allowed;
use poletop_plan::write::{Delivery, Sending};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::rig::{CRATE, Gateway, LONG, Process, command, name, rule, unnumbered, until, with_failsafe_of_zero};

fn start() -> (TempDir, Gateway) {
    let folder = tempfile::tempdir().unwrap();
    let gateway = Gateway::start(&format!("socket = '{}/s'", folder.path().display()));
    (folder, gateway)
}

struct Client(BufReader<UnixStream>);

impl Client {
    fn connect(folder: &TempDir, first: Value) -> Client {
        let stream = UnixStream::connect(folder.path().join("s")).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(40))).unwrap();
        let mut client = Client(BufReader::new(stream));
        assert_eq!(client.receive()["type"], "hello");
        client.send(first);
        client
    }

    fn offering(folder: &TempDir, device: &str) -> Client {
        Client::connect(folder, json!({"type": "offer", "devices": [device], "outputs": ["limit"]}))
    }

    fn send(&mut self, line: impl std::fmt::Display) {
        writeln!(self.0.get_ref(), "{line}").unwrap();
    }

    fn receive(&mut self) -> Value {
        let mut line = String::new();
        self.0.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap()
    }
}

fn readings(device: &str, taken: f64, kw: f64) -> Value {
    json!({"type": "readings", "taken": taken, "readings": [{"device": device, "input": "power", "values": {"kw": kw}}]})
}

#[test]
fn a_numbered_command_is_recorded_and_is_new_only_to_the_first_client_that_has_it() {
    let numbered = |may_be_in_force, earlier: Option<Delivery>| {
        let mut write = command("a", "limit", 1.0, LONG, may_be_in_force);
        let earlier = earlier.map(|delivery| Sending { delivery, place: None });
        write.hold.iter_mut().for_each(|hold| (hold.number, hold.earlier) = (Some(write.value), earlier));
        write
    };
    for (write, is_new, told) in [
        (numbered(false, None), true, "limit Acknowledged"),
        (numbered(true, Some(Delivery::Failed)), true, "limit Acknowledged"),
        (numbered(true, None), false, "limit Acknowledged"),
        (numbered(true, Some(Delivery::Unknown)), false, "limit Unknown"),
    ] {
        let (folder, mut gateway) = start();
        gateway.drivers.write(write);
        gateway.await_status("a limit", "unreachable");
        let mut client = Client::offering(&folder, "d/a");
        gateway.await_status("a limit", "written");
        assert_eq!(client.receive()["new"], is_new);
        assert_eq!(gateway.drain().deliveries, &["limit Pending", told][usize::from(!is_new)..]);
        assert_eq!(Client::offering(&folder, "d/a").receive()["new"], false);
    }
}

#[test]
fn clients_are_told_what_is_in_force_and_then_every_write_and_renewal() {
    let (folder, mut gateway) = start();
    let expires = Duration::from_secs(now().as_secs() + 600);
    gateway.drivers.write(rule("a", "limit", 3.25, LONG).map_expiry(|_| expires));
    gateway.await_status("a limit", "unreachable");
    let mut clients = [Client::offering(&folder, "d/a"), Client::connect(&folder, json!({"type": "watch"}))];
    let in_force = json!({
        "type": "write", "device": "d/a", "output": "limit", "value": 3.25, "source": "rule", "revision": 3,
        "version": 1, "host": "p1", "failsafe": 1.5, "expires": expires.as_secs_f64(), "new": false,
    });
    clients.iter_mut().for_each(|client| assert_eq!(client.receive(), in_force));
    gateway.await_status("a limit", "written");

    gateway.drivers.renew(&name("a"), &"limit".into(), expires + LONG, None);
    gateway.drivers.write(Write { version: 2, ..rule("a", "limit", 4.0, Duration::ZERO) });
    gateway.drivers.write(Write { version: 2, source: Source::Lapse, ..rule("a", "limit", 1.5, Duration::ZERO) });
    for client in &mut clients {
        let (renewal, lapse) = (client.receive(), client.receive());
        assert_eq!((&renewal["type"], &renewal["expires"]), (&json!("renew"), &json!((expires + LONG).as_secs_f64())));
        assert_eq!(renewal["value"], 3.25, "a client whose lease has ended has dropped the value");
        assert_eq!((&lapse["source"], &lapse["new"]), (&json!("lapse"), &json!(true)), "the expired value is skipped");
    }

    let [mut first, _watcher] = clients;
    gateway.drivers.write(rule("a", "reactive", 1.0, LONG));
    gateway.await_status("a reactive", "unsupported");
    first
        .send(json!({"type": "status", "device": "d/a", "output": "limit", "status": "unreachable", "reason": "fuse"}));
    gateway.await_status("a limit", "unreachable: fuse");
    let second = Client::offering(&folder, "d/a");
    assert_eq!(first.receive()["type"], "withdrawn");
    gateway.await_status("a limit", "written");
    drop(second);
    gateway.await_status("a limit", "unreachable: the client that offered it has disconnected");
}

#[test]
fn a_lease_ends_on_time_though_the_gateway_is_late_and_no_renewal_brings_it_back() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(rule("a", "limit", 3.25, LONG));
    let mut client = Client::offering(&folder, "d/a");
    assert_eq!(client.receive()["value"], 3.25);
    let short = Write { version: 2, ..rule("a", "limit", 4.0, Duration::from_millis(200)) };
    gateway.drivers.write(short.clone());
    // On a busy machine the value itself is never sent.
    let lapse = std::iter::repeat_with(|| client.receive()).find(|line| line["source"] != "rule").unwrap();
    assert_eq!(json!([lapse["source"], lapse["version"], lapse["value"]]), json!(["lapse", 2, 1.5]));

    gateway.drivers.renew(&name("a"), &"limit".into(), now() + LONG, None);
    until(|| gateway.drain().late_renewals == [2]);
    gateway.drivers.write(Write { source: Source::Lapse, value: short.failsafe().unwrap(), ..short });
    gateway.drivers.write(Write { version: 3, ..rule("a", "limit", 4.0, LONG) });
    assert_eq!(client.receive()["version"], 3);
}

#[test]
fn a_bad_line_gets_an_error_and_a_reading_keeps_its_own_time() {
    let (folder, mut gateway) = start();
    let mut client = Client::offering(&folder, "d/a");
    let future = (now() + LONG).as_secs_f64();
    let bad = [
        readings("d/b", 1.0, 1.0),
        readings("d/a", future, 1.0),
        readings("d/a", -1e30, 1.0),
        readings("d/a", 1.0, 1e13),
    ];
    let junk = ["{".into(), "[".repeat(9_999), "x".repeat(5 << 20), r#"{"type": "offer", "devices": ["a"]}"#.into()];
    for (number, line) in (2..).zip(bad.map(|line| line.to_string()).into_iter().chain(junk)) {
        client.send(line);
        let answer = client.receive();
        assert_eq!((&answer["type"], &answer["line"]), (&json!("error"), &json!(number)));
    }
    client.send(readings("d/a", 0.5, 2.5));
    gateway.await_sample("a power kw=2.5");
    assert_eq!((gateway.samples.len(), gateway.samples[0].taken), (1, Duration::from_millis(500)));
}

#[test]
fn a_client_that_does_not_read_holds_up_no_other_and_then_skips_to_the_newest() {
    const WRITES: u64 = 20_000;
    let (folder, mut gateway) = start();
    let (mut slow, mut quick) = (Client::offering(&folder, "d/a"), Client::offering(&folder, "d/b"));
    gateway.drivers.write(Write { version: 0, ..rule("a", "limit", 1.0, LONG) });
    gateway.await_status("a limit", "written");
    (1..=WRITES).for_each(|version| gateway.drivers.write(Write { version, ..rule("a", "limit", 1.0, LONG) }));
    gateway.drivers.write(rule("b", "limit", 2.0, LONG));
    assert_eq!(quick.receive()["value"], 2.0);
    gateway.await_status("a limit", "unreachable: its client is not reading");
    let versions: Vec<_> =
        std::iter::repeat_with(|| slow.receive()["version"].as_u64().unwrap()).take_while(|&at| at < WRITES).collect();
    assert!(versions.is_sorted_by(|a, b| a < b) && versions.len() < WRITES as usize / 2);
    gateway.await_status("a limit", "written");
}

#[test]
fn the_python_example_obeys_and_finds_a_restarted_gateway() {
    let (folder, mut gateway) = start();
    let (script, path) = (format!("{CRATE}/examples/battery.py"), folder.path().join("s"));
    let _battery = Process(Command::new("python3").arg(script).arg(&path).arg("d/a").spawn().unwrap());
    gateway.drivers.write(rule("a", "charge", -2.5, LONG));
    gateway.await_sample("a storage kw=-2.5 kwh=");
    drop(gateway);
    // A process that another test is starting has a copy of the socket for a moment.
    until(|| UnixStream::connect(&path).is_err());
    let mut gateway = Gateway::start(&format!("socket = '{}'", path.display()));
    gateway.drivers.write(Write { source: Source::Lapse, ..rule("a", "charge", 1.5, LONG) });
    gateway.await_sample("a storage kw=1.5 kwh=");
}

#[test]
fn it_listens_on_loopback_too() {
    let address = poletop_ports::unused();
    let mut gateway = Gateway::start(&format!("socket = '{address}'"));
    let mut stream = std::net::TcpStream::connect(address).unwrap();
    writeln!(stream, "{}\n{}", json!({"type": "offer", "devices": ["d/a"]}), readings("d/a", 1.0, 2.0)).unwrap();
    gateway.await_sample("a power kw=2");
}

#[test]
fn a_command_to_a_hold_output_is_sent_only_while_the_rules_give_it_and_is_never_renewed() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(command("a", "limit", 1.0, Duration::ZERO, false));
    gateway.drivers.write(rule("a", "reactive", 1.0, LONG));
    gateway.await_status("a reactive", "unreachable");
    let mut client = Client::offering(&folder, "d/a");
    gateway.await_status("a reactive", "unsupported");
    for (version, may_be_in_force) in [(2, true), (3, false)] {
        gateway.drivers.write(Write { version, ..command("a", "limit", 1.0, LONG, may_be_in_force) });
        gateway.drivers.renew(&name("a"), &"limit".into(), now() + LONG * 2, None);
        let line = client.receive();
        assert_eq!((&line["version"], &line["new"]), (&json!(version), &json!(!may_be_in_force)));
    }
}

#[test]
fn an_unnumbered_failsafe_is_a_lapse_of_version_0_and_is_sent_once_to_each_client() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(unnumbered("a"));
    gateway.await_status("a limit", "unreachable");
    let line = Client::offering(&folder, "d/a").receive();
    assert_eq!(
        json!([line["type"], line["source"], line["version"], line["value"]]),
        json!(["write", "lapse", 0, 1.5])
    );

    let mut later = Client::offering(&folder, "d/a");
    later.send("nonsense");
    assert_eq!((later.receive(), &line["new"]), (line.clone(), &json!(false)));
    assert_eq!(later.receive()["type"], "error");
}

#[test]
fn a_value_that_a_new_revision_leaves_as_it_is_is_no_new_actuation() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(rule("a", "limit", 1.0, LONG));
    gateway.await_status("a limit", "unreachable");
    let mut client = Client::offering(&folder, "d/a");
    client.receive();
    for (number, value, is_new) in [(20, 1.0, false), (21, 2.0, true)] {
        gateway.drivers.write(Write { version: number, revision: Revision(number), ..rule("a", "limit", value, LONG) });
        let line = client.receive();
        assert_eq!((&line["revision"], &line["new"]), (&json!(number), &json!(is_new)));
    }
}

#[test]
fn a_client_is_seen_to_have_the_stop_only_once_it_has_read_that_back() {
    let power = |taken: f64, kw: f64, limit_kw: f64| {
        let mut line = readings("d/a", taken, kw);
        line["readings"][0]["values"]["limit_kw"] = json!(limit_kw);
        line
    };
    let status =
        |value| json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": value});
    for by_status in [false, true] {
        let ((folder, mut gateway), before) = (start(), now().as_secs_f64());
        let mut client = Client::offering(&folder, "d/a");
        gateway.give_the_stop();
        until(|| gateway.has_been(Sent));
        client.send(status(None));
        until(|| gateway.has_been(Acknowledged));
        client.send(power(before, 0.0, 0.0));
        client.send(power(now().as_secs_f64(), 3.0, 0.0));
        client.send(power(now().as_secs_f64(), 0.0, 1.0));
        until(|| gateway.count("a") == 3);
        assert!(gateway.has_been(Contradicted) && !gateway.has_been(Seen));
        client.send(if by_status { status(Some(0)) } else { power(now().as_secs_f64(), 0.0, 0.0) });
        until(|| gateway.has_been(Seen));
    }
}

#[test]
fn a_value_whose_failsafe_alone_changes_is_no_new_actuation() {
    let (folder, gateway) = start();
    gateway.drivers.write(rule("a", "limit", 1.0, LONG));
    let mut client = Client::offering(&folder, "d/a");
    client.receive();
    gateway.drivers.write(with_failsafe_of_zero(Write { version: 2, ..rule("a", "limit", 1.0, LONG) }));
    let line = client.receive();
    assert_eq!(json!([line["version"], line["failsafe"], line["new"]]), json!([2, 0.0, false]));
}

#[test]
fn a_second_offer_adds_to_the_first() {
    let (folder, gateway) = start();
    let mut client = Client::offering(&folder, "d/a");
    client.send(json!({"type": "offer", "devices": ["d/a"], "outputs": ["reactive"]}));
    for output in ["reactive", "limit"] {
        gateway.drivers.write(rule("a", output, 1.0, LONG));
        assert_eq!(client.receive()["output"], output);
    }
}

#[test]
fn an_output_that_has_had_its_last_command_is_written_again_once_its_client_is_back() {
    let (folder, mut gateway) = start();
    let client = Client::offering(&folder, "d/a");
    gateway.drivers.write(command("a", "limit", 1.0, LONG, false));
    gateway.await_status("a limit", "written");
    gateway.drivers.renew(&name("a"), &"limit".into(), now(), None);
    gateway.flush();
    drop(client);
    gateway.await_status("a limit", "unreachable");
    let mut client = Client::offering(&folder, "d/a");
    gateway.await_status("a limit", "written");
    client.send("nonsense");
    assert_eq!(client.receive()["type"], "error", "the command is not sent again");
}

#[test]
fn an_output_that_its_client_goes_on_reading_back_otherwise_is_not_called_written() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(rule("a", "limit", 1.0, LONG));
    let mut client = Client::offering(&folder, "d/a");
    let mut read_back = |seconds_ago: f64, kw: f64| {
        let readings = json!([{"device": "d/a", "input": "power", "values": {"limit_kw": kw}}]);
        client.send(json!({"type": "readings", "taken": now().as_secs_f64() - seconds_ago, "readings": readings}));
    };
    read_back(3.0, 100.0);
    read_back(0.0, 100.0);
    gateway.await_status("a limit", "unsupported: its client reads it back as 100");
    read_back(0.0, 1.005);
    gateway.await_status("a limit", "written");
}

#[test]
fn a_status_with_another_value_stands_until_the_next_and_a_flicker_hides_none() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(command("a", "limit", 0.0, LONG, false));
    let mut client = Client::offering(&folder, "d/a");
    client.receive();
    client.send(json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": 1}));
    gateway.await_status("a limit", "unsupported: its client reads it back as 1");
    gateway.drivers.write(rule("a", "limit", 2.0, LONG));
    gateway.await_status("a limit", "written");
    for (seconds_ago, kw) in [(3.0, 50.0), (0.0, 50.01)] {
        let readings = json!([{"device": "d/a", "input": "power", "values": {"limit_kw": kw}}]);
        client.send(json!({"type": "readings", "taken": now().as_secs_f64() - seconds_ago, "readings": readings}));
    }
    gateway.await_status("a limit", "unsupported: its client reads it back as 50");
}

#[test]
fn a_power_from_before_the_first_write_contradicts_it_too() {
    let (folder, mut gateway) = start();
    let mut client = Client::offering(&folder, "d/a");
    client.send(readings("d/a", now().as_secs_f64(), 4.0));
    until(|| gateway.count("a") == 1);
    gateway.give_the_stop();
    client.receive();
    client.send(json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": 0}));
    until(|| gateway.has_been(Contradicted) || gateway.has_been(Seen));
    assert!(!gateway.has_been(Seen));
}

#[test]
fn a_failsafe_that_must_not_raise_a_limit_is_withheld_while_the_client_reads_a_lower_one() {
    let (folder, mut gateway) = start();
    let limit = |kw: f64| {
        let power = json!({"device": "d/a", "input": "power", "values": {"kw": 0, "limit_kw": kw}});
        json!({"type": "readings", "taken": now().as_secs_f64(), "readings": [power]})
    };
    gateway.drivers.write_unless_higher(unnumbered("a"));
    gateway.await_status("a limit", "unreachable");
    let offer = json!({"type": "offer", "devices": ["d/a"], "outputs": ["limit"]});
    let mut client = Client::connect(&folder, json!({"type": "offer", "devices": []}));
    client.send(format!("{offer}\n{}", limit(0.0)));
    gateway.await_status("a limit", "unsupported: it holds another value");
    client.send("nonsense");
    assert_eq!(client.receive()["type"], "error", "the write came first");
    client.send(limit(5.0));
    assert_eq!(client.receive()["version"], 0);
}

#[test]
fn a_gateway_that_may_be_out_of_date_only_ends_a_lease_until_it_can_see_that_it_tightens() {
    let (folder, gateway) = start();
    gateway.drivers.end_lease(unnumbered("a"), false);
    let mut client = Client::connect(&folder, json!({"type": "offer", "devices": ["d/a"], "ended": true}));
    assert_eq!(client.receive(), json!({"type": "ended", "device": "d/a", "output": "limit", "failsafe": 1.5}));
    client.send(json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": 5}));
    let write = std::iter::repeat_with(|| client.receive()).find(|line| line["type"] != "ended").unwrap();
    assert_eq!((&write["type"], &write["value"]), (&json!("write"), &json!(1.5)));
}

#[test]
fn a_client_that_has_not_said_that_it_knows_ended_is_written_the_failsafe() {
    let (folder, gateway) = start();
    gateway.drivers.end_lease(unnumbered("a"), false);
    let write = Client::offering(&folder, "d/a").receive();
    assert_eq!((&write["type"], &write["value"]), (&json!("write"), &json!(1.5)));
}

#[test]
fn a_device_that_is_offered_with_another_identity_is_neither_read_nor_written_until_it_is_accepted() {
    let (folder, mut gateway) = start();
    let offer = |identity| json!({"type": "offer", "devices": ["d/a", "d/b"], "identities": {"d/a": identity}});
    let holds_zero = json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": 0});
    gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
    gateway.drivers.watch(name("a"), "limit".into());
    let mut client = Client::connect(&folder, offer("A1"));
    assert_eq!(client.receive()["type"], "write");
    client.send(&holds_zero);
    until(|| gateway.drain().evidence.last().is_some_and(|it| it.at_best == Seen));

    client.send(offer("B2"));
    assert!(client.receive()["message"].as_str().unwrap().contains(r#"its identity is "B2", not "A1""#));
    client.send(&holds_zero);
    ["d/a", "d/b"].into_iter().for_each(|device| client.send(readings(device, now().as_secs_f64(), 1.0)));
    gateway.await_sample("b power");
    gateway.await_trouble("a", "other equipment answers");
    assert!(gateway.count("a") == 0 && gateway.evidence.last().unwrap().at_best != Seen);

    gateway.reconfigure(&format!("socket = '{}/s'\n[identities]\n'd/a' = 'B2'", folder.path().display()));
    assert_eq!(client.receive()["type"], "write");
    until(|| gateway.drain().evidence.last().is_some_and(|it| it.at_best == Sent));
}

#[test]
fn what_one_client_read_back_confirms_nothing_for_the_client_that_replaces_it() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
    gateway.drivers.watch(name("a"), "limit".into());
    let mut first = Client::offering(&folder, "d/a");
    first.receive();
    first.send(json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": 0}));
    until(|| gateway.drain().evidence.last().is_some_and(|it| it.at_best == Seen));
    let _second = Client::connect(&folder, json!({"type": "offer", "devices": ["d/a"], "outputs": []}));
    gateway.await_status("a limit", "unsupported");
    assert_ne!(gateway.evidence.last().unwrap().at_best, Seen);
}

#[test]
fn a_column_that_is_null_is_left_out() {
    let (folder, mut gateway) = start();
    let reading = json!({"device": "d/a", "input": "power", "values": {"available_kw": null, "kw": 2}});
    let mut client = Client::offering(&folder, "d/a");
    client.send(json!({"type": "readings", "taken": now().as_secs_f64(), "readings": [reading]}));
    gateway.await_sample("a power kw=2");
}

#[test]
fn an_observer_gives_readings_with_their_own_times_and_takes_no_device_from_its_client() {
    let (folder, mut gateway) = start();
    let mut driver = Client::offering(&folder, "d/a");
    driver.send(readings("d/a", 0.25, 1.0));
    gateway.await_sample("a power kw=1");
    let seen = |device, taken: f64| json!({"device": device, "input": "voltage", "taken": taken, "values": {"pu": 1}});
    let future = (now() + LONG).as_secs_f64();
    let mut observer = Client::connect(&folder, json!({"type": "observed", "readings": [seen("d/c", future)]}));
    assert_eq!(observer.receive()["type"], "error");
    observer.send(json!({"type": "observed", "readings": [seen("d/a", 0.5), seen("d/b", 0.75)]}));
    gateway.await_sample("b voltage pu=1");
    driver.send(readings("d/a", 1.0, 2.0));
    gateway.await_sample("a power kw=2");
    assert_eq!(Vec::from_iter(gateway.samples.iter().map(|it| it.taken.as_millis())), [250, 500, 750, 1_000]);
}

#[test]
fn a_slow_client_has_one_old_value_at_most_before_the_newest_on_either_kind_of_socket() {
    fn check(mut gateway: Gateway, mut stream: impl std::io::Read + std::io::Write) {
        writeln!(stream, "{}", json!({"type": "offer", "devices": ["d/a"]})).unwrap();
        gateway.drivers.write(rule("a", "limit", 1.0, LONG));
        gateway.await_status("a limit", "written");
        for version in 2..=20 {
            gateway.drivers.write(Write { version, ..rule("a", "limit", version as f64, LONG) });
            std::thread::sleep(Duration::from_millis(10));
        }
        gateway.await_status("a limit", "unreachable: its client is not reading");
        let lines = BufReader::new(stream).lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        assert_eq!(Vec::from_iter(lines.filter_map(|line| line["version"].as_u64()).take(2)), [1, 20]);
    }
    let (folder, gateway) = start();
    check(gateway, UnixStream::connect(folder.path().join("s")).unwrap());
    let address = poletop_ports::unused();
    check(Gateway::start(&format!("socket = '{address}'")), std::net::TcpStream::connect(address).unwrap());
}

#[test]
fn a_power_that_another_client_observes_contradicts_a_limit_that_is_read_back() {
    let (folder, mut gateway) = start();
    gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
    gateway.drivers.watch(name("a"), "limit".into());
    let mut client = Client::offering(&folder, "d/a");
    client.receive();
    client.send(json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": 0}));
    let mut meter = Client::connect(&folder, json!({"type": "observed", "readings": []}));
    for (kw, standing) in [(0, Seen), (5, Contradicted), (0, Seen)] {
        let reading = json!({"device": "d/a", "input": "power", "values": {"kw": kw}, "taken": now().as_secs_f64()});
        meter.send(json!({"type": "observed", "readings": [reading]}));
        until(|| gateway.drain().evidence.last().is_some_and(|it| it.standing(Allowed::NO_POWER) == standing));
    }
}

#[test]
fn a_power_from_before_a_write_keeps_its_read_back_from_confirming_it() {
    let (folder, mut gateway) = start();
    let (mut client, before) = (Client::offering(&folder, "d/a"), now().as_secs_f64());
    gateway.drivers.write(with_failsafe_of_zero(rule("a", "limit", 0.0, LONG)));
    gateway.drivers.watch(name("a"), "limit".into());
    client.receive();
    client.send(readings("d/a", before, 0.0));
    client.send(json!({"type": "status", "device": "d/a", "output": "limit", "status": "written", "value": 0}));
    client.send(readings("d/a", before, 0.0));
    until(|| gateway.count("a") == 2);
    assert!(gateway.drain().evidence.iter().all(|it| it.at_best != Seen));
    client.send(readings("d/a", now().as_secs_f64(), 0.0));
    until(|| gateway.drain().evidence.last().is_some_and(|it| it.at_best == Seen));
}

#[test]
fn a_gateway_that_is_busy_loses_no_report_and_holds_their_client_up() {
    const METERS: usize = 100_000;
    let (folder, mut gateway) = start();
    let report = |meter| {
        let reading = json!({"device": format!("d/m{meter}"), "input": "flow", "taken": 1, "values": {"kw": 1}});
        json!({"type": "observed", "readings": [reading]})
    };
    let mut client = Client::connect(&folder, report(0));
    let sending = std::thread::spawn(move || (1..METERS).for_each(|meter| client.send(report(meter).to_string())));
    std::thread::sleep(Duration::from_secs(3));
    assert!(!sending.is_finished(), "all its reports wait in the gateway's memory, or are lost");
    until(|| gateway.drain().samples.len() == METERS);
    assert!((0..).zip(&gateway.samples).all(|(meter, sample)| *sample.device.id == format!("m{meter}")));
}
