//! The importer and the OpenDSS plant. The first of these to run installs OpenDSSDirect.py into `target/tmp`.

use std::fs;
use std::process::Output;

use poletop_language::Grid;
use poletop_record::{Record, Source};
use poletop_scenario::cells;

use crate::trial::{STANDARD_LINKS, Trial, held, repository, second, succeeded};

/// The example feeder, with more commands after it, into `grid`.
fn import(trial: &Trial, more: &str, options: &[&str]) -> Output {
    let model = repository("examples/feeders/orchard-road/Master.dss");
    fs::write(trial.path("Master.dss"), format!("redirect {model:?}\n{more}\n")).unwrap();
    trial.command(&["import", "opendss", "Master.dss", "--out", "grid", "--replace"]).args(options).output().unwrap()
}

fn scenario(rest: &str) -> Trial {
    let trial = Trial::empty();
    succeeded(import(&trial, "", &["--solar", "14", "--solar-kw", "40"]));
    let program = repository("examples/programs/curtail.rules");
    let text = format!("grid = 'grid'\nprogram = {program:?}\nplant.opendss = 'Master.dss'\n{STANDARD_LINKS}\n{rest}");
    fs::write(trial.path("scenario.toml"), text).unwrap();
    trial
}

#[track_caller]
fn complaint(output: Output) -> String {
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

fn peak_pu(record: &Record, seconds: f64) -> f64 {
    let buses = record.plant.readings["voltage"].devices.values();
    buses.map(|series| series.latest(second(record, seconds)).unwrap().values[0].to_f64()).fold(0.0, f64::max)
}

#[test]
fn impedances_are_referred_to_one_balanced_base() {
    let trial = Trial::empty();
    succeeded(import(&trial, "", &[]));
    let grid = Grid::load(&trial.path("grid")).unwrap();
    assert_eq!(cells(&grid, "feeder", ["base_kv"]), [["12.47"]]);
    assert_eq!(cells(&grid, "inverter", ["id", "bus", "rated_kw"]), [["packhouse_roof", "packhouse", "300.000"]]);

    assert!(cells(&grid, "bus", ["id", "x", "y"]).contains(&["farm", "9900.0", "3950.0"]));

    // Worked by hand from the model. One per cent on 1 MVA is this many ohms:
    let percent = 12.47 * 12.47 / 100.0;
    let lines = cells(&grid, "line", ["from_bus", "to_bus", "r_ohm"]);
    assert_eq!(lines.len(), 10);
    for (from, to, ohms) in [
        // The transformer, and a source of 800 MVA whose reactance is four times its resistance.
        ("infinite_bus", "head", (0.8 / 5.0 + 100.0 / 800.0 / 17_f64.sqrt()) * percent),
        ("head", "school", 3.0 * 0.9),
        ("church", "orchard", 4.0 * 0.9),
        ("school", "lane", 3.0 * 2.0 * 1.4),
        ("mill", "mill_r", 0.03 * percent / 3.0),
        ("orchard", "packhouse", 1.0 * percent / 0.75),
        ("hill", "farm", (0.6 + 1.2 / 2.0) * percent / 0.1),
    ] {
        let found: f64 = lines.iter().find(|line| line[..2] == [from, to]).unwrap()[2].parse().unwrap();
        assert!((found / ohms - 1.0).abs() < 1e-3, "{from} to {to}: {found}, not {ohms}");
    }
}

/// Each figure is how far OpenDSS's own power flow moves the bus for a kW and a kvar, as ohms at 12.47 kV.
#[test]
fn any_transformer_moves_the_voltage_as_it_does_in_opendss() {
    let kinds = [
        ("off_base", 27.64, 41.46),
        ("open_delta", 41.49, 62.24),
        ("third_winding", 31.12, 72.60),
        ("unequal", 20.73, 20.73),
        ("auto", 20.74, 31.11),
        ("two_phases", 20.01, 40.01),
    ];
    let more = "
        New Transformer.a buses=(head off_base) kvs=(14.4 .554) kvas=(150 150) xhl=3 %rs=(1 1)
        New Transformer.b1 phases=1 buses=(head.1 open_delta.1.2) kvs=(7.2 .48) kvas=(50 50) xhl=3 %rs=(1 1)
        New Transformer.b2 phases=1 buses=(head.2 open_delta.2.3) kvs=(7.2 .48) kvas=(50 50) xhl=3 %rs=(1 1)
        New Transformer.c windings=3 buses=(q head third_winding) kvs=(4.16 12.47 .48) kvas=(150 150 150)
        ~ xhl=3 xht=5 xlt=7 %rs=(1 1 2)
        New Transformer.d1 phases=1 buses=(head.1 unequal.1) kvs=(7.2 .277) kvas=(25 25) xhl=2 %rs=(1 1)
        New Transformer.d2 phases=1 buses=(head.2 unequal.2) kvs=(7.2 .277) kvas=(100 100) xhl=2 %rs=(1 1)
        New Transformer.d3 phases=1 buses=(head.3 unequal.3) kvs=(7.2 .277) kvas=(100 100) xhl=2 %rs=(1 1)
        New AutoTrans.e buses=(head auto) conns=(s w) kvs=(12.47 4.16) kvas=(150 150) xhx=3 %rs=(1 1)
        New Line.f phases=2 bus1=head.1.2 bus2=two_phases.1.2 r1=10 x1=20 r0=30 x0=60 c1=0 c0=0 length=1
        Set VoltageBases=[115 69 12.47 4.16 0.48 0.208]
        CalcVoltageBases";
    let trial = Trial::empty();
    succeeded(import(&trial, more, &[]));
    let grid = Grid::load(&trial.path("grid")).unwrap();
    let lines = cells(&grid, "line", ["to_bus", "r_ohm", "x_ohm"]);
    for (bus, r_ohm, x_ohm) in kinds {
        let line = lines.iter().find(|line| line[0] == bus).unwrap();
        let is_near = |found: &str, ohms: f64| (found.parse::<f64>().unwrap() / ohms - 1.0).abs() < 0.005;
        assert!(is_near(line[1], r_ohm) && is_near(line[2], x_ohm), "{line:?}");
    }
}

/// A feeder of two shops, whose substation's transformer has these elements between it and the source.
fn import_substation(trial: &Trial, upstream: &str) -> Output {
    let model = format!(
        "New Circuit.small basekv=115 bus1=source r1=0 x1=0.001 r0=0 x0=0.001
        {upstream}
        New Transformer.station buses=(high low) conns=(delta wye) kvs=(115 12.47) kvas=(20000 20000) xhl=10
        New Line.one bus1=low bus2=near r1=0.5 x1=1 length=1
        New Line.two bus1=near bus2=far r1=0.5 x1=1 length=1
        New Transformer.a buses=(near shop) kvs=(12.47 0.48) kvas=(150 150) xhl=3
        New Transformer.b buses=(far barn) kvs=(12.47 0.48) kvas=(150 150) xhl=3
        New Load.shop bus1=shop kv=0.48 kw=50
        New Load.barn bus1=barn kv=0.48 kw=50
        Set VoltageBases=[115 12.47 0.48]
        CalcVoltageBases"
    );
    // In Windows-1252, for as long as every letter is below 256.
    fs::write(trial.path("Master.dss"), Vec::from_iter(model.chars().map(|letter| letter as u8))).unwrap();
    let options = ["--out", "grid", "--replace", "--solar", "2", "--solar-on-primary"];
    trial.command(&["import", "opendss", "Master.dss"]).args(options).output().unwrap()
}

#[test]
fn the_feeder_begins_after_its_substation_whatever_comes_before_that() {
    let trial = Trial::empty();
    for upstream in [
        "New Reactor.system bus1=source bus2=high r=0 x=12",
        "New Line.in bus1=source bus2=high switch=yes\nNew Line.spare bus1=high bus2=nowhere switch=yes",
        "New Line.in bus1=source bus2=high r1=1 x1=9 length=1",
    ] {
        succeeded(import_substation(&trial, upstream));
        let grid = Grid::load(&trial.path("grid")).unwrap();
        let mut buses = cells(&grid, "inverter", ["bus"]);
        buses.sort_unstable();
        assert_eq!(
            (cells(&grid, "feeder", ["base_kv"]), buses),
            (vec![["12.47"]], vec![["far"], ["near"]]),
            "{upstream}"
        );
    }
}

#[test]
fn no_rooftop_is_put_on_a_transmission_bus() {
    let trial = Trial::empty();
    let own_supply = |at| format!("New Load.own{at} bus1=own kv=0.48 kw=5\n");
    let upstream =
        "New Line.in bus1=source bus2=high\nNew Transformer.own buses=(high own) kvs=(115 0.48) kvas=(150 150)\n";
    let output = import_substation(&trial, &(upstream.to_owned() + &(0..20).map(own_supply).collect::<String>()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("the feeder begins there, at 115 kV"));
    succeeded(output);
    let grid = Grid::load(&trial.path("grid")).unwrap();
    assert!(cells(&grid, "inverter", ["bus"]).iter().all(|[bus]| ["own", "near", "far"].contains(bus)));
}

#[test]
fn a_model_that_the_grid_would_not_match_is_refused() {
    let trial = Trial::empty();
    // This shunt takes a fifth off the voltage, and a grid has no place for one.
    let shunted = "New Reactor.system bus1=source bus2=high r=0 x=300\nNew Reactor.shunt bus1=high r=0 x=1500";
    let refusal = complaint(import_substation(&trial, shunted));
    assert!(refusal.contains("OpenDSS finds"), "{refusal}");
    let refusal =
        complaint(import_substation(&trial, "New Line.in bus1=source bus2=high\nNew Line.x bus1=high bus2=estação"));
    assert!(refusal.contains("not UTF-8") && !refusal.contains("Traceback"), "{refusal}");
}

#[test]
fn a_seed_places_the_solar() {
    let trial = Trial::empty();
    let placed = |seed| {
        succeeded(import(&trial, "", &["--solar", "4", "--controllers", "7", "--seed", seed]));
        fs::read_to_string(trial.path("grid/inverter.csv")).unwrap()
    };
    assert_eq!(placed("1"), placed("1"));
    assert_ne!(placed("1"), placed("2"));
    let grid = Grid::load(&trial.path("grid")).unwrap();
    assert_eq!(["inverter", "controller"].map(|name| grid.sheets[name].row_count()), [5, 7]);
}

#[test]
fn solar_on_the_primary_is_behind_no_transformer() {
    let trial = Trial::empty();
    let is_behind_one = |options: &[&str]| {
        succeeded(import(&trial, "", options));
        let grid = Grid::load(&trial.path("grid")).unwrap();
        let inverters = cells(&grid, "inverter", ["id", "bus"]);
        inverters.iter().any(|[id, bus]| id.starts_with("pv") && ["farm", "packhouse"].contains(bus))
    };
    assert!(is_behind_one(&["--solar", "14"]) && !is_behind_one(&["--solar", "14", "--solar-on-primary"]));
}

#[test]
fn loops_islands_and_bad_models_are_reported() {
    let trial = Trial::empty();
    let output = import(&trial, "Close Line.tie 1\nOpen Line.s1 1", &[]);
    let warnings = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(succeeded(output).contains("9 buses"));
    assert!(warnings.contains("to break loops: line.t3") && warnings.contains("left out: lane"), "{warnings}");
    assert!(complaint(import(&trial, "New Lien.x", &[])).contains("error: OpenDSS cannot read"));
}

#[test]
fn behind_small_transformers_only_the_weighted_program_sheds_enough() {
    let roof = |number| {
        format!(
            "New Transformer.r{number} buses=[orchard r{number}] kvs=[12.47 0.48] kvas=[25 25] xhl=2 %rs=[0.6 0.6]
            New PVSystem.r{number} bus1=r{number} kv=0.48 kva=10 pmpp=10 irradiance=0\n"
        )
    };
    let trial = Trial::empty();
    succeeded(import(&trial, &((0..80).map(roof).collect::<String>() + "CalcVoltageBases"), &[]));
    let peak_after_sunrise = |program: &str| {
        let program = repository("examples/programs").join(program);
        let text = format!("grid = 'grid'\nprogram = {program:?}\nseconds = 3\nsun = 0.5\n");
        let events = "event = [{ at = 0, do = 'sun', to = 1.0 }, { at = 0, do = 'source', to = 1.045 }]";
        fs::write(trial.path("scenario.toml"), text + events).unwrap();
        let _ = fs::remove_dir_all(trial.path("record"));
        peak_pu(&trial.conclude(&["sim", "scenario.toml"]), 3.0)
    };
    let [plain, weighted] = ["curtail.rules", "curtail-weighted.rules"].map(peak_after_sunrise);
    assert!(plain > 1.05 && weighted <= 1.05, "{plain} and {weighted}");
}

#[test]
fn what_the_plant_cannot_do_is_refused() {
    let trial = scenario("seconds = 1");
    let refusal = |command| complaint(trial.command(&[command, "scenario.toml"]).output().unwrap());
    assert!(refusal("sim").contains("use `poletop run`"));
    fs::write(trial.path("Master.dss"), "New Circuit.other").unwrap();
    assert!(refusal("run").contains("has no bus `church`"));
}

#[test]
fn the_cluster_holds_an_opendss_feeder_under_its_limit_through_faults() {
    let trial = scenario(
        r#"seconds = 20
        sun = 0.3
        event = [
            { at = 1, do = "sun", to = 1.0 },
            { at = 3, do = "kill", controllers = ["p1"], for = 2 },
            { at = 4, do = "cut", controllers = ["p2"], devices = true, for = 3 },
            { at = 13, do = "freeze" },
        ]"#,
    );
    let record = trial.run();
    assert!(trial.figure("/over_limit_bus_s") > 0.0);
    assert!((1.04..=1.05).contains(&peak_pu(&record, 13.0)), "{}", peak_pu(&record, 13.0));
    assert!(held(&record, record.run.end).values().all(|write| write.source == Source::Rule));
    assert_eq!(trial.figure("/checked/convergence"), 15.0);
    assert!(trial.figure("/checked/phantom") > 0.0 && !record.plant.episodes.is_empty());
}

#[test]
fn an_inverter_that_a_new_model_retires_is_counted_and_not_awaited() {
    let program = repository("examples/programs/curtail.rules");
    let trial = scenario(&format!(
        r#"seconds = 12
        sun = 0.3
        event = [
            {{ at = 0.5, do = "deploy", program = {program:?}, grid = "later" }},
            {{ at = 8, do = "oscillate", buses = ["church"], centre_pu = 1.06, amplitude_pu = 0, period = 1 }},
        ]"#
    ));
    fs::create_dir(trial.path("later")).unwrap();
    for file in fs::read_dir(trial.path("grid")).unwrap().map(Result::unwrap) {
        let text = fs::read_to_string(file.path()).unwrap();
        let kept: String = text.split_inclusive('\n').filter(|row| !row.starts_with("packhouse_roof,")).collect();
        fs::write(trial.path("later").join(file.file_name()), kept).unwrap();
    }
    let [episode] = &trial.run().plant.episodes[..] else { panic!("there must be one episode") };
    assert_eq!((episode.end.is_some(), episode.inverters, episode.not_in_model), (true, 14, 1));
}

#[test]
fn inverters_measure_their_own_voltage_and_put_vars_first() {
    let trial = scenario("seconds = 2\nsun = 1.0\ndevices = { kva_per_kw = 1.0, response_s = 0.1, delay_s = 0.5 }");
    let program = "table bus(id; controller) at controller. table inverter(id; bus, rated_kw: number) at bus.
        input voltage(inverter; pu: number) at inverter. input power(inverter; available_kw: number) at inverter.
        output reactive(inverter; kvar: number) at inverter. failsafe reactive(I, 0) if inverter(I, _, _).
        reactive(I, -0.6 * Kw) if power(I, Kw), voltage(I, _).";
    fs::write(trial.path("absorb.rules"), program).unwrap();
    let text = fs::read_to_string(trial.path("scenario.toml")).unwrap();
    let curtail = format!("{:?}", repository("examples/programs/curtail.rules"));
    fs::write(trial.path("scenario.toml"), text.replace(&curtail, "'absorb.rules'")).unwrap();
    let record = trial.run();
    assert!(peak_pu(&record, 2.0) < peak_pu(&record, 0.2) - 0.01);
    let course = &record.plant.totals.quality.course;
    let shares = [course[0], course[course.len() - 1]].map(|it| it.output_w as f64 / it.available_w as f64);
    assert!(shares[0] > 0.999 && (shares[1] - 0.8).abs() < 0.002, "{shares:?}");
}

#[test]
fn what_a_grid_cannot_hold_is_reported_and_a_missing_base_voltage_is_refused() {
    let trial = Trial::empty();
    assert!(
        complaint(import(
            &trial,
            "new line.yard bus1=packhouse bus2=yard\nset voltagebases=[115 12.47]\ncalcvoltagebases",
            &[]
        ))
        .contains("its own level")
    );
    let more = "set loadmult=0.5\nnew vsource.second bus1=school basekv=12.47\n\
                new transformer.tapped buses=[school yard] kvs=[12.47 12.47] taps=[1 1.05]\ncalcvoltagebases";
    let said = String::from_utf8(import(&trial, more, &[]).stderr).unwrap();
    assert!(["`loadmult` of 0.5", "left out: second", "ratio: tapped"].iter().all(|it| said.contains(it)), "{said}");
    // The model has 300 kW of its own.
    let more = "set %growth=2 year=3\nnew isource.i bus1=school amps=1\n\
                new pvsystem.capped bus1=school kv=12.47 kva=50 pmpp=50 %pmpp=60\ncalcvoltagebases";
    let output = import(&trial, more, &[]);
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(["`year` of 3", "current sources (1)", "of 330 kW"].iter().all(|it| said.contains(it)), "{said}");
}
