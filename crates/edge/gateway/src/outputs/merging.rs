//! Writes what the claims of an output's programs come to. It is done once for each turn of the gateway, when all have had their answers.

use std::time::Duration;

use poletop_number::Number;
use poletop_plan::{Command, ProgramName, Revision, Take};
use poletop_protocol::report::Obeyed;
use poletop_protocol::{Trace, TracedClaim};
use smallvec::SmallVec;

use super::claim::{self, Change, Claim, Setting};
use super::claimants::{Claimant, Membership};
use super::{Outputs, Port, Right};
use crate::outside::Outside;
use crate::saves::Saves;
use crate::{Instant, Source, Write};

/// A write expires with the earliest of its claims. If the others then give a value, that is written this long before, so that the
/// equipment does not revert meanwhile.
const LEAD: Duration = Duration::from_millis(50);

/// Each with the place of its claimant. Those that are computed come first, since the first of equals wins.
type Claims = (SmallVec<[Claim; 3]>, SmallVec<[usize; 3]>);

impl Outputs {
    pub fn merge_claims(&mut self, out: &mut Outside) {
        for port in self.ports.iter_mut().filter(|port| !port.claimants.is_empty()) {
            port.dismiss_those_leaving(&self.saves, out.now);
            port.claimants.iter_mut().for_each(|claimant| claimant.hand_in(out));
            if port.is_merging() {
                port.follow_failsafes();
                port.follow_schedules(out);
                port.keep_a_tighter_failsafe(&self.saves);
                port.writer.lapse_if_due(out);
                port.write_the_merge(out);
                port.advance(&self.saves, out);
            }
        }
    }
}

impl Claimant {
    /// Traces what it has written or renewed since the last merge.
    pub fn hand_in(&mut self, out: &mut Outside) {
        let Claimant { program, port, standing, traced_until, .. } = self;
        if *standing == Membership::Joining && port.last().is_some() {
            *standing = Membership::Member;
        }
        let (at, until) = (out.now, port.last().and_then(Write::expires).unwrap_or(Instant::NEVER));
        let until = Some(until).filter(|_| *standing != Membership::Gone);
        let mut writes = port.writer.unmerged.replace(Vec::new()).unwrap_or_default();
        let has_moved = std::mem::replace(traced_until, until) != until;
        let abstains = port.abstains();
        let mut trace = |claim: Option<&Write>| {
            let traced = |&Write { value, source, revision, version, ref host, lease, .. }: &Write| {
                let (failsafe, expires) = lease.map(|lease| (lease.failsafe, lease.expires))?;
                let (host, abstains) = (poletop_plan::NodeId::of(host), abstains && source == Source::Rule);
                Some(TracedClaim { value, source, abstains, failsafe, revision, version, host, expires })
            };
            out.trace(|| {
                let (program, device, output) = (program.clone(), port.device.id.clone(), port.name.clone());
                Trace::Claimed { at, program, device, output, claim: claim.and_then(traced) }
            });
        };
        let has_written = writes.pop().is_some();
        writes.iter().for_each(|write| trace(Some(write)));
        if has_written || has_moved {
            trace(port.last().filter(|_| until.is_some()));
        }
    }

    /// `None` while it does not count.
    fn claim(&self, own_name: &std::sync::Arc<str>, now: Instant) -> Option<Claim> {
        let port = &self.port;
        match (self.standing, port.last()) {
            (Membership::Gone, _) => None,
            (_, None) => {
                let (revision, failsafe) = self.unspoken_failsafe()?;
                Some(Claim { value: None, failsafe, expires: now, revision, host: own_name.clone() })
            }
            (_, Some(&Write { value, source, revision, ref host, lease, .. })) => {
                let value = port.take_of_its_claim().filter(|_| port.abstains()).map_or(value, Take::abstention);
                let (failsafe, expires) = (lease?.failsafe, if source == Source::Lapse { now } else { lease?.expires });
                Some(Claim {
                    value: (source == Source::Rule).then_some(value),
                    failsafe,
                    expires,
                    revision,
                    host: host.clone(),
                })
            }
        }
    }
}

impl Port {
    /// An override may have bounded what it has written.
    pub(super) fn abstains(&self) -> bool {
        self.take_of_its_claim().is_some()
    }

