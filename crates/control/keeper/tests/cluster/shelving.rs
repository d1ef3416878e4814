//! The keepers refuse a change of program that takes away the effect of a saved row, unless it says that it may.

use poletop_keeper::{Answer, Change};

use crate::bench::{Cluster, STANDARD};
use crate::operator::{delete, deploy, grid, grid_with, program, promote, put, put_for};

const PLAIN: &str = "table feeder(id; controller) at controller.
    output limit(feeder; kw: number) at feeder take min. failsafe limit(F, 1) if feeder(F, _). limit(F, 9) if feeder(F, _).
    output vars(feeder; kvar: number) at feeder take min. failsafe vars(F, 0) if feeder(F, _). vars(F, 9) if feeder(F, _).";
const CAP: &str = "fact cap(feeder; kw: number) at feeder.";
const READ: &str = "limit(F, Kw) if cap(F, Kw).";

fn with(rules: &str) -> Change {
    deploy("next.rules", &format!("{PLAIN} {rules}"))
}

/// `PLAIN` is revision 1, and these rules are added to it in revision 2.
fn running(rules: &str) -> Cluster {
    let mut cluster = Cluster::boot(3, STANDARD, 1);
    cluster.save(Change::deploy(Some(program("plain.rules", PLAIN)), Some(&grid())));
    cluster.save(with(rules));
    cluster
}

#[test]
fn a_rollback_a_deploy_and_a_promotion_must_name_each_fact_that_they_shelve() {
    let mut cluster = running(&format!("{CAP} {READ}"));
    cluster.save(put_for("cap feeder=f1 kw=0", Some(3600)));
    cluster.save(Change::Shadow { program: program("plain.rules", PLAIN) });
    for change in [Change::rollback(None), with(""), promote(PLAIN)] {
        cluster.assert_refuses(change.clone(), "`cap feeder=f1 kw=0` would lose its effect");
        cluster.assert_refuses(change.shelving(vec!["lid".into()]), "no fact `cap`");
    }
    let answer = cluster.try_change(Change::rollback(None).shelving(vec!["cap".into()]));
    assert!(
        matches!(&answer, Some(Answer::Saved { warnings, .. }) if warnings.contains("no fact `cap`")),
        "{answer:?}"
    );
    // What has no effect has none to lose.
    cluster.save(with(CAP));
    cluster.save(with(""));
}

#[test]
fn a_fact_that_is_still_declared_can_lose_its_effect() {
    let mut cluster = running(&format!("{CAP} {READ}"));
    cluster.save(put("cap feeder=f1 kw=0"));
    for (rules, why) in [
        (CAP.to_owned(), "no rule that sets an output"),
        (format!("{CAP} capped(F, Kw) if cap(F, Kw)."), "no rule that sets an output"),
        (
            format!("{CAP} alarm capped(feeder) at feeder. capped(F) if cap(F, Kw), Kw < 1."),
            "no rule that sets an output",
        ),
        (format!("{CAP} vars(F, Kw) if cap(F, Kw)."), "the rules for `limit` no longer"),
        (format!("{CAP} limit(F, 5) if cap(F, _)."), "the column `kw`"),
        ("fact cap(feeder) at feeder. limit(F, 5) if cap(F).".to_owned(), "the column `kw`"),
        (format!("cap(F, 5) if feeder(F, _). {READ}"), "no fact `cap`"),
    ] {
        cluster.assert_refuses(with(&rules), why);
    }
    cluster.save(with(&format!("{CAP} capped(F, Kw) if cap(F, Kw). limit(F, Kw) if capped(F, Kw).")));
    let by_a_state =
        "state held(feeder; kw: 0..9 starts 9) at feeder. next held(F, Kw) if cap(F, Kw). limit(F, Kw) if held(F, Kw).";
    cluster.save(with(&format!("{CAP} {by_a_state}")));
    cluster.save(delete("cap feeder=f1"));
    cluster.save(with(""));
}

#[test]
fn a_narrower_key_must_not_hide_a_row_unasked() {
    let mut cluster = running(&format!("{} {READ}", CAP.replace(';', ",")));
    cluster.save(put("cap feeder=f1 kw=0"));
    cluster.save(put("cap feeder=f1 kw=5"));
    cluster.assert_refuses(
        with(&format!("{CAP} {READ}")),
        "`cap feeder=f1 kw=0` would lose its effect, since a newer row",
    );
    cluster.save(delete("cap feeder=f1 kw=5"));
    cluster.save(with(&format!("{CAP} {READ}")));
}

