//! `poletop mqtt`, between a real Mosquitto and a running cluster.

mod rig;

use std::io::{BufRead, BufReader, Lines, Write};
use std::os::unix::net::UnixStream;
use std::time::{Instant, SystemTime};

use rig::{PATIENCE, Rig, eventually};
use serde_json::{Value, json};

/// An inverter's limit shows the voltage that it rests on.
const PROGRAM: &str = "
    table  bus(id; controller)         at controller.
    table  inverter(id; bus)           at bus.
    input  voltage(bus; pu: number)    at bus fresh 90 s.
    output limit(inverter; kw: number) at inverter take min.
    failsafe limit(I, 0) if inverter(I, _).
    limit(I, 200 * V) if inverter(I, B), voltage(B, V).
    input  brief(bus; pu: number)      at bus optional fresh 15 s.
    limit(I, 200 * V) if inverter(I, B), brief(B, V).

    // Nothing gives this, but `status` speaks only of devices that the program reads.
    input tripped(inverter; on: number) at inverter optional.
    limit(I, 0) if tripped(I, 1).";

fn measured(seconds_ago: f64, volts: f64) -> String {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    json!({"ts": now - seconds_ago, "volts": volts}).to_string()
}

/// The client of the gateway's socket that stands for one inverter.
struct Inverter(Lines<BufReader<UnixStream>>);

impl Inverter {
    fn connect(rig: &Rig, device: &str) -> Inverter {
        let path = rig.path("cluster/gateways/g/data/equipment.sock");
        let mut socket = eventually("the gateway's socket", || UnixStream::connect(&path).ok());
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        writeln!(socket, "{}", json!({"type": "offer", "devices": [device]})).unwrap();
        Inverter(BufReader::new(socket).lines())
    }

    fn next(&mut self) -> Value {
        serde_json::from_str(&self.0.next().unwrap().unwrap()).unwrap()
    }

    /// Until then it may be given only the `others`, or its fail-safe.
    #[track_caller]
    fn await_limit(&mut self, kw: f64, others: &[f64]) {
        let start = Instant::now();
        while let given = self.next()["value"].as_f64().unwrap_or(0.0)
            && given != kw
        {
            assert!(given == 0.0 || others.contains(&given), "it was given {given} kW");
            assert!(start.elapsed() < PATIENCE, "it was never given {kw} kW");
        }
    }
}

#[test]
fn a_reading_becomes_a_setpoint_through_restarts_and_only_while_its_timestamp_is_fresh() {
    let rig = Rig::new();
    let tls = "trust = 'authority.pem'\ncertificate = 'client.pem'\nkey = 'client.key'";
    rig.configure(&format!("address = 'mqtts://{}'\n{tls}", rig.by_certificate));
    rig.write("echo.rules", PROGRAM);
    let start_gateway = || rig.start(&["gateway", "cluster/gateways/g"]);
    let (broker, gateway) = (rig.start_broker(), start_gateway());
    rig.publish("meters/A1/v", &measured(0.0, 190.0));
    rig.publish("solar/i1", &measured(1_000.0, 2.5).replace("volts", "kw"));
    rig.publish("meters/A2/v", &measured(-3_600.0, 191.0));
    let _driver = rig.start(&["mqtt", "mqtt.toml"]);
    let _nodes = ["s1", "s2"].map(|name| rig.start(&["node", &format!("cluster/controllers/{name}/node.toml")]));
    rig.run(&["deploy", "echo.rules", "--grid", "cluster/grid"]).unwrap();
    let (mut first, mut second) = (Inverter::connect(&rig, "inverter/i1"), Inverter::connect(&rig, "inverter/i2"));
    rig.await_log("in the future");

    // Once one inverter is controlled, the other would be too if its retained message counted.
    rig.publish("meters/A2/v", &measured(0.0, 203.0));
    second.await_limit(203.0, &[]);
    let (brief, sent) = (measured(0.0, 202.0), poletop_drivers::now().as_secs_f64());
    rig.publish("brief/A2", &brief);
    second.await_limit(202.0, &[203.0]);
    let last_lease = std::iter::repeat_with(|| {
        rig.publish("brief/A2", &brief);
        second.next()
    });
    for line in last_lease.take_while(|line| line["value"] == 202.0) {
        assert!(line["expires"].as_f64().unwrap() <= sent + 15.0, "a repeat has made it fresh: {line}");
    }

    rig.publish("meters/A1/v", &measured(0.0, 210.0));
    first.await_limit(210.0, &[]);
    rig.publish("meters/A1/v", &measured(10.0, 192.0));
    rig.publish("meters/A1/v", "{\"volts\": 193}");
    rig.await_log("it has no `ts`");

    // No rule reads these. Only the first inverter's are declared to be slow.
    let status = eventually("a meter that is too slow", || {
        for topic in ["solar/i1", "solar/i2"] {
            rig.publish(topic, &measured(10.0, 2.5).replace("volts", "kw"));
        }
        rig.run(&["status"]).ok().filter(|status| status.contains("inverter/i2"))
    });
    assert!(status.contains("TOO SLOW") && !status.contains("inverter/i1"), "{status}");

    drop((broker, gateway));
    let _gateway = start_gateway();
    let mut first = Inverter::connect(&rig, "inverter/i1");
    first.await_limit(210.0, &[]);
    let _broker = rig.start_broker();
    eventually("a second subscription", || (rig.read("log").matches("subscribed at").count() > 1).then_some(()));
    rig.publish("meters/A1/v", &measured(0.0, 204.0));
    first.await_limit(204.0, &[210.0]);
}

