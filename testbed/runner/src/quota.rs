//! Holds a controller to a share of a core, for a scenario's `board_cores`, with a control group below the runner's own.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::process::{NICENESS, Process};

/// A board that has used its share waits out the rest of this period. The kernel's default of 100 ms would make it a
/// fast board with long stalls, and not a slow one.
const PERIOD_US: f64 = 10_000.0;
/// The kernel takes no smaller quota.
const LEAST_QUOTA_US: f64 = 1_000.0;
const REFUSAL: &str = "`board_cores` needs the right to make control groups with the `cpu` controller, which this \
                       process lacks: use `poletop sim`, or take the key out";

/// Dropping it removes the group. A runner that is killed leaves its empty groups behind.
pub struct Quota(PathBuf);

impl Quota {
    pub fn new(controller: usize, cores: f64) -> Result<Quota> {
        let period_us = PERIOD_US.max(LEAST_QUOTA_US / cores).ceil();
        let quota_us = (period_us * cores).ceil();
        let make = || -> Result<Quota> {
            let group = own_group()?.join(format!("poletop-{}-{controller}", std::process::id()));
            fs::create_dir(&group).with_context(|| format!("cannot make {}", group.display()))?;
            let quota = Quota(group);
            if quota.0.join("cpu.max").exists() {
                quota.set("cpu.max", format!("{quota_us} {period_us}"))?;
            } else {
                quota.set("cpu.cfs_period_us", period_us.to_string())?;
                quota.set("cpu.cfs_quota_us", quota_us.to_string())?;
            }
            Ok(quota)
        };
        make().context(REFUSAL)
    }

    /// Lowers the group's priority. A process's own niceness counts only against others in its group, so without this a
    /// thousand groups would each weigh as much as one thread of the plant or the relay, and starve those.
    pub fn give_way(&self) -> Result<()> {
        match self.0.join("cpu.weight.nice").exists() {
            true => self.set("cpu.weight.nice", NICENESS.to_string()),
            // Each step of niceness is a factor of 1.25.
            false => self.set("cpu.shares", (1024.0 / 1.25_f64.powi(NICENESS)).round().to_string()),
        }
    }

    /// On all its threads, and on the children that it starts from now on.
    pub fn impose(&self, process: &Process) -> Result<()> {
        self.set("cgroup.procs", process.pid().to_string()).context(REFUSAL)
    }

    fn set(&self, file: &str, value: String) -> Result<()> {
        let path = self.0.join(file);
        fs::write(&path, value).with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        // A keeper's compiler ends a moment after the keeper, and the group is busy until then.
        let deadline = Instant::now() + Duration::from_secs(1);
        while fs::remove_dir(&self.0).is_err() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// Version 1 has a line such as `4:cpu,cpuacct:/path`, and version 2 the one line `0::/path`.
fn own_group() -> Result<PathBuf> {
    let text = fs::read_to_string("/proc/self/cgroup")?;
    let groups = text.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let limits_cpu = |controllers: &str| controllers.is_empty() || controllers.split(',').any(|name| name == "cpu");
    let (controllers, path) = groups.filter(|group| limits_cpu(group.0)).max().context("it is in no control group")?;
    Ok(Path::new("/sys/fs/cgroup").join(controllers).join(path))
}
