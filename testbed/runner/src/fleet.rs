//! This machine's controllers, each a process, and the faults that befall them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use poletop_record::{Time, Usage};
use poletop_scenario::{Action, Disk, Fault, Happening, Scenario, Who};

use crate::Options;
use crate::cluster::Cluster;
use crate::disk::DataFolder;
use crate::meter::Meter;
use crate::placement::Placement;
use crate::process::Process;
use crate::quota::Quota;
use crate::wall_clock::WallClock;

/// More controllers than this give way to the relay and the plant, which stand for things that are never late:
/// starve those, and each lost packet brings a resend, and a busy machine never recovers.
/// Fewer do not, so that a small run holds its own against whatever else the machine is doing.
const CROWD: usize = 64;

pub struct Fleet {
    /// By row of `controller.csv`.
    boards: BTreeMap<usize, Board>,
    random: fastrand::Rng,
}

struct Board {
    name: String,
    program: PathBuf,
    config: PathBuf,
    log: PathBuf,
    data: DataFolder,
    could_be_keeper: bool,
    may_come_back_old: bool,
    gives_way: bool,
    /// Only where the scenario may step it, so that the others run with nothing preloaded.
    wall_clock: Option<WallClock>,
    process: Option<Process>,
    /// After `process`, since it can be removed only once that has ended.
    quota: Option<Quota>,
    meter: Meter,
}

impl Fleet {
    /// Starts none of them.
    pub fn new(options: &Options, scenario: &Scenario, cluster: &Cluster, placement: &Placement) -> Result<Fleet> {
        if let Some(unknown) = options.commands.keys().find(|name| cluster.roster.index_of(name).is_none()) {
            bail!("there is a command for `{unknown}`, but no such controller");
        }
        let stepped = victims(scenario, |fault| matches!(fault, Fault::Clock { .. }));
        let rolled_back = victims(scenario, |fault| *fault == Fault::Kill { disk: Disk::Old });
        let mut boards = BTreeMap::new();
        for controller in placement.controllers_here() {
            let (name, could_be_keeper) = (cluster.name(controller), cluster.could_be_keeper(controller));
            let includes = |who: &&Who| match who {
                Who::All => true,
                Who::Named(names) => names.iter().any(|named| named == name),
                Who::Keepers | Who::Leader => could_be_keeper,
            };
            let wall_clock = stepped.iter().any(includes).then(|| WallClock::new(&cluster.scratch(), controller));
            let board = Board {
                name: name.to_owned(),
                program: options.commands.get(name).cloned().unwrap_or_else(|| options.daemon(could_be_keeper)),
                config: cluster.layout.config(name),
                log: cluster.log(controller),
                data: DataFolder(cluster.disk(controller)),
                could_be_keeper,
                may_come_back_old: rolled_back.iter().any(includes),
                gives_way: placement.controllers_here().count() > CROWD,
                wall_clock: wall_clock.transpose()?,
                process: None,
                quota: (scenario.board_cores < 1.0)
                    .then(|| Quota::new(controller, scenario.board_cores))
                    .transpose()?,
                meter: Meter::new(cluster.layout.counters(name)),
            };
            boards.insert(controller, board);
        }
        Ok(Fleet { boards, random: fastrand::Rng::with_seed(scenario.seed) })
    }

    /// Starts all but those `left_down`; first those that may be keepers, since the rest wait for them.
    pub fn start(&mut self, left_down: &[usize]) -> Result<()> {
        let mut boards: Vec<_> = self.boards.iter_mut().filter(|(index, _)| !left_down.contains(index)).collect();
        boards.sort_by_key(|(_, board)| !board.could_be_keeper);
        boards.into_iter().try_for_each(|(_, board)| board.start())
    }

    /// Second 0 has come.
    pub fn begin(&mut self) -> Result<()> {
        for board in self.boards.values_mut() {
            board.meter.begin(board.process.as_ref());
        }
        let mut to_copy = self.boards.values().filter(|board| board.may_come_back_old);
        to_copy.try_for_each(|board| board.data.remember()).context("cannot copy a controller's disk")
    }

    /// Does nothing for another machine's controller.
    pub fn carry_out(&mut self, action: &Action) -> Result<()> {
        let Some(board) = action.controller().and_then(|controller| self.boards.get_mut(&controller)) else {
            return Ok(());
        };
        match *action {
            Action::Kill(_) => board.kill(),
            Action::Restart(_, fate) => {
                board.data.suffer(fate, &mut self.random).context("cannot change a controller's disk")?;
                board.start()?;
            }
            Action::Pause(_) => board.signal(Signal::SIGSTOP),
            Action::Resume(_) => board.signal(Signal::SIGCONT),
            Action::StepClock { offset_s, .. } => {
                board.wall_clock.iter_mut().try_for_each(|clock| clock.step(offset_s))?
            }
            _ => {}
        }
        Ok(())
    }

    /// An account of each controller that has ended without being killed, since the last call.
    pub fn deaths(&mut self) -> Vec<String> {
        let death = |board: &mut Board| {
            let how = board.process.as_mut()?.death()?;
            board.process = None;
            Some(format!("controller {} died unasked ({how})", board.name))
        };
        self.boards.values_mut().filter_map(death).collect()
    }

    pub fn down(&self) -> usize {
        self.boards.values().filter(|board| board.process.is_none()).count()
    }

    pub fn sample_memory(&mut self, at: Time) {
        for board in self.boards.values_mut() {
            board.process.iter().for_each(|process| board.meter.sample_memory(at, process));
        }
    }

    /// What each has used since second 0, by row, but for its traffic.
    pub fn usage(&mut self) -> BTreeMap<usize, Usage> {
        self.boards.iter_mut().map(|(index, board)| (*index, board.meter.end(board.process.as_ref()))).collect()
    }

    /// Brings back all that may be keepers, so that their history can be read.
    pub fn revive_keepers(&mut self) -> Result<()> {
        for board in self.boards.values_mut().filter(|board| board.could_be_keeper) {
            board.signal(Signal::SIGCONT);
            board.start()?;
        }
        Ok(())
    }
}

/// All are signalled before any is waited for, so that a thousand end together.
impl Drop for Fleet {
    fn drop(&mut self) {
        self.boards.values().for_each(|board| board.signal(Signal::SIGKILL));
    }
}

pub fn victims(scenario: &Scenario, is_wanted: impl Fn(&Fault) -> bool) -> Vec<&Who> {
    let victims = scenario.events.iter().filter_map(|event| match &event.happening {
        Happening::Fault { who, fault, .. } if is_wanted(fault) => Some(who),
        _ => None,
    });
    victims.collect()
}

impl Board {
    fn start(&mut self) -> Result<()> {
        if self.process.is_none() {
            let mut command = Command::new(&self.program);
            command.arg("node").arg(&self.config).arg("--exit-with-parent");
            self.wall_clock.iter().for_each(|clock| clock.govern(&mut command));
            let process = self.process.insert(Process::start(&mut command, &self.log)?);
            self.quota.iter().try_for_each(|quota| quota.impose(process))?;
            if self.gives_way {
                process.give_way();
                self.quota.iter().try_for_each(Quota::give_way)?;
            }
        }
        Ok(())
    }

    fn signal(&self, signal: Signal) {
        self.process.iter().for_each(|process| process.signal(signal));
    }

    fn kill(&mut self) {
        if let Some(process) = self.process.take() {
            self.meter.close(&process);
        }
    }
}
