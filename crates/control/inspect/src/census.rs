//! Every device of the grid model with its feeder, and the forms by which hosts sum them up. No fact changes either, unless
//! it is a switching, or gives a gateway work or takes that away.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use indexmap::IndexMap;
use itertools::Itertools;
use poletop_controller::inspect::{Checkup, Entry, Form, Heading, Measure, Required};
use poletop_language::feeders::{Feeders, Topology};
use poletop_language::{Gateways, Grid, Home, Number, Program, Relation, RelationId, Sheet, Type};
use poletop_plan::{NodeId, SiteId, vocabulary};
use poletop_protocol::message::encode;
use rayon::prelude::*;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHasher};

use crate::api::{Feeder, ROUNDING_KW, tolerance_kw};
use crate::readings::Device;
use crate::watched::watched_inputs;
use crate::world::Atlas;

/// Places in [`Census::tables`].
pub const BUS: usize = 0;
pub const INVERTER: usize = 1;
/// Places in [`Heading::measures`].
pub const PU: u8 = 0;
pub const LOWEST_PU: u8 = 1;
pub const LIMIT_KW: u8 = 2;
pub const KW: u8 = 3;

/// A tally counts only the values that are under their devices' ratings. With this for a bus, it counts every voltage.
const ABOVE_ANY_VOLTAGE: f64 = 1e6;

/// A device's table and row.
pub type Place = (usize, u32);

pub struct Census {
    source: Arc<poletop_language::Source>,
    grid: Grid,
    topology: Topology,
    hosting: u64,
    /// With no live figures. Their places are the groups.
    pub feeders: Vec<Feeder>,
    /// Buses, inverters, and then any others that the program has inputs or outputs at.
    pub tables: Vec<(Arc<str>, Vec<Member>)>,
    /// A program for each of the inputs that the control room watches, and that the program in force lacks.
    pub watched: Vec<Program>,
    /// By first host.
    pub forms: FxHashMap<NodeId, HostForm>,
    /// The devices that are in no form.
    pub others: Vec<Place>,
}

pub struct Member {
    pub id: Arc<str>,
    pub gateway: NodeId,
    pub site: Option<SiteId>,
    /// `None` if its gateway has no work.
    host: Option<NodeId>,
    pub feeder: u32,
    pub rated_kw: Option<f64>,
}

pub struct HostForm {
    pub encoded: Arc<[u8]>,
    pub digest: u32,
    pub groups: Arc<[u32]>,
    pub devices: Vec<Place>,
    pub gateways: usize,
}

impl Census {
    pub fn take(atlas: &Atlas, topology: &Topology) -> Census {
        let (program, grid) = (&atlas.program, &atlas.deployed);
        let (own, inverters) =
            (program.relations.iter().filter_map(|it| program.table_of(it)), atlas.inverter_tables());
        let first = [vocabulary::BUS, inverters.first().copied().unwrap_or_default()];
        let names = Vec::from_iter(first.into_iter().chain(inverters.iter().copied()).chain(own).unique());
        let (rows, gateways) = (RowFinder::new(program, grid), Gateways::of(grid));
        let switched = Feeders::new(program, grid, topology);
        let mut feeders = IndexMap::<&str, Feeder, FxBuildHasher>::default();
        for (sheet, row) in rows_of(grid, "feeder") {
            let controller = Some(cell(sheet, row, "controller").unwrap_or_default().to_owned());
            feeders.extend(
                cell(sheet, row, "id").map(|id| (id, Feeder { id: id.into(), controller, ..Feeder::default() })),
            );
        }
        let mut tables = Vec::new();
        for &name in &names {
            let found: Vec<_> = Vec::from_iter(rows_of(grid, name))
                .into_par_iter()
                .filter_map(|(_, row)| {
                    Some((rows.member(atlas, &gateways, name, row)?, switched.of(name, row).unwrap_or_default()))
                })
                .collect();
            let enrol = |(member, id): (Member, _)| {
                let entry = feeders.entry(id);
                let (place, feeder) =
                    (entry.index(), entry.or_insert_with(|| Feeder { id: id.into(), ..Feeder::default() }));
                if inverters.contains(&name) {
                    feeder.inverters += 1;
                    feeder.rated_kw = feeder.rated_kw.into_iter().chain(member.rated_kw).reduce(|all, one| all + one);
                }
                Member { feeder: place as u32, ..member }
            };
            tables.push((name.into(), Vec::from_iter(found.into_iter().map(enrol))));
        }
        let (source, grid, feeders) = (program.source.clone(), grid.clone(), feeders.into_values().collect());
        let (forms, others, watched) = (FxHashMap::default(), Vec::new(), watched_inputs(atlas));
        let mut census = Census {
            source,
            grid,
            topology: topology.clone(),
            hosting: hosting(atlas),
            feeders,
            tables,
            watched,
            forms,
            others,
        };
        census.make_forms(atlas, &Arc::new(heading(program, &names)));
        census
    }

