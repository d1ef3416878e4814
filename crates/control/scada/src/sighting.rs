//! What has been turned on through another outstation.
//!
//! An off may have lain here unread while its master went to the other. So it ends only what this one has saved,
//! or had found before the off arrived.

use std::time::Instant;

#[derive(Clone, Default)]
pub struct Sighting<T>(Option<(T, Instant)>);

impl<T: PartialEq> Sighting<T> {
    /// Notes that this has been found now, and says whether it had been by then.
    pub fn was_found_by(&mut self, found: T, then: Instant) -> bool {
        self.0.take_if(|(known, _)| *known != found);
        self.0.get_or_insert((found, Instant::now())).1 < then
    }
}
