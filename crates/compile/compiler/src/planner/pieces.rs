//! Divides a grid's rows into pieces, and finds the pieces in which two grids differ.
//!
//! A *piece* is a set of rows that are connected by the ids in their link columns. Under `curtail.rules` it is one
//! feeder with its buses, lines, inverters and facts. Nothing is kept about pieces between changes but a number for
//! each id in each row: joining half a million such numbers again takes a few milliseconds.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use petgraph::unionfind::UnionFind;
use poletop_language::{CONTROLLER, Grid, Kind, Program, RelationId, Rule, Sheet, Type};
use rustc_hash::{FxHashMap, FxHashSet};

use super::links::{LinkColumn, LinkColumns};

/// An id of a link table, as a hash. If two ids had the same hash their pieces would count as one, which is harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(u64);

impl LinkId {
    pub fn new(table: RelationId, id: &str) -> LinkId {
        let mut hasher = DefaultHasher::new();
        (table, id).hash(&mut hasher);
        LinkId(hasher.finish())
    }
}

/// Numbers the ids from 0. It only grows, so a number means the same in every grid that was read with it.
#[derive(Default)]
pub struct Numbers(FxHashMap<LinkId, u32>);

impl Numbers {
    fn of(&mut self, id: LinkId) -> u32 {
        let next = self.0.len() as u32;
        *self.0.entry(id).or_insert(next)
    }
}

/// A grid as one program reads it. By relation; all but tables and facts are empty.
pub struct LinkedGrid(Vec<LinkedRows>);

#[derive(Clone, Default)]
struct LinkedRows {
    sheet: Option<Arc<Sheet>>,
    /// Where in the sheet each of the relation's columns is.
    columns: Vec<usize>,
    /// For each row in turn, the number of the id in each of its link columns.
    ids: Arc<Vec<u32>>,
}

/// How a grid differs from an earlier one.
pub struct Difference {
    pub grid: LinkedGrid,
    /// The ids in the rows that have come or gone.
    ids: Vec<u32>,
}

impl LinkedGrid {
    /// `None` if the grid lacks a file or a column.
    pub fn read(program: &Program, links: &LinkColumns, grid: &Grid, numbers: &mut Numbers) -> Option<LinkedGrid> {
        let read = |relation| {
            let rows = LinkedRows::find(program, relation, grid)?;
            Some(LinkedRows { ids: rows.number(0..rows.len(), links.of(relation), numbers).into(), ..rows })
        };
        (0..program.relations.len()).map(read).collect::<Option<_>>().map(LinkedGrid)
    }

    /// `None` if the difference reaches every piece, or the new grid lacks a file or a column.
    pub fn compare(
        &self,
        program: &Program,
        links: &LinkColumns,
        grid: &Grid,
        numbers: &mut Numbers,
    ) -> Option<Difference> {
        let mut difference = Difference { grid: LinkedGrid(Vec::new()), ids: Vec::new() };
        for (relation, old) in self.0.iter().enumerate() {
            let (mut new, links) = (LinkedRows::find(program, relation, grid)?, links.of(relation));
            let (gone, come) = old.unmatched_middle(&new);
            let before = &old.ids[..gone.start * links.len()];
            let after = &old.ids[gone.end * links.len()..];
            new.ids = match gone.is_empty() && come.is_empty() {
                true => old.ids.clone(),
                false => [before, &new.number(come.clone(), links, numbers), after].concat().into(),
            };
            // Rows that have only moved are in both.
            let mut counts = FxHashMap::<Vec<&str>, (isize, &[u32])>::default();
            for (rows, range, sign) in [(old, gone, -1), (&new, come, 1)] {
                for row in range {
                    counts.entry(rows.cells(row).collect()).or_insert((0, rows.ids_of(row, links))).0 += sign;
                }
            }
            for (_, ids) in counts.into_values().filter(|(count, _)| *count != 0) {
                difference.ids.extend(Some(ids).filter(|_| !links.is_empty())?);
            }
            difference.grid.0.push(new);
        }
        Some(difference)
    }
}

impl LinkedRows {
    /// With no ids yet.
    fn find(program: &Program, relation: RelationId, grid: &Grid) -> Option<LinkedRows> {
        let relation = &program.relations[relation];
        let sheet = match (relation.kind, grid.sheets.get(&relation.name)) {
            (Kind::Table, sheet) => sheet?,
            (Kind::Fact, Some(sheet)) if sheet.row_count() > 0 => sheet,
            _ => return Some(LinkedRows::default()),
        };
        let mut columns: Vec<_> = relation.columns.iter().map(|it| sheet.column(&it.name)).collect::<Option<_>>()?;
        // These decide a device's gateway, whether or not the program reads them.
        columns.extend(["bus", "controller"].into_iter().filter_map(|name| sheet.column(name)));
        Some(LinkedRows { sheet: Some(sheet.clone()), columns, ids: Arc::default() })
    }

    fn len(&self) -> usize {
        self.sheet.as_ref().map_or(0, |sheet| sheet.row_count())
    }

    fn cell(&self, row: usize, column: usize) -> &str {
        self.sheet.as_ref().map_or("", |sheet| sheet.cell(row, self.columns[column]))
    }

    fn cells(&self, row: usize) -> impl Iterator<Item = &str> {
        (0..self.columns.len()).map(move |column| self.cell(row, column))
    }

    fn ids_of(&self, row: usize, links: &[LinkColumn]) -> &[u32] {
        &self.ids[row * links.len()..][..links.len()]
    }

