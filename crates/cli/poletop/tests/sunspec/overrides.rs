//! Overrides and stops, by command, on real inverters' registers.

use poletop_operator::{Change, Outcome};

use crate::feeder::{CONTROLLERS, FAILSAFE, INVERTERS, NORMAL, RULES, SPARE_GATEWAY, sleep};
use crate::rig::{PATIENCE, Rig};

pub const KEEPERS: [&str; 3] = ["s1", "s2", "s3"];
const AS_AN_OPERATOR: &str = "--profile cluster/operators/operate.toml";

impl Rig {
    /// Runs a command, which must end with this status and say these words.
    #[track_caller]
    pub fn expect(&self, line: &str, status: i32, words: &str) {
        let (ended_with, said) = self.try_command(line);
        assert!(ended_with == Some(status) && said.contains(words), "`{line}` gave {ended_with:?}: {said}");
    }

    pub fn try_command(&self, line: &str) -> (Option<i32>, String) {
        let output = self.poletop(&Vec::from_iter(line.split(' '))).output().unwrap();
        (output.status.code(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned())
    }

    #[track_caller]
    pub fn await_words(&self, line: &str, words: &str) {
        let start = std::time::Instant::now();
        while let (_, said) = self.try_command(line)
            && !said.contains(words)
        {
            assert!(start.elapsed() < PATIENCE, "`{line}` still gives {said}");
            sleep(0.2);
        }
    }
}

#[test]
fn an_override_outlasts_a_lost_disk_a_move_a_rollback_and_a_restore_and_ends_by_its_owners_lift() {
    let mut rig = Rig::feeder();
    rig.run(&["backup", "before.backup"]);
    rig.expect("override wo-12 limit --at-most 0 --on bus/b1 inverter/i2 --reason crew", 0, "Saved: override wo-12");
    rig.await_words("overrides wo-12", "2 of 2 devices have confirmed it");
    rig.expect(&format!("lift wo-12 {AS_AN_OPERATOR}"), 1, "Only they can lift it");
    rig.expect(&format!("lift wo-12 --force {AS_AN_OPERATOR}"), 1, "needs the role administer");
    let since = rig.wait_for(&["i1", "i2"], 0.0, 0.0);
    rig.await_words("why i1", "is 0, by an override");
    rig.await_words("why i1", "OVERRIDE wo-12, by administer, keeps it at most 0: crew");
    rig.await_words("watch limit i2 --once", "override");

    // `i1` would revert to full power. Its gateway comes back with nothing, and so do the keepers.
    for node in CONTROLLERS.into_iter().chain(["bus/b1"]) {
        rig.kill(node);
    }
    KEEPERS.into_iter().chain(["bus/b1"]).for_each(|node| rig.empty_disk(node));
    CONTROLLERS.into_iter().chain(["bus/b1"]).for_each(|node| rig.start(node));
    rig.await_words("status", "OVERRIDE  wo-12: limit at most 0 on bus/b1, inverter/i2");
    rig.run(&["restore", "before.backup", "--yes"]);
    rig.wait_for_steady(&["i3", "i4"], NORMAL);

    rig.edit("grid/bus.csv", "p2,,", &format!("p2,{SPARE_GATEWAY},"));
    rig.init();
    rig.start(SPARE_GATEWAY);
    rig.deploy(RULES);
    rig.deploy(&RULES.replace("limit(I, 4)", "limit(I, 5)"));
    rig.run(&["rollback", "--yes"]);
    rig.await_words("overrides wo-12", "2 of 2 devices have confirmed it");
    rig.assert_untouched(&["i1", "i2"], since, "it was overridden");

    rig.expect("lift wo-12", 0, "Saved: lift wo-12");
    rig.wait_for(&INVERTERS, NORMAL, 0.0);
    rig.expect("overrides", 0, "No override is in force");
}

#[test]
fn with_no_leader_a_stop_still_arrives_and_names_the_inverter_that_has_not_taken_it() {
    let mut rig = Rig::feeder();
    rig.ask("i4 hang");
    rig.wait_for(&INVERTERS, FAILSAFE, 0.0);
    KEEPERS[..2].iter().for_each(|keeper| rig.kill(keeper));
    rig.expect(&format!("stop --reason order {AS_AN_OPERATOR}"), 3, "not known to be saved");
    rig.wait_for(&INVERTERS[..3], 0.0, 0.0);
    rig.await_words("overrides stop", "3 of 4 devices have confirmed it. These have NOT:\n  inverter/i4");
    rig.expect("overrides stop", 4, "inverter/i4  unknown");

    rig.ask("i4 well");
    KEEPERS[..2].iter().for_each(|keeper| rig.start(keeper));
    rig.await_words("history", "operate       stop (order)");
    rig.wait_for(&INVERTERS, 0.0, 0.0);
    rig.expect("lift stop --force", 0, "Saved");
    rig.wait_for(&INVERTERS, NORMAL, 0.0);
}

/// The keepers' compilers are paused, so neither the deploy nor the upload can end before the stop has arrived.
#[test]
fn a_stop_waits_behind_neither_a_deploy_nor_an_upload() {
    let mut rig = Rig::feeder_running(&format!("{RULES}fact note(n: number; words: text) everywhere."));
    rig.wait_for_steady(&INVERTERS, NORMAL);
    let text = (0..50_000).fold("n,words\n".to_owned(), |text, row| text + &format!("{row},a note\n"));
    let upload = Change::PutFile { relation: "note".into(), name: "notes.csv".into(), text, for_s: None };
    let client = rig.client().with_patience(3 * PATIENCE);
    let mut program = client.programs().unwrap().in_force.unwrap();
    program.text = program.text.replace("limit(I, 4)", "limit(I, 5)");
    std::thread::scope(|scope| {
        let paused = KEEPERS.map(|keeper| rig.pause_children_of(keeper));
        let saves = [Change::deploy(Some(program), None), upload].map(|change| scope.spawn(|| client.change(change)));
        while client.status().map_or(true, |status| status.compiling.is_empty()) {
            assert!(!saves.iter().any(|save| save.is_finished()));
            sleep(0.2);
        }
        rig.expect("stop --reason order", 0, "Saved: stop (order)");
        rig.wait_for(&INVERTERS, 0.0, 0.0);
        rig.await_words("overrides stop", "4 of 4 devices");
        let since = rig.log().now;
        assert!(!saves.iter().any(|save| save.is_finished()));

        drop(paused);
        for outcome in saves.map(|save| save.join().unwrap()) {
            assert!(matches!(outcome, Outcome::Saved { .. }), "{outcome:?}");
        }
        rig.await_words("history", "stop (order)");
        rig.assert_untouched(&INVERTERS, since, "they were stopped");
    });
    rig.run(&["lift", "stop"]);
    rig.wait_for(&INVERTERS, 100.0, 0.0);
}
