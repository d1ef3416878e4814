//! Writes a plan's localized rules and send rules as source, with `@` for where each row is.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{Atom, Program, Relation, RelationId, Rule, RuleId};
use poletop_plan::Fold;
use serde::Serialize;

use super::Origin;
use crate::layout::{Layout, Send, Work};
use crate::place::{Pass, Way};
use crate::site_list::Site;
use crate::syntax::{contributions, is_live};

#[derive(Clone, Debug, Serialize)]
pub struct LocalRule {
    pub role: Role,
    pub text: String,
    pub origin: Origin,
    /// Where it runs: at sites or at gateways, and never at both.
    pub sites: usize,
    pub gateways: usize,
    /// Its derivations, or the skeleton rows that it sends or merges.
    pub instances: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads nothing live, so the compiler has run it.
    Static,
    Up,
    SendUp,
    Merge,
    Down,
    SendDown,
}

/// What has been seen of one generated rule.
#[derive(Default)]
struct Tally {
    sites: BTreeSet<Site>,
    gateways: usize,
    derivations: usize,
    sent: Option<Send>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Generated {
    Fire(Work, Node),
    /// Over the edge between such a node and its parent.
    Send(RelationId, Way, Node),
    Merge(RelationId),
}

/// Its name is the variable that stands for one in a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Node {
    Gateway,
    Site,
}

/// In the order in which rows flow.
pub fn localized(program: &Program, layout: &Layout, only: Option<Site>) -> Vec<LocalRule> {
    let stratum = |relation| program.strata.iter().position(|stratum| stratum.relations.contains(&relation));
    let mut rules: Vec<_> = tallies(layout, only).into_iter().map(|(it, tally)| write(program, it, &tally)).collect();
    rules.sort_by_key(|(relation, rule)| (rule.role >= Role::Down, stratum(*relation), *relation, rule.role));
    let statics = unplaced(program, layout).filter(|&rule| !reads_live(program, rule)).map(|rule| {
        let origin = Origin::of(program, rule);
        LocalRule { role: Role::Static, text: origin.text.clone(), origin, sites: 0, gateways: 0, instances: 0 }
    });
    statics.chain(rules.into_iter().map(|(_, rule)| rule)).collect()
}

pub fn idle(program: &Program, layout: &Layout) -> Vec<Origin> {
    unplaced(program, layout).filter(|&rule| reads_live(program, rule)).map(|rule| Origin::of(program, rule)).collect()
}

/// The rules that no site or gateway fires.
fn unplaced(program: &Program, layout: &Layout) -> impl Iterator<Item = RuleId> {
    let nodes = layout.scopes.iter().flat_map(|scope| &scope.nodes);
    let placed: BTreeSet<RuleId> =
        nodes.flat_map(|node| node.work.keys().chain(node.gateways_work.keys())).map(|work| work.rule).collect();
    // The views that the compiler adds have a dot in their names.
    let is_own = |rule: RuleId| !program.relations[program.rules[rule].head].name.contains('.');
    (0..program.rules.len()).filter(move |rule| !placed.contains(rule) && is_own(*rule))
}

fn reads_live(program: &Program, rule: RuleId) -> bool {
    program.rules[rule].reads().any(|atom| is_live(program, atom))
}

fn tallies(layout: &Layout, only: Option<Site>) -> BTreeMap<Generated, Tally> {
    let mut tallies = BTreeMap::<Generated, Tally>::new();
    // It is at that many of the site's gateways, or with none at the site itself.
    let mut count = |generated, (site, gateways), derivations, send: Option<Send>| {
        if only.is_none_or(|only| only == site) {
            let tally = tallies.entry(generated).or_default();
            tally.sites.extend((gateways == 0).then_some(site));
            tally.gateways += gateways;
            tally.derivations += derivations;
            match (&mut tally.sent, send) {
                (Some(sum), Some(send)) => sum.add(send),
                (sent, send) => *sent = send,
            }
        }
    };
    for scope in &layout.scopes {
        for (node, &site) in scope.nodes.iter().zip(&scope.tree.sites) {
            for (&work, &derivations) in &node.work {
                count(Generated::Fire(work, Node::Site), (site, 0), derivations, None);
            }
            for (&work, &(gateways, derivations)) in &node.gateways_work {
                count(Generated::Fire(work, Node::Gateway), (site, gateways), derivations, None);
            }
            for (&(relation, way), &(gateways, send)) in &node.gateways_sends {
                let senders = if way == Way::Down { 0 } else { gateways };
                count(Generated::Send(relation, way, Node::Gateway), (site, senders), 0, Some(send));
                if way == Way::Share {
                    count(Generated::Merge(relation), (site, 0), 0, Some(send));
                }
            }
        }
        for (node, child, parent) in scope.tree.links() {
            for (&(relation, way), &send) in &scope.nodes[node].sends {
                let sender = if way == Way::Down { parent } else { child };
                count(Generated::Send(relation, way, Node::Site), (sender, 0), 0, Some(send));
                if way == Way::Share {
                    count(Generated::Merge(relation), (parent, 0), 0, Some(send));
                }
            }
        }
    }
    tallies
}

