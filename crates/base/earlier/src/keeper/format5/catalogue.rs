//! The programs of format 5, by name.

use std::rc::Rc;

use super::*;

const EDITIONS_KEPT: usize = 32;
const REMOVED_KEPT: usize = 32;

/// That of `main` is empty.
pub type ProgramName = String;
/// `None` removes a program.
pub(super) type NewTexts = BTreeMap<ProgramName, Option<Program>>;

/// Gives what some stored programs declare, if they can run together. Only today's parser can say.
pub type Linker<'a> = &'a dyn Fn(&[&Program]) -> Option<Rc<Linked>>;

#[derive(Default)]
pub struct Linked {
    pub states: BTreeSet<Declaration>,
    pub kept_states: BTreeSet<Declaration>,
    /// The facts whose rows can move a device to another feeder.
    pub switches: BTreeSet<String>,
}

#[derive(Debug, Default, PartialEq, Deserialize)]
pub struct Catalogue {
    /// Oldest first. One with no text removed the program.
    pub editions: BTreeMap<ProgramName, Vec<(Revision, Option<Program>)>>,
    pub shadows: BTreeMap<ProgramName, (Revision, Program)>,
}

impl Catalogue {
    /// Oldest first.
    pub(super) fn in_force(&self) -> Vec<&Program> {
        let last = self.editions.values().filter_map(|all| all.last());
        let mut texts = Vec::from_iter(last.filter_map(|(since, text)| Some((since, text.as_ref()?))));
        texts.sort_by_key(|&(since, _)| since);
        texts.into_iter().map(|(_, text)| text).collect()
    }

    pub(super) fn deploy(&mut self, revision: Revision, texts: NewTexts) {
        for (name, text) in texts {
            self.editions.entry(name).or_default().push((revision, text));
        }
    }

    /// To the end of each text that this revision has deployed.
    pub(super) fn append(&mut self, revision: Revision, rules: &str) {
        let newest = self.editions.values_mut().filter_map(|all| all.last_mut().filter(|it| it.0 == revision));
        newest.filter_map(|(_, text)| text.as_mut()).for_each(|(_, text)| text.push_str(rules));
    }

    /// Keeps all that has been in force since the oldest deploy that is kept.
    pub(super) fn trim(&mut self, oldest: Revision) {
        for editions in self.editions.values_mut() {
            while editions.len() > EDITIONS_KEPT && editions[1].0 <= oldest {
                editions.remove(0);
            }
        }
        let removal = |all: &Vec<(Revision, Option<Program>)>| all.last().filter(|it| it.1.is_none()).map(|it| it.0);
        let mut removals = Vec::from_iter(self.editions.values().filter_map(removal));
        removals.sort_unstable();
        if let Some(&newest_to_go) = removals.iter().nth_back(REMOVED_KEPT) {
            self.editions.retain(|_, editions| removal(editions).is_none_or(|at| at > newest_to_go.min(oldest)));
        }
    }
}
