//! Which rules bound an output's fail-safe value, though they are not `failsafe` rules. Under a `take`, each does that a
//! gateway can work out with no sensor and no host, so that losing those lifts no limit which never depended on them.
//!
//! What a gateway then knows are its devices' *own rows*: those of their schedules, states and timers. It also has the states and timers
//! of each device's bus, unless the grid puts the two behind different gateways. Those rows then count as missing.

use std::collections::{BTreeMap, BTreeSet};

use crate::dependence::Dependence;
use crate::unfolding::Found;
use crate::{Atom, Compare, Expr, HeadTerm, Kind, LIMIT, Number, Program, Relation, RelationId, Role, Rule, RuleId};
use crate::{Column, Take, Term, Type};

const BUS: &str = "bus";

/// The rules by which devices' own rows bound their fail-safes.
#[derive(Clone, Debug, Default)]
pub struct OwnBounds {
    /// Of outputs.
    pub rules: Vec<RuleId>,
    /// The live views that those read.
    pub views: BTreeSet<RelationId>,
    /// The views of sensors that those test with `for`. Each is taken to hold wherever it could, so that its timer alone decides.
    pub assumed: BTreeSet<RelationId>,
}

/// Which relations have rows that depend on nothing live but one device's own.
pub(crate) struct OwnRows<'p> {
    program: &'p Program,
    /// By relation: any column that names that device. A recursion has none.
    device_columns: Vec<Option<usize>>,
    /// Those that count as a device's own if they are its bus's.
    of_its_bus: Option<Box<OwnRows<'p>>>,
}

impl Program {
    /// Whether it does so and reads nothing live.
    pub fn bounds_failsafe(&self, rule: &Rule) -> bool {
        self.is_under_a_take(rule) && rule.reads().all(|atom| !self.relations[atom.relation].live)
    }

    /// The states and timers of buses that could bound a fail-safe.
    pub fn states_of_buses(&self) -> impl Iterator<Item = RelationId> {
        let is_one = |it: &Relation| is_a_bounding_state(it) && self.table_of(it) == Some(BUS);
        (0..self.relations.len()).filter(move |&id| is_one(&self.relations[id]))
    }

    /// If this is a table of devices that are each on a bus: the column that says which.
    pub fn bus_column(&self, table: RelationId) -> Option<usize> {
        let table = Some(&self.relations[table]).filter(|it| self.is_type(table) && it.name != BUS)?;
        let names_a_bus = |it: &Column| matches!(it.ty, Type::Id(bus) if self.relations[bus].name == BUS);
        table.columns.iter().position(|it| it.name == BUS && names_a_bus(it))
    }

    pub fn own_bounds(&self) -> OwnBounds {
        let [scheduled, all] = [OwnRows::of_schedules(self), OwnRows::with_buses(self)];
        let is_one = |&id: &RuleId| {
            let rule = &self.rules[id];
            let own = if self.is_bounded_by_states(rule.head) { &all } else { &scheduled };
            self.is_under_a_take(rule) && !self.bounds_failsafe(rule) && own.are_all_that_is_read(rule)
        };
        let mut bounds = OwnBounds { rules: (0..self.rules.len()).filter(is_one).collect(), ..OwnBounds::default() };
        let mut pending = Vec::from_iter(bounds.rules.iter().map(|&id| &self.rules[id]));
        while let Some(rule) = pending.pop() {
            let is_a_live_view = |&id: &RelationId| self.relations[id].live && self.relations[id].kind == Kind::View;
            for view in rule.reads().map(|atom| atom.relation).filter(is_a_live_view) {
                if !all.has(view) {
                    bounds.assumed.insert(view);
                } else if bounds.views.insert(view) {
                    pending.extend(self.rules.iter().filter(|rule| rule.head == view));
                }
            }
        }
        bounds
    }

    /// The [unfoldings](Program::unfoldings) by which a fact or an own row does so.
    pub(crate) fn unfolded_bounds(&self) -> Found<Rule> {
        let mut found = Found::default();
        for (own, by_states) in [(OwnRows::of_schedules(self), false), (OwnRows::with_buses(self), true)] {
            let is_a_cause = |it: &Relation| is_an_order(it) || by_states && is_a_bounding_state(it);
            let is_to_unfold = |it: &Rule| self.is_under_a_take(it) && self.is_bounded_by_states(it.head) == by_states;
            let earlier = found.all.len();
            self.unfoldings_down_to(&own, is_a_cause, is_to_unfold, &mut found);
            let is_a_bound = |it: &Rule| own.are_all_that_is_read(it) && self.first_behind(it, is_a_cause).is_some();
            found.all.extract_if(earlier.., |rule| !is_a_bound(rule)).for_each(drop);
        }
        found
    }

