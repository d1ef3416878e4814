//! An id that an operator has chosen does not say when it was made. So this machine notes when it first sent a lift under each,
//! and a repeat ends no override that was given since.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;

/// The note is an empty file, which is made now if there is none.
pub fn age_of(lift: &str) -> anyhow::Result<Duration> {
    let state = std::env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state"))).unwrap_or_else(std::env::temp_dir);
    let folder = state.join("poletop/lifts");
    let note = || {
        fs::create_dir_all(&folder)?;
        let file = File::options().append(true).create(true).open(folder.join(lift))?;
        File::open(&folder)?.sync_all()?;
        file.metadata()?.modified()
    };
    let advice = "so a repeat could end a later override. Leave --id out, or set XDG_STATE_HOME";
    let first = note().with_context(|| format!("this lift cannot be noted in {}, {advice}", folder.display()))?;
    Ok(first.elapsed().unwrap_or_default())
}
