//! A controller's data folder, and what can befall it while the controller is down.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use poletop_scenario::Disk;

const BYTES_CORRUPTED: usize = 8;

pub struct DataFolder(pub PathBuf);

impl DataFolder {
    /// Keeps a copy, to come back as [`Disk::Old`].
    pub fn remember(&self) -> io::Result<()> {
        // A runner that was itself restarted keeps the copy that it made the first time.
        if self.old().exists() { Ok(()) } else { copy(&self.0, &self.old()) }
    }

    pub fn suffer(&self, fate: Disk, random: &mut fastrand::Rng) -> io::Result<()> {
        if matches!(fate, Disk::Empty | Disk::Old) && self.0.exists() {
            fs::remove_dir_all(&self.0)?;
        }
        match fate {
            Disk::Keep | Disk::Empty => Ok(()),
            Disk::Old => copy(&self.old(), &self.0),
            Disk::Corrupt => files(&self.0).iter().try_for_each(|file| corrupt(file, random)),
        }
    }

    fn old(&self) -> PathBuf {
        self.0.with_added_extension("at-second-0")
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(copy.parent().unwrap_or(to))?;
        // The controller may be running, and renaming its files.
        match fs::copy(file, copy) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn corrupt(file: &Path, random: &mut fastrand::Rng) -> io::Result<()> {
    let mut bytes = fs::read(file)?;
    for _ in 0..BYTES_CORRUPTED.min(bytes.len()) {
        let at = random.usize(..bytes.len());
        bytes[at] ^= random.u8(1..);
    }
    fs::write(file, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_comes_back_corrupt_empty_or_old() {
        let root = tempfile::tempdir().unwrap();
        let (folder, file) = (DataFolder(root.path().join("data")), root.path().join("data/keeper/log"));
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, "as it was at second 0").unwrap();
        folder.remember().unwrap();
        fs::write(&file, [0; 1000]).unwrap();
        let after =
            |fate| folder.suffer(fate, &mut fastrand::Rng::with_seed(1)).map(|()| fs::read(&file).ok()).unwrap();
        assert_eq!(after(Disk::Keep).unwrap(), [0; 1000]);
        assert_ne!(after(Disk::Corrupt).unwrap(), [0; 1000]);
        assert_eq!(after(Disk::Empty), None);
        assert_eq!(after(Disk::Old).unwrap(), b"as it was at second 0");
    }
}
