//! `poletop explain`

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::print;
use poletop_compiler::explain::{LinkModel, Report, Together};
use poletop_compiler::{Options, compile_all};
use poletop_language::Diagnostics;

use crate::terminal;

#[derive(clap::Args)]
pub struct Explain {
    /// The file of rules, or those of several programs that are to run together
    #[arg(required = true, value_name = "PROGRAM")]
    programs: Vec<PathBuf>,
    /// The grid's folder of CSV files
    #[arg(long, value_name = "DIR")]
    grid: PathBuf,
    /// Show only what this controller runs and sends
    #[arg(long, value_name = "ID")]
    site: Option<String>,
    #[arg(long, value_enum, default_value_t = Format::Text)]
    format: Format,
    /// Short for --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
    #[command(flatten)]
    links: LinkOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
    /// The trees, for Graphviz
    Dot,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Links of the controllers that declare none in controller.csv")]
struct LinkOptions {
    /// What the options below start from
    #[arg(long, value_enum, default_value_t = Preset::Standard)]
    links: Preset,
    /// One way
    #[arg(long, value_name = "MS")]
    delay_ms: Option<u32>,
    /// An extra delay of up to this much
    #[arg(long, value_name = "MS")]
    jitter_ms: Option<u32>,
    /// The share of packets lost, from 0 to 1
    #[arg(long, value_name = "SHARE", value_parser = share)]
    loss: Option<f64>,
    /// The mean number of packets lost in a row
    #[arg(long, value_name = "PACKETS", value_parser = clap::value_parser!(u32).range(1..))]
    burst: Option<u32>,
    /// What a pole can send, and receive
    #[arg(long, value_name = "KBIT_S", value_parser = clap::value_parser!(u32).range(1..))]
    pole_kbit_s: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Preset {
    /// Fibre, or good private LTE
    Standard,
    /// Poor LTE
    Harsh,
    /// Mesh radio
    Mesh,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..1.0).contains(share)).ok_or("give a number from 0 to under 1, like 0.05")
}

impl LinkOptions {
    fn links(&self) -> LinkModel {
        let preset = match self.links {
            Preset::Standard => LinkModel::STANDARD,
            Preset::Harsh => LinkModel::HARSH,
            Preset::Mesh => LinkModel::MESH,
        };
        LinkModel {
            delay_ms: self.delay_ms.map_or(preset.delay_ms, f64::from),
            jitter_ms: self.jitter_ms.map_or(preset.jitter_ms, f64::from),
            loss: self.loss.unwrap_or(preset.loss),
            burst: self.burst.map_or(preset.burst, f64::from),
            pole_kbit_s: self.pole_kbit_s.map(f64::from).or(preset.pole_kbit_s),
        }
    }
}

impl Explain {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let programs = crate::programs::load(&self.programs)?;
        let plan = compile_all(&programs, &crate::grid_folder::load(&self.grid)?, &Options::default())?;
        let report = |program| Report::new(program, &plan, self.site.as_deref(), self.links.links());
        let reports = programs.iter().map(report).collect::<Result<Vec<_>, _>>().map_err(Diagnostics::from)?;
        let together = Together::new(&programs, &plan, self.site.as_deref(), self.links.links());
        terminal::show(&plan.warnings);
        together.iter().for_each(|it| terminal::show(&it.warnings()));
        let text = match (if self.json { Format::Json } else { self.format }, &reports[..]) {
            (Format::Text, _) => {
                let each = reports.iter().map(Report::to_string);
                Vec::from_iter(each.chain(together.iter().map(Together::to_string))).join("\n")
            }
            (Format::Json, [only]) => serde_json::to_string_pretty(only)? + "\n",
            (Format::Json, _) => format!("{:#}\n", serde_json::json!({ "programs": reports, "together": together })),
            (Format::Dot, _) => reports.iter().map(Report::to_dot).collect(),
        };
        print!("{text}");
        Ok(ExitCode::SUCCESS)
    }
}
