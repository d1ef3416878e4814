//! A run on several machines, each played by a loopback address.

use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use poletop_record::FaultKind;

use crate::trial::{STANDARD_LINKS, Trial, succeeded};

const SECOND_0: u64 = 20;

struct Machines {
    trial: Trial,
    addresses: String,
    start: u64,
}

impl Machines {
    /// `subnet` tells this test's addresses from those of the others in this process.
    fn new(subnet: u32, rest: &str) -> Machines {
        let trial = Trial::new("cases/curtail/grid", "cases/curtail/program.rules", rest);
        poletop_trust::Authority::generate().unwrap().save(&trial.path("authority.key")).unwrap();
        let [.., high, low] = std::process::id().to_be_bytes();
        let addresses = [1, 2, 3].map(|machine| format!("127.{high}.{low}.{}", 10 * subnet + machine)).join(",");
        Machines { trial, addresses, start: UNIX_EPOCH.elapsed().unwrap().as_secs() + 2 }
    }

    fn start(&self, machine: usize, options: &str) -> Child {
        let Machines { trial, addresses, start } = self;
        let line = format!(
            "run scenario.toml --machine {machine} --of {addresses} --start {start} --authority authority.key \
             --work work{machine} --record record{machine} {options}"
        );
        trial.command(&Vec::from_iter(line.split_whitespace())).stderr(Stdio::piped()).spawn().unwrap()
    }

    fn wait_for_second(&self, second: u64) {
        let then = UNIX_EPOCH + Duration::from_secs(self.start + SECOND_0 + second);
        std::thread::sleep(then.duration_since(SystemTime::now()).unwrap_or_default());
    }

    fn merge(&self, runners: [Child; 3]) -> poletop_record::Record {
        for runner in runners {
            succeeded(runner.wait_with_output().unwrap());
        }
        self.trial.conclude(&["merge", "record2", "record0", "record1"])
    }
}

#[test]
fn whole_areas_on_real_links_merge_into_one_checked_record() {
    let events = r#"event = [{ at = 0, do = "put", relation = "exempt", row = { inverter = "f1i1" } }, { at = 1, do = "freeze" }]"#;
    let machines = Machines::new(1, &format!("seconds = 8\nsun = 0.9\n{events}"));
    let record = machines.merge([0, 1, 2].map(|machine| machines.start(machine, "--no-relay")));
    assert_eq!((record.plant.field.traffic.len(), record.revisions.len()), (record.run.roster.0.len(), 2));
    assert_eq!(machines.trial.figure("/checked/convergence"), 113.0);

    let check_only = |record| {
        let line = ["merge", "record0", "record1", "record2", "--only", record, "--report", "report.json"];
        succeeded(machines.trial.command(&line).output().unwrap());
        ["/checked/convergence", "/checked/stale"].map(|figure| machines.trial.figure(figure))
    };
    let at_once = [113.0, machines.trial.figure("/checked/stale")];
    let by_machine = ["record0", "record1", "record2"].map(check_only);
    assert_eq!([0, 1].map(|figure| by_machine.iter().map(|figures| figures[figure]).sum::<f64>()), at_once);

    let incomplete = machines.trial.command(&["merge", "record0", "record2"]).output().unwrap();
    assert!(String::from_utf8_lossy(&incomplete.stderr).contains("the run was on 3 machines"));
}

#[test]
fn a_plant_that_is_shared_by_feeders_is_checked_with_the_traces_of_another_machine() {
    let machines = Machines::new(3, "seconds = 8\nsun = 0.9\nevent = [{ at = 1, do = \"freeze\" }]");
    let record = machines.merge([0, 1, 2].map(|machine| machines.start(machine, "--plants 2 --shards 2 --wait 1")));
    assert_eq!(record.run.zero.seconds(), SECOND_0 as f64 + 1.0);
    let figures = || ["/checked/convergence", "/checked/mixed_revision"].map(|figure| machines.trial.figure(figure));
    let at_once = figures();
    assert!(at_once[0] == 113.0 && at_once[1] > 0.0, "{at_once:?}");

    let [first, second] = ["record0", "record1"].map(|record| {
        let line = ["merge", "record0", "record1", "record2", "--only", record, "--report", "report.json"];
        succeeded(machines.trial.command(&line).output().unwrap());
        figures()
    });
    assert_eq!([0, 1].map(|figure| first[figure] + second[figure]), at_once);
}

#[test]
fn a_machine_comes_back_from_a_power_cut() {
    let rest = format!("seconds = 13\nsun = 0.9\n{STANDARD_LINKS}\nevent = [{{ at = 5, do = \"freeze\" }}]");
    let machines = Machines::new(2, &rest);
    let [first, second, mut third] = [0, 1, 2].map(|machine| machines.start(machine, "--plants 1"));
    machines.wait_for_second(1);
    third.kill().unwrap();
    third.wait().unwrap();
    machines.wait_for_second(4);
    let record = machines.merge([first, second, machines.start(2, "--plants 1")]);

    let count = |kind| record.faults.iter().filter(|fault| fault.kind == kind).count();
    assert_eq!((count(FaultKind::Kill), count(FaultKind::Restart)), (9, 9));
    assert_eq!(machines.trial.figure("/checked/convergence"), 113.0);
    assert!(machines.trial.figure("/controller/bytes_per_s/median") > 0.0);
}
