//! One device and two gateways, through deploys that move it and restarts with any disk.
//!
//! The keepers' log is taken to be right. Any host may offer any revision that was saved, and go on answering under it. A
//! message that is lost, or a gateway that is paused, is a step that is not taken. There is no clock, so no lease runs out.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::permit::{Holding, Permit, Terms, number_at};
use poletop_plan::{Assignment, Command, DeviceName, Duty, NodeId, Output, OutputKind, Revision};
use stateright::{Model, Property};

use super::{Printed, REVISIONS_NEVER_FALL, VERSIONS_RISE, assert_fails, assert_holds, offer, outside};
use crate::outputs::Outputs;
use crate::outside::{Disk, Outside};
use crate::permits::Permits;
use crate::{Action, Instant, Saved, Source, Write};

const ONE_WRITER: &str = "no gateway writes after the one that took its place";
const NOW: Instant = Instant(0);

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    TakesAPermitWithAnyNonce,
    ForgetsThePermitsRevision,
    FreesWithoutTheHoldersWord,
    DoesNotWaitForItsDriver,
    DoesNotWaitForItsDisk,
}

struct Story {
    /// For each revision, the gateway whose the device is. `None` if it is the first's, with the output dropped.
    revisions: &'static [Option<usize>],
    most_permits: u64,
    most_restarts: u64,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default)]
struct State {
    saved: usize,
    permits: u64,
    restarts: u64,
    /// The holder, and the number at the deploy that made it one.
    hold: Option<(usize, u64)>,
    gateways: Vec<Board>,
    /// Who last wrote to the device, with what version and under what revision.
    device: Option<(usize, u64, Revision)>,
    broken: Option<&'static str>,
}

/// A gateway, with its driver and its disk.
#[derive(Clone, Debug)]
struct Board {
    permits: Permits,
    outputs: Outputs,
    assigned: usize,
    disk: Disk,
    synced: Saved,
    /// The disk as it was when the gateway was first given the device.
    backup: Option<Saved>,
    has_had_an_old_disk: bool,
    /// The last permit that was sent to it, which may arrive at any time and more than once.
    coming: Option<Permit>,
    is_letting_go: bool,
    /// A last lapse that its driver has yet to deliver.
    with_driver: Option<Write>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Deploy,
    Ask(usize),
    TakePermit(usize),
    TakeAssignment(usize, usize),
    Answer(usize, usize),
    DriverLetsGo(usize),
    Sync(usize),
    Restart(usize, DiskFate),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskFate {
    Sound,
    Old,
    Empty,
}

fn output() -> Output {
    let device = DeviceName { table: "t".into(), id: "d".into() };
    Output { device, name: "o".into(), kind: OutputKind::leased(Number::ZERO), awaits_reports: false }
}

impl Board {
    /// Its silence is over, and it has no assignment: a host can give it the one that its disk would have had.
    fn start(boot: u64, synced: Saved) -> Board {
        let permits = Permits::new(NOW - Duration::from_secs(10), boot << 32, &crate::Saved::default());
        let mut outputs = Outputs::default();
        outputs.saves.whole_up_to = Revision(u64::MAX);
        let (assigned, backup, has_had_an_old_disk, coming, is_letting_go, with_driver) = Default::default();
        let disk = outside(NOW, synced.clone()).disk;
        Board {
            permits,
            outputs,
            assigned,
            disk,
            synced,
            backup,
            has_had_an_old_disk,
            coming,
            is_letting_go,
            with_driver,
        }
    }
}

impl Story {
    fn owner(&self, revision: usize) -> usize {
        self.revisions[revision - 1].unwrap_or(0)
    }

