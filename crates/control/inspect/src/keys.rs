//! Which generation of key each node uses, so that none is cut off unawares when old keys are retired.

use std::collections::BTreeMap;

use poletop_controller::inspect::Question;
use poletop_keeper::Snapshot;
use poletop_language::Gateways;
use poletop_plan::NodeId;

use crate::api::KeysInUse;
use crate::post::PATIENCE;
use crate::survey::Picture;
use crate::{Error, Inspector};

impl Inspector {
    pub fn keys(&self, snapshot: &Snapshot) -> Result<KeysInUse, Error> {
        let world = self.atlas(snapshot)?;
        let picture = self.survey(&world, 0..world.sites.len());
        let (mut generations, mut asked_apart) = (BTreeMap::new(), Vec::new());
        for (index, site) in world.sites.iter().enumerate() {
            for gateway in site.gateways() {
                let generation = picture.report(index, gateway.id).map(|told| told.report.key_generation.0);
                generations.insert(gateway.name.to_string(), generation);
            }
            let controller = site.label.site.home();
            match picture.key_generation_of(controller) {
                _ if world.is_hub(index) => {}
                Some(generation) => _ = generations.insert(world.name(index), Some(generation.0)),
                // A survey asks only as many of a site's hosts as it needs.
                None => asked_apart.push((world.name(index), self.post.ask(controller, Question::Survey, PATIENCE))),
            }
        }
        self.post.wait(&world, || !asked_apart.iter().any(|(_, inquiry)| inquiry.is_awaited()));
        for (name, inquiry) in asked_apart {
            generations.insert(name, inquiry.survey().map(|survey| survey.key_generation.0));
        }
        let is_revoked = |name: &String| snapshot.revoked_names().any(|revoked| revoked == name);
        let idle = self.keys_of_the_idle(&picture).into_iter().filter(|(name, _)| !is_revoked(name));
        let (heard, silent): (Vec<_>, Vec<_>) = idle.partition(|(_, generation)| generation.is_some());
        generations.extend(heard);
        for name in snapshot.revoked_names() {
            generations.remove(name);
        }
        Ok(KeysInUse { generations, idle_and_silent: silent.into_iter().map(|(name, _)| name).collect() })
    }

    /// Of the gateways that have no work yet. Any row may have one, so a silent one cannot be told from none.
    fn keys_of_the_idle(&self, picture: &Picture) -> Vec<(String, Option<u32>)> {
        let (world, mut homes) = (picture.world, BTreeMap::new());
        let cell = |table: &str, id: &str, column: &str| {
            let (sheet, row) = world.deployed.find(table, "id", id)?;
            Some(sheet.cell(row, sheet.column(column)?))
        };
        let all = Gateways::of_all_devices(&world.deployed);
        for (&(table, id), name) in all.iter().filter(|(_, name)| world.site_with(NodeId::of(name)).is_none()) {
            let home = match table {
                "controller" => Some(id),
                _ => cell(table, id, "controller").or_else(|| cell("bus", cell(table, id, "bus")?, "controller")),
            };
            homes.extend(home.map(|home| (name, NodeId::of(home))));
        }
        let placed = |(name, &home): (&&String, &NodeId)| {
            Some((NodeId::of(name), world.index_of(home.home_site())?, Some(home)))
        };
        let idle = self.ask_the_idle(picture, homes.iter().filter_map(placed));
        let with_its_key =
            |name: &String| (name.clone(), idle.report(NodeId::of(name)).map(|it| it.report.key_generation.0));
        homes.into_keys().map(with_its_key).collect()
    }
}
