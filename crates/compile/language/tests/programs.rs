//! Adding a test is adding a file to `programs/accepted` or `programs/refused`, and reviewing its snapshot.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use poletop_language::{Diagnostics, Expr, HeadTerm, Program, Relation, Rule, Source, Type, Value, check};

fn check_file(path: &Path) -> Result<Program, Diagnostics> {
    check(&path.file_name().unwrap().to_string_lossy(), &Source::read_program(path)?.text)
}

fn refusal(text: &str) -> String {
    check("test.rules", text).expect_err("it should be refused").0.remove(0).title
}

#[test]
fn refused() {
    insta::glob!("programs/refused/*.rules", |path| {
        insta::assert_snapshot!(check_file(path).expect_err("it should be refused"));
    });
}

#[test]
fn accepted() {
    insta::glob!("programs/accepted/*.rules", |path| {
        insta::assert_snapshot!(outline(&check_file(path).unwrap_or_else(|errors| panic!("{errors}"))));
    });
}

#[test]
fn refused_cases() {
    insta::glob!("../../../../cases/refused", "*.rules", |path| {
        let needs_a_grid = ["endless.rules", "second-fact-out-of-range.rules", "second-sweep-loop.rules"];
        if !needs_a_grid.iter().any(|name| path.ends_with(name)) {
            insta::assert_snapshot!(check_file(path).expect_err("it should be refused"));
        }
    });
}

#[test]
fn the_examples_have_no_warnings() {
    let paths = fs::read_dir("../../../examples/programs").unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "rules")) {
        let program = check_file(&path).unwrap_or_else(|errors| panic!("{errors}"));
        assert!(program.warnings.is_empty() && program.hazards.is_empty(), "{}{}", program.warnings, program.hazards);
    }
}

/// A block marked `rules` is checked with the page's first one before it. A block marked `rules refused` must give
/// exactly the text of the block after it.
#[test]
fn the_reference_tells_the_truth() {
    let page = fs::read_to_string("../../../docs/language.md").unwrap();
    let blocks: Vec<_> = page.split("```").skip(1).step_by(2).map(|block| block.split_once('\n').unwrap()).collect();
    let declarations = blocks[0].1;
    for (index, (marking, text)) in blocks.iter().enumerate().skip(1) {
        match (*marking, check("example.rules", &format!("{text}{declarations}"))) {
            ("rules", Err(errors)) => panic!("{errors}"),
            ("rules refused", result) => assert_eq!(result.unwrap_err().to_string(), blocks[index + 1].1),
            _ => {}
        }
    }
    assert!(blocks.iter().filter(|(marking, _)| *marking == "rules").count() > 5);
}

#[test]
fn reports_count_lines_and_characters_from_one() {
    let errors = check("test.rules", "near(1).\r\nfar(\"é\") if naer(1).").unwrap_err();
    let report = &errors.reports()[0];
    let place = &report.labels[0];
    assert_eq!((&*place.file, place.line, place.column, place.end_column), ("test.rules", 2, 13, 17));
    assert_eq!((&*report.severity, &*report.fixes[0].text), ("error", "near"));
}

#[test]
fn times_are_declared_in_any_unit_and_take_no_name_away() {
    let text =
        "lease 1.5 min. pace 500 ms. input fresh(controller; pace: number) fresh 1 h. lease(C) if fresh(C, _). pace.";
    let program = check("test.rules", text).unwrap();
    assert_eq!([program.timing.promised_age(), program.timing.pace()].map(|it| it.as_millis()), [90_000, 500]);
    assert_eq!(program.relations[1].fresh.map(|it| it.as_secs()), Some(3_600));
    assert_eq!(check("test.rules", "").unwrap().timing, poletop_language::Timing::USUAL);
    assert!(refusal("lease 999999999999 h.").contains("a lease is from 2 s to 1 h"));
    assert!(refusal("lease 2500 ms.").contains("whole number of seconds"));
    assert!(refusal("pace 100 ms.").contains("at least 200 ms"));
    assert!(refusal("input a(controller; x: number) fresh 1 s.").contains("shorter than the lease of 2 s"));
}

