//! What the last `init` made each folder from, so that the next need not open those that are still right.
//!
//! It is only a shortcut. Without the file, every folder is read, and still only what differs is written.

use std::collections::HashSet;
use std::fmt::Debug;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};

pub type Digest = [u8; 16];

pub struct Manifest {
    digests: HashSet<Digest>,
    written: Option<SystemTime>,
}

/// Of all that one folder is made from.
pub fn digest(inputs: &impl Debug) -> Digest {
    let text = format!("{} {inputs:?}", env!("CARGO_PKG_VERSION"));
    *blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn modified(file: &Path) -> Option<SystemTime> {
    fs::metadata(file).and_then(|metadata| metadata.modified()).ok()
}

impl Manifest {
    pub fn read(path: &Path) -> Manifest {
        let bytes = fs::read(path).unwrap_or_default();
        Manifest { digests: bytes.as_chunks().0.iter().copied().collect(), written: modified(path) }
    }

    /// Whether these files were made from the same inputs, and nobody has changed or removed one since.
    pub fn vouches_for(&self, digest: &Digest, files: &[PathBuf]) -> bool {
        let is_older = |file: &PathBuf| modified(file).zip(self.written).is_some_and(|(file, own)| file < own);
        self.digests.contains(digest) && files.iter().all(is_older)
    }

    pub fn save(path: &Path, digests: &[Digest]) -> Result<()> {
        fs::write(path, digests.as_flattened()).with_context(|| format!("cannot write {}", path.display()))
    }
}
