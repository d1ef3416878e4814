//! The localized rules of one part, in the form that the engine runs.
//!
//! The compiler has already done every join on structure, so no keys are left. A *cell* stands for one skeleton row
//! of a live relation, and holds that row's measured columns. Cells are numbered in this order: readings, constants,
//! what each child sends, the steps of the up pass, what the parent sends, the steps of the down pass.

use std::sync::Arc;

use poletop_number::{Bounds, Compare};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Formula, Lane, Limit, Rows, Take};

/// A number's millionths, or a text's rank among the texts of its scope.
pub type Word = i64;
/// In place of a value that cannot be computed.
pub const FAULT: Word = Word::MIN;

pub type CellId = u32;
/// A template's measured variables come first, then a derivation's constants.
pub type Register = u32;
/// For each measured column of a relation, the range that it is declared with, if any.
pub type Ranges = Arc<[Option<Bounds>]>;

/// Everything that one part computes. It runs in two passes: up, from readings and children to the parent, and then
/// down, from the parent's answer to children and setpoints.
///
/// For example, take `peak(F, max V) if on(B, F), voltage(B, V)`. A gateway with three buses has three cells of readings,
/// and one step up with three derivations. That step's cell is the gateway's *share* of the peak, and is in `to_parent`.
/// Only a gateway's circuit has readings and setpoints, and only a controller's has children.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Circuit {
    /// For each input of the duty: whether a missing reading leaves its cell empty, not marked.
    pub optional: Vec<bool>,
    /// For each input of the duty: the ranges of its columns. A reading outside them is missing.
    pub reading_ranges: Vec<Ranges>,
    /// The cells that depend on no reading. The compiler has worked them out.
    pub constants: Vec<Cell>,
    pub children: Vec<Child>,
    /// The steps of the pass up, in an order in which each comes after those that it reads.
    pub up: Vec<Step>,
    pub to_parent: Vec<Field>,
    pub from_parent: Vec<Field>,
    /// The steps of the pass down, which may also read any cell of the pass up.
    pub down: Vec<Step>,
    /// For each output of the duty, the cell of its candidates.
    pub setpoints: Vec<CellId>,
    /// The rows of declared views that live here. Only tests read them: `watch` works rows out from readings.
    pub views: Vec<View>,
    pub templates: Vec<Arc<Template>>,
    /// How each relation's rows combine: one fold for each measured column.
    pub merges: Vec<Arc<[Fold]>>,
    /// For each merge, the ranges of its finished rows. A total outside its range is a fault.
    pub merge_ranges: Vec<Ranges>,
    /// Each `for` that a step tests.
    pub timer_tests: Vec<TimerTest>,
}

/// One `hot(I) for 8 s`, which is short for `hot(I), t(I, 8)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimerTest {
    /// The cell that the rule gives rows to.
    pub step: CellId,
    pub atom: CellId,
    pub timer: CellId,
    /// What the timer shows at its end, which is its time in microseconds.
    pub end: Word,
}

/// The content of a cell: some rows of equal width, or a *mark*, which says that a reading behind it is missing or a
/// rule has faulted. Whatever depends on a marked cell is marked too, so it needs no rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    pub marked: bool,
    pub count: u32,
    pub words: SmallVec<[Word; 3]>,
}

impl Cell {
    pub fn mark() -> Cell {
        Cell { marked: true, ..Cell::default() }
    }

    #[inline]
    pub fn row(&self, row: usize) -> &[Word] {
        let width = self.words.len() / self.count.max(1) as usize;
        &self.words[row * width..][..width]
    }

    #[inline]
    pub fn rows(&self) -> impl Iterator<Item = &[Word]> {
        let count = self.count as usize;
        let width = if count > 1 { self.words.len() / count } else { self.words.len() };
        (0..count).map(move |row| &self.words[row * width..][..width])
    }
}

/// What a part receives from one of its children, and what it sends back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Child {
    pub up: Vec<Field>,
    pub down: Vec<Field>,
    /// The rows that it would send with no readings in its subtree.
    pub silent: Rows,
    /// For each field that comes up from a gateway. A site has none.
    pub limits: Arc<[Limit]>,
}

/// One cell's place in a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub cell: CellId,
    pub width: u32,
    /// No readings can give the cell more rows than this, so a frame that does is refused.
    pub most_rows: u32,
    /// A bit for each column that nobody beyond reads. It arrives as zero, and rows that then look alike stay apart,
    /// so that an aggregate still counts each.
    pub unread: u64,
    /// For a cell that goes up, the lane of the readings behind it.
    pub lane: Lane,
    /// Whether a timer could depend on it, so that frames carry its last few seconds too.
    pub is_timed: bool,
}

impl Field {
    /// The most words that it can add to a frame, with its status and its count of rows as one each.
    pub fn most_words(&self) -> usize {
        (self.most_rows as usize).saturating_mul(self.width as usize).saturating_add(2)
    }
}

/// Computes one cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// An index into [`Circuit::merges`].
    pub merge: u32,
    /// False if the result is this subtree's share only, for the parent to merge with others.
    pub whole: bool,
    /// If not zero, this many steps from here on depend on each other, and are repeated until none changes.
    pub cycle: u32,
    /// Cells that hold shares of the result.
    pub shares: Vec<CellId>,
    pub derivations: Vec<Derivation>,
}

