//! A checked program: names resolved, types agreed, rules ordered, and columns told apart as structural or measured.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

pub use poletop_number::{Binary, Compare, Unary};
use serde::{Deserialize, Serialize};

use crate::{Bounds, Diagnostics, Number, ProgramName, Source, Span, Stop, Timing, length_of_time};

/// Static recursion that computes is refused once one stratum has derived this many rows.
pub const MAX_STATIC_ROWS: usize = 2_000_000;
/// The limits on size hold as they are for this many rows of tables and facts, and grow in proportion with more.
const ROWS_WITHIN_LIMITS: usize = 500_000;

/// A limit on what may be derived from so many rows. It is to stop a runaway rule, and not to cap the grid.
pub fn scaled_limit(limit: usize, stored_rows: usize) -> usize {
    limit.max(share_of_limit(limit, stored_rows))
}

/// What so many rows add to the limit of a large grid.
pub fn share_of_limit(limit: usize, stored_rows: usize) -> usize {
    (limit / ROWS_WITHIN_LIMITS).saturating_mul(stored_rows)
}

#[derive(Clone, Debug)]
pub struct Program {
    pub source: Arc<Source>,
    pub name: ProgramName,
    /// Its `program` line, or else the start of its text.
    pub heading: Span,
    /// Where its rules give an output no value it claims [`Take::abstention`], and not its fail-safe.
    pub abstains: bool,
    /// Always includes the table `controller`.
    pub relations: Vec<Relation>,
    /// In source order, `failsafe` rules included; then those that `for` implies, and the unfolded bounds.
    pub rules: Vec<Rule>,
    /// Every view and output, each after all that its rules read. `failsafe` rules are in no stratum.
    pub strata: Vec<Stratum>,
    /// The text literals that stand for ids. Only a grid can say whether they name anything.
    pub named_ids: Vec<NamedId>,
    /// The static view that says which feeder each row of one table is on now.
    pub topology: Option<RelationId>,
    /// From its `lease` and its `pace`.
    pub timing: Timing,
    pub warnings: Diagnostics,
    /// Why it is refused if it is new. One that is in force already goes on running.
    pub hazards: Diagnostics,
}

#[derive(Clone, Debug)]
pub struct NamedId {
    pub table: RelationId,
    pub id: String,
    pub span: Span,
}

/// The table `controller`, whether or not the program declares it.
pub const CONTROLLER: RelationId = 0;

/// An index into [`Program::relations`].
pub type RelationId = usize;
/// An index into [`Program::rules`].
pub type RuleId = usize;
/// An index into [`Rule::variables`].
pub type VariableId = usize;

impl Program {
    pub(crate) fn empty(source: Arc<Source>) -> Program {
        let (relations, rules, strata, named_ids, warnings, hazards) = Default::default();
        let (name, heading, abstains) = Default::default();
        Program {
            source,
            name,
            heading,
            abstains,
            relations,
            rules,
            strata,
            named_ids,
            topology: None,
            timing: Timing::USUAL,
            warnings,
            hazards,
        }
    }

    /// For a program that is not in force yet.
    pub fn refusing_hazards(self) -> Result<Program, Diagnostics> {
        self.hazards.clone().or_accept(self)
    }

    /// Whether this is a table whose key is `id`, so that other rows can name its rows.
    pub fn is_type(&self, relation: RelationId) -> bool {
        let Relation { columns, key_len, .. } = &self.relations[relation];
        *key_len == 1 && columns[0].name == "id" && columns[0].ty == Type::Id(relation)
    }

    /// The line of its file on which a rule starts, and its text with the full stop.
    pub fn quote(&self, rule: RuleId) -> (usize, String) {
        let Rule { span, implied, .. } = &self.rules[rule];
        let text = implied.as_deref().unwrap_or(&self.source.text[span.range()]);
        (self.source.line_and_column(span.start).0, format!("{text}."))
    }

    /// The file that a rule is in, unless that is the program's first.
    pub fn used_file(&self, rule: RuleId) -> Option<String> {
        let (name, start) = self.source.file_at(self.rules[rule].span.start);
        (start > 0).then_some(name)
    }

    /// For a state, the relation that holds its `rate` and `next` candidates.
    pub fn commands_of(&self, state: RelationId) -> Option<RelationId> {
        self.relations.iter().position(|relation| relation.role == Role::Commands { state })
    }

