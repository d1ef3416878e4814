use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use poletop_operator::Backup as BackupFile;
use serde::Serialize;

use crate::cluster::Cluster;

#[derive(clap::Args)]
pub struct Backup {
    /// Where to write it. An earlier backup there is replaced, once the new one is whole on the disk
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
        let (path, shown) = (&self.file, self.file.display());
        let cannot_write = || format!("cannot write {shown}");
        ensure!(may_be_replaced(path).with_context(cannot_write)?, "{shown} is not a backup, so it is not replaced");
        let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let mut draft = tempfile::NamedTempFile::new_in(folder).with_context(cannot_write)?;

        let backup = self.cluster.client()?.backup()?;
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

/// As many bytes as it takes to tell a backup from any other file.
pub fn beginning(file: &mut File) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(BackupFile::HEADING.len() as u64).read_to_end(&mut bytes)?;
    Ok(bytes)
}
