//! Random series of operators' changes, with files as people save them.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use poletop_keeper::{Answer, Change, Snapshot};
use poletop_language::{Grid, Sheet};
use poletop_plan::Revision;

use crate::bench::{Cluster, STANDARD, seconds};
use crate::operator::{delete, deploy, grid, program, promote, put_for};
use crate::patching::patch;
use crate::schedules::{hours, rules};

const KINDS: u8 = 18;

/// With other orders of columns and rows, separators, line ends and cases. Each inverter gains a second rating, and the
/// headers of the two may change places.
fn as_saved(grid: &Grid, dice: &mut Rng) -> Grid {
    let mut files = Vec::new();
    for (name, sheet) in &grid.sheets {
        let mut header = Vec::from_iter(sheet.header().map(str::to_lowercase));
        let mut rows = Vec::from_iter((0..sheet.row_count()).map(|row| Vec::from_iter(sheet.row(row))));
        let ratings = sheet.column("rated_kw").map(|rated| (rated, sheet.column("export")));
        match ratings {
            Some((rated, Some(export))) if dice.bool() => header.swap(rated, export),
            Some((_, None)) => {
                header.push("export".into());
                rows.iter_mut().for_each(|row| row.push("9"));
            }
            _ => {}
        }
        let (mut order, mut separator) = (Vec::from_iter(0..header.len()), b',');
        if dice.bool() {
            dice.shuffle(&mut order);
            dice.shuffle(&mut rows);
            separator = dice.choice(*b",;\t").unwrap();
            header.iter_mut().filter(|_| dice.bool()).for_each(|name| name.make_ascii_uppercase());
        }
        let records = [header.iter().map(String::as_str).collect()].into_iter().chain(rows);
        let text = Sheet::lines(separator, records.map(|cells| Vec::from_iter(order.iter().map(|&at| cells[at]))));
        files.push((name.clone(), if dice.u8(..4) == 0 { text.replace('\n', "\r\n") } else { text }));
    }
    Grid::parse(files).unwrap()
}

fn draw(kind: u8, first: &Grid, in_force: &Grid, dice: &mut Rng) -> Change {
    let [feeder, bus, controller, inverter] = ["feeder", "bus", "controller", "inverter"]
        .map(|table| first.sheets[table].cell(dice.usize(..first.sheets[table].row_count()), 0));
    let (digit, lifetime) = (dice.u8(1..5), dice.bool().then(|| dice.u32(1..9)));
    let shadow = rules().replace("0.003", "0.009");
    match kind {
        0 => put_for(&format!("ceiling feeder={feeder} pu=1.0{digit}"), lifetime),
        1 => put_for(&format!("exempt inverter={inverter}"), lifetime),
        2 => delete(&format!("ceiling feeder={feeder}")),
        3 => delete(&format!("exempt inverter={inverter}")),
        4 => patch(&[("inverter", &format!("id,bus,rated_kw\nnew{digit},{bus},{digit}\n"))], &[]),
        5 => patch(&[], &[("inverter", &format!("id\nnew{digit}\n"))]),
        6 => patch(&[("inverter", &format!("id,bus\n{inverter},{bus}\n"))], &[]),
        7 => patch(&[("bus", &format!("id,controller\n{bus},{controller}\n"))], &[]),
        8 => patch(&[("controller", &format!("id\nnew{digit}\n"))], &[]),
        9 => patch(&[], &[("controller", &format!("id\nnew{digit}\n"))]),
        10 => deploy("next.rules", &rules().replace("0.003", &format!("0.00{digit}"))),
        11 => Change::rollback(None),
        12 => Change::Shadow { program: program("shadow.rules", &shadow) },
        13 => promote(&shadow),
        14 => hours(inverter, 0..digit.into(), digit.into()),
        15 | 16 => Change::deploy(None, Some(&as_saved(in_force, dice))),
        _ if digit == 1 => Change::deploy(None, Some(&as_saved(first, dice))).shelving_all(),
        _ => Change::deploy(None, Some(&as_saved(first, dice))),
    }
}

fn buses_of_inverters(snapshot: &Snapshot) -> BTreeMap<String, String> {
    let sheet = &snapshot.as_deployed().unwrap().1.sheets["inverter"];
    let cell = |row, name| sheet.cell(row, sheet.column(name).unwrap()).to_owned();
    (0..sheet.row_count()).map(|row| (cell(row, "id"), cell(row, "bus"))).collect()
}

#[test]
fn what_any_series_of_changes_publishes_is_the_plan_from_scratch_and_was_previewed() {
    let mut saved = [0; KINDS as usize];
    for seed in 1..=3 {
        let (mut cluster, mut dice, first) = (Cluster::running(3, STANDARD, seed), Rng::with_seed(seed), grid());
        cluster.save(deploy("envelopes.rules", &rules()));
        // The inverters that were last added, moved or removed by a patch.
        let mut patched = BTreeSet::new();
        for step in 0..400 {
            let (kind, before) = (dice.u8(..KINDS), cluster.read());
            let change = draw(kind, &first, &before.as_deployed().unwrap().1, &mut dice);
            let preview = before.after(change.clone().shelving_all());
            if let Some(Answer::Saved { .. }) = cluster.try_change(change.clone()) {
                saved[usize::from(kind)] += 1;
                let [old, new] = [&before, &cluster.read()].map(buses_of_inverters);
                assert!(preview.as_ref().map_or(old.clone(), buses_of_inverters) == new, "seed {seed}, step {step}");
                for id in old.keys().chain(new.keys()).filter(|&id| old.get(id) != new.get(id)) {
                    if matches!(change, Change::PatchGrid { .. }) {
                        patched.insert(id.clone());
                    } else if patched.remove(id) {
                        let shown = preview.as_ref().unwrap().shelved_since(&before);
                        assert!(shown.iter().any(|it| it.fact == "inverter"), "seed {seed}, step {step}: {id}");
                    }
                }
            }
            if dice.u8(..25) == 0 {
                let boards = 0..dice.usize(1..=3);
                cluster.crash(boards.clone());
                cluster.start(boards);
                cluster.settle(3);
            }
            cluster.run_for(seconds(1));
            let snapshot = cluster.read();
            let mut expected = snapshot.plan().unwrap().slices;
            expected.sort_by_key(|slice| slice.label.site);
            let (_, published) = cluster.plans.range(Revision(0)..=snapshot.revision).next_back().unwrap();
            assert!(published.iter().map(|slice| slice.open().unwrap()).eq(expected), "seed {seed}, step {step}");
        }
    }
    assert!(saved.iter().all(|&count| count > 3), "{saved:?}");
}
