//! Loading CSV files, binding them to a program, and changing facts.

use std::fs;
use std::path::Path;

use poletop_language::{Diagnostics, Grid, Model, NamedRow, Program, Readings, Value, check, load};

const RULES: &str = r#"
table bus(id; controller) at controller.
table inverter(id; bus, rated_kw: number) at bus.
fact ceiling(bus; pu: number) at bus.
fact cap(; kw: number) everywhere.
fact step(at_s: number; note: text) everywhere.
fact halt() everywhere.
input power(inverter; kw: number, limit_kw: number) at inverter.
special(B) if ceiling(B, _), B = "north".
"#;

const FILES: [(&str, &str); 4] = [
    ("controller", "id\nc1\nc2\n"),
    ("bus", "id,controller\nnorth,c1\nsouth,c2\n"),
    ("inverter", "id,bus,rated_kw\ni1,north,5\ni2,south,7.6\n"),
    ("ceiling", "who,pu,bus\n\"Ada, \"\"night\"\"\",1.04,north\n"),
];

fn program() -> Program {
    check("test.rules", RULES).unwrap()
}

/// The usual grid, with one file added or replaced.
fn grid_with(name: &str, text: &str) -> Result<Grid, Diagnostics> {
    Grid::parse(FILES.into_iter().chain([(name, text)]).map(|(name, text)| (name.to_owned(), text.to_owned())))
}

fn grid() -> Grid {
    grid_with("unread", "a\n").unwrap()
}

fn row(cells: &[(&str, &str)]) -> NamedRow {
    cells.iter().map(|(name, cell)| (name.to_string(), cell.to_string())).collect()
}

fn rows(grid: &Grid, relation: &str) -> Vec<String> {
    let program = program();
    let model = Model::bind(&program, grid).unwrap_or_else(|errors| panic!("{errors}"));
    let show = |value: &Value| match value {
        Value::Number(number) => number.to_string(),
        Value::Text(text) => text.to_string(),
    };
    let rows = &model.rows[program.relation_named(relation).unwrap()];
    rows.iter().map(|row| row.iter().map(show).collect::<Vec<_>>().join("|")).collect()
}

#[test]
fn files_from_a_spreadsheet_load() {
    let text = "\u{feff}\"rated_kw\",note,id,bus,,\r\n 1.5e1 ,\"two\r\nlines\",\"i \"\"1\"\", a\",north,,\r\n\r\n0.1234569,,i2,south,,";
    assert_eq!(
        rows(&grid_with("inverter", text).unwrap(), "inverter"),
        ["i \"1\", a|north|15.000000", "i2|south|0.123456"]
    );
}

#[test]
fn a_file_gives_the_same_rows_however_it_was_saved() {
    for text in [
        "id,bus,rated_kw\ni1,north,5\n,,\n , ,\n  \n",
        ",,\nID, Bus ,Rated kW\r\ni1,north,5",
        "Id,BUS,RatedKW\ni1,north,5\n",
        "id;bus;\"Rated-kW\";\"a, b\"\ni1;north;5;1,5\n;;;\n",
        "id\tbus\trated_kw\ni1\tnorth\t5\n",
        "\u{feff}sep=|\r\nid|bus|rated_kw\r\ni1|north|5\r\n",
        "id,Bus,bus,rated_kw\ni1,south,north,5\n",
    ] {
        assert_eq!(rows(&grid_with("inverter", text).unwrap(), "inverter"), ["i1|north|5.000000"], "{text:?}");
    }
}

#[test]
fn a_fact_is_changed_in_a_file_whose_header_is_spelt_otherwise() {
    let grid = grid_with("ceiling", "Who;PU;Bus\nAda;1.04;north\n").unwrap();
    let grid = grid.put(&program(), "ceiling", &row(&[("bus", "north"), ("pu", "1.02"), ("Who", "Bo")])).unwrap();
    assert_eq!(grid.sheets["ceiling"].text(), "Who,pu,bus\nBo,1.02,north\n");
    let switch = grid_with("halt", "who,why\n").unwrap().put(&program(), "halt", &row(&[])).unwrap();
    assert_eq!(rows(&grid_with("halt", switch.sheets["halt"].text()).unwrap(), "halt"), [""]);
}

