//! An index of a grid's rows by the ids that they name, which follows the grid from one edition to the next.
//!
//! A *piece* is a set of rows that are connected by the ids in their link columns. Under `curtail.rules` it is one
//! feeder with its buses, lines, inverters and facts. Pieces are not stored: each is found by walking from one of its ids.

use std::hash::{DefaultHasher, Hash, Hasher};

use poletop_language::{Gateways, Grid, Home, Kind, Program, Relation, RelationId, Sep2Row, Sheet, Type};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;
use smallvec::SmallVec;

use super::links::LinkColumns;

/// An id of a table, as a hash. If two ids had the same hash their pieces would count as one, which is harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(u64);

impl LinkId {
    pub fn new(table: RelationId, id: &str) -> LinkId {
        let mut hasher = DefaultHasher::new();
        (table, id).hash(&mut hasher);
        LinkId(hasher.finish())
    }
}

pub type RowId = u32;
type RowsById = FxHashMap<LinkId, SmallVec<[RowId; 4]>>;

/// Those of the local relations and the lookup tables.
#[derive(Default)]
pub struct Rows {
    /// The edition that is indexed.
    grid: Grid,
    rows: Slab<Row>,
    /// The rows that have each id in a link column, or as their own in a lookup table.
    members: RowsById,
    /// The rows that only mention it.
    users: RowsById,
    /// The ids in lookup tables that the program or a shared relation mentions.
    pub shared_mentions: Vec<LinkId>,
}

#[derive(PartialEq, Eq, Hash)]
pub struct Row {
    relation: u32,
    link_count: u32,
    /// Its links, and then its mentions.
    ids: SmallVec<[LinkId; 2]>,
    /// Those of its relation's [`header`], as postcard encodes them.
    cells: SmallVec<[u8; 24]>,
}

/// What a change may have reached.
pub enum Reach {
    Everything,
    PiecesOf(Vec<LinkId>),
}

impl Row {
    pub fn relation(&self) -> RelationId {
        self.relation as RelationId
    }

    pub fn links(&self) -> &[LinkId] {
        &self.ids[..self.link_count as usize]
    }

    /// In the order of [`LinkColumns::mentions_of`].
    pub fn mentions(&self) -> &[LinkId] {
        &self.ids[self.link_count as usize..]
    }

    pub fn cells(&self) -> Vec<&str> {
        postcard::from_bytes(&self.cells).expect("they were encoded here")
    }
}

/// The file of a table, or of a fact that has rows.
pub fn sheet_of<'a>(relation: &Relation, grid: &'a Grid) -> Option<&'a Sheet> {
    let sheet = grid.sheets.get(&relation.name).filter(|_| relation.kind.is_stored())?;
    (relation.kind == Kind::Table || sheet.row_count() > 0).then_some(sheet)
}

/// The columns that a plan depends on: the relation's, those that decide a device's gateway, and those by which it polls.
pub fn header<'a>(relation: &'a Relation, sheet: &Sheet) -> Vec<&'a str> {
    let own = || relation.columns.iter().map(|column| column.name.as_str());
    let is_spare = |name: &&str| sheet.column(name).is_some_and(|at| own().all(|it| sheet.column(it) != Some(at)));
    let others =
        Gateways::COLUMNS.into_iter().chain(Sep2Row::COLUMNS.into_iter().filter(|_| Sep2Row::may_be_in(sheet)));
    own().chain(others.filter(|_| relation.kind == Kind::Table).filter(is_spare)).collect()
}

impl Rows {
    pub fn edition(&self) -> &Grid {
        &self.grid
    }

    pub fn get(&self, row: RowId) -> &Row {
        &self.rows[row as usize]
    }

    pub fn members(&self, id: LinkId) -> &[RowId] {
        self.members.get(&id).map_or(&[], |rows| rows)
    }

    pub fn users(&self, id: LinkId) -> &[RowId] {
        self.users.get(&id).map_or(&[], |rows| rows)
    }

    /// An id of each row, and one of none, so that some batch checks the shared rows even if there are no others.
    pub fn all_ids(&self) -> Vec<LinkId> {
        self.rows.iter().map(|(_, row)| row.ids[0]).chain([LinkId(0)]).collect()
    }

    /// The row that an id names.
    pub fn find(&self, table: RelationId, id: &str) -> Option<&Row> {
        let members = self.members(LinkId::new(table, id)).iter();
        members.map(|&row| self.get(row)).find(|row| row.relation() == table && row.cells()[0] == id)
    }

    /// The controller that a row lives at, if the way there is through rows that are indexed.
    pub fn controller_of<'a>(&'a self, program: &Program, mut row: &'a Row) -> Option<&'a str> {
        while row.relation() != poletop_language::CONTROLLER {
            let relation = &program.relations[row.relation()];
            let Home::At(column) = relation.home else { return None };
            let Type::Id(table) = relation.columns[column].ty else { return None };
            row = self.find(table, row.cells()[column])?;
        }
        Some(row.cells()[0])
    }

