//! Puts and deletes, through deploys and rollbacks that change a fact's key and the grid model's own rows.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_keeper::{Change, ProgramText, spell};
use rayon::prelude::*;

use crate::bench::{Cluster, STANDARD, seconds};
use crate::operator::{delete, delete_of, grid, grid_with, put, put_for};

/// Of `cap`: a feeder's number, and a number of kilowatts.
type Row = [u8; 2];
/// How many of those columns are its key.
type KeyLength = usize;

fn program(key: KeyLength) -> Change {
    Change::deploy(Some(text(key)), None).shelving_all()
}

fn text(key: KeyLength) -> ProgramText {
    let text = format!(
        "table feeder(id; controller) at controller. fact cap(feeder{} kw: number) at feeder.
        output limit(feeder; kw: number) at feeder take min. failsafe limit(F, 0) if feeder(F, _).
        limit(F, Kw) if cap(F, Kw).",
        if key == 1 { ";" } else { "," }
    );
    ProgramText { name: "cap.rules".to_owned(), text }
}

fn model(rows: &[Row]) -> Change {
    grid_with("cap", |_| rows.iter().fold("feeder,kw\n".to_owned(), |text, [f, kw]| format!("{text}f{f},{kw}\n")))
}

fn words([feeder, kw]: Row) -> String {
    format!("cap feeder=f{feeder} kw={kw}")
}

fn in_force(cluster: &mut Cluster) -> Vec<String> {
    cluster.read().facts().iter().map(|fact| spell(&fact.relation, &fact.row)).collect()
}

fn running(seed: u64) -> Cluster {
    let mut cluster = Cluster::boot(3, STANDARD, seed);
    cluster.save(Change::deploy(Some(text(1)), Some(&grid())));
    cluster
}

#[test]
fn a_row_can_be_deleted_after_its_key_has_changed_however_its_number_is_spelt() {
    let mut cluster = running(1);
    cluster.save(put("cap feeder=f1 kw=2.0"));
    cluster.save(program(2));
    cluster.save(delete("cap feeder=f1 kw=2"));
    assert_eq!(in_force(&mut cluster), [""; 0]);
    cluster.save(Change::rollback(None));
    assert_eq!(in_force(&mut cluster), [""; 0]);
}

#[test]
fn a_delete_outlasts_a_rollback_though_the_grid_model_lacked_the_row_at_the_time() {
    let mut cluster = running(1);
    cluster.save(model(&[[1, 0]]));
    cluster.save(model(&[]).shelving_all());
    cluster.save(delete("cap feeder=f1"));
    cluster.save(Change::rollback(None));
    assert_eq!(in_force(&mut cluster), [""; 0]);
}

/// What `docs/keepers.md` says of facts.
#[derive(Default)]
struct Plain {
    deploys: Vec<(KeyLength, Vec<Row>)>,
    /// Oldest first, each with the key of its time and its end.
    puts: Vec<(Row, KeyLength, Option<Duration>)>,
    deleted: Vec<Vec<u8>>,
}

impl Plain {
    fn put(&mut self, row: Row, key: KeyLength, end: Option<Duration>) {
        self.puts.retain(|&(old, _, old_end)| match (old_end, end) {
            (None, None) => old[..key] != row[..key],
            (Some(old_end), Some(end)) => old != row || end < old_end,
            _ => true,
        });
        self.puts.push((row, key, end));
    }

    fn delete(&mut self, key: &[u8], all: bool) {
        match self.puts.iter().rposition(|(row, ..)| row.starts_with(key)) {
            Some(top) if self.puts[top].2.is_some() && !all => drop(self.puts.remove(top)),
            _ => {
                self.puts.retain(|(row, _, end)| !row.starts_with(key) || (end.is_some() && !all));
                self.deleted.push(key.to_vec());
            }
        }
    }

    fn in_force(&mut self, now: Duration) -> Vec<String> {
        self.puts.retain(|(_, _, end)| end.is_none_or(|end| now < end));
        let (key, model) = self.deploys.last().unwrap();
        let own = model.iter().filter(|row| self.deleted.iter().all(|deleted| !row.starts_with(deleted)));
        let mut put: Vec<Row> = Vec::new();
        for &(row, key, _) in &self.puts {
            put.retain(|covered| covered[..key] != row[..key]);
            put.push(row);
        }
        let newest: BTreeMap<_, _> = own.chain(&put).map(|row| (&row[..*key], words(*row))).collect();
        newest.into_values().collect()
    }
}