    /// For a timer, the relation that it times. Its rule for `rate` has no other atom.
    pub fn timed_by(&self, timer: RelationId) -> Option<RelationId> {
        let commands = self.commands_of(timer).filter(|_| self.relations[timer].is_timer())?;
        let counting = self.rules.iter().find(|rule| rule.head == commands && rule.negated.is_empty())?;
        Some(counting.atoms.first()?.relation)
    }

    /// Whether the rule tests this atom with `for`.
    pub fn is_timed_in(&self, rule: &Rule, atom: &Atom) -> bool {
        let is_its_timer = |other: &Atom| {
            self.relations[other.relation].is_timer()
                && atom.terms == other.terms[..1]
                && self.timed_by(other.relation) == Some(atom.relation)
        };
        rule.atoms.iter().any(is_its_timer)
    }

    /// For a state through which a missing reading reaches outputs, its commands. Every rule that reads a timer reads its atom too.
    pub fn commands_behind(&self, state: RelationId) -> Option<RelationId> {
        let relation = &self.relations[state];
        (matches!(relation.role, Role::State { .. }) && !relation.stands).then(|| self.commands_of(state))?
    }

    /// If this rule is implied, and faults for want of a timer: the atom that finds that missing.
    pub fn missing_timer(&self, rule: RuleId) -> Option<&Atom> {
        self.rules[rule].negated.iter().find(|atom| self.relations[atom.relation].is_timer())
    }

    /// These relations, and all that their rules read, however indirectly.
    pub fn relations_behind(&self, relations: impl IntoIterator<Item = RelationId>) -> BTreeSet<RelationId> {
        let (mut reached, mut pending) = (BTreeSet::new(), Vec::from_iter(relations));
        while let Some(relation) = pending.pop() {
            if reached.insert(relation) {
                let rules = self.rules.iter().filter(|rule| rule.head == relation);
                pending.extend(rules.flat_map(Rule::reads).map(|atom| atom.relation));
            }
        }
        reached
    }

    /// What its lease, pace and ages mean to an operator, in a sentence each. There are none for a program that declares none.
    pub fn times_in_words(&self) -> Vec<String> {
        let (lease, pace) = (self.timing.promised_age(), self.timing.pace());
        let lease = (lease > Timing::USUAL.promised_age()).then(|| {
            format!(
                "Its lease is {}: a gateway that is cut off keeps its setpoint, and misses a stop, for that long.",
                length_of_time(lease)
            )
        });
        let pace = (pace > Timing::USUAL.pace()).then(|| {
            format!(
                "Its pace is {}: a value that only drifts moves a setpoint no more often. News goes at once.",
                length_of_time(pace)
            )
        });
        let ages = self.relations.iter().filter_map(|input| {
            Some(format!(
                "A setpoint may rest on a reading of `{}` that is {} old.",
                input.name,
                length_of_time(input.fresh?)
            ))
        });
        lease.into_iter().chain(pace).chain(ages).collect()
    }

    /// For a `hold` output, or the commands of a state that is no timer, if it could depend on inputs whose `fresh` is longer than the
    /// lease: the longest of those. Its rules that read them act only once on each of their samples.
    pub fn longest_wait_for_reports(&self, output: RelationId) -> Option<Duration> {
        let acts = match self.relations[output].role {
            Role::Commands { state } => !self.relations[state].is_timer(),
            role => role == Role::Hold,
        };
        let inputs = acts.then(|| self.relations_behind([output])).into_iter().flatten();
        inputs.filter_map(|input| self.relations[input].fresh).max().filter(|&it| it > self.timing.promised_age())
    }

    /// A named program's state is found with or without the program's name before its own.
    pub fn relation_named(&self, name: &str) -> Option<RelationId> {
        let is_its_state = |it: &Relation| it.is_state() && it.name.split_once('.') == Some((self.name.as_str(), name));
        self.relations.iter().position(|relation| relation.name == name || is_its_state(relation))
    }
}

/// Relations that depend on each other, with their rules.
#[derive(Clone, Debug)]
pub struct Stratum {
    pub relations: Vec<RelationId>,
    pub rules: Vec<RuleId>,
    pub recursive: bool,
    /// Whether it is recursive through aggregates. Each row is then computed once, after those that it reads.
    pub sweep: bool,
    /// For a static sweep, its rules cut down to its skeleton, with zero in each aggregate's column.
    pub outline: Vec<Rule>,
}

