//! The central machine: `nats-server`, and the centre beside it with no delay between them.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use poletop_record::{Time, Usage};
use poletop_runner::parts::{Cluster, Process};
use poletop_trust::{Authority, Identity};

use super::Settings;
use super::serve::CentreConfig;
use crate::curtail::Model;

/// A standby computes everything too, and gateways obey whichever answers first.
pub const NAMES: [&str; 2] = ["centre", "standby"];

/// The sites of each of a centre's workers: whole areas, dealt out evenly. The plant lets a gateway reach only the addresses of
/// its own area, so where gateways send straight each area has a worker.
pub fn workers(cluster: &Cluster, settings: &Settings) -> Vec<Vec<usize>> {
    let areas = cluster.roster.0.iter().map(|member| &member.area).zip(0..).into_group_map();
    let count = if settings.straight { areas.len() } else { usize::from(settings.workers).min(areas.len()) };
    let mut workers: Vec<Vec<usize>> = vec![Vec::new(); count];
    for sites in areas.into_values().sorted_by_key(|sites| (sites.len(), sites[0])).rev() {
        workers.iter_mut().min_by_key(|worker| worker.len()).expect("there is an area").extend(sites);
    }
    workers
}

pub struct Broker {
    folder: PathBuf,
    /// `None` if gateways send straight to the centre.
    nats_server: Option<PathBuf>,
    processes: Vec<Process>,
    /// Of those that are running, at second 0.
    cpu_before: Duration,
    usage: Usage,
}

impl Broker {
    /// Writes its key and configurations, and starts nothing.
    pub fn new(
        name: &str,
        model: &Model,
        cluster: &Cluster,
        address: SocketAddr,
        straight: Option<Vec<SocketAddr>>,
        settings: &Settings,
    ) -> Result<Broker> {
        let (folder, authority) = (cluster.scratch().join(name), Authority::load(&cluster.layout.authority_key())?);
        std::fs::create_dir_all(&folder)?;
        let (credentials, trusted) = (folder.join("centre.pem"), folder.join("authority.pem"));
        authority.issue(&Identity::gateway(name))?.save(&credentials)?;
        std::fs::write(&trusted, authority.certificate_pem())?;
        let tls = format!("cert_file: {credentials:?}, key_file: {credentials:?}, ca_file: {trusted:?}");
        std::fs::write(
            folder.join("nats.conf"),
            format!("listen: {address}\ntls {{ {tls}, verify: true, timeout: 10 }}"),
        )?;

        let (batch_every, workers) = (settings.batch_every(), workers(cluster, settings));
        let config =
            CentreConfig { model: model.clone(), credentials, broker: address, batch_every, workers, straight };
        std::fs::write(folder.join("centre.json"), serde_json::to_vec(&config)?)?;
        let (nats_server, cpu_before, usage) =
            ((!settings.straight).then(|| settings.nats_server.clone()), Duration::ZERO, Usage::default());
        Ok(Broker { folder, nats_server, processes: Vec::new(), cpu_before, usage })
    }

    pub fn start(&mut self, peers: &Path) -> Result<()> {
        if let Some(nats_server) = &self.nats_server {
            // nats-server does not watch its standard input, so the kernel is asked to end it with the runner.
            let mut nats = Command::new("setpriv");
            nats.args(["--pdeathsig", "KILL"]).arg(nats_server).arg("-c").arg(self.folder.join("nats.conf"));
            self.processes.push(Process::start(&mut nats, &self.folder.join("nats.log"))?);
        }
        let mut centre = Command::new(peers);
        centre.arg("centre").arg(self.folder.join("centre.json"));
        self.processes.push(Process::start(&mut centre, &self.folder.join("centre.log"))?);
        Ok(())
    }

    pub fn is_running(&self) -> bool {
        !self.processes.is_empty()
    }

    pub fn begin(&mut self) {
        self.cpu_before = self.cpu();
    }

    pub fn kill(&mut self) {
        let cpu = self.cpu().saturating_sub(std::mem::take(&mut self.cpu_before));
        *self.usage.cpu_s.get_or_insert(0.0) += cpu.as_secs_f64();
        self.processes.clear();
    }

    pub fn death(&mut self) -> Option<String> {
        self.processes.iter_mut().find_map(Process::death).map(|how| format!("the centre died unasked ({how})"))
    }

    pub fn sample_memory(&mut self, at: Time) {
        self.usage.resident.push((at, self.processes.iter().filter_map(Process::resident_bytes).sum()));
    }

    /// Both processes together.
    pub fn finish(mut self) -> Usage {
        self.kill();
        self.usage
    }

    fn cpu(&self) -> Duration {
        self.processes.iter().filter_map(Process::cpu).sum()
    }
}