    /// Indexes another edition in place of the last. Each of its files must have the columns that the program reads.
    pub fn follow(&mut self, program: &Program, links: &LinkColumns, grid: &Grid) -> Reach {
        let before = std::mem::replace(&mut self.grid, grid.clone());
        let (mut ids, mut renamed, mut is_shared_changed) = (Vec::new(), Vec::new(), before.sheets.is_empty());
        for (id, relation) in program.relations.iter().enumerate() {
            let (old, new) = (sheet_of(relation, &before), sheet_of(relation, grid));
            let [gone, come] = Sheet::difference_of([old, new]);
            if links.is_shared(id) {
                is_shared_changed |= !(gone.is_empty() && come.is_empty());
                continue;
            }
            let [gone, come] = [(old, gone), (new, come)].map(|(sheet, rows)| read(program, links, id, sheet, rows));
            for row in gone.iter().chain(&come).filter(|_| !before.sheets.is_empty()) {
                ids.extend(row.links());
                renamed.extend(program.is_type(id).then_some(row.ids[0]));
            }
            self.remove(&gone);
            self.insert(come);
        }
        if is_shared_changed {
            self.shared_mentions = shared_mentions(program, links, grid);
            return Reach::Everything;
        }
        let mentioned = self.follow_mentions(links, renamed, &mut ids);
        if self.shared_mentions.iter().any(|id| mentioned.contains(id)) {
            return Reach::Everything;
        }
        // A device goes with its bus, whether or not the program says so.
        for change in Gateways::changes(&before, grid) {
            let table = program.relation_named(&change.table).filter(|&table| !links.of(table).is_empty());
            ids.extend(table.map(|table| LinkId::new(table, &change.id)));
        }
        Reach::PiecesOf(ids)
    }

    /// Adds to `reached` the rows that mention these ids, directly or through a lookup table. Gives all the ids on the way.
    fn follow_mentions(
        &self,
        links: &LinkColumns,
        mut ids: Vec<LinkId>,
        reached: &mut Vec<LinkId>,
    ) -> FxHashSet<LinkId> {
        let mut followed = FxHashSet::default();
        while let Some(id) = ids.pop() {
            if followed.insert(id) {
                for user in self.users(id).iter().map(|&user| self.get(user)) {
                    reached.push(user.ids[0]);
                    ids.extend(links.is_lookup(user.relation()).then_some(user.ids[0]));
                }
            }
        }
        followed
    }

    fn insert(&mut self, rows: Vec<Row>) {
        self.rows.reserve(rows.len());
        for row in rows {
            let place = self.rows.vacant_key() as RowId;
            row.links().iter().for_each(|&id| self.members.entry(id).or_default().push(place));
            row.mentions().iter().for_each(|&id| self.users.entry(id).or_default().push(place));
            self.rows.insert(row);
        }
    }

    /// Each list is walked once, since a million rows may name one id.
    fn remove(&mut self, gone: &[Row]) {
        let (mut wanted, mut places) = (FxHashMap::<&Row, usize>::default(), FxHashSet::default());
        gone.iter().for_each(|row| *wanted.entry(row).or_default() += 1);
        for id in FxHashSet::from_iter(gone.iter().map(|row| row.ids[0])) {
            for &place in self.members(id) {
                if let Some(count) = wanted.get_mut(self.get(place)).filter(|count| **count > 0) {
                    *count -= usize::from(places.insert(place));
                }
            }
        }
        let links = FxHashSet::from_iter(gone.iter().flat_map(Row::links));
        let mentions = FxHashSet::from_iter(gone.iter().flat_map(Row::mentions));
        for (lists, ids) in [(&mut self.members, links), (&mut self.users, mentions)] {
            for id in ids {
                let list = lists.get_mut(id).expect("the row was indexed");
                list.retain(|place| !places.contains(place));
                if list.is_empty() {
                    lists.remove(id);
                }
            }
        }
        for place in places {
            self.rows.remove(place as usize);
        }
    }
}

fn read(program: &Program, links: &LinkColumns, id: RelationId, sheet: Option<&Sheet>, rows: Vec<usize>) -> Vec<Row> {
    let Some(sheet) = sheet.filter(|_| !rows.is_empty()) else { return Vec::new() };
    let names = header(&program.relations[id], sheet).into_iter();
    let columns = Vec::from_iter(names.map(|name| sheet.column(name).expect("the columns have been checked")));
    let (own, mentions) = (links.members_of(id), links.mentions_of(id));
    let read = |row| {
        let cells = SmallVec::<[&str; 8]>::from_iter(columns.iter().map(|&column| sheet.cell(row, column)));
        Row {
            relation: id as u32,
            link_count: own.len() as u32,
            ids: own.iter().chain(mentions).map(|link| LinkId::new(link.table, cells[link.column])).collect(),
            cells: postcard::to_extend(&cells[..], SmallVec::new()).expect("text always encodes"),
        }
    };
    rows.into_par_iter().with_min_len(1_000).map(read).collect()
}

fn shared_mentions(program: &Program, links: &LinkColumns, grid: &Grid) -> Vec<LinkId> {
    let named = program.named_ids.iter().filter(|named| links.is_lookup(named.table));
    let mut ids = FxHashSet::from_iter(named.map(|named| LinkId::new(named.table, &named.id)));
    for (id, relation) in program.relations.iter().enumerate().filter(|&(id, _)| links.is_shared(id)) {
        let sheet = sheet_of(relation, grid);
        let rows = read(program, links, id, sheet, Vec::from_iter(0..sheet.map_or(0, Sheet::row_count)));
        ids.extend(rows.iter().flat_map(Row::mentions));
    }
    ids.into_iter().collect()
}
