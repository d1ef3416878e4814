//! Which devices this gateway may write to, and the number that its versions begin with. Both come in the keepers' permits.
//!
//! A gateway cannot tell that its disk is old, or that a deploy has moved a device while it was away. So after each start it
//! numbers no write until the leader has answered a request of this very start. `docs/gateway.md` has the rules.
//!
//! This file asks for permits. `rights` says what they allow, `letting_go` gives devices up, `summons` answers the keepers' roll call,
//! and `doubt` notices that a permit may be out of date.

mod doubt;
mod hearing;
mod letting_go;
mod rights;
mod summons;

use std::time::Duration;

use poletop_plan::directive::Directive;
use poletop_plan::kept::Series;
use poletop_plan::permit::{LetGo, Permit, PermitRequest, Search, Terms, VERSIONS_IN_A_PERMIT};
use poletop_plan::{Assignment, DeviceName, KeyId, Revision, Revocations};

use self::doubt::Doubt;
use self::letting_go::LettingGo;
use self::rights::{Rights, written_by};
use self::summons::Summons;
use crate::Action;
use crate::authority::Authority;
use crate::kept::Copies;
use crate::outputs::Outputs;
use crate::outside::Outside;
use crate::overrides::Overrides;
use crate::sent::Witness;
use crate::states::Tenure;
use crate::{Instant, Saved};

/// A gateway that only reads asks for a permit this long after its start, when those that need one have had theirs. A
/// deploy that gives it an output or a `kept` state then need not wait.
const LEISURE: Duration = Duration::from_secs(120);
/// No keeper gives a higher number, which would leave the versions too little room in 63 bits.
const HIGHEST_NUMBER: u64 = i64::MAX as u64 / VERSIONS_IN_A_PERMIT - 1;

#[derive(Clone, Debug)]
pub struct Permits {
    /// What versions begin with. The disk is never left with a lower one.
    pub number: u64,
    nonce: u64,
    started: Instant,
    /// The last permit that was taken in this start.
    latest: Option<Taken>,
    /// The revision of the last permit that named the hosts.
    hosts_known: Revision,
    pub rights: Rights,
    pub letting_go: LettingGo,
    /// Its driver has a device that no permit has named.
    is_wanted: bool,
    summons: Summons,
    pub doubt: Doubt,
    pub witness: Witness,
    pub copies: Copies,
}

#[derive(Clone, Debug)]
struct Taken {
    number: u64,
    series: Series,
    revision: Revision,
    /// The digest of its terms. `None` once its sealer is revoked, so that the leader answers even with the same ones.
    terms: Option<u64>,
    sealer: KeyId,
    /// It then goes on asking, since an operator may settle that.
    has_a_command_in_doubt: bool,
}

impl Permits {
    /// `boot` is random, and new at each start.
    pub fn new(now: Instant, boot: u64, saved: &Saved) -> Permits {
        Permits {
            number: saved.number,
            nonce: boot,
            started: now,
            latest: None,
            hosts_known: Revision(0),
            rights: Rights::new(now, saved),
            letting_go: LettingGo::default(),
            is_wanted: false,
            summons: Summons::NONE,
            doubt: Doubt::new(now),
            witness: Witness::default(),
            copies: Copies::NEW,
        }
    }

    /// In this start.
    pub fn has_one(&self) -> bool {
        self.latest.is_some()
    }

    /// The revision that the gateway's slice is known to have reached.
    pub fn revision(&self) -> Revision {
        self.latest.as_ref().map_or(Revision(0), |latest| latest.revision)
    }

    pub fn tenure(&self, out: &mut Outside) -> Option<Tenure> {
        let trust = self.doubt.trust(out);
        self.latest.as_ref().map(|it| Tenure { series: it.series, number: it.number, revision: it.revision, trust })
    }

    /// Whether it answers the request that is out.
    pub fn awaits(&self, permit: &Permit) -> bool {
        permit.nonce == self.nonce && permit.number <= HIGHEST_NUMBER
    }

    /// A permit with these terms cannot be taken yet. With no terms of its own, the gateway then asks for it again.
    fn hurry_the_driver(&mut self, terms: &Terms, out: &mut Outside) {
        if self.letting_go.hurry_the_driver(terms, out)
            && let Some(latest) = &mut self.latest
        {
            latest.terms = None;
        }
    }

    pub fn take(&mut self, permit: &Permit, sealer: KeyId, out: &mut Outside) {
        self.rights.follow(permit, out.disk.saved());
        let is_first = self.latest.is_none();
        out.disk.change(|saved| {
            // The permit's is the higher, unless several keepers have lost their disks or a thief has sealed one.
            saved.number = (saved.number + u64::from(is_first)).max(permit.number);
            saved.devices = permit.terms.devices.iter().cloned().collect();
        });
        self.number = out.disk.saved().number;
        self.note_answer(permit, sealer, out);
    }

    /// Whether it only answers a word, and gives nothing that the last did not. Under a later revision another gateway may have
    /// had its devices meanwhile, and versions must rise above those.
    fn repeats_the_last(&self, permit: &Permit) -> bool {
        let same = (permit.series, permit.revision, Some(permit.terms.digest_with(&permit.commands)));
        self.copies.needs_a_permit()
            && self.latest.as_ref().is_some_and(|latest| (latest.series, latest.revision, latest.terms) == same)
            && !self.summons.has_an_inventory()
            && !self.doubt.is_raised()
    }

