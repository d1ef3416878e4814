//! Splits a rule into what the skeleton settles and what is left for run time.

use std::sync::Arc;

use poletop_language::{Atom, Expr, Program, RelationId, Rule, Term, Type, Value, VariableId};
use poletop_plan::{Fold, Formula, Mode, Negation, Pattern, Register, Source, Template};

use crate::skeleton::is_structural_negation;
use crate::syntax::{
    compared, contributions, is_live, measured, measured_variable, structural, variable_of, variables,
};

#[derive(Default)]
pub struct Residual {
    pub template: Arc<Template>,
    /// The structural expressions whose values are a derivation's constants, and whether each is text.
    pub constants: Vec<(Expr, bool)>,
    /// For each atom of the template, its place among the rule's.
    pub atoms: Vec<usize>,
    /// For each negation of the template, its place among the rule's negated atoms.
    pub negated: Vec<usize>,
    /// For each negation, whether each word of its key is text.
    pub text_keys: Vec<Vec<bool>>,
    /// For each atom and then each negation, a bit for each measured column whose value matters.
    pub reads: Vec<u64>,
}

struct Splitter<'a> {
    program: &'a Program,
    rule: &'a Rule,
    /// The measured variables, by register.
    measured: Vec<VariableId>,
    bound: Vec<VariableId>,
    constants: Vec<(Expr, bool)>,
}

impl Residual {
    /// By rule.
    pub fn all(program: &Program) -> Vec<Residual> {
        let mut all = Vec::from_iter(program.rules.iter().map(|rule| Residual::of(program, rule)));
        for (rule, take) in program.latches() {
            Arc::make_mut(&mut all[rule].template).mode = Mode::Latch(take.into());
        }
        all
    }

    fn of(program: &Program, rule: &Rule) -> Residual {
        let measured = (0..rule.variables.len()).filter(|&variable| rule.variables[variable].measured).collect();
        let mut splitter = Splitter { program, rule, measured, bound: Vec::new(), constants: Vec::new() };
        let atoms: Vec<usize> = (0..rule.atoms.len()).filter(|&at| is_live(program, &rule.atoms[at])).collect();
        let negated: Vec<usize> =
            (0..rule.negated.len()).filter(|&at| !is_structural_negation(program, rule, &rule.negated[at])).collect();
        let mut template = splitter.template(&atoms, &negated);
        give_mode(program, rule, &mut template);

        let is_text = |&register: &Register| rule.variables[splitter.measured[register as usize]].ty != Type::Number;
        let text_keys = template.negations.iter().map(|negation| negation.key.iter().map(is_text).collect()).collect();
        let positive = template.atoms.iter().map(|patterns| bits(patterns.iter().map(|it| *it != Pattern::Any)));
        let negative = template.negations.iter().map(|negation| bits(negation.columns.iter().map(Option::is_some)));
        let mut reads: Vec<u64> = positive.chain(negative).collect();
        if let Mode::LookUp { .. } = template.mode {
            reads[atoms.len() - 1] = u64::MAX;
        }
        Residual { template: Arc::new(template), constants: splitter.constants, atoms, negated, text_keys, reads }
    }
}

/// For the two rules that [`crate::running`] makes of an aggregate over an inequality.
fn give_mode(program: &Program, rule: &Rule, template: &mut Template) {
    if !crate::syntax::has_cells(&program.relations[rule.head]) {
        return;
    }
    let looks_up =
        |rule: &Rule| rule.atoms.last().map(|it| it.relation).filter(|&it| program.relations[it].running.is_some());
    let is_structural = |totals: RelationId| {
        let collector = program.rules.iter().find(|it| it.head == totals).expect("running totals have a rule");
        let reader = program.rules.iter().find(|it| looks_up(it) == Some(totals)).expect("and a reader");
        !contributions(program, collector, true).0[0].is_measured(&collector.variables)
            && reader.comparisons.last().is_some_and(|search| !search.right.is_measured(&reader.variables))
    };
    if program.relations[rule.head].running.is_some() {
        template.mode = Mode::Collect { structural_key: is_structural(rule.head).then(|| template.head[0].clone()) };
    } else if let Some(totals) = looks_up(rule) {
        let (_, test, threshold) = template.tests.pop().expect("its last comparison is the search");
        let found: Vec<VariableId> = rule.atoms[rule.atoms.len() - 1].terms.iter().filter_map(variable_of).collect();
        let (values, folds) = contributions(program, rule, true);
        let mut sources = vec![Source::Own; folds.len()];
        for (at, term) in measured(&program.relations[rule.head], &rule.terms).enumerate() {
            if term.aggregate().is_some() && variables(&values[at]).all(|it| found.contains(&it)) {
                (sources[at], template.head[at]) = (Source::Total(folds[at]), Formula::Literal(0));
            } else if matches!(folds[at], Fold::Sum | Fold::Avg) {
                sources[at] = Source::Repeated(folds[at]);
            }
        }
        template.mode = Mode::LookUp { test, threshold, is_structural: is_structural(totals), sources };
    }
}

