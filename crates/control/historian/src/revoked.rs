//! The operators who are revoked. The list outlasts a restart, and only the keepers' leader can shorten it.

use std::collections::BTreeSet;
use std::sync::Mutex;

use poletop_operator::{Role, Status};

use crate::lock;
use crate::store::Store;

const FILE: &str = "revoked.json";

type Names = Option<BTreeSet<String>>;

/// `None` until the keepers have said who they are. Until then nobody is admitted.
pub struct Revoked(Mutex<Names>);

impl Revoked {
    pub fn recall(store: &Store) -> Revoked {
        Revoked(Mutex::new(store.recall(FILE)))
    }

    /// A keeper that does not lead may know of only some, so it can add to the list but not begin it. It may also be a thief's, so
    /// the leader's list replaces what it has added.
    pub fn learn(&self, store: &Store, status: &Status) {
        let mut names = lock(&self.0);
        if status.role == Role::Leader {
            *names = Some(BTreeSet::new());
        }
        names.iter_mut().for_each(|names| names.extend(status.revoked_operators.iter().cloned()));
        if store.recall::<Names>(FILE) != *names
            && let Err(error) = store.remember(FILE, &*names)
        {
            // An old list would admit them again after a restart, and a full disk can still remove a file.
            tracing::warn!("cannot note who is revoked: {error:#}");
            store.forget(FILE);
        }
    }

    /// Why this operator is to be turned away, if so.
    pub fn bars(&self, operator: &str) -> Option<String> {
        match &*lock(&self.0) {
            Some(names) => names.contains(operator).then(|| format!("the operator {operator} is revoked")),
            None => Some("the historian admits nobody until the keepers' leader has told it who is revoked".to_owned()),
        }
    }
}
