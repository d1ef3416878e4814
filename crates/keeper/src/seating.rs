//! How a new incarnation gets its keeper's seat from a live leader.
//!
//! To Raft this is an ordinary change of members. So the leader remembers no progress for the newcomer, and the votes
//! and acknowledgements of the incarnation before it are simply those of a member that has died.

use std::collections::BTreeSet;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Contact, ControllerId};

use crate::founding::PATIENCE;
use crate::ledger::{Incarnation, Ledger, Seat, Step};
use crate::log::Log;
use crate::wire::{Application, Body, Question, Report, Standing};
use crate::{Keeper, consensus};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Longer than elections take, even on mesh radio.
const STUCK_AFTER: Duration = Duration::from_secs(20);
/// A keeper that has not been heard for this long is taken to be away.
pub const SILENCE: Duration = Duration::from_secs(2);

/// An incarnation that is not a member yet.
pub struct Outside {
    /// What its disk holds.
    pub remnant: Ledger,
    /// The founder of the one Raft group that it has offered itself to.
    pub offered_to: Option<Incarnation>,
    /// If that offer is a pledge, when the founder last asked for it.
    pub pledged_at: Option<Instant>,
    /// Whether it is to have a seat, by the last leader heard. That overrides the remnant.
    wanted: Option<bool>,
    /// When a keeper with no leader last counted on it.
    needed_at: Option<Instant>,
}

impl Outside {
    pub fn new(remnant: Ledger) -> Outside {
        Outside { remnant, offered_to: None, pledged_at: None, wanted: None, needed_at: None }
    }
}

impl Keeper {
    /// Whether this controller is no keeper, and only answers those who call it.
    pub fn is_dormant(&self) -> bool {
        self.outside.as_ref().is_some_and(|outside| {
            let is_named = || self.circle().contains(&self.me);
            let is_needed = outside.pledged_at.is_some() || self.is_within(outside.needed_at, PATIENCE);
            !is_needed && !outside.wanted.unwrap_or_else(is_named)
        })
    }

    /// All who may be keepers, for all that this one knows.
    fn circle(&self) -> BTreeSet<ControllerId> {
        self.ledger().everyone().map(Contact::id).chain(self.rumoured.iter().copied()).collect()
    }

    pub(crate) fn has_leader(&self) -> bool {
        self.is_leader() || self.is_within(self.led_at, SILENCE)
    }

    /// Ends this incarnation as a crash would, and begins another. It is always safe.
    pub(crate) fn step_out(&mut self) {
        let mut ended = consensus::member(Incarnation::draw(&mut self.random), Log::default());
        std::mem::swap(&mut ended, &mut self.raft);
        let remnant = match self.outside.take() {
            Some(outside) => outside.remnant,
            None => std::mem::take(ended.mut_store()).into_remnant(self.me),
        };
        self.outside = Some(Outside::new(remnant));
        (self.founding, self.led_at, self.next_ask) = (None, None, self.now);
        self.notice_leadership();
    }

    /// This incarnation is about to be a member, with this ledger.
    pub(crate) fn come_in(&mut self, ledger: &Ledger) {
        self.promised = self.promised.max(ledger.tip.era);
        let Some(Outside { remnant, .. }) = self.outside.take() else { return };
        self.desk.forget_plan();
        // An era that was founded with this log in view has a higher number.
        if remnant.tip.era >= ledger.tip.era && remnant.founder != ledger.founder {
            let (had, has) = (remnant.revision, ledger.revision);
            self.alarm(format!("the others began again without its log (at revision {had}) from theirs (at {has})"));
        }
    }

    pub(crate) fn standing(&self, towards: ControllerId) -> Standing {
        let ledger = self.ledger();
        match &self.outside {
            _ if self.disk.failure.is_some() => Standing::DiskFailed,
            _ if self.is_leader() => Standing::Leading {
                founder: ledger.founder,
                wanted: ledger.everyone().any(|keeper| keeper.id() == towards),
                holder: ledger.seats.holder_of(towards),
            },
            _ if self.has_leader() => Standing::Following,
            None => Standing::Electing { stuck: self.now - self.content_at >= STUCK_AFTER || !self.could_be_elected() },
            Some(Outside { offered_to: Some(founder), pledged_at: Some(_), .. }) => {
                Standing::Pledged { founder: *founder }
            }
            Some(_) => Standing::Outside,
        }
    }

    /// By its own seats. Those of a keeper with a longer log may be newer, and promise an election that cannot happen.
    fn could_be_elected(&self) -> bool {
        self.ledger().seats.can_elect(|seat| !self.is_vacant(seat))
    }

    /// Whether the seat's keeper has been heard as another incarnation.
    pub(crate) fn is_vacant(&self, seat: &Seat) -> bool {
        self.reports().any(|(keeper, report)| keeper == seat.keeper.id() && report.incarnation != seat.holder)
    }

    pub(crate) fn report(&self, towards: ControllerId) -> Report {
        Report {
            incarnation: self.incarnation(),
            standing: self.standing(towards),
            tip: self.outside.as_ref().map_or(self.raft.store().tip(), |outside| outside.remnant.tip),
            promised: self.promised,
            clock: (self.clock.source, self.clock.time),
            models: self.outside.as_ref().map(|outside| outside.remnant.content.model_hashes()).unwrap_or_default(),
        }
    }

    pub(crate) fn report_to(&mut self, to: ControllerId, question: Option<Question>) {
        self.send(to, Body::Report { question, report: self.report(to) });
    }

