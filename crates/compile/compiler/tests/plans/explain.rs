//! What `poletop explain` prints.

use poletop_compiler::explain::{LinkModel, Report, Verdict};

use crate::{case_grid, example, plan};

fn report(name: &str, site: Option<&str>, links: LinkModel) -> Report {
    let program = example(name);
    Report::new(&program, &plan(&program, &case_grid(name)), site, links).unwrap()
}

#[test]
fn each_example_as_text() {
    for name in ["backstop", "curtail", "islands", "probe", "thermal", "voltvar"] {
        insta::assert_snapshot!(name, report(name, None, LinkModel::STANDARD));
    }
}

#[test]
fn one_site_as_text_and_as_a_graph() {
    let report = report("curtail", Some("p1"), LinkModel::STANDARD);
    insta::assert_snapshot!(format!("{report}\n{}", report.to_dot()));
}

#[test]
fn slow_links_are_blamed_on_a_rule_that_sends() {
    assert_eq!(report("curtail", None, LinkModel::HARSH).slowest.unwrap().verdict, Verdict::InTime);
    assert!(report("voltvar", None, LinkModel::MESH).slowest.is_none());
    let slowest = report("curtail", None, LinkModel::MESH).slowest.unwrap();
    assert_eq!(slowest.verdict, Verdict::FailsSafe);
    assert!(slowest.blame.text.starts_with("total(") || slowest.blame.text.starts_with("limit("));
}