    fn note_answer(&mut self, permit: &Permit, sealer: KeyId, out: &mut Outside) {
        out.permit_number = Some(permit.number);
        self.latest = Some(Taken {
            number: permit.number,
            series: permit.series,
            revision: permit.revision,
            terms: Some(permit.terms.digest_with(&permit.commands)),
            sealer,
            has_a_command_in_doubt: permit.commands.iter().any(|it| it.in_doubt().is_some()),
        });
        self.copies.follow(permit, out.now);
        self.letting_go.follow(&permit.terms);
        self.doubt.note_permit();
        (self.nonce, self.summons, self.rights.has_news) = (self.nonce.wrapping_add(1), Summons::NONE, true);
    }

    pub fn hear_summons(&mut self, out: &Outside) {
        self.summons.hear(!self.has_one(), out);
        self.copies.hear_summons(out);
    }

    /// No controller will carry these, and the keepers may have lost them. Only a permit that has weighed them all will now do.
    pub fn tell_of_barred_pieces(&mut self, pieces: Vec<Directive>, out: &Outside) {
        if self.summons.list(pieces, !self.has_one(), out) {
            self.nonce = self.nonce.wrapping_add(1);
        }
    }

    /// A permit that a revoked keeper sealed is asked for again. It counts until then, as its assignments do.
    pub fn distrust(&mut self, revocations: &Revocations) {
        if let Some(latest) = self.latest.as_mut().filter(|latest| revocations.bars(latest.sealer)) {
            latest.terms = None;
        }
    }

    /// The gateway has a new key, so whatever it is still telling the keepers will be signed again.
    pub fn drop_signatures(&mut self) {
        self.summons.drop_signature();
        self.letting_go.drop_word();
        self.copies.drop_signature();
        self.witness.drop_word();
    }

    pub fn note_assignment(&mut self, old: Option<&Assignment>, new: &Assignment, now: Instant) {
        if let Some(old) = old {
            // A device that it drops may have moved, and a summons comes only by way of a depot.
            if !written_by(old).is_subset(&written_by(new)) {
                self.summons.ask(now);
            }
            self.doubt.note_assignment(old, new, &self.rights, self.revision(), now);
        }
        self.rights.has_news = true;
    }

    /// Gives each output its right, with an assignment of this revision, and lets go of each device that has none.
    pub fn tell(&mut self, outputs: &mut Outputs, assigned: Revision, out: &mut Outside) {
        let authority = |device: &DeviceName, out: &Outside| Authority {
            right: self.rights.to(device, assigned, out),
            is_held: self.letting_go.holds(device),
            may_be_awaited: self.letting_go.may_wait_for(device),
            has_an_old_disk: self.rights.has_an_old_disk,
        };
        for device in outputs.follow_rights((self.number, self.has_one()), authority, out) {
            out.notice(format!("lets go of {device}"));
            self.letting_go.await_driver(device.clone());
            out.actions.push_back(Action::LetGo(device));
        }
        self.letting_go.tell_the_driver_whether_to_wait(out);
    }

    /// Whether rights may have changed since this was last asked.
    pub fn review(&mut self, own: Option<&Assignment>, out: &mut Outside) -> bool {
        self.rights.review(own, self.revision(), out)
    }

    /// What to ask the keepers, if anything. `must_search` if the gateway needs to be told its hosts.
    pub fn request(
        &mut self,
        own: Option<&Assignment>,
        must_search: bool,
        overrides: &Overrides,
        sign: &dyn Fn(&[u8]) -> Vec<u8>,
        out: &Outside,
    ) -> Option<PermitRequest> {
        if !self.letting_go.driver_has_finished() {
            return None;
        }
        let number = self.latest.as_ref().filter(|_| !self.rights.is_silent()).map(|latest| latest.number);
        let let_go = number.and_then(|number| self.letting_go.word(number, sign, out));
        let sent = self.witness.word(let_go.is_some(), sign, out);
        let must_be_answered = sent.is_some() || self.must_be_answered(out);
        let known = own.map_or(Revision(0), |own| own.revision).max(self.hosts_known);
        let search = must_search.then_some(Search { known, has_duties: own.is_some_and(|own| !own.is_empty()) });
        (must_be_answered || must_search || let_go.is_some() || self.awaits_news(own, out)).then(|| PermitRequest {
            nonce: self.nonce,
            // The leader does not answer with the terms that a gateway says it has.
            terms: self.latest.as_ref().and_then(|latest| latest.terms).filter(|_| !must_be_answered),
            inventory: self.summons.inventory(sign),
            let_go: let_go.map(|word| LetGo { overrides: overrides.tightest_on(self.letting_go.held()), ..word }),
            sent: sent.map(Box::new),
            kept: self.copies.word(sign),
            search,
        })
    }

    /// Whether it needs a new permit, even one with the same terms.
    fn must_be_answered(&self, out: &Outside) -> bool {
        // Only a permit says that keepers who call the roll have no schedules at all.
        let may_have_lost_rows = self.summons.is_asking(out.now) && out.disk.saved().booklet.is_some();
        self.latest.as_ref().is_some_and(|latest| latest.terms.is_none())
            || self.doubt.is_raised()
            || may_have_lost_rows
            || self.copies.needs_a_permit()
            || out.awaits_the_leader
    }

    /// Whether it wants a first permit, or one with other terms than it has.
    fn awaits_news(&self, own: Option<&Assignment>, out: &Outside) -> bool {
        let is_due = match &self.latest {
            None => !out.disk.saved().owed.is_empty() || own.is_some() && out.now - self.started >= LEISURE,
            Some(latest) => latest.has_a_command_in_doubt,
        };
        let lacks_a_device = self.is_wanted || self.rights.lacks_a_device();
        is_due || lacks_a_device || self.summons.is_asking(out.now) || self.letting_go.is_under_way()
    }
}
