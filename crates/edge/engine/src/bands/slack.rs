//! How far a value may move each way, and how that room is handed back through arithmetic.
//!
//! The rules here are in floating point. They decide only when a value is sent, never what it is.

use poletop_number::{Binary, Bounds, Compare, Unary};
use poletop_plan::{Band, FAULT, Formula, Interval, Word};
use smallvec::SmallVec;

use super::curved;
use crate::arithmetic::{binary, unary};

/// A word's value is in millionths.
pub const ONE: f32 = 1e6;

/// The room below and above a value, in words.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Room {
    pub below: f32,
    pub above: f32,
}

/// The two rooms of a [`Band`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slack {
    pub calm: Room,
    pub firm: Room,
}

impl Room {
    const NONE: Room = Room { below: 0.0, above: 0.0 };
    pub const ANY: Room = Room { below: f32::INFINITY, above: f32::INFINITY };

    fn within(interval: Interval, word: Word) -> Room {
        let side = |end: Word, open: Word| if end == open { f32::INFINITY } else { end.abs_diff(word) as f32 };
        Room { below: side(interval.low, Word::MIN), above: side(interval.high, Word::MAX) }
    }

    fn least(self, other: Room) -> Room {
        Room { below: self.below.min(other.below), above: self.above.min(other.above) }
    }

    fn around(self, word: Word) -> Interval {
        Interval::around(word, self.below as u64, self.above as u64)
    }
}

impl Slack {
    /// Nothing reads the value.
    pub const ANY: Slack = Slack { calm: Room::ANY, firm: Room::ANY };
    /// No band can be derived, so every change is passed on.
    pub const BUSY: Slack = Slack { calm: Room::NONE, firm: Room::ANY };
    /// Any change may make a row come or go.
    pub const NONE: Slack = Slack::firm(Room::NONE);

    const fn firm(room: Room) -> Slack {
        Slack { calm: room, firm: room }
    }

    /// A value that has already left its band is busy until it is given another.
    pub fn within(band: Band, word: Word) -> Slack {
        let room = |interval: Interval, otherwise| match interval.contains(word) {
            true => Room::within(interval, word),
            false => otherwise,
        };
        Slack { calm: room(band.calm, Room::NONE), firm: room(band.firm, Room::ANY) }
    }

    pub fn around(self, word: Word) -> Band {
        Band { calm: self.calm.least(self.firm).around(word), firm: self.firm.around(word) }
    }

    pub fn narrow(&mut self, other: Slack) {
        *self = Slack { calm: self.calm.least(other.calm), firm: self.firm.least(other.firm) };
    }

    fn each(self, change: impl Fn(Room) -> Room) -> Slack {
        Slack { calm: change(self.calm), firm: change(self.firm) }
    }

    /// The slack of `x`, where this is the slack of a value that moves `gain` times as far as `x` does.
    pub fn divided(self, gain: f32) -> Slack {
        let scaled = |side: f32| if gain == 0.0 { f32::INFINITY } else { side / gain.abs() };
        self.each(|Room { below, above }| match gain < 0.0 {
            true => Room { below: scaled(above), above: scaled(below) },
            false => Room { below: scaled(below), above: scaled(above) },
        })
    }

    /// That of each of so many terms of a sum. Each may be keeping an older and wider band, and a row must not come or go
    /// unseen even if all of them are. So only part of the firm room is dealt out.
    pub fn shared(self, terms: f32) -> Slack {
        let firm_terms = if terms > 1.0 { terms * Band::TOLERANCE as f32 } else { terms };
        Slack { calm: self.divided(terms).calm, firm: self.divided(firm_terms).firm }
    }

    /// A value that leaves its declared range takes its row with it.
    pub fn in_range(range: Bounds, word: Word) -> Slack {
        Slack::firm(Room::within(Interval { low: range.low.millionths(), high: range.high.millionths() }, word))
    }

    /// The slack of one candidate for a minimum. All must stay above its lower end, but only the winner below its upper.
    pub fn of_minimum(self, least: Word, candidate: Word) -> Slack {
        let lead = candidate.abs_diff(least) as f32;
        self.each(|room| Room { below: room.below + lead, above: if lead == 0.0 { room.above } else { f32::INFINITY } })
    }

    pub fn of_maximum(self, greatest: Word, candidate: Word) -> Slack {
        self.divided(-1.0).of_minimum(greatest, candidate).divided(-1.0)
    }
}

/// The registers of one binding of a rule, and the slack that each has been left so far.
pub struct Registers<'a> {
    pub values: &'a [Word],
    /// Only the measured variables have one. The registers after them are constants.
    pub slacks: &'a mut [Slack],
}

/// One operator or operand of a formula, under one binding.
#[derive(Clone, Copy)]
struct Node {
    value: Word,
    varies: bool,
    /// How many nodes it has, with those below it.
    size: usize,
}

type Nodes = SmallVec<[Node; 16]>;