#[derive(Clone, Debug)]
pub struct Relation {
    pub name: String,
    /// The name after `as`, by which the equipment and the tools know a table or an input. An output takes that as its `name`.
    pub known_as: Option<String>,
    pub kind: Kind,
    pub role: Role,
    pub columns: Vec<Column>,
    /// This many leading columns are the key.
    pub key_len: usize,
    pub home: Home,
    /// An input, or one of its rules reads a live relation.
    pub live: bool,
    /// For a state: outputs take its row as it is. They do not fail safe for the readings behind it, and it bounds no fail-safe.
    pub stands: bool,
    /// For a leased output other than `limit`.
    pub stop: Stop,
    /// For an input that is declared `fresh`: the greatest age of a reading on which a setpoint may rest. Otherwise that is the lease.
    pub fresh: Option<Duration>,
    /// Only on the views of running totals that the compiler adds for itself: how a key is compared with a threshold.
    pub running: Option<Compare>,
    /// The declaration, or the head of the first rule.
    pub span: Span,
}

/// What sets a relation apart from others of its [`Kind`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Plain,
    /// An output that has no fail-safe value: with no setpoint, its device is left as it is.
    Hold,
    /// A view whose rows operators are shown.
    Alarm,
    /// An input that the device's gateway holds. Each value column has a range and a start.
    State {
        kept: bool,
    },
    /// An input that operators give ahead, for spans of time. The gateway offers the present row.
    Schedule,
    /// The hidden state of a `for`, which counts for how long a relation has held.
    Timer {
        /// A fault starts it again. Otherwise it is missing until it can tell whether it has ended.
        is_afresh: bool,
        /// No view tests it. While it is missing it then marks nothing, and implied rules fault wherever it could matter.
        is_direct: bool,
    },
    /// The hidden output that holds a state's candidates. It has the state's columns and then one more, which is 0
    /// for a `rate` and 1 for a `next`. The two kinds share a relation because a mark on either stops both.
    Commands {
        state: RelationId,
    },
}

impl Relation {
    /// Whether these are the values of a reading of this input, each within its range. If not, the reading is missing.
    pub fn admits(&self, values: &[Number]) -> bool {
        let mut columns = self.columns[1..].iter().zip(values);
        1 + values.len() == self.columns.len()
            && columns.all(|(it, &value)| it.range.is_none_or(|range| range.contains(value)))
    }

    pub fn is_state(&self) -> bool {
        matches!(self.role, Role::State { .. } | Role::Timer { .. })
    }

    pub fn is_timer(&self) -> bool {
        matches!(self.role, Role::Timer { .. })
    }

    pub fn is_a_direct_timer(&self) -> bool {
        matches!(self.role, Role::Timer { is_direct: true, .. })
    }

    /// Whether it is an input whose missing reading marks all that could depend on it.
    pub fn marks_when_missing(&self) -> bool {
        self.kind == Kind::Input { optional: false } && !self.is_a_direct_timer()
    }

    /// Whether it is an output that is written to equipment, and not the commands of a state.
    pub fn has_setpoints(&self) -> bool {
        self.kind.is_output() && !matches!(self.role, Role::Commands { .. })
    }