    fn assignment(&self, gateway: usize, revision: usize) -> Option<Assignment> {
        let outputs = Vec::from_iter((*self.revisions.get(revision.checked_sub(1)?)? == Some(gateway)).then(output));
        let revision = Revision(revision as u64);
        let duties = vec![Duty { revision, outputs: outputs.into(), ..Duty::default() }];
        Some(Assignment {
            merges_claims: false,
            dropped: Vec::new(),
            gateway: "".into(),
            site: NodeId(0).home_site(),
            revision,
            hosts: Vec::new(),
            duties,
            revocations: Default::default(),
            drops: Default::default(),
        })
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn deploy(&self, state: &mut State) {
        let old = self.owner(state.saved);
        state.saved += 1;
        if self.owner(state.saved) != old {
            state.hold.get_or_insert((old, number_at(state.permits)));
        }
    }

    /// The gateway is summoned, and its request reaches the leader.
    fn ask(&self, state: &mut State, at: usize, out: &Outside) -> Option<()> {
        let mut permits = state.gateways[at].permits.clone();
        permits.hear_summons(out);
        let request = permits.request(
            None,
            false,
            &crate::overrides::Overrides::new(NodeId(0), &Saved::default()),
            &|_| Vec::new(),
            out,
        )?;
        let has_let_go =
            |&(holder, since): &(usize, u64)| holder == at && request.let_go.is_some_and(|it| it.number > since);
        if state.hold.as_ref().is_some_and(has_let_go) || self.has(Flaw::FreesWithoutTheHoldersWord) {
            state.hold = None;
        }
        let terms = Terms {
            devices: Vec::from_iter((self.owner(state.saved) == at && state.hold.is_none()).then(|| output().device)),
            held: Vec::from_iter(state.hold.filter(|&(holder, _)| holder == at).map(|_| output().device)),
            holding: state
                .hold
                .filter(|&(holder, _)| holder == at)
                .map_or(Holding::Nothing, |it| Holding::Wanted(it.1)),
        };
        if request.terms != Some(terms.digest()) {
            state.permits += 1;
            let (gateway, nonce, number, hosts) = (NodeId(0), request.nonce, number_at(state.permits), Vec::new());
            let revision = Revision(if self.has(Flaw::ForgetsThePermitsRevision) { 0 } else { state.saved as u64 });
            state.gateways[at].coming = Some(Permit {
                is_first: false,
                gateway,
                nonce,
                number,
                series: Default::default(),
                revision,
                terms,
                standing: poletop_plan::permit::Standing::Assigned,
                hosts,
                states: Vec::new(),
                commands: Vec::new(),
            });
        }
        Some(())
    }

    /// `None` if the step cannot be taken.
    fn act(&self, state: &mut State, at: usize, step: Step, out: &mut Outside) -> Option<()> {
        let gateway = &mut state.gateways[at];
        match step {
            Step::Deploy => self.deploy(state),
            Step::Ask(_) => self.ask(state, at, out)?,
            Step::TakePermit(_) => {
                let is_taken = |it: &Permit| takes(&gateway.permits, it) || self.has(Flaw::TakesAPermitWithAnyNonce);
                let permit = gateway.coming.clone().filter(is_taken)?;
                gateway.permits.take(&permit, poletop_plan::KeyId::first_of(NodeId(0)), out);
                gateway.coming.take_if(|_| !self.has(Flaw::TakesAPermitWithAnyNonce));
            }
            Step::TakeAssignment(_, revision) => {
                let new = self.assignment(at, revision)?;
                gateway.outputs.follow(
                    new.duties[0].outputs.iter().map(|it| (new.revision, it)),
                    (new.revision, &[]),
                    NOW,
                );
                gateway.permits.note_assignment(None, &new, NOW);
                gateway.assigned = revision;
            }
            Step::Answer(_, revision) => {
                let (revision, Output { kind, .. }) = (Revision(revision as u64), output());
                gateway.outputs.ports().first()?;
                let command = (&kind, Command::Set(Number::ONE));
                offer(&mut gateway.outputs, Outputs::offer, command, (revision, NOW), out).then_some(())?;
            }
            Step::DriverLetsGo(_) => {
                let lapse = gateway.with_driver.take();
                gateway.is_letting_go = false;
                gateway.permits.letting_go.note_let_go(&output().device);
                lapse.into_iter().for_each(|lapse| state.actuate(at, &lapse));
            }
            Step::Sync(_) => {
                out.disk.note_synced(out.disk.needed());
                gateway.synced = out.disk.saved().clone();
                gateway.backup =
                    gateway.backup.take().or(Some(gateway.synced.clone()).filter(|it| !it.devices.is_empty()));
            }
            Step::Restart(_, fate) => {
                let disk = match fate {
                    DiskFate::Sound => gateway.synced.clone(),
                    DiskFate::Old => gateway.backup.clone().filter(|backup| *backup != gateway.synced)?,
                    DiskFate::Empty => Saved::default(),
                };
                state.restarts += 1;
                let Board { backup, coming, has_had_an_old_disk, .. } = gateway.clone();
                let has_had_an_old_disk = has_had_an_old_disk || fate == DiskFate::Old;
                *gateway = Board { backup, coming, has_had_an_old_disk, ..Board::start(state.restarts, disk) };
                out.disk = gateway.disk.clone();
            }
        }
        Some(())
    }

    /// What the gateway does by itself after any step.
    fn advance(&self, state: &mut State, at: usize, mut out: Outside) {
        let gateway = &mut state.gateways[at];
        if gateway.permits.review(self.assignment(at, gateway.assigned).as_ref(), &mut out) {
            gateway.permits.tell(&mut gateway.outputs, Revision(gateway.assigned as u64), &mut out);
        }
        gateway.outputs.advance(&mut out);
        if self.has(Flaw::DoesNotWaitForItsDriver) {
            gateway.permits.letting_go.note_let_go(&output().device);
        }
        if self.has(Flaw::DoesNotWaitForItsDisk) {
            out.disk.note_synced(out.disk.needed());
        }
        gateway.disk = out.disk;
        for action in out.actions {
            match action {
                Action::Write(write) if write.source == Source::Lapse && !write.is_unnumbered() => {
                    state.gateways[at].with_driver = Some(write);
                }
                // The device shows a running lease, so a driver withholds none of these.
                Action::Write(write) | Action::EndLease { write, .. } => state.actuate(at, &write),
                Action::LetGo(_) => state.gateways[at].is_letting_go = true,
                _ => {}
            }
        }
    }
}

impl State {
    fn actuate(&mut self, at: usize, write: &Write) {
        let (writer, version, revision) = self.device.unwrap_or((at, 0, Revision(0)));
        let is_overtaken = writer != at && write.revision < revision;
        if write.is_unnumbered() {
            // With an old disk it cannot know better, and the device must ignore it.
            let is_excused = self.gateways[at].has_had_an_old_disk || self.gateways[at].permits.revision() > revision;
            return self.broken = self.broken.or((is_overtaken && !is_excused).then_some(ONE_WRITER));
        }
        let broken = [
            (ONE_WRITER, is_overtaken),
            (REVISIONS_NEVER_FALL, write.revision < revision),
            (VERSIONS_RISE, write.version < version + u64::from(write.source != Source::Lapse)),
        ];
        self.broken = self.broken.or(broken.into_iter().find(|&(_, is_broken)| is_broken).map(|(name, _)| name));
        self.device = Some((at, write.version, write.revision));
    }
}

impl Model for Story {
    type State = Printed<State>;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        let count = 1 + usize::from(self.revisions.contains(&Some(1)));
        vec![Printed(State { saved: 1, gateways: vec![Board::start(0, Saved::default()); count], ..State::default() })]
    }

