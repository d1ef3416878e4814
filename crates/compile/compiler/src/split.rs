//! Splits the ground graph into scopes: the connected pieces that matter to an output or a declared view.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use petgraph::unionfind::UnionFind;
use poletop_engine::Evaluator;
use poletop_language::{CONTROLLER, Gateways, Home, Kind, Model, Role, Type};
use poletop_plan::{CellId, Circuit, Derivation, NodeId, Step};
use rayon::prelude::*;

use crate::clusters::Clusters;
use crate::ground::Ground;
use crate::lists::Lists;
use crate::scope::Scope;
use crate::site_list::{Site, SiteList};
use crate::skeleton::Failsafes;
use crate::syntax::structural;

/// Pieces with fewer readings and setpoints than this share one scope, and so one frame, if they have the same sites.
const TINY: usize = 32;

pub fn scopes(
    ground: &mut Ground,
    (model, failsafes): (&Model, &Failsafes),
    names: &Gateways,
    site_list: &SiteList,
    fan_in: usize,
) -> Vec<Scope> {
    let (mut homes, live) = rayon::join(|| homes(ground, model, names, site_list), || live_cells(ground));
    for (output, values) in failsafes.iter().enumerate().filter(|(_, values)| values.contains(&None)) {
        let unclaimed = ground.cells_of(output).zip(values).filter(|(_, value)| value.is_none());
        unclaimed.for_each(|(cell, _)| homes[cell as usize] = None);
    }
    let cells = 0..homes.len() as CellId;
    let wanted = cells.clone().filter(|&cell| homes[cell as usize].is_some() && !is_input(ground, cell));
    let matters = reach(homes.len(), wanted, |cell| ground.derivations[cell].iter().flat_map(Derivation::reads));
    let (changing, fixed): (Vec<CellId>, Vec<CellId>) =
        cells.filter(|&cell| matters[cell as usize]).partition(|&cell| live[cell as usize]);
    fold(ground, &fixed);

    let mut connected = UnionFind::new(homes.len());
    for &cell in &changing {
        let reads = ground.derivations[cell as usize].iter().flat_map(Derivation::reads);
        reads.filter(|&read| live[read as usize]).for_each(|read| _ = connected.union(cell, read));
    }
    join_states_to_remote_commands(ground, &changing, &homes, &mut connected);
    let members = changing.into_iter().chain(fixed.into_iter().filter(|&cell| homes[cell as usize].is_some()));
    let pieces = Lists::grouped(homes.len(), members.map(|cell| (connected.find_mut(cell), cell)));
    let pieces = (0..homes.len()).map(|root| &pieces[root]).filter(|cells| !cells.is_empty());
    let packed = pack(&Vec::from_iter(pieces.map(|cells| Piece::new(cells, &homes))), ground, names, &homes);

    let ground = &*ground;
    let scope = |Pack { cells, is_packed, lone_gateways }| Scope {
        is_packed,
        lone_gateways,
        ..Scope::new(ground, &cells, &homes)
    };
    let mut scopes: Vec<Scope> = packed.into_par_iter().map(scope).collect();
    scopes.par_iter_mut().for_each(|scope| {
        scope.rank_texts(ground);
        scope.clusters = Clusters::find(scope, ground, site_list, fan_in);
    });
    scopes
}

/// A state's commands may do without the `optional` readings of a site that they cannot reach. Whoever reads the state can learn of
/// that only within one scope, so its row joins theirs.
fn join_states_to_remote_commands(
    ground: &Ground,
    changing: &[CellId],
    homes: &[Option<Site>],
    connected: &mut UnionFind<CellId>,
) {
    let optional = changing.iter().filter(|&&cell| ground.relation(cell).kind == Kind::Input { optional: true });
    let sites = BTreeSet::from_iter(optional.map(|&cell| (connected.find(cell), homes[cell as usize])));
    let row_to_join = |&commands: &CellId| {
        let Role::Commands { state } = ground.relation(commands).role else { return None };
        let (row, piece) = (ground.cells_of(state).start + ground.row(commands), connected.find(commands));
        let mut of_piece = sites.range((piece, None)..(piece + 1, None));
        let is_remote = of_piece.any(|&(_, site)| site != homes[commands as usize]);
        (is_remote && changing.binary_search(&row).is_ok()).then_some((commands, row))
    };
    for (commands, row) in Vec::from_iter(changing.iter().filter_map(row_to_join)) {
        connected.union(commands, row);
    }
}

fn is_input(ground: &Ground, cell: CellId) -> bool {
    ground.relation(cell).kind.is_input()
}

/// For each cell of an input, an output or a declared view, the site at which it lives.
fn homes(ground: &Ground, model: &Model, names: &Gateways, site_list: &SiteList) -> Vec<Option<Site>> {
    // The model may have only some of the site list's controllers.
    let by_name = site_list.sites_by_name();
    let site = |row: usize| by_name.get(&**model.rows[CONTROLLER][row][0].as_text()?).copied();
    let home = |cell: CellId| {
        let relation = ground.relation(cell);
        let (Home::At(column), None) = (relation.home, &ground.constants[cell as usize]) else { return None };
        let Type::Id(table) = relation.columns[column].ty else { return None };
        let id = ground.key(cell)[structural(relation, &relation.columns[..column]).count()];
        let (program, id) = (ground.skeleton.program, ground.skeleton.texts.text(id));
        let home = site(model.controller_row(program, table, id)?)?;
        Some(site_list.seats.site_of((program, model, names), table, id, home))
    };
    (0..ground.family_of.len() as CellId).into_par_iter().map(home).collect()
}