    /// The names of the outputs whose fail-safes change with their devices' own rows, some perhaps twice.
    pub fn outputs_with_own_bounds(&self) -> impl Iterator<Item = &str> {
        self.own_bounds().rules.into_iter().map(|rule| &*self.relations[self.rules[rule].head].name)
    }

    /// The rules by which a fact or a schedule may hold a device back, and that bound nothing for want of a `take`. Each comes
    /// with that relation, which no `failsafe` rule of the output needs.
    pub fn loose_restraints(&self) -> Vec<(RuleId, RelationId)> {
        self.loose_rules(&OwnRows::of_schedules(self), is_an_order)
    }

    /// The same of states.
    pub(crate) fn loose_latches(&self) -> Vec<(RuleId, RelationId)> {
        self.loose_rules(&OwnRows::of_all(self), |it| is_a_bounding_state(it) && !it.is_timer())
    }

    /// The other rules of leased outputs that read a state, each with the way in which its output is tightened. A gateway cannot
    /// work them out alone. But while hosts answer, each binding that lacks no reading goes on holding an output that lacks one.
    pub fn latches(&self) -> BTreeMap<RuleId, Take> {
        if !self.relations.iter().any(is_a_latch) {
            return BTreeMap::new();
        }
        let (own, reads_a_latch) = (OwnRows::of_all(self), self.readers_of_latches());
        let latch = |(id, rule): (RuleId, &Rule)| {
            let head = &self.relations[rule.head];
            let Kind::Output { take } = head.kind else { return None };
            let is_leased = head.role == Role::Plain && !rule.failsafe && self.is_bounded_by_states(rule.head);
            let is_an_own_bound = take.is_some() && own.are_all_that_is_read(rule);
            let take = take.or((head.known_name() == LIMIT).then_some(Take::Min));
            Some((id, take.filter(|_| is_leased && !is_an_own_bound && reads_a_latch(rule))?))
        };
        self.rules.iter().enumerate().filter_map(latch).collect()
    }

    /// Tells whether a rule reads a state other than a timer, however indirectly.
    pub(crate) fn readers_of_latches(&self) -> impl Fn(&Rule) -> bool {
        let dependence = Dependence::within_a_run(self);
        move |rule| {
            dependence.behind(rule.reads().map(|it| it.relation)).iter().any(|&it| is_a_latch(&self.relations[it]))
        }
    }

    fn loose_rules(&self, own: &OwnRows, is_a_cause: fn(&Relation) -> bool) -> Vec<(RuleId, RelationId)> {
        let loose = |(id, rule): (RuleId, &Rule)| {
            let head = &self.relations[rule.head];
            let lacks_a_take = !rule.failsafe && head.kind == Kind::Output { take: None } && head.role == Role::Plain;
            let is_loose = lacks_a_take && own.are_all_that_is_read(rule) && self.may_hold_back(rule);
            let failsafes = self.rules.iter().filter(|other| other.failsafe && other.head == rule.head);
            let is_ignored = |cause: &Relation| {
                failsafes.clone().all(|failsafe| self.first_behind(failsafe, |it| it.name == cause.name).is_none())
            };
            Some((id, is_loose.then(|| self.first_behind(rule, |it| is_a_cause(it) && is_ignored(it)))??))
        };
        self.rules.iter().enumerate().filter_map(loose).collect()
    }

    /// Such a relation that gives the rule rows.
    fn first_behind(&self, rule: &Rule, is_wanted: impl Fn(&Relation) -> bool) -> Option<RelationId> {
        let mut pending = Vec::from_iter(rule.atoms.iter().rev().map(|atom| atom.relation));
        let mut reached = BTreeSet::from_iter(pending.iter().copied());
        while let Some(id) = pending.pop() {
            if is_wanted(&self.relations[id]) {
                return Some(id);
            }
            let atoms = self.rules.iter().filter(|rule| rule.head == id).flat_map(|rule| &rule.atoms);
            pending.extend(atoms.map(|atom| atom.relation).filter(|&read| reached.insert(read)));
        }
        None
    }

    /// It does not if it gives a table's own number, such as a rating, or if each fail-safe is zero or the rule's literal.
    fn may_hold_back(&self, rule: &Rule) -> bool {
        let value = rule.terms[1].expr();
        let mut tables = rule.atoms.iter().filter(|atom| self.relations[atom.relation].kind == Kind::Table);
        let is_a_rating =
            matches!(value, Expr::Variable(it) if tables.any(|atom| atom.terms.contains(&Term::Variable(*it))));
        let is_as_low =
            |other: &Expr| *other == Expr::number(Number::ZERO) || matches!(other, Expr::Literal(_)) && other == value;
        let mut failsafes = self.rules.iter().filter(|other| other.failsafe && other.head == rule.head);
        !is_a_rating && !failsafes.all(|failsafe| is_as_low(failsafe.terms[1].expr()))
    }