    fn number(&self, rows: Range<usize>, links: &[LinkColumn], numbers: &mut Numbers) -> Vec<u32> {
        let ids =
            rows.flat_map(|row| links.iter().map(move |link| LinkId::new(link.table, self.cell(row, link.column))));
        ids.map(|id| numbers.of(id)).collect()
    }

    /// The rows of each that are left when those with which both begin, and both end, are set aside.
    fn unmatched_middle(&self, new: &LinkedRows) -> (Range<usize>, Range<usize>) {
        if let (Some(old), Some(new)) = (&self.sheet, &new.sheet)
            && (Arc::ptr_eq(old, new) || old.text() == new.text())
        {
            return (0..0, 0..0);
        }
        let is_same = |old_row, new_row| self.cells(old_row).eq(new.cells(new_row));
        let shorter = self.len().min(new.len());
        let start = (0..shorter).take_while(|&row| is_same(row, row)).count();
        let end = (1..=shorter - start).take_while(|back| is_same(self.len() - back, new.len() - back)).count();
        (start..self.len() - end, start..new.len() - end)
    }
}

/// The pieces of a grid that are to be planned again.
pub struct Region<'a> {
    grid: &'a LinkedGrid,
    links: &'a LinkColumns,
    numbers: &'a Numbers,
    /// By id, the id that stands for its piece.
    piece_of: Vec<u32>,
    /// By piece.
    is_inside: Vec<bool>,
}

impl<'a> Region<'a> {
    /// The pieces of the new grid that hold an id of a row that has come or gone. If that row's going has split a
    /// piece, each half has one of its ids.
    pub fn around(difference: &'a Difference, links: &'a LinkColumns, numbers: &'a Numbers) -> Region<'a> {
        let mut pieces = UnionFind::<u32>::new(numbers.0.len());
        for (relation, rows) in difference.grid.0.iter().enumerate().filter(|(it, _)| links.of(*it).len() > 1) {
            for ids in rows.ids.chunks(links.of(relation).len()) {
                ids[1..].iter().for_each(|&id| _ = pieces.union(ids[0], id));
            }
        }
        let (piece_of, mut is_inside) = (pieces.into_labeling(), vec![false; numbers.0.len()]);
        difference.ids.iter().for_each(|&id| is_inside[piece_of[id as usize] as usize] = true);
        Region { grid: &difference.grid, links, numbers, piece_of, is_inside }
    }

    pub fn has(&self, id: LinkId) -> bool {
        self.is_inside[self.piece(id)]
    }

    /// Takes in the pieces of these ids, and says whether any was new.
    pub fn widen(&mut self, ids: &[LinkId]) -> bool {
        let is_wider = !ids.iter().all(|&id| self.has(id));
        for &id in ids {
            let piece = self.piece(id);
            self.is_inside[piece] = true;
        }
        is_wider
    }

    fn piece(&self, id: LinkId) -> usize {
        self.piece_of[self.numbers.0[&id] as usize] as usize
    }

    /// A grid with only the region's local rows, and all the shared ones. `None` if that is most of the grid, since
    /// copying it would then cost more than it saves.
    pub fn excerpt(&self, program: &Program, whole: &Grid) -> Option<Grid> {
        let is_inside = |id: u32| self.is_inside[self.piece_of[id as usize] as usize];
        if (0..self.piece_of.len() as u32).filter(|&id| is_inside(id)).count() * 4 > self.piece_of.len() * 3 {
            return None;
        }
        let mut excerpt = whole.clone();
        for (relation, rows) in self.grid.0.iter().enumerate() {
            let links = self.links.of(relation);
            let Some(sheet) = rows.sheet.as_ref().filter(|_| !links.is_empty()) else { continue };
            let inside = (0..rows.len()).filter(|&row| is_inside(rows.ids_of(row, links)[0]));
            excerpt.sheets.insert(program.relations[relation].name.clone(), with_only(sheet, inside)?);
        }
        if self.links.of(CONTROLLER).is_empty() {
            leave_out_idle_controllers(program, &mut excerpt)?;
        }
        Some(excerpt)
    }
}

/// Unless a rule reads the table of controllers, it serves only to check the ids in other rows. It is the one shared
/// table that grows with the grid, and binding all of it would cost more than compiling a piece.
fn leave_out_idle_controllers(program: &Program, grid: &mut Grid) -> Option<()> {
    if program.rules.iter().flat_map(Rule::reads).any(|atom| atom.relation == CONTROLLER) {
        return Some(());
    }
    let all = (0..program.relations.len()).map(|it| LinkedRows::find(program, it, grid)).collect::<Option<Vec<_>>>()?;
    let mut named: FxHashSet<&str> = program.named_ids.iter().map(|named| named.id.as_str()).collect();
    for (id, (relation, rows)) in program.relations.iter().zip(&all).enumerate() {
        let columns = (0..relation.columns.len()).filter(|&at| relation.columns[at].ty == Type::Id(CONTROLLER));
        for column in columns.filter(|&column| (id, column) != (CONTROLLER, 0)) {
            named.extend((0..rows.len()).map(|row| rows.cell(row, column)));
        }
    }
    let controllers = &all[CONTROLLER];
    let needed = (0..controllers.len()).filter(|&row| named.contains(controllers.cell(row, 0)));
    grid.sheets.insert(program.relations[CONTROLLER].name.clone(), with_only(controllers.sheet.as_ref()?, needed)?);
    Some(())
}

fn with_only(sheet: &Sheet, rows: impl Iterator<Item = usize>) -> Option<Arc<Sheet>> {
    let records = std::iter::once(Vec::from_iter(sheet.header())).chain(rows.map(|row| sheet.row(row).collect()));
    Sheet::from_records(sheet.source().name.clone(), records).ok().map(Arc::new)
}
