use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, ensure};
use poletop_language::Sheet;
use poletop_language::conventions::of_file;
use poletop_operator::Change;

use crate::cluster::Cluster;
use crate::grid_folder::GridFolder;
use crate::guard::HEADING;
use crate::saving::{Consent, Saving, cell};

#[derive(clap::Subcommand)]
pub enum GridCommand {
    /// Add a row, or change some cells of the row that has its key
    Put(Row),
    /// Remove the row that has this key
    Delete(Row),
    /// Add, change and remove many rows of any files, as one change or not at all
    Patch(Patch),
    /// Write the grid model in force to a folder, with every such change in it
    Get {
        #[command(flatten)]
        folder: GridFolder,
        #[command(flatten)]
        cluster: Cluster,
    },
}

#[derive(clap::Args)]
pub struct Row {
    /// A file of the grid model, without `.csv`
    table: String,
    /// As in id=i7
    #[arg(value_name = "COLUMN=VALUE", value_parser = cell, required = true)]
    cells: Vec<(String, String)>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
pub struct Patch {
    /// A folder of CSV files with the rows to add or change. Each needs the key and the columns that change
    #[arg(long, value_name = "DIR", required_unless_present = "delete")]
    put: Option<PathBuf>,
    /// A folder of CSV files with the keys of the rows to remove
    #[arg(long, value_name = "DIR")]
    delete: Option<PathBuf>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
struct Terms {
    #[command(flatten)]
    saving: Saving,
    // Off by default, as for `deploy`. See journal/cost-model.md.
    /// Go ahead even if the boards that controller.csv declares cannot keep the promises with this plan
    #[arg(long, help_heading = HEADING)]
    insist: bool,
    #[command(flatten)]
    consent: Consent,
}

type Files = BTreeMap<String, String>;

impl GridCommand {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            GridCommand::Get { folder, cluster } => get(&folder, &cluster),
            GridCommand::Put(row) => row.save(|file| Change::patch_grid(file, Files::new())),
            GridCommand::Delete(row) => row.save(|file| Change::patch_grid(Files::new(), file)),
            GridCommand::Patch(Patch { put, delete, terms: Terms { mut saving, insist, consent } }) => {
                let change = Change::patch_grid(read(put.as_deref())?, read(delete.as_deref())?);
                let change = saving.guard(change.insisting(insist), consent)?;
                saving.save(change)
            }
        }
    }
}

impl Row {
    /// Like a fact, one row has no preview, which would read the whole grid.
    fn save(self, change: impl FnOnce(Files) -> Change) -> anyhow::Result<ExitCode> {
        let Terms { mut saving, insist, consent } = self.terms;
        let (header, row): (Vec<_>, Vec<_>) =
            self.cells.iter().map(|(name, cell)| (name.as_str(), cell.as_str())).unzip();
        let change = change([(self.table, Sheet::lines(b',', [header, row]))].into()).insisting(insist);
        let change = saving.confirm(change, consent, || (None, None))?;
        saving.save(change)
    }
}

#[derive(serde::Serialize)]
struct Written {
    revision: u64,
}

fn get(folder: &GridFolder, cluster: &Cluster) -> anyhow::Result<ExitCode> {
    folder.check_is_free()?;
    let (backup, out) = (cluster.client()?.backup_without_archive()?, folder.out.display());
    let grid = backup.grid_model().map_err(|why| anyhow!("the keepers' answer {why}"))?;
    for file in std::fs::read_dir(&folder.out).into_iter().flatten() {
        let file = file?.file_name().to_string_lossy().into_owned();
        ensure!(
            of_file(&file).is_none_or(|table| grid.sheets.contains_key(&table)),
            "the grid model in force has no {file}, and a deploy of {out} would bring it in. Move it away first"
        );
    }
    grid.save(&folder.out).with_context(|| format!("cannot write {out}"))?;
    let written = Written { revision: backup.revision };
    cluster.print(&written, |it| vec![format!("Wrote the grid model of revision {} to {out}", it.revision)])?;
    Ok(ExitCode::SUCCESS)
}

fn read(folder: Option<&Path>) -> anyhow::Result<Files> {
    let Some(folder) = folder else { return Ok(Files::new()) };
    let sheets = crate::grid_folder::load(folder)?.sheets;
    ensure!(!sheets.is_empty(), "{} has no CSV files", folder.display());
    Ok(sheets.into_iter().map(|(name, sheet)| (name, sheet.text().to_owned())).collect())
}