    fn is_under_a_take(&self, rule: &Rule) -> bool {
        let head = &self.relations[rule.head];
        matches!(head.kind, Kind::Output { take: Some(_) }) && head.role == Role::Plain && !rule.failsafe
    }

    /// A state that has lost its sensors must never be what keeps power on.
    fn is_bounded_by_states(&self, output: RelationId) -> bool {
        let output = &self.relations[output];
        output.known_name() != LIMIT || output.kind != Kind::Output { take: Some(Take::Max) }
    }
}

pub(crate) fn is_an_order(relation: &Relation) -> bool {
    relation.kind == Kind::Fact || relation.role == Role::Schedule
}

fn is_a_latch(relation: &Relation) -> bool {
    is_a_bounding_state(relation) && !relation.is_timer()
}

fn is_a_bounding_state(relation: &Relation) -> bool {
    relation.is_state() && !relation.stands
}

fn is_a_row_of_its_gateway(relation: &Relation) -> bool {
    relation.role == Role::Schedule || is_a_bounding_state(relation)
}

impl<'p> OwnRows<'p> {
    pub fn of_schedules(program: &'p Program) -> Self {
        OwnRows::of(program, |it| it.role == Role::Schedule, None)
    }

    pub fn of_all(program: &'p Program) -> Self {
        OwnRows::of(program, is_a_row_of_its_gateway, None)
    }

    fn with_buses(program: &'p Program) -> Self {
        OwnRows::of(program, is_a_row_of_its_gateway, Some(OwnRows::of(program, is_a_bounding_state, None).into()))
    }

    fn of(program: &'p Program, is_own: impl Fn(&Relation) -> bool, of_its_bus: Option<Box<Self>>) -> Self {
        let device_columns = program.relations.iter().map(|it| is_own(it).then_some(0)).collect();
        let mut own = OwnRows { program, device_columns, of_its_bus };
        for stratum in program.strata.iter().filter(|stratum| !stratum.recursive) {
            let (view, rules) = (stratum.relations[0], stratum.rules.iter().map(|&id| &program.rules[id]));
            let columns = &program.relations[view].columns;
            let mut structural = (0..columns.len()).filter(|&column| !columns[column].measured);
            own.device_columns[view] = structural.find(|&column| rules.clone().all(|it| own.keeps_to(it, column)));
        }
        own
    }

    pub fn has(&self, relation: RelationId) -> bool {
        self.device_columns[relation].is_some()
    }

    /// Of a rule of an output.
    pub fn are_all_that_is_read(&self, rule: &Rule) -> bool {
        self.keeps_to(rule, 0)
    }

    /// Whether each live atom of the rule is about the own rows of the device in this column of its head.
    fn keeps_to(&self, rule: &Rule, column: usize) -> bool {
        let needed = rule.atoms.iter().filter(|atom| !self.program.is_timed_in(rule, atom)).chain(&rule.negated);
        let is_the_device =
            |term: Expr| matches!(&rule.terms[column], HeadTerm::Expr(own) if equals_of(rule, term).contains(own));
        let is_its_bus = |bus: Expr| {
            let bus = equals_of(rule, bus);
            rule.atoms.iter().any(|atom| {
                let named = self.program.bus_column(atom.relation).and_then(|column| value_of(&atom.terms[column]));
                named.is_some_and(|it| bus.contains(&it)) && value_of(&atom.terms[0]).is_some_and(is_the_device)
            })
        };
        needed.filter(|atom| self.program.relations[atom.relation].live).all(|atom| {
            self.device_in(atom).is_some_and(is_the_device)
                || self.of_its_bus.as_ref().and_then(|it| it.device_in(atom)).is_some_and(is_its_bus)
        })
    }

    fn device_in(&self, atom: &Atom) -> Option<Expr> {
        value_of(&atom.terms[self.device_columns[atom.relation]?])
    }
}

fn value_of(term: &Term) -> Option<Expr> {
    match term {
        Term::Variable(variable) => Some(Expr::Variable(*variable)),
        Term::Literal(id) => Some(Expr::Literal(id.clone())),
        Term::Any => None,
    }
}

/// All that the rule says is equal to this, with itself.
fn equals_of(rule: &Rule, first: Expr) -> Vec<Expr> {
    let compared =
        rule.comparisons.iter().filter(|it| it.op == Compare::Eq).map(|it| [it.left.clone(), it.right.clone()]);
    let assigned = rule.assignments.iter().map(|it| [Expr::Variable(it.variable), it.value.clone()]);
    let (mut pairs, mut equals) = (Vec::from_iter(compared.chain(assigned)), vec![first]);
    while let Some(at) = pairs.iter().position(|pair| pair.iter().any(|side| equals.contains(side))) {
        equals.extend(pairs.swap_remove(at));
    }
    equals
}
