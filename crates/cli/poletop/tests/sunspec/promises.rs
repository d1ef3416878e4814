//! The four promises, while controllers and gateways are killed, paused, cut off and given empty disks.
//!
//! Each limit says where it came from. The voltage at `i3` climbs a *level* every 400 ms, and the rules turn level 7
//! into a limit of 47%. The second program adds 0.1 at the root and 0.4 at the inverter's site. So 47.5% is level 7
//! under the second program, and 47.1% or 47.4% would be a mix of the two.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use crate::feeder::{CONTROLLERS, Change, FAILSAFE, GATEWAYS, INVERTERS, Log, sleep};
use crate::rig::Rig;

const LEVELS: u32 = 50;
/// Promise 2.
const OLDEST_READING_S: f64 = 2.0;
/// While a gateway is down or paused, a limit lasts until the inverter's timer ends. The inverter looks every 20 ms.
const REVERSION_S: f64 = 3.05;
/// Promise 1: still inputs for 2 s, and then 3 s more.
const CONVERGENCE_S: f64 = 5.0;

fn program(second: bool) -> String {
    let (at_root, at_site) = if second { (0.001, 0.02) } else { (0.0, 0.0) };
    format!(
        "peak(F, max V) if voltage(B, V), bus(B, F, _).
         allowed(F, (V - 1 + {at_root}) * 5) if peak(F, V).
         limit(I, 2 + Kw + {at_site} + 0 * P) if allowed(F, Kw), bus(B, F, _), inverter(I, B, _), power(I, P, _).\n"
    )
}

struct Trial {
    rig: Rig,
    /// When each level began.
    levels: Vec<(f64, u32)>,
    /// Each inverter whose gateway was down or paused, from when until when.
    unattended: Vec<(&'static str, f64, f64)>,
    /// The last that was seen at each gateway.
    versions: [u64; 4],
    /// What the program in force adds.
    extra: f64,
    is_i4_off: bool,
}

impl Trial {
    fn climb(&mut self, seconds: f64) {
        for _ in 0..(seconds / 0.4).ceil() as u32 {
            let level = self.levels.last().map_or(1, |&(_, level)| level % LEVELS + 1);
            let at = self.rig.ask(&format!("i3 swell {}", f64::from(level) / 100.0));
            self.levels.push((at.as_f64().unwrap(), level));
            sleep(0.4);
        }
    }

    /// Promise 1, and that versions have not gone back. Call it as soon as all the nodes can be reached again.
    #[track_caller]
    fn converges(&mut self) {
        self.climb(0.4);
        let &(still, level) = self.levels.last().unwrap();
        let (expected, running) = (40.0 + f64::from(level) + self.extra, if self.is_i4_off { 3 } else { 4 });
        self.rig.wait_for(&INVERTERS[..running], expected, 0.0);
        self.rig.wait_for(&INVERTERS[running..], 0.0, 0.0);
        let log = self.rig.log();
        for inverter in INVERTERS {
            assert!(log.last(inverter).at < still + CONVERGENCE_S, "{inverter} was late after {still}: {log:?}");
        }
        for (gateway, seen) in GATEWAYS.into_iter().zip(&mut self.versions).take(running) {
            let version = self.rig.write_in_force(gateway)["version"].as_u64().unwrap();
            assert!(version > std::mem::replace(seen, version), "{gateway} went back to {version}");
        }
    }

    /// Climbs for a while between the two.
    #[track_caller]
    fn fault(&mut self, seconds: f64, begin: impl FnOnce(&mut Rig), end: impl FnOnce(&mut Rig)) {
        begin(&mut self.rig);
        self.climb(seconds);
        end(&mut self.rig);
        self.converges();
    }

    /// The same, for one that leaves an inverter to its timer.
    #[track_caller]
    fn gateway_fault(&mut self, inverter: &'static str, seconds: f64, begin: fn(&mut Rig), end: fn(&mut Rig)) {
        let from = self.rig.log().now;
        self.fault(seconds, begin, end);
        self.unattended.push((inverter, from, self.rig.log().now));
    }

    /// Promise 2 of one limit, which was in force until `until`. Says whether the second program made it, if either did.
    fn judge(&self, inverter: &str, change: &Change, until: f64) -> Option<bool> {
        let was_unattended = |time| self.unattended.iter().any(|it| it.0 == inverter && (it.1..it.2).contains(&time));
        let is_reversion = change.cause == "timer" && was_unattended(change.at);
        if is_reversion || (change.cause == "write" && change.percent == FAILSAFE) {
            return None;
        }
        if change.percent == 0.0 && inverter == "i4" && self.is_i4_off {
            return None;
        }
        let (level, extra) = ((change.percent - 40.0) as u32, change.percent.fract());
        assert!(change.cause == "write" && [0.0, 0.5].contains(&extra), "{inverter}: no one program gives {change:?}");
        let began = self.levels.iter().rposition(|&(at, its)| its == level && at < change.at);
        let began = began.unwrap_or_else(|| panic!("{inverter}: no reading gives {change:?}"));
        let ended = self.levels.get(began + 1).map_or(f64::MAX, |&(at, _)| at);
        assert!(change.at < ended + OLDEST_READING_S, "{inverter}: {change:?} rests on a reading from before {ended}");
        let allowed = OLDEST_READING_S + if was_unattended(until) { REVERSION_S } else { 0.0 };
        assert!(until < ended + allowed, "{inverter}: {change:?}, from before {ended}, lasted until {until}");
        Some(extra == 0.5)
    }

