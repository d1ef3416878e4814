//! Looking inside a running village, by command.

mod failures;

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use poletop_inspect::api::{Account, Cell, Comparison, Draft, Reason, Rows, Site, SiteState, Sites, Source, Why};
use poletop_language::Grid;
use poletop_operator::{Client, ProgramText};
use poletop_trust::Profile;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::processes::Running;
use crate::trial::{STANDARD_LINKS, Trial, repository, succeeded};

const SUNNY: &str = "seconds = 600\nsun = 1.0\ndevices = { noise_pu = 0.0005, noise_kw = 0.02 }";
const TABLES: &str = "table feeder(id; controller) at controller.
    table bus(id; feeder, controller) at controller.
    table inverter(id; bus, rated_kw: number) at bus.
    output limit(inverter; kw: number) at inverter.
    failsafe limit(I, 1) if inverter(I, _, _).\n";

/// Dropped in this order.
pub struct Village {
    pub running: Running,
    pub trial: Trial,
}

impl Village {
    fn start(rest: &str) -> Village {
        let trial = Trial::village("curtail.rules", &format!("{STANDARD_LINKS}\n{SUNNY}\n{rest}"));
        Village { running: Running::start(&trial, &["--live", "--profile", "profile.toml"]), trial }
    }

    pub fn output(&self, line: &str) -> std::process::Output {
        let mut command = self.trial.command(&line.split(' ').collect::<Vec<_>>());
        command.env("POLETOP_PROFILE", "profile.toml").output().unwrap()
    }

    pub fn say(&self, line: &str) -> String {
        succeeded(self.output(line))
    }

    pub fn json<T: DeserializeOwned>(&self, line: &str) -> T {
        serde_json::from_str(&self.say(&format!("{line} --json"))).unwrap()
    }

