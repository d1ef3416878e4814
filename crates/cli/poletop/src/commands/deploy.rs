use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::eprintln;
use poletop_inspect::api::{Comparison, GridModel};
use poletop_language::{Diagnostics, Grid, Source};
use poletop_operator::{Change, Client, ProgramText};
use poletop_plan::ProgramName;
use poletop_setup::init::with_addresses;

use super::shadow;
use crate::guard::HEADING;
use crate::saving::{Consent, Saving};

#[derive(clap::Args)]
pub struct Deploy {
    /// .rules files, saved together. Each replaces the program that it names, or `main` if it names none. Other programs stay
    #[arg(required_unless_present = "grid", value_name = "PROGRAM")]
    programs: Vec<PathBuf>,
    /// A grid folder. With no addresses, controllers keep theirs; to add one, give the copy that `poletop init` writes
    #[arg(long, value_name = "DIR")]
    grid: Option<PathBuf>,
    /// Only store the program and show how its setpoints would differ, until `poletop promote` or `poletop drop`
    #[arg(long, conflicts_with_all = ["grid", "leave", "based_on"])]
    shadow: bool,
    // Off by default, since such a plan may leave devices in fail-safe. It gets past a cost model that can be too
    // cautious, so give it once a run has shown that the boards cope. The gain was not measured. See
    // journal/cost-model.md.
    /// Go ahead even if the boards that controller.csv declares cannot keep the promises with this plan
    #[arg(long, conflicts_with = "shadow", help_heading = HEADING)]
    insist: bool,
    #[command(flatten)]
    consent: Consent,
    #[command(flatten)]
    saving: Saving,
}

impl Deploy {
    pub fn run(mut self) -> anyhow::Result<ExitCode> {
        anyhow::ensure!(!self.shadow || self.programs.len() == 1, "give --shadow one program at a time");
        let mut programs = self.programs.iter().map(|path| read(path)).collect::<Result<Vec<_>, _>>()?;
        let grid = self.grid.as_deref().map(crate::grid_folder::load).transpose()?;
        let grid = match grid.map(|grid| self.addressed(grid)).transpose() {
            Ok(grid) => grid,
            Err(error) => return self.saving.give_up(error),
        };
        match programs.pop_if(|_| self.shadow) {
            Some(program) => {
                let name = program.program();
                self.saving.save_and_show(Change::Shadow { program }, |client| compare(client, &name), shadow::lines)
            }
            None => {
                let change = Change::deploy_all(programs, grid.as_ref()).insisting(self.insist);
                let change = self.saving.guard(change, self.consent)?;
                self.saving.save(change)
            }
        }
    }

    /// A grid with no addresses gets those in force, if each of its controllers has one. Else the keepers refuse it.
    fn addressed(&self, grid: Grid) -> anyhow::Result<Grid> {
        let unaddressed = grid.sheets.get("controller").filter(|sheet| sheet.column("address").is_none());
        let Some((sheet, id)) = unaddressed.and_then(|sheet| Some((sheet, sheet.column("id")?))) else {
            return Ok(grid);
        };
        let client = self.saving.client()?;
        if client.status()?.program.is_none() {
            return Ok(grid);
        }
        let known = addresses(&client.model_file("controller")?).unwrap_or_default();
        let kept: Option<Vec<_>> = (0..sheet.row_count()).map(|row| known.get(sheet.cell(row, id))).collect();
        match kept {
            Some(kept) => with_addresses(&grid, kept.into_iter().map(String::as_str)),
            None => Ok(grid),
        }
    }
}

/// By controller.
fn addresses(model: &GridModel) -> Option<BTreeMap<String, String>> {
    let table = model.tables.first()?;
    let column = |name: &str| table.columns.iter().position(|column| column == name);
    let (id, address) = (column("id")?, column("address")?);
    Some(table.rows.iter().map(|row| (row[id].to_string(), row[address].to_string())).collect())
}

/// The program is saved whether or not this works.
fn compare(client: &Client, name: &ProgramName) -> Option<Comparison> {
    client.shadow(Some(name), shadow::LISTED).inspect_err(|error| eprintln!("Try `poletop shadow` later: {error}")).ok()
}

pub fn read(path: &Path) -> Result<ProgramText, Diagnostics> {
    let Source { name, text } = Source::read_program(path)?;
    Ok(ProgramText { name: path.file_name().map_or(name, |name| name.to_string_lossy().into_owned()), text })
}
