//! Counts the server's thread CPU time, bytes and memory for each thing that a client does, in a fleet of 100,000.
//!
//! `cargo run --release -p poletop-sep2 --example costs`

#[path = "../tests/clients/rig.rs"]
#[allow(dead_code, reason = "it is shared with the tests")]
mod rig;

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use poletop_sep2::*;
use rig::*;
use rustix::time::ClockId;

const FLEET: u32 = 100_000;
const CLIENTS: usize = 400;
const ROUNDS: u32 = 5;

fn resident_bytes() -> usize {
    let pages: usize = std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse().unwrap();
    pages * 4096
}

fn cpu(rig: &Rig) -> Duration {
    rig.runtime.block_on(rig.runtime.spawn(async { read(ClockId::ThreadCPUTime) })).unwrap()
}

fn write(rig: &Rig, device: Lfdi, value: u32) {
    let lease = Some(Lease { value, expires: rig.clock.now() + 300 });
    rig.server.fleet().write(device, Output::ExportLimit, Setpoint { version: 1, failsafe: 1500, lease }).unwrap();
}

/// Has each client do one thing, `rounds` times.
fn count(rig: &Rig, name: &str, rounds: u32, clients: &mut [(Client, Lfdi)], act: impl Fn(&mut Client, Lfdi)) {
    let bytes = |clients: &[(Client, Lfdi)]| clients.iter().map(|(client, _)| client.stream.sock.1).sum::<usize>();
    let (before, sent, times) = (cpu(rig), bytes(clients), CLIENTS as u32 * rounds);
    (0..rounds).for_each(|_| clients.iter_mut().for_each(|(client, lfdi)| act(client, *lfdi)));
    println!("{name:34} {:7.1?} {:6} B", (cpu(rig) - before) / times, (bytes(clients) - sent) / times as usize);
}

fn main() {
    let (rig, empty) = (Rig::new(), resident_bytes());
    for nth in 0..FLEET {
        let lfdi = Lfdi::of_certificate(&nth.to_be_bytes());
        rig.server.fleet().admit(lfdi, Role::Direct).unwrap();
        rig.server.fleet().put(device(lfdi, lfdi)).unwrap();
        write(&rig, lfdi, 3000);
    }
    println!("a client that has yet to connect: {} B of memory", (resident_bytes() - empty) / FLEET as usize);

    let mut clients = Vec::from_iter((0..CLIENTS).map(|_| rig.inverter()));
    let clients = &mut clients[..];
    let sound = |answer: Answer| assert!(answer.status < 300, "{answer:?}");
    let unconnected = resident_bytes();
    count(&rig, "handshake, and Time", 1, clients, |client, _| sound(client.get("/tm")));
    count(&rig, "Time", ROUNDS, clients, |client, _| sound(client.get("/tm")));
    println!("a connection, at both ends: {} B of memory", (resident_bytes() - unconnected) / CLIENTS);
    let value = AtomicU32::new(0);
    count(&rig, "a poll of three requests", ROUNDS, clients, |client, lfdi| {
        write(&rig, lfdi, value.fetch_add(1, Ordering::Relaxed));
        for path in ["derp?l=9", "derp/1/dderc", "derp/1/derc?l=9"] {
            sound(client.get(&format!("/edev/{lfdi}/{path}")));
        }
    });
    count(&rig, "DERStatus", ROUNDS, clients, |client, lfdi| {
        sound(client.ask("PUT", &format!("/edev/{lfdi}/der/1/ders"), &sound_body(lfdi, "/ders")));
    });
    // Four meters, with mRIDs of the device's own.
    let meters = |lfdi: Lfdi, kind: &str| -> String {
        let reading =
            "<Reading><timePeriod><duration>300</duration><start>5</start></timePeriod><value>2401</value></Reading>";
        let meter = |nth| {
            format!(
                "<MirrorMeterReading><mRID>{:.30}0{nth}</mRID>{reading}{kind}</MirrorMeterReading>",
                lfdi.to_string()
            )
        };
        (0..4).map(meter).collect()
    };
    count(&rig, "a point with four meters", 1, clients, |client, lfdi| {
        let point = sound_body(lfdi, "/mup");
        let (head, _) = point.split_once("<MirrorMeterReading>").unwrap();
        let meters = meters(lfdi, "<ReadingType><uom>29</uom></ReadingType>");
        sound(client.ask("POST", "/mup", &format!("{head}{meters}</MirrorUsagePoint>")));
    });
    count(&rig, "four readings", ROUNDS, clients, |client, lfdi| {
        let list = format!("<MirrorMeterReadingList {NS}>{}</MirrorMeterReadingList>", meters(lfdi, ""));
        sound(client.ask("POST", &format!("/edev/{lfdi}/mup/01"), &list));
    });
}