    fn actions(&self, Printed(state): &Self::State, steps: &mut Vec<Step>) {
        steps.extend((state.saved < self.revisions.len()).then_some(Step::Deploy));
        for (at, gateway) in state.gateways.iter().enumerate() {
            // A second permit for one request shows nothing that the loss of the first would not.
            let is_answered = gateway.coming.as_ref().is_some_and(|permit| takes(&gateway.permits, permit));
            steps.extend((!is_answered).then_some(Step::Ask(at)));
            steps.extend(gateway.coming.is_some().then_some(Step::TakePermit(at)));
            steps.extend(gateway.is_letting_go.then_some(Step::DriverLetsGo(at)));
            steps.extend((*gateway.disk.saved() != gateway.synced).then_some(Step::Sync(at)));
            steps.extend((gateway.assigned + 1..=state.saved).map(|revision| Step::TakeAssignment(at, revision)));
            let plans = (1..=gateway.assigned).filter(|revision| self.revisions[revision - 1] == Some(at));
            steps.extend(plans.map(|revision| Step::Answer(at, revision)));
            if state.restarts < self.most_restarts {
                steps.extend([DiskFate::Sound, DiskFate::Old, DiskFate::Empty].map(|fate| Step::Restart(at, fate)));
            }
        }
    }

    fn next_state(&self, Printed(state): &Self::State, step: Step) -> Option<Self::State> {
        let at = match step {
            Step::Deploy => 0,
            Step::Ask(at) | Step::TakePermit(at) | Step::DriverLetsGo(at) | Step::Sync(at) => at,
            Step::TakeAssignment(at, _) | Step::Answer(at, _) | Step::Restart(at, _) => at,
        };
        let (mut state, mut out) = (state.clone(), outside(NOW, Saved::default()));
        out.disk = state.gateways[at].disk.clone();
        self.act(&mut state, at, step, &mut out)?;
        self.advance(&mut state, at, out);
        Some(Printed(state))
    }