#[test]
fn a_files_name_may_have_capitals_and_spaces() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["Cap.csv", "BUS.CSV", "Export limit .csv", "exportLimit.csv", "~$cap.csv", "._cap.csv", "cap.txt"] {
        fs::write(folder.path().join(name), "kw\n1\n").unwrap();
    }
    let names = Vec::from_iter(Grid::load(folder.path()).unwrap().sheets.into_keys());
    assert_eq!(names, ["bus", "cap", "exportLimit", "export_limit"]);
    fs::write(folder.path().join("cap.csv"), "kw\n2\n").unwrap();
    assert!(Grid::load(folder.path()).unwrap_err().0[0].title.ends_with("cap.csv are both for `cap`"));
}

#[test]
fn a_near_miss_of_an_optional_column_is_named() {
    let grid =
        grid_with("inverter", "id,bus,rated_kw,Sun Spec,Gatway,Nominal_V (volts),owner\ni1,north,5,,,,\n").unwrap();
    let titles = Vec::from_iter(Model::warnings_of(&program(), &grid).0.into_iter().map(|it| it.title));
    assert_eq!(titles, ["the column `Gatway` is not read", "the column `Nominal_V (volts)` is not read"]);
    assert_eq!(grid.sheets["inverter"].column("sunspec"), Some(3));
}

#[test]
fn rows_that_would_be_lost_or_misread_are_named() {
    let refusal =
        |name, text| Model::bind(&program(), &grid_with(name, text).unwrap()).err().map(|it| it.0[0].title.clone());
    assert_eq!(refusal("ceiling", "north,high\n").unwrap(), "`ceiling` needs a column called `bus`");
    assert_eq!(refusal("cap", "1500\n").unwrap(), "`cap` needs a column called `kw`");
    assert!(refusal("ceiling", "bus;pu\nnorth;1.500\n").unwrap().ends_with("may group thousands"));
    assert_eq!(refusal("ceiling", "bus;pu\nnorth;1.045\nsouth;1.04\n"), None);

    let folder = tempfile::tempdir().unwrap();
    grid_with("ceiling", "bus,pu,PU\n").unwrap().save(folder.path()).unwrap();
    for name in ["Copy of cap (1).csv.csv", "halt.xlsx", "bus.xlsx", "step.csv.txt", "notes.md"] {
        fs::write(folder.path().join(name), "kw\n1\n").unwrap();
    }
    let grid = Grid::load(folder.path()).unwrap();
    let warnings = [Model::warnings_of(&program(), &grid).0, grid.warnings_of_other_files(folder.path()).0].concat();
    let ends = ["`cap` starts empty", "by its exact name", "halt.xlsx is not read", "step.csv.txt is not read"];
    assert!(warnings.len() == 4 && warnings.iter().zip(ends).all(|(it, end)| it.title.ends_with(end)), "{warnings:?}");
}

#[test]
fn bad_files_are_refused_with_their_place() {
    let refusals = [
        ("inverter", ""),
        ("inverter", "id,bus,bus,rated_kw\n"),
        ("inverter", "id,bus,rated_kw\ni1,north,7,6\ni2,north\n"),
        ("inverter", "id,bus,rated_kw\ni1,\"north,5\ni2,south,5\n"),
        ("inverter", "id,bus,rated_kw\ni1,\"nor\"th,5\n"),
        ("inverter", "id,Buss, rated_w\n"),
        ("inverter", "id;bus;rated_kw\ni1;north;7,6\n"),
        (
            "inverter",
            "\u{feff}id,bus,rated_kw\r\n\"i\n1\",nroth,5 kW\r\ni2,west,1e12\r\ni3,,\r\n,north,1\r\ni2,north,1\r\n",
        ),
        ("ceiling", "bus,pu\nnorth,1\nnorth,2\n"),
        ("step", "at_s,note\n1,a\n1.0,b\n"),
        ("cap", "kw\n1\n2\n"),
        ("../cap", "kw\n"),
    ];
    let shown = refusals.map(|(name, text)| {
        let errors = grid_with(name, text).and_then(|grid| Model::bind(&program(), &grid)).expect_err(text);
        format!("### {name}: {text:?}\n{errors}")
    });
    insta::assert_snapshot!(shown.join("\n"));
}

