//! A summary of where a plan put each rule and what it sends, in the program's terms. Slices hold none of this.

use std::collections::{BTreeMap, BTreeSet};

use poletop_language::{RelationId, RuleId};

use crate::by_site::BySite;
use crate::cost::constants::STATUS_BYTES;
use crate::cost::copies;
use crate::cost::effort::Effort;
use crate::cost::sizes::Sizes;
use crate::ground::Ground;
use crate::localize::{Local, Task};
use crate::place::{Pass, Way};
use crate::scope::Scope;
use crate::site_list::{Site, SiteList};
use crate::tree::Tree;

/// Of some areas that no scope leaves, or of all.
pub struct Layout<'a> {
    pub site_list: &'a SiteList,
    pub areas: BTreeSet<usize>,
    pub scopes: Vec<&'a ScopeLayout>,
}

#[derive(Debug)]
pub struct ScopeLayout {
    /// One of its setpoints or view rows.
    pub name: String,
    pub tree: Tree,
    pub nodes: Vec<NodeLayout>,
}

#[derive(Debug, Default)]
pub struct NodeLayout {
    /// How many derivations of each.
    pub work: BTreeMap<Work, usize>,
    /// What crosses the edge to the parent, either way.
    pub sends: BTreeMap<(RelationId, Way), Send>,
    /// Of the frame to the parent, and the one from it.
    frames: [FrameSize; 2],
    pub effort: Effort,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FrameSize {
    /// At most.
    pub rows: f64,
    pub most_bytes: f64,
    /// Less only if it has long tables. See [`Crossing::likely_bytes`](crate::place::Crossing::likely_bytes).
    pub likely_bytes: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Work {
    pub rule: RuleId,
    pub pass: Pass,
    /// It gives a share of its head, to be merged with other sites'.
    pub split: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Send {
    /// The first rule for whose sake it is sent.
    pub rule: RuleId,
    pub cells: usize,
    /// At most.
    pub rows: f64,
    pub value_bytes: f64,
    /// A bit for each measured column that no cell carries.
    pub unread: u64,
}

impl Layout<'_> {
    pub fn by_site<T>(&self, value: impl Fn(Site) -> T) -> BySite<T> {
        BySite::new(self.site_list, &self.areas, value)
    }
}

impl Send {
    pub fn add(&mut self, other: Send) {
        self.rule = self.rule.min(other.rule);
        self.cells += other.cells;
        self.rows += other.rows;
        self.value_bytes += other.value_bytes;
        self.unread &= other.unread;
    }
}

impl ScopeLayout {
    pub fn new(ground: &Ground, scope: &Scope, sizes: &Sizes, tree: Tree, locals: &[Local]) -> ScopeLayout {
        let mut split = vec![false; scope.cells.len()];
        locals.iter().flat_map(|local| &local.up).for_each(|task| split[task.cell] |= !task.whole);
        let node = |(local, children): (&Local, Vec<usize>)| {
            let children: Vec<&Local> = children.into_iter().map(|child| &locals[child]).collect();
            let effort = Effort::of(ground, scope, sizes, local, &children);
            let mut node = NodeLayout { effort, ..NodeLayout::default() };
            for (pass, tasks) in [(Pass::Up, &local.up), (Pass::Down, &local.down)] {
                for Task { cell, derivations, .. } in tasks {
                    for rule in derivations.iter().map(|&at| scope.derivations.items[at as usize].template as RuleId) {
                        *node.work.entry(Work { rule, pass, split: split[*cell] }).or_default() += 1;
                    }
                }
            }
            for crossing in local.to_parent.iter().chain(&local.from_parent) {
                let family = ground.family(scope.cells[crossing.cell].id);
                let (rows, value_bytes) = (crossing.rows, crossing.value_bytes());
                let frame = &mut node.frames[crossing.way.pass() as usize];
                frame.rows += rows;
                let copies = copies(ground, scope, crossing.cell);
                frame.most_bytes += copies * (STATUS_BYTES + value_bytes);
                frame.likely_bytes += copies * (STATUS_BYTES + crossing.likely_bytes());
                let send = Send { rule: crossing.rule as RuleId, cells: 1, rows, value_bytes, unread: crossing.unread };
                node.sends.entry((family.relation, crossing.way)).and_modify(|sum| sum.add(send)).or_insert(send);
            }
            node
        };
        let last = scope.last_wanted();
        let name = format!("{}({})", ground.relation(last).name, ground.show_key(last).join(", "));
        ScopeLayout { name, nodes: locals.iter().zip(tree.children()).map(node).collect(), tree }
    }
}

impl NodeLayout {
    /// The frame to the parent, or from it.
    pub fn frame(&self, pass: Pass) -> FrameSize {
        self.frames[pass as usize]
    }
}
