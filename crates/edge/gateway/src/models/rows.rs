//! One `kept` row of one device: on two gateways' disks, at their hosts, with the keepers and in a backup.
//!
//! The row's value is the number of the jump that made it. Each step runs the real `Rows`, stamps and records. The few lines of
//! the keepers' `Custody` that call those are repeated here. A gateway's hosts are one, since a start reads them all.

use poletop_number::Number;
use poletop_plan::kept::{Declaration, Drops, SavedState, Series, Stamp, Writer};
use poletop_plan::{DeviceName, KeyGeneration, KeyId, NodeId, Revision, Revocations, Signatures, SignedRevocation};
use poletop_protocol::record::{Record, contents};
use stateright::{Model, Property};

use super::{assert_fails, assert_holds};
use crate::kept_rows::Rows;

const LATEST_WINS: &str =
    "a gateway that has caught up has the last jump, if any place that it has heard still has that";
const TWO_PLACES: &str = "one loss leaves the last jump somewhere";
const NO_GHOST: &str = "no gateway goes on from a thief's row, or from one that a deploy has dropped";
const FORGED: u8 = 99;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Jump(usize),
    /// The gateway hears the leader, and catches up.
    Permit(usize),
    Copy(usize),
    TakeAssignment(usize),
    Image(usize),
    Restart(usize),
    Move,
    Release,
    DropAndDeclareAgain,
    BackUp,
    Restore,
    Harm(Harm, usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Harm {
    EmptyDisk,
    OldDisk,
    HostsRestart,
    /// They go on with an empty log, under a stopgap.
    KeepersLost,
    /// A thief leaves a record with the gateway's hosts, and the key is then retired.
    Theft,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    ReportsBeforeAHostHasIt,
    OneSeriesForEver,
    ReleasesWithNoFence,
    IgnoresMoves,
    IgnoresDrops,
    BelievesARetiredKey,
}

#[derive(Clone, Copy)]
struct Story {
    harms: &'static [Harm],
    most_harms: u8,
    most_jumps: u8,
    most_permits: u8,
    most_starts: u32,
    most_moves: u8,
    may_drop: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    row: Option<SavedState>,
    assigned: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Board {
    disk: Disk,
    image: Option<Disk>,
    hosts: Record,
    start: u32,
    /// Of this start, if it has had one, and whether that named the device.
    permit: Option<(Series, u64, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    boards: [Board; 2],
    copy: Option<SavedState>,
    backup: Option<SavedState>,
    has_backed_up: bool,
    series: Series,
    number: u64,
    /// For each revision, whose the device is.
    owners: Vec<usize>,
    holder: Option<usize>,
    /// The revisions of the last move and of the last drop, and how many jumps came before that drop.
    moved: u64,
    dropped: Option<(u64, u8)>,
    has_retired_a_key: bool,
    /// The last jump that the device's rightful writer has reported.
    last: u8,
    jumps: u8,
    permits: u8,
    starts: u32,
    harms: u8,
    broken: Option<&'static str>,
}

/// A signature is its key's generation.
struct Keys;

impl Signatures for Keys {
    fn sealed_by(&self, _: &[u8], _: &[u8]) -> Option<NodeId> {
        None
    }

    fn gateways_key(&self, _: &[u8], signature: &[u8]) -> Option<KeyId> {
        Some(KeyId { holder: NodeId(0), generation: KeyGeneration((*signature.first()?).into()) })
    }

    fn is_an_administrators(&self, _: &str, _: &[u8]) -> bool {
        true
    }
}

fn device() -> DeviceName {
    DeviceName { table: "t".into(), id: "d".into() }
}

fn columns(jump: u8) -> crate::kept_rows::Columns {
    vec![("x".into(), Number::from_f64(jump.into()))]
}

fn jump_in(row: Option<&SavedState>) -> u8 {
    row.map_or(0, |row| row.columns[0].1.to_f64() as u8)
}

fn signed(rows: &[SavedState], generation: u8) -> Record {
    let mut record = contents::unsigned(&[], 0, rows);
    contents::sign(&mut record, &|_| vec![generation]);
    record
}

impl State {
    fn revision(&self) -> u64 {
        self.owners.len() as u64 - 1
    }

    fn owner(&self) -> usize {
        self.owners[self.owners.len() - 1]
    }

    fn writer(&self) -> usize {
        self.holder.unwrap_or(self.owner())
    }
}

impl Story {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn drops(&self, state: &State, revision: u64) -> Drops {
        let dropped = state.dropped.filter(|&(at, _)| at <= revision && !self.has(Flaw::IgnoresDrops));
        dropped.map(|(at, _)| (Declaration::of("t", "s", ["x"].into_iter()), Revision(at))).into_iter().collect()
    }

    fn at_the_hosts(&self, state: &State, at: usize) -> Option<SavedState> {
        let mut revocations = Revocations::default();
        if state.has_retired_a_key && !self.has(Flaw::BelievesARetiredKey) {
            let (name, request, signature) = Default::default();
            revocations.learn(&[SignedRevocation { name, request, signature, below: Some(KeyGeneration(2)) }], &Keys);
        }
        contents::open(&state.boards[at].hosts, &Keys).filter(|(_, key)| !revocations.bars(*key))?.0.rows.pop()
    }

    /// The gateway reads its hosts' record, does this to its rows, and gives them to its disk and its hosts.
    fn with_rows(&self, state: &mut State, at: usize, change: impl FnOnce(&mut Rows)) {
        let Board { disk, start, permit, .. } = &state.boards[at];
        let mut rows = Rows::new(disk.row.as_slice(), (*start).into());
        rows.writer.permit = permit.map(|(series, number, _)| (series, number));
        rows.follow(&self.drops(state, disk.assigned));
        self.at_the_hosts(state, at).inspect(|row| _ = rows.take(row, permit.map(|it| it.0)));
        change(&mut rows);
        state.boards[at].disk.row = rows.all().first().cloned();
        if !self.has(Flaw::ReportsBeforeAHostHasIt) {
            state.boards[at].hosts = signed(rows.all(), 1 + u8::from(state.has_retired_a_key));
        }
    }

    fn tell_the_keepers(&self, state: &mut State, row: Option<SavedState>) {
        let drops = self.drops(state, state.revision());
        state.copy.take_if(|copy| drops.voids(copy));
        if let Some(row) = row.filter(|row| !drops.voids(row)) {
            state.copy = Some(state.copy.as_ref().map_or(row.clone(), |copy| row.over(copy, state.series)));
        }
    }

    fn jump(&self, state: &mut State, at: usize) -> Option<()> {
        let Board { disk: ref disk @ Disk { assigned, .. }, permit, .. } = state.boards[at];
        let is_waited_for = state.holder.is_some_and(|holder| holder != at);
        (state.owners[assigned as usize] == at && permit.is_none_or(|it| it.2) && !is_waited_for).then_some(())?;
        let rows = disk.row.iter().cloned().chain(self.at_the_hosts(state, at));
        rows.map(|row| row.stamp.revision()).all(|it| it <= Revision(assigned)).then_some(())?;
        state.jumps += 1;
        let jump = state.jumps;
        self.with_rows(state, at, |rows| rows.set(&device(), &"s".into(), columns(jump), Revision(assigned)));
        let has_had_it_since =
            state.owners[assigned as usize..].split(|&it| it != at).filter(|it| !it.is_empty()).count() == 1;
        if state.writer() == at && has_had_it_since && state.dropped.is_none_or(|(since, _)| since <= assigned) {
            state.last = jump;
        }
        Some(())
    }

    fn permit(&self, state: &mut State, at: usize) {
        (state.permits, state.number) = (state.permits + 1, state.number + 1);
        let heard = [state.boards[at].disk.row.clone(), self.at_the_hosts(state, at), state.copy.clone()];
        let (series, copy, revision) = (state.series, state.copy.clone(), state.revision());
        state.boards[at].disk.assigned = revision;
        let is_named = state.holder.is_none() && state.owner() == at;
        state.boards[at].permit = Some((series, state.number, is_named));
        self.with_rows(state, at, |rows| {
            copy.inspect(|copy| _ = rows.take(copy, Some(series)));
            rows.confirm(|_| is_named);
            if is_named && rows.all().is_empty() {
                rows.begin(&device(), &"s".into(), columns(0), Revision(revision));
            }
        });
        let row = state.boards[at].disk.row.clone();
        if state.writer() == at {
            let jump = jump_in(row.as_ref());
            if state.last > 0 && jump != state.last && heard.iter().any(|it| jump_in(it.as_ref()) == state.last) {
                state.broken = Some(LATEST_WINS);
            }
            if jump == FORGED || state.dropped.is_some_and(|(_, jumps)| (1..=jumps).contains(&jump)) {
                state.broken = Some(NO_GHOST);
            }
        }
        if state.holder.take_if(|holder| *holder == at).is_some() {
            self.tell_the_keepers(state, row);
            self.note_move(state);
        }
        if !is_named {
            self.with_rows(state, at, |rows| rows.retain(|_| false));
        }
    }

    fn note_move(&self, state: &mut State) {
        if let Some(copy) = state.copy.as_mut().filter(|_| !self.has(Flaw::IgnoresMoves)) {
            copy.stamp.note_move(Revision(state.moved));
        }
    }

    fn restart(&self, state: &mut State, at: usize, disk: Disk) {
        state.starts += 1;
        let board = &mut state.boards[at];
        (board.disk, board.start, board.permit) = (disk, state.starts, None);
    }

    fn harm(&self, state: &mut State, harm: Harm, at: usize) -> Option<()> {
        state.harms += 1;
        let Board { disk, image, hosts, .. } = state.boards[at].clone();
        match harm {
            Harm::EmptyDisk => self.restart(state, at, Disk { row: None, assigned: state.revision() }),
            Harm::OldDisk => self.restart(state, at, image.filter(|it| *it != disk)?),
            Harm::HostsRestart => state.boards[at].hosts = (hosts != Record::default()).then(Record::default)?,
            Harm::KeepersLost => {
                (state.copy, state.number) = (None, 0);
                state.series.0 += u32::from(!self.has(Flaw::OneSeriesForEver));
            }
            Harm::Theft => {
                let mut stamp = Stamp::default();
                stamp.advance(Writer { start: 0, permit: Some((state.series, u64::MAX)) }, Revision(u64::MAX));
                let forged = SavedState { device: device(), name: "s".into(), columns: columns(FORGED), stamp };
                (state.boards[at].hosts, state.has_retired_a_key) = (signed(&[forged], 1), true);
                self.restart(state, at, disk);
            }
        }
        Some(())
    }

    /// `None` if the step cannot be taken.
    fn act(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Jump(at) => self.jump(state, at)?,
            Step::Permit(at) => self.permit(state, at),
            Step::Copy(at) => {
                let is_named = state.boards[at].permit.is_some_and(|it| it.2) && state.holder.is_none();
                (is_named && state.owner() == at).then_some(())?;
                self.tell_the_keepers(state, state.boards[at].disk.row.clone());
            }
            Step::TakeAssignment(at) => {
                let (revision, board) = (state.revision(), &mut state.boards[at]);
                // It doubts its permit if the device may have been away.
                board.permit.take_if(|it| it.2 && state.owners[board.disk.assigned as usize..].contains(&(1 - at)));
                board.disk.assigned = revision;
                self.with_rows(state, at, |_| {});
            }
            Step::Image(at) => state.boards[at].image = Some(state.boards[at].disk.clone()),
            Step::Restart(at) => self.restart(state, at, state.boards[at].disk.clone()),
            Step::Move => {
                state.holder.is_none().then_some(())?;
                state.holder = Some(state.owner());
                state.owners.push(1 - state.owner());
                state.moved = state.revision();
            }
            Step::Release => {
                state.holder.take()?;
                state.number += 1;
                self.tell_the_keepers(state, None);
                self.note_move(state);
                if let Some(copy) = state.copy.as_mut().filter(|_| !self.has(Flaw::ReleasesWithNoFence)) {
                    copy.stamp.fence(state.series, state.number);
                }
                // The administrator has given up whatever the keepers were not told.
                state.last = jump_in(state.copy.as_ref());
            }
            Step::DropAndDeclareAgain => {
                state.owners.push(state.owner());
                (state.dropped, state.last) = (Some((state.revision(), state.jumps)), 0);
            }
            Step::BackUp => (state.backup, state.has_backed_up) = (Some(state.copy.clone()?), true),
            Step::Restore => {
                let own = state.copy.replace(state.backup.take()?);
                self.tell_the_keepers(state, own);
                state.series.0 += u32::from(!self.has(Flaw::OneSeriesForEver));
                state.number += 10;
            }
            Step::Harm(harm, at) => self.harm(state, harm, at)?,
        }
        Some(())
    }
}

impl Model for Story {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let boards = [0, 100].map(|start| Board { start, ..Board::default() });
        vec![State { boards, owners: vec![0], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let moves = state.owners.windows(2).filter(|it| it[0] != it[1]).count() as u8;
        let may_harm = |harm| self.harms.contains(&harm) && state.harms < self.most_harms;
        for at in 0..1 + usize::from(moves > 0) {
            steps.extend((state.jumps < self.most_jumps).then_some(Step::Jump(at)));
            steps.extend((state.permits < self.most_permits).then_some(Step::Permit(at)));
            steps.extend((state.boards[at].disk.assigned < state.revision()).then_some(Step::TakeAssignment(at)));
            steps.extend(
                (may_harm(Harm::OldDisk) && state.boards.iter().all(|it| it.image.is_none()))
                    .then_some(Step::Image(at)),
            );
            steps.extend((state.starts < self.most_starts).then_some(Step::Restart(at)));
            steps.push(Step::Copy(at));
            let harms = self.harms.iter().filter(|&&harm| may_harm(harm) && (at == 0 || harm != Harm::KeepersLost));
            steps.extend(harms.map(|&harm| Step::Harm(harm, at)));
        }
        steps.extend([Step::Release, Step::Restore]);
        steps.extend((moves < self.most_moves).then_some(Step::Move));
        steps.extend((self.may_drop && state.dropped.is_none()).then_some(Step::DropAndDeclareAgain));
        steps.extend((may_harm(Harm::KeepersLost) && !state.has_backed_up).then_some(Step::BackUp));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        self.act(&mut state, step).map(|()| state)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.starts <= self.most_starts
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LATEST_WINS, |_, it| it.broken != Some(LATEST_WINS)),
            Property::<Self>::always(NO_GHOST, |_, it| it.broken != Some(NO_GHOST)),
            Property::<Self>::always(TWO_PLACES, |story, it| {
                let at = |at: usize| [it.boards[at].disk.row.clone(), story.at_the_hosts(it, at)];
                let mut places = (0..2).flat_map(at).chain([it.copy.clone()]);
                // Between two gateways, only the keepers have it.
                it.harms > 1 || it.last == 0 || places.any(|row| jump_in(row.as_ref()) == it.last)
            }),
            Property::<Self>::sometimes("a gateway catches up with the last jump", |story, it| {
                let board = &it.boards[it.owner()];
                it.last == story.most_jumps && board.permit.is_some() && jump_in(board.disk.row.as_ref()) == it.last
            }),
        ]
    }
}

use Harm::{EmptyDisk, HostsRestart, KeepersLost, OldDisk, Theft};

const DISKS: Story = Story {
    harms: &[EmptyDisk, OldDisk, HostsRestart],
    most_harms: 2,
    most_jumps: 3,
    most_permits: 3,
    most_starts: 3,
    most_moves: 0,
    may_drop: false,
    flaw: None,
};
const RESTORED: Story =
    Story { harms: &[EmptyDisk, HostsRestart, KeepersLost], most_harms: 3, most_starts: 1, most_jumps: 3, ..DISKS };
const MOVED: Story = Story { most_moves: 1, most_harms: 1, most_starts: 1, most_jumps: 2, most_permits: 2, ..DISKS };
const MOVED_BACK: Story = Story { most_moves: 2, most_harms: 0, most_starts: 0, most_permits: 3, ..MOVED };
const DROPPED: Story = Story { may_drop: true, most_starts: 2, most_jumps: 2, ..DISKS };
const STOLEN: Story = Story { harms: &[EmptyDisk, OldDisk, Theft], most_starts: 2, ..DISKS };

#[test]
fn the_last_jump_wins_through_any_two_faults_of_disks_and_hosts() {
    assert_holds(DISKS);
}

#[test]
fn so_it_does_through_any_three_losses_and_a_late_restore() {
    assert_holds(RESTORED);
}

#[test]
fn so_it_does_when_the_device_is_moved_or_released_and_comes_back() {
    assert_holds(MOVED);
    assert_holds(MOVED_BACK);
}

#[test]
fn no_row_comes_back_from_before_a_drop_or_from_a_retired_key() {
    assert_holds(DROPPED);
    assert_holds(STOLEN);
}

/// `journal/stamps.md` shows the two runs that a gateway cannot tell apart.
#[test]
fn a_disk_that_is_put_back_after_two_more_faults_can_win() {
    assert_fails(Story { most_harms: 3, ..DISKS }, LATEST_WINS);
}

#[test]
fn each_flaw_breaks_its_property() {
    let flaws = [
        (Flaw::ReportsBeforeAHostHasIt, DISKS, TWO_PLACES),
        (Flaw::OneSeriesForEver, RESTORED, LATEST_WINS),
        (Flaw::ReleasesWithNoFence, MOVED_BACK, LATEST_WINS),
        (Flaw::IgnoresMoves, MOVED_BACK, LATEST_WINS),
        (Flaw::IgnoresDrops, DROPPED, NO_GHOST),
        (Flaw::BelievesARetiredKey, STOLEN, NO_GHOST),
    ];
    for (flaw, story, property) in flaws {
        assert_fails(Story { flaw: Some(flaw), ..story }, property);
    }
}