#[test]
fn a_table_needs_its_file_but_a_fact_does_not() {
    let mut grid = grid_with("bus", "id,controller\nnorht,c1\n").unwrap();
    let [inverter, ceiling] = ["inverter", "ceiling"].map(|name| grid.sheets.remove(name).unwrap());
    grid.sheets.extend([("inverters".to_owned(), inverter), ("ceilings".to_owned(), ceiling)]);
    let errors = Model::bind(&program(), &grid).unwrap_err();
    grid.sheets.extend(Grid::parse([("inverter".into(), "id,bus,rated_kw".into())]).unwrap().sheets);
    Model::bind(&program(), &grid).unwrap();
    let warnings = Model::warnings_of(&program(), &grid);
    insta::assert_snapshot!(format!("{errors}\n{warnings}"));
}

#[test]
fn devices_are_followed_to_their_controller() {
    let program = program();
    let model = Model::bind(&program, &grid()).unwrap();
    let power = program.relation_named("power").unwrap();
    let home = |device: &str| model.controller_of_device(&program, power, device).map(|id| id.to_string());
    assert_eq!(model.devices(&program, power).filter_map(|device| home(device)).collect::<Vec<_>>(), ["c1", "c2"]);
    assert_eq!(home("north"), None);
}

#[test]
fn readings_are_in_the_programs_order_and_name_real_devices_once() {
    let program = program();
    let model = Model::bind(&program, &grid()).unwrap();
    let bind = |text| Readings::bind(&program, &model, &grid_with("power", text).unwrap());
    let readings = bind("limit_kw,inverter,kw\n5,i2,3\n").unwrap();
    assert_eq!(format!("{:?}", readings.inputs), r#"{"power": {"i2": [3.000000, 5.000000]}}"#);
    let errors = bind("inverter,kw,limit_kw\ni9,1,1\ni1,1,1\ni1,2,2\n").unwrap_err();
    let titles: Vec<_> = errors.0.iter().map(|error| &error.title).collect();
    assert_eq!(titles, ["there is no inverter called `i9`", "two rows of `power` have the key `i1`"]);
}

#[test]
fn put_and_delete_keep_other_columns() {
    let program = program();
    let grid = grid().put(&program, "ceiling", &row(&[("bus", "south"), ("pu", "1.03")])).unwrap();
    let grid = grid.put(&program, "ceiling", &row(&[("bus", "north"), ("pu", "1.02")])).unwrap();
    assert_eq!(grid.sheets["ceiling"].text(), "who,pu,bus\n\"Ada, \"\"night\"\"\",1.02,north\n,1.03,south\n");
    let delete = |grid: &Grid| grid.delete(&program, "ceiling", &row(&[("bus", "north")])).unwrap();
    assert_eq!(delete(&delete(&grid)).sheets["ceiling"].text(), "who,pu,bus\n,1.03,south\n");
}

#[test]
fn a_fact_with_no_file_can_be_put_replaced_and_deleted() {
    let program = program();
    for (fact, first, second, left) in [
        ("cap", row(&[("kw", "1")]), row(&[("kw", "2")]), "2.000000"),
        ("step", row(&[("at_s", "1"), ("note", "a")]), row(&[("at_s", "1.00"), ("note", "\n")]), "1.000000|\n"),
        ("halt", row(&[]), row(&[]), ""),
    ] {
        let grid = grid().put(&program, fact, &first).unwrap().put(&program, fact, &second).unwrap();
        assert_eq!(rows(&grid, fact), [left]);
        assert!(rows(&grid.delete(&program, fact, &first).unwrap(), fact).is_empty());
    }
}

#[test]
fn an_emptied_fact_can_take_other_columns() {
    let grid = grid_with("cap", "megawatts\n").unwrap();
    assert!(rows(&grid, "cap").is_empty());
    assert_eq!(rows(&grid.put(&program(), "cap", &row(&[("kw", "1")])).unwrap(), "cap"), ["1.000000"]);
}

#[test]
fn bad_changes_are_refused() {
    let (program, grid) = (program(), grid());
    let refusals = [
        grid.put(&program, "celing", &row(&[])),
        grid.put(&program, "bus", &row(&[])),
        grid.put(&program, "ceiling", &row(&[("buss", "north"), ("pu", "high")])),
        grid.delete(&program, "ceiling", &row(&[("bus", "sooth")])),
    ];
    insta::assert_snapshot!(refusals.map(|refusal| refusal.unwrap_err().to_string()).join("\n"));
}

#[test]
fn a_saved_grid_loads_again_and_other_encodings_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    grid().save(folder.path()).unwrap();
    fs::write(folder.path().join("._bus.csv"), b"\xff").unwrap();
    assert_eq!(rows(&Grid::load(folder.path()).unwrap(), "ceiling"), ["north|1.040000"]);
    fs::write(folder.path().join("bus.csv"), b"id\ncaf\xe9\n").unwrap();
    let report = Grid::load(folder.path()).unwrap_err().reports().remove(0);
    assert!(report.title.ends_with("bus.csv is not UTF-8 text"));
    assert_eq!((report.labels[0].line, report.labels[0].column), (2, 4));
}

