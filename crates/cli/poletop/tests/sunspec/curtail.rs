//! `curtail.rules` on real controllers and gateways drives SunSpec devices that other people's libraries serve and read back.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::rig::{PATIENCE, Rig};

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/programs/curtail.rules");
const CONTROLLERS: [&str; 5] = ["s1", "s2", "s3", "p1", "p2"];
/// With each one's bus. `b1` is at `p1` and `b2` at `p2`; the feeder, and `b0` with its meter, are at `s1`.
const INVERTERS: [(&str, &str); 6] =
    [("fine", "b1"), ("older", "b1"), ("hangs", "b1"), ("babbles", "b1"), ("coarse", "b2"), ("timerless", "b2")];
const GATEWAYS: [&str; 3] = ["bus/b0", "bus/b1", "bus/b2"];
/// 1.5 kW of 5.
const FAILSAFE_PERCENT: f64 = 30.0;
/// Longer than a lease, so that a limit which nobody renews cannot pass.
const STEADY: Duration = Duration::from_millis(2_200);

fn number(of: &Value, device: &str, name: &str) -> f64 {
    of[device][name].as_f64().unwrap_or(0.0)
}

fn pu(read: &Value) -> f64 {
    number(read, "meter", "volts") / 100.0
}

/// The feeder is just under its limit, and each of these holds a limit that the rules computed.
fn is_regulated(read: &Value, but: &[&str]) -> bool {
    let is_driven = |name: &str| {
        // The older one's timer would only lift its limit.
        let seconds = if name == "older" { 0.0..=0.0 } else { 1.0..=2.0 };
        let is_leased = name == "timerless" || seconds.contains(&number(read, name, "timer"));
        number(read, name, "on") == 1.0 && number(read, name, "percent") != FAILSAFE_PERCENT && is_leased
    };
    (1.044..=1.05).contains(&pu(read)) && INVERTERS.iter().all(|(name, _)| but.contains(name) || is_driven(name))
}

fn is_at_failsafe(read: &Value, name: &str) -> bool {
    (number(read, name, "on"), number(read, name, "percent")) == (1.0, FAILSAFE_PERCENT)
}

/// Moves the source, which only live control can make up for.
#[track_caller]
fn regulates(rig: &mut Rig, step: &str, source_pu: f64, but: &[&str]) {
    rig.ask(&format!("source {source_pu}"));
    let mut last_wrong = Instant::now();
    rig.wait_until(|read| {
        if !is_regulated(read, but) {
            last_wrong = Instant::now();
        }
        last_wrong.elapsed() > STEADY
    });
    let counts = rig.ask("counts");
    println!("{step}: {counts}");
    for (name, _) in INVERTERS {
        assert_eq!(number(&counts, name, "illegal"), 0.0, "{name} was written where it has nothing");
        assert_eq!(number(&counts, name, "repeats"), 0.0, "{name} was given the limit that it had");
    }
}

fn start() -> Rig {
    let kinds = "coupled meter=meter fine=fine older=older hangs=fine babbles=finer coarse=coarse timerless=timerless";
    let mut rig = Rig::new(kinds, &CONTROLLERS, &GATEWAYS);
    rig.write("grid/feeder.csv", "id,controller,base_kv\nf1,s1,0.4\n");
    rig.write("grid/line.csv", "to_bus,from_bus,r_ohm\nb1,b0,0.3\nb2,b0,0.3\n");
    let buses = [("b0", "s1", "meter"), ("b1", "p1", "older"), ("b2", "p2", "coarse")];
    let buses = buses.map(|(bus, controller, device)| format!("{bus},f1,{controller},{}/1,100\n", rig.place(device)));
    rig.write("grid/bus.csv", &format!("id,feeder,controller,sunspec,nominal_v\n{}", buses.concat()));
    let inverters = INVERTERS.map(|(name, bus)| format!("{name},{bus},5,{}\n", rig.place(name)));
    rig.write("grid/inverter.csv", &format!("id,bus,rated_kw,sunspec\n{}", inverters.concat()));
    rig.init();
    CONTROLLERS.into_iter().chain(GATEWAYS).for_each(|name| rig.start(name));
    rig
}

#[test]
fn curtailment_drives_stock_inverters_through_faults() {
    let mut rig = start();
    rig.wait_until(|read| pu(read) > 1.07);
    rig.run(&["deploy", PROGRAM, "--grid", "cluster/grid", "--yes"]);
    regulates(&mut rig, "deployed", 1.015, &[]);
    let read = rig.ask("read");
    for name in ["fine", "coarse", "hangs", "babbles"] {
        assert_eq!((number(&read, name, "then_on"), number(&read, name, "then_percent")), (1.0, FAILSAFE_PERCENT));
    }

    // Both are behind the gateway of two sound devices, and revert by their own timers.
    let broken = ["hangs", "babbles"];
    rig.ask("hangs hang");
    rig.ask("babbles babble");
    rig.wait_until(|read| broken.iter().all(|name| is_at_failsafe(read, name)));
    regulates(&mut rig, "two broken", 1.007, &broken);
    rig.ask("hangs well");
    rig.ask("babbles well");
    // If one came back after the feeder had settled, the rules would rightly hold it where it is, which looks like its fail-safe.
    let mended = Instant::now();
    while !broken.iter().all(|it| rig.log_of("bus/b1").contains(&format!("read rightly again device=inverter/{it}"))) {
        assert!(mended.elapsed() < PATIENCE, "they were never read again");
        std::thread::sleep(Duration::from_millis(100));
    }
    regulates(&mut rig, "mended", 1.015, &[]);

    // A leaf, and then the root.
    for site in ["p1", "s1"] {
        rig.kill(site);
        regulates(&mut rig, &format!("{site} killed"), 1.005, &[]);
        rig.start(site);
        regulates(&mut rig, &format!("{site} back"), 1.015, &[]);
    }
    rig.signal("p2", Signal::SIGSTOP);
    regulates(&mut rig, "p2 paused", 1.005, &[]);
    rig.signal("p2", Signal::SIGCONT);

    // A frozen gateway leaves its devices to their timers. The other gateways lack its voltage.
    rig.signal("bus/b2", Signal::SIGSTOP);
    rig.wait_until(|read| is_at_failsafe(read, "coarse") && is_at_failsafe(read, "older"));
    rig.signal("bus/b2", Signal::SIGCONT);
    regulates(&mut rig, "bus/b2 paused", 1.015, &[]);

    CONTROLLERS.into_iter().for_each(|name| rig.kill(name));
    rig.wait_until(|read| INVERTERS.iter().all(|(name, _)| is_at_failsafe(read, name)));
}
