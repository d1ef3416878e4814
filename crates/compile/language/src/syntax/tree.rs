//! A program as it was written. The tree allows more than the language, so that the checks can explain near misses.

use rustc_hash::FxHashSet;

use crate::{Binary, Compare, Kind, Role, Span, Take};

#[derive(Debug, Default)]
pub struct Tree<'a> {
    pub headings: Vec<Heading<'a>>,
    pub declarations: Vec<Declaration<'a>>,
    pub rules: Vec<Rule<'a>>,
    pub times: Vec<TimeStatement<'a>>,
    /// The path of each `use`, with its quotes.
    pub uses: Vec<Name<'a>>,
    /// What the statements that did not parse were about. Nothing is said to be missing for these.
    pub damaged: FxHashSet<&'a str>,
}

#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    pub text: &'a str,
    pub span: Span,
}

#[derive(Debug)]
pub enum Statement<'a> {
    Heading(Heading<'a>),
    Declaration(Declaration<'a>),
    Rule(Rule<'a>),
    Use(Name<'a>),
    Time(TimeStatement<'a>),
}

/// `lease 60 s` or `pace 2 s`.
#[derive(Clone, Copy, Debug)]
pub struct TimeStatement<'a> {
    pub word: Name<'a>,
    pub length: Length<'a>,
}

/// A length of time, such as `500 ms`.
#[derive(Clone, Copy, Debug)]
pub struct Length<'a> {
    pub digits: &'a str,
    pub ms_per_unit: i64,
    pub span: Span,
}

/// `program market`, or `program market abstains`.
#[derive(Clone, Copy, Debug)]
pub struct Heading<'a> {
    pub name: Name<'a>,
    pub abstains: bool,
    pub span: Span,
}

#[derive(Debug)]
pub struct Declaration<'a> {
    /// Without what the clauses add.
    pub kind: Kind,
    pub role: Role,
    pub name: Name<'a>,
    pub columns: Vec<Column<'a>>,
    /// How many columns come before the `;`, and where it is.
    pub semicolon: Option<(usize, Span)>,
    pub clauses: Vec<(Clause<'a>, Span)>,
    pub span: Span,
}

#[derive(Debug)]
pub struct Column<'a> {
    pub name: Name<'a>,
    /// For a range it is `number`.
    pub ty: Option<Name<'a>>,
    pub range: Option<[Signed<'a>; 2]>,
    pub start: Option<Signed<'a>>,
}

/// A number literal in a declaration.
#[derive(Clone, Copy, Debug)]
pub struct Signed<'a> {
    pub negative: bool,
    pub digits: &'a str,
    pub span: Span,
}

#[derive(Clone, Copy, Debug)]
pub enum Clause<'a> {
    At(Name<'a>),
    As(Name<'a>),
    Everywhere,
    Optional,
    Fresh(Length<'a>),
    Take(Take),
    Hold,
    Kept,
    Stands,
    /// With no value, `stop none`.
    Stop(Option<Signed<'a>>),
    Topology,
}

/// The word before the head of a state's rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Rate,
    Next,
}

/// `for 30 s`, after an atom.
#[derive(Clone, Copy, Debug)]
pub struct Lasting<'a> {
    pub digits: &'a str,
    pub seconds_per_unit: i64,
    pub is_afresh: bool,
    pub span: Span,
}

#[derive(Debug)]
pub struct Rule<'a> {
    pub failsafe: bool,
    pub verb: Option<Verb>,
    pub head: Atom<'a>,
    pub body: Vec<Condition<'a>>,
    pub span: Span,
}

#[derive(Debug)]
pub struct Atom<'a> {
    pub name: Name<'a>,
    pub arguments: Vec<Expr<'a>>,
    pub lasting: Option<Lasting<'a>>,
    pub span: Span,
}

#[derive(Debug)]
pub enum Condition<'a> {
    Holds(Atom<'a>),
    Not(Atom<'a>),
    /// Or an assignment; that depends on the rest of the body.
    Compare(Expr<'a>, Compare, Expr<'a>),
}

#[derive(Debug)]
pub struct Expr<'a> {
    pub form: Form<'a>,
    pub span: Span,
}

#[derive(Debug)]
pub enum Form<'a> {
    Variable(&'a str),
    Number(&'a str),
    Text(&'a str),
    /// `count`, or a slip.
    Word(&'a str),
    /// `sum X`, or in a head `sum X * 2`
    Aggregate(&'a str, Box<Expr<'a>>),
    Call(Name<'a>, Vec<Expr<'a>>),
    Negate(Box<Expr<'a>>),
    Binary(Binary, Box<[Expr<'a>; 2]>),
}

impl<'a> Rule<'a> {
    pub fn positive_atoms(&self) -> impl Iterator<Item = &Atom<'a>> {
        self.body.iter().filter_map(|condition| if let Condition::Holds(atom) = condition { Some(atom) } else { None })
    }

    pub fn negated_atoms(&self) -> impl Iterator<Item = &Atom<'a>> {
        self.body.iter().filter_map(|condition| if let Condition::Not(atom) = condition { Some(atom) } else { None })
    }

    pub fn comparisons(&self) -> impl Iterator<Item = (&Expr<'a>, Compare, &Expr<'a>)> {
        self.body.iter().filter_map(|condition| match condition {
            Condition::Compare(left, op, right) => Some((left, *op, right)),
            _ => None,
        })
    }

    /// Every use of a named variable, head first.
    pub fn variables(&self) -> impl Iterator<Item = Name<'a>> {
        let atoms = [&self.head].into_iter().chain(self.positive_atoms()).chain(self.negated_atoms());
        let sides = self.comparisons().flat_map(|(left, _, right)| [left, right]);
        atoms.flat_map(|atom| &atom.arguments).chain(sides).flat_map(Expr::variables)
    }
}

impl<'a> Expr<'a> {
    pub fn operands(&self) -> &[Expr<'a>] {
        match &self.form {
            Form::Variable(_) | Form::Number(_) | Form::Text(_) | Form::Word(_) => &[],
            Form::Aggregate(_, operand) | Form::Negate(operand) => std::slice::from_ref(operand),
            Form::Call(_, arguments) => arguments,
            Form::Binary(_, operands) => &operands[..],
        }
    }

    /// Every use of a named variable, from left to right.
    pub fn variables(&self) -> impl Iterator<Item = Name<'a>> {
        let mut pending = vec![self];
        std::iter::from_fn(move || pending.pop().inspect(|expr| pending.extend(expr.operands().iter().rev())))
            .filter_map(Expr::as_variable)
    }

    /// The named variable that this is, if it is no more than that.
    pub fn as_variable(&self) -> Option<Name<'a>> {
        match self.form {
            Form::Variable(text) if text != "_" => Some(Name { text, span: self.span }),
            _ => None,
        }
    }
}
