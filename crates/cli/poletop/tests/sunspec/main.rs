//! `curtail.rules` on real controllers drives SunSpec devices that other people's libraries serve and read back.

mod rig;

use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use rig::{CONTROLLERS, INVERTERS, Rig};
use serde_json::Value;

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/programs/curtail.rules");
/// 1.5 kW of 5.
const FAILSAFE_PERCENT: f64 = 30.0;
/// Longer than a reversion timer, so that a limit which nobody renews cannot pass.
const STEADY: Duration = Duration::from_millis(1_200);

fn number(of: &Value, device: &str, name: &str) -> f64 {
    of[device][name].as_f64().unwrap_or(0.0)
}

fn pu(read: &Value) -> f64 {
    number(read, "meter", "volts") / 230.0
}

/// The feeder is just under its limit, and each of these holds a limit that the rules computed.
fn is_regulated(read: &Value, but: &[&str]) -> bool {
    let is_driven = |name: &str| {
        let is_leased = name == "timerless" || number(read, name, "timer") == 1.0;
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
    rig.wait_until(|_, read| {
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

fn takeovers(rig: &Rig, site: &str) -> usize {
    let standbys = CONTROLLERS.into_iter().filter(|&name| name != site);
    standbys.map(|name| rig.log(name).matches(&format!("holding site {site} ")).count()).sum()
}

#[test]
fn curtailment_drives_stock_inverters_through_faults() {
    let mut rig = Rig::start();
    rig.wait_until(|_, read| pu(read) > 1.07);
    rig.run(&["deploy", PROGRAM, "--grid", "cluster/grid"]);
    regulates(&mut rig, "deployed", 1.015, &[]);
    let read = rig.ask("read");
    for name in ["fine", "coarse", "hangs", "babbles"] {
        assert_eq!((number(&read, name, "then_on"), number(&read, name, "then_percent")), (1.0, FAILSAFE_PERCENT));
    }

    // Both are at the site of two sound devices, and revert by their own timers.
    let broken = ["hangs", "babbles"];
    rig.ask("hangs hang");
    rig.ask("babbles babble");
    rig.wait_until(|_, read| broken.iter().all(|name| is_at_failsafe(read, name)));
    regulates(&mut rig, "two broken", 1.007, &broken);
    rig.ask("hangs well");
    rig.ask("babbles well");
    regulates(&mut rig, "mended", 1.015, &[]);

    // A leaf, and then the root. No device can tell a standby that they are gone.
    for site in ["p1", "s1"] {
        let before = takeovers(&rig, site);
        rig.kill(site);
        rig.wait_until(|rig, _| takeovers(rig, site) > before);
        regulates(&mut rig, &format!("{site} killed"), 1.005, &[]);
        let held = |rig: &Rig| rig.log(site).matches(&format!("holding site {site} ")).count();
        let before = held(&rig);
        rig.restart(site);
        rig.wait_until(|rig, _| held(rig) > before);
        regulates(&mut rig, &format!("{site} back"), 1.015, &[]);
    }

    // A frozen holder keeps each device's only connection, so all that is left is the timer.
    rig.signal("p2", Signal::SIGSTOP);
    rig.wait_until(|_, read| is_at_failsafe(read, "coarse") && is_at_failsafe(read, "older"));
    rig.signal("p2", Signal::SIGCONT);
    regulates(&mut rig, "p2 paused", 1.005, &[]);

    CONTROLLERS.into_iter().for_each(|name| rig.kill(name));
    rig.wait_until(|_, read| is_at_failsafe(read, "fine") && is_at_failsafe(read, "coarse"));
}
