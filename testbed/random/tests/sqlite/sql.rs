//! A checked rule as SQL. Numbers are integer millionths, and a value that cannot be computed is NULL.
//!
//! Relation N has its rows in `rowsN`, its skeleton in `bonesN` with 0 in measured columns, and the marked rows of
//! that in `marksN`. `blindN` has those that a missing reading reaches, also by way of states.

use poletop_language::{
    Aggregate, Atom, Binary, Compare, Expr, HeadTerm, Program, RelationId, Rule, Term, Unary, Value,
};

pub struct Query<'a> {
    program: &'a Program,
    rule: &'a Rule,
    skeleton: bool,
    /// The SQL for each variable; `None` for those that the skeleton drops.
    variables: Vec<Option<String>>,
    tables: Vec<String>,
    /// Each is NULL if it cannot be computed.
    tests: Vec<String>,
}

impl<'a> Query<'a> {
    pub fn new(program: &'a Program, rule: &'a Rule, skeleton: bool) -> Self {
        let (variables, tables, tests) =
            (vec![None; rule.variables.len()], vec!["(SELECT 1)".into()], vec!["1".into()]);
        let mut query = Query { program, rule, skeleton, variables, tables, tests };
        for (index, atom) in rule.atoms.iter().enumerate() {
            query.join(index, atom);
        }
        for assignment in &rule.assignments {
            let value = query.expr(&assignment.value);
            query.tests.extend(value.iter().map(|value| format!("{value} = {value}")));
            query.variables[assignment.variable] = value;
        }
        for comparison in &rule.comparisons {
            let sides = query.expr(&comparison.left).zip(query.expr(&comparison.right));
            query.tests.extend(sides.map(|(left, right)| format!("{left} {} {right}", operator(comparison.op))));
        }
        for atom in &rule.negated {
            let unknown = atom.terms.iter().any(|term| *term != Term::Any && query.term(term).is_none());
            if !(unknown || skeleton && program.relations[atom.relation].live) {
                query.tests.push(format!("NOT {}", query.exists("rows", atom)));
            }
        }
        query
    }

    fn join(&mut self, index: usize, atom: &Atom) {
        let table = if self.skeleton && self.program.relations[atom.relation].live { "bones" } else { "rows" };
        self.tables.push(format!("{table}{} a{index}", atom.relation));
        for (column, term) in atom.terms.iter().enumerate() {
            let cell = format!("a{index}.c{column}");
            match (term, self.term(term)) {
                _ if self.drops(atom.relation, column) => {}
                (_, Some(known)) => self.tests.push(format!("{cell} = {known}")),
                (Term::Variable(variable), None) => self.variables[*variable] = Some(cell),
                _ => {}
            }
        }
    }

    /// Adds what this rule derives to its head's table of this kind. An aggregate pools all its view's `rules`.
    pub fn derive(&self, into: &str, rules: &[Query]) -> String {
        let columns = (0..self.rule.terms.len()).map(|column| format!("c{column} IS NOT NULL"));
        format!("{} SELECT * FROM ({}) WHERE {}", self.insert(into), self.heads(rules), list(columns, " AND "))
    }

    /// Adds the heads of the bindings that do not fault, and read no marked row. `bare` is the same rule in the skeleton.
    pub fn derive_unmarked(&self, bare: &Query) -> String {
        let unmarked = list(self.rule.reads().map(|atom| format!("NOT {}", bare.exists("marks", atom))), " AND ");
        format!(
            "{} SELECT c0, c1 FROM ({}) WHERE holds AND c1 IS NOT NULL",
            self.insert("latched"),
            self.bindings(&unmarked)
        )
    }

    /// Marks the heads of the bindings that fault, and of the groups whose total does.
    pub fn mark_faults(&self, rules: &[Query]) -> [String; 2] {
        let columns = &self.program.relations[self.rule.head].columns;
        let bones = columns.iter().enumerate().map(|(at, it)| if it.measured { "0".into() } else { format!("c{at}") });
        let start = format!("{} SELECT {}", self.insert("marks"), list(bones, ", "));
        let lacking = list((0..columns.len()).map(|column| format!("c{column} IS NULL")), " OR ");
        [
            format!("{start} FROM ({}) WHERE holds IS NULL OR {lacking}", self.bindings("1")),
            format!("{start} FROM ({}) WHERE {lacking}", self.heads(rules)),
        ]
    }

    /// In the skeleton: marks the heads of the bindings in which a live atom, negated or not, matches a marked row.
    pub fn spread(&self, marks: &str) -> String {
        let atoms = self.rule.atoms.iter().chain(&self.rule.negated);
        let marked = list(atoms.map(|atom| self.exists(marks, atom)).chain(["0".into()]), " OR ");
        let columns = list((0..self.rule.terms.len()).map(|column| format!("c{column}")), ", ");
        format!("{} SELECT {columns} FROM ({})", self.insert(marks), self.bindings(&marked))
    }

    fn insert(&self, into: &str) -> String {
        format!("INSERT OR IGNORE INTO {into}{}", self.rule.head)
    }