#[test]
fn a_huge_retained_message_keeps_no_other_from_being_read() {
    let rig = Rig::new();
    rig.configure(&format!("address = 'mqtt://{}'", rig.plain));
    let _broker = rig.start_broker();
    rig.publish("meters/A1/v", &" ".repeat(3 << 20));
    let _driver = rig.start(&["mqtt", "mqtt.toml", "--print"]);
    rig.await_log("more than 1 MiB");
    rig.publish("meters/A2/v", &measured(0.0, 210.0));
    rig.await_log("bus/b2 voltage pu=1.05, ");
}

#[test]
fn the_broker_and_the_client_must_each_prove_who_they_are() {
    let rig = Rig::new();
    let _broker = rig.start_broker();
    let check = |address, settings: &str| {
        rig.configure(&format!("address = 'mqtts://{address}'\n{settings}"));
        rig.run(&["mqtt", "mqtt.toml", "--check"])
    };
    let password = "trust = 'authority.pem'\nuser = 'poletop'\npassword_file = 'password'";
    assert!(check(rig.by_password, password).unwrap().contains("2 of 2 rows of bus.csv"));
    assert!(check(rig.by_password, &password.replace("'poletop'", "'guest'")).unwrap_err().contains("Check `user`"));
    assert!(check(rig.by_password, &password.replace("authority", "other")).unwrap_err().contains("UnknownIssuer"));
    assert!(check(rig.by_certificate, "trust = 'authority.pem'").unwrap_err().contains("cannot use the broker"));
}

#[test]
fn a_mistake_in_the_file_is_named_before_anything_is_tried() {
    let rig = Rig::new();
    let refusal = || rig.run(&["mqtt", "mqtt.toml"]).unwrap_err();
    let (plain, tls) = (format!("address = 'mqtt://{}'", rig.plain), format!("address = 'mqtts://{}'", rig.plain));
    let mistakes = [
        (format!("address = '{}'", rig.plain), "must be like mqtts://"),
        (format!("{plain}\ntrust = 'authority.pem'"), "are for TLS"),
        (format!("{plain}\npassword = 'x'"), "unknown field `password`"),
        (format!("{plain}\npassword_file = 'password'"), "needs a `user`"),
        (format!("{tls}\ntrust = 'password'"), "has no certificate"),
        (format!("{tls}\ntrust = 'authority.pem'\nkey = 'client.key'"), "give both"),
        (format!("{tls}\ntrust = 'authority.pem'\ncertificate = 'client.pem'\nkey = 'broker.key'"), "with its key"),
    ];
    for (broker, reason) in mistakes {
        rig.configure(&broker);
        assert!(refusal().contains(reason), "{}", refusal());
    }
    rig.configure(&plain);
    let gateway = "cluster/gateways/g/gateway.toml";
    rig.write(gateway, &rig.read(gateway).replace("socket =", "# socket ="));
    assert!(refusal().contains("the gateway g has no socket"), "{}", refusal());
    rig.write(gateway, &rig.read(gateway).replace("# socket =", "sokcet ="));
    assert!(refusal().contains("unknown field `sokcet`"), "{}", refusal());
}
