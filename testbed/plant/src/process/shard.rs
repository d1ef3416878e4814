//! The runner's end of the steering pipes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail};
use poletop_record::PlantRecord;

use super::protocol::write_line;
use super::{Command, Notice, Setup};
use crate::Progress;

/// A plant process. Dropping this ends it.
pub struct Shard {
    child: Child,
    commands: ChildStdin,
    /// All but progress.
    notices: Receiver<Notice>,
    progress: Arc<Mutex<Option<Progress>>>,
    record: Option<PathBuf>,
}

impl Shard {
    /// Returns at once, so that all shards can load together.
    pub fn spawn(poletop: &Path, setup: &Setup) -> Result<Shard> {
        let mut command = std::process::Command::new(poletop);
        command.args(["plant", "--steered"]);
        // In a group of its own it does not see Ctrl-C, and the runner can still collect its record.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut child = command.spawn().with_context(|| format!("cannot start {}", poletop.display()))?;
        let (commands, output) = child.stdin.take().zip(child.stdout.take()).expect("both were piped");

        let (sender, notices) = channel();
        let progress = Arc::new(Mutex::new(None));
        let latest = progress.clone();
        std::thread::spawn(move || {
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                match serde_json::from_str(&line).unwrap_or(Notice::Failed(line)) {
                    Notice::Progress(progress) => *latest.lock().expect("nothing panics holding it") = Some(progress),
                    notice => drop(sender.send(notice)),
                }
            }
        });
        let mut shard = Shard { child, commands, notices, progress, record: setup.record.clone() };
        write_line(&mut shard.commands, setup)?;
        Ok(shard)
    }

    /// Waits until its gateways have their sockets, and says where those are. Call it once.
    pub fn ready(&mut self) -> Result<BTreeMap<String, SocketAddr>> {
        match self.next_notice()? {
            Notice::Ready(addresses) => Ok(addresses),
            other => bail!("the plant said {other:?} before it was ready"),
        }
    }

    pub fn send(&mut self, command: &Command) -> Result<()> {
        // The pipe breaks only when the plant has exited, and its last words say more than "broken pipe".
        write_line(&mut self.commands, command).or_else(|_| {
            self.child.wait()?;
            self.check_alive()
        })
    }

    /// The latest, without waiting. `None` until it has started.
    pub fn progress(&self) -> Option<Progress> {
        self.progress.lock().expect("nothing panics holding it").clone()
    }

    /// Fails, with the reason, if it has ended. Call it between `ready` and `Stop`.
    pub fn check_alive(&mut self) -> Result<()> {
        // One that has stopped as it was told to keeps its last word for `finish`.
        self.child.try_wait()?.filter(|status| !status.success()).map_or(Ok(()), |_| self.next_notice().map(drop))
    }

    /// After [`Command::Stop`], waits for the end, and takes the record from its file. It is empty if none was kept.
    pub fn finish(mut self) -> Result<PlantRecord> {
        while !matches!(self.next_notice()?, Notice::Stopped) {}
        let Some(path) = &self.record else { return Ok(PlantRecord::default()) };
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        std::fs::remove_file(path)?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    fn next_notice(&mut self) -> Result<Notice> {
        match self.notices.recv() {
            Ok(Notice::Failed(why)) => bail!("the plant failed: {why}"),
            Ok(notice) => Ok(notice),
            Err(_) => bail!("the plant has ended ({})", self.child.wait()?),
        }
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        // Both fail only if it has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
