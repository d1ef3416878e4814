use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};

use crate::grid_folder::GridFolder;

#[derive(clap::Subcommand)]
pub enum Import {
    /// From an OpenDSS model. The first use installs OpenDSSDirect.py, which needs Python 3.10 or later
    Opendss(Opendss),
}

#[derive(clap::Args, serde::Serialize)]
pub struct Opendss {
    /// The file that defines the circuit, or redirects to those that do
    #[arg(value_name = "MASTER.dss")]
    master: PathBuf,
    #[command(flatten)]
    #[serde(flatten)]
    folder: GridFolder,
    /// The feeder's id
    #[arg(long, value_name = "ID", default_value = "f1", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    feeder: String,
    /// Three at the substation, and the rest on poles [default: a pole for each 100 buses and inverters]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(4..))]
    controllers: Option<u16>,
    /// Add this many rooftop inverters at random customers, besides the model's own PV systems
    #[arg(long, value_name = "N", default_value_t = 0)]
    solar: u16,
    /// The rating of each
    #[arg(long, value_name = "KW", default_value_t = 5.0)]
    solar_kw: f64,
    // Off by default, since real rooftops are behind their transformers. With it `curtail.rules` cleared J1 in 1.3 s,
    // and not 47.7. Give it to compare with a study whose model has no secondaries. See journal/opendss.md.
    /// Connect them on the primary side of their service transformers, as a model with no secondaries would
    #[arg(long)]
    solar_on_primary: bool,
    /// One seed gives one placement
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Import {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Import::Opendss(mut options) = self;
        ensure!((0.001..=1e6).contains(&options.solar_kw), "--solar-kw must be from 0.001 to 1,000,000");
        options.folder.check_is_free()?;
        let master = &options.master;
        options.master = master.canonicalize().with_context(|| format!("cannot read {}", master.display()))?;
        let mut importer = poletop_plant::opendss::Cache::usual()?.importer()?;
        let status = importer.arg(serde_json::to_string(&options)?).status().context("cannot start Python")?;
        Ok(if status.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