#[test]
fn sizes_are_bounded() {
    let nested = |depth| format!("a({}1{}).", "abs(".repeat(depth), ")".repeat(depth));
    assert!(check("test.rules", &nested(47)).is_ok());
    assert!(refusal(&nested(100_000)).contains("nested more than"));
    assert!(refusal(&format!("a({}1).", "-".repeat(3_990))).contains("steps deep"));
    assert!(check("test.rules", &format!("a({}1).", "1+".repeat(200))).is_ok());
    assert!(refusal(&format!("a({}1).", "1+".repeat(201))).contains("steps deep"));
    assert!(refusal(&format!("a({}1).", "1+".repeat(1_990))).contains("steps deep"));
    assert!(refusal(&format!("a({}1).", "1+".repeat(100_000))).contains("words and symbols"));
    assert!(refusal(&"a(1).".repeat(10_001)).contains("statements"));
    assert!(refusal(&" ".repeat(2 << 20)).contains("larger than"));
    assert_eq!(check("test.rules", &"? . ".repeat(100_000)).unwrap_err().0.len(), Diagnostics::MAX);
}

#[test]
fn files_that_can_be_read_as_a_program_are_not_too_large_once_they_are_joined() {
    let (folder, first) = (tempfile::tempdir().unwrap(), "use \"b.rules\".");
    fs::write(folder.path().join("a.rules"), first).unwrap();
    let joined = (0..30).find_map(|spare| {
        fs::write(folder.path().join("b.rules"), " ".repeat((1 << 20) - first.len() - spare)).unwrap();
        Source::read_program(&folder.path().join("a.rules")).ok()
    });
    assert_eq!(joined.unwrap().text.len(), poletop_language::MAX_PROGRAM_BYTES);
}

#[test]
fn a_fix_does_not_print_a_program_that_is_all_on_one_line() {
    let text = format!("{} far(1) if naer(1).", "near(1). ".repeat(5_000));
    let shown = check("test.rules", &text).unwrap_err().to_string();
    assert!(shown.contains("did you mean `near`?") && shown.len() < 1_000, "{} bytes", shown.len());
}

#[test]
fn a_long_circle_of_views_does_not_overflow_the_stack() {
    let circle: String = (0..9_000).map(|n| format!("v{}(X) if v{n}(X).\n", (n + 1) % 9_000)).collect();
    let program = check("test.rules", &format!("input a(controller; x: number). v0(X) if a(_, X). {circle}")).unwrap();
    assert_eq!(program.strata.len(), 1);
    assert!(program.relations[2..].iter().all(|view| view.live && view.columns[0].measured));
}

/// All that the checks worked out, in a form that can be reviewed. `~` marks what is measured.
fn outline(program: &Program) -> String {
    let mut text = String::new();
    for stratum in &program.strata {
        for relation in stratum.relations.iter().map(|relation| &program.relations[*relation]) {
            let recursive = if stratum.recursive { ", recursive" } else { "" };
            writeln!(text, "{}{recursive}", signature(program, relation)).unwrap();
        }
        stratum.rules.iter().for_each(|rule| writeln!(text, "    {}", workings(&program.rules[*rule])).unwrap());
    }
    for named in &program.named_ids {
        writeln!(text, "{:?} names a row of {}", named.id, program.relations[named.table].name).unwrap();
    }
    format!("{text}\n{}", program.warnings)
}

fn signature(program: &Program, relation: &Relation) -> String {
    let columns = relation.columns.iter().map(|column| {
        let ty = match column.ty {
            Type::Number => "number",
            Type::Text => "text",
            Type::Id(table) => &program.relations[table].name,
        };
        format!("{}{ty}", if column.measured { "~" } else { "" })
    });
    let liveness = if relation.live { "live" } else { "static" };
    format!("{}({}): {liveness}", relation.name, columns.collect::<Vec<_>>().join(", "))
}

