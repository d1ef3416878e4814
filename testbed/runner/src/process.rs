//! A child process that cannot outlive the runner.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const NICENESS: i32 = 12;

/// Dropping it kills it. If the runner itself is killed, the child sees its standard input close and must exit. A paused
/// child cannot see that, but it is alone in its process group, which the kernel hangs up when it is orphaned.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    /// What it says on standard error is added to `log`.
    pub fn start(command: &mut Command, log: &Path) -> Result<Process> {
        let errors = File::options().create(true).append(true).open(log)?;
        let program = command.get_program().to_owned();
        let child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(errors)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Process { child, log: log.to_owned() })
    }

    pub fn signal(&self, signal: Signal) {
        // The id stays this child's until it is reaped, and whoever sees it dead drops it.
        let _ = kill(self.pid(), signal);
    }

    /// Lowers the priority of all its threads.
    pub fn give_way(&self) {
        // This fails only if it has gone, or is lower already.
        let _ = rustix::process::setpriority_pgrp(Some(rustix::process::Pid::from_child(&self.child)), NICENESS);
    }

    /// How it ended and its last words, if it has.
    pub fn death(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        Some(format!("{status}; {}", lines[lines.len().saturating_sub(3)..].join(" ")))
    }

    /// Of all its threads, past and present, to the nanosecond.
    pub fn cpu(&self) -> Option<Duration> {
        Some(nix::time::clock_getcpuclockid(self.pid()).ok()?.now().ok()?.into())
    }

    pub fn resident_bytes(&self) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid())).ok()?;
        let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"))?;
        Some(kib.trim().parse::<u64>().ok()? * 1024)
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.child.id() as i32)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