    /// If its claim is an abstention: under which `take`. The other's is the tightest of all values, and rules may give that.
    fn take_of_its_claim(&self) -> Option<Take> {
        let value = self.claim.as_ref()?.value?;
        [Take::Min, Take::Max]
            .into_iter()
            .find(|&take| take.abstention() == value && self.take().is_none_or(|own| own == take))
    }

    /// To lose a claim is to be loosened, so that waits as any other loosening does.
    fn dismiss_those_leaving(&mut self, saves: &Saves, now: Instant) {
        for place in 0..self.claimants.len() {
            if let Membership::Leaving(revision, _) = self.claimants[place].standing
                && !saves.is_early(revision)
                && !self.claimants.iter().any(|other| other.is_behind(revision, now))
            {
                self.claimants[place].go(now);
            }
        }
    }

    /// Its own fail-safe is for when it can number no write.
    fn follow_failsafes(&mut self) {
        let ports = || self.claimants.iter().map(|claimant| &claimant.port);
        let failsafe = self.tightest(ports().filter_map(|port| Some(port.assigned_failsafe()?.1)));
        let awaited_until = ports().filter_map(|port| port.scheduled.awaited_until).max();
        self.scheduled.merge(failsafe.map(|failsafe| (self.floor, failsafe)), awaited_until);
    }

    fn tightest(&self, values: impl Iterator<Item = Number>) -> Option<Number> {
        values
            .reduce(|best, value| if self.take().is_some_and(|take| take.prefers(value, best)) { value } else { best })
    }

    /// As they are at this time. If all abstain, each counts as its fail-safe.
    fn claims_at(&self, time: Instant, out: &Outside) -> Claims {
        let claim = |(place, claimant): (usize, &Claimant)| Some((claimant.claim(&out.name, out.now)?, place));
        let mut claims = SmallVec::<[_; 3]>::from_iter(self.claimants.iter().enumerate().filter_map(claim));
        let abstention = self.take().map(Take::abstention);
        if claims.iter().all(|(claim, _)| abstention.is_some() && claim.computed(time) == abstention) {
            claims.iter_mut().for_each(|(claim, _)| claim.value = None);
        }
        claims.sort_by_key(|(claim, _)| claim.computed(time).is_none());
        claims.into_iter().unzip()
    }

    fn write_the_merge(&mut self, out: &mut Outside) {
        // Only the disk knows what its programs claimed before their plans came early.
        if self.kept_failsafe.is_some() && self.last().is_none_or(Write::is_unnumbered) {
            return;
        }
        let (terms, soon) = ((self.take(), self.bounding.allowed), out.now + LEAD);
        let (mut time, (mut claims, mut places)) = (out.now, self.claims_at(out.now, out));
        let live = || claims.iter().map(|claim| claim.expires).filter(|&end| time < end);
        if live().min().filter(|&end| live().any(|other| end < other)).is_some_and(|end| out.has_come(end - LEAD)) {
            let later = self.claims_at(soon, out);
            if claim::setting(&later.0, terms, soon).is_some_and(|it| it.source == Source::Rule) {
                (time, (claims, places)) = (soon, later);
            }
        }
        let Some(won) = claim::winner(&claims, terms.0, time) else { return };
        self.follow_the_winner(places[won], &claims[won]);
        let last = self.last().filter(|last| !last.is_unnumbered() && !self.writer.is_left_alone);
        let counts = |it: &&Claimant| matches!(it.standing, Membership::Member | Membership::Leaving(_, Some(_)));
        let mut unheard = self.claimants.iter().filter(counts).filter(|it| !it.has_claimed());
        // A first write does not fail safe for a program that is about to speak. Nor may it pass a fail-safe that rows are yet to bound.
        let is_premature = last.is_none() && claims[won].computed(time).is_none();
        let must_wait = unheard.any(|it| is_premature || it.port.last().is_none() && it.port.awaits_its_rows(out));
        let must_wait = must_wait || is_premature && self.may_lack_a_bound(claims[won].failsafe);
        if self.right != Right::Write || must_wait || !self.claimants.iter().any(Claimant::has_claimed) {
            return;
        }
        let Some(setting) = claim::setting(&claims, terms, time) else { return };
        let is_in_force = |last: &Write| {
            let has_the_values = (last.value, last.failsafe()) == (setting.value, Some(setting.lease.failsafe));
            has_the_values && (last.source == Source::Rule) == (setting.source == Source::Rule)
        };
        let change = match last.filter(|last| is_in_force(last)) {
            None => Change::Write(Setting { revision: self.floor, ..setting }),
            Some(last) if last.source == Source::Lapse || claims.iter().all(|it| it.expires <= time) => Change::None,
            // A program with a shorter lease has begun to claim it.
            Some(last) if last.expires() > Some(setting.lease.expires) => {
                return self.writer.move_the_end(setting.lease.expires, out);
            }
            Some(_) => Change::Renew(setting.lease.expires),
        };
        self.change(change, out);
    }

