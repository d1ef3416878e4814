//! Finds the devices that overrides cover. That takes reading the grid model, so it is for another thread than the keeper's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::belonging::Belonging;
use poletop_language::feeders::Topology;
use poletop_language::leave::ALL_OTHERS;
use poletop_language::{Gateways, Grid, Program, Relation, Role};
use poletop_plan::directive::Subject;
use poletop_plan::overrides::{Cover, Override, Piece, Reach};
use poletop_plan::permit::in_batches;
use poletop_plan::{NodeId, Revision};
use poletop_reference::topology;

use super::overruling::{Orders, Restraints};
use crate::ledger::{Content, Pieces, SavedOverride, Schedules, facts};

/// With its terms and its seal, a piece then usually fits one datagram.
const PIECE_BYTES: usize = 450;

pub struct CoverJob {
    pub(super) content: Arc<Content>,
    pub(super) schedules: Arc<Schedules>,
    pub(super) now_s: i64,
    pub(super) as_of: Revision,
    pub(super) new: Vec<Wanted>,
    pub(super) outdated: Vec<(Subject, Arc<SavedOverride>)>,
}

pub(super) struct Wanted {
    pub terms: Arc<Override>,
    /// With none it is for every device.
    pub rows: Vec<String>,
    /// The facts that it may overrule.
    pub shelve: Vec<String>,
}

pub struct Covered {
    pub(super) as_of: Revision,
    /// For each new override: at least one piece, or why it is refused.
    pub(super) new: Vec<Result<Pieces, String>>,
    /// For each outdated one: the devices that have joined it, or that have another gateway. `None` if the grid cannot be read.
    pub(super) gained: Option<Vec<(Subject, Pieces)>>,
}

/// One device of a [`Cover`]: the row that the override is on, and the device's table and id.
type Member<'a> = (&'a str, &'a str, &'a str);

pub(super) struct Finder<'a> {
    belonging: Belonging<'a>,
    gateways: Gateways<'a>,
}

impl SavedOverride {
    pub(super) fn may_lack_devices_of(&self, deploy: Revision) -> bool {
        self.as_of < deploy && !self.pieces.iter().any(|piece| piece.is_everywhere())
    }
}

pub(super) fn members(pieces: &Pieces) -> impl Iterator<Item = (NodeId, Member<'_>)> {
    let covers = pieces.iter().flat_map(|piece| piece.covers());
    covers.flat_map(|it| it.ids.iter().map(|id| (it.gateway, (&*it.row, &*it.table, &**id))))
}

/// What is read is not kept, since the keeper's own process has no other use for it.
pub(super) fn open(content: &Content) -> Option<(Program, Grid)> {
    content.open().ok()
}

/// The same, with the topology that the facts give.
pub(super) fn open_as_switched(content: &Content) -> Option<(Program, Grid, Topology)> {
    let (program, grid) = open(content)?;
    let topology = match content.programs.linked().ok()?.programs.with_topology() {
        Some(its) => topology(its, &facts::apply(its, grid.clone(), &content.facts).ok()?).ok()?,
        None => Topology::default(),
    };
    Some((program, grid, topology))
}

/// The tables whose devices have it, whether a program sets it or has left it at its fail-safe. It fails unless they can be so bounded.
fn tables_with<'a>(
    content: &'a Content,
    Override { output: name, allowed, .. }: &Override,
) -> Result<Vec<&'a str>, String> {
    let mut tables = Vec::from_iter(content.dropped.values().filter(|it| it.name == *name).map(|it| &*it.table));
    let programs = content.programs.checked();
    let declared = Vec::from_iter(programs.iter().filter_map(|program| Some((program, program.output(name)?))));
    if declared.iter().any(|(_, output)| output.role == Role::Hold) {
        return Err(format!("`{name}` is declared `hold`, so it cannot be overridden"));
    }
    // No program's range keeps an override from what another's allows.
    let forbidding = |(_, output): &(_, &Relation)| {
        output.columns[1].range.filter(|it| ![it.low, it.high].into_iter().all(|end| it.contains(allowed.bound(end))))
    };
    if let Some([range, ..]) = declared.iter().map(forbidding).collect::<Option<Vec<_>>>().as_deref() {
        return Err(format!("`{name}` has the range {range}, so it cannot be {allowed}"));
    }
    tables.splice(..0, declared.iter().filter_map(|(program, output)| program.table_of(output)));
    let set = programs.iter().flat_map(|it| &it.relations).filter(|it| it.has_setpoints()).map(|it| &*it.name);
    let names = Vec::from_iter(BTreeSet::from_iter(set.chain(content.dropped.values().map(|it| &*it.name)))).join(", ");
    let unknown = || format!("the program in force has no output `{name}`. Its outputs are: {names}");
    Some(tables).filter(|it| !it.is_empty()).ok_or_else(unknown)
}

