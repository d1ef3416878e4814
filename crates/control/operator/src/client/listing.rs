//! The keepers that a client knows of. An outstation, a historian or a console runs for longer than they keep their seats.

use std::sync::{Arc, PoisonError};
use std::time::{Duration, Instant};

use poletop_trust::{KeeperApi, Profile};

use super::Client;

const READ_EVERY: Duration = Duration::from_secs(2);

pub struct Listing {
    profile: Arc<Profile>,
    /// As the file last had them. The client may have been given only some.
    on_file: Vec<KeeperApi>,
    read: Instant,
}

impl Listing {
    pub fn of(profile: &Profile) -> Listing {
        Listing { profile: Arc::new(profile.clone()), on_file: keepers_on_file(profile), read: Instant::now() }
    }
}

fn keepers_on_file(profile: &Profile) -> Vec<KeeperApi> {
    profile.reloaded().map(|it| it.keepers).unwrap_or_default()
}

impl Client {
    /// The profile, with the keepers and addresses that its file has gained since. Each keeps its place.
    pub(super) fn listed(&self) -> Arc<Profile> {
        let mut listing = self.listing.lock().unwrap_or_else(PoisonError::into_inner);
        if listing.read.elapsed() >= READ_EVERY {
            listing.read = Instant::now();
            let on_file = keepers_on_file(&self.profile);
            let before = std::mem::replace(&mut listing.on_file, on_file.clone());
            for keeper in on_file.into_iter().filter(|it| !before.contains(it)) {
                let known = &mut Arc::make_mut(&mut listing.profile).keepers;
                match known.iter_mut().find(|it| it.name == keeper.name) {
                    Some(it) => *it = keeper,
                    None => known.push(keeper),
                }
            }
        }
        listing.profile.clone()
    }
}
