//! The little that scopes must know of each other, kept for each scope so that the rest of it need not be.
//!
//! Scopes affect each other in two ways. Tiny ones with the same sites are packed into one, or ride with a large one. And a tree avoids the
//! controllers that earlier trees have loaded. Both are decided again near every change, from outlines alone.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use poletop_language::{RelationId, Type, Value};
use poletop_plan::NodeId;

use super::links::LinkColumns;
use super::rows::LinkId;
use crate::ground::Ground;
use crate::scope::Scope;
use crate::site_list::Site;
use crate::syntax::structural;
use crate::tree::{Forest, Needs, Tree};

#[derive(Debug)]
pub struct Outline {
    /// The relation and key of one of its cells, which no other scope has.
    name: (RelationId, Vec<Value>),
    pub needs: Needs,
    is_packed: bool,
    pub lone_gateways: Vec<NodeId>,
    /// An id of each piece that the scope draws on. Only one that has tiny pieces draws on more than one.
    pub anchors: Vec<LinkId>,
}

impl Outline {
    pub fn new(ground: &Ground, scope: &Scope, is_heavy: bool, links: Option<&LinkColumns>) -> Outline {
        let last = scope.last_wanted();
        let relation = ground.relation(last);
        let key = structural(relation, &relation.columns).zip(ground.key(last));
        let key = key.map(|(column, &word)| match column.ty {
            Type::Number => Value::Number(crate::skeleton::number(word)),
            Type::Text | Type::Id(_) => Value::Text(ground.skeleton.texts.text(word).clone()),
        });
        let anchor = |cell| {
            let (relation, link) = (ground.relation(cell), links?.of(ground.family(cell).relation)[0]);
            let id = ground.key(cell)[structural(relation, &relation.columns[..link.column]).count()];
            Some(LinkId::new(link.table, ground.skeleton.texts.text(id)))
        };
        let cells = scope.cells.iter().filter(|cell| cell.home.is_some()).map(|cell| cell.id);
        let has_tiny_pieces = scope.is_packed || !scope.lone_gateways.is_empty();
        let anchors: BTreeSet<_> =
            cells.take(if has_tiny_pieces { usize::MAX } else { 1 }).filter_map(anchor).collect();
        let outputs = scope.cells.iter().filter(|cell| ground.relation(cell.id).kind.is_output());
        let mut users = outputs.filter_map(|cell| cell.home);
        let only_user = users.next().filter(|&first| users.all(|site| site == first));
        Outline {
            name: (ground.family(last).relation, key.collect()),
            needs: Needs { sites: scope.sites.clone(), clusters: scope.clusters.sites.clone(), is_heavy, only_user },
            is_packed: scope.is_packed,
            lone_gateways: scope.lone_gateways.iter().copied().collect(),
            anchors: anchors.into_iter().collect(),
        }
    }

    /// Scopes are given their trees in this order, and a slice lists its parts in it: the widest first.
    pub fn order(&self) -> impl Ord + '_ {
        (Reverse(self.needs.sites.len()), &self.name)
    }

    /// Whether the other's tiny pieces ride with this scope, at any gateway that they share.
    pub fn carries(&self, other: &Outline) -> bool {
        !self.is_packed && self.needs.sites.len() == 1 && self.needs.sites.keys().eq(other.needs.sites.keys())
    }

    pub fn pack(&self) -> Option<Vec<Site>> {
        self.is_packed.then(|| self.needs.sites.keys().copied().collect())
    }
}

/// The tree of each new scope, as it would be if the kept ones were being planned with them.
pub fn grow_trees(mut forest: Forest, new: &[Outline], kept: Vec<&Outline>) -> Vec<Tree> {
    let outlines: Vec<&Outline> = new.iter().chain(kept).collect();
    let mut order: Vec<usize> = (0..outlines.len()).collect();
    order.sort_by_key(|&at| outlines[at].order());
    let mut trees: Vec<Tree> = outlines.iter().map(|_| Tree::default()).collect();
    order.into_iter().for_each(|at| trees[at] = forest.grow(&outlines[at].needs));
    trees.truncate(new.len());
    trees
}