#[test]
fn a_delete_that_names_one_of_two_lasting_rows_with_one_key_leaves_the_other() {
    for (named, left) in [(0, "cap feeder=f1 kw=5"), (1, "cap feeder=f1 kw=0")] {
        let mut cluster = running(&format!("{} {READ}", CAP.replace(';', ",")));
        let puts = ["cap feeder=f1 kw=0", "cap feeder=f1 kw=5"].map(|row| cluster.save(put(row)));
        cluster.save(with(&format!("{CAP} {READ}")).shelving_all());
        cluster.save(crate::operator::delete_of("cap feeder=f1", Some(puts[named]), false));
        assert!(cluster.has(left), "{left}");
    }
}

#[test]
fn a_grid_model_may_change_its_own_row_but_not_drop_it_unasked() {
    let mut cluster = running(&format!("{CAP} {READ}"));
    let model = |rows: &str| grid_with("cap", |_| format!("feeder,kw\n{rows}"));
    cluster.save(model("f1,0\n"));
    cluster.assert_refuses(Change::rollback(None), "the grid model no longer gives it");
    cluster.save(model("f1,2\nf2,0\n"));
    cluster.save(put_for("cap feeder=f2 kw=3", Some(3600)));
    cluster.assert_refuses(model("f1,2\n"), "`cap feeder=f2 kw=0` would lose");
    cluster.save(put("cap feeder=f2 kw=3"));
    cluster.save(model("f1,2\n"));
}

#[test]
fn a_rule_that_no_longer_applies_to_a_saved_row_needs_consent() {
    let mut cluster = running(&format!("{CAP} {READ}"));
    cluster.save(put("cap feeder=f1 kw=0"));
    cluster.assert_refuses(with(&format!("{CAP} limit(F, Kw) if cap(F, Kw), F != \"f1\".")), "would lose its effect");
    cluster.assert_refuses(with(&format!("{CAP} limit(\"f2\", Kw) if cap(\"f2\", Kw).")), "the new condition");
    cluster.save(with(&format!("{CAP} limit(F, Kw) if cap(F, Kw), F != \"f2\".")));
    cluster.save(with(&format!("{CAP} limit(Feeder, Most / 2) if cap(Feeder, Most).")));
}

#[test]
fn a_rule_that_still_reads_a_tag_may_not_let_its_device_go() {
    let tagged = |rule: &str| format!("fact tag(feeder) at feeder. limit(F, {rule}) if tag(F).");
    let mut cluster = running(&tagged("0"));
    cluster.save(put("tag feeder=f1"));
    cluster.assert_refuses(with(&tagged("1")), "would no longer hold f1 at 0");
    cluster.save(with(&tagged("3")).shelving(vec!["tag".into()]));
    // A limit may be tuned for as long as it bites.
    cluster.save(with(&tagged("4")));
    cluster.assert_refuses(with(&tagged("9")), "--shelve tag");
    cluster.save(with(&tagged("9")).shelving(vec!["tag".into()]));
    // What holds nothing has nothing to lose.
    cluster.save(with(&tagged("12")));
    cluster.save(with(&tagged("4")));
    cluster.save(with(&format!("{} limit(F, 2) if feeder(F, _).", tagged("9"))));
}

#[test]
fn a_grid_model_may_not_take_a_device_from_under_a_tag_but_may_remove_it() {
    let rules = "table bus(id; feeder, controller) at controller. table inverter(id; bus) at bus. fact tag(bus) at bus.
        output cut(inverter; kw: number) at inverter take min. failsafe cut(I, 2) if inverter(I, _).
        cut(I, 9) if inverter(I, _). cut(I, 0) if tag(B), inverter(I, B).";
    let mut cluster = running(rules);
    let inverters = &grid().sheets["inverter"];
    let cell = |row, column| inverters.cell(row, inverters.column(column).unwrap());
    let (id, bus, elsewhere) = (cell(0, "id"), cell(0, "bus"), cell(inverters.row_count() - 1, "bus"));
    cluster.save(put(&format!("tag bus={bus}")));
    let file = |text: String| [("inverter".to_owned(), text)].into();
    let moved = Change::patch_grid(file(format!("id,bus\n{id},{elsewhere}\n")), Default::default());
    cluster.assert_refuses(moved, &format!("would no longer hold {id} at 0"));
    cluster.save(Change::patch_grid(Default::default(), file(format!("id\n{id}\n"))));
}
