use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use poletop_language::counted;
use poletop_operator::{Backup as BackupFile, printable};
use serde::Serialize;

use crate::cluster::Cluster;

#[derive(clap::Args)]
pub struct Backup {
    /// Where to write it. An earlier backup there is replaced if the new one has all its changes, once that is whole on the disk
    file: PathBuf,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Serialize)]
struct Written {
    revision: u64,
    bytes: usize,
}

impl Backup {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        // A link may lead to other storage, and must stay a link.
        let (path, shown) = (&self.file.canonicalize().unwrap_or_else(|_| self.file.clone()), self.file.display());
        let cannot_write = || format!("cannot write {shown}");
        ensure!(may_be_replaced(path).with_context(cannot_write)?, "{shown} is not a backup, so it is not replaced");
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let mut draft = tempfile::NamedTempFile::new_in(folder).with_context(cannot_write)?;

        let mut backup = self.cluster.client()?.backup()?;
        backup.operators_unix_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        if path.try_exists().with_context(cannot_write)? {
            check_nothing_is_lost(&read(path)?, &backup).map_err(|why| {
                anyhow!("{shown} is not replaced, since it {why}\nKeep that file, and back up under another name")
            })?;
        }
        let text = backup.to_text();
        let write = || {
            draft.write_all(text.as_bytes())?;
            draft.as_file().sync_all()?;
            draft.persist(path)?;
            File::open(folder)?.sync_all()
        };
        write().with_context(cannot_write)?;
        self.cluster
            .print(&Written { revision: backup.revision, bytes: text.len() }, |Written { revision, .. }| {
                vec![format!("Backed up revision {revision} to {shown}")]
            })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Whether there is nothing there, an empty file or a backup.
fn may_be_replaced(path: &Path) -> std::io::Result<bool> {
    if !path.try_exists()? {
        return Ok(true);
    }
    Ok(path.is_file() && BackupFile::HEADING.as_bytes().starts_with(&beginning(&mut File::open(path)?)?))
}

/// An error is a clause that follows the old file's name.
fn check_nothing_is_lost(old: &str, new: &BackupFile) -> Result<(), String> {
    let old = match BackupFile::parse(old) {
        // Nothing can be restored from it.
        Err(why) if why == BackupFile::DAMAGED || BackupFile::HEADING.starts_with(old) => return Ok(()),
        old => old?,
    };
    old.check_cluster(&new.cluster)?;
    let missing = old.changes_missing_from(new)?;
    let Some(last) = missing.last() else { return Ok(()) };
    let (count, what) = (counted(missing.len(), "change"), printable(&last.what));
    Err(format!("has {count} that the keepers lack, up to revision {}: {what}", last.revision))
}

/// Of a file that is no backup, only the beginning. It may be huge, or endless.
pub fn read(path: &Path) -> anyhow::Result<String> {
    let read = || {
        let mut file = File::open(path)?;
        let mut bytes = beginning(&mut file)?;
        if bytes == BackupFile::HEADING.as_bytes() {
            file.read_to_end(&mut bytes)?;
        }
        std::io::Result::Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}

/// As many bytes as it takes to tell a backup from any other file.
fn beginning(file: &mut File) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(BackupFile::HEADING.len() as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}