    /// SQL's AND is false if any test is false, and otherwise NULL if any is: just the language's rule for faults.
    fn bindings(&self, filter: &str) -> String {
        let cell = |(column, term): (usize, &HeadTerm)| {
            let value = match term {
                _ if self.drops(self.rule.head, column) => None,
                _ => self.expr(term.expr()),
            };
            format!("{} AS c{column}", value.as_deref().unwrap_or("0"))
        };
        let holds = list(self.tests.iter().map(|test| format!("({test})")), " AND ");
        // Equalities between columns are never NULL, and stand alone so that SQLite joins on them.
        let is_join = |test: &&String| test.starts_with('a') && !test.contains('(');
        let narrow = |test: &String| if is_join(&test) { test.clone() } else { format!("({test}) IS NOT 0") };
        format!(
            "SELECT {}, {holds} AS holds FROM {} WHERE {} AND ({filter})",
            list(self.rule.terms.iter().enumerate().map(cell), ", "),
            self.tables.join(", "),
            list(self.tests.iter().map(narrow), " AND ")
        )
    }

    /// The bindings that do not fault, grouped if the head has aggregates.
    fn heads(&self, rules: &[Query]) -> String {
        let (mut columns, mut group, mut sound) = (Vec::new(), vec!["holds".to_string()], vec!["holds".to_string()]);
        for (column, term) in self.rule.terms.iter().enumerate() {
            let cell = format!("c{column}");
            let value = match term {
                HeadTerm::Aggregate(aggregate, _) if !self.drops(self.rule.head, column) => match aggregate {
                    Aggregate::Count => "count(*) * 1000000".into(),
                    Aggregate::Sum => format!("ranged(sum({cell}))"),
                    Aggregate::Avg => format!("ranged(sum({cell})) / count(*)"),
                    Aggregate::Min => format!("min({cell})"),
                    Aggregate::Max => format!("max({cell})"),
                },
                _ => {
                    group.push(format!("b.{cell}"));
                    cell.clone()
                }
            };
            let range = self.program.relations[self.rule.head].columns[column].range;
            let value = match range.filter(|_| term.aggregate().is_some() && !self.drops(self.rule.head, column)) {
                Some(it) => {
                    format!("ordered(ordered({}, {value}, 1), {}, 0)", it.low.millionths(), it.high.millionths())
                }
                None => value,
            };
            sound.push(format!("b.{cell} IS NOT NULL"));
            columns.push(format!("{value} AS {cell}"));
        }
        let (columns, sound, group) = (columns.join(", "), sound.join(" AND "), group.join(", "));
        let pooled = rules.iter().filter(|other| other.rule.head == self.rule.head).map(|it| it.bindings("1"));
        let bindings = if self.rule.aggregates() { list(pooled, " UNION ALL ") } else { self.bindings("1") };
        format!("SELECT {columns} FROM ({bindings}) b WHERE {sound} GROUP BY {group}")
    }

    fn exists(&self, table: &str, atom: &Atom) -> String {
        let kept = atom.terms.iter().enumerate().filter(|(column, _)| !self.drops(atom.relation, *column));
        let equal = kept.filter_map(|(column, term)| Some(format!(" AND n.c{column} = {}", self.term(term)?)));
        format!("EXISTS (SELECT 1 FROM {table}{} n WHERE 1{})", atom.relation, list(equal, ""))
    }

    fn drops(&self, relation: RelationId, column: usize) -> bool {
        self.skeleton && self.program.relations[relation].columns[column].measured
    }

    fn term(&self, term: &Term) -> Option<String> {
        match term {
            Term::Variable(variable) => self.variables[*variable].clone(),
            Term::Literal(value) => Some(literal(value)),
            Term::Any => None,
        }
    }

    fn expr(&self, expr: &Expr) -> Option<String> {
        Some(match expr {
            Expr::Variable(variable) => self.variables[*variable].clone()?,
            Expr::Literal(value) => literal(value),
            Expr::Unary(Unary::Negate, operand) => format!("(0 - {})", self.expr(operand)?),
            Expr::Unary(Unary::Abs, operand) => format!("abs({})", self.expr(operand)?),
            Expr::Unary(Unary::Sqrt, operand) => format!("root({})", self.expr(operand)?),
            Expr::Unary(Unary::Floor, operand) => format!("floored({})", self.expr(operand)?),
            Expr::Binary(op, left, right) => {
                let (a, b) = (self.expr(left)?, self.expr(right)?);
                match op {
                    Binary::Add => format!("ranged({a} + {b})"),
                    Binary::Subtract => format!("ranged({a} - {b})"),
                    Binary::Multiply => format!("scaled({a}, {b}, 1000000)"),
                    Binary::Divide => format!("scaled({a}, 1000000, {b})"),
                    Binary::Min => format!("min({a}, {b})"),
                    Binary::Max => format!("max({a}, {b})"),
                    Binary::Mod => format!("remainder({a}, {b})"),
                    Binary::NotBelow => format!("ordered({b}, {a}, 1)"),
                    Binary::NotAbove => format!("ordered({a}, {b}, 0)"),
                }
            }
        })
    }
}

pub fn list(items: impl IntoIterator<Item = String>, between: &str) -> String {
    items.into_iter().collect::<Vec<_>>().join(between)
}

pub fn literal(value: &Value) -> String {
    match value {
        Value::Number(number) => format!("({})", number.millionths()),
        Value::Text(text) => format!("'{text}'"),
    }
}

fn operator(op: Compare) -> &'static str {
    match op {
        Compare::Eq => "=",
        Compare::Ne => "<>",
        Compare::Lt => "<",
        Compare::Le => "<=",
        Compare::Gt => ">",
        Compare::Ge => ">=",
    }
}
