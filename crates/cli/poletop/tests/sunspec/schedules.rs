//! A schedule, by command, on real inverters' registers.

use crate::feeder::{CONTROLLERS, FAILSAFE, GATEWAYS, INVERTERS};
use crate::overrides::KEEPERS;
use crate::rig::Rig;

pub const RULES: &str = "schedule envelope(inverter; kw: 0..5) at inverter. limit(I, Kw) if envelope(I, Kw).";

impl Rig {
    /// Each row is an inverter, from and until so many seconds from now, and its kW.
    pub fn write_envelopes(&self, rows: &[(&str, i64, i64, u32)]) {
        let now = jiff::Timestamp::now().as_second();
        let time = |seconds| jiff::Timestamp::from_second(now + seconds).unwrap().strftime("%F %T");
        let lines = rows.iter().map(|(id, from, until, kw)| format!("{id},{},{},{kw}\n", time(from), time(until)));
        self.write("day.csv", &format!("Inverter,From,Until,kW\n{}", String::from_iter(lines)));
    }

    /// It restarts the gateway.
    pub fn trust_clock(&mut self, gateway: &'static str, is_trusted: bool) {
        self.kill(gateway);
        let trust = format!("trust_clock = {is_trusted}\ncredentials =");
        self.edit(&format!("cluster/gateways/{gateway}/gateway.toml"), "credentials =", &trust);
        self.start(gateway);
    }
}

#[test]
fn a_schedule_is_saved_shown_and_followed_and_outlasts_the_loss_of_every_disk_by_a_backup() {
    let mut rig = Rig::feeder_running(RULES);
    for gateway in GATEWAYS {
        rig.trust_clock(gateway, gateway != "bus/b4");
    }
    let save = "schedule envelope --from day.csv --zone UTC";
    rig.write_envelopes(&[("i1", -60, 9_000, 2), ("i9", -60, 9_000, 2)]);
    rig.expect("schedule envelope --from day.csv", 1, "does not say which time zone");
    rig.expect(save, 1, "day.csv:3: there is no inverter called `i9`");
    rig.expect("schedule", 0, "No rows are saved");

    rig.write_envelopes(&[
        ("i1", -60, 9_000, 2),
        ("i2", -60, 9_000, 2),
        ("i3", 9_000, 9_300, 2),
        ("i4", -60, 9_000, 2),
    ]);
    rig.expect(save, 0, "Saved as revision 2: schedule envelope from day.csv");
    rig.await_words("schedule", "The gateways of 4 of 4 devices have it");
    rig.wait_for(&["i1", "i2"], 40.0, 0.0);
    rig.await_words("why i1", "Kw = 2");
    rig.await_words("why i3", "has no row for now");
    rig.await_words("watch envelope i2 --once", " 2");
    rig.write_envelopes(&[("i2", 3, 4_000, 3), ("i3", -9_000, -8_000, 1)]);
    rig.expect(save, 0, "6 rows for 4 devices");
    rig.expect("schedule envelope --of i2", 0, "kw=3");
    rig.run(&["backup", "night.backup"]);
    rig.wait_for(&["i2"], 60.0, 0.0);

    for node in CONTROLLERS.into_iter().chain(["bus/b2"]) {
        rig.kill(node);
    }
    KEEPERS.into_iter().chain(["bus/b2"]).for_each(|node| rig.empty_disk(node));
    CONTROLLERS.into_iter().chain(["bus/b2"]).for_each(|node| rig.start(node));
    rig.wait_for(&["i2"], FAILSAFE, 0.0);
    rig.run(&["restore", "night.backup", "--yes"]);
    rig.await_words("schedule", "The gateways of 4 of 4 devices have it");
    rig.wait_for(&["i2"], 60.0, 0.0);
    // One has no row for now, and the other no clock.
    rig.wait_for(&INVERTERS[2..], FAILSAFE, 0.0);
}
