//! Orders the relations, finds which are live, and checks what recursion and fail-safes may read.

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};

use super::Checker;
use crate::diagnostic::words::{listed, with_article};
use crate::{Atom, Diagnostic, Expr, HeadTerm, RelationId, RuleId, Span, Stratum, Term};

/// An edge from each relation to each that its rules read. Nodes are numbered as the relations are.
type Reads = DiGraph<(), ()>;

impl Checker<'_> {
    pub(super) fn stratify(&mut self) {
        let count = self.program.relations.len();
        let mut reads = Reads::new();
        (0..count).for_each(|_| _ = reads.add_node(()));
        let mut rules_of = vec![Vec::new(); count];
        for (id, rule) in self.program.rules.iter().enumerate().filter(|(_, rule)| !rule.failsafe) {
            rules_of[rule.head].push(id);
            reads.extend_with_edges(rule.reads().map(|atom| (rule.head as u32, atom.relation as u32)));
        }
        // Components come after all that they have edges to. Tarjan's would recurse as deep as the program is long.
        for component in kosaraju_scc(&reads) {
            let mut relations: Vec<_> = component.iter().map(|node| node.index()).collect();
            relations.sort_unstable();
            if self.kind(relations[0]).is_derived() {
                let mut rules: Vec<_> = relations.iter().flat_map(|relation| &rules_of[*relation]).copied().collect();
                rules.sort_unstable();
                self.add_stratum(relations, rules, &reads);
            }
        }
        (0..self.program.rules.len()).for_each(|rule| self.check_failsafe(rule));
    }

    fn add_stratum(&mut self, relations: Vec<RelationId>, rules: Vec<RuleId>, reads: &Reads) {
        let inside = |atom: &Atom| relations.binary_search(&atom.relation).is_ok();
        let atoms = || rules.iter().flat_map(|rule| self.program.rules[*rule].reads());
        let recursive = atoms().any(inside);
        let live = atoms().any(|atom| self.program.relations[atom.relation].live);
        relations.iter().for_each(|relation| self.program.relations[*relation].live = live);
        let all = || rules.iter().map(|id| &self.program.rules[*id]);
        let negated = all()
            .find_map(|rule| rule.negated.iter().find(|it| inside(it)).map(|it| (rule.head, it.relation, it.span)));
        let sweep = recursive && negated.is_none() && all().all(|rule| rule.aggregates());
        let aggregating = all().find(|rule| recursive && rule.aggregates()).map(|rule| (rule.head, rule.span));
        // One circle has one error, however many rules are on it.
        if let Some((head, read, span)) = negated {
            self.refuse(|c| c.circle(head, read, span, reads));
        } else if let Some((total, span)) = aggregating {
            let aggregates = |view: &&RelationId| all().any(|rule| rule.head == **view && rule.aggregates());
            if let Some(&plain) = relations.iter().find(|view| !aggregates(view)) {
                self.refuse(|c| c.half_a_sweep(plain, total, span));
            }
        } else if live {
            for &id in &rules {
                if self.program.rules[id].atoms.iter().any(inside) {
                    self.check_live_recursion(id);
                }
            }
        }
        self.program.strata.push(Stratum { relations, rules, recursive, sweep, outline: Vec::new() });
    }

    fn circle(&self, head: RelationId, read: RelationId, span: Span, reads: &Reads) -> Diagnostic {
        let path = astar(reads, NodeIndex::new(read), |node| node.index() == head, |_| 1, |_| 0);
        let path = path.map(|(_, path)| path).unwrap_or_default();
        let name = self.name(head);
        let label = match path.split_last() {
            Some((_, between @ [_, ..])) => {
                format!("`{name}` depends on itself by way of {}", listed(between.iter().map(|n| self.name(n.index()))))
            }
            _ => format!("this rule also makes `{name}`"),
        };
        self.error(format!("`{name}` is recursive through `not`"), span, label)
            .help(format!("`not` needs all of `{}` first, so break the circle with another view", self.name(read)))
    }

    fn half_a_sweep(&self, plain: RelationId, total: RelationId, span: Span) -> Diagnostic {
        let (plain_name, total) = (self.name(plain), self.name(total));
        let title = format!("`{total}` is recursive through an aggregate, so `{plain_name}` must aggregate too");
        self.with_origin(self.error(title, span, ""), plain, "this is in the same circle, and has no aggregate")
            .help("in a sweep each group has one row; `min X` or `sum X` of a single value is that value")
            .help(format!("or do without `{plain_name}`: `{total}` may have several rules, whose bindings are pooled"))
    }

    fn check_live_recursion(&mut self, id: RuleId) {
        for (index, argument) in self.written[id].head.arguments.iter().enumerate() {
            let rule = &self.program.rules[id];
            let allowed = match &rule.terms[index] {
                HeadTerm::Expr(Expr::Literal(_)) => true,
                HeadTerm::Expr(Expr::Variable(variable)) => {
                    rule.atoms.iter().any(|atom| atom.terms.contains(&Term::Variable(*variable)))
                }
                _ => false,
            };
            if !allowed {
                self.refuse(|c| {
                    let name = c.name(c.program.rules[id].head);
                    let title = format!("`{name}` depends on readings, so its recursive rules cannot make new values");
                    c.error(title, argument.span, "this is computed")
                        .help("put in the head only literals, and variables taken straight from relations in the body")
                        .help("recursion over tables and facts alone may compute: try moving this part there")
                        .help("so may a sweep, in which every rule aggregates, as in `below(A, sum X)`")
                });
            }
        }
    }

    fn check_failsafe(&mut self, id: RuleId) {
        let rule = &self.program.rules[id];
        let live = rule.reads().find(|atom| rule.failsafe && self.program.relations[atom.relation].live);
        let Some((span, relation)) = live.map(|atom| (atom.span, atom.relation)) else { return };
        self.refuse(|c| {
            let read = &c.program.relations[relation];
            let why = if read.kind.is_input() {
                format!("is {}", with_article(read.noun()))
            } else {
                "depends on an input".to_owned()
            };
            c.error("a `failsafe` rule cannot depend on readings", span, format!("`{}` {why}", c.name(relation)))
                .help("it applies when readings are missing, so work it out from tables and facts alone")
        });
    }
}