fn follow_the_plain_model(seed: u64) {
    let (mut cluster, mut random) = (running(seed), fastrand::Rng::with_seed(seed));
    let mut plain = Plain { deploys: vec![(1, Vec::new()); 2], ..Plain::default() };
    cluster.save(program(1));
    for step in 0..40 {
        let (began, row) = (cluster.now, [random.u8(1..3), random.u8(..3)]);
        let (key, rows) = plain.deploys.last().unwrap().clone();
        let change = match random.u8(..7) {
            0 | 1 => {
                // Each step takes 4 s, so a lifetime ends between two of them.
                let for_s = random.bool().then(|| 4 * random.u32(..6) + 2);
                plain.put(row, key, for_s.map(|for_s| began + seconds(for_s.into())));
                put_for(&words(row), for_s)
            }
            2 | 3 => {
                let all = random.u8(..4) == 0;
                plain.delete(&row[..key], all);
                delete_of(&words(row), None, all)
            }
            4 => {
                plain.deploys.push((3 - key, rows));
                program(3 - key)
            }
            5 => {
                plain.deploys.push((key, vec![row]));
                model(&[row])
            }
            _ => {
                plain.deploys.push(plain.deploys[plain.deploys.len() - 2].clone());
                Change::rollback(None)
            }
        };
        cluster.save(change.shelving_all());
        cluster.run_for(began + seconds(4) - cluster.now);
        assert_eq!(in_force(&mut cluster), plain.in_force(began + seconds(4)), "seed {seed}, step {step}");
        let shown = cluster.read().facts().into_iter().flat_map(|top| top.covers.clone().into_iter().chain([top]));
        assert_eq!(shown.filter(|it| it.revision.is_some()).count(), plain.puts.len(), "seed {seed}, step {step}");
    }
}

#[test]
fn random_changes_leave_the_facts_of_a_plain_model() {
    (0..60).into_par_iter().for_each(follow_the_plain_model);
}

#[test]
fn a_row_with_a_number_in_its_key_can_be_deleted_while_no_program_declares_it() {
    let mut cluster = running(1);
    cluster.save(program(2));
    cluster.save(put("cap feeder=f1 kw=2"));
    let renamed = ProgramText { text: text(2).text.replace("cap", "lid"), ..text(2) };
    cluster.save(Change::deploy(Some(renamed), None).shelving_all());
    cluster.save(delete("cap feeder=f1 kw=2"));
    cluster.save(Change::rollback(None));
    assert_eq!(in_force(&mut cluster), [""; 0]);
}

#[test]
fn a_delete_of_a_waiting_row_takes_no_other_whatever_keys_the_fact_has_had() {
    let mut cluster = running(1);
    cluster.save(delete("cap feeder=f2"));
    cluster.save(put("cap feeder=f1 kw=1"));
    cluster.save(program(2));
    ["cap feeder=f1 kw=2", "cap feeder=f2 kw=2"].into_iter().for_each(|row| _ = cluster.save(put(row)));
    let renamed = ProgramText { text: text(2).text.replace("cap", "lid"), ..text(2) };
    cluster.save(Change::deploy(Some(renamed), None).shelving_all());
    cluster.save(delete("cap feeder=f1 kw=1.0"));
    cluster.assert_refuses(delete("cap feeder=f2 kw=7"), "no row `cap feeder=f2 kw=7` is waiting");
    cluster.save(Change::rollback(None));
    assert_eq!(in_force(&mut cluster), ["cap feeder=f1 kw=2", "cap feeder=f2 kw=2"]);
}

#[test]
fn a_delete_of_a_waiting_row_tells_texts_apart_that_look_like_one_number() {
    let tagged = |columns: &str| {
        let text = format!("{} fact note({columns}) at feeder.", text(1).text);
        Change::deploy(Some(ProgramText { name: "note.rules".to_owned(), text }), None)
    };
    let mut cluster = running(1);
    cluster.save(tagged("feeder; tag: text"));
    cluster.save(put("note feeder=f1 tag=007"));
    cluster.save(tagged("feeder, tag: text"));
    cluster.save(put("note feeder=f1 tag=7"));
    cluster.save(program(1));
    cluster.save(delete("note feeder=f1 tag=007"));
    assert_eq!(in_force(&mut cluster), ["note feeder=f1 tag=7"]);
}
