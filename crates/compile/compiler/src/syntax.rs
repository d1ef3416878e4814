//! Small questions about a checked program.

use poletop_language::{
    Aggregate, Atom, Compare, Comparison, Expr, HeadTerm, Kind, Program, Relation, Role, Rule, Take, Term, VariableId,
};
use poletop_plan::Fold;

/// By relation: whether it is one of the `readers`, or their rules read it. With `through_states`, a reader of a state is
/// taken to read whatever its commands do.
pub fn read_by(program: &Program, readers: impl Fn(&Relation) -> bool, through_states: bool) -> Vec<bool> {
    let mut is_read = Vec::from_iter(program.relations.iter().map(readers));
    let mut has_spread = true;
    while std::mem::take(&mut has_spread) {
        for rule in &program.rules {
            let moves_one = matches!(program.relations[rule.head].role, Role::Commands { state } if is_read[state]);
            if is_read[rule.head] || through_states && moves_one {
                rule.reads().for_each(|atom| has_spread |= !std::mem::replace(&mut is_read[atom.relation], true));
            }
        }
    }
    is_read
}

/// Its variables and literals, left to right.
pub fn leaves(expr: &Expr) -> Vec<&Expr> {
    match expr {
        Expr::Variable(_) | Expr::Literal(_) => vec![expr],
        Expr::Unary(_, operand) => leaves(operand),
        Expr::Binary(_, left, right) => [leaves(left), leaves(right)].concat(),
    }
}

pub fn variables(expr: &Expr) -> impl Iterator<Item = VariableId> {
    leaves(expr).into_iter().filter_map(|leaf| if let Expr::Variable(variable) = leaf { Some(*variable) } else { None })
}

pub fn compared(comparison: &Comparison) -> impl Iterator<Item = VariableId> {
    variables(&comparison.left).chain(variables(&comparison.right))
}

pub fn variable_of(term: &Term) -> Option<VariableId> {
    if let Term::Variable(variable) = term { Some(*variable) } else { None }
}

pub fn measured_variable(rule: &Rule, term: &Term) -> Option<VariableId> {
    variable_of(term).filter(|&variable| rule.variables[variable].measured)
}

/// Of one item for each column, those in the measured columns.
pub fn measured<'a, T>(relation: &Relation, items: &'a [T]) -> impl Iterator<Item = &'a T> {
    items.iter().zip(&relation.columns).filter(|(_, column)| column.measured).map(|(item, _)| item)
}

/// Of one item for each column, those that the skeleton keeps.
pub fn structural<'a, T>(relation: &Relation, items: &'a [T]) -> impl Iterator<Item = &'a T> {
    items.iter().zip(&relation.columns).filter(|(_, column)| !column.measured).map(|(item, _)| item)
}

/// Whether its skeleton rows are cells at run time.
pub fn has_cells(relation: &Relation) -> bool {
    relation.live || relation.kind.is_output()
}

pub fn is_live(program: &Program, atom: &Atom) -> bool {
    program.relations[atom.relation].live
}

/// The value that a binding gives to a column of the head, and how those of many bindings combine.
pub fn contribution(program: &Program, rule: &Rule, column: usize) -> (Expr, Fold) {
    if let (Some(test), HeadTerm::Expr(expr)) = (program.relations[rule.head].running, &rule.terms[column])
        && program.relations[rule.head].columns[column].measured
    {
        // Beside their aggregates, running totals have a key, and a last column for trouble.
        let order = if matches!(test, Compare::Lt | Compare::Le) { Fold::Rising } else { Fold::Falling };
        return (expr.clone(), if column + 1 == rule.terms.len() { Fold::Max } else { order });
    }
    let take = if let (Kind::Output { take }, 1) = (program.relations[rule.head].kind, column) { take } else { None };
    match (&rule.terms[column], take) {
        (HeadTerm::Expr(expr), None) => (expr.clone(), Fold::Group),
        (HeadTerm::Expr(expr), Some(Take::Min)) => (expr.clone(), Fold::Min),
        (HeadTerm::Expr(expr), Some(Take::Max)) => (expr.clone(), Fold::Max),
        (HeadTerm::Aggregate(aggregate, expr), _) => match aggregate {
            Aggregate::Sum => (expr.clone(), Fold::Sum),
            Aggregate::Avg => (expr.clone(), Fold::Avg),
            Aggregate::Min => (expr.clone(), Fold::Min),
            Aggregate::Max => (expr.clone(), Fold::Max),
            Aggregate::Count => (expr.clone(), Fold::Count),
        },
    }
}

/// The contributions to the head's measured columns, or to its structural ones.
pub fn contributions(program: &Program, rule: &Rule, measured: bool) -> (Vec<Expr>, Vec<Fold>) {
    let columns = &program.relations[rule.head].columns;
    (0..columns.len()).filter(|&at| columns[at].measured == measured).map(|at| contribution(program, rule, at)).unzip()
}
