//! The programs, by name. Each has its own texts and its own shadow, and those in force are linked for the compiler.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use poletop_language::{Diagnostics, Halt, Program, Programs};
use poletop_plan::{ProgramName, Revision};
use serde::{Deserialize, Serialize};

use crate::ProgramText;

/// Of each program, however often the others are deployed.
const EDITIONS_KEPT: usize = 32;
/// So many removed programs can be brought back by a rollback.
const REMOVED_KEPT: usize = 32;

/// What one deploy does to the programs: by name, the new text of each that it replaces, or `None` if it removes that one.
pub type NewTexts = BTreeMap<ProgramName, Option<Arc<ProgramText>>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Catalogue {
    /// Oldest first.
    editions: BTreeMap<ProgramName, Vec<Edition>>,
    pub shadows: BTreeMap<ProgramName, Shadow>,
    /// Copies share it, so that the programs are not checked again for each.
    #[serde(skip)]
    linked: Arc<OnceLock<Result<Linked, Diagnostics>>>,
}

/// One deploy of one program.
#[derive(Clone, Serialize, Deserialize)]
pub struct Edition {
    pub revision: Revision,
    /// `None` if it removed the program.
    pub text: Option<Arc<ProgramText>>,
}

impl Edition {
    fn is_halted(&self) -> bool {
        self.text.as_ref().is_some_and(|it| Halt::split(&it.text).1.is_some())
    }

    fn as_written(&self) -> Option<&str> {
        self.text.as_ref().map(|it| Halt::split(&it.text).0)
    }

