//! How a new incarnation gets its keeper's seat from a live leader.
//!
//! To Raft this is an ordinary change of members. So the leader remembers no progress for the newcomer, and the votes
//! and acknowledgements of the incarnation before it are simply those of a member that has died.

use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::{Contact, NodeId};

use crate::founding::PATIENCE;
use crate::ledger::{Incarnation, Ledger, Seat, Step};
use crate::log::Log;
use crate::wire::{Application, Body, Standing};
use crate::{Keeper, consensus};

/// A successor that is up has applied by then, since it is called each second.
const SUCCESSOR_ANSWERS_WITHIN: Duration = Duration::from_secs(3);

/// An incarnation that is not a member yet.
pub struct Outside {
    /// What its disk holds.
    pub remnant: Ledger,
    /// The founder of the one Raft group that it has offered itself to.
    pub offered_to: Option<Incarnation>,
    /// If that offer is a pledge, when the founder last asked for it.
    pub pledged_at: Option<Instant>,
    /// The keeper of that founder.
    pub pledged_to: Option<NodeId>,
    /// Whether it is to have a seat, by the last leader heard. That overrides the remnant.
    wanted: Option<bool>,
    /// When a keeper with no leader last counted on it.
    pub needed_at: Option<Instant>,
}

impl Outside {
    pub fn new(remnant: Ledger) -> Outside {
        Outside { remnant, offered_to: None, pledged_at: None, pledged_to: None, wanted: None, needed_at: None }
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

    /// Whether operators may ask it anything. One that has been replaced does so only while a leader keeps it up to date.
    /// Having no leader, it may wake to help the others, but would not hear of a revocation.
    pub fn serves_operators(&self) -> bool {
        let is_named = self.ledger().content.keepers.iter().any(|keeper| keeper.id() == self.me);
        let is_wanted = self.outside.as_ref().and_then(|outside| outside.wanted);
        let is_named_by_slice =
            !self.lacks_what_was_seen() || self.rumoured.is_empty() || self.rumoured.contains(&self.me);
        self.has_leader() || is_wanted.unwrap_or(is_named && is_named_by_slice)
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

    /// Controllers serve only the keepers that the slices name. So one that has been replaced, and keeps its seat for a successor
    /// that does not answer, leaves the lead to the others.
    pub(crate) fn tick_leaving(&mut self) {
        let Ledger { content, seats, .. } = self.ledger();
        let is_named = |keeper: NodeId| content.keepers.iter().any(|it| it.id() == keeper);
        let can_lead = |seat: &Seat| is_named(seat.keeper.id()) && self.is_active(seat.keeper.id());
        let is_dispensable =
            self.is_in_office() && !is_named(self.me) && seats.outgoing.is_empty() && seats.can_elect(can_lead);
        self.dispensable_since = is_dispensable.then(|| self.dispensable_since.unwrap_or(self.now));
        if self.dispensable_since.is_some_and(|since| self.now - since >= SUCCESSOR_ANSWERS_WITHIN) {
            self.step_out();
        }
    }

    /// This incarnation is about to be a member, with this ledger.
    pub(crate) fn come_in(&mut self, ledger: &Ledger) {
        self.promised = self.promised.max(ledger.tip.era);
        let Some(Outside { remnant, .. }) = self.outside.take() else { return };
        self.desk.forget_plan();
        self.unlisted.add(ledger.lines_for_those_of(&remnant));
        // An era that was founded with this log in view has a higher number.
        if remnant.tip.era >= ledger.tip.era && remnant.founder != ledger.founder {
            let (had, has) = (remnant.revision, ledger.revision);
            self.alarm(format!("the others began again without its log (at revision {had}) from theirs (at {has})"));
        }
    }

    pub(crate) fn apply_for_seat(
        &mut self,
        leader: NodeId,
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
            let (applicant, last_saved) = (self.incarnation(), self.last_saved(leader));
            self.send(leader, Body::Apply(Application { founder, applicant, holder, last_saved }));
        }
    }

    pub(crate) fn receive_application(&mut self, from: NodeId, application: Application) {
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
        if self.leads_an_abandoned_log() {
            self.step_out();
            return true;
        }
        let seats = &self.ledger().seats;
        let newcomers = self.ledger().content.keepers.iter().map(Contact::id);
        let newcomers = newcomers.filter(|&it| seats.holder_of(it).is_none() && self.applicant_of(it).is_some());
        // One at a time, since each must be judged by those who stay.
        let (welcome, early): (Vec<_>, Vec<_>) =
            newcomers.partition(|&it| self.keeps_the_archive(&self.voters_with(Some(it))));
        let voters = self.voters_with(welcome.first().copied());
        let is_changing = voters.iter().any(|seat| seats.keeper_of(seat.holder).is_none());
        let step = if !seats.outgoing.is_empty() {
            Step::Unseat
        } else if is_changing {
            self.peers.values_mut().for_each(|peer| peer.applicant = None);
            Step::Seat(voters)
        } else {
            // They apply again each time that they are called, for as long as they live.
            early.into_iter().for_each(|keeper| self.peers.entry(keeper).or_default().applicant = None);
            return false;
        };
        self.propose(&step).is_some()
    }

    /// The incarnation that has applied for this keeper's seat, as it is held now.
    fn applicant_of(&self, keeper: NodeId) -> Option<Incarnation> {
        let application =
            self.peers.get(&keeper)?.applicant.as_ref().filter(|it| !self.is_disputed_by(it.last_saved))?;
        (application.holder == self.ledger().seats.holder_of(keeper)).then_some(application.applicant)
    }

    /// The seats with each keeper's applicant in them. Of the keepers who have no seat yet, only `newcomer` gets one.
    fn voters_with(&self, newcomer: Option<NodeId>) -> Vec<Seat> {
        let Ledger { seats, content, .. } = self.ledger();
        let seat = |keeper: &Contact| {
            let holder = seats.holder_of(keeper.id());
            let applicant =
                self.applicant_of(keeper.id()).filter(|_| holder.is_some() || newcomer == Some(keeper.id()));
            Some(Seat { keeper: keeper.clone(), holder: applicant.or(holder)? })
        };
        fill_seats(&content.keepers, &seats.voters, seat)
    }

    /// Whether the older records of the history would be safe with these voters. A successor copies them only once it has
    /// its seat, and only from those who have one. So some keeper that stays must have them. If just one does, a
    /// predecessor that has them too waits while another is copying.
    fn keeps_the_archive(&self, voters: &[Seat]) -> bool {
        let has_archive = |seat: &Seat| match seat.keeper.id() {
            keeper if keeper == self.me => Some(self.has_archive()),
            keeper if self.is_active(keeper) => self.peers.get(&keeper).map(|peer| peer.has_archive),
            // One that has only just been given its seat has yet to begin copying.
            keeper => {
                self.reports().any(|(it, report)| it == keeper && report.standing == Standing::Outside).then_some(false)
            }
        };
        let stays = |old: &&Seat| voters.iter().any(|seat| seat.keeper.name == old.keeper.name);
        let (staying, leaving): (Vec<_>, Vec<_>) = self.ledger().seats.voters.iter().partition(stays);
        let count = |seats: &[&Seat], has_it| seats.iter().filter(|seat| has_archive(seat) == Some(has_it)).count();
        match count(&staying, true) {
            0 => false,
            1 => count(&leaving, true) == 0 || count(&staying, false) == 0,
            _ => true,
        }
    }

    /// The other keepers that have a seat. Only they are asked for records of the history.
    pub fn others_seated(&self) -> Vec<NodeId> {
        self.ledger().seats.newest().map(|seat| seat.keeper.id()).filter(|&keeper| keeper != self.me).collect()
    }
}

/// A seat for each of the `named` keepers that has answered. In the place of one that has not, its predecessor stays.
fn fill_seats(named: &[Contact], present: &[Seat], seat: impl Fn(&Contact) -> Option<Seat>) -> Vec<Seat> {
    let is_leaving = |old: &&Seat| named.iter().all(|keeper| keeper.name != old.keeper.name);
    let mut seats: Vec<_> = named.iter().map(&seat).collect();
    // A successor takes its predecessor's place in the list. If that one has been named again, any other stays instead.
    for at in 0..seats.len() {
        let is_placed = |old: &&Seat| seats.iter().flatten().any(|seat| seat.keeper.name == old.keeper.name);
        let stays = present.get(at).into_iter().chain(present).filter(is_leaving).find(|old| !is_placed(old));
        if seats[at].is_none() {
            seats[at] = stays.and_then(|old| seat(&old.keeper));
        }
    }
    seats.into_iter().flatten().collect()
}