    /// The first answer in which `find` finds something. A busy machine has real lapses and failovers.
    #[track_caller]
    pub fn until<T: DeserializeOwned + std::fmt::Debug, F>(&self, line: &str, find: impl Fn(&T) -> Option<F>) -> F {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let answer = self.json(line);
            match find(&answer) {
                Some(found) => return found,
                None => assert!(Instant::now() < deadline, "`{line}` still gives {answer:?}"),
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Any disagreement with the reference, on the way too, fails the command and so the test.
    #[track_caller]
    fn why(&self, device: &str, is_wanted: impl Fn(&Reason) -> bool) -> Account {
        self.until(&format!("why {device}"), |why: &Why| why.outputs.iter().find(|it| is_wanted(&it.reason)).cloned())
    }

    #[track_caller]
    fn site(&self, name: &str, state: SiteState) -> Site {
        self.until("sites", |all: &Sites| all.sites.iter().find(|it| it.name == name && it.state == state).cloned())
    }

    fn write(&self, name: &str, rules: &str) {
        fs::write(self.trial.path(name), format!("{TABLES}{rules}")).unwrap();
    }

    fn client(&self) -> Client {
        Client::new(Profile::load(&self.trial.path("profile.toml")).unwrap())
    }
}

fn number(cell: &Cell) -> f64 {
    if let Cell::Number(number) = cell { *number } else { panic!("{cell} is not a number") }
}

/// By the first cell, the second.
fn numbers(rows: &Rows) -> BTreeMap<String, f64> {
    rows.table.rows.iter().map(|row| (row[0].to_string(), number(&row[1]))).collect()
}

fn whole(rows: &Rows) -> Option<BTreeMap<String, f64>> {
    rows.freshness.unheard.is_empty().then(|| numbers(rows))
}

#[test]
fn watch_shows_views_readings_and_setpoints_as_one_database() {
    let village = Village::start("event = [{ at = 0, do = \"freeze\" }]");
    let buses: Rows = village.json("watch bus --once");
    let is_complete = |it: &BTreeMap<_, _>| it.len() == buses.table.rows.len();
    let voltages = || village.until("watch voltage --once", |rows| whole(rows).filter(is_complete));
    let peak_of = |feeder: &str| {
        let of_feeder = voltages().into_iter().filter(|(bus, _)| bus.starts_with(feeder));
        of_feeder.map(|(_, pu)| pu).fold(0.0, f64::max)
    };
    let peaks = || ["f1", "f2", "f3", "f4"].map(|feeder| (feeder.to_owned(), peak_of(feeder))).into();
    village.until("watch peak --once", |rows| (numbers(rows) == peaks()).then_some(()));
    assert_eq!(numbers(&village.json("watch peak f2 --once")).into_keys().collect::<Vec<_>>(), ["f2"]);

    // The fourth feeder is never over its limit, so its first inverter has its rating.
    let rated = number(&village.json::<Rows>("watch inverter f4i0 --once").table.rows[0][2]);
    let in_force = [Cell::Text("f4i0".into()), Cell::Number(rated), Cell::Text("rule".into())];
    village.until("watch limit f4i0 --once", |rows: &Rows| (rows.table.rows == [in_force.clone()]).then_some(()));

    let feeder = village.client().devices(Some("feeder:f2")).unwrap();
    let rows: Vec<_> = feeder.readings.iter().chain(&feeder.setpoints).flat_map(|table| &table.rows).collect();
    assert!(!rows.is_empty() && rows.iter().all(|row| row[0].to_string().starts_with("f2")), "{rows:?}");

    for (line, complaint) in [
        ("watch peek", "did you mean `peak`"),
        ("watch peak f9", "no feeder `f9`"),
        ("watch peak feeder=f1", "give the id alone: `f1`"),
        ("why x", "`x`"),
        ("why inverter/f1i0", "give the id alone: `f1i0`"),
        ("why f1", "the feeder `f1` has no setpoint"),
    ] {
        let output = village.output(line);
        assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
    }
}

#[test]
fn watch_alone_lists_the_relations() {
    let listed = Village::start("").say("watch");
    assert!(listed.lines().any(|line| line.split_whitespace().eq(["input", "voltage(bus,", "pu)"])), "{listed}");
}

#[test]
fn each_command_that_asks_the_cluster_answers_in_json() {
    let village = Village::start("");
    village.write("flat.rules", "limit(I, 2) if inverter(I, _, _).");
    for (line, key) in [
        ("status", "keepers"),
        ("sites", "sites"),
        ("watch", "relations"),
        ("watch peak --once", "freshness"),
        ("why f1i0", "outputs"),
        ("put exempt inverter=f1i0 --for 1h", "revision"),
        ("facts", "facts"),
        ("delete exempt inverter=f1i0", "revision"),
        ("deploy --shadow flat.rules", "revision"),
        ("shadow", "differences"),
        ("drop", "revision"),
        ("deploy flat.rules --yes", "revision"),
        ("rollback --yes", "revision"),
        ("deploy --shadow flat.rules", "revision"),
        ("promote --yes", "revision"),
        ("revoke p9", "revision"),
        ("history", "records"),
    ] {
        let answer: Value = village.json(line);
        assert!(answer.get(key).is_some(), "`{line}` gives {answer}");
    }
    let refused = village.output("keeper replace s1a nobody --json");
    assert_eq!(serde_json::from_slice::<Value>(&refused.stdout).unwrap()["outcome"], "refused");
}

#[test]
fn a_deploy_warns_of_what_it_leaves_behind() {
    let village = Village::start("");
    let warnings = |rules: &str| {
        village.write("next.rules", rules);
        village.json::<Value>("deploy next.rules --yes --shelve exempt")["warnings"].as_str().unwrap().to_owned()
    };
    let follow = |input: &str, column: &str| {
        format!("input {input}(inverter; {column}: number) at inverter. limit(I, P) if {input}(I, P).")
    };
    village.say("put exempt inverter=f1i0");
    let said = warnings(&follow("power", "kw"));
    assert!(said.contains("has no fact `exempt`") && said.matches("warning").count() == 1, "{said}");
    assert_eq!(warnings(&follow("power", "kw")), "");
    assert!(warnings(&follow("power", "watts")).contains("has `watts` where the last had `kw`"));
    assert!(warnings(&follow("powr", "watts")).contains("has `powr` where the last had `power`"));
}

#[test]
fn an_output_is_dropped_only_as_the_operator_says_and_is_still_shown() {
    let village = Village::start("");
    let deploy = format!("deploy {}", repository("examples/programs/voltvar.rules").display());
    let refused = village.output(&deploy);
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("--leave limit="));

    village.say(&format!("{deploy} --yes --leave limit=rated_kw"));
    let failsafes = |sites: &Sites| sites.sites.iter().map(|site| site.failsafes).sum::<usize>();
    let account =
        village.why("f1i0", |it| matches!(it, Reason::Rule { winner, .. } if winner.rule.text.contains("Value")));
    let rated = village.json::<Rows>("watch inverter f1i0 --once").table.rows[0][2].clone();
    assert_eq!(account.setpoint.unwrap().value, number(&rated));
    village.until("sites", |sites| (failsafes(sites) == 0).then_some(()));

    village.say(&format!("{deploy} --yes --leave limit=unwritten"));
    let rows = village.json::<Rows>("watch limit --once").table.rows;
    assert!(rows.len() == 150 && rows.iter().all(|row| row[2].to_string() == "dropped"), "{rows:?}");
    village.until("sites", |sites| (failsafes(sites) == 150).then_some(()));
    village.until("status", |status: &Value| status["sites"].as_str()?.ends_with("fail-safe: 150").then_some(()));
    assert!(village.say("why f1i0").contains("dropped this output"));
    let of_a_bus = village.client().devices(Some("inverter:f1i0")).unwrap().setpoints;
    assert_eq!(
        of_a_bus.iter().map(|it| (&*it.name, it.rows.len())).collect::<Vec<_>>(),
        [("reactive", 1), ("limit", 1)]
    );

    village.say("rollback 1 --leave reactive=0 --yes");
    village.until("sites", |sites| (failsafes(sites) == 0).then_some(()));
}

#[test]
fn neither_an_unmetered_bus_nor_an_output_that_a_driver_lacks_is_shown_as_something_else() {
    let village = Village::start("event = [{ at = 0, do = \"mute\", buses = [\"f1b5\"] }]");
    let folder = village.trial.path("mine");
    Grid::load(&repository("examples/grids/village")).unwrap().save(&folder).unwrap();
    let inverters = fs::read_to_string(folder.join("inverter.csv")).unwrap();
    let cells = ["sunspec", "10.0.0.1:502"].into_iter().chain(std::iter::repeat(""));
    let inverters: String = inverters.lines().zip(cells).map(|(row, cell)| format!("{row},{cell}\n")).collect();
    fs::write(folder.join("inverter.csv"), inverters).unwrap();
    village.write(
        "taps.rules",
        "input voltage(bus; pu: number) at bus optional.
        peak(F, max V) if voltage(B, V), bus(B, F, _).
        limit(I, V) if inverter(I, B, _), bus(B, F, _), peak(F, V).
        output tap(inverter; step: number) at inverter.
        failsafe tap(I, 0) if inverter(I, _, _).
        tap(I, 1) if inverter(I, _, _).",
    );
    assert!(!village.output("deploy taps.rules --grid mine --yes").status.success());
    village.say("deploy taps.rules --grid mine --leave tap=unwritten --yes");

    // This grid does not say how its gateways are attached, so all of f1's now have one site.
    let is_unmetered = |site: &Site| site.gateways == 20 && site.missing_optional_readings == 1;
    village.until("sites", |sites: &Sites| sites.sites.iter().any(is_unmetered).then_some(()));
    village.until("sites --troubled", |sites: &Sites| sites.sites.is_empty().then_some(()));
    let taps = numbers(&village.json("watch tap --once"));
    assert_eq!((taps.len(), taps.get("f1i0")), (149, None));
    assert!(village.say("why f1i0").contains("tap of f1i0 is not in force"));
}

#[test]
fn why_gives_the_very_readings_behind_a_setpoint_while_they_move() {
    let village = Village::start("");
    village.write(
        "sum.rules",
        "input voltage(bus; pu: number) at bus.
        total(sum V) if voltage(_, V).
        limit(I, Total / 100) if inverter(I, _, _), total(Total).",
    );
    village.say("deploy sum.rules --yes");
    for device in ["f1i0", "f2i3", "f3i1", "f4i0"] {
        let account = village.why(device, |it| matches!(it, Reason::Rule { winner, .. } if winner.rule.line == 8));
        // Noise changes each reading five times a second, so no other cut would give this sum.
        let sum: f64 = account.readings.iter().map(|reading| number(&reading.values[0].value)).sum();
        let setpoint = account.setpoint.unwrap();
        assert!((sum / 100.0 - setpoint.value).abs() < 1.1e-6, "{sum} behind {setpoint:?}");
        assert_eq!((setpoint.revision, setpoint.source), (2, Source::Rule));
        assert!(account.readings.iter().any(|reading| reading.site != account.site));
    }

    village
        .write("fault.rules", "input power(inverter; kw: number) at inverter.\nlimit(I, sqrt(-1 - P)) if power(I, P).");
    village.say("deploy fault.rules --yes");
    let account = village.why("f1i0", |it| matches!(it, Reason::Fault { fault, .. } if fault.contains("root")));
    assert_eq!(account.setpoint.map(|it| (it.value, it.source)), Some((1.0, Source::Failsafe)));
}

#[test]
fn why_and_watch_show_a_timer_and_its_command() {
    let village = Village::start("");
    village.write(
        "timer.rules",
        "input power(inverter; kw: number) at inverter.
        on(I) if power(I, _).
        limit(I, 2) if on(I) for 1 h.",
    );
    village.say("deploy --shadow timer.rules");
    village.until("shadow", |it: &Comparison| it.missing_readings.is_empty().then_some(()));
    village.say("deploy timer.rules --yes");
    let is_running = |rows: &Rows| rows.table.rows.first().is_some_and(|row| row[3].to_string() == "rate 1");
    village.until("watch on_for_3600 f1i0 --once", |rows| is_running(rows).then_some(()));
    village
        .why("f1i0", |it| matches!(it, Reason::Rule { winner, .. } if winner.rule.text.contains("rate on_for_3600")));
    assert!(village.say("why f1i0").contains("on_for_3600 of f1i0 has s = "));
}

#[test]
fn a_shadow_program_runs_on_readings_that_the_live_one_does_not_take_and_actuates_nothing() {
    let village = Village::start("event = [{ at = 0, do = \"freeze\" }]");
    let voltages = || village.until("watch voltage f1b1 --once", |rows| whole(rows)?.get("f1b1").copied());
    village.until("watch voltage f1b1 --once", |rows| (numbers(rows).get("f1b1") == Some(&voltages())).then_some(()));
    let voltage = voltages();
    village.write("flat.rules", "limit(I, 2) if inverter(I, _, _).");
    village.write(
        "local.rules",
        "input voltage(bus; pu: number) at bus.\nlimit(I, V) if inverter(I, B, _), voltage(B, V).",
    );
    village.say("deploy flat.rules --yes");
    assert_eq!(village.json::<Value>("deploy --shadow local.rules")["effect"]["shadow"], "local.rules");

    let is_whole = |it: &Comparison| it.missing_readings.is_empty().then(|| it.clone());
    let comparison = village.until("shadow --most 1000", is_whole);
    assert_eq!(comparison.outputs[0].different, comparison.outputs[0].devices);
    let first = comparison.differences.iter().find(|it| it.device == "f1i0").unwrap();
    assert_eq!([first.in_force, first.shadow].map(|it| it.unwrap().value), [2.0, voltage]);
    let holds = |value| {
        village.until("watch limit f1i0 --once", |rows| (numbers(rows).get("f1i0") == Some(&value)).then_some(()))
    };
    holds(2.0);

    village.say("promote --yes");
    holds(voltage);
    assert!(!village.output("shadow").status.success());
    let client = village.client();
    assert_eq!([1, 3, 4].map(|at| client.program_at(at).unwrap().name), ["curtail.rules", "flat.rules", "local.rules"]);
    assert_eq!(client.deploys().unwrap().deploys.len(), 3);
}

#[test]
fn a_draft_gets_its_errors_by_line_or_its_plan() {
    let village = Village::start("");
    let text = fs::read_to_string(repository("examples/programs/curtail.rules")).unwrap();
    let check = |text| {
        let program = ProgramText { name: "draft.rules".to_owned(), text };
        village.client().check(&Draft { program, plan: true, site: None }).unwrap()
    };
    let wrong = check(format!("\nhot(B) if voltag(B, _).\n{text}"));
    let label = &wrong.diagnostics[0].labels[0];
    assert_eq!((wrong.accepted, label.line, label.column), (false, 2, 11));
    assert_eq!(check(text).plan.unwrap()["controllers"], 12);
    assert!(village.client().model().unwrap().tables.iter().any(|it| it.columns.contains(&"load_kw".to_owned())));
}

#[test]
fn a_fact_with_a_lifetime_is_in_force_through_its_leaders_crash_and_then_ends() {
    const LIFETIME: Duration = Duration::from_secs(15);
    let village = Village::start("");
    let is_cut = |it: &Reason| matches!(it, Reason::Rule { winner, .. } if winner.rule.text.contains("if over(F)"));
    village.say("put ceiling feeder=f4 pu=1.06");
    let sent = Instant::now();
    village.say("put ceiling feeder=f4 pu=0.9 --for 15s");
    village.running.signal(&village.client().status().unwrap().name, Signal::SIGKILL);

    village.why("f4i0", is_cut);
    village.until("watch top f4 --once", |rows| (numbers(rows)["f4"] == 1.06).then_some(()));
    assert!(sent.elapsed() >= LIFETIME, "it ended after {:?}", sent.elapsed());
    village.why("f4i0", |it| matches!(it, Reason::Rule { .. }) && !is_cut(it));
}

#[test]
fn a_grid_with_no_addresses_keeps_those_in_force() {
    let village = Village::start("");
    village.site("p1", SiteState::Home);
    let controllers = || village.client().model_file("controller").unwrap().tables.remove(0).rows;
    let (before, folder) = (controllers(), village.trial.path("mine"));
    let mut grid = Grid::load(&repository("examples/grids/village")).unwrap();
    grid.describe_controllers("gateway_link", |_| "local");
    grid.save(&folder).unwrap();
    fs::write(folder.join("cap.csv"), "inverter,kw\nf1i0,3\n").unwrap();
    village.write("cap.rules", "table cap(inverter; kw: number) at inverter. limit(I, Kw) if cap(I, Kw).");

    village.say("deploy cap.rules --grid mine --yes");
    village.until("watch limit f1i0 --once", |rows| (numbers(rows).get("f1i0") == Some(&3.0)).then_some(()));
    assert_eq!(controllers(), before);

    let grown = fs::read_to_string(folder.join("controller.csv")).unwrap() + "new,s1,pole,\n";
    fs::write(folder.join("controller.csv"), grown).unwrap();
    let refusal = village.output("deploy --grid mine --yes");
    assert!(!refusal.status.success() && String::from_utf8_lossy(&refusal.stderr).contains("init"), "{refusal:?}");
}
