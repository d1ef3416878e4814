//! Fetches a backup, with the whole history.

use poletop_keeper::Backup;
use serde::Deserialize;

use super::http::Call;
use super::{Client, Error};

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

    /// The fingerprint of the authority, as a backup has it.
    pub fn cluster(&self) -> String {
        self.profile.credentials.trust().fingerprint()
    }
}
