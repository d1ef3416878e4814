//! The file `format`, which keeps a historian out of a later release's folder.
//!
//! It would take what it cannot read there for damage, and write over it. It also rewrites files without the columns
//! that it does not know. So even a new column or field needs a new format.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};

const HEADING: &str = "poletop history ";
/// A folder with no such file is of the first. The second adds the causes of lost energy, so it reads the first as it is.
const FORMAT: u32 = 2;

pub fn check(folder: &Path) -> Result<()> {
    let path = folder.join("format");
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let text = String::from_utf8_lossy(&bytes);
    let found = text.strip_prefix(HEADING).and_then(|number| number.trim_end().parse::<u32>().ok());
    let found = found.unwrap_or(1);
    ensure!(
        found <= FORMAT,
        "it is of another format: {} says {found}, and this release's is {FORMAT}. It is not damaged, and has not \
         been changed. Start the release that wrote it, or a later one",
        path.display()
    );
    if found < FORMAT {
        // A full disk must not keep the alarms from being served.
        super::columns::replace(&path, |mut file| Ok(writeln!(file, "{HEADING}{FORMAT}")?)).ok();
    }
    Ok(())
}

#[test]
fn a_format_that_cannot_be_read_is_not_taken_for_the_first() {
    let folder = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("format", folder.path().join("format")).unwrap();
    assert!(check(folder.path()).is_err());
}

#[test]
fn an_earlier_folder_is_closed_to_its_own_release_once_it_is_opened() {
    let (folder, heading) = (tempfile::tempdir().unwrap(), |format| format!("{HEADING}{format}\n"));
    fs::write(folder.path().join("format"), heading(1)).unwrap();
    check(folder.path()).unwrap();
    assert_eq!(fs::read_to_string(folder.path().join("format")).unwrap(), heading(FORMAT));
}
