//! Devices that hang, or whose answers are spoilt.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use crate::rig::{Gateway, LONG, rule, until};
use crate::scripted::Device;

/// A 5 kW inverter at 4 kW: each model's number and length, and the offset and value of one register. The rest are 0.
const MODELS: [(u16, u16, usize, u16); 4] =
    [(1, 66, 0, 0), (701, 153, 8, 4_000), (702, 50, 24, 5_000), (704, 65, 0, 0)];

fn registers() -> Vec<u16> {
    let mut all = [vec![0; 40_000], sunspec::SUNS_IDENTIFIER.to_vec()].concat();
    for (number, length, offset, value) in MODELS {
        let mut model = vec![0; length.into()];
        model[offset] = value;
        all.extend([number, length].into_iter().chain(model));
    }
    all.push(0xffff);
    all.resize(1 << 17, 0);
    all
}

/// It flickers, as a live device's does.
const HERTZ: usize = 40_072 + 16;

/// `spoil` may change each answer, or by returning false withhold it.
fn serve(mut spoil: impl FnMut(&mut Vec<u8>) -> bool + Send + 'static) -> String {
    let (listener, mut registers) = (TcpListener::bind("127.0.0.1:0").unwrap(), registers());
    let address = listener.local_addr().unwrap().to_string();
    let mut converse = move |mut stream: TcpStream| -> io::Result<()> {
        let mut question = [0; 300];
        while stream.read(&mut question)? > 0 {
            let [start, count] = [8, 10].map(|at| usize::from(u16::from_be_bytes([question[at], question[at + 1]])));
            let mut answer = question[..12].to_vec();
            if question[7] == 3 {
                registers[HERTZ] = registers[HERTZ] % 1_000 + 1;
                let words = registers[start..start + count].iter().flat_map(|word| word.to_be_bytes());
                answer.splice(8.., [2 * count as u8].into_iter().chain(words));
            }
            let is_sent = spoil(&mut answer);
            answer[5] = answer.len() as u8 - 6;
            stream.write_all(if is_sent { &answer } else { &[] })?;
        }
        Ok(())
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|stream| drop(converse(stream))));
    address
}

/// Limits them all. Each is named by its place in the list.
fn drive(addresses: Vec<String>) -> Gateway {
    let entry = |(id, address)| format!("[[sunspec]]\ndevice = 'd/{id}'\naddress = '{address}'\nsteady_ms = 600000\n");
    let gateway = Gateway::start(&addresses.iter().enumerate().map(entry).collect::<String>());
    (0..addresses.len()).for_each(|id| gateway.drivers.write(rule(&id.to_string(), "limit", 3.0, LONG)));
    gateway
}

/// Taken in turn, they would allow the sound one a reading in 100 s.
#[test]
fn a_hundred_devices_that_hang_hold_up_no_other() {
    let mut gateway = drive((0..100).map(|_| serve(|_| false)).chain([serve(|_| true)]).collect());
    gateway.await_more("100", 8);
    assert!(gateway.samples.iter().all(|sample| &*sample.device.id == "100" && sample.values[0].to_f64() == 4.0));
}

#[test]
fn no_answer_ends_the_driver() {
    let spoilt = Arc::new(AtomicUsize::new(0));
    let babbler = |seed| {
        let (mut random, spoilt) = (fastrand::Rng::with_seed(seed), spoilt.clone());
        serve(move |answer| {
            match random.u8(..24) {
                _ if spoilt.load(Ordering::Relaxed) > 800 => return true,
                0 => answer.truncate(random.usize(7..=answer.len())),
                1 => answer[9..].fill_with(|| random.u8(..)),
                2 => answer[9..].fill_with(|| [0, 0, 0x80, 0xff, 1][random.usize(..5)]),
                3 => answer[random.usize(..9)] = random.u8(..),
                4 => drop(answer.splice(8.., [2, 0, 1])),
                _ => return true,
            }
            spoilt.fetch_add(1, Ordering::Relaxed);
            true
        })
    };
    let mut gateway = drive((0..100).map(babbler).collect());
    until(|| spoilt.load(Ordering::Relaxed) > 800);
    // A task that has panicked is never heard of again.
    gateway.drain().samples.clear();
    until(|| (0..100).all(|id| gateway.count(&id.to_string()) > 0));
}

/// Each has its own choice of models, whose registers then take any value, and refuse reads at times.
#[test]
fn no_content_of_any_models_ends_the_driver() {
    const ALL: [(u16, u16); 10] = [
        (701, 153),
        (702, 50),
        (704, 65),
        (103, 50),
        (113, 60),
        (120, 26),
        (121, 30),
        (122, 44),
        (123, 24),
        (203, 105),
    ];
    let mut random = fastrand::Rng::with_seed(1);
    let (devices, mut bodies) = (Vec::from_iter((0..40).map(|_| Device::over_tcp())), Vec::new());
    for device in &devices {
        let (mut at, count) = (40_002, random.usize(5..=ALL.len()));
        for (model, length) in random.choose_multiple(ALL, count) {
            device.state().registers.extend([(at, model), (at + 1, length), (at + 2 + length, 0xffff)]);
            bodies.push((device, at + 2..at + 2 + length));
            at += 2 + length;
        }
    }
    let ids = Vec::from_iter((0..devices.len()).map(|id| id.to_string()));
    let entries = devices.iter().zip(&ids).map(|(device, id)| device.sunspec(id, "nominal_v = 200"));
    let mut gateway = Gateway::start(&entries.collect::<String>());
    for _ in 0..60 {
        for (device, body) in &bodies {
            let (mut state, usual) = (device.state(), [0, 0, 200, 0xffff][random.usize(..4)]);
            let mut word =
                || [usual, usual, usual, 0, 0, 1, 2, 200, 0x7fff, 0x8000, 0xffff, random.u16(..)][random.usize(..12)];
            state.registers.extend(body.clone().map(|at| (at, word())));
            state.broken = BTreeSet::from_iter((random.u8(..8) == 0).then(|| random.u16(body.clone())));
        }
        for (id, output) in ids.iter().flat_map(|id| [(id, "limit"), (id, "reactive")]) {
            gateway.drivers.write(rule(id, output, [-9e11, -1.0, 0.0, 2.0, 9e11][random.usize(..5)], LONG));
        }
        std::thread::sleep(Duration::from_millis(200));
        gateway.drain();
    }
    devices.iter().for_each(|device| device.state().asked.clear());
    // A task that has panicked asks nothing more.
    until(|| devices.iter().all(|device| device.state().asked.len() > 2));
}
