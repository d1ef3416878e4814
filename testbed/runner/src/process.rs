//! A child process that cannot outlive the runner.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

pub const NICENESS: i32 = 12;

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

    /// Of all its threads and of its children, such as a keeper's compilers, past and present.
    pub fn cpu(&self) -> Option<Duration> {
        let of = |pid| Some(Duration::from(nix::time::clock_getcpuclockid(pid).ok()?.now().ok()?));
        let (own, ended) = (of(self.pid())?, self.cpu_of_ended_children().unwrap_or_default());
        Some(own + ended + self.children().filter_map(of).sum::<Duration>())
    }

    fn cpu_of_ended_children(&self) -> Option<Duration> {
        // These are `cutime` and `cstime` of proc(5). The program's name comes before them, and may contain spaces.
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.pid())).ok()?;
        let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(13).take(2);
        let ticks: u32 = fields.filter_map(|field| field.parse::<u32>().ok()).sum();
        Some(Duration::from_secs(1) * ticks / rustix::param::clock_ticks_per_second() as u32)
    }

    /// With that of its children. The pages of their program are its own, and are counted once.
    pub fn resident_bytes(&self) -> Option<u64> {
        let of = |pid: Pid, field: &str| {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            let kib = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"))?;
            Some(kib.trim().parse::<u64>().ok()? * 1024)
        };
        Some(of(self.pid(), "VmRSS:")? + self.children().filter_map(|child| of(child, "RssAnon:")).sum::<u64>())
    }

    /// Each is listed under the thread that started it.
    fn children(&self) -> impl Iterator<Item = Pid> {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid())).into_iter().flatten().flatten();
        let lists = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("children")).ok());
        lists.flat_map(|list| list.split_whitespace().flat_map(str::parse).map(Pid::from_raw).collect::<Vec<_>>())
    }

    pub fn pid(&self) -> Pid {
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