fn workings(rule: &Rule) -> String {
    let head = rule.terms.iter().map(|term| match term {
        HeadTerm::Expr(expr) => show(rule, expr),
        HeadTerm::Aggregate(..) => "aggregate".to_owned(),
    });
    let mut text = format!("({})", head.collect::<Vec<_>>().join(", "));
    for assignment in &rule.assignments {
        let variable = show(rule, &Expr::Variable(assignment.variable));
        write!(text, "; let {variable} = {}", show(rule, &assignment.value)).unwrap();
    }
    for test in &rule.comparisons {
        write!(text, "; test {:?}({}, {})", test.op, show(rule, &test.left), show(rule, &test.right)).unwrap();
    }
    text
}

fn show(rule: &Rule, expr: &Expr) -> String {
    match expr {
        Expr::Variable(variable) => {
            let variable = &rule.variables[*variable];
            format!("{}{}", if variable.measured { "~" } else { "" }, variable.name)
        }
        Expr::Literal(Value::Number(number)) => number.to_f64().to_string(),
        Expr::Literal(Value::Text(text)) => format!("'{text}'"),
        Expr::Unary(op, operand) => format!("{op:?}({})", show(rule, operand)),
        Expr::Binary(op, left, right) => format!("{op:?}({}, {})", show(rule, left), show(rule, right)),
    }
}

#[test]
fn a_list_of_errors_that_was_cut_short_says_so() {
    let shown = |errors| check("test.rules", &"? . ".repeat(errors)).unwrap_err().to_string();
    assert!(shown(30).ends_with("Checking stopped after 20 errors, so there may be more.\n"));
    assert!(!shown(3).contains("may be more"));
}

#[test]
fn a_table_is_a_type_if_its_ids_are_its_own() {
    let program = |key: &str, rest: &str| {
        let text = format!("table bus(id; controller) at controller. table t({key}; controller) at controller. {rest}");
        check("test.rules", &text).map(drop).map_err(|errors| errors.to_string())
    };
    let typed = "input level(t; m: number) at t. high(T) if level(T, M), M > 1, t(T, _).";
    assert_eq!(program("id: text", typed), Ok(()));
    assert_eq!(program("id: text", "fact named(name: text) everywhere. both(T) if t(T, _), named(T)."), Ok(()));
    assert!(program("id: bus", typed).unwrap_err().contains("type this column by `bus`"));
}

#[test]
fn the_page_of_names_tells_the_truth() {
    let page = fs::read_to_string("../../../docs/names.md").unwrap();
    let program = check("names.rules", page.split("```").nth(1).unwrap().trim_start_matches("rules")).unwrap();
    assert!(program.warnings.is_empty(), "{}", program.warnings);
    assert_eq!(Vec::from_iter(program.inputs_known_as("power").map(|(_, table)| table)), ["home", "meter"]);
    assert!(program.output("limit").is_some() && program.relation_named("export").is_none());

    let inverters = |declarations: &str| {
        let tables = "table pump(id; controller) at controller. table battery(id; controller) at controller.";
        check("it.rules", &format!("{tables} {declarations}")).unwrap().inverter_tables().join(" ")
    };
    assert_eq!(inverters("output limit(pump; kw: number) at pump hold."), "pump inverter");
    assert_eq!(inverters("output limit(battery; kw: number) at battery hold."), "inverter");
    assert_eq!(inverters("input kw(pump; kw: number) at pump as power."), "pump inverter");
    assert_eq!(inverters("input power(pump; kw: number) at pump. table inverter(id; pump) at pump."), "inverter");
    assert_eq!(inverters("table inverter(id; pump) at pump as meter."), "");
}
