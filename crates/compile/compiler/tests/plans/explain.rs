//! What `poletop explain` prints.

use poletop_compiler::explain::{LinkModel, Report, Verdict};
use poletop_language::Attachment;

use crate::{attached, case_grid, example, plan};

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

#[test]
fn on_a_flat_tree_the_delay_is_that_of_the_gateways_links_or_of_their_hosts() {
    let slowest = |attachment, links| {
        let program = example("curtail");
        let plan = plan(&program, &attached(case_grid("curtail"), attachment));
        Report::new(&program, &plan, None, links).unwrap().slowest.unwrap()
    };
    let [near, far] = [Attachment::Standard, Attachment::Harsh].map(|it| slowest(it, LinkModel::STANDARD));
    assert!(near.delay.hops == 2 && far.delay.urgent_ms > 400.0 && far.verdict == Verdict::InTime);
    assert_eq!(slowest(Attachment::Standard, LinkModel::MESH).verdict, Verdict::FailsSafe);
}