impl Step {
    /// Every cell that its result depends on, some perhaps more than once.
    pub fn reads(&self) -> impl Iterator<Item = CellId> {
        self.shares.iter().copied().chain(self.derivations.iter().flat_map(Derivation::reads))
    }
}

/// What becomes of a column when two rows agree in all their [`Fold::Group`] columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fold {
    Group,
    Min,
    Max,
    Count,
    Sum,
    Avg,
    /// The first column of a cell of *running totals*, and its only group column. In the whole cell the rows are in this
    /// order, each includes all those before it, and they stay in the form of a share.
    Rising,
    Falling,
}

impl Fold {
    pub fn is_group(self) -> bool {
        matches!(self, Fold::Group | Fold::Rising | Fold::Falling)
    }

    pub fn are_running(folds: &[Fold]) -> bool {
        matches!(folds.first(), Some(Fold::Rising | Fold::Falling))
    }

    /// The words in each row of a whole cell, or of a share.
    pub fn width(folds: &[Fold], whole: bool) -> usize {
        if whole && !Fold::are_running(folds) { folds.len() } else { folds.iter().map(|it| it.share_width()).sum() }
    }

    /// The words that it takes in a share. A total has two, since only the final one must be in range.
    pub fn share_width(self) -> usize {
        match self {
            Fold::Group | Fold::Rising | Fold::Falling | Fold::Min | Fold::Max | Fold::Count => 1,
            Fold::Sum => 2,
            Fold::Avg => 3,
        }
    }
}

/// A rule with all its structural variables bound. Each is evaluated at exactly one node of the tree.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Derivation {
    /// An index into [`Circuit::templates`].
    pub template: u32,
    /// One for each of the template's atoms.
    pub cells: SmallVec<[CellId; 4]>,
    pub constants: SmallVec<[Word; 2]>,
    pub negated: Vec<Negated>,
}

impl Derivation {
    pub fn reads(&self) -> impl Iterator<Item = CellId> {
        self.cells.iter().copied().chain(self.negated.iter().map(|negated| negated.cell))
    }
}

/// A cell that a negated atom could match.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Negated {
    /// An index into [`Template::negations`].
    pub negation: u32,
    pub cell: CellId,
    /// The cell's structural columns in which the atom has a measured variable.
    pub key: SmallVec<[Word; 1]>,
}

/// What is left of a rule once its structure is known.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Template {
    pub variables: u32,
    /// For each live atom, its measured columns.
    pub atoms: Vec<Vec<Pattern>>,
    pub assignments: Vec<(Register, Formula)>,
    pub tests: Vec<(Formula, Compare, Formula)>,
    pub negations: Vec<Negation>,
    /// For each measured column.
    pub head: Vec<Formula>,
    /// For each atom and then each negation: whether its cells are in the order of their first column.
    pub ordered: Vec<bool>,
    pub mode: Mode,
}

impl Template {
    pub fn formulas(&self) -> impl Iterator<Item = &Formula> {
        let tested = self.tests.iter().flat_map(|(left, _, right)| [left, right]);
        let of_mode = match &self.mode {
            Mode::Plain | Mode::Latch(_) => None,
            Mode::Collect { structural_key } => structural_key.as_ref(),
            Mode::LookUp { threshold, .. } => Some(threshold),
        };
        self.assignments.iter().map(|(_, formula)| formula).chain(tested).chain(&self.head).chain(of_mode)
    }
}

/// An aggregate over an inequality, `Key <= Threshold`, is planned as two rules. One collects rows into a cell of running
/// totals by key, and the other looks up each threshold there.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    #[default]
    Plain,
    /// Its head is the key, the values, and a last column for [`Trouble`]. A fault must reach only the thresholds that
    /// its key passes, so it gives a row that says so, and does not mark the cell.
    Collect {
        /// The key, if the skeleton decides the inequality. Then a mark is treated in the same way.
        structural_key: Option<Formula>,
    },
    /// Its last atom is the cell of running totals. It gives rows in the form of a share.
    LookUp {
        test: Compare,
        threshold: Formula,
        /// Whether the skeleton decides the inequality.
        is_structural: bool,
        /// For each column of the head.
        sources: Vec<Source>,
    },
    /// A rule of an output that reads a state. If the output is marked, and this reads no mark, its row still tightens the output.
    Latch(Take),
}

impl Mode {
    /// Whether each binding gives one row.
    pub fn is_plain(&self) -> bool {
        matches!(self, Mode::Plain | Mode::Latch(_))
    }
}

/// Where a rule that looks up running totals gets one column of its head.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// From the column's formula.
    Own,
    /// The next running total, which has this fold.
    Total(Fold),
    /// From the column's formula, to be folded in as many times as the next running total counts.
    Repeated(Fold),
}

/// The last column of a cell of running totals, which keeps the greatest. It is 0 if all is well.
pub enum Trouble {
    /// It counts if the rest of the rule that looks it up holds.
    Fault = 1,
    /// It always counts.
    Mark = 2,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pattern {
    Any,
    Bind(Register),
    Equal(Register),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Negation {
    /// What [`Negated::key`] is compared with.
    pub key: Vec<Register>,
    /// What each measured column is compared with, if anything.
    pub columns: Vec<Option<Register>>,
}

/// A skeleton row of a declared view, delivered to its home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub name: Arc<str>,
    /// The structural columns, as text.
    pub key: Vec<Arc<str>>,
    pub cell: CellId,
    /// Whether it is declared as an `alarm`, whose rows operators are shown.
    pub alarm: bool,
}
