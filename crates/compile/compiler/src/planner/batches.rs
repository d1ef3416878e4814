//! Gathers the rows that are to be compiled, and deals them into batches, each a small grid of its own.

use std::hash::BuildHasher;
use std::sync::Arc;

use poletop_language::{Grid, Program, RelationId, Sheet};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::links::LinkColumns;
use super::rows::{LinkId, RowId, Rows, header, sheet_of};
use super::scopes::Scopes;
use crate::site_list::SiteList;

/// An area with this many times a batch's rows is cut, though its batches may then have to be compiled twice.
const MOST_BATCHES_IN_ONE: usize = 25;

/// Pieces that must be compiled together, since a bridge or a packed scope joins them.
#[derive(Default)]
pub struct Group {
    pub ids: Vec<LinkId>,
    rows: Vec<RowId>,
    /// Of one of its rows.
    area: Option<usize>,
}

/// A grid, as one program divides it.
#[derive(Clone, Copy)]
pub struct Division<'a> {
    pub program: &'a Program,
    pub links: &'a LinkColumns,
    pub rows: &'a Rows,
}

/// The groups of one round of compiling.
#[derive(Default)]
pub struct Gathered {
    /// By area.
    pub groups: Vec<Group>,
    /// For each of their ids, one id that stands for its piece.
    pub pieces: FxHashMap<LinkId, LinkId>,
}

pub struct Excerpt<'a> {
    pub grid: Grid,
    /// The ids at the far ends of its bridges.
    pub far_ids: Vec<(RelationId, &'a str)>,
}

impl<'a> Division<'a> {
    /// The groups that have these ids. With `over_all_bridges`, a bridge joins two pieces even if no rule crosses it.
    pub fn gather(self, ids: Vec<LinkId>, scopes: &Scopes, sites: &SiteList, over_all_bridges: bool) -> Gathered {
        let mut gathered = Gathered::default();
        gathered.pieces.reserve(ids.len());
        for id in ids {
            if gathered.pieces.contains_key(&id) {
                continue;
            }
            let (mut group, mut joined, mut met) = (Group::default(), vec![id], FxHashSet::default());
            while let Some(first) = joined.pop() {
                let known = group.ids.len();
                self.add_piece(first, &mut group, &mut gathered.pieces);
                for &id in &group.ids[known..] {
                    joined.extend(scopes.joined_to(id));
                    for (key, scope) in scopes.anchored_at(id) {
                        if met.insert(key) {
                            joined.extend(&scope.outline.anchors);
                        }
                    }
                    if over_all_bridges {
                        joined.extend(self.bridged_to(id));
                    }
                }
            }
            let controller =
                group.rows.first().and_then(|&it| self.rows.controller_of(self.program, self.rows.get(it)));
            group.area = controller.and_then(|name| sites.site_named(name)).map(|site| sites.at(site).area);
            gathered.groups.push(group);
        }
        gathered.groups.sort_by_key(|group| group.area);
        gathered
    }

    /// The pieces with these ids, and all that bridges join to them.
    pub fn over_all_bridges(self, ids: Vec<LinkId>) -> Group {
        self.bridged_group(ids, &mut FxHashMap::default())
    }

    /// All the groups that bridges make, in so many lots. A group's lot depends on no other group.
    pub fn lots(self, count: usize) -> Vec<Vec<Group>> {
        let (mut lots, mut pieces) = (Vec::from_iter((0..count).map(|_| Vec::new())), FxHashMap::default());
        let ids = self.rows.all_ids();
        pieces.reserve(ids.len());
        for id in ids {
            let is_local = |&row| !self.links.is_lookup(self.rows.get(row).relation());
            if !pieces.contains_key(&id) && self.rows.members(id).first().is_some_and(is_local) {
                let group = self.bridged_group(vec![id], &mut pieces);
                lots[FxBuildHasher.hash_one(group.ids.iter().min()) as usize % count].push(group);
            }
        }
        lots
    }

