//! Compares each board's load with what it can bear, and finds the rule to blame.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use poletop_language::RuleId;
use poletop_plan::Rows;
use serde::Serialize;

use super::{Origin, Outlook};
use crate::cost::boards::{Board, LinkModel};
use crate::cost::constants::{BOARD_BYTES_PER_S, MOST_FRAMES_IN_PER_S};
use crate::cost::load::Load;
use crate::layout::{NodeLayout, Send};
use crate::place::Pass;
use crate::site_list::Site;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// In cores.
    Cpu,
    /// In MB.
    Memory,
    /// In kbit/s, in the busier direction.
    Link,
    /// The same, with every token spent.
    Ceiling,
    /// In and out, each second.
    Bytes,
    /// In, each second.
    Frames,
}

impl Resource {
    /// Whether a board that lacks it breaks the promises. The others are only budgets.
    pub fn is_vital(self) -> bool {
        matches!(self, Resource::Cpu | Resource::Memory | Resource::Link)
    }
}

/// A board that is asked for more of something than it has.
#[derive(Clone, Debug, Serialize)]
pub struct Overload {
    pub traffic: Load,
    pub resource: Resource,
    pub needs: f64,
    pub has: f64,
    pub blame: Origin,
}

/// How much of one thing a board needs.
pub(super) struct Demand<'a> {
    site: &'a str,
    pub resource: Resource,
    pub needs: f64,
    pub has: f64,
}

pub(super) fn demands<'a>(load: &'a Load, board: &Board, links: LinkModel) -> [Demand<'a>; 6] {
    let kbit_s = board.kbit_s(links, load.is_pole).unwrap_or(f64::INFINITY);
    let all = [
        (Resource::Cpu, load.least_cpu_share, board.cores),
        (Resource::Memory, load.least_memory_mb, board.memory_mb),
        (Resource::Link, load.link_kbit_s(), kbit_s),
        (Resource::Ceiling, load.ceiling_kbit_s, if load.link_kbit_s() > kbit_s { f64::INFINITY } else { kbit_s }),
        (Resource::Bytes, load.all_bytes_per_s(), BOARD_BYTES_PER_S),
        (Resource::Frames, load.frames_in_per_s, MOST_FRAMES_IN_PER_S),
    ];
    all.map(|(resource, needs, has)| Demand { site: &load.site, resource, needs, has })
}