/// For each cell, whether it depends on any reading.
fn live_cells(ground: &Ground) -> Vec<bool> {
    let count = ground.family_of.len();
    let reads = |cell: CellId| ground.derivations[cell as usize].iter().flat_map(Derivation::reads);
    let readers = Lists::grouped(count, (0..count as CellId).flat_map(|cell| reads(cell).map(move |it| (it, cell))));
    reach(count, (0..count as CellId).filter(|&cell| is_input(ground, cell)), |cell| readers[cell].iter().copied())
}

fn reach<Next: Iterator<Item = CellId>>(
    count: usize,
    from: impl Iterator<Item = CellId>,
    next: impl Fn(usize) -> Next,
) -> Vec<bool> {
    let (mut reached, mut pending) = (vec![false; count], Vec::from_iter(from));
    while let Some(cell) = pending.pop() {
        if !std::mem::replace(&mut reached[cell as usize], true) {
            pending.extend(next(cell as usize));
        }
    }
    reached
}

/// Runs the cells that depend on no reading through the engine, once, so that they tie no scopes together.
fn fold(ground: &mut Ground, cells: &[CellId]) {
    let scope = Scope::new(ground, cells, &[]);
    let step = |at: usize| Step {
        merge: ground.family_of[scope.cells[at].id as usize],
        whole: true,
        cycle: scope.cells[at].cycle,
        shares: Vec::new(),
        derivations: scope.derivations[at].to_vec(),
    };
    let circuit = Circuit {
        constants: scope.constants.clone(),
        up: (scope.constants.len()..scope.cells.len()).map(step).collect(),
        templates: ground.residuals.iter().map(|residual| residual.template.clone()).collect(),
        merges: ground.families.iter().map(|family| family.folds.clone()).collect(),
        merge_ranges: ground.families.iter().map(|family| family.ranges.clone()).collect(),
        ..Circuit::default()
    };
    let mut evaluator = Evaluator::new(Arc::new(circuit));
    for (cell, contents) in scope.cells.iter().zip(evaluator.cells()) {
        ground.constants[cell.id as usize] = Some(Box::new(contents.clone()));
    }
}

/// One connected piece.
struct Piece<'a> {
    cells: &'a [CellId],
    is_tiny: bool,
    /// Each once. Of a large piece they may stop short at two.
    sites: Vec<Site>,
}

impl<'a> Piece<'a> {
    fn new(cells: &'a [CellId], homes: &[Option<Site>]) -> Piece<'a> {
        let all = || cells.iter().filter_map(|&cell| homes[cell as usize]);
        let mut sites = Vec::from_iter(all().take(TINY));
        let is_tiny = sites.len() < TINY;
        sites.extend(all().find(|site| *site != sites[0]));
        sites.sort_unstable();
        sites.dedup();
        Piece { cells, is_tiny, sites }
    }

    /// That of each of its readings and setpoints.
    fn gateways(&self, ground: &Ground, names: &Gateways, homes: &[Option<Site>]) -> impl Iterator<Item = NodeId> {
        self.cells.iter().filter(|&&cell| homes[cell as usize].is_some()).filter_map(|&cell| {
            let relation = ground.relation(cell);
            let table = relation.device_table().filter(|_| relation.kind.is_input() || relation.kind.is_output())?;
            let id = ground.skeleton.texts.text(ground.key(cell)[0]);
            Some(NodeId::of(&names.name(&ground.skeleton.program.relations[table].name, id)))
        })
    }
}

/// The cells of one scope, with its [`Scope::is_packed`] and its [`Scope::lone_gateways`].
#[derive(Default)]
struct Pack {
    cells: Vec<CellId>,
    is_packed: bool,
    lone_gateways: BTreeSet<NodeId>,
}

/// Each scope costs its gateways their renewals. So a tiny piece that has one gateway, such as the rule of an exempt inverter, rides with any
/// large piece that has that gateway and only its site. In a wider one its leases would age with other sites' readings.
fn pack(pieces: &[Piece], ground: &Ground, names: &Gateways, homes: &[Option<Site>]) -> Vec<Pack> {
    let lone_gateway = |piece: &Piece| {
        let mut all = Some(piece).filter(|it| it.is_tiny && it.sites.len() == 1)?.gateways(ground, names, homes);
        all.next().filter(|&first| all.all(|other| other == first))
    };
    let lone: Vec<Option<NodeId>> = pieces.par_iter().map(lone_gateway).collect();
    let mut riders = BTreeMap::<Site, BTreeMap<NodeId, Vec<usize>>>::new();
    for (at, gateway) in lone.iter().enumerate().filter_map(|(at, gateway)| Some((at, (*gateway)?))) {
        riders.entry(pieces[at].sites[0]).or_default().entry(gateway).or_default().push(at);
    }
    let mut carriers = UnionFind::new(pieces.len());
    for (at, piece) in pieces.iter().enumerate().filter(|(_, it)| !it.is_tiny && it.sites.len() == 1) {
        let Some(riders) = riders.get(&piece.sites[0]) else { continue };
        for gateway in BTreeSet::from_iter(piece.gateways(ground, names, homes)) {
            riders.get(&gateway).into_iter().flatten().for_each(|&rider| _ = carriers.union(at, rider));
        }
    }
    let (mut large, mut tiny) = (BTreeMap::<usize, Pack>::new(), BTreeMap::<&[Site], Pack>::new());
    large.extend((0..pieces.len()).filter(|&at| !pieces[at].is_tiny).map(|at| (carriers.find(at), Pack::default())));
    for (at, piece) in pieces.iter().enumerate() {
        let pack = (large.get_mut(&carriers.find(at)))
            .unwrap_or_else(|| tiny.entry(&piece.sites).or_insert(Pack { is_packed: true, ..Pack::default() }));
        pack.cells.extend(piece.cells);
        pack.lone_gateways.extend(lone[at]);
    }
    large.into_values().chain(tiny.into_values()).collect()
}
