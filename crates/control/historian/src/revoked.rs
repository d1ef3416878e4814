//! The operators who are revoked, and the keys that are retired. The lists outlast a restart, and only the keepers' leader
//! can shorten them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use poletop_operator::{RetiredKeys, Role, Status};
use poletop_plan::KeyId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::lock;
use crate::store::Store;

pub struct Revoked {
    operators: List<String>,
    keys: List<RetiredKeys>,
}

struct List<T> {
    file: &'static str,
    /// `None` until the keepers have said what they are. Until then nobody is admitted.
    items: Mutex<Option<BTreeSet<T>>>,
}

impl Revoked {
    pub fn recall(store: &Store) -> Revoked {
        Revoked { operators: List::recall(store, "revoked.json"), keys: List::recall(store, "retired-keys.json") }
    }

    pub fn learn(&self, store: &Store, status: &Status) {
        let keys = self.keys.learn(store, status.role, &status.retired_keys);
        if let Err(error) = self.operators.learn(store, status.role, &status.revoked_operators).and(keys) {
            // An old list would admit them again after a restart, and a full disk can still remove a file.
            tracing::warn!("cannot note who is revoked: {error:#}");
            store.forget(self.operators.file);
        }
    }

    /// Why this operator is to be turned away, if so.
    pub fn bars(&self, operator: &str) -> Option<String> {
        match &*lock(&self.operators.items) {
            Some(names) => names.contains(operator).then(|| format!("the operator {operator} is revoked")),
            None => Some("the historian admits nobody until the keepers' leader has told it who is revoked".to_owned()),
        }
    }

    pub fn has_retired(&self, key: KeyId) -> bool {
        lock(&self.keys.items).iter().flatten().any(|keys| keys.floor().retires(key))
    }
}

impl<T: Clone + Ord + Serialize + DeserializeOwned> List<T> {
    fn recall(store: &Store, file: &'static str) -> List<T> {
        List { file, items: Mutex::new(store.recall(file)) }
    }

    /// A keeper that does not lead may know of only some, so it can add to the list but not begin it. It may also be a thief's, so
    /// the leader's list replaces what it has added.
    fn learn(&self, store: &Store, teller: Role, told: &[T]) -> anyhow::Result<()> {
        let mut items = lock(&self.items);
        if teller == Role::Leader {
            *items = Some(BTreeSet::new());
        }
        if let Some(items) = &mut *items {
            items.extend(told.iter().cloned());
        }
        if store.recall::<Option<BTreeSet<T>>>(self.file) != *items {
            store.remember(self.file, &*items)?;
        }
        Ok(())
    }
}