    /// Notes what operators are told of it, and what it goes by if every program leaves it.
    fn follow_the_winner(&mut self, place: usize, won: &Claim) {
        let ports = || self.claimants.iter().filter(|it| it.standing != Membership::Gone).map(|it| &it.port);
        let declared = self.tightest(ports().filter_map(|port| Some(port.claim.as_ref()?.failsafe)));
        let winner = &self.claimants[place].port;
        let (revision, command) =
            (self.revision_of_plans(|port| port.basis.revision), won.value.map_or(Command::Failsafe, Command::Set));
        self.obeyed = winner.obeyed.as_ref().map(|it| Obeyed { command, revision, answer: it.answer });
        self.has_had_an_answer = ports().any(|port| port.has_had_an_answer);
        (self.basis, self.held_back) = (winner.basis.of_the_winner(), winner.held_back.clone());
        self.claim = Some(Claim { failsafe: declared.unwrap_or(won.failsafe), revision: self.floor, ..won.clone() });
        self.winner = place;
    }

    /// The latest of its programs' plans, once each is `on` its newest. Until then, the earliest that is behind.
    fn revision_of_plans(&self, on: impl Fn(&Port) -> Revision) -> Revision {
        let ports = || self.claimants.iter().filter(|it| it.standing != Membership::Gone).map(|it| &it.port);
        let behind = ports().filter(|port| port.newest_plan() != Some(on(port)));
        behind.map(&on).min().or(ports().filter_map(Port::newest_plan).max()).unwrap_or_default()
    }

    /// Where the value of its last write now comes from. A merged write stands through any change of plan or winner that leaves it
    /// equal, and one program's fail-safe has a lease like a value's if another's is tighter.
    pub fn origin_of(&self, last: &Write) -> (Source, Revision) {
        let Some(winner) = self.winner().filter(|_| !last.is_unnumbered()) else { return (last.source, last.revision) };
        let claimed = winner.port.last().map_or(Source::Failsafe, |claim| claim.source);
        let source = if last.source == Source::Rule { claimed } else { last.source };
        (source, self.revision_of_plans(|port| port.last().map(|claim| claim.revision).unwrap_or_default()))
    }

    /// What the programs' claims come to, if an override has moved that. Each claimant has written its own within the bounds.
    pub fn overruled_claim(&self, now: Instant) -> Option<Number> {
        let claims = self.claimants.iter().filter(|it| it.standing != Membership::Gone && !it.port.abstains());
        let values = claims.filter_map(|it| it.port.claim.as_ref()).map(|it| it.computed(now).unwrap_or(it.failsafe));
        self.tightest(values).filter(|&value| self.is_merging() && !self.bounding.allowed.includes(value))
    }

    /// The program whose claim is in force, unless it has only ever had `main`.
    pub(super) fn winner(&self) -> Option<&Claimant> {
        self.claimants.get(self.winner).filter(|_| self.is_merging())
    }

    pub fn winning_program(&self) -> ProgramName {
        self.winner().map(|it| it.program.clone()).unwrap_or_default()
    }

    /// Itself, and the port of each program that claims it.
    pub fn with_claimants(&self) -> impl Iterator<Item = &Port> {
        self.claimants.iter().filter(|it| it.standing != Membership::Gone).map(|it| &it.port).chain([self])
    }

    /// Whether a program that may have come by this revision has yet to claim it.
    pub(super) fn awaits_a_program(&self, revision: Revision) -> bool {
        self.claimants.iter().any(|it| it.is_joining() && it.may_have_changed_by(revision))
    }
}