    /// The keyword that declares it.
    pub fn noun(&self) -> &'static str {
        match self.role {
            Role::Alarm => "alarm",
            Role::Schedule => "schedule",
            Role::State { .. } | Role::Timer { .. } => "state",
            _ => self.kind.noun(),
        }
    }

    /// For an input or output, the table whose rows are its devices.
    pub fn device_table(&self) -> Option<RelationId> {
        match (self.kind, self.columns.first()?.ty) {
            (Kind::Input { .. } | Kind::Output { .. }, Type::Id(table)) => Some(table),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Table,
    Fact,
    Input { optional: bool },
    Output { take: Option<Take> },
    View,
}

impl Kind {
    pub fn is_input(self) -> bool {
        matches!(self, Kind::Input { .. })
    }

    pub fn is_output(self) -> bool {
        matches!(self, Kind::Output { .. })
    }

    /// Its rows are in the grid.
    pub fn is_stored(self) -> bool {
        matches!(self, Kind::Table | Kind::Fact)
    }

    /// Its rows come from rules.
    pub fn is_derived(self) -> bool {
        matches!(self, Kind::View | Kind::Output { .. })
    }

    /// The keyword that declares it.
    pub fn noun(self) -> &'static str {
        match self {
            Kind::Table => "table",
            Kind::Fact => "fact",
            Kind::Input { .. } => "input",
            Kind::Output { .. } => "output",
            Kind::View => "view",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Take {
    Min,
    Max,
}

impl From<Take> for poletop_plan::Take {
    fn from(take: Take) -> poletop_plan::Take {
        if take == Take::Min { poletop_plan::Take::Min } else { poletop_plan::Take::Max }
    }
}

impl Take {
    /// See [`poletop_plan::Take::abstention`].
    pub fn abstention(self) -> Number {
        poletop_plan::Take::from(self).abstention()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    /// With the row that this column names.
    At(usize),
    Everywhere,
    /// An undeclared view: the compiler chooses.
    Free,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub measured: bool,
    /// For a type written `LOW..HIGH`.
    pub range: Option<Bounds>,
    /// For a value column of a state.
    pub start: Option<Number>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Type {
    Number,
    Text,
    /// The id of a row of this table.
    Id(RelationId),
}

/// Ids are text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    Number(Number),
    Text(Arc<str>),
}

impl Value {
    pub fn as_number(&self) -> Option<Number> {
        if let Value::Number(number) = self { Some(*number) } else { None }
    }

    pub fn as_text(&self) -> Option<&Arc<str>> {
        if let Value::Text(text) = self { Some(text) } else { None }
    }
}

#[derive(Clone, Debug)]
pub struct Rule {
    pub head: RelationId,
    pub failsafe: bool,
    /// One for each column of the head. Outside an aggregate, the test of the column's range is part of the expression.
    pub terms: Vec<HeadTerm>,
    pub atoms: Vec<Atom>,
    pub negated: Vec<Atom>,
    /// Each after those whose variables it uses.
    pub assignments: Vec<Assignment>,
    pub comparisons: Vec<Comparison>,
    pub variables: Vec<Variable>,
    pub span: Span,
    /// The text of a rule that nobody wrote: one that `for` stands for, or an unfolding.
    pub implied: Option<String>,
    /// A binding of an unfolding that faults gives no row, and nothing more. The rule that was written deals with the fault.
    pub is_unfolded: bool,
}

impl Rule {
    /// The positive atoms, and then the negated ones.
    pub fn reads(&self) -> impl Iterator<Item = &Atom> {
        self.atoms.iter().chain(&self.negated)
    }

    pub fn aggregates(&self) -> bool {
        self.terms.iter().any(|term| matches!(term, HeadTerm::Aggregate(..)))
    }
}

#[derive(Clone, Debug)]
pub struct Variable {
    /// `_` for each underscore of a positive atom.
    pub name: String,
    pub ty: Type,
    pub measured: bool,
}

#[derive(Clone, Debug)]
pub enum HeadTerm {
    Expr(Expr),
    /// With what each binding brings to it. For `count` that is zero.
    Aggregate(Aggregate, Expr),
}

impl HeadTerm {
    /// What one binding gives this column.
    pub fn expr(&self) -> &Expr {
        let (HeadTerm::Expr(expr) | HeadTerm::Aggregate(_, expr)) = self;
        expr
    }

    pub fn aggregate(&self) -> Option<Aggregate> {
        if let HeadTerm::Aggregate(aggregate, _) = self { Some(*aggregate) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Aggregate {
    Sum,
    Avg,
    Min,
    Max,
    Count,
}

#[derive(Clone, Debug)]
pub struct Atom {
    pub relation: RelationId,
    pub terms: Vec<Term>,
    pub span: Span,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Term {
    Variable(VariableId),
    Literal(Value),
    /// `_` in a negated atom. In a positive atom it is a variable of its own.
    Any,
}

#[derive(Clone, Debug)]
pub struct Assignment {
    pub variable: VariableId,
    pub value: Expr,
    pub span: Span,
}

#[derive(Clone, Debug)]
pub struct Comparison {
    pub left: Expr,
    pub op: Compare,
    pub right: Expr,
    pub span: Span,
}

/// Nested no deeper than the checks allow, so plain recursion over it is safe. `clamp` has become `min` and `max`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Expr {
    Variable(VariableId),
    Literal(Value),
    Unary(Unary, Box<Expr>),
    Binary(Binary, Box<Expr>, Box<Expr>),
}

impl Expr {
    pub fn number(number: Number) -> Expr {
        Expr::Literal(Value::Number(number))
    }

    /// Visits every use of a variable.
    pub fn each_variable(&self, visit: &mut impl FnMut(VariableId)) {
        match self {
            Expr::Variable(variable) => visit(*variable),
            Expr::Literal(_) => {}
            Expr::Unary(_, operand) => operand.each_variable(visit),
            Expr::Binary(_, left, right) => [left, right].iter().for_each(|operand| operand.each_variable(visit)),
        }
    }

    /// Whether it has a measured variable, given those of its rule.
    pub fn is_measured(&self, variables: &[Variable]) -> bool {
        let mut measured = false;
        self.each_variable(&mut |variable| measured |= variables[variable].measured);
        measured
    }
}
