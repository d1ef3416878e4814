//! A run from start to finish: switching on, second 0, the scenario's events, the end, and the keepers' last word.

use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use poletop_plant::{Facts, GridModel, Outage};
use poletop_record::{Answer, Record, Replay, Run, Time, Usage};
use poletop_scenario::{Action, Group, Network, Roster, Scenario, Timeline};
use poletop_setup::Membership;
use rayon::prelude::*;

use crate::board::Board;
use crate::directory::Areas;
use crate::operator::{Operator, PATIENCE};
use crate::region::{Region, Surroundings};
use crate::world::World;
use crate::{Options, Progress};

/// Up to this many controllers, second 0 comes by [`Scenario::start_limit`], as in a real run. A larger grid is given that long again
/// and again, for as long as its first deploy is under way or more devices come under control.
const MOST_IN_A_REAL_RUN: usize = 1_000;
const LARGE_DEPLOY_PATIENCE: Duration = Duration::from_secs(300);

pub struct Story<'a> {
    scenario: &'a Scenario,
    world: World,
    operator: Operator,
    /// What is in force, as far as the operator has been told.
    replay: Replay,
    record: Record,
    areas: Arc<Areas>,
    options: Options,
}

impl Story<'_> {
    pub fn new(scenario: &Scenario, options: Options) -> anyhow::Result<Story<'_>> {
        let (membership, roster) = (Membership::of(&scenario.grid)?, Roster::of(&scenario.grid));
        let keepers = membership.keepers.iter().filter_map(|name| roster.index_of(name)).collect();
        let areas = Arc::new(Areas::of(membership, &roster, options.trace_every.filter(|_| scenario.trace)));
        let world = World::new(scenario, &roster, areas.clone(), options)?;
        let run = Run {
            seed: scenario.seed,
            simulated: true,
            ends_frozen: scenario.ends_frozen(),
            roster,
            untraced_areas: areas.untraced.clone(),
            links: vec![(Time(0), scenario.links)],
            ..Run::default()
        };
        let record = Record { run, ..Record::default() };
        Ok(Story {
            scenario,
            world,
            operator: Operator::new(keepers, options.complain),
            replay: Replay::default(),
            record,
            areas,
            options,
        })
    }

    pub fn play(mut self) -> anyhow::Result<Record> {
        self.start_up()?;
        let before = self.usage();
        self.play_events();
        self.end(before);
        self.hear_history();
        if let Some((at, revision)) = self.operator.unsynced {
            anyhow::bail!("revision {revision} was acknowledged at {at}, before it was synced to two disks");
        }
        self.world.regions.into_par_iter().for_each(drop);
        Ok(self.record)
    }

    fn start_up(&mut self) -> anyhow::Result<()> {
        let mut deploys = self.scenario.first_deploys().into_iter();
        let is_large = self.world.rows().len() > MOST_IN_A_REAL_RUN;
        let patience = if is_large { LARGE_DEPLOY_PATIENCE } else { PATIENCE };
        self.operator.send(Time(0), deploys.next().expect("a scenario has a program"), patience);
        for deploy in deploys {
            self.wait_for_answers();
            self.operator.send(self.world.now(), deploy, patience);
        }
        if self.options.gateways_last {
            self.wait_for_answers();
            let configure = || crate::gateways::configure(self.areas.clone(), self.scenario.trace);
            self.world.for_each_plant(|plant| plant.start_gateways(configure()));
        }
        let mut controlled = None;
        loop {
            self.run_until_controlled(self.world.now() + self.scenario.start_limit())?;
            if self.record.run.all_controlled || !is_large {
                break;
            }
            let before = std::mem::replace(&mut controlled, self.controlled());
            if controlled.is_some() && controlled == before {
                break;
            }
        }
        let zero = self.world.now();
        (self.record.run.zero, self.record.run.end) = (zero, zero + self.scenario.length);
        self.world.for_each_plant(|plant| plant.begin(zero));
        self.world.rows().for_each(|row| self.world.seat(row).0.disk.remember(zero));
        Ok(())
    }

    fn wait_for_answers(&mut self) {
        while !self.operator.is_idle() {
            self.step(Time(u64::MAX));
        }
    }

    fn run_until_controlled(&mut self, limit: Time) -> anyhow::Result<()> {
        while self.world.now() < limit && !self.record.run.all_controlled {
            self.step(limit);
            if let Some(reason) = self.operator.first_refusal.take() {
                anyhow::bail!("the keepers refused the program:\n{reason}");
            }
            let is_controlled = self.world.plants().all(|plant| plant.all_controlled());
            self.record.run.all_controlled = is_controlled && self.operator.is_idle() && self.have_all_joined();
        }
        Ok(())
    }

    /// The plant cannot tell whose setpoints it has, so programs beside the first are given the time that a change is promised.
    fn have_all_joined(&self) -> bool {
        self.operator
            .operations
            .iter()
            .skip(1)
            .all(|deploy| deploy.answered + Duration::from_secs(5) <= self.world.now())
    }

    /// How many devices have had a computed setpoint. `None` while the first deploy is unanswered.
    fn controlled(&mut self) -> Option<usize> {
        self.operator.is_idle().then(|| self.world.plants().map(|plant| plant.progress().controlled).sum())
    }

    fn play_events(&mut self) {
        let (zero, end, mut timeline) = (self.record.run.zero, self.record.run.end, Timeline::new(self.scenario));
        while self.world.now() < end {
            let actions = timeline.due(self.world.now() - zero, |group| self.members(group));
            actions.into_iter().for_each(|action| self.carry_out(action));
            self.step(timeline.next_at().map_or(end, |at| end.min(zero + at)));
        }
    }

    fn step(&mut self, limit: Time) {
        let before = self.world.now();
        self.world.step(limit);
        if let Some(watch) =
            self.options.watch.filter(|_| before.seconds().floor() < self.world.now().seconds().floor())
        {
            watch(self.progress());
        }
        for saved in self.operator.advance(&mut self.world) {
            let request = &self.operator.requests[&self.operator.operations[saved].request];
            let now = self.world.now();
            if let Some(model) = GridModel::deployed_by(request) {
                self.world.for_each_plant(|plant| plant.handle_model(now, &model));
            }
            if let Some(facts) = self.replay.apply(request).map(|in_force| Facts::of(&in_force.grid)) {
                self.world.for_each_plant(|plant| plant.handle_facts(now, &facts));
            }
        }
    }

    fn progress(&mut self) -> Progress {
        let saved = self.operator.operations.iter().filter(|it| matches!(it.answer, Answer::Saved(_))).count();
        let zero = Some(self.record.run.zero).filter(|&zero| zero > Time(0));
        let mut all = Progress { now: self.world.now(), zero, saved, ..Progress::default() };
        for part in self.world.plants().map(|plant| plant.progress()) {
            all.driven += part.driven;
            all.controlled += part.controlled;
            all.failsafe_inverters += part.failsafe_inverters;
        }
        all
    }

    fn members(&self, group: Group) -> Vec<usize> {
        let keepers = self.operator.keepers().iter().copied();
        match group {
            Group::Keepers => keepers.collect(),
            Group::Leader => keepers.filter(|&row| self.world.board(row).is_leader()).take(1).collect(),
        }
    }

    fn carry_out(&mut self, action: Action) {
        let now = self.world.now();
        if let Some(outage) = Outage::of(&action) {
            self.world.for_each_plant(|plant| plant.handle_outage(now, outage));
        }
        match (&action, action.controller()) {
            (Action::Network(change), _) => {
                self.world.regions.iter_mut().for_each(|region| region.around.transport.network.change(change));
                self.world.for_each_plant(|plant| plant.handle_network(now, change));
            }
            (Action::Operator(request), _) => self.operator.send(now, request.clone(), PATIENCE),
            (_, Some(row)) => self.befall(row, &action),
            (_, None) => {}
        }
        self.record.note(now, &action, &self.world.regions[0].around.transport.network);
    }

    fn befall(&mut self, row: usize, action: &Action) {
        if self.scenario.new_addresses && matches!(action, Action::Restart(..)) {
            self.world.give_new_address(row);
        }
        let (board, around) = self.world.seat(row);
        match *action {
            Action::Kill(_) => board.kill(around),
            Action::Restart(_, fate) => {
                board.disk.suffer(fate, &mut around.random);
                board.start(around);
            }
            Action::Pause(_) => board.pause(around),
            Action::Resume(_) => board.resume(around),
            Action::DiskFull(_, is_full) => board.disk.is_full = is_full,
            Action::StepClock { offset_s, .. } => board.clock.step_wall(offset_s),
            Action::CutOff(..) | Action::DevicesCut(..) | Action::Network(_) | Action::Operator(_) => {}
        }
    }

    fn usage(&mut self) -> Vec<Usage> {
        let usage = |(board, around): (&mut Board, &mut Surroundings)| board.usage(around);
        self.world.rows().map(|row| usage(self.world.seat(row))).collect()
    }

    fn end(&mut self, before: Vec<Usage>) {
        let since = |(now, before): (Usage, Usage)| Usage {
            traffic: now.traffic - before.traffic,
            packets_by_second: now.packets_by_second,
            frames_in: now.frames_in - before.frames_in,
            late_answers: now.late_answers - before.late_answers,
            cpu_s: now.cpu_s.zip(before.cpu_s).map(|(now, before)| now - before),
            resident: Vec::new(),
        };
        let usage = self.usage().into_iter().zip(before).map(since);
        self.record.run.usage = self.record.run.roster.0.iter().map(|member| member.name.clone()).zip(usage).collect();
        let bursts = self.world.regions.iter().flat_map(|region| region.around.transport.network.bursts());
        self.record.run.bursts = bursts.collect();
        self.record.run.packets_digest = self.world.regions.iter().fold(0, |all, it| all ^ it.around.packets.finish());
        let plants = self.world.regions.par_iter_mut().filter_map(|region| region.around.plant.take());
        let records: Vec<_> = plants.map(|plant| plant.finish(self.record.run.end)).collect();
        records.into_iter().for_each(|record| self.record.plant.merge(record));
        self.record.traces =
            self.world.rows().flat_map(|row| std::mem::take(&mut self.world.seat(row).0.traces)).collect();
        self.operator.hang_up(self.record.run.end);
    }

    /// With every fault lifted from the keepers, and the other boards switched off, which have nothing more to show.
    fn hear_history(&mut self) {
        for Region { around, .. } in &mut self.world.regions {
            around.transport.network = Network::new(&self.record.run.roster, Default::default(), around.random.u64(..));
        }
        for row in self.world.rows() {
            let (board, around) = self.world.seat(row);
            board.disk.is_full = false;
            match (self.operator.keepers().contains(&row), board.is_up()) {
                (true, true) => board.resume(around),
                (true, false) => board.start(around),
                (false, _) => board.kill(around),
            }
        }
        self.operator.ask_for_history(self.world.now());
        self.wait_for_answers();
        self.record.run.history = self.operator.history.take();
        self.record.operator = std::mem::take(&mut self.operator.operations);
        self.record.replay(&self.operator.requests, &self.operator.halts);
    }
}
