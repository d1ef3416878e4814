//! "Saved" is believed only when a second keeper has the change too, since the first may be a stolen board.

use tokio::time::Instant;

use super::canvass::{Canvass, LIKELY};
use super::{Client, Error, escape};
use crate::api::{Change, Record, SignedChange};

impl Client {
    /// Waits until a keeper other than the `leader` shows the change as this revision. A profile that has been cut down to
    /// one keeper has no other to ask.
    pub(super) async fn find_witness(
        &self,
        leader: usize,
        SignedChange { id, change, .. }: &SignedChange,
        revision: u64,
        deadline: Instant,
    ) -> Result<(), Error> {
        let profile = self.listed();
        let keepers = &profile.keepers;
        if keepers.len() == 1 {
            return Ok(());
        }
        let last = self.witness.lock().ok().and_then(|witness| *witness).filter(|&witness| witness != leader);
        let first = |place| last.map_or(place < LIKELY && place != leader, |last| place == last);
        let mut canvass = Canvass::begin(&profile, &format!("/v1/changes/{}", escape(id)), first);
        let statement = change.statement(id);
        while let Some((place, heard)) = canvass.next(deadline).await {
            let record = heard.ok().and_then(|(_, body)| serde_json::from_slice::<Record>(&body).ok());
            // An override or a lift is given its revision only afterwards.
            let has_the_revision = |it: &Record| it.revision == revision || change.is_of_an_override();
            let agrees =
                record.is_some_and(|it| has_the_revision(&it) && Change::is_repeated(&it.statement, &statement));
            if agrees && keepers[place].name != keepers[leader].name {
                self.remember_witness(Some(place));
                return Ok(());
            }
        }
        self.remember(None);
        let reason = format!("{} says that it is revision {revision}, but no other keeper does", keepers[leader].name);
        Err(Error { reason, in_doubt: true })
    }

    pub(super) fn remember_witness(&self, place: Option<usize>) {
        if let Ok(mut witness) = self.witness.lock() {
            *witness = place;
        }
    }
}
