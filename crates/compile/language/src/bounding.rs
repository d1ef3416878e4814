//! Which rules bound an output's fail-safe value, though they are not `failsafe` rules. Under a `take`, each does that a
//! gateway can work out with no sensor and no host, so that losing those lifts no limit which never depended on them.

use std::collections::BTreeSet;

use crate::{Compare, Expr, HeadTerm, Kind, Number, Program, RelationId, Role, Rule, RuleId, Term};

impl Program {
    /// Whether it does so and reads nothing live.
    pub fn bounds_failsafe(&self, rule: &Rule) -> bool {
        self.is_under_a_take(rule) && rule.reads().all(|atom| !self.relations[atom.relation].live)
    }

    /// Those that do so and read their device's own schedules.
    pub fn scheduled_bounds(&self) -> Vec<RuleId> {
        let is_one = |&id: &RuleId| self.is_under_a_take(&self.rules[id]) && !self.bounds_failsafe(&self.rules[id]);
        self.self_sufficient_rules().into_iter().filter(is_one).collect()
    }

    /// The [unfoldings](Program::unfoldings) by which a fact or a schedule does so.
    pub(crate) fn unfolded_bounds(&self) -> Vec<Rule> {
        let (columns, mut all) = (self.device_columns(), self.unfoldings());
        let has_an_order = |rule: &Rule| rule.atoms.iter().any(|atom| self.order_behind(atom.relation).is_some());
        all.retain(|rule| self.is_under_a_take(rule) && self.keeps_to(rule, 0, &columns) && has_an_order(rule));
        all
    }

    /// The names of the outputs that schedules bound, some perhaps twice.
    pub fn scheduled_outputs(&self) -> impl Iterator<Item = &str> {
        self.scheduled_bounds().into_iter().map(|rule| &*self.relations[self.rules[rule].head].name)
    }

    /// The rules by which a fact or a schedule may hold a device back, and that bound nothing for want of a `take`. Each comes
    /// with that relation.
    pub fn loose_restraints(&self) -> Vec<(RuleId, RelationId)> {
        let loose = |id: RuleId| {
            let rule = &self.rules[id];
            let order = rule.atoms.iter().find_map(|atom| self.order_behind(atom.relation))?;
            (!self.is_under_a_take(rule) && self.may_hold_back(rule)).then_some((id, order))
        };
        self.self_sufficient_rules().into_iter().filter_map(loose).collect()
    }

    /// A fact or a schedule that gives the relation rows.
    fn order_behind(&self, relation: RelationId) -> Option<RelationId> {
        let (mut reached, mut pending) = (BTreeSet::from([relation]), vec![relation]);
        while let Some(id) = pending.pop() {
            if self.relations[id].kind == Kind::Fact || self.relations[id].role == Role::Schedule {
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

    /// The rules of leased outputs that read nothing live but their device's own schedules, through any views.
    fn self_sufficient_rules(&self) -> Vec<RuleId> {
        let columns = self.device_columns();
        let is_one = |&id: &RuleId| {
            let (rule, head) = (&self.rules[id], &self.relations[self.rules[id].head]);
            !rule.failsafe && head.kind.is_output() && head.role == Role::Plain && self.keeps_to(rule, 0, &columns)
        };
        (0..self.rules.len()).filter(is_one).collect()
    }

    fn is_under_a_take(&self, rule: &Rule) -> bool {
        let head = &self.relations[rule.head];
        matches!(head.kind, Kind::Output { take: Some(_) }) && head.role == Role::Plain && !rule.failsafe
    }

    /// By relation: any column that names the one device whose schedules are all the readings behind a row. A recursion has none.
    pub(crate) fn device_columns(&self) -> Vec<Option<usize>> {
        let mut columns = Vec::from_iter(self.relations.iter().map(|it| (it.role == Role::Schedule).then_some(0)));
        for stratum in self.strata.iter().filter(|stratum| !stratum.recursive) {
            let view: RelationId = stratum.relations[0];
            let is_kept =
                |&column: &usize| stratum.rules.iter().all(|&it| self.keeps_to(&self.rules[it], column, &columns));
            let is_structural = |&column: &usize| !self.relations[view].columns[column].measured;
            columns[view] = (0..self.relations[view].columns.len()).filter(is_structural).find(is_kept);
        }
        columns
    }

    /// Whether each live atom of the rule is about the schedules of the device in this column of its head.
    fn keeps_to(&self, rule: &Rule, column: usize, device_columns: &[Option<usize>]) -> bool {
        rule.reads().filter(|atom| self.relations[atom.relation].live).all(|atom| {
            let read = match device_columns[atom.relation].map(|column| &atom.terms[column]) {
                Some(Term::Variable(variable)) => Expr::Variable(*variable),
                Some(Term::Literal(id)) => Expr::Literal(id.clone()),
                Some(Term::Any) | None => return false,
            };
            matches!(&rule.terms[column], HeadTerm::Expr(own) if equals_of(rule, read).contains(own))
        })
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