impl Outlook<'_> {
    /// By resource, and the worst first.
    pub fn overloaded(&self) -> Vec<Overload> {
        let (mut found, commonest) = (Vec::new(), LazyCell::new(|| self.commonest_rule()));
        for (site, load) in self.sites() {
            let all = demands(load, &self.layout.site_list.at(site).board, self.links);
            for Demand { resource, needs, has, .. } in all.into_iter().filter(|it| it.needs > it.has) {
                let overload = |blame| Overload { traffic: load.clone(), resource, needs, has, blame };
                let cause = if resource == Resource::Memory { load.largest_hosted } else { site };
                // A board may only be a twin, or renew the leases of rules that its gateways run.
                let otherwise = || commonest.clone().filter(|_| load.all_bytes_per_s() > 0.0);
                found.extend(self.blame(cause, resource).or_else(otherwise).map(overload));
            }
        }
        found.sort_by(|a, b| a.resource.cmp(&b.resource).then((b.needs / b.has).total_cmp(&(a.needs / a.has))));
        found
    }

    /// The one with most instances in the plan.
    fn commonest_rule(&self) -> Option<Origin> {
        let nodes = self.layout.scopes.iter().flat_map(|scope| &scope.nodes);
        let of_gateways = nodes.clone().flat_map(|node| &node.gateways_work).map(|(work, it)| (work, &it.1));
        let all = nodes.flat_map(|node| &node.work).chain(of_gateways);
        greatest(all.map(|(work, &count)| (work.rule, count as f64))).map(|rule| Origin::of(self.program, rule))
    }

    /// The scope, the likely bytes and the rule to blame, if the longest frame is too long for one message.
    pub fn overlong_frame(&self) -> Option<(&str, f64, Origin)> {
        let nodes = self.scopes.iter().flat_map(|scope| scope.nodes.iter().map(move |node| (scope, node)));
        let bytes = |node: &NodeLayout| {
            let frames = |pass| node.gateways.iter().map(move |it| it.frame(pass)).chain([node.frame(pass)]);
            frames(Pass::Up).chain(frames(Pass::Down)).map(|frame| frame.likely_bytes).fold(0.0, f64::max)
        };
        let overlong = nodes.filter(|(_, node)| bytes(node) > Rows::MOST_BYTES as f64);
        let (scope, node) = overlong.max_by(|a, b| bytes(a.1).total_cmp(&bytes(b.1)))?;
        let sends = node.sends.values().chain(node.gateways_sends.values().map(|(_, send)| send));
        Some((&scope.name, bytes(node), Origin::of(self.program, greatest(sends.map(sent))?)))
    }

    /// The rule for which a site uses most of a resource. `None` if it uses none for any.
    pub(super) fn blame(&self, site: Site, resource: Resource) -> Option<Origin> {
        let mut shares = Vec::new();
        for &(scope, at) in &self.hosted[site as usize] {
            let own = std::iter::once(&scope.nodes[at]);
            let edges = scope.tree.links().filter(|&(node, ..)| node == at || scope.tree.parents[node] == at);
            match resource {
                Resource::Cpu => shares.extend(own.flat_map(|node| node.effort.by_rule.clone())),
                Resource::Memory => {
                    let of_gateways = own.clone().flat_map(|node| &node.gateways_work).map(|(work, it)| (work, &it.1));
                    let all = own.flat_map(|node| &node.work).chain(of_gateways);
                    shares.extend(all.map(|(work, &count)| (work.rule, count as f64)));
                }
                Resource::Link | Resource::Ceiling | Resource::Bytes | Resource::Frames => {
                    shares.extend(edges.flat_map(|(node, ..)| scope.nodes[node].sends.values()).map(sent));
                    shares.extend(own.flat_map(|node| node.gateways_sends.values()).map(|(_, send)| sent(send)));
                }
            }
        }
        greatest(shares).map(|rule| Origin::of(self.program, rule))
    }
}

pub(super) fn sent(send: &Send) -> (RuleId, f64) {
    (send.rule, send.cells as f64 + send.value_bytes)
}

/// The rule whose shares add up to most.
pub(super) fn greatest(shares: impl IntoIterator<Item = (RuleId, f64)>) -> Option<RuleId> {
    let mut totals = BTreeMap::<RuleId, f64>::new();
    shares.into_iter().for_each(|(rule, share)| *totals.entry(rule).or_default() += share);
    totals.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).map(|(rule, _)| rule)
}

impl Display for Overload {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        Demand { site: &self.traffic.site, resource: self.resource, needs: self.needs, has: self.has }.fmt(f)
    }
}

impl Display for Demand<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Demand { site, needs, has, .. } = *self;
        match self.resource {
            Resource::Cpu => write!(f, "`{site}` could need {needs:.3} of a core, and has {has}"),
            Resource::Memory => write!(f, "`{site}` could need {needs:.0} MB of memory to change plans, and has {has}"),
            Resource::Link => write!(f, "`{site}` could need {needs:.0} kbit/s, and its link carries {has}"),
            Resource::Ceiling => {
                write!(f, "`{site}` could reach {needs:.0} kbit/s in a storm, and its link carries {has}")
            }
            Resource::Bytes => {
                write!(f, "`{site}` could handle {:.0} kB a second, and the budget is {}", needs / 1e3, has / 1e3)
            }
            Resource::Frames => write!(f, "`{site}` would get {needs:.0} frames a second, and the budget is {has}"),
        }
    }
}