    fn bridged_group(self, mut ids: Vec<LinkId>, pieces: &mut FxHashMap<LinkId, LinkId>) -> Group {
        let mut group = Group::default();
        while let Some(id) = ids.pop() {
            let known = group.ids.len();
            self.add_piece(id, &mut group, pieces);
            ids.extend(group.ids[known..].iter().flat_map(|&id| self.bridged_to(id)));
        }
        group
    }

    fn add_piece(self, first: LinkId, group: &mut Group, pieces: &mut FxHashMap<LinkId, LinkId>) {
        let mut waiting = vec![first];
        while let Some(id) = waiting.pop() {
            let std::collections::hash_map::Entry::Vacant(unseen) = pieces.entry(id) else { continue };
            unseen.insert(first);
            group.ids.push(id);
            for &row in self.rows.members(id) {
                let links = self.rows.get(row).links();
                group.rows.extend((links[0] == id).then_some(row));
                waiting.extend(if links[0] == id { &links[1..] } else { &links[..1] });
            }
        }
    }

    fn bridged_to(self, id: LinkId) -> Vec<LinkId> {
        let (rows, mut ends) = (self.rows, Vec::new());
        for row in rows.members(id).iter().chain(rows.users(id)).map(|&row| rows.get(row)) {
            let mentions = self.links.mentions_of(row.relation()).iter().zip(row.mentions());
            for (_, &far) in mentions.filter(|(column, _)| !self.links.is_lookup(column.table)) {
                ends.extend([row.links()[0], far]);
            }
        }
        ends
    }

    /// The groups' own rows, the rows that those look up, and all the shared ones.
    pub fn excerpt(self, groups: &[Group], whole: &Grid) -> Excerpt<'a> {
        let Division { program, links, rows } = self;
        let mut chosen = Vec::from_iter(groups.iter().flat_map(|group| &group.rows).copied());
        chosen.extend(rows.shared_mentions.iter().flat_map(|&id| rows.members(id)));
        let (mut far_ids, mut looked_up, mut next) = (Vec::new(), FxHashSet::default(), 0);
        while let Some(row) = chosen.get(next).map(|&row| rows.get(row)) {
            for (link, &id) in links.mentions_of(row.relation()).iter().zip(row.mentions()) {
                if !links.is_lookup(link.table) {
                    let far = row.cells()[link.column];
                    far_ids.extend(rows.find(link.table, far).map(|_| (link.table, far)));
                } else if looked_up.insert(id) {
                    chosen.extend(rows.members(id));
                }
            }
            next += 1;
        }
        chosen.sort_unstable();
        chosen.dedup();
        let mut by_relation = vec![Vec::new(); program.relations.len()];
        for row in chosen.into_iter().map(|row| rows.get(row)) {
            by_relation[row.relation()].push(row.cells());
        }
        let mut grid = Grid::default();
        for ((id, relation), records) in program.relations.iter().enumerate().zip(by_relation) {
            let Some(sheet) = sheet_of(relation, whole) else { continue };
            let part = || {
                let records = std::iter::once(header(relation, sheet)).chain(records);
                Arc::new(Sheet::from_records(format!("{}.csv", relation.name), records).expect("it was well-formed"))
            };
            let sheet = if links.is_shared(id) { whole.sheets[&relation.name].clone() } else { part() };
            grid.sheets.insert(relation.name.clone(), sheet);
        }
        Excerpt { grid, far_ids }
    }
}

/// Runs of whole areas, each with at least so many rows. The scopes of one area compete for its controllers.
pub fn batches(groups: &[Group], least_rows: usize) -> Vec<&[Group]> {
    let (mut batches, mut start, mut rows) = (Vec::new(), 0, 0);
    for (place, group) in groups.iter().enumerate() {
        let is_full = rows >= least_rows && group.area != groups[place - 1].area;
        if is_full || rows > 0 && rows + group.rows.len() > least_rows * MOST_BATCHES_IN_ONE {
            batches.push(&groups[start..place]);
            (start, rows) = (place, 0);
        }
        rows += group.rows.len();
    }
    batches.push(&groups[start..]);
    batches
}