    fn within_boundary(&self, Printed(state): &Self::State) -> bool {
        state.permits <= self.most_permits
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_WRITER, |_, it| it.0.broken != Some(ONE_WRITER)),
            Property::<Self>::always(VERSIONS_RISE, |_, it| it.0.broken != Some(VERSIONS_RISE)),
            Property::<Self>::always(REVISIONS_NEVER_FALL, |_, it| it.0.broken != Some(REVISIONS_NEVER_FALL)),
            Property::<Self>::sometimes("the device is written under the last revision", |story, it| {
                it.0.device.is_some_and(|(.., revision)| revision.0 == story.revisions.len() as u64)
            }),
        ]
    }
}

const MOVED: Story = Story { revisions: &[Some(0), Some(1)], most_permits: 4, most_restarts: 1, flaw: None };
const RESTORED: Story = Story { revisions: &[Some(0), Some(0), None, Some(0)], most_permits: 2, ..MOVED };

fn takes(permits: &Permits, permit: &Permit) -> bool {
    permits.awaits(permit) && !permits.letting_go.must_finish_before(&permit.terms)
}

#[test]
fn a_device_that_moves_has_one_writer_and_rising_versions_whatever_disk_a_gateway_restarts_with() {
    assert_holds(MOVED);
}

#[test]
fn so_has_one_that_moves_there_and_back() {
    assert_holds(Story { revisions: &[Some(0), Some(1), Some(0)], most_restarts: 0, ..MOVED });
}

#[test]
fn an_output_that_is_dropped_and_restored_goes_back_to_no_old_revision() {
    assert_holds(RESTORED);
}

#[test]
fn each_flaw_breaks_its_property() {
    assert_fails(Story { flaw: Some(Flaw::TakesAPermitWithAnyNonce), ..RESTORED }, VERSIONS_RISE);
    assert_fails(Story { flaw: Some(Flaw::ForgetsThePermitsRevision), ..RESTORED }, REVISIONS_NEVER_FALL);
    for flaw in [Flaw::FreesWithoutTheHoldersWord, Flaw::DoesNotWaitForItsDriver, Flaw::DoesNotWaitForItsDisk] {
        assert_fails(Story { flaw: Some(flaw), ..MOVED }, ONE_WRITER);
    }
}
