use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use poletop_lakeshore::Size;
use poletop_language::Attachment;

use crate::grid_folder::GridFolder;

#[derive(clap::Subcommand)]
pub enum Generate {
    /// The benchmark's grid: 38,000 inverters on 520 uneven feeders, or a smaller or larger one like it
    Lakeshore(Lakeshore),
}

#[derive(clap::Args)]
pub struct Lakeshore {
    /// Pole-top and substation controllers
    #[arg(long, default_value_t = 1_000)]
    controllers: usize,
    /// [default: 38,000 for 1,000 to 2,400 controllers, and in proportion below and above]
    #[arg(long)]
    inverters: Option<usize>,
    /// [default: one for each 73 inverters]
    #[arg(long)]
    feeders: Option<usize>,
    /// Inverters on the largest feeder, which is f1 [default: 800, or fewer on a small grid]
    #[arg(long)]
    largest: Option<usize>,
    /// How gateways are attached: wired, local, standard, cellular or harsh [default: the grid does not say]
    #[arg(long)]
    gateway_link: Option<Attachment>,
    /// One seed gives one grid
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    folder: GridFolder,
}

impl Generate {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Generate::Lakeshore(Lakeshore { controllers, inverters, feeders, largest, gateway_link, seed, folder }) =
            self;
        folder.check_is_free()?;
        let out = folder.out;
        let mut grid = poletop_lakeshore::generate(Size { controllers, inverters, feeders, largest }, seed)?;
        if let Some(attachment) = gateway_link {
            grid.describe_controllers(Attachment::COLUMN, |_| attachment.name());
        }
        grid.save(&out).with_context(|| format!("cannot write {}", out.display()))?;
        let [feeders, buses, inverters] = ["feeder", "bus", "inverter"].map(|name| grid.sheets[name].row_count());
        println!(
            "{}: {controllers} controllers, {feeders} feeders, {buses} buses, {inverters} inverters",
            out.display()
        );
        Ok(ExitCode::SUCCESS)
    }
}
