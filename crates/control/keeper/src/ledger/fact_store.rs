//! Keeps the facts so that a put or a delete costs the same however many there are.
//!
//! One fact bears on another only if they agree on a whole key, and so on the columns that all the keys of their relation have.
//! Those that agree on these are in one *bucket*, and the rules of `facts` are applied to a bucket at a time. Copies of the
//! store share their buckets.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use poletop_language::{NamedRow, Number};
use poletop_plan::Revision;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Fact, changed_keys, encoded_size};

/// What a row, or its key, takes in memory however short it is, and what each cell adds.
const MAP_BYTES: usize = 600;
const CELL_BYTES: usize = 64;

/// Beside those of rows that the grid models have. A grid model that is deployed later may have their rows.
const DELETES_KEPT: usize = 1_000;

/// Later facts have greater places. Each new one's is even, which leaves room for a delete just under it.
type Place = u64;
/// In order.
type Bucket = Vec<(Place, Arc<Fact>)>;

/// It is serialized as one list, in which later facts cover earlier ones.
#[derive(Clone, Default)]
pub struct Facts {
    by_relation: BTreeMap<String, Buckets>,
    /// Those with a lifetime.
    timed: OrdMap<(Revision, Place), Arc<Fact>>,
    deletes: OrdMap<(Revision, Place), Arc<Fact>>,
    last_place: Place,
    pub totals: Totals,
    /// The same, by who put or deleted them.
    by_operator: OrdMap<String, Totals>,
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub count: usize,
    pub encoded_bytes: usize,
    /// What they take in memory beyond their encoding. That is forty times as much for a short row.
    pub overhead_bytes: usize,
}

/// The facts of one relation.
#[derive(Clone, Default)]
pub struct Buckets {
    /// Those that all their keys have.
    pub columns: Vec<String>,
    by_hash: OrdMap<u64, Bucket>,
}

/// Makes one store from another.
#[derive(Serialize, Deserialize)]
pub struct FactsChange {
    relations: Vec<RelationChange>,
    last_place: Place,
}

#[derive(Serialize, Deserialize)]
struct RelationChange {
    name: String,
    columns: Vec<String>,
    buckets: Vec<(u64, Bucket)>,
}

/// Of the bucket for a row. `None` if the row lacks one of the columns. What looks like a number counts as one.
pub fn bucket_hash<'a>(columns: &[String], cell: impl Fn(&str) -> Option<&'a str>) -> Option<u64> {
    let mut hasher = DefaultHasher::new();
    for column in columns {
        let cell = cell(column)?;
        cell.trim().parse::<Number>().map_err(|_| cell).hash(&mut hasher);
    }
    Some(hasher.finish())
}

pub fn overhead_of(cells: &NamedRow) -> usize {
    MAP_BYTES + CELL_BYTES * cells.len()
}

fn with_relation(relation: &str, bucket: u64) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((relation, bucket))
}

fn in_order<'a>(buckets: impl Iterator<Item = &'a Bucket>) -> Vec<&'a Arc<Fact>> {
    let mut placed = Vec::from_iter(buckets.flatten().map(|(place, fact)| (*place, fact)));
    placed.sort_by_key(|&(place, _)| place);
    placed.into_iter().map(|(_, fact)| fact).collect()
}

impl Buckets {
    fn hash_of(&self, row: &NamedRow) -> Option<u64> {
        bucket_hash(&self.columns, |column| row.get(column).map(String::as_str))
    }

    /// The facts of the buckets with these hashes, in order.
    pub fn within(&self, hashes: RangeInclusive<u64>) -> Vec<&Arc<Fact>> {
        in_order(self.by_hash.range(hashes).map(|(_, bucket)| bucket))
    }

    /// The hashes of the buckets that differ.
    pub fn changed_since(&self, earlier: &Buckets) -> impl Iterator<Item = u64> {
        changed_keys(&earlier.by_hash, &self.by_hash)
    }
}

impl Facts {
    /// In order.
    pub fn all(&self) -> Vec<&Arc<Fact>> {
        in_order(self.by_relation.values().flat_map(|buckets| buckets.by_hash.values()))
    }