/// A formula whose nodes have each been worked out once, every one after its operands. To work an operand out wherever it
/// is needed would multiply the work by the formula's depth.
#[derive(Clone, Copy)]
struct Term<'a>(&'a Formula, &'a [Node]);

impl<'a> Term<'a> {
    fn node(self) -> Node {
        self.1[self.1.len() - 1]
    }

    /// Its only operand.
    fn one(self, operand: &'a Formula) -> Term<'a> {
        Term(operand, &self.1[..self.1.len() - 1])
    }

    fn both(self, left: &'a Formula, right: &'a Formula) -> [Term<'a>; 2] {
        let below = self.one(right);
        let (of_left, of_right) = below.1.split_at(below.1.len() - below.node().size);
        [Term(left, of_left), Term(right, of_right)]
    }
}

impl Registers<'_> {
    fn add_nodes(&self, formula: &Formula, nodes: &mut Nodes) -> Node {
        let first = nodes.len();
        let (value, varies) = match formula {
            Formula::Literal(word) => (*word, false),
            Formula::Register(register) => (self.values[*register as usize], (*register as usize) < self.slacks.len()),
            Formula::Unary(op, operand) => {
                let operand = self.add_nodes(operand, nodes);
                (unary(*op, operand.value).unwrap_or(FAULT), operand.varies)
            }
            Formula::Binary(op, left, right) => {
                let (left, right) = (self.add_nodes(left, nodes), self.add_nodes(right, nodes));
                (binary(*op, left.value, right.value).unwrap_or(FAULT), left.varies || right.varies)
            }
        };
        let node = Node { value, varies, size: nodes.len() - first + 1 };
        nodes.push(node);
        node
    }

    /// Keeps a comparison as true, or as false, as it is.
    pub fn keep_outcome(&mut self, left: &Formula, op: Compare, right: &Formula) {
        let mut nodes = Nodes::new();
        let size = self.add_nodes(left, &mut nodes).size;
        self.add_nodes(right, &mut nodes);
        self.keep_outcome_of(Term(left, &nodes[..size]), op, Term(right, &nodes[size..]));
    }

    fn keep_outcome_of(&mut self, left: Term, op: Compare, right: Term) {
        let slacks = self.of_comparison(left, op, right);
        self.hold_both([left, right], slacks);
    }

    fn of_comparison(&self, left: Term, op: Compare, right: Term) -> [Slack; 2] {
        let difference = i128::from(left.node().value) - i128::from(right.node().value);
        // The comparison changes when the difference passes from `last` to the next word.
        let last = match op {
            Compare::Le | Compare::Gt => 0,
            Compare::Lt | Compare::Ge => -1,
            Compare::Eq | Compare::Ne if difference == 0 => return [Slack::NONE; 2],
            Compare::Eq | Compare::Ne => -i128::from(difference < 0),
        };
        let room = match difference <= last {
            true => Room { above: (last - difference) as f32, ..Room::ANY },
            false => Room { below: (difference - last - 1) as f32, ..Room::ANY },
        };
        self.share(Slack::firm(room), [(left, 1.0), (right, -1.0)])
    }

    /// Narrows the slacks of the formula's variables, so that its value keeps within `slack`. Each operand is visited
    /// once, with all that is asked of it: a second visit would double the work at each level of nesting.
    pub fn hold(&mut self, formula: &Formula, slack: Slack) {
        if slack != Slack::ANY {
            let mut nodes = Nodes::new();
            self.add_nodes(formula, &mut nodes);
            self.hold_term(Term(formula, &nodes), slack);
        }
    }

    fn hold_term(&mut self, term: Term, slack: Slack) {
        match term.0 {
            _ if slack == Slack::ANY => {}
            Formula::Literal(_) => {}
            Formula::Register(register) => {
                self.slacks.get_mut(*register as usize).into_iter().for_each(|own| own.narrow(slack));
            }
            Formula::Unary(op, operand) => {
                let operand = term.one(operand);
                self.hold_term(operand, before_unary(*op, operand.node().value, slack));
            }
            Formula::Binary(op, left, right) => {
                let [left, right] = term.both(left, right);
                let slacks = self.before_binary(*op, left, right, slack);
                self.hold_both([left, right], slacks);
            }
        }
    }

    fn hold_both(&mut self, operands: [Term; 2], slacks: [Slack; 2]) {
        operands.into_iter().zip(slacks).for_each(|(operand, slack)| self.hold_term(operand, slack));
    }

    /// Keeps each divisor, and the operand of each square root, on its side of zero.
    pub fn avoid_faults(&mut self, formula: &Formula) {
        match formula {
            Formula::Literal(_) | Formula::Register(_) => {}
            Formula::Unary(op, operand) => {
                if *op == Unary::Sqrt {
                    self.keep_outcome(operand, Compare::Ge, &Formula::Literal(0));
                }
                self.avoid_faults(operand);
            }
            Formula::Binary(op, left, right) => {
                if matches!(op, Binary::Divide | Binary::Mod) {
                    self.keep_outcome(right, Compare::Ne, &Formula::Literal(0));
                }
                self.avoid_faults(left);
                self.avoid_faults(right);
            }
        }
    }

