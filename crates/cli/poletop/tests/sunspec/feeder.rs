//! One feeder with still readings: its root is `s1`, and each pole `pK` has the bus `bK` with the 5 kW inverter `iK`.
//!
//! Each inverter is its bus's voltage sensor too. `i1` is an older one, with model 123, and the others have model 704.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Deserialize;

use crate::rig::{PATIENCE, Rig};

pub const CONTROLLERS: [&str; 7] = ["s1", "s2", "s3", "p1", "p2", "p3", "p4"];
pub const GATEWAYS: [&str; 4] = ["bus/b1", "bus/b2", "bus/b3", "bus/b4"];
pub const INVERTERS: [&str; 4] = ["i1", "i2", "i3", "i4"];
/// A gateway that no grid has until a test gives it a bus.
pub const SPARE_GATEWAY: &str = "spare/g1";

/// In percent, under [`RULES`] at a normal voltage.
pub const NORMAL: f64 = 80.0;
pub const FAILSAFE: f64 = 30.0;

const DECLARATIONS: &str = "
table feeder(id; controller) at controller.
table bus(id; feeder, controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
fact off(inverter) at inverter.
input voltage(bus; pu: number) at bus.
input power(inverter; kw: number, limit_kw: number) at inverter optional.
output limit(inverter; kw: number) at inverter take min.
failsafe limit(I, 1.5) if inverter(I, _, _).
limit(I, 0) if off(I), power(I, _, _).
";
pub const RULES: &str = "
peak(F, max V) if voltage(B, V), bus(B, F, _).
limit(I, 4) if peak(F, V), V < 1.05, bus(B, F, _), inverter(I, B, _), power(I, _, _).
limit(I, 2) if peak(F, V), V >= 1.05, bus(B, F, _), inverter(I, B, _), power(I, _, _).
";

/// The limit in force changed. Times are seconds on the devices' clock, and the cause is `write` or `timer`.
#[derive(Clone, Debug, Deserialize)]
pub struct Change {
    pub at: f64,
    pub percent: f64,
    pub cause: String,
}

#[derive(Debug, Deserialize)]
pub struct Log {
    pub now: f64,
    /// By inverter, oldest first.
    pub limits: BTreeMap<String, Vec<Change>>,
}

impl Log {
    pub fn last(&self, inverter: &str) -> &Change {
        self.limits[inverter].last().unwrap()
    }

    pub fn since(&self, inverter: &str, time: f64) -> Vec<&Change> {
        self.limits[inverter].iter().filter(|change| change.at >= time).collect()
    }
}

pub fn sleep(seconds: f64) {
    std::thread::sleep(Duration::from_secs_f64(seconds));
}

impl Rig {
    /// Running [`RULES`], with every inverter steady.
    pub fn feeder() -> Rig {
        let mut rig = Rig::feeder_running(RULES);
        rig.wait_for_steady(&INVERTERS, NORMAL);
        rig
    }

    /// There are also inverters `i5` and `i6`, which are not in the grid. Only `i6` has reactive power.
    pub fn feeder_running(rules: &str) -> Rig {
        let gateways = [&GATEWAYS[..], &[SPARE_GATEWAY]].concat();
        let mut rig = Rig::new("i1=older i2=fine i3=fine i4=fine i5=fine i6=reactive", &CONTROLLERS, &gateways);
        let rows = |row: fn(u32, String) -> String| -> String {
            (1..=4).map(|k| row(k, rig.place(&format!("i{k}")))).collect()
        };
        let buses = rows(|k, place| format!("b{k},f,p{k},,{place},100\n"));
        let inverters = rows(|k, place| format!("i{k},b{k},5,{place}\n"));
        rig.write("grid/feeder.csv", "id,controller\nf,s1\n");
        rig.write("grid/bus.csv", &format!("id,feeder,controller,gateway,sunspec,nominal_v\n{buses}"));
        rig.write("grid/inverter.csv", &format!("id,bus,rated_kw,sunspec\n{inverters}"));
        rig.init();
        CONTROLLERS.into_iter().chain(GATEWAYS).for_each(|node| rig.start(node));
        rig.deploy(rules);
        rig
    }

    /// With the grid as `init` last wrote it.
    pub fn deploy(&self, rules: &str) {
        self.write("program.rules", &[DECLARATIONS, rules].concat());
        self.run(&["deploy", "program.rules", "--grid", "cluster/grid", "--yes"]);
    }

    pub fn log(&mut self) -> Log {
        serde_json::from_value(self.ask("log")).unwrap()
    }

    /// Until these have all had this limit for `seconds`. Gives the time.
    #[track_caller]
    pub fn wait_for(&mut self, inverters: &[&str], percent: f64, seconds: f64) -> f64 {
        let start = Instant::now();
        loop {
            let log = self.log();
            let mut lasts = inverters.iter().map(|inverter| log.last(inverter));
            if lasts.all(|last| last.percent == percent && log.now - last.at >= seconds) {
                return log.now;
            }
            assert!(start.elapsed() < PATIENCE, "{inverters:?} never stayed at {percent}%: {log:?}");
            sleep(0.05);
        }
    }

    /// For longer than a lease, so that the limit has been renewed.
    #[track_caller]
    pub fn wait_for_steady(&mut self, inverters: &[&str], percent: f64) -> f64 {
        self.wait_for(inverters, percent, 2.5)
    }

    #[track_caller]
    pub fn assert_untouched(&mut self, inverters: &[&str], since: f64, what: &str) {
        let log = self.log();
        for inverter in inverters {
            assert!(log.since(inverter, since).is_empty(), "{what} at {since}: {inverter} {:?}", log.limits[*inverter]);
        }
    }
}