    /// Whether it does no more than halt the one before it, or resume that.
    fn is_the_keepers_after(&self, earlier: &Edition) -> bool {
        self.text != earlier.text
            && (self.is_halted() || earlier.is_halted())
            && self.as_written() == earlier.as_written()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Shadow {
    pub revision: Revision,
    pub text: Arc<ProgramText>,
}

/// Those in force, checked together.
pub struct Linked {
    pub programs: Programs,
    /// See [`Programs::overview`].
    pub overview: Program,
}

impl Catalogue {
    /// Each with its name, and the revision that deployed it.
    pub fn in_force(&self) -> impl Iterator<Item = (&ProgramName, Revision, &Arc<ProgramText>)> {
        self.at(Revision(u64::MAX))
    }

    /// Those that were in force then. It is right for the revision of any deploy that is kept.
    pub fn at(&self, revision: Revision) -> impl Iterator<Item = (&ProgramName, Revision, &Arc<ProgramText>)> {
        self.editions.iter().filter_map(move |(name, editions)| {
            let edition = editions.iter().rfind(|it| it.revision <= revision)?;
            Some((name, edition.revision, edition.text.as_ref()?))
        })
    }

    pub fn text_of(&self, name: &ProgramName) -> Option<&Arc<ProgramText>> {
        self.editions_of(name).last()?.text.as_ref()
    }

    /// Oldest first.
    pub fn editions_of(&self, name: &ProgramName) -> &[Edition] {
        self.editions.get(name).map_or(&[], Vec::as_slice)
    }

    /// The last that did more than halt it or resume it.
    pub fn last_edition_of(&self, name: &ProgramName) -> Option<&Edition> {
        let editions = self.editions_of(name);
        editions.windows(2).rfind(|it| !it[1].is_the_keepers_after(&it[0])).map(|it| &it[1]).or(editions.first())
    }

    pub fn halted(&self) -> impl Iterator<Item = &ProgramName> {
        self.editions.iter().filter(|(_, all)| all.last().is_some_and(Edition::is_halted)).map(|(name, _)| name)
    }

    /// Of all programs, removed or not, oldest first.
    pub fn editions(&self) -> Vec<(&ProgramName, &Edition)> {
        let each = self.editions.iter().flat_map(|(name, all)| all.iter().map(move |it| (name, it)));
        let mut all = Vec::from_iter(each);
        all.sort_by_key(|(_, edition)| edition.revision);
        all
    }

    /// Every text that is kept and still checks, each by itself, oldest first.
    pub fn each_checked(&self) -> impl DoubleEndedIterator<Item = Program> {
        self.editions().into_iter().filter_map(|(_, edition)| edition.text.as_ref()?.checked().ok())
    }

    /// The program that a command means if it names none: `main`, or else the only one.
    pub fn unnamed(&self) -> Result<ProgramName, String> {
        unnamed_among(self.in_force().map(|(name, ..)| name))
    }

    /// As [`Catalogue::unnamed`], but a program that has only a shadow counts if there is no `main`.
    pub fn unnamed_shadow(&self) -> Result<ProgramName, String> {
        let has_main = self.text_of(&ProgramName::MAIN).is_some();
        if has_main { Ok(ProgramName::MAIN) } else { unnamed_among(self.shadows.keys()) }
    }

    pub fn linked(&self) -> Result<&Linked, Diagnostics> {
        let link = || {
            // Of two that disagree, the later is blamed.
            let mut texts = Vec::from_iter(self.in_force());
            texts.sort_by_key(|&(_, since, _)| since);
            let programs = Programs::link(texts.into_iter().map(|(.., it)| it.checked()).collect::<Result<_, _>>()?)?;
            Ok(Linked { overview: programs.overview(), programs })
        };
        self.linked.get_or_init(link).as_ref().map_err(Diagnostics::clone)
    }

    /// Those in force, or none if they cannot be linked.
    pub fn checked(&self) -> &[Program] {
        self.linked().map_or(&[], |linked| &linked.programs)
    }

    pub fn has_the_texts_of(&self, other: &Catalogue) -> bool {
        self.in_force().map(|(.., text)| text).eq(other.in_force().map(|(.., text)| text))
    }

    /// What would make these the programs in force.
    pub fn texts_to_become(&self, other: &Catalogue) -> NewTexts {
        let removed = self.in_force().map(|(name, ..)| (name.clone(), None));
        removed.chain(other.in_force().map(|(name, _, text)| (name.clone(), Some(text.clone())))).collect()
    }

    pub(super) fn deploy(&mut self, revision: Revision, texts: NewTexts) {
        for (name, text) in texts {
            if self.text_of(&name) != text.as_ref() {
                self.linked = Arc::default();
            }
            self.editions.entry(name).or_default().push(Edition { revision, text });
        }
    }

    /// To the end of each text that this revision has deployed.
    pub(super) fn append(&mut self, revision: Revision, rules: &str) {
        let newest = self.editions.values_mut().filter_map(|all| all.last_mut().filter(|it| it.revision == revision));
        for text in newest.filter_map(|edition| edition.text.as_mut()).filter(|_| !rules.is_empty()) {
            Arc::make_mut(text).text.push_str(rules);
            self.linked = Arc::default();
        }
    }

    /// Keeps all that has been in force since the oldest deploy that is kept.
    pub(super) fn trim(&mut self, oldest: Revision) {
        for editions in self.editions.values_mut() {
            let is_a_past_halt = |it: &[Edition]| {
                it[2].revision <= oldest && it[1].is_halted() && it[0].as_written() == it[2].as_written()
            };
            while let Some(at) = editions.windows(3).position(is_a_past_halt) {
                editions.drain(at + 1..at + 2 + usize::from(editions[at].text == editions[at + 2].text));
            }
            while editions.iter().filter(|it| !it.is_halted()).count() > EDITIONS_KEPT && editions[1].revision <= oldest
            {
                editions.remove(0);
            }
        }
        let removal = |editions: &Vec<Edition>| editions.last().filter(|it| it.text.is_none()).map(|it| it.revision);
        let mut removals = Vec::from_iter(self.editions.values().filter_map(removal));
        removals.sort_unstable();
        if let Some(&newest_to_go) = removals.iter().nth_back(REMOVED_KEPT) {
            self.editions.retain(|_, editions| removal(editions).is_none_or(|at| at > newest_to_go.min(oldest)));
        }
    }

    /// Interleaves the editions of two histories, each given with the revisions of its deploys. At each of those, every
    /// program is what it was in that history, even if the other had changed it just before. These win a tie.
    pub(super) fn add_editions_of(&mut self, other: &Catalogue, [own, theirs]: [Vec<Revision>; 2]) {
        let join = |name: &ProgramName| {
            let mut moments = BTreeMap::new();
            for (catalogue, deploys) in [(other, &theirs), (&*self, &own)] {
                let editions = catalogue.editions_of(name);
                for revision in editions.iter().map(|it| it.revision).chain(deploys.iter().copied()) {
                    moments.insert(revision, editions.iter().rfind(|it| it.revision <= revision));
                }
            }
            let mut joined = Vec::<Edition>::new();
            for (revision, then) in moments {
                let text = then.and_then(|it| it.text.as_ref());
                let was_deployed = then.is_some_and(|it| it.revision == revision);
                if was_deployed || text != joined.last().and_then(|it| it.text.as_ref()) {
                    joined.push(Edition { revision, text: text.cloned() });
                }
            }
            (name.clone(), joined)
        };
        let names = BTreeSet::from_iter(self.editions.keys().chain(other.editions.keys()));
        self.editions = names.into_iter().map(join).filter(|(_, editions)| !editions.is_empty()).collect();
        self.linked = Arc::default();
    }

    pub(super) fn renumber(&mut self, moved: impl Fn(Revision) -> Revision) {
        for editions in self.editions.values_mut() {
            editions.iter_mut().for_each(|edition| edition.revision = moved(edition.revision));
            editions.sort_by_key(|edition| edition.revision);
        }
        self.linked = Arc::default();
    }

    /// For a copy that has just been decoded.
    pub(super) fn share_with(&mut self, other: &Catalogue) {
        if self.has_the_texts_of(other) {
            self.linked = other.linked.clone();
        }
    }
}

fn unnamed_among<'a>(names: impl Iterator<Item = &'a ProgramName>) -> Result<ProgramName, String> {
    let names = Vec::from_iter(names);
    match names[..] {
        [only] => Ok(only.clone()),
        _ if names.first().is_none_or(|first| first.is_main()) => Ok(ProgramName::MAIN),
        _ => Err(format!("say which program with --program: {}", listed(names))),
    }
}

pub fn listed<'a>(names: impl IntoIterator<Item = &'a ProgramName>) -> String {
    Vec::from_iter(names.into_iter().map(ProgramName::as_str)).join(", ")
}
