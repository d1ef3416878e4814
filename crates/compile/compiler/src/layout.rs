//! A summary of where a plan put each rule and what it sends, in the program's terms. Slices hold none of this.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::{RelationId, RuleId, Timing};

use crate::by_site::BySite;
use crate::cost::constants::STATUS_BYTES;
use crate::cost::effort::Effort;
use crate::cost::sizes::Sizes;
use crate::ground::Ground;
use crate::leaves::Nodes;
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
    pub timing: Timing,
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
    /// Its bytes include those of its gateways' parts, which its slice carries.
    pub effort: Effort,
    pub gateways: Vec<GatewayLayout>,
    /// As `work` and `sends`, for all its gateways together. Each comes with how many of them have a part in it.
    pub gateways_work: BTreeMap<Work, (usize, usize)>,
    pub gateways_sends: BTreeMap<(RelationId, Way), (usize, Send)>,
}

#[derive(Debug)]
pub struct GatewayLayout {
    pub name: Arc<str>,
    frames: [FrameSize; 2],
    /// To run its rules once.
    pub operations: f64,
    /// The rule that takes most of those.
    pub costliest: Option<RuleId>,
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
    pub fn new(
        ground: &Ground,
        scope: &Scope,
        sizes: &Sizes,
        (tree, timing): (Tree, Timing),
        nodes: &Nodes,
        locals: &[Local],
    ) -> ScopeLayout {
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
                let copies = crossing.copies();
                frame.most_bytes += copies * (STATUS_BYTES + value_bytes);
                frame.likely_bytes += copies * (STATUS_BYTES + crossing.likely_bytes());
                let send = Send { rule: crossing.rule as RuleId, cells: 1, rows, value_bytes, unread: crossing.unread };
                node.sends.entry((family.relation, crossing.way)).and_modify(|sum| sum.add(send)).or_insert(send);
            }
            node
        };
        let last = scope.last_wanted();
        let name = format!("{}({})", ground.relation(last).name, ground.show_key(last).join(", "));
        let mut all = locals.iter().zip(nodes.tree.children()).map(node);
        let mut layouts = Vec::from_iter(all.by_ref().take(nodes.controllers));
        for ((gateway, name), &parent) in all.zip(&nodes.gateways).zip(&nodes.tree.parents[nodes.controllers..]) {
            layouts[parent].add_gateway(name.clone(), gateway);
        }
        ScopeLayout { name, nodes: layouts, tree, timing }
    }
}

impl GatewayLayout {
    /// The frame to its site, or from it.
    pub fn frame(&self, pass: Pass) -> FrameSize {
        self.frames[pass as usize]
    }
}

impl NodeLayout {
    fn add_gateway(&mut self, name: Arc<str>, gateway: NodeLayout) {
        for (work, derivations) in gateway.work {
            let (gateways, sum) = self.gateways_work.entry(work).or_default();
            (*gateways, *sum) = (*gateways + 1, *sum + derivations);
        }
        for (what, send) in gateway.sends {
            let add = |(gateways, sum): &mut (usize, Send)| {
                *gateways += 1;
                sum.add(send);
            };
            self.gateways_sends.entry(what).and_modify(add).or_insert((1, send));
        }
        self.effort.bytes += gateway.effort.bytes;
        let costliest = gateway.effort.by_rule.iter().max_by(|a, b| a.1.total_cmp(b.1)).map(|(&rule, _)| rule);
        self.gateways.push(GatewayLayout {
            name,
            frames: gateway.frames,
            operations: gateway.effort.pass_operations,
            costliest,
        });
    }

    /// The frame to the parent, or from it.
    pub fn frame(&self, pass: Pass) -> FrameSize {
        self.frames[pass as usize]
    }
}
