//! Hangs each gateway on the tree, as a leaf under the node of its site. Readings and setpoints live at those leaves.

use std::sync::{Arc, Mutex};

use poletop_language::{Diagnostic, Diagnostics, Gateways};
use poletop_plan::permit::Terms;
use poletop_plan::{Assignment, Leaf, Part, Revision, Shape};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::ground::Ground;
use crate::layout::ScopeLayout;
use crate::scope::Scope;
use crate::site_list::{Site, SiteList};
use crate::slices::ScopePlan;
use crate::tree::{Position, Tree};

/// A scope's tree with its gateways.
pub struct Nodes {
    /// The controllers' nodes keep their positions, and the gateways come after them. Each has the site of its parent.
    pub tree: Tree,
    /// How many are controllers'.
    pub controllers: usize,
    /// The name of each of the others.
    pub gateways: Vec<Arc<str>>,
    /// By cell: where a reading is taken, or where any other cell is wanted. That is a gateway, but for a row of a view.
    pub homes: Vec<Option<Position>>,
}

impl Nodes {
    pub fn new(ground: &Ground, scope: &Scope, sites: &Tree, names: &Gateways) -> Nodes {
        let seat = |at: usize| Some(sites.seat(scope.cells[at].home?, scope.clusters.of(at)));
        let mut homes = Vec::from_iter((0..scope.cells.len()).map(seat));
        let mut cells_by_device = FxHashMap::<_, smallvec::SmallVec<[usize; 4]>>::default();
        for (at, (cell, seat)) in scope.cells.iter().zip(&homes).enumerate() {
            let relation = ground.relation(cell.id);
            let table = relation.device_table().filter(|_| relation.kind.is_input() || relation.kind.is_output());
            if let Some((seat, table)) = seat.zip(table) {
                cells_by_device.entry((seat, table, ground.key(cell.id)[0])).or_default().push(at);
            }
        }
        let name = |table: usize, id| {
            names.name(&ground.skeleton.program.relations[table].name, ground.skeleton.texts.text(id))
        };
        let devices = cells_by_device.into_iter().map(|((seat, table, id), cells)| ((seat, name(table, id)), cells));
        let mut devices = Vec::from_iter(devices);
        devices.sort_unstable();

        let (mut tree, mut gateways) = (Tree::default(), Vec::new());
        (tree.sites, tree.is_hub, tree.parents) = (sites.sites.clone(), sites.is_hub.clone(), sites.parents.clone());
        for of_gateway in devices.chunk_by(|one, other| one.0 == other.0) {
            of_gateway.iter().flat_map(|(_, cells)| cells).for_each(|&cell| homes[cell] = Some(tree.sites.len()));
            let (seat, name) = &of_gateway[0].0;
            tree.sites.push(sites.sites[*seat]);
            tree.is_hub.push(false);
            tree.parents.push(*seat);
            gateways.push(name.as_str().into());
        }
        Nodes { tree, controllers: sites.sites.len(), gateways, homes }
    }

    pub fn is_gateway(&self, node: Position) -> bool {
        node >= self.controllers
    }
}

/// Every shape of a plan, so that all its parts share one copy of each.
#[derive(Default)]
pub struct Shapes(Mutex<FxHashSet<Shape>>);

impl Shapes {
    pub fn share(&self, shape: Shape) -> Shape {
        let mut known = self.0.lock().expect("no holder panics");
        known.get(&shape).cloned().unwrap_or_else(|| {
            known.insert(shape.clone());
            shape
        })
    }
}

/// For each leaf of the part, what its duty adds to an assignment.
pub fn duty_bytes(part: &Part) -> impl Iterator<Item = usize> {
    // The plan has yet to be given its revision.
    part.gateways.iter().map(|leaf| part.duty(leaf).bytes_to_send() + size_of::<Revision>())
}

/// A gateway has one assignment, from one site's slice, and it must fit in one message. So must its permit.
pub fn check<'a>(
    site_list: &SiteList,
    scopes: impl Iterator<Item = (&'a ScopePlan, &'a ScopeLayout)>,
) -> Result<(), Diagnostics> {
    let mut gateways = FxHashMap::<&str, (Site, usize)>::default();
    let mut all = Vec::new();
    for (plan, scope) in scopes {
        all.extend(plan.parts.iter().flat_map(|part| &part.gateways));
        let parts = plan.parts.iter().zip(&scope.tree.sites);
        let leaves = parts.flat_map(|(part, &site)| part.gateways.iter().map(move |leaf| (&*leaf.name, site)));
        for ((name, site), duty_bytes) in leaves.zip(&plan.duty_bytes) {
            let (other, bytes) = gateways.entry(name).or_insert((site, 0));
            *bytes += duty_bytes;
            if *other != site {
                return Err(at_two_sites(name, [site, *other], site_list).into());
            }
        }
    }
    // Those with a short assignment cannot have so many names.
    check_permits(all.into_iter().filter(|leaf| gateways[&*leaf.name].1 > Assignment::LONGEST / 2))?;
    let largest = gateways.into_iter().map(|(name, (_, bytes))| (bytes, name)).max();
    largest.filter(|&(bytes, _)| bytes > Assignment::LONGEST).map_or(Ok(()), |it| Err(too_large(it).into()))
}

fn check_permits<'a>(leaves: impl Iterator<Item = &'a Leaf>) -> Result<(), Diagnostic> {
    let (mut seen, mut gateways) = (FxHashSet::default(), FxHashMap::<&str, usize>::default());
    for leaf in leaves {
        let devices = leaf.inputs.iter().map(|it| &it.device).chain(leaf.outputs.iter().map(|it| &it.device));
        let bytes: usize = devices.filter(|&device| seen.insert(device)).map(Terms::bytes_of).sum();
        *gateways.entry(&leaf.name).or_default() += bytes;
    }
    let largest = gateways.into_iter().map(|(name, bytes)| (bytes, name)).max();
    let Some((bytes, gateway)) = largest.filter(|&(bytes, _)| bytes > Terms::LONGEST) else { return Ok(()) };
    let [size, most] = [bytes, Terms::LONGEST].map(|bytes| bytes as f64 / 1e6);
    Err(Diagnostic::error(format!("gateway `{gateway}` has too many devices: their ids would take {size:.1} MB")).help(
        format!(
            "a permit holds {most:.1} MB: shorten the ids, or give some devices another gateway in a `gateway` column"
        ),
    ))
}

fn at_two_sites(gateway: &str, mut sites: [Site; 2], site_list: &SiteList) -> Diagnostic {
    sites.sort_unstable();
    let [one, other] = sites.map(|it| &site_list.at(it).contact.name);
    Diagnostic::error(format!("gateway `{gateway}` has devices at both `{one}` and `{other}`")).help(
        "a gateway's devices must all live at one controller: put them there, or give some of them another gateway in a \
         `gateway` column",
    )
}

fn too_large((bytes, gateway): (usize, &str)) -> Diagnostic {
    let [size, most] = [bytes, Assignment::LONGEST].map(|bytes| bytes as f64 / 1e6);
    Diagnostic::error(format!("gateway `{gateway}` has too many devices: its assignment would take {size:.1} MB"))
        .help(format!("a gateway can be sent {most:.1} MB: give some of its devices another in a `gateway` column"))
}