    /// The reports that are recent enough to act on.
    pub(crate) fn reports(&self) -> impl Iterator<Item = (ControllerId, &Report)> {
        let recent = self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.report.as_ref()?)));
        recent.filter(|(_, (at, _))| self.now - *at < SILENCE).map(|(id, (_, report))| (id, report))
    }

    pub(crate) fn knows_of_a_leader(&self) -> bool {
        let is_led = |report: &Report| matches!(report.standing, Standing::Leading { .. } | Standing::Following);
        self.has_leader() || self.reports().any(|(_, report)| is_led(report))
    }

    pub(crate) fn tick_seating(&mut self) {
        if self.has_leader() || self.is_dormant() {
            self.content_at = self.now;
        }
        if self.now < self.next_ask {
            return;
        }
        if self.is_leader() {
            self.next_ask = self.now + 2 * ASK_EVERY;
            self.call_the_silent();
        } else if !self.has_leader() && !self.is_dormant() {
            self.ask_around();
        }
    }

    pub(crate) fn ask_around(&mut self) {
        self.next_ask = self.now + ASK_EVERY;
        let round = self.founding.as_ref().map_or(0, |founding| founding.round);
        let me = self.me;
        for to in self.circle().into_iter().filter(|&keeper| keeper != me) {
            self.send(to, Body::Ask { question: Question { round, asked_at: self.now.0 }, report: self.report(to) });
        }
    }

    /// A controller that has just been made a keeper, or has lost its disk since, does not know to ask.
    fn call_the_silent(&mut self) {
        for keeper in self.ledger().content.keepers.iter().map(Contact::id).collect::<Vec<_>>() {
            if keeper != self.me && !self.is_active(keeper) {
                self.report_to(keeper, None);
            }
        }
    }

    pub(crate) fn is_active(&self, keeper: ControllerId) -> bool {
        let holder = self.ledger().seats.holder_of(keeper);
        self.peers.get(&keeper).is_some_and(|peer| peer.speaks_as == holder && self.is_within(peer.active_at, SILENCE))
    }

    pub(crate) fn receive_ask(&mut self, from: ControllerId, question: Question, report: Report) {
        let calls_for_pledge = report.standing == Standing::Pledged { founder: report.incarnation };
        let (founder, era) = (report.incarnation, report.promised);
        self.peers.entry(from).or_default().report = Some((self.now, report));
        if calls_for_pledge && self.consider_pledge(from, question, founder, era) {
            return;
        }
        let is_needed = !self.knows_of_a_leader();
        if let Some(outside) = self.outside.as_mut().filter(|_| is_needed) {
            outside.needed_at = Some(self.now);
        }
        self.report_to(from, Some(question));
    }

    pub(crate) fn receive_report(&mut self, from: ControllerId, question: Option<Question>, report: Report) {
        if let Standing::Leading { founder, wanted, holder } = report.standing {
            self.apply_for_seat(from, founder, wanted, holder);
        }
        if let Some(Question { round, asked_at }) = question {
            self.pace.note(self.now - Instant(asked_at));
            self.count_pledge(from, round, &report);
        }
        self.peers.entry(from).or_default().report = Some((self.now, report));
    }

    fn apply_for_seat(
        &mut self,
        leader: ControllerId,
        founder: Incarnation,
        wanted: bool,
        holder: Option<Incarnation>,
    ) {
        let is_pledged = self.outside.as_ref().is_some_and(|outside| outside.pledged_at.is_some());
        if self.has_leader() || is_pledged || holder == Some(self.incarnation()) {
            return;
        }
        if self.outside.as_ref().is_none_or(|outside| outside.offered_to.is_some_and(|other| other != founder)) {
            self.step_out();
        }
        let Some(outside) = &mut self.outside else { return };
        (outside.wanted, outside.needed_at) = (Some(wanted), None);
        if wanted && self.disk.failure.is_none() {
            outside.offered_to = Some(founder);
            self.send(leader, Body::Apply(Application { founder, applicant: self.incarnation(), holder }));
        }
    }

    pub(crate) fn receive_application(&mut self, from: ControllerId, application: Application) {
        let Ledger { founder, seats, .. } = self.ledger();
        let is_new = application.applicant.0 != 0 && seats.keeper_of(application.applicant).is_none();
        if self.is_leader() && is_new && (application.founder, application.holder) == (*founder, seats.holder_of(from))
        {
            self.peers.entry(from).or_default().applicant = Some(application);
        }
    }

    /// Takes the seats one step towards the keepers that operators have named, and the incarnations that have applied.
    pub(crate) fn reseat(&mut self) -> bool {
        if !self.is_in_office() || self.raft.raft.has_pending_conf() {
            return false;
        }
        let Ledger { seats, content, .. } = self.ledger();
        let seat = |keeper: &Contact| {
            let holder = seats.holder_of(keeper.id());
            let application = self.peers.get(&keeper.id()).and_then(|peer| peer.applicant.as_ref());
            let applicant = application.filter(|it| it.holder == holder).map(|it| it.applicant);
            Some(Seat { keeper: keeper.clone(), holder: applicant.or(holder)? })
        };
        // A keeper that is to be replaced keeps its seat until its successor has answered.
        let named: Option<Vec<Seat>> = content.keepers.iter().map(seat).collect();
        let voters = named.unwrap_or_else(|| seats.voters.iter().filter_map(|old| seat(&old.keeper)).collect());
        let step = if !seats.outgoing.is_empty() {
            Step::Unseat
        } else if voters.iter().any(|seat| seats.keeper_of(seat.holder).is_none()) {
            self.peers.values_mut().for_each(|peer| peer.applicant = None);
            Step::Seat(voters)
        } else {
            return false;
        };
        self.propose(&step).is_some()
    }
}