/// With the relation of its head.
fn write(program: &Program, generated: Generated, tally: &Tally) -> (RelationId, LocalRule) {
    let (rule, unread) = tally.sent.map_or((0, 0), |send| (send.rule, send.unread));
    let (relation, role, rule, text): (_, _, RuleId, _) = match generated {
        Generated::Fire(Work { rule, pass, split }, node) => {
            let role = if pass == Pass::Up { Role::Up } else { Role::Down };
            (program.rules[rule].head, role, rule, located(program, &program.rules[rule], split, node))
        }
        Generated::Send(relation, way, node) => {
            let role = if way == Way::Down { Role::SendDown } else { Role::SendUp };
            (relation, role, rule, send(&program.relations[relation], way, node, unread))
        }
        Generated::Merge(relation) => (relation, Role::Merge, rule, merge(program, &program.rules[rule])),
    };
    let (sites, instances) = (tally.sites.len(), tally.sent.map_or(tally.derivations, |send| send.cells));
    (relation, LocalRule { role, text, origin: Origin::of(program, rule), sites, gateways: tally.gateways, instances })
}

/// The rule as it was written, with its head and its live atoms all at one node.
fn located(program: &Program, rule: &Rule, split: bool, node: Node) -> String {
    let quote = |atom: &Atom| &program.source.text[atom.span.range()];
    let (made, last_read) =
        (&program.relations[rule.head], rule.atoms.last().map(|it| &program.relations[it.relation]));
    if made.running.is_some() {
        let body = Vec::from_iter(rule.atoms.iter().map(quote)).join(", ");
        return format!(
            "{} if {body}.  // sorted by Key, with running totals",
            atom(&made.name, "@Site", &variables(made))
        );
    }
    if let Some(totals) = last_read.filter(|it| it.running.is_some()) {
        return format!("{}.  // by a search of {}", &program.source.text[rule.span.range()], totals.name);
    }
    let here = format!("(@{node:?}");
    let head = if split { format!(".share{here}, {node:?}") } else { here.clone() };
    if let Some(text) = &rule.implied {
        let (name, rest) = text.split_once('(').unwrap_or_default();
        return format!("{name}{head}, {}.", rest.replace('(', &format!("{here}, ")));
    }
    // A timer's atom is written `for 30 s`, which has no place for a site.
    let has_columns = |atom: &&Atom| program.source.text[atom.span.range()].contains('(');
    let live = rule.reads().filter(|atom| is_live(program, atom)).filter(has_columns);
    let mut places: Vec<(usize, &str)> = live.map(|atom| (atom.span.start - rule.span.start, &*here)).collect();
    places.push((0, &head));
    places.sort_unstable();
    let mut text = format!("{}.", &program.source.text[rule.span.start..rule.span.end]);
    for (start, location) in places.into_iter().rev() {
        let Some(open) = text[start..].find('(').map(|at| start + at) else { continue };
        let comma = if text[open + 1..].trim_start().starts_with(')') { "" } else { ", " };
        text.replace_range(open..=open, &format!("{location}{comma}"));
    }
    text
}

/// A variable for each column.
fn variables(relation: &Relation) -> Vec<String> {
    let mut names: Vec<String> = Vec::new();
    for (at, column) in relation.columns.iter().enumerate() {
        let capital =
            |word: &str| word.chars().take(1).flat_map(char::to_uppercase).chain(word.chars().skip(1)).collect();
        let name: String = column.name.split('_').map::<String, _>(capital).collect();
        let usable = name.starts_with(char::is_alphabetic) && !["Site", "From", "Parent", "Child"].contains(&&*name);
        names.push(if usable && !names.contains(&name) { name } else { format!("X{}", at + 1) });
    }
    names
}

fn atom(name: &str, place: &str, terms: &[String]) -> String {
    format!("{name}({})", [&[place.to_owned()], terms].concat().join(", "))
}

fn send(relation: &Relation, way: Way, node: Node, unread: u64) -> String {
    let mut terms = variables(relation);
    let measured = terms.iter_mut().zip(&relation.columns).filter(|(_, column)| column.measured);
    measured.take(64).enumerate().filter(|(at, _)| unread >> at & 1 == 1).for_each(|(_, (term, _))| *term = "_".into());
    let name = &relation.name;
    let name = &if way == Way::Share { format!("{name}.share") } else { name.clone() };
    let (to, from, link) = match (node, way) {
        (Node::Site, Way::Share) => ("@Parent, Site", "@Site, _", "parent(Site, Parent)"),
        (Node::Site, Way::Up) => ("@Parent", "@Site", "parent(Site, Parent)"),
        (Node::Site, Way::Down) => ("@Child", "@Site", "parent(Child, Site)"),
        (Node::Gateway, Way::Share) => ("@Site, Gateway", "@Gateway, _", "parent(Gateway, Site)"),
        (Node::Gateway, Way::Up) => ("@Site", "@Gateway", "parent(Gateway, Site)"),
        (Node::Gateway, Way::Down) => ("@Gateway", "@Site", "parent(Gateway, Site)"),
    };
    format!("send {} if {}, {link}.", atom(name, to, &terms), atom(name, from, &terms))
}

fn merge(program: &Program, rule: &Rule) -> String {
    let relation = &program.relations[rule.head];
    let terms = variables(relation);
    let mut folds = contributions(program, rule, true).1.into_iter();
    let merged =
        |(term, column): (&String, &poletop_language::Column)| match column.measured.then(|| folds.next()).flatten() {
            None | Some(Fold::Group | Fold::Rising | Fold::Falling) => term.clone(),
            Some(Fold::Min) => format!("min {term}"),
            Some(Fold::Max) => format!("max {term}"),
            Some(Fold::Count | Fold::Sum) => format!("sum {term}"),
            Some(Fold::Avg) => format!("weighted avg {term}"),
        };
    let head: Vec<String> = terms.iter().zip(&relation.columns).map(merged).collect();
    let name = &relation.name;
    format!("{} if {}.", atom(name, "@Site", &head), atom(&format!("{name}.share"), "@Site, _", &terms))
}