impl CoverJob {
    pub fn run(&self) -> Covered {
        let CoverJob { content, schedules, now_s, as_of, new, outdated } = self;
        let Some((program, grid, topology)) = open_as_switched(content) else {
            let new = new.iter().map(|_| Err("the keepers have no program and grid model yet".into())).collect();
            return Covered { as_of: *as_of, new, gained: None };
        };
        let mut finder = Finder::new(&program, &grid, &topology);
        let mut restraints = Restraints::new(Orders { content, schedules, now_s: *now_s });
        let new = Vec::from_iter(new.iter().map(|wanted| {
            let pieces = finder.first_pieces(content, wanted)?;
            let is_allowed = |fact: &str| wanted.shelve.iter().any(|it| it == fact || it == ALL_OTHERS);
            let each = Vec::from_iter(pieces.iter().map(|piece| &**piece));
            let objection = (!is_allowed(ALL_OTHERS)).then(|| restraints.objection_to(&each, is_allowed)).flatten();
            objection.map_or(Ok(pieces), Err)
        }));
        Covered {
            as_of: *as_of,
            new,
            gained: Some(outdated.iter().map(|(subject, it)| (*subject, finder.more_pieces(it))).collect()),
        }
    }
}

impl<'a> Finder<'a> {
    pub fn new(program: &'a Program, grid: &'a Grid, topology: &'a Topology) -> Finder<'a> {
        Finder { belonging: Belonging::of(program, grid, topology), gateways: Gateways::of(grid) }
    }

    pub fn gateway_of(&self, (_, table, id): Member) -> NodeId {
        NodeId::of(&self.gateways.name(table, id))
    }

    fn first_pieces(&mut self, content: &Content, Wanted { terms, rows, .. }: &'a Wanted) -> Result<Pieces, String> {
        let tables = tables_with(content, terms)?;
        if rows.is_empty() {
            return Ok([Arc::new(Piece { of: terms.clone(), reach: Reach::Everywhere })].into());
        }
        let mut all = BTreeSet::new();
        for row in rows {
            let unknown =
                || format!("the grid has no row {row}. Write its table and its id, as in feeder/f1 or inverter/i7");
            let members = Vec::from_iter(self.members_of(row).ok_or_else(unknown)?);
            if !members.iter().any(|&(_, table, _)| tables.contains(&table)) {
                return Err(format!(
                    "no {} belongs to {row}, so this would bound no `{}` there. A row belongs to those that its cells name",
                    tables[0], terms.output
                ));
            }
            all.extend(members);
        }
        Ok(self.pieces(terms, all, &BTreeSet::new()))
    }

    /// A device that has left its row stays covered, behind whichever gateway it now has.
    fn more_pieces(&mut self, saved: &'a SavedOverride) -> Pieces {
        let known = BTreeSet::from_iter(members(&saved.pieces));
        let mut all = BTreeSet::from_iter(known.iter().map(|&(_, member)| member));
        for row in BTreeSet::from_iter(all.iter().map(|&(row, ..)| row)) {
            all.extend(self.members_of(row).into_iter().flatten());
        }
        self.pieces(&saved.terms, all, &known)
    }

    pub fn members_of(&mut self, row: &'a str) -> Option<impl Iterator<Item = Member<'a>> + use<'a>> {
        Some(self.belonging.rows_of(row)?.into_iter().map(move |(table, id)| (row, table, id)))
    }

    pub fn pieces(&self, terms: &Arc<Override>, all: BTreeSet<Member>, known: &BTreeSet<(NodeId, Member)>) -> Pieces {
        // Neighbouring gateways have like names, so in that order a piece goes to few hosts.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for member @ (row, table, id) in all {
            let gateway = self.gateways.name(table, id);
            if !known.contains(&(NodeId::of(&gateway), member)) {
                groups.entry((gateway, row, table)).or_default().push(id.into());
            }
        }
        let cover = |((gateway, row, table), ids): ((String, &str, &str), _)| Cover {
            row: row.into(),
            gateway: NodeId::of(&gateway),
            table: table.into(),
            ids,
        };
        in_pieces(terms, groups.into_iter().map(cover))
    }
}

pub(super) fn in_pieces(terms: &Arc<Override>, covers: impl Iterator<Item = Cover>) -> Pieces {
    let batches = in_batches(covers, PIECE_BYTES);
    batches.into_iter().map(|covers| Arc::new(Piece { of: terms.clone(), reach: Reach::Devices(covers) })).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grid_that_cannot_be_read_is_not_taken_to_bring_no_devices() {
        let (content, schedules, new, outdated) = Default::default();
        let job = CoverJob { content, schedules, now_s: 0, as_of: Revision(2), new, outdated };
        assert!(job.run().gained.is_none());
    }
}
