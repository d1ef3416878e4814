//! Devices that misbehave, against the whole driver. `crates/cli/poletop/tests/sunspec` has sound ones.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use poletop_device::{Claimant, DeviceTime, Epoch, FromDevice, Setpoint, Source, Wanted};
use poletop_number::Number;
use poletop_plan::{ControllerId, Revision};

use super::*;

const LINK: ConnectionId = ConnectionId(0);
const BASE: usize = 40_000;

/// A 5 kW inverter at 4 kW: each model's number and length, and the offset and value of one register. The rest are 0.
const MODELS: [(u16, u16, usize, u16); 4] =
    [(1, 66, 0, 0), (701, 153, 8, 4_000), (702, 50, 24, 5_000), (704, 65, 0, 0)];

fn registers() -> Vec<u16> {
    let mut all = [vec![0; BASE], sunspec::SUNS_IDENTIFIER.to_vec()].concat();
    for (number, length, offset, value) in MODELS {
        let mut model = vec![0; length.into()];
        model[offset] = value;
        all.extend([number, length].into_iter().chain(model));
    }
    all.push(0xffff);
    all.resize(1 << 17, 0);
    all
}

/// `spoil` may change each answer, or by returning false withhold it.
fn serve(mut spoil: impl FnMut(&mut Vec<u8>) -> bool + Send + 'static) -> String {
    let (listener, registers) = (TcpListener::bind("127.0.0.1:0").unwrap(), registers());
    let address = listener.local_addr().unwrap().to_string();
    let mut converse = move |mut stream: TcpStream| -> io::Result<()> {
        let mut question = [0; 300];
        while stream.read(&mut question)? > 0 {
            let [start, count] = [8, 10].map(|at| usize::from(u16::from_be_bytes([question[at], question[at + 1]])));
            let mut answer = question[..12].to_vec();
            if question[7] == 3 {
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

/// Claims and limits them all, each on the channel of its place in the list.
fn drive(addresses: Vec<String>) -> Driver {
    let device = |address: String| Device {
        name: DeviceName { table: "inverter".into(), id: address.as_str().into() },
        place: Place { address, unit: 1 },
        nominal_v: Some(230.0),
    };
    let devices: Vec<_> = addresses.into_iter().map(device).collect();
    let mut driver = Driver::start(&devices, || ()).unwrap();
    driver.open(LINK);
    let (revision, site) = (Revision(1), ControllerId::of("p1").home_site());
    for (channel, Device { name: device, .. }) in (0..).zip(devices) {
        let inputs = vec![Wanted { name: "power".into(), columns: ["kw".into()].into() }];
        let (claimant, outputs) = (Claimant { epoch: Epoch(1), site, revision }, vec!["limit".into()]);
        let (value, failsafe, expires) = (Number::from_f64(3.0), Number::ZERO, DeviceTime(600_000_000));
        let setpoint = Setpoint { revision, version: 1, value, source: Source::Rule, failsafe, expires };
        let claim = ToDevice::Claim { channel, device, claimant, inputs, outputs };
        driver.send(LINK, vec![claim, ToDevice::Write { channel, output: 0, setpoint }]);
    }
    driver
}

/// Until it has had enough. Each reading is a channel and kilowatts.
fn read(driver: &mut Driver, enough: impl Fn(&[(u32, f64)]) -> bool) -> Vec<(u32, f64)> {
    let (start, mut readings) = (Instant::now(), Vec::new());
    while !enough(&readings) {
        assert!(start.elapsed().as_secs() < 60, "only {} readings came", readings.len());
        match driver.poll_event() {
            Some((_, LinkEvent::Message(FromDevice::Reading { channel, reading }))) => {
                readings.push((channel, reading.values[0].to_f64()));
            }
            _ => std::thread::sleep(Duration::from_millis(1)),
        }
    }
    readings
}

/// Taken in turn, they would allow the sound one a reading in 100 s.
#[test]
fn a_hundred_devices_that_hang_hold_up_no_other() {
    let hung = (0..100).map(|_| serve(|_| false));
    let mut driver = drive(hung.chain([serve(|_| true)]).collect());
    assert_eq!(read(&mut driver, |readings| readings.len() == 8), [(100, 4.0); 8]);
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
    let mut driver = drive((0..100).map(babbler).collect());
    read(&mut driver, |_| spoilt.load(Ordering::Relaxed) > 800);
    // A task that has panicked is never heard of again.
    let is_heard = |readings: &[(u32, f64)], device| readings.iter().any(|&(channel, _)| channel == device);
    read(&mut driver, |readings| (0..100).all(|device| is_heard(readings, device)));
}
