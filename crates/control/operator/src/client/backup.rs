//! Fetches a backup, with the whole history.

use hyper::Method;
use poletop_keeper::{Backup, Record};
use poletop_plan::permit::in_batches;
use serde::Deserialize;

use super::http::Call;
use super::{Client, Error};

/// The keeper's thread writes each batch in one go.
const BATCH_BYTES: usize = 512 << 10;

#[derive(Deserialize)]
#[serde(untagged)]
enum Reply {
    Backup { text: String },
    Refusal { reason: String },
}

impl Client {
    /// Of every change that was saved before the call.
    pub fn backup(&self) -> Result<Backup, Error> {
        let mut backup = self.backup_without_archive()?;
        backup.archive = self.history_before(backup.archived_before, None)?.records;
        Ok(backup)
    }

    pub fn backup_without_archive(&self) -> Result<Backup, Error> {
        let failure = |reason| Error { reason, in_doubt: false };
        match self.call(&Call::get("/v1/backup"))? {
            Reply::Backup { text } => Backup::parse(&text).map_err(|why| failure(format!("the answer {why}"))),
            Reply::Refusal { reason } => Err(failure(reason)),
        }
    }

    /// After a restore: the backup's oldest records, which did not fit its request.
    pub fn restore_records(&self, records: Vec<Record>) -> Result<(), Error> {
        in_batches(records.into_iter().rev(), BATCH_BYTES).into_iter().try_for_each(|batch| {
            let body = serde_json::to_vec(&batch).expect("records always encode");
            self.call(&Call::new(Method::POST, "/v1/backup/records", body.into()))
        })
    }

    /// The fingerprint of the authority, as a backup has it.
    pub fn cluster(&self) -> String {
        self.profile.credentials.trust().fingerprint()
    }
}
