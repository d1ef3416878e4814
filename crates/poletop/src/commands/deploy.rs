use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::eprintln;
use poletop_inspect::api::Comparison;
use poletop_language::{Diagnostics, Grid, MAX_PROGRAM_BYTES, Source};
use poletop_operator::{Change, Client, ProgramText};

use super::shadow;
use crate::saving::Saving;

#[derive(clap::Args)]
pub struct Deploy {
    /// A .rules file. Left out, the program in force stays
    #[arg(required_unless_present = "grid")]
    program: Option<PathBuf>,
    /// A grid folder with addresses, as `poletop init` writes it. This is how controllers are added and retired
    #[arg(long, value_name = "DIR")]
    grid: Option<PathBuf>,
    /// Only store the program and show how its setpoints would differ, until `poletop promote` or `poletop drop`
    #[arg(long, conflicts_with = "grid")]
    shadow: bool,
    #[command(flatten)]
    saving: Saving,
}

impl Deploy {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let program = self.program.as_deref().map(read).transpose()?;
        let grid = self.grid.as_deref().map(Grid::load).transpose()?;
        match program {
            Some(program) if self.shadow => {
                self.saving.save_and_show(Change::Shadow { program }, compare, shadow::lines)
            }
            program => self.saving.save(Change::deploy(program, grid.as_ref())),
        }
    }
}

/// The program is saved whether or not this works.
fn compare(client: &Client) -> Option<Comparison> {
    client.shadow(shadow::LISTED).inspect_err(|error| eprintln!("Try `poletop shadow` later: {error}")).ok()
}

fn read(path: &Path) -> Result<ProgramText, Diagnostics> {
    let Source { name, text } = Source::read(path, MAX_PROGRAM_BYTES)?;
    Ok(ProgramText { name: path.file_name().map_or(name, |name| name.to_string_lossy().into_owned()), text })
}