    pub fn holds_for(&self, atlas: &Atlas, topology: &Topology) -> bool {
        self.source == atlas.program.source
            && self.topology == *topology
            && self.hosting == hosting(atlas)
            && self.grid.difference(&atlas.deployed).iter().all(Vec::is_empty)
    }

    pub fn member(&self, (table, row): Place) -> &Member {
        &self.tables[table].1[row as usize]
    }

    /// The devices of an input or an output that are among these places.
    pub fn devices(
        &self,
        atlas: &Atlas,
        (program, relation): (&Program, RelationId),
        places: impl Iterator<Item = Place>,
    ) -> Vec<Device<'_>> {
        let table = program.table_of(&program.relations[relation]);
        let device = |place| {
            let Member { id, site, gateway, .. } = self.member(place);
            Some(Device { relation, id, site: atlas.index_of((*site)?)?, gateway: *gateway })
        };
        places.filter(|place| Some(&*self.tables[place.0].0) == table).filter_map(device).collect()
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.tables
            .iter()
            .enumerate()
            .flat_map(|(table, (_, members))| (0..members.len() as u32).map(move |row| (table, row)))
    }

    fn make_forms(&mut self, atlas: &Atlas, heading: &Arc<Heading>) {
        let (mut by_host, can_be_summed) = (FxHashMap::<_, Vec<Place>>::default(), can_be_summed(atlas));
        for (table, (_, members)) in self.tables.iter().enumerate() {
            for (member, row) in members.iter().zip(0..) {
                match member.host.filter(|_| can_be_summed) {
                    Some(host) => by_host.entry(host).or_default().push((table, row)),
                    None => self.others.push((table, row)),
                }
            }
        }
        self.forms = by_host.into_par_iter().map(|(host, devices)| (host, self.form(heading, devices))).collect();
    }

    fn form(&self, heading: &Arc<Heading>, devices: Vec<Place>) -> HostForm {
        let groups: Arc<[u32]> = devices.iter().map(|&place| self.member(place).feeder).sorted().dedup().collect();
        let mut form = Form { heading: heading.clone(), gateways: BTreeMap::new() };
        for &(table, row) in &devices {
            let Member { id, gateway, feeder, rated_kw, .. } = self.member((table, row));
            let (group, rated_kw) = (groups.partition_point(|group| group < feeder), rated_kw.unwrap_or(0.0));
            let rating = if table == BUS { ABOVE_ANY_VOLTAGE } else { rated_kw };
            let [rating, tolerance] = [rating, tolerance_kw(rated_kw)].map(Number::from_f64);
            form.gateways.entry(*gateway).or_default().push(Entry {
                table,
                id: id.clone(),
                row,
                group,
                rating,
                tolerance,
            });
        }
        let encoded = encode(&form);
        HostForm {
            digest: Checkup::digest_of(&encoded),
            encoded: encoded.into(),
            groups,
            devices,
            gateways: form.gateways.len(),
        }
    }
}

/// A host sums the voltages of buses, and the powers and limits of one table. It knows of no output that was dropped.
fn can_be_summed(atlas: &Atlas) -> bool {
    let (program, inverters) = (&atlas.program, atlas.inverter_tables());
    let limited = program.output(vocabulary::LIMIT).and_then(|it| program.table_of(it));
    atlas.dropped.is_empty()
        && inverters.len() <= 1
        && limited.is_none_or(|table| inverters.contains(&table))
        && program.inputs_known_as(vocabulary::VOLTAGE).all(|(_, table)| table == vocabulary::BUS)
}