#[test]
fn every_case_binds_without_warnings() {
    let folders = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    for case in folders(Path::new("../../../cases")).filter(|case| case.join("grid").exists()) {
        let program = load(&case.join("program.rules")).unwrap();
        let grid = Grid::load(&case.join("grid")).unwrap();
        let (model, warnings) = (Model::bind(&program, &grid).unwrap(), Model::warnings_of(&program, &grid));
        assert!(warnings.is_empty(), "{warnings}");
        for readings in folders(&case.join("readings")) {
            Readings::bind(&program, &model, &Grid::load(&readings).unwrap()).unwrap();
        }
    }
}

#[test]
fn spaces_around_a_cell_that_is_put_are_no_part_of_it() {
    let rows = |grid: Grid, fact: &str, text: &str| {
        let file = poletop_language::Sheet::parse("a.csv".into(), text.into())?;
        grid.rows_to_put(&program(), fact, &grid.trim_file(&program(), fact, file)?)
    };
    assert_eq!(rows(grid(), "step", "at_s, note\n1, off\u{a0}\n").unwrap()[0]["note"], "off");
    assert_eq!(rows(grid(), "ceiling", "pu, bus\n1, south\n").unwrap()[0]["bus"], "south");
    assert!(rows(grid(), "step", "at_s, note\n1, \"off\"\n").unwrap_err().to_string().contains("after a space"));
    let padded = grid_with("bus", "id,controller\nnorth,c1\nsouth,c2\n south,c2\n").unwrap();
    assert_eq!(rows(padded, "ceiling", "pu,bus\n1, south\n").unwrap()[0]["bus"], " south");
    assert_eq!(grid().trim_row(&program(), "step", row(&[("note", " off ")])), row(&[("note", "off")]));
}

#[test]
fn a_grid_gets_a_warning_for_spaces_around_a_text_and_for_a_column_that_qualifies_its_rows() {
    let warnings = |name, text| Model::warnings_of(&program(), &grid_with(name, text).unwrap()).to_string();
    assert!(warnings("step", "at_s,note\n1,on\n2, off\n").contains(r#"" off" has spaces around it"#));
    assert!(warnings("controller", "id,kind\nc1,pole\nc2, pole\n").contains("has spaces around it"));
    assert!(warnings("inverter", "id,bus,rated_kw,In Service\ni1,north,5,no\n").contains("does not count"));
    assert_eq!(warnings("inverter", "id,bus,rated_kw,status,unit,note\ni1,north, 5,ok,kW, roof\n"), "");
}

#[test]
fn a_file_is_not_put_if_a_column_that_is_not_read_qualifies_its_rows() {
    let error = |column: &str, cell: &str| {
        let file = poletop_language::Sheet::parse("a.csv".into(), format!("kw,{column}\n2,{cell}\n")).unwrap();
        grid().rows_to_put(&program(), "cap", &file).err().map(|it| it.to_string())
    };
    for (column, cell) in [
        ("unit", "MW"),
        ("enabled", "FALSE"),
        ("Status", "Cancelled"),
        ("valid_until", "2027-01-09"),
        ("scale", "1000"),
    ] {
        assert!(error(column, cell).unwrap().contains("is not read, and seems to say"), "{column}");
    }
    for (column, cell) in [
        ("Einheit", "MW"),
        ("status", "annulé"),
        ("aktiv", "nein"),
        ("Unit Name", "MW"),
        ("denoted_in", "W"),
        ("KW", "1"),
    ] {
        assert!(error(column, cell).unwrap().contains("may change what this row means"), "{column}");
    }
    assert_eq!([("Crew Name", "Ada"), ("Einheit", "")].map(|(column, cell)| error(column, cell)), [None, None]);
    for (column, cell) in
        [("unit", "kW"), ("enabled", "true"), ("status", "approved"), ("until", ""), ("from", "Ada"), ("note", "MW")]
    {
        assert_eq!(error(column, cell), None, "{column}");
    }
}
