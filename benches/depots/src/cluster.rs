//! Who is stood in for, and where the others are.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use poletop_edge::Config;
use poletop_language::{Gateways, Grid};
use poletop_plan::NodeId;
use poletop_protocol::link::Route;
use poletop_scenario::cells;

pub struct Cluster {
    pub areas: Vec<Area>,
    pub addresses: Addresses,
    /// It has a folder for each.
    pub controllers: PathBuf,
}

#[derive(Default)]
pub struct Area {
    /// Of its substation controllers, apart from keepers.
    pub depots: Vec<Config>,
    pub gateways: Vec<String>,
}

/// Of keepers and depots. Nobody else is there.
#[derive(Clone)]
pub struct Addresses(Arc<HashMap<NodeId, SocketAddr>>);

impl Cluster {
    pub fn load(folder: &Path) -> Result<Cluster> {
        let (grid, controllers) = (Grid::load(&folder.join("grid"))?, folder.join("controllers"));
        let (mut areas, mut area_of, mut addresses) = (BTreeMap::<_, Area>::new(), HashMap::new(), HashMap::new());
        for [name, area, kind] in cells(&grid, "controller", ["id", "substation", "kind"]) {
            area_of.insert(name, area);
            if kind == "substation" {
                let config = Config::load(&controllers.join(name).join("node.toml"))?;
                addresses.insert(NodeId::of(name), config.listen);
                if config.keepers.iter().all(|keeper| keeper.name != name) {
                    areas.entry(area).or_default().depots.push(config);
                }
            }
        }
        let gateways = Gateways::of(&grid);
        for [bus, controller] in cells(&grid, "bus", ["id", "controller"]) {
            let area = area_of.get(controller).and_then(|area| areas.get_mut(area));
            let area = area.with_context(|| format!("bus {bus} is in no area that has a depot"))?;
            area.gateways.push(gateways.name("bus", bus));
        }
        Ok(Cluster { areas: areas.into_values().collect(), addresses: Addresses(Arc::new(addresses)), controllers })
    }
}

impl Addresses {
    pub fn of(&self, route: Route) -> Option<SocketAddr> {
        match route {
            Route::Contact(id) => self.0.get(&id).copied(),
            Route::Origin(address) => Some(address),
        }
    }

    pub fn has(&self, id: NodeId) -> bool {
        self.0.contains_key(&id)
    }
}
