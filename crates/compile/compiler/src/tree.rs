//! Gives each scope a tree over its sites: as flat as the bound on fan-in allows, and grouped by area beyond that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::roster::{Roster, Site};

/// This many sites are worth heading with a substation controller that has nothing else in their scope.
const WORTH_A_RELAY: usize = 8;

/// So few sites are headed by the one with most devices, even if it is a pole. What the head reads reaches its own
/// setpoints with no hop at all, and the others' with one.
const FEW: usize = 5;

/// A position in a tree. The root is 0, and a parent comes before its children.
pub type Node = usize;

#[derive(Debug, Default, PartialEq)]
pub struct Tree {
    pub sites: Vec<Site>,
    /// The root is its own parent.
    pub parents: Vec<Node>,
}

impl Tree {
    pub fn lowest_common(&self, mut a: Node, mut b: Node) -> Node {
        while a != b {
            (a, b) = (a.min(b), self.parents[a.max(b)]);
        }
        a
    }

    /// The nodes from `node` up to but without its ancestor `top`. Each stands for the edge to its parent.
    pub fn edges(&self, node: Node, top: Node) -> impl Iterator<Item = Node> {
        std::iter::successors(Some(node), |&node| Some(self.parents[node])).take_while(move |&node| node != top)
    }

    /// Each node but the root, with its site and its parent's.
    pub fn links(&self) -> impl Iterator<Item = (Node, Site, Site)> {
        (1..self.sites.len()).map(|node| (node, self.sites[node], self.sites[self.parents[node]]))
    }

    pub fn height(&self) -> usize {
        (0..self.sites.len()).map(|node| self.edges(node, 0).count()).max().unwrap_or(0)
    }

    pub fn children(&self) -> Vec<Vec<Node>> {
        let mut children = vec![Vec::new(); self.sites.len()];
        (1..self.sites.len()).for_each(|node| children[self.parents[node]].push(node));
        children
    }
}

/// Plans one tree after another, keeping count of the channels into each controller.
pub struct Forest<'a> {
    roster: &'a Roster,
    fan_in: usize,
    children: Vec<usize>,
    /// How many poles each controller is the head of, and so hears heartbeats from.
    wards: Vec<usize>,
}

/// A site, and how much of the scope lives there.
type Member = (Site, usize);

impl<'a> Forest<'a> {
    pub fn new(roster: &'a Roster, fan_in: usize) -> Self {
        let mut wards = vec![0; roster.controllers.len()];
        roster.controllers.iter().filter_map(|pole| pole.head).for_each(|head| wards[head as usize] += 1);
        Forest { roster, fan_in: fan_in.max(2), children: vec![0; wards.len()], wards }
    }

    pub fn grow(&mut self, sites: &BTreeMap<Site, usize>) -> Tree {
        let mut members: Vec<Member> = sites.iter().map(|(&site, &weight)| (site, weight)).collect();
        members.sort_by_key(|&(site, _)| self.roster.at(site).area);
        let mut tree = Tree::default();
        self.branch(&mut tree, 0, &members, &mut sites.keys().copied().collect());
        tree
    }

    /// `taken` are the sites that have a node in this tree, or will have.
    fn branch(&mut self, tree: &mut Tree, parent: Node, members: &[Member], taken: &mut BTreeSet<Site>) {
        let head = self.head(members, taken);
        let node = tree.sites.len();
        taken.insert(head);
        tree.sites.push(head);
        tree.parents.push(parent);
        let rest: Vec<Member> = members.iter().copied().filter(|&(site, _)| site != head).collect();
        let groups = self.groups(&rest);
        self.children[head as usize] += groups.len();
        groups.into_iter().for_each(|group| self.branch(tree, node, group, taken));
    }

    /// The best of those with room for the channels. Load only breaks a tie once none has room, so that a change to
    /// one scope seldom moves another.
    fn head(&self, members: &[Member], taken: &BTreeSet<Site>) -> Site {
        let count = members.len();
        // Even if that makes the tree deeper: a pole with every channel in use would fill a link of 256 kbit/s.
        let relayed = count >= WORTH_A_RELAY;
        let areas = self.by_area(members).filter(|_| relayed).map(|area| self.roster.at(area[0].0).area);
        let relays = areas.flat_map(|area| self.roster.substations(area)).filter(|site| !taken.contains(site));
        let rank = |&(site, weight, channels): &(Site, usize, usize)| {
            let excess = (self.children[site as usize] + channels.min(self.fan_in)).saturating_sub(self.fan_in);
            let is_pole = !self.roster.at(site).is_substation;
            (excess, is_pole && count > FEW, Reverse(weight), is_pole, self.wards[site as usize], site)
        };
        let own = members.iter().map(|&(site, weight)| (site, weight, count - 1));
        own.chain(relays.map(|site| (site, 0, count))).min_by_key(rank).expect("a scope has a site").0
    }

    fn by_area<'m>(&self, members: &'m [Member]) -> impl Iterator<Item = &'m [Member]> {
        members.chunk_by(|a, b| self.roster.at(a.0).area == self.roster.at(b.0).area)
    }

    /// The most sites in one branch, in the shallowest tree that has this many under its head. A branch's own head is not
    /// counted on to be one of them, since it may be a relay.
    fn capacity(&self, count: usize) -> usize {
        let mut capacity = 1;
        while capacity * self.fan_in < count {
            capacity *= self.fan_in;
        }
        capacity
    }

    /// At most `fan_in` groups, each as shallow as can be: areas if there are few enough, or else runs of whole areas,
    /// or else equal runs of sites.
    fn groups<'m>(&self, members: &'m [Member]) -> Vec<&'m [Member]> {
        let capacity = self.capacity(members.len());
        let evenly = |run: &'m [Member]| run.chunks(run.len().div_ceil(run.len().div_ceil(capacity)));
        let areas: Vec<&[Member]> = self.by_area(members).flat_map(evenly).collect();
        if areas.len() <= self.fan_in {
            return areas;
        }
        let mut sizes: Vec<usize> = Vec::new();
        for size in areas.iter().map(|area| area.len()) {
            match sizes.last_mut() {
                Some(last) if *last + size <= capacity => *last += size,
                _ => sizes.push(size),
            }
        }
        if sizes.len() > self.fan_in {
            return evenly(members).collect();
        }
        let mut rest = members;
        sizes.into_iter().filter_map(|size| rest.split_off(..size)).collect()
    }
}
