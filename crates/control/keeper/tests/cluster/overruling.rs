//! No override moves a device that a fact or a schedule holds, and no change takes one from an override, unless that is named first.

use poletop_keeper::{Answer, Change};

use crate::bench::{Cluster, STANDARD};
use crate::operator::{delete, deploy, deploy_instead, grid, program, put, put_for};
use crate::schedules::hours;

const TABLES: &str = "table feeder(id; controller) at controller. table bus(id; feeder, controller) at controller.
    table inverter(id; bus) at bus. input power(inverter; kw: number) at inverter. fact tag(inverter) at inverter.";
const LIMIT: &str = "output limit(inverter; kw: number) at inverter take min. failsafe limit(I, 0) if inverter(I, _).";
const TAGGED: &str = "limit(I, 9) if power(I, _). limit(I, 0) if tag(I).";

fn running(rules: &str) -> Cluster {
    let mut cluster = Cluster::boot(3, STANDARD, 1);
    cluster.save(Change::deploy(Some(program("first.rules", &format!("{TABLES} {rules}"))), Some(&grid())));
    cluster
}

fn peak(output: &str, bound: &str, value: i32, on: &str) -> Change {
    let terms = format!(r#""name": "peak", "output": "{output}", "{bound}": "{value}", "on": ["{on}"]"#);
    serde_json::from_str(&format!(r#"{{"do": "override", "reason": "a peak", {terms}}}"#)).unwrap()
}

fn at_least_4() -> Change {
    peak("limit", "at_least", 4, "feeder/f1")
}

fn bus_of(inverter: &str) -> String {
    grid().find("inverter", "id", inverter).map(|(sheet, row)| sheet.named_row(row)["bus"].clone()).unwrap()
}

impl Cluster {
    #[track_caller]
    fn assert_warns(&mut self, change: Change, words: &str) {
        let answer = self.try_change(change);
        assert!(matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains(words)), "{answer:?}");
    }
}

#[test]
fn a_tag_is_found_however_it_holds_its_device() {
    for rules in [
        "limit(I, 9) if power(I, _), not tag(I).",
        "limit(I, 9) if power(I, _), not tag(I). limit(I, 2) if power(I, P), P > 50.",
        "free(I, P) if power(I, P), not tag(I). limit(I, P + 9) if free(I, P).",
        "out(I) if tag(I). out(I) if power(I, P), P > 50. limit(I, 9) if inverter(I, _), not out(I).",
        "cap(I, min 0) if tag(I). cap(I, min P) if power(I, P). limit(I, Kw * 0.9) if cap(I, Kw).",
    ] {
        let mut cluster = running(&format!("{LIMIT} {rules}"));
        cluster.save(put("tag inverter=f1i1"));
        cluster.assert_refuses(at_least_4(), "it would raise f1i1, which the fact `tag` holds at 0\n");
        cluster.save(delete("tag inverter=f1i1"));
        cluster.save(at_least_4());
        cluster.assert_warns(put("tag inverter=f1i0"), "the override peak would raise f1i0");
    }
}

#[test]
fn a_fact_that_exempts_a_device_from_a_cut_does_not_hold_it() {
    let mut cluster =
        running(&format!("{LIMIT} limit(I, 9) if power(I, _). limit(I, 1) if power(I, P), P > 5, not tag(I)."));
    cluster.save(put("tag inverter=f1i1"));
    cluster.save(at_least_4());
}

#[test]
fn a_tag_on_a_bus_is_warned_of_an_override_on_its_inverter() {
    let mut cluster =
        running(&format!("{LIMIT} {TAGGED} fact work(bus) at bus. limit(I, 0) if work(B), inverter(I, B)."));
    cluster.save(peak("limit", "at_least", 4, "inverter/f1i1"));
    cluster.assert_warns(put(&format!("work bus={}", bus_of("f1i1"))), "would raise f1i1, which the fact `work`");
}

#[test]
fn the_question_names_every_fact_and_every_schedule() {
    let mut cluster = running(&format!(
        "{LIMIT} {TAGGED} fact enrolled(inverter) at inverter. limit(I, 2) if enrolled(I).
        schedule envelope(inverter; kw: 0..100) at inverter optional. limit(I, Kw) if envelope(I, Kw)."
    ));
    for change in
        [put("enrolled inverter=f1i0"), put("tag inverter=f1i1"), hours("f1i2", 1..3, 1.0), hours("f1i2", 0..1, 7.0)]
    {
        cluster.save(change);
    }
    for words in [
        "f1i0, which the fact `enrolled`",
        "f1i1, which the fact `tag`",
        "f1i2, which the schedule `envelope` holds at 1",
    ] {
        cluster.assert_refuses(at_least_4(), words);
    }
    cluster.save(peak("limit", "at_least", 4, "feeder/f2"));
    cluster.assert_warns(hours("f2i1", 0..1, 3.0), "would raise f2i1, which the schedule `envelope` holds at 3");
}

#[test]
fn an_at_most_does_not_start_a_tagged_battery_unasked() {
    for take in ["take max", "take min"] {
        let rules = format!("{LIMIT} {TAGGED}").replace("limit", "discharge").replace("take min", take);
        let mut cluster = running(&rules);
        cluster.save(put("tag inverter=f1i1"));
        cluster.assert_refuses(peak("discharge", "at_most", -5, "feeder/f1"), "it would lower f1i1");
        cluster.save(peak("discharge", "at_most", 2, "feeder/f1"));
    }
}

const SWITCHING: &str = "fact fed_from(bus; feeder) at bus. view on(bus, feeder) topology.
    on(B, F) if fed_from(B, F). on(B, F) if bus(B, F, _), not fed_from(B, _).";

#[test]
fn no_switching_brings_a_tagged_device_under_an_at_least() {
    let [to_f1, to_f2] = [("f2i1", 1), ("f1i1", 2)].map(|(it, to)| format!("fed_from bus={} feeder=f{to}", bus_of(it)));
    let mut cluster = running(&format!("{LIMIT} {TAGGED} {SWITCHING}"));
    for change in [put("tag inverter=f1i1"), put("tag inverter=f2i1"), put(&to_f2), at_least_4()] {
        cluster.save(change);
    }
    cluster.assert_refuses(put(&to_f1), "the override peak would raise f2i1");
    cluster.assert_refuses(delete(&format!("fed_from bus={}", bus_of("f1i1"))), "the override peak would raise f1i1");

    // Its end cannot be refused, so the override is asked about at once.
    let mut cluster = running(&format!("{LIMIT} {TAGGED} {SWITCHING}"));
    cluster.save(put("tag inverter=f1i1"));
    cluster.save(put_for(&to_f2, Some(600)));
    cluster.assert_refuses(at_least_4(), "it would raise f1i1");
}

#[test]
fn a_deploy_takes_a_device_from_an_override_only_with_leave() {
    let mut cluster = running(&format!("{LIMIT} {TAGGED}"));
    cluster.save(peak("limit", "at_most", 0, "inverter/f1i1"));
    let held = deploy("next.rules", &format!("{TABLES} output limit(inverter; kw: number) at inverter hold."));
    cluster.assert_refuses(held.clone(), "override peak would no longer bound `limit` at f1i1");
    cluster.assert_warns(held.shelving(vec!["peak".into()]), "override peak would no longer bound");
}

#[test]
fn an_output_that_was_left_unwritten_can_be_overridden() {
    let mut cluster = running(&format!("{LIMIT} {TAGGED}"));
    cluster.save(deploy_instead("next.rules", &format!("{TABLES} {LIMIT} {TAGGED}").replace("limit", "reactive")));
    cluster.save(peak("limit", "at_most", 0, "feeder/f1"));
}
