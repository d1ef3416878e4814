//! Which generation of key each node uses, so that none is cut off unawares when old keys are retired.

use std::collections::BTreeMap;

use poletop_controller::inspect::Question;
use poletop_keeper::Snapshot;

use crate::api::KeysInUse;
use crate::post::PATIENCE;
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
        for name in snapshot.revoked_names() {
            generations.remove(name);
        }
        Ok(KeysInUse { generations })
    }
}