    /// The slacks of the operands, where `slack` is that of the result.
    fn before_binary(&self, op: Binary, left: Term, right: Term, slack: Slack) -> [Slack; 2] {
        let (a, b) = (left.node().value, right.node().value);
        let (x, y) = (a as f32 / ONE, b as f32 / ONE);
        match op {
            Binary::Add => self.share(slack, [(left, 1.0), (right, 1.0)]),
            Binary::Subtract => self.share(slack, [(left, 1.0), (right, -1.0)]),
            Binary::Multiply if left.node().varies && right.node().varies => curved::before_product(a, b, slack),
            Binary::Multiply => self.share(slack, [(left, y), (right, x)]),
            Binary::Divide if right.node().varies => curved::before_quotient(a, left.node().varies, b, slack),
            Binary::Divide => [slack.divided(1.0 / y), Slack::ANY],
            Binary::Min => before_minimum([left.node(), right.node()], a.min(b), slack),
            Binary::Max => {
                before_minimum([left.node(), right.node()], a.max(b), slack.divided(-1.0)).map(|it| it.divided(-1.0))
            }
            Binary::Mod => {
                let remainder = a.checked_rem_euclid(b).unwrap_or(0) as f32;
                let mut slack = slack;
                slack.narrow(Slack { calm: Room { below: remainder, above: y.abs() * ONE - remainder }, ..Slack::ANY });
                [slack, Slack::BUSY]
            }
            Binary::NotBelow | Binary::NotAbove => {
                let test = if op == Binary::NotBelow { Compare::Ge } else { Compare::Le };
                let [mut value, bound] = self.of_comparison(left, test, right);
                value.narrow(slack);
                [value, bound]
            }
        }
    }

    /// Shares `slack` equally between those of two operands that can move. Each comes with its gain.
    fn share(&self, slack: Slack, operands: [(Term, f32); 2]) -> [Slack; 2] {
        let moving = operands.iter().filter(|(operand, _)| operand.node().varies).count() as f32;
        operands.map(|(_, gain)| slack.divided(gain).shared(moving))
    }
}

/// An operand may rise as it likes beside a constant to which the result may rise.
fn before_minimum([left, right]: [Node; 2], least: Word, slack: Slack) -> [Slack; 2] {
    [(left, right), (right, left)].map(|(own, other)| {
        let is_capped = |room: Room| !other.varies && other.value.abs_diff(least) as f32 <= room.above;
        let capped = slack.each(|room| if is_capped(room) { Room { above: f32::INFINITY, ..room } } else { room });
        capped.of_minimum(least, own.value)
    })
}

/// The slack of the operand, where `slack` is that of the result.
fn before_unary(op: Unary, operand: Word, slack: Slack) -> Slack {
    let size = operand.unsigned_abs() as f32;
    match op {
        Unary::Negate => slack.divided(-1.0),
        Unary::Abs => {
            // If the result may fall to zero, the operand may go on through it.
            let through = |room: Room| if room.below >= size { 2.0 * size + room.above } else { room.below };
            slack.each(|room| Room { below: through(room), ..room }).divided(if operand < 0 { -1.0 } else { 1.0 })
        }
        Unary::Sqrt => {
            let root = (size * ONE).sqrt();
            let below = |side: f32| if side < root { side * (2.0 * root - side) / ONE } else { f32::INFINITY };
            slack.each(|room| Room { below: below(room.below), above: room.above * (2.0 * root + room.above) / ONE })
        }
        Unary::Floor => {
            let fraction = operand.rem_euclid(ONE as Word) as f32;
            let whole = |side: f32| (side / ONE).floor() * ONE;
            slack.each(|room| Room {
                below: whole(room.below) + fraction,
                above: whole(room.above) + ONE - 1.0 - fraction,
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If any operand were visited twice, this would take 2^100 steps.
    #[test]
    fn a_deep_formula_of_any_operator_is_held_in_good_time() {
        use Binary::*;
        for op in [Add, Subtract, Multiply, Divide, Min, Max, Mod, NotBelow, NotAbove] {
            for is_left in [false, true] {
                let nest = |inner, _| {
                    let (inner, other) = (Box::new(inner), Box::new(Formula::Register(0)));
                    if is_left { Formula::Binary(op, inner, other) } else { Formula::Binary(op, other, inner) }
                };
                let (formula, mut slacks) = ((0..100).fold(Formula::Register(0), nest), [Slack::ANY]);
                Registers { values: &[1_000_000], slacks: &mut slacks }.hold(&formula, Slack::NONE);
                assert_ne!(slacks, [Slack::ANY], "{op:?}");
            }
        }
    }
}
