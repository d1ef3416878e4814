//! What a gateway tells keepers that have summoned it. They may have lost their record of what it has.

use std::time::Duration;

use poletop_plan::directive::Directive;
use poletop_plan::permit::Inventory;

use crate::outside::Outside;
use crate::{Instant, Saved};

/// How long a gateway goes on asking after a summons. That may have been a late one, which the leader will not follow up.
const LASTS: Duration = Duration::from_secs(2);

/// A permit ends it.
#[derive(Clone, Debug)]
pub struct Summons {
    asks_until: Instant,
    /// It is signed when it is first sent.
    inventory: Option<Inventory>,
}

impl Summons {
    pub const NONE: Summons = Summons { asks_until: Instant::LONG_AGO, inventory: None };

    /// With no inventory.
    pub fn ask(&mut self, now: Instant) {
        self.asks_until = now + LASTS;
    }

    /// `is_from_disk` if this start has had no permit.
    pub fn hear(&mut self, is_from_disk: bool, out: &Outside) {
        self.ask(out.now);
        self.inventory_from(is_from_disk, out);
    }

    /// Puts these pieces of overrides in the inventory, and says whether that has changed it.
    pub fn list(&mut self, pieces: Vec<Directive>, is_from_disk: bool, out: &Outside) -> bool {
        let inventory = self.inventory_from(is_from_disk, out);
        let is_news = inventory.overrides != pieces;
        if is_news {
            (inventory.overrides, inventory.signature) = (pieces, Vec::new());
        }
        is_news
    }

    fn inventory_from(&mut self, is_from_disk: bool, out: &Outside) -> &mut Inventory {
        let Saved { number, devices, .. } = out.disk.saved();
        self.inventory.get_or_insert_with(|| Inventory {
            gateway: (*out.name).into(),
            number: *number,
            devices: devices.iter().cloned().collect(),
            is_from_disk,
            overrides: Vec::new(),
            signature: Vec::new(),
        })
    }

    pub fn is_asking(&self, now: Instant) -> bool {
        now < self.asks_until
    }

    pub fn has_an_inventory(&self) -> bool {
        self.inventory.is_some()
    }

    pub fn inventory(&mut self, sign: &dyn Fn(&[u8]) -> Vec<u8>) -> Option<Box<Inventory>> {
        let word = self.inventory.as_mut()?;
        if word.signature.is_empty() {
            word.signature = sign(&word.text());
        }
        Some(Box::new(word.clone()))
    }

    pub fn drop_signature(&mut self) {
        if let Some(inventory) = &mut self.inventory {
            inventory.signature.clear();
        }
    }
}