    /// Promises 2 and 4, of all that has happened since the first level.
    fn judge_all(&mut self) {
        let (log, counts): (Log, _) = (self.rig.log(), self.rig.ask("counts"));
        for inverter in INVERTERS {
            let changes = log.since(inverter, self.levels[0].0);
            let ends = changes.iter().skip(1).map(|change| change.at).chain([log.now]);
            let programs: Vec<bool> =
                changes.iter().zip(ends).filter_map(|(it, end)| self.judge(inverter, it, end)).collect();
            assert!(programs.is_sorted(), "{inverter} went back to the first program: {changes:?}");
            assert!(programs.contains(&false) && programs.contains(&true) && programs.len() > 8, "{changes:?}");
            assert!(counts[inverter]["repeats"].is_null(), "{inverter} was given the limit that it had: {counts}");
        }
    }

    fn start() -> Trial {
        let mut rig = Rig::feeder_running(&program(false));
        rig.wait_for_steady(&INVERTERS, 40.0);
        let (levels, unattended, versions, extra, is_i4_off) = Default::default();
        let mut trial = Trial { rig, levels, unattended, versions, extra, is_i4_off };
        trial.climb(1.2);
        trial.converges();
        trial
    }
}

fn replace(rig: &mut Rig, node: &'static str) {
    rig.empty_disk(node);
    rig.start(node);
}

#[test]
fn the_promises_hold_while_controllers_fail() {
    let mut trial = Trial::start();
    trial.fault(2.8, |rig| rig.kill("p3"), |rig| replace(rig, "p3"));
    trial.fault(2.8, |rig| rig.signal("s1", SIGSTOP), |rig| rig.signal("s1", SIGCONT));
    trial.fault(2.8, |rig| rig.relay.cut_off("p2", &CONTROLLERS), |rig| rig.relay.heal());

    // A pole sleeps through a deploy, and wakes with the first program and with old readings in its socket.
    trial.rig.signal("p1", SIGSTOP);
    trial.rig.deploy(&program(true));
    trial.extra = 0.5;
    trial.fault(2.8, |_| {}, |rig| rig.signal("p1", SIGCONT));

    // Promise 3: a fact that was acknowledged outlives a keeper that loses its disk at once.
    trial.rig.run(&["put", "off", "inverter=i4"]);
    trial.is_i4_off = true;
    trial.fault(1.2, |rig| rig.kill("s1"), |rig| replace(rig, "s1"));
    let restart_all = |rig: &mut Rig| {
        rig.empty_disk("p4");
        CONTROLLERS.into_iter().for_each(|name| rig.start(name));
    };
    trial.fault(2.8, |rig| CONTROLLERS.into_iter().for_each(|name| rig.kill(name)), restart_all);
    trial.judge_all();
}

#[test]
fn the_promises_hold_while_gateways_fail() {
    let mut trial = Trial::start();
    trial.gateway_fault("i2", 0.0, |rig| rig.kill("bus/b2"), |rig| rig.start("bus/b2"));
    trial.gateway_fault("i3", 3.6, |rig| rig.signal("bus/b3", SIGSTOP), |rig| rig.signal("bus/b3", SIGCONT));
    trial.fault(2.8, |rig| rig.relay.cut_off("bus/b1", &CONTROLLERS), |rig| rig.relay.heal());

    // A gateway sleeps through a deploy.
    trial.rig.signal("bus/b4", SIGSTOP);
    let from = trial.rig.log().now;
    trial.rig.deploy(&program(true));
    trial.extra = 0.5;
    trial.fault(1.2, |_| {}, |rig| rig.signal("bus/b4", SIGCONT));
    trial.unattended.push(("i4", from, trial.rig.log().now));

    trial.gateway_fault("i1", 0.4, |rig| rig.kill("bus/b1"), |rig| replace(rig, "bus/b1"));
    // Only the standbys still know how often this gateway has started.
    let both = ["bus/b2", "p2"];
    let (from, kill_both) = (trial.rig.log().now, |rig: &mut Rig| both.into_iter().for_each(|node| rig.kill(node)));
    trial.fault(0.4, kill_both, |rig| both.into_iter().for_each(|node| replace(rig, node)));
    trial.unattended.push(("i2", from, trial.rig.log().now));
    trial.climb(2.0);
    trial.converges();
    trial.judge_all();
}