    pub fn relations(&self) -> impl Iterator<Item = &String> {
        self.by_relation.keys()
    }

    pub fn buckets_of(&self, relation: &str) -> Option<&Buckets> {
        self.by_relation.get(relation)
    }

    /// In order.
    pub fn of(&self, relation: &str) -> Vec<&Arc<Fact>> {
        self.buckets_of(relation).map(|buckets| buckets.within(0..=u64::MAX)).unwrap_or_default()
    }

    /// In order: all that agree with these cells on a key, all that bear on those, and perhaps others.
    pub fn near(&self, relation: &str, cells: &NamedRow) -> Vec<&Arc<Fact>> {
        let found = self.buckets_of(relation).and_then(|buckets| Some((buckets, buckets.hash_of(cells)?)));
        found.map_or_else(|| self.of(relation), |(buckets, hash)| buckets.within(hash..=hash))
    }

    /// One row of each put that has a lifetime, with its end.
    pub fn lifetimes(&self) -> impl Iterator<Item = (Duration, &Fact)> {
        let from = |revision| self.timed.range((Revision(revision), 0)..).next().map(|(_, fact)| &**fact);
        std::iter::successors(from(0), move |last| from(last.revision.0 + 1))
            .filter_map(|fact| Some((fact.ends?, fact)))
    }

    /// The rows that are left of a put that has a lifetime.
    pub fn timed_rows(&self, put: Revision) -> impl Iterator<Item = &Arc<Fact>> {
        self.timed.range((put, 0)..=(put, Place::MAX)).map(|(_, fact)| fact)
    }

    /// Lays the `new` rows on top. An operator who puts a timed row of their own again, for no shorter, only renews it.
    pub(super) fn put(&mut self, new: Vec<Arc<Fact>>) {
        for fact in new {
            let is_replaced = |old: &Fact| match (old.ends, fact.ends) {
                (None, None) => old.has_one_of(&[&fact.key].into()),
                (Some(ends), Some(renewed)) => old.operator == fact.operator && ends <= renewed && old.row == fact.row,
                _ => false,
            };
            self.add(&fact, is_replaced, |_| false);
        }
    }

    /// A delete stays until it is repeated or forgotten, since a put does not bring back what the grid models had. It lies under
    /// the timed rows that it spares.
    pub(super) fn delete(&mut self, delete: &Arc<Fact>, all: bool) {
        let has_its_key = |fact: &Fact| fact.has_one_of(&[&delete.key].into());
        let is_ended = |old: &Fact| match old.row {
            Some(_) => has_its_key(old) && (all || !old.is_timed()),
            None => old.key == delete.key,
        };
        self.add(delete, is_ended, has_its_key);
    }

    /// Of the row that was put with this key.
    pub(super) fn remove(&mut self, relation: &str, key: &NamedRow, put: Revision) {
        let Some(hash) = self.buckets_of(relation).and_then(|buckets| buckets.hash_of(key)) else { return };
        let mut bucket = self.take(relation, hash);
        bucket.retain(|(_, fact)| fact.revision != put || fact.key != *key);
        self.set(relation, hash, bucket);
        self.forget_empty_relations();
    }

    /// All but the latest few, and those that cover a put or that a grid model needs.
    pub(super) fn forget_old_deletes(&mut self, mut is_needed: impl FnMut(&Fact) -> bool) {
        for delete in Vec::from_iter(self.deletes.values().rev().skip(DELETES_KEPT).cloned()) {
            let is_covered = |it: &&Arc<Fact>| it.revision < delete.revision && it.has_one_of(&[&delete.key].into());
            if !self.near(&delete.relation, &delete.key).iter().any(is_covered) && !is_needed(&delete) {
                self.remove(&delete.relation, &delete.key, delete.revision);
            }
        }
    }

    /// These puts must have lifetimes.
    pub fn without(&self, puts: &[Revision]) -> Facts {
        let mut rest = self.clone();
        rest.end(puts);
        rest
    }

    pub fn totals_of(&self, operator: &str) -> Totals {
        self.by_operator.get(operator).copied().unwrap_or_default()
    }

