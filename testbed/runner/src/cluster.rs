//! The run's working folder, with every controller's keys and configuration in it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use poletop_edge::Config;
use poletop_language::Grid;
use poletop_scenario::{Roster, Scenario};
use poletop_setup::init::{self, Addresses, Endpoint, Layout};
use poletop_trust::{Access, Profile, Role};
use tempfile::TempDir;

use crate::Options;
use crate::placement::Placement;

/// The limits of keepers that have machines of their own. A million inverters need over the usual 25 s and 4 GB.
pub const LONG_COMPILE: Duration = Duration::from_secs(120);
const LARGE_COMPILE_MB: u32 = 16_000;

pub struct Cluster {
    pub layout: Layout,
    pub roster: Roster,
    /// By controller: the address that the others know it by.
    addresses: Vec<String>,
    /// By controller.
    could_be_keeper: Vec<bool>,
    disks: PathBuf,
    temporary: Option<TempDir>,
    lent_profile: Option<LentProfile>,
}

impl Cluster {
    /// The folder must be new, unless this is a share of a run that started here before.
    fn folder(options: &Options) -> Result<(PathBuf, Option<TempDir>)> {
        let Some(work) = &options.work else {
            let temporary = TempDir::with_prefix("poletop-run-").context("cannot make a temporary folder")?;
            return Ok((temporary.path().to_owned(), Some(temporary)));
        };
        let start = options.share.as_ref().map(|share| share.start.to_string());
        let is_resumed = start.is_some() && fs::read_to_string(work.join("start")).ok() == start;
        for folder in options.disks.iter().chain([work]) {
            fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
            ensure!(
                is_resumed || folder.read_dir()?.next().is_none(),
                "{} is not empty: a run starts afresh",
                folder.display()
            );
        }
        fs::write(work.join("start"), start.unwrap_or_default())?;
        Ok((std::path::absolute(work)?, None))
    }

    pub fn init(scenario: &Scenario, placement: &Placement, options: &Options) -> Result<Cluster> {
        let (folder, temporary) = Cluster::folder(options)?;
        let disks = options.disks.as_ref().map_or(Ok(folder.join("disks")), std::path::absolute)?;
        let (layout, roster) = (Layout(folder), Roster::of(&scenario.grid));
        if let Some(share) = &options.share {
            let cannot_read = || format!("cannot read {}", share.authority.display());
            fs::copy(&share.authority, layout.authority_key()).with_context(cannot_read)?;
        }
        let known_as =
            |controller| if options.relay { placement.public(controller) } else { placement.private(controller) };
        let traces = (scenario.trace && !options.live).then(|| layout.0.join("traces"));
        let settings =
            init::Options { skip_gateways: true, counters: !options.live, traces, ..init::Options::default() };
        let mut rows = 0..;
        let deployment = init::init(&scenario.grid, &layout, &settings, |_| {
            let controller = rows.next().expect("the range has no end");
            let listen = placement.private(controller);
            Ok(Addresses {
                peers: Endpoint { listen, known_as: known_as(controller).into() },
                api: Some(listen.into()),
            })
        })?;

        let addresses = (0..roster.0.len()).map(|controller| known_as(controller).to_string()).collect();
        let could_be_keeper =
            deployment.membership.members.iter().map(|member| member.role == Role::Substation).collect();
        let mut cluster = Cluster { layout, roster, addresses, could_be_keeper, disks, temporary, lent_profile: None };
        cluster.arrange(placement, options.has_keepers_apart())?;
        cluster.lent_profile =
            options.profile.as_deref().map(|path| LentProfile::new(path, &cluster.profile()?)).transpose()?;
        Ok(cluster)
    }

    fn arrange(&self, placement: &Placement, is_large: bool) -> Result<()> {
        for folder in [self.traces(), self.scratch()] {
            fs::create_dir_all(folder)?;
        }
        for controller in placement.controllers_here() {
            let path = self.layout.config(self.name(controller));
            let (compile_deadline_s, compile_memory_mb) =
                is_large.then_some((LONG_COMPILE.as_secs() as u32, LARGE_COMPILE_MB)).unzip();
            let data = self.disk(controller);
            Config { data, compile_deadline_s, compile_memory_mb, ..Config::load(&path)? }.save(&path)?;
        }
        Ok(())
    }

    pub fn name(&self, controller: usize) -> &str {
        &self.roster.0[controller].name
    }

    pub fn could_be_keeper(&self, controller: usize) -> bool {
        self.could_be_keeper[controller]
    }

    pub fn disk(&self, controller: usize) -> PathBuf {
        self.disks.join(self.layout.controller(self.name(controller)).file_name().unwrap_or_default())
    }

    pub fn log(&self, controller: usize) -> PathBuf {
        self.layout.controller(self.name(controller)).join("log")
    }

    pub fn traces(&self) -> PathBuf {
        self.layout.0.join("traces")
    }

    /// For the runner's own small files.
    pub fn scratch(&self) -> PathBuf {
        self.layout.0.join("runner")
    }

    pub fn profile(&self) -> Result<Profile> {
        Ok(Profile::load(&self.layout.profile(Access::Administer))?)
    }

    pub fn history(&self) -> PathBuf {
        self.layout.0.join("history")
    }

    /// Tells each operator's profile where the historian listens.
    pub fn name_historian(&self, address: &str) -> Result<()> {
        let own = [Access::View, Access::Operate, Access::Administer].map(|role| self.layout.profile(role));
        for path in own.iter().chain(self.lent_profile.iter().map(|lent| &lent.0)) {
            Profile { historian: Some(address.to_owned()), ..Profile::load(path)? }.save(path)?;
        }
        Ok(())
    }

    /// A grid to deploy, with this run's addresses. A controller that the first grid lacks is never started.
    pub fn addressed(&self, grid: &Grid) -> Result<Grid> {
        const NOWHERE: &str = "127.0.0.1:9";
        let address = |name: &str| self.roster.index_of(name).map_or(NOWHERE, |controller| &self.addresses[controller]);
        init::with_addresses(grid, Roster::of(grid).0.iter().map(|member| address(&member.name)))
    }

    /// Leaves the folder behind even if it is temporary, and says where it is.
    pub fn keep(&mut self) -> &Path {
        self.temporary.iter_mut().for_each(|folder| folder.disable_cleanup(true));
        &self.layout.0
    }
}

/// A profile for the length of the run. One that was there already is put back afterwards.
struct LentProfile(PathBuf);

impl LentProfile {
    fn new(path: &Path, profile: &Profile) -> Result<LentProfile> {
        let lent = LentProfile(path.to_owned());
        // If both are there, a killed run left its own, and the earlier one is still the one to keep.
        if path.exists() && !lent.earlier().exists() {
            fs::rename(path, lent.earlier()).with_context(|| format!("cannot move {} aside", path.display()))?;
        }
        profile.save(path)?;
        Ok(lent)
    }

    fn earlier(&self) -> PathBuf {
        self.0.with_added_extension("before-run")
    }
}

impl Drop for LentProfile {
    fn drop(&mut self) {
        // There may have been no earlier one, and nothing more can be done here if either fails.
        let _ = fs::remove_file(&self.0);
        let _ = fs::rename(self.earlier(), &self.0);
    }
}
