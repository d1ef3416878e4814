//! Keepers whose memory is full.

use poletop_keeper::{Answer, Change};

use crate::bench::Cluster;
use crate::operator::{CURTAIL, delete, deploy, grid_with, put};

fn change(json: &str) -> Change {
    serde_json::from_str(json).unwrap()
}

#[test]
fn overrides_share_the_memory_with_facts_and_a_lift_a_delete_and_the_stop_always_have_room() {
    let mut cluster = Cluster::of(3);
    cluster.save(deploy("notes.rules", &format!("{CURTAIL} fact note(id: number; n: number) everywhere.")));
    let keepers = cluster.boards.iter_mut().filter_map(|board| board.keeper.as_mut());
    keepers.for_each(|keeper| keeper.limit_memory(poletop_plan::Memory::new(500_000, || 0)));
    let tag = |n: usize| {
        let terms = r#""output": "limit", "at_most": "0", "on": ["feeder/f1"], "reason": "a crew""#;
        change(&format!(r#"{{"do": "override", "name": "wo-{n}", {terms}}}"#))
    };
    let saved = (0..100).take_while(|&n| matches!(cluster.try_change(tag(n)), Some(Answer::Saved { .. }))).count();
    cluster.assert_refuses(tag(saved), "the keepers have no memory for this change");

    let row = |n: usize| put(&format!("note id={n} n=1"));
    let rows = (0..100).take_while(|&n| matches!(cluster.try_change(row(n)), Some(Answer::Saved { .. }))).count();
    assert!(saved > 0 && (1..30).contains(&rows), "{saved} overrides and {rows} rows");

    cluster.save(Change::Stop { reason: "an order".into() });
    cluster.save(delete("note id=0"));
    for name in ["stop", "wo-0"] {
        cluster.save(change(&format!(r#"{{"do": "lift", "name": "{name}"}}"#)));
    }
    cluster.save(row(rows));
}

#[test]
fn a_change_of_grid_is_charged_for_the_devices_that_overrides_gain_by_it() {
    let mut cluster = Cluster::of(3);
    for n in 0..30 {
        let terms = r#""output": "limit", "at_most": "0", "on": ["feeder/f3"], "reason": "a crew""#;
        cluster.save(change(&format!(r#"{{"do": "override", "name": "wo-{n}", {terms}}}"#)));
    }
    let keepers = cluster.boards.iter_mut().filter_map(|board| board.keeper.as_mut());
    keepers.for_each(|keeper| keeper.limit_memory(poletop_plan::Memory::new(1_000_000, || 0)));
    let with_more_at =
        |bus| grid_with("inverter", |text| (0..300).fold(text.to_owned(), |text, n| format!("{text}n{n},{bus},5\n")));
    cluster.assert_refuses(with_more_at("f3b1"), "lift some of the overrides");
    cluster.save(with_more_at("f4b1"));
}

#[test]
fn a_limited_key_that_fills_its_share_leaves_room_for_everyone_else() {
    let mut cluster = Cluster::of(3);
    let facts = "fact offer(id: text) everywhere. fact note(id: number; n: text) everywhere.";
    cluster.save(deploy("notes.rules", &format!("{CURTAIL} {facts}")));
    let keepers = cluster.boards.iter_mut().filter_map(|board| board.keeper.as_mut());
    keepers.for_each(|keeper| keeper.limit_memory(poletop_plan::Memory::new(2_000_000, || 0)));
    let mut offer = |n: usize| cluster.try_within("fact:offer", put(&format!("offer id=x{n:04000}")));
    let refusal = (0..1_000).map(&mut offer).find(|answer| !matches!(answer, Answer::Saved { .. }));
    assert!(matches!(&refusal, Some(Answer::Refused { reason }) if reason.contains("limited")), "{refusal:?}");
    for n in 0..20 {
        cluster.save(put(&format!("note id={n} n={:04000}", 0)));
    }
}

#[test]
fn deletes_are_forgotten_unless_a_grid_model_has_their_rows() {
    let mut cluster = Cluster::of(3);
    cluster.save(grid_with("note", |_| "id\n7\n8\n".to_owned()));
    cluster.save(deploy("notes.rules", &format!("{CURTAIL} fact note(id: number) everywhere.")));
    cluster.save(delete("note id=7.0"));
    let keepers = cluster.boards.iter_mut().filter_map(|board| board.keeper.as_mut());
    keepers.for_each(|keeper| keeper.limit_memory(poletop_plan::Memory::new(4_000_000, || 0)));
    for ticket in 100..2_600 {
        cluster.save(delete(&format!("note id={ticket}")));
    }
    cluster.save(put("note id=9"));
    assert_eq!([7, 8, 9].map(|id| cluster.has(&format!("note id={id}"))), [false, true, true]);
}
