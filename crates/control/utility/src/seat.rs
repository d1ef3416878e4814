//! The fact `sep2_server`, which says which process is the cluster's server, and what this one's disk remembers of that.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use poletop_language::NamedRow;
use poletop_operator::new_request_id;
use serde::{Deserialize, Serialize};

pub const FACT: &str = "sep2_server";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    /// Each start's is higher than the last. It is 0 until this disk has had the seat.
    term: u64,
    /// Both are random.
    disk: String,
    boot: String,
}

pub struct Seat {
    own: Claim,
    is_taken: bool,
    file: PathBuf,
    _lock: File,
}

/// With the data folder.
#[derive(Debug, thiserror::Error)]
#[error(
    "another server has taken this one's place, so it serves nothing. To take that back, start it with an empty {0}"
)]
pub struct Replaced(PathBuf);

impl Claim {
    pub fn of(row: &NamedRow) -> Option<Claim> {
        let term = row.get("term")?.parse::<poletop_number::Number>().ok()?.short().parse().ok()?;
        Some(Claim { term, disk: row.get("disk")?.clone(), boot: row.get("boot")?.clone() })
    }

    pub fn row(&self) -> NamedRow {
        let cells = [("term", self.term.to_string()), ("disk", self.disk.clone()), ("boot", self.boot.clone())];
        cells.map(|(column, cell)| (column.to_owned(), cell)).into()
    }
}

impl Seat {
    /// Keeps any other server out of the folder.
    pub fn open(data: &Path) -> Result<Seat> {
        let lock = fs::create_dir_all(data).and_then(|()| File::open(data));
        let lock = lock.with_context(|| format!("cannot open the data folder {}", data.display()))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another server is running in {}", data.display()),
            other => other.with_context(|| format!("cannot lock {}", data.display()))?,
        }
        let file = data.join("seat.toml");
        let stored = match fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            bytes => toml::from_slice(&bytes.with_context(|| format!("cannot read {}", file.display()))?).ok(),
        };
        let last = stored.unwrap_or_else(|| Claim { disk: new_request_id(), ..Claim::default() });
        Ok(Seat { own: Claim { boot: new_request_id(), ..last }, is_taken: false, file, _lock: lock })
    }

    /// What must be saved in place of the claim that the keepers have, if anything. It fails if this server has been replaced.
    ///
    /// A machine that comes back with its disk does not take the seat from its successor. A lower term is a restored backup's.
    pub fn answer(&mut self, saved: Option<&Claim>) -> Result<Option<Claim>, Replaced> {
        let saved = saved.cloned().unwrap_or_default();
        if saved.boot == self.own.boot {
            (self.own.term, self.is_taken) = (saved.term, true);
            if let Err(error) = self.store() {
                tracing::warn!("{error:#}");
            }
            return Ok(None);
        }
        let is_a_successor = self.is_taken || self.own.term > 0 && saved.disk != self.own.disk;
        if is_a_successor && saved.term >= self.own.term {
            return Err(Replaced(self.file.with_file_name("")));
        }
        Ok(Some(Claim { term: saved.term.max(self.own.term) + 1, ..self.own.clone() }))
    }

    fn store(&self) -> Result<()> {
        Ok(poletop_trust::install(&self.file, &toml::to_string(&self.own)?)?)
    }
}