/// Whether the rows of the atom's cells are in the order of their first column. Rows are ordered by their groups.
fn is_ordered(program: &Program, atom: &Atom) -> bool {
    let mut rules = program.rules.iter().filter(|rule| rule.head == atom.relation);
    !is_live(program, atom) || rules.all(|rule| contributions(program, rule, true).1.first() == Some(&Fold::Group))
}

fn bits(flags: impl Iterator<Item = bool>) -> u64 {
    flags.take(64).enumerate().map(|(at, flag)| u64::from(flag) << at).sum()
}

impl Splitter<'_> {
    fn template(&mut self, atoms: &[usize], negated: &[usize]) -> Template {
        let rule = self.rule;
        let is_measured = |variable: VariableId| rule.variables[variable].measured;
        let assignments = rule.assignments.iter().filter(|assignment| is_measured(assignment.variable));
        let tests = rule.comparisons.iter().filter(|comparison| compared(comparison).any(is_measured));
        Template {
            variables: self.measured.len() as u32,
            atoms: atoms.iter().map(|&at| self.patterns(&rule.atoms[at])).collect(),
            assignments: assignments
                .map(|it| (self.register(&Expr::Variable(it.variable)), self.formula(&it.value)))
                .collect(),
            tests: tests.map(|test| (self.formula(&test.left), test.op, self.formula(&test.right))).collect(),
            negations: negated.iter().map(|&at| self.negation(&rule.negated[at])).collect(),
            head: contributions(self.program, rule, true).0.iter().map(|expr| self.formula(expr)).collect(),
            ordered: (atoms.iter().map(|&at| &rule.atoms[at]).chain(negated.iter().map(|&at| &rule.negated[at])))
                .map(|atom| is_ordered(self.program, atom))
                .collect(),
            mode: Mode::Plain,
        }
    }

    fn patterns(&mut self, atom: &Atom) -> Vec<Pattern> {
        let (program, rule) = (self.program, self.rule);
        let pattern = |term: &Term| match measured_variable(rule, term) {
            Some(variable) if self.occurrences(variable) == 1 => Pattern::Any,
            Some(variable) if !self.bound.contains(&variable) => {
                self.bound.push(variable);
                Pattern::Bind(self.register(&Expr::Variable(variable)))
            }
            _ => self.operand(term).map_or(Pattern::Any, Pattern::Equal),
        };
        measured(&program.relations[atom.relation], &atom.terms).map(pattern).collect()
    }

    /// A static atom's cell has the columns in which the atom has a measured variable.
    fn negation(&mut self, atom: &Atom) -> Negation {
        let (relation, rule) = (&self.program.relations[atom.relation], self.rule);
        let unknown = structural(relation, &atom.terms).filter(|term| measured_variable(rule, term).is_some());
        let unknown: Vec<Option<Register>> = unknown.map(|term| self.operand(term)).collect();
        if !relation.live {
            return Negation { key: Vec::new(), columns: unknown };
        }
        let columns = measured(relation, &atom.terms).map(|term| self.operand(term)).collect();
        Negation { key: unknown.into_iter().flatten().collect(), columns }
    }

    fn operand(&mut self, term: &Term) -> Option<Register> {
        match term {
            Term::Variable(variable) => Some(self.register(&Expr::Variable(*variable))),
            Term::Literal(value) => Some(self.register(&Expr::Literal(value.clone()))),
            Term::Any => None,
        }
    }

    fn formula(&mut self, expr: &Expr) -> Formula {
        let is_measured = expr.is_measured(&self.rule.variables);
        match expr {
            Expr::Literal(Value::Number(number)) => Formula::Literal(number.millionths()),
            Expr::Unary(op, operand) if is_measured => Formula::Unary(*op, Box::new(self.formula(operand))),
            Expr::Binary(op, left, right) if is_measured => {
                Formula::Binary(*op, Box::new(self.formula(left)), Box::new(self.formula(right)))
            }
            _ => Formula::Register(self.register(expr)),
        }
    }

    /// For a measured variable or a structural expression.
    fn register(&mut self, expr: &Expr) -> Register {
        if let Some(register) = self.measured.iter().position(|&variable| *expr == Expr::Variable(variable)) {
            return register as Register;
        }
        let constant = self.constants.iter().position(|(known, _)| known == expr).unwrap_or_else(|| {
            let is_text = match expr {
                Expr::Variable(variable) => self.rule.variables[*variable].ty != Type::Number,
                _ => matches!(expr, Expr::Literal(Value::Text(_))),
            };
            self.constants.push((expr.clone(), is_text));
            self.constants.len() - 1
        });
        (self.measured.len() + constant) as Register
    }

    fn occurrences(&self, variable: VariableId) -> usize {
        let rule = self.rule;
        let head = contributions(self.program, rule, true).0;
        (rule.reads().flat_map(|atom| &atom.terms).filter_map(variable_of))
            .chain(head.iter().chain(rule.assignments.iter().map(|it| &it.value)).flat_map(variables))
            .chain(rule.comparisons.iter().flat_map(compared))
            .filter(|&other| other == variable)
            .count()
    }
}