    /// Of puts that have a lifetime.
    pub(super) fn end(&mut self, puts: &[Revision]) {
        for fact in Vec::from_iter(puts.iter().flat_map(|&put| self.timed_rows(put)).cloned()) {
            self.remove(&fact.relation, &fact.key, fact.revision);
        }
    }

    /// It goes under the first that `stays_above`, or else on top.
    fn add(&mut self, fact: &Arc<Fact>, is_ended: impl Fn(&Fact) -> bool, stays_above: impl Fn(&Fact) -> bool) {
        let hash = self.make_room_for(fact);
        let mut bucket = self.take(&fact.relation, hash);
        bucket.retain(|(_, old)| !is_ended(old));
        bucket.reserve_exact(1);
        self.last_place += 2;
        match bucket.iter().position(|(_, old)| stays_above(old)) {
            Some(at) => bucket.insert(at, (bucket[at].0 - 1, fact.clone())),
            None => bucket.push((self.last_place, fact.clone())),
        }
        self.set(&fact.relation, hash, bucket);
    }

    /// Gives the hash of its bucket. If its key lacks a column that all the others have, they are first dealt out anew.
    fn make_room_for(&mut self, Fact { relation, key, .. }: &Fact) -> u64 {
        if let Some(hash) = self.buckets_of(relation).and_then(|buckets| buckets.hash_of(key)) {
            return hash;
        }
        let old = self.by_relation.remove(relation);
        let columns = key.keys().filter(|column| old.as_ref().is_none_or(|old| old.columns.contains(column)));
        let mut new = Buckets { columns: columns.cloned().collect(), by_hash: OrdMap::new() };
        let mut placed = Vec::from_iter(old.into_iter().flat_map(|old| old.by_hash).flat_map(|(_, bucket)| bucket));
        placed.sort_by_key(|&(place, _)| place);
        let hash_of = |buckets: &Buckets, key: &NamedRow| buckets.hash_of(key).expect("every key has those columns");
        for (place, fact) in placed {
            new.by_hash.entry(hash_of(&new, &fact.key)).or_default().push((place, fact));
        }
        hash_of(self.by_relation.entry(relation.clone()).or_insert(new), key)
    }

    fn take(&mut self, relation: &str, hash: u64) -> Bucket {
        let bucket = self.by_relation.get_mut(relation).and_then(|it| it.by_hash.remove(&hash)).unwrap_or_default();
        for (place, fact) in &bucket {
            self.timed.remove(&(fact.revision, *place));
            self.deletes.remove(&(fact.revision, *place));
            self.count_in(fact, usize::wrapping_sub);
        }
        bucket
    }

    /// In the place of one that has been taken.
    fn set(&mut self, relation: &str, hash: u64, bucket: Bucket) {
        for (place, fact) in &bucket {
            self.timed.extend(fact.is_timed().then(|| ((fact.revision, *place), fact.clone())));
            self.deletes.extend(fact.row.is_none().then(|| ((fact.revision, *place), fact.clone())));
            self.count_in(fact, usize::wrapping_add);
        }
        if let Some(buckets) = self.by_relation.get_mut(relation).filter(|_| !bucket.is_empty()) {
            buckets.by_hash.insert(hash, bucket);
        }
    }

    fn count_in(&mut self, fact: &Fact, combine: fn(usize, usize) -> usize) {
        let overhead = fact.row.iter().chain([&fact.key]).map(overhead_of).sum();
        let encoded = encoded_size(fact);
        for totals in [&mut self.totals, self.by_operator.entry(fact.operator.clone()).or_default()] {
            totals.count = combine(totals.count, 1);
            totals.encoded_bytes = combine(totals.encoded_bytes, encoded);
            totals.overhead_bytes = combine(totals.overhead_bytes, overhead);
        }
    }

    fn forget_empty_relations(&mut self) {
        self.by_relation.retain(|_, buckets| !buckets.by_hash.is_empty());
    }

