//! A limit on open connections that never makes a new one wait.
//!
//! When there are too many, the oldest connection of whoever has most is closed. So somebody who opens connections and
//! leaves them idle only ever crowds out their own.

use std::collections::{BTreeMap, VecDeque};

use tokio::task::AbortHandle;

/// The tasks that serve connections, oldest first, each with who opened it.
pub struct Connections<Who> {
    most: usize,
    tasks: VecDeque<(Who, AbortHandle)>,
}

impl<Who: Ord> Connections<Who> {
    pub fn at_most(most: usize) -> Connections<Who> {
        Connections { most, tasks: VecDeque::new() }
    }

    pub fn add(&mut self, who: Who, task: AbortHandle) {
        self.tasks.retain(|(_, task)| !task.is_finished());
        self.tasks.push_back((who, task));
        if self.tasks.len() <= self.most {
            return;
        }
        let mut counts = BTreeMap::new();
        self.tasks.iter().for_each(|(who, _)| *counts.entry(who).or_insert(0) += 1);
        let highest = counts.values().max();
        let oldest = self.tasks.iter().position(|(who, _)| counts.get(who) == highest);
        if let Some((_, task)) = oldest.and_then(|oldest| self.tasks.remove(oldest)) {
            task.abort();
        }
    }
}
