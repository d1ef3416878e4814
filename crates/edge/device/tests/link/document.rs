//! Plays the worked example of `docs/device-link.md` to a gateway, byte for byte.

use std::collections::BTreeMap;

use poletop_device::{ConnectionId, Decoder, Event, Gateway, Offered, ToDevice, encode};
use poletop_number::Number;
use poletop_plan::{ControllerId, Revocation};

use crate::{claim, inverter, ms, setpoint};

const DOCUMENT: &str = include_str!("../../../../../docs/device-link.md");
const EARLIER: ConnectionId = ConnectionId(0);
const P1: ConnectionId = ConnectionId(1);
const STANDBY: ConnectionId = ConnectionId(2);

struct Play {
    gateway: Gateway,
    /// By the name after each block's opening fence. Each is taken as it is used.
    examples: BTreeMap<&'static str, Vec<u8>>,
}

impl Play {
    fn new() -> Play {
        let examples = DOCUMENT.split("```text ").skip(1).map(|block| {
            let mut lines = block.lines().take_while(|line| *line != "```");
            let name = lines.next().unwrap();
            let digits = lines.flat_map(|line| line.split('#').next().unwrap().split_whitespace());
            (name, digits.map(|pair| u8::from_str_radix(pair, 16).unwrap()).collect())
        });
        let mut gateway = Gateway::default();
        for (connection, name) in [(EARLIER, "p0"), (P1, "p1"), (STANDBY, "p2")] {
            gateway.handle_opened(ms(0), connection, ControllerId::of(name));
        }
        Play { gateway, examples: examples.collect() }
    }

    fn send(&mut self, at_ms: u64, from: ConnectionId, message: ToDevice) {
        self.gateway.handle_message(ms(at_ms), from, message).unwrap();
    }

    fn say(&mut self, at_ms: u64, from: ConnectionId, example: &str, meaning: ToDevice) {
        let mut decoder = Decoder::default();
        decoder.push(&self.examples.remove(example).unwrap());
        assert_eq!(decoder.pop().as_ref().map(Option::as_ref), Ok(Some(&meaning)), "{example}");
        self.send(at_ms, from, meaning);
    }

    fn hear(&mut self, on: ConnectionId, example: &str) {
        let mut heard = Vec::new();
        while let Some(event) = self.gateway.poll_event() {
            match event {
                Event::Send { connection, message } if connection == on => encode(&message, &mut heard).unwrap(),
                _ => {}
            }
        }
        assert_eq!(Some(heard), self.examples.remove(example), "{example}");
    }
}

#[test]
fn the_worked_example_is_what_a_gateway_does() {
    let mut play = Play::new();
    let (device, power) = (play.gateway.add_device(inverter()), Offered::new("power", &["kw", "limit_kw"]));
    play.send(56_000, EARLIER, claim(0, 299));
    play.send(56_000, EARLIER, ToDevice::Write { channel: 0, output: 0, setpoint: setpoint(41, 5.0, 58_000) });
    play.gateway.handle_reading(device, &power, ms(59_900), &[4.75, 1.5].map(Number::from_f64));

    play.say(60_000, P1, "ping", ToDevice::Ping { token: 1 });
    play.hear(P1, "pong");
    play.say(60_010, P1, "claim", claim(7, 300));
    play.hear(P1, "claimed");
    play.say(60_020, P1, "write", ToDevice::Write { channel: 7, output: 0, setpoint: setpoint(42, 3.2, 61_900) });
    play.gateway.handle_reading(device, &power, ms(60_100), &[-0.25, 3.2].map(Number::from_f64));
    play.hear(P1, "reading");
    play.say(60_110, P1, "renew", ToDevice::Renew { channel: 7, output: 0, version: 42, expires: ms(62_100) });
    play.say(60_120, P1, "standing", ToDevice::Standing(200));
    play.say(60_200, P1, "idle", ToDevice::Idle);
    play.gateway.handle_timeout(ms(62_100));
    play.hear(P1, "lapsed");

    play.say(62_700, STANDBY, "peek", ToDevice::Peek { channel: 1, device: inverter(), inputs: Vec::new() });
    play.hear(STANDBY, "seen");
    play.send(62_710, STANDBY, claim(2, 301));
    play.hear(P1, "closed");
    play.say(63_000, P1, "release", ToDevice::Release { channel: 7 });
    let absent = poletop_plan::DeviceName { table: "bus".into(), ..inverter() };
    play.send(63_000, P1, ToDevice::Peek { channel: 8, device: absent, inputs: Vec::new() });
    play.hear(P1, "unknown");
    let list = Revocation { controllers: vec![ControllerId::of("p1")], seal: vec![0xaa, 0xbb] };
    assert_eq!(play.examples.remove("sealed"), Some(Revocation::text(&list.controllers)));
    play.say(64_000, STANDBY, "revoke", ToDevice::Revoke(list));
    assert_eq!(play.gateway.poll_event(), Some(Event::Close(P1)));
    assert!(play.examples.is_empty(), "not checked: {:?}", play.examples.keys());
}
