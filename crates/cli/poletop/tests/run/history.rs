//! `poletop historian` on a running village, through failures of controllers, of gateways and of itself.
//!
//! PyPI's `duckdb` reads its files, and the plant's own record says what the energy should be.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Output, Stdio};
use std::time::{Duration, Instant};

use poletop_language::Grid;
use poletop_record::{Record, Source};
use serde_json::Value;

use crate::trial::{STANDARD_LINKS, Trial, VOID, repository, second, succeeded};

/// It is dark at both ends, so the plant and the history cover the same energy however they are lined up. The last
/// seconds are for the historian to catch up.
const SCENARIO: &str = r#"seconds = 36
sun = 0.0
event = [
  { at = 2, do = "sun", to = 1.0, over = 1 },
  { at = 4, do = "kill", controllers = ["p1"], for = 16 },
  { at = 5, do = "cut", gateways = ["f2b2"], for = 15 },
  { at = 12, do = "kill", gateways = ["f3b2"], for = 2 },
  { at = 22, do = "sun", to = 0.0, over = 1 },
]"#;
const ALARM: &str = "alarm bright(feeder, kw: number) at feeder.\nbright(F, Kw) if total(F, Kw), Kw > 20.\n";

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

struct Historian<'t> {
    trial: &'t Trial,
    address: String,
    metrics: String,
    _process: Process,
}

