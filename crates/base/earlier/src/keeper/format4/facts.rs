//! What puts and deletes of format 4 did to the facts.
//!
//! One fact bears on another only if they agree on the columns that all the keys of their relation have. So the edits are
//! collected, and then made to one such bucket at a time. A long log over many facts then takes no longer than it took to write.

use poletop_number::Number;

use super::*;

/// Later facts have greater places. Each new one's is even, which leaves room for a delete just under it.
type Bucket = Vec<(u64, Fact)>;

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Facts {
    /// Later ones cover earlier ones.
    pub all: Vec<Fact>,
    #[serde(skip)]
    edits: Vec<FactEdit>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Fact {
    pub revision: Revision,
    pub relation: String,
    pub key: Row,
    /// `None` for a delete.
    pub row: Option<Row>,
    /// On the keepers' clock.
    pub ends: Option<Duration>,
    pub operator: String,
}

#[derive(Debug, PartialEq)]
enum FactEdit {
    /// It replaces nothing.
    Stored(Fact),
    Put(Fact),
    Delete {
        delete: Fact,
        all: bool,
    },
    Lift {
        relation: String,
        key: Row,
        revision: Revision,
    },
    End(Vec<Revision>),
}

impl Facts {
    pub(super) fn of(all: Vec<Fact>) -> Facts {
        Facts { all, edits: Vec::new() }
    }

    pub(in crate::keeper) fn put(&mut self, rows: Vec<Fact>) {
        self.edits.extend(rows.into_iter().map(FactEdit::Put));
    }

    pub(in crate::keeper) fn delete(&mut self, delete: Fact, all: bool) {
        self.edits.push(FactEdit::Delete { delete, all });
    }

    pub(in crate::keeper) fn lift(&mut self, relation: String, key: Row, revision: Revision) {
        self.edits.push(FactEdit::Lift { relation, key, revision });
    }

    pub(in crate::keeper) fn end(&mut self, puts: Vec<Revision>) {
        self.edits.push(FactEdit::End(puts));
    }

    /// Whether any of these puts gave a timed row to one of those facts.
    pub(in crate::keeper) fn ends_any(&self, puts: &[Revision], facts: &BTreeSet<String>) -> bool {
        let new = self.edits.iter().filter_map(|edit| if let FactEdit::Put(fact) = edit { Some(fact) } else { None });
        let is_ended = |it: &Fact| it.ends.is_some() && puts.contains(&it.revision) && facts.contains(&it.relation);
        !facts.is_empty() && self.all.iter().chain(new).any(is_ended)
    }

    /// Makes the edits.
    pub(in crate::keeper) fn settle(&mut self) {
        let edits = Vec::from_iter(self.all.drain(..).map(FactEdit::Stored).chain(self.edits.drain(..)));
        let mut shared = BTreeMap::<String, Vec<String>>::new();
        for (relation, key) in edits.iter().filter_map(FactEdit::key) {
            let columns = shared.entry(relation.clone()).or_insert_with(|| key.keys().cloned().collect());
            columns.retain(|column| key.contains_key(column));
        }
        let (mut buckets, mut ended) = (BTreeMap::<_, Bucket>::new(), BTreeSet::new());
        let has_ended = |fact: &Fact, ended: &BTreeSet<Revision>| fact.ends.is_some() && ended.contains(&fact.revision);
        for (edit, place) in edits.into_iter().zip((2..).step_by(2)) {
            if let Some((relation, key)) = edit.key() {
                let cells = Vec::from_iter(shared[relation].iter().map(|column| spelt(&key[column])));
                let bucket = buckets.entry((relation.clone(), cells)).or_default();
                bucket.retain(|(_, fact)| !has_ended(fact, &ended));
                edit.make(bucket, place);
            } else if let FactEdit::End(puts) = edit {
                ended.extend(puts);
            }
        }
        let mut placed = Vec::from_iter(buckets.into_values().flatten().filter(|(_, fact)| !has_ended(fact, &ended)));
        placed.sort_by_key(|&(place, _)| place);
        self.all = placed.into_iter().map(|(_, fact)| fact).collect();
    }
}

impl FactEdit {
    fn key(&self) -> Option<(&String, &Row)> {
        match self {
            FactEdit::Stored(fact) | FactEdit::Put(fact) | FactEdit::Delete { delete: fact, .. } => {
                Some((&fact.relation, &fact.key))
            }
            FactEdit::Lift { relation, key, .. } => Some((relation, key)),
            FactEdit::End(_) => None,
        }
    }

    fn make(self, bucket: &mut Bucket, place: u64) {
        match self {
            FactEdit::Stored(fact) => bucket.push((place, fact)),
            FactEdit::Put(new) => {
                bucket.retain(|(_, old)| match (old.ends, new.ends) {
                    (None, None) => !old.has(&new.key),
                    (Some(ends), Some(renewed)) => old.operator != new.operator || renewed < ends || old.row != new.row,
                    _ => true,
                });
                bucket.push((place, new));
            }
            // It lies under the timed rows that it spares.
            FactEdit::Delete { delete, all } => {
                bucket.retain(|(_, old)| match old.row {
                    Some(_) => !old.has(&delete.key) || !all && old.ends.is_some(),
                    None => old.key != delete.key,
                });
                match bucket.iter().position(|(_, old)| old.has(&delete.key)) {
                    Some(at) => bucket.insert(at, (bucket[at].0 - 1, delete)),
                    None => bucket.push((place, delete)),
                }
            }
            FactEdit::Lift { key, revision, .. } => bucket.retain(|(_, it)| it.revision != revision || it.key != key),
            FactEdit::End(_) => {}
        }
    }
}

impl Fact {
    /// Whether it is a row that agrees with this key.
    fn has(&self, key: &Row) -> bool {
        let Some(row) = &self.row else { return false };
        key.iter().all(|(column, other)| match (self.key.get(column), row.get(column)) {
            (Some(own), _) => own == other,
            (None, Some(typed)) if other.parse::<Number>().is_ok_and(|it| it.to_string() == *other) => {
                spelt(typed) == *other
            }
            (None, typed) => typed == Some(other),
        })
    }
}

/// What looks like a number is spelt in one way.
pub(super) fn spelt(text: &str) -> String {
    text.trim().parse::<Number>().map_or_else(|_| text.to_owned(), |number| number.to_string())
}
