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
    /// Where it runs.
    pub sites: usize,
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
    derivations: usize,
    sent: Option<Send>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Generated {
    Fire(Work),
    Send(RelationId, Way),
    Merge(RelationId),
}

/// In the order in which rows flow.
pub fn localized(program: &Program, layout: &Layout, only: Option<Site>) -> Vec<LocalRule> {
    let stratum = |relation| program.strata.iter().position(|stratum| stratum.relations.contains(&relation));
    let mut rules: Vec<_> = tallies(layout, only).into_iter().map(|(it, tally)| write(program, it, &tally)).collect();
    rules.sort_by_key(|(relation, rule)| (rule.role >= Role::Down, stratum(*relation), *relation, rule.role));
    let statics = unplaced(program, layout).filter(|&rule| !reads_live(program, rule)).map(|rule| {
        let origin = Origin::of(program, rule);
        LocalRule { role: Role::Static, text: origin.text.clone(), origin, sites: 0, instances: 0 }
    });
    statics.chain(rules.into_iter().map(|(_, rule)| rule)).collect()
}

pub fn idle(program: &Program, layout: &Layout) -> Vec<Origin> {
    unplaced(program, layout).filter(|&rule| reads_live(program, rule)).map(|rule| Origin::of(program, rule)).collect()
}

/// The rules that no site fires.
fn unplaced(program: &Program, layout: &Layout) -> impl Iterator<Item = RuleId> {
    let nodes = layout.scopes.iter().flat_map(|scope| &scope.nodes);
    let placed: BTreeSet<RuleId> = nodes.flat_map(|node| node.work.keys()).map(|work| work.rule).collect();
    // The views that the compiler adds have a dot in their names.
    let is_own = |rule: RuleId| !program.relations[program.rules[rule].head].name.contains('.');
    (0..program.rules.len()).filter(move |rule| !placed.contains(rule) && is_own(*rule))
}

fn reads_live(program: &Program, rule: RuleId) -> bool {
    program.rules[rule].reads().any(|atom| is_live(program, atom))
}

fn tallies(layout: &Layout, only: Option<Site>) -> BTreeMap<Generated, Tally> {
    let mut tallies = BTreeMap::<Generated, Tally>::new();
    let mut count = |generated, site, derivations, send: Option<Send>| {
        if only.is_none_or(|only| only == site) {
            let tally = tallies.entry(generated).or_default();
            tally.sites.insert(site);
            tally.derivations += derivations;
            match (&mut tally.sent, send) {
                (Some(sum), Some(send)) => sum.add(send),
                (sent, send) => *sent = send,
            }
        }
    };
    for scope in &layout.scopes {
        for (node, &site) in scope.nodes.iter().zip(&scope.tree.sites) {
            node.work.iter().for_each(|(&work, &derivations)| count(Generated::Fire(work), site, derivations, None));
        }
        for (node, child, parent) in scope.tree.links() {
            for (&(relation, way), &send) in &scope.nodes[node].sends {
                count(Generated::Send(relation, way), if way == Way::Down { parent } else { child }, 0, Some(send));
                if way == Way::Share {
                    count(Generated::Merge(relation), parent, 0, Some(send));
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
        Generated::Fire(Work { rule, pass, split }) => {
            let role = if pass == Pass::Up { Role::Up } else { Role::Down };
            (program.rules[rule].head, role, rule, located(program, &program.rules[rule], split))
        }
        Generated::Send(relation, way) => {
            let role = if way == Way::Down { Role::SendDown } else { Role::SendUp };
            (relation, role, rule, send(&program.relations[relation], way, unread))
        }
        Generated::Merge(relation) => (relation, Role::Merge, rule, merge(program, &program.rules[rule])),
    };
    let (sites, instances) = (tally.sites.len(), tally.sent.map_or(tally.derivations, |send| send.cells));
    (relation, LocalRule { role, text, origin: Origin::of(program, rule), sites, instances })
}

/// The rule as it was written, with its head and its live atoms all at one site.
fn located(program: &Program, rule: &Rule, split: bool) -> String {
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
    let head = if split { ".share(@Site, Site" } else { "(@Site" };
    if let Some(text) = &rule.implied {
        let (name, rest) = text.split_once('(').unwrap_or_default();
        return format!("{name}{head}, {}.", rest.replace('(', "(@Site, "));
    }
    // A timer's atom is written `for 30 s`, which has no place for a site.
    let has_columns = |atom: &&Atom| program.source.text[atom.span.range()].contains('(');
    let live = rule.reads().filter(|atom| is_live(program, atom)).filter(has_columns);
    let mut places: Vec<(usize, &str)> = live.map(|atom| (atom.span.start - rule.span.start, "(@Site")).collect();
    places.push((0, head));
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

fn send(relation: &Relation, way: Way, unread: u64) -> String {
    let mut terms = variables(relation);
    let measured = terms.iter_mut().zip(&relation.columns).filter(|(_, column)| column.measured);
    measured.take(64).enumerate().filter(|(at, _)| unread >> at & 1 == 1).for_each(|(_, (term, _))| *term = "_".into());
    let name = &relation.name;
    let (name, to, from, link) = match way {
        Way::Share => (&format!("{name}.share"), "@Parent, Site", "@Site, _", "parent(Site, Parent)"),
        Way::Up => (name, "@Parent", "@Site", "parent(Site, Parent)"),
        Way::Down => (name, "@Child", "@Site", "parent(Child, Site)"),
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