impl Historian<'_> {
    fn start(trial: &Trial) -> Historian<'_> {
        let line = "historian history --profile work/operators/operate.toml --period 2s --look 1s \
                    --listen 127.0.0.1:0 --metrics 127.0.0.1:0";
        let mut command = trial.command(&Vec::from_iter(line.split_whitespace()));
        let mut process = Process(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut said = BufReader::new(process.0.stdout.take().unwrap()).lines();
        let mut address = || said.next().unwrap().unwrap().rsplit(' ').next().unwrap().to_owned();
        Historian { trial, address: address(), metrics: address(), _process: process }
    }

    fn ask_as(&self, role: &str, arguments: &[&str]) -> Output {
        let profile = format!("work/operators/{role}.toml");
        self.trial.command(arguments).args(["--profile", &profile, "--historian", &self.address]).output().unwrap()
    }

    fn ask(&self, arguments: &[&str]) -> String {
        succeeded(self.ask_as("view", arguments))
    }

    /// Waits until an alarm with these words is listed, and gives it.
    fn alarm(&self, words: &str) -> Value {
        let deadline = Instant::now() + Duration::from_secs(30);
        loop {
            let listed: Value = serde_json::from_str(&self.ask(&["alarms", "--json"])).unwrap();
            match listed["alarms"].as_array().unwrap().iter().find(|it| it["message"].as_str().unwrap().contains(words))
            {
                Some(alarm) => return alarm.clone(),
                None => assert!(Instant::now() < deadline, "no `{words}` in {listed:#}"),
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Once it has stored about so much energy. It may still be writing what it fetched before the cluster ended.
    fn report_by_cause(&self, produced_kwh: f64) -> Value {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let report = self.ask(&["report", "--from", "2020-01-01", "--by", "cause", "--json"]);
            let report: Value = serde_json::from_str(&report).unwrap();
            if report["total"]["energy_kwh"].as_f64().unwrap() > 0.995 * produced_kwh || Instant::now() > deadline {
                return report;
            }
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    fn scrape(&self) -> String {
        let (mut stream, mut page) = (TcpStream::connect(&self.metrics).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut page).unwrap();
        page
    }
}

/// The first cell of each query's answer.
fn duckdb<const N: usize>(trial: &Trial, queries: [&str; N]) -> [String; N] {
    let script = "import duckdb, sys\n\
        for table in ['devices', 'setpoints']: duckdb.sql(f\"create view {table} as from 'history/{table}/*/*.parquet'\")\n\
        for query in sys.argv[1:]: print(duckdb.sql(query).fetchall()[0][0])";
    let mut python = trial.other_command(repository("scripts/sunspec-python").to_str().unwrap());
    let printed = succeeded(python.args(["-c", script]).args(queries).output().unwrap());
    printed.lines().map(str::to_owned).collect::<Vec<_>>().try_into().unwrap()
}

#[test]
fn history_and_alarms_come_through_failures() {
    let trial = Trial::empty();
    let program = fs::read_to_string(repository("examples/programs/curtail.rules")).unwrap() + ALARM;
    // In a recorded run the plant offers `available_kw` only if the program declares it.
    let program = program.replace("limit_kw: number", "limit_kw: number, available_kw: number");
    let program = program.replace("power(I, P, _)", "power(I, P, _, _)").replace("power(I, _, _)", "power(I, _, _, _)");
    fs::write(trial.path("alarmed.rules"), program.replace("power(I, _, Held)", "power(I, _, Held, _)")).unwrap();
    let grid = repository("examples/grids/village");
    let scenario = format!("grid = {grid:?}\nprogram = \"alarmed.rules\"\n{STANDARD_LINKS}\n{SCENARIO}");
    fs::write(trial.path("scenario.toml"), scenario).unwrap();
    let mut command =
        trial.command(&["run", "scenario.toml", "--work", "work", "--report", "report.json", "--record", "record"]);
    let mut run = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut progress = BufReader::new(run.0.stderr.take().unwrap());
    progress.read_line(&mut String::new()).unwrap();
    std::thread::spawn(move || std::io::copy(&mut progress, &mut std::io::stderr()));

    let historian = Historian::start(&trial);
    historian.alarm("bright: feeder f1, kw ");
    let dead = historian.alarm("Controller p1 does not answer")["id"].to_string();
    historian.alarm("Gateway bus/f2b2");
    historian.alarm("in fail-safe on feeder f2");
    let page = historian.scrape();
    for name in ["voltage_max_pu", "output_kw", "curtailed_inverters", "failsafe_devices"] {
        assert!(page.contains(&format!("poletop_feeder_{name}{{feeder=\"f4\"}} ")), "{page}");
    }
    let refused = historian.ask_as("view", &["alarms", "--ack", &dead]);
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("needs the role operate"));
    succeeded(historian.ask_as("operate", &["alarms", "--ack", &dead, "--note", "crew sent"]));

    // It is killed in full sun, and stays dead for several periods.
    drop(historian);
    std::thread::sleep(Duration::from_secs(6));
    let historian = Historian::start(&trial);
    assert!(matches!(run.0.wait().unwrap().code(), Some(0 | VOID)), "the run broke a promise");

    let [produced, lost, in_the_gap, its_share, holes, twice, curtailed_at, failsafe_at, gap_at] = duckdb(
        &trial,
        [
            "select sum(energy_kwh) from devices",
            "select sum(lost_kwh) from devices",
            // The gateway that was killed forgot some seconds. The sun offered its 37 kW of inverters the same share as
            // the feeder's other 204 kW, though they need not have produced the same.
            "select sum(if(gateway = 'bus/f3b2', -1, 37 / 204) * (energy_kwh + lost_kwh)) from devices where feeder = 'f3'",
            "select sum(37 / 204 * (energy_kwh + lost_kwh)) from devices where feeder = 'f3' and gateway != 'bus/f3b2'",
            "select count(*) from (select device from devices where gateway != 'bus/f3b2' \
             group by device having max(period) != count(*))",
            "select count(*) - count(distinct (device, boot, period)) from devices",
            "select epoch_ms(max(began)) || ' ' || arg_max(device, began) from setpoints where watched_s > 1.8 \
             and feeder = 'f1' and value < rated_kw - 0.5 and rule is not null and cause is null and peak_pu > 1.045",
            "select epoch_ms(min(began)) || ' ' || arg_min(device, began) from setpoints \
             where watched_s > 1.8 and cause like '%voltage of f2b2%'",
            // It was dead for the two seconds before its second start.
            "select epoch_ms(max(began)) - 2000 || ' f3b2' from devices where device = 'f3b2' and period = 1",
        ],
    );
    let (produced, lost): (f64, f64) = (produced.parse().unwrap(), lost.parse().unwrap());
    let (true_produced, true_lost) = (trial.figure("/energy_kwh"), trial.figure("/energy_lost_kwh"));
    let in_the_gap: f64 = in_the_gap.parse().unwrap();
    println!("produced {produced} of {true_produced} kWh with {in_the_gap} in the gap, lost {lost} of {true_lost}");
    let (offered, true_offered) = (produced + lost + in_the_gap, true_produced + true_lost);
    assert!((offered / true_offered - 1.0).abs() < 0.005, "{offered} kWh offered, and the plant says {true_offered}");
    // Of what was offered in the gap, anything from none to all was produced, and the rest was lost.
    for (recorded, truly) in [(produced, true_produced), (lost, true_lost)] {
        assert!(recorded < 1.01 * truly && recorded + in_the_gap > 0.99 * truly, "{recorded} kWh, and not {truly}");
    }
    // Behind every other gateway nothing was forgotten, so there each of the two is held to the plant's own figure.
    let others = "from devices where kind = 'inverter' and gateway != 'bus/f3b2'";
    let queries = ["sum(energy_kwh)", "sum(lost_kwh)", "string_agg(distinct device, ' ')"]
        .map(|it| format!("select {it} {others}"));
    let [sums @ .., inverters] = duckdb(&trial, queries.each_ref().map(String::as_str));
    let truth = Record::load(&trial.path("record")).unwrap().plant.totals.by_inverter;
    assert_eq!(inverters.split(' ').count(), 150 - 6);
    for (at, recorded) in sums.iter().map(|sum| sum.parse::<f64>().unwrap()).enumerate() {
        let truly: f64 = inverters.split(' ').map(|inverter| truth[inverter][at]).sum();
        println!("behind the other gateways, {recorded} of {truly} kWh");
        assert!((recorded / truly - 1.0).abs() < 0.01, "{recorded} kWh behind the other gateways, and not {truly}");
    }
    // Those sums would be the same whatever the killed gateway had recorded. It is back for the last 8 s of the 20 s of sun.
    let forgotten = in_the_gap / its_share.parse::<f64>().unwrap();
    assert!((0.0..0.75).contains(&forgotten), "the killed gateway lacks {forgotten} of its energy");
    assert_eq!([holes, twice], ["0", "0"], "every other gateway has each of its periods stored once");

    // The cluster has gone, and the historian still answers.
    let why = |found: &str| {
        let (time, device) = found.split_once(' ').unwrap_or_else(|| panic!("there is no such row"));
        let at = jiff::Timestamp::from_millisecond(time.parse::<i64>().unwrap() + 1_000).unwrap();
        historian.ask(&["why", device, "--at", &at.to_string()])
    };
    let (curtailed, failsafe, gap) = (why(&curtailed_at), why(&failsafe_at), why(&gap_at));
    println!("{curtailed}{failsafe}{gap}");
    assert!([" was held to ", "while bus f1b", "alarmed.rules:", " I = f1i"].iter().all(|it| curtailed.contains(it)));
    assert!(failsafe.contains("because the voltage of f2b2 was missing"));
    assert!(gap.starts_with("There is a gap"));

    let csv = historian.ask(&["report", "--from", "2020-01-01", "--by", "customer", "--csv"]);
    let reported: Vec<f64> = csv.lines().skip(1).map(|row| row.split(',').nth(2).unwrap().parse().unwrap()).collect();
    assert!(reported.len() == 150 && (reported.iter().sum::<f64>() - produced).abs() < 150.0 * 0.0005, "{csv}");

    historian.alarm("The keepers cannot save");
    let log = historian.ask(&["alarms", "--log", "999"]);
    println!("{log}{}{}", historian.ask(&["alarms"]), historian.ask(&["report"]));
    let of_p1: Vec<_> = log.lines().filter(|line| line.contains("Controller p1")).collect();
    assert!(of_p1.iter().any(|it| it.contains("acknowledged by operate") && it.ends_with("Note: crew sent")));
    assert!(of_p1.iter().any(|it| it.contains("cleared")));
}

/// Each holds every inverter at a share of its rating that tells whose limit it is. Spells begin and end within periods.
const CAUSES: &str = r#"seconds = 52
sun = 0.0
event = [
  { at = 3, do = "sun", to = 1.0, over = 1 },
  { at = 10.5, do = "put", relation = "dispatch", row = { share = 0.4 } },
  { at = 15.5, do = "put", relation = "blind", row = { why = "test" } },
  { at = 24.5, do = "delete", relation = "blind", row = { why = "test" } },
  { at = 31, do = "override", name = "works", output = "limit", at_most = 0, on = ["substation/s1"] },
  { at = 36, do = "lift", name = "works" },
  { at = 45, do = "sun", to = 0.0, over = 1 },
]"#;

/// Plays each inverter again from the limits that it was given, beside one with none. That must come to the loss that the plant recorded.
/// Each tenth of its rating that is missing is owed to the last limit that forbade it, or to that under which it went missing.
fn losses_by_cause(record: &Record, grid: &Grid) -> BTreeMap<&'static str, f64> {
    const STEP_S: f64 = 0.02;
    let response = 1.0 - (-STEP_S / poletop_scenario::Devices::default().response_s).exp();
    let mut truth = BTreeMap::new();
    for (id, writes) in &record.plant.writes["limit"] {
        let rated_kw =
            grid.find("inverter", "id", id).map(|(it, row)| it.cell(row, 2).parse::<f64>().unwrap()).unwrap();
        let (mut free, mut output, mut owed_to, mut lost) = (0.0_f64, 0.0_f64, [""; 10], 0.0);
        for now in (0..).map(|step| (f64::from(step) + 0.5) * STEP_S).take_while(|&now| now < 52.0) {
            let sun = (now - 3.0).min(46.0 - now).clamp(0.0, 1.0);
            let limit = writes.iter().rfind(|it| it.at <= second(record, now)).unwrap().value.to_f64() / rated_kw;
            let cause = match (10.0 * limit).round() {
                0.0 => "override,works",
                2.0 => "failsafe,main",
                4.0 => "program,market",
                _ => "program,main",
            };
            free += response * (sun - free);
            output += response * (sun.min(limit) - output);
            for (owed_to, top) in owed_to.iter_mut().zip((1..).map(|tenth| f64::from(tenth) / 10.0)) {
                let missing = (free.min(top) - output.max(top - 0.1)).max(0.0);
                if limit < top - 0.05 || missing < 1e-3 {
                    *owed_to = cause;
                }
                let kwh = missing * rated_kw * STEP_S / 3_600.0;
                *truth.entry(*owed_to).or_default() += kwh;
                lost += kwh;
            }
        }
        let truly = record.plant.totals.by_inverter[&**id][1];
        assert!((lost / truly - 1.0).abs() < 0.01, "played again, {id} loses {lost} kWh, and not {truly}");
    }
    truth
}

#[test]
fn lost_energy_has_the_causes_that_the_plant_saw() {
    let trial = Trial::empty();
    let shared = "table bus(id; controller) at controller. table inverter(id; bus, rated_kw: number) at bus.
        input power(inverter; kw: number, available_kw: number) at inverter.
        output limit(inverter; kw: number) at inverter take min.";
    let main = "fact blind(why: text) everywhere. failsafe limit(I, 0.2 * R) if inverter(I, _, R).
        limit(I, 0.6 * R) if inverter(I, _, R), power(I, _, _), not blind(_).";
    let market = "fact dispatch(; share: 0..1) everywhere. failsafe limit(I, R) if inverter(I, _, R).
        limit(I, Share * R) if inverter(I, _, R), dispatch(Share).";
    fs::write(trial.path("main.rules"), format!("{shared} {main}")).unwrap();
    fs::write(trial.path("market.rules"), format!("program market abstains. {shared} {market}")).unwrap();
    let grid = repository("examples/grids/village");
    let scenario = format!("grid = {grid:?}\nprogram = \"main.rules\"\nbeside = [\"market.rules\"]\n{CAUSES}");
    fs::write(trial.path("scenario.toml"), scenario).unwrap();
    let mut command = trial.command(&["run", "scenario.toml", "--work", "work", "--record", "record"]);
    let mut run = Process(command.stderr(Stdio::piped()).spawn().unwrap());
    let mut progress = BufReader::new(run.0.stderr.take().unwrap());
    progress.read_line(&mut String::new()).unwrap();
    std::thread::spawn(move || std::io::copy(&mut progress, &mut std::io::stderr()));
    let historian = Historian::start(&trial);
    assert!(matches!(run.0.wait().unwrap().code(), Some(0 | VOID)), "the run broke a promise");

    let record = Record::load(&trial.path("record")).unwrap();
    let truth = losses_by_cause(&record, &Grid::load(&grid).unwrap());
    let report = historian.report_by_cause(record.plant.totals.energy_kwh);
    println!("{truth:?}\n{}", report["total"]);
    assert_eq!(truth.len(), 4);
    // On a busy machine leases can end. The fail-safe of `market` is then bounded by its fact, so the plant sees its usual limit.
    let charged = |cause: &str| report["total"]["causes"][cause.replace(',', ":")].as_f64();
    let unseen = charged("failsafe,market").unwrap_or(0.0);
    let mut writes = record.plant.writes["limit"].values().flatten();
    let has_lapsed = writes.any(|it| it.at > record.run.zero && it.source == Source::Lapse);
    assert!(has_lapsed || unseen < 0.02 * truth["program,market"], "no lease has ended");
    for (cause, truly) in truth {
        let recorded = charged(cause).unwrap() + if cause == "program,market" { unseen } else { 0.0 };
        assert!((recorded / truly - 1.0).abs() < 0.02, "{cause}: {recorded} kWh, and the plant says {truly}");
    }
    let mut worst = 0.0_f64;
    for row in report["rows"].as_array().unwrap() {
        let recorded: f64 = row["causes"].as_object().unwrap().values().map(|kwh| kwh.as_f64().unwrap()).sum();
        let truly = record.plant.totals.by_inverter[row["customer"].as_str().unwrap()][1];
        assert!((recorded / truly - 1.0).abs() < 0.02 && row["causes"]["unknown"].is_null(), "{row}, and not {truly}");
        worst = worst.max((recorded / truly - 1.0).abs());
    }
    println!("worst customer: {:.2}%", 100.0 * worst);
    let csv = historian.ask(&["report", "--from", "2020-01-01", "--by", "cause", "--csv"]);
    let rows = csv.lines().filter(|it| !it.contains(",failsafe,market,")).count();
    assert!(rows == 1 + 4 * 150 && csv.contains("\nf1,f1i0,override,works,0.00"), "{csv}");
}