fn heading(program: &Program, tables: &[&str]) -> Heading {
    let required = |input: &Relation| Required {
        table: tables.iter().position(|&it| Some(it) == program.table_of(input)).expect("all were listed"),
        name: input.known_name().to_owned(),
        columns: input.columns[1..].iter().map(|it| it.name.clone()).collect(),
        ranges: input.columns[1..].iter().map(|it| it.range).collect(),
    };
    let measure = |table, name: &str, column: Option<&str>| Measure {
        table,
        name: name.to_owned(),
        column: column.map(str::to_owned),
        is_optional: false,
        at_most: None,
    };
    let has_limits = program.output(vocabulary::LIMIT).is_some();
    Heading {
        tables: tables.iter().map(|&it| it.into()).collect(),
        required: program.relations.iter().filter(|it| it.kind.is_input()).map(required).collect(),
        measures: vec![
            measure(BUS, vocabulary::VOLTAGE, Some(vocabulary::PU)),
            Measure { is_optional: true, ..measure(BUS, vocabulary::VOLTAGE, Some(vocabulary::LOWEST_PU)) },
            Measure { is_optional: !has_limits, ..measure(INVERTER, vocabulary::LIMIT, None) },
            Measure {
                at_most: has_limits.then_some(LIMIT_KW.into()),
                ..measure(INVERTER, vocabulary::POWER, Some(vocabulary::KW))
            },
        ],
        rounding: Number::from_f64(ROUNDING_KW),
    }
}

/// A digest of which gateways have work, and where.
fn hosting(atlas: &Atlas) -> u64 {
    let mut hasher = FxHasher::default();
    for site in &atlas.sites {
        (site.label.site, site.label.hosts.first(), site.gateway_ids(), site.dropped.len()).hash(&mut hasher);
    }
    hasher.finish()
}

pub fn rows_of<'g>(grid: &'g Grid, table: &str) -> impl Iterator<Item = (&'g Sheet, usize)> + use<'g> {
    grid.sheets.get(table).into_iter().flat_map(|sheet| (0..sheet.row_count()).map(move |row| (&**sheet, row)))
}

pub fn cell<'s>(sheet: &'s Sheet, row: usize, column: &str) -> Option<&'s str> {
    Some(sheet.cell(row, sheet.column(column)?)).filter(|cell| !cell.is_empty())
}

/// Follows ids from one table to another.
struct RowFinder<'g> {
    program: &'g Program,
    grid: &'g Grid,
    /// By table, the row of each id.
    ids: BTreeMap<&'g str, OnceLock<FxHashMap<&'g str, usize>>>,
}

impl<'g> RowFinder<'g> {
    fn new(program: &'g Program, grid: &'g Grid) -> RowFinder<'g> {
        RowFinder { program, grid, ids: grid.sheets.keys().map(|name| (name.as_str(), OnceLock::new())).collect() }
    }

    fn row(&self, table: &str, id: &str) -> Option<usize> {
        let index =
            || rows_of(self.grid, table).filter_map(|(sheet, row)| Some((cell(sheet, row, "id")?, row))).collect();
        self.ids.get(table)?.get_or_init(index).get(id).copied()
    }

    fn cell(&self, table: &str, row: usize, column: &str) -> Option<&'g str> {
        cell(self.grid.sheets.get(table)?, row, if table == column { "id" } else { column })
    }

    fn member(&self, atlas: &Atlas, gateways: &Gateways, table: &str, row: usize) -> Option<Member> {
        let id = self.cell(table, row, "id")?;
        let gateway = NodeId::of(&gateways.name(table, id));
        let label = atlas.site_with(gateway).map(|site| &site.label);
        Some(Member {
            id: id.into(),
            gateway,
            site: label.map(|it| it.site).or_else(|| Some(NodeId::of(self.controller(table, row)?).home_site())),
            host: label.and_then(|it| it.hosts.first().copied()),
            feeder: 0,
            rated_kw: self.cell(table, row, "rated_kw").and_then(|it| it.trim_ascii().parse().ok()),
        })
    }

    /// By the program's `at`, or for a table that it lacks, as is usual.
    fn controller(&self, table: &str, row: usize) -> Option<&'g str> {
        let relations = &self.program.relations;
        let declared = self.program.relation_named(table).map(|id| &relations[id]).and_then(|relation| {
            let Home::At(at) = relation.home else { return None };
            let Type::Id(next) = relation.columns[at].ty else { return None };
            Some((relation.columns[at].name.as_str(), relations[next].name.as_str()))
        });
        let usual = if table == "inverter" { "bus" } else { "controller" };
        let (column, next) = declared.unwrap_or((usual, usual));
        let id = self.cell(table, row, column)?;
        if next == "controller" { Some(id) } else { self.controller(next, self.row(next, id)?) }
    }
}
