//! Sets up a scenario in a few words.

use std::path::{Path, PathBuf};
use std::time::Duration;

use poletop_language::{Attachment, Grid};
use poletop_plan::{NodeId, Slice};
use poletop_scenario::{Conditions, Disk, Fault, Happening, PlantEvent, ProgramText, Request, Roster, Scenario, Who};
use poletop_sim::Options;

use crate::outcome::Outcome;

pub const KILL: Fault = Fault::Kill { disk: Disk::Keep };
pub const CUT: Fault = Fault::Partition { one_way: false, devices: false };
/// A power cut closes no socket.
pub const SILENCE: Fault = Fault::Partition { one_way: false, devices: true };
pub const UNRELIABLE: Conditions = Conditions { loss: 0.05, duplicate: 0.05, reorder: 0.05, ..Conditions::STANDARD };

pub struct Stage(pub Scenario);

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub fn seconds(seconds: f64) -> Duration {
    Duration::from_millis((seconds * 1000.0).round() as u64)
}

pub fn program_at(path: &Path) -> ProgramText {
    ProgramText {
        name: path.file_name().unwrap().display().to_string(),
        text: poletop_language::Source::read_program(path).unwrap().text,
    }
}

pub fn example(name: &str) -> ProgramText {
    program_at(&repository().join(format!("examples/programs/{name}.rules")))
}

/// Its `edition` is 222.
pub fn second_probe() -> ProgramText {
    let text = example("probe").text.replace("T - T + 1.", "T - T + 2.");
    ProgramText { name: "probe-2.rules".into(), text: text.replace("M + 10)", "M + 20)").replace("M + 100", "M + 200") }
}

pub fn named<Name: ToString>(names: &[Name]) -> Who {
    Who::Named(names.iter().map(Name::to_string).collect())
}

/// With its `local` gateways attached in this way, if it has any.
pub fn reattached(grid: &Grid, attachment: Attachment) -> Option<Grid> {
    let (mut grid, local) = (grid.clone(), Attachment::Local.name());
    let text =
        Some(grid.sheets["controller"].text()).filter(|it| it.contains(local))?.replace(local, attachment.name());
    grid.sheets.extend(Grid::parse([("controller".to_owned(), text)]).unwrap().sheets);
    Some(grid)
}

impl Stage {
    /// Eighteen controllers in three areas. Feeder f1 runs from s1a over the poles p1 to p6.
    pub fn village(program: &str, length: f64) -> Stage {
        Stage::on(Grid::load(&repository().join("cases/curtail/grid")).unwrap(), example(program), length)
    }

    /// One area with three substation controllers, so that each has a reserve.
    pub fn example_village(program: &str, length: f64) -> Stage {
        Stage::on(Grid::load(&repository().join("examples/grids/village")).unwrap(), example(program), length)
    }

    /// The gateways are declared `local`, so that each pole is a site, and a test can name the one that it fails.
    pub fn on(mut grid: Grid, program: ProgramText, length: f64) -> Stage {
        grid.describe_controllers(Attachment::COLUMN, |_| Attachment::Local.name());
        let plain = Scenario::new(grid, program, seconds(length));
        let (links, device_links) = (Conditions::STANDARD, Conditions::STANDARD);
        Stage(Scenario { seed: 1, sun: 1.0, links, device_links, drift_ppm: 400.0, ..plain })
    }

    pub fn attached(mut self, attachment: Attachment) -> Stage {
        self.0.grid = reattached(&self.0.grid, attachment).unwrap_or(self.0.grid);
        self
    }

    /// For a test that standard ones fail, now and then. A known issue must then show that.
    pub fn with_perfect_device_links(mut self) -> Stage {
        self.0.device_links = Conditions::default();
        self
    }

    /// Packets are still delayed as before.
    pub fn with_no_loss(mut self) -> Stage {
        (self.0.links.loss, self.0.device_links.loss) = (0.0, 0.0);
        self
    }

    /// The same story, with other luck each time.
    pub fn draws(self, count: u64) -> impl Iterator<Item = Stage> {
        (1..=count).map(move |seed| Stage(Scenario { seed, ..self.0.clone() }))
    }

    pub fn fault(mut self, at: f64, fault: Fault, who: Who, lasting: f64) -> Stage {
        self.0.add(seconds(at), Happening::Fault { who, fault, lasting: Some(seconds(lasting)) });
        self
    }

    pub fn ask(mut self, at: f64, request: Request) -> Stage {
        self.0.add(seconds(at), Happening::Operator(request));
        self
    }

    pub fn deploy(self, at: f64, program: ProgramText) -> Stage {
        self.ask(at, Request::Deploy { program, grid: None, leave: Default::default() })
    }

    pub fn put_ceiling(self, at: f64, pu: f64) -> Stage {
        let row = [("feeder".to_owned(), "f1".to_owned()), ("pu".to_owned(), format!("{pu:.4}"))].into();
        self.ask(at, Request::Put { relation: "ceiling".to_owned(), row })
    }

    /// By row of `controller.csv`.
    pub fn slices(&self) -> Vec<Slice> {
        let program = poletop_language::check(&self.0.program.name, &self.0.program.text).unwrap();
        let keepers = self.keepers();
        let options = poletop_compiler::Options { keepers, ..Default::default() };
        poletop_compiler::compile(&program, &self.0.grid, &options).unwrap().slices
    }

    pub fn keepers(&self) -> Vec<String> {
        poletop_setup::Membership::of(&self.0.grid).unwrap().keepers
    }

    /// The site's home, and then its standbys.
    pub fn hosts(&self, site: &str) -> Vec<String> {
        let roster = Roster::of(&self.0.grid);
        let hosts = self.slices().swap_remove(roster.index_of(site).unwrap()).label.hosts;
        hosts.into_iter().map(|host| name_of(&roster, host).to_owned()).collect()
    }

    /// Those of this gateway's site, best first.
    pub fn hosts_of(&self, gateway: &str) -> Vec<String> {
        let serves = |slice: &Slice| slice.assignments().iter().any(|it| &*it.gateway == gateway);
        let (site, roster) = (self.slices().into_iter().find(serves).unwrap(), Roster::of(&self.0.grid));
        site.label.hosts.iter().map(|&host| name_of(&roster, host).to_owned()).collect()
    }

    pub fn play(self) -> Outcome {
        self.play_with(Options::default())
    }

    /// With the controllers' notices, one on each line. The grid must be small enough to run on one thread.
    pub fn play_and_log(self) -> (Outcome, String) {
        // While there is only one subscriber, `tracing` lets another test's thread switch a log line off for all.
        let _second = tracing::Dispatch::new(tracing::subscriber::NoSubscriber::new());
        let log = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt().with_ansi(false).with_writer(log.reopen().unwrap()).finish();
        let outcome = tracing::subscriber::with_default(subscriber, || self.play());
        (outcome, std::fs::read_to_string(log).unwrap())
    }

    /// Ends with a freeze, so that convergence is checked as well.
    pub fn play_with(mut self, options: Options) -> Outcome {
        self.0.add(self.0.length, Happening::Plant(PlantEvent::Freeze { lasting: None }));
        self.0.length += seconds(7.0);
        Outcome::with(&self.0, options)
    }
}

pub fn name_of(roster: &Roster, id: NodeId) -> &str {
    &roster.0.iter().find(|member| NodeId::of(&member.name) == id).unwrap().name
}