    pub fn change_to(&self, new: &Facts) -> FactsChange {
        let of_relation = |name: &String| {
            let [old, new] = [self, new].map(|facts| facts.buckets_of(name).cloned().unwrap_or_default());
            let bucket = |hash| (hash, new.by_hash.get(&hash).cloned().unwrap_or_default());
            let buckets = new.changed_since(&old).map(bucket).collect();
            RelationChange { name: name.clone(), buckets, columns: new.columns }
        };
        let names = BTreeSet::from_iter(self.relations().chain(new.relations()));
        FactsChange { relations: names.into_iter().map(of_relation).collect(), last_place: new.last_place }
    }

    /// A hash for each bucket that differs. Those of two relations are told apart.
    pub fn keys_changed_since(&self, earlier: &Facts) -> Vec<u64> {
        let relations = earlier.change_to(self).relations;
        relations.iter().flat_map(|it| it.buckets.iter().map(|&(hash, _)| with_relation(&it.name, hash))).collect()
    }

    /// The same for the bucket that this row would be in.
    pub fn hash_of(&self, relation: &str, row: &NamedRow) -> Option<u64> {
        Some(with_relation(relation, self.buckets_of(relation)?.hash_of(row)?))
    }

    pub fn apply(&mut self, change: FactsChange) {
        // A fact may be in one bucket before and in another after, so all go before any comes.
        for RelationChange { name, buckets, .. } in &change.relations {
            buckets.iter().for_each(|(hash, _)| drop(self.take(name, *hash)));
        }
        for RelationChange { name, columns, buckets } in change.relations {
            self.by_relation.entry(name.clone()).or_default().columns = columns;
            buckets.into_iter().for_each(|(hash, bucket)| self.set(&name, hash, bucket));
        }
        self.last_place = change.last_place;
        self.forget_empty_relations();
    }
}

impl FromIterator<Arc<Fact>> for Facts {
    fn from_iter<List: IntoIterator<Item = Arc<Fact>>>(list: List) -> Facts {
        let mut facts = Facts::default();
        list.into_iter().for_each(|fact| facts.add(&fact, |_| false, |_| false));
        facts
    }
}

impl Serialize for Facts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.all().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Facts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Facts, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn random_fact(dice: &mut fastrand::Rng, revision: Revision, keys: &[&str]) -> Arc<Fact> {
        let row = NamedRow::from(["a", "b", "c"].map(|it| (it.into(), dice.choice(["1", "1.0", "x"]).unwrap().into())));
        let columns = dice.choice(keys).unwrap().chars().map(String::from);
        let key = columns.map(|column| (column.clone(), row[&column].replace(".0", ""))).collect();
        let row = Some(row).filter(|_| dice.u8(..4) > 0);
        let ends = (row.is_some() && dice.bool()).then(|| Duration::from_secs(dice.u64(..3)));
        Arc::new(Fact { revision, relation: "f".into(), key, row, ends, operator: String::new() })
    }

    #[test]
    fn buckets_change_no_outcome_and_a_copy_can_follow_by_differences() {
        let mut dice = fastrand::Rng::with_seed(1);
        for keys in [&["a"][..], &["ab", "a"], &["abc", "abc", "abc", "ab", "ac"], &["a", "b", ""]].repeat(50) {
            let [mut facts, mut copy, mut in_one] = [(); 3].map(|()| Facts::default());
            for revision in (1..60).map(Revision) {
                let (fact, ended) = (random_fact(&mut dice, revision, keys), Revision(dice.u64(..revision.0)));
                in_one.by_relation.entry("f".into()).or_default();
                let before = facts.clone();
                for store in [&mut facts, &mut in_one] {
                    match fact.row {
                        Some(_) => store.put(vec![fact.clone()]),
                        None => store.delete(&fact, revision.0 % 2 == 0),
                    }
                    store.end(&[ended]);
                }
                copy.apply(before.change_to(&facts));
                let seen = |store: &Facts| {
                    let timed = Vec::from_iter(store.lifetimes().map(|(_, fact)| fact.revision));
                    (Vec::from_iter(store.all().iter().map(|fact| fact.revision)), timed, store.totals.encoded_bytes)
                };
                assert_eq!([seen(&facts), seen(&copy)], [seen(&in_one), seen(&in_one)]);
                assert_eq!(facts.totals.count, facts.all().len());
            }
        }
    }
}
