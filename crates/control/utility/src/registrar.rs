//! All the server's business with the keepers, on one thread: its seat, the grid model, the programs' inputs, and what clients have enrolled.
//!
//! It reads the end of the history each second, and fetches each of those again only after a change that could touch it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use poletop_language::{NamedRow, Sheet};
use poletop_number::Number;
use poletop_operator::api::{FactRow, Record};
use poletop_operator::{Change, Client, Outcome};
use poletop_sep2::{Enrolment, Left, Lfdi, Unsaved};

use crate::bookmark::Bookmark;
use crate::config::Registration;
use crate::declared::Declared;
use crate::directory::{Directory, Enrolled};
use crate::seat::{self, Claim, Replaced, Seat};
use crate::shared::{Request, Shared, locked};

const REGISTERED: &str = "sep2_registered";
const NMI: &str = "sep2_nmi";
/// The kind of the records in which its own disk has both.
const ENROLLED: &str = "enrolled";

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// For each request in the last save. A rush then makes one revision a second, and an aggregator that asks in turn waits little.
const SAVE_GAP: Duration = Duration::from_millis(50);
/// For a look or a save. A client waits 4 s for its answer.
const PATIENCE: Duration = Duration::from_secs(3);
/// Between two tries at rows that the keepers have lost.
const SAVE_AGAIN_EVERY: Duration = Duration::from_secs(10);
/// After more changes than this, it is quicker to fetch everything.
const MOST_RECORDS: u64 = 500;
const MOST_ROWS: usize = 10_000;
/// Each is a revision, and the history keeps those for ever.
const NMI_CHANGES_IN_AN_HOUR: u32 = 5;

pub struct Registrar {
    shared: Arc<Shared>,
    client: Client,
    seat: Seat,
    bookmark: Bookmark,
    /// It has followed every change up to this one, but for what is `stale`.
    revision: u64,
    stale: Stale,
    /// The later revisions that are its own saves.
    own: BTreeSet<u64>,
    enrolled: HashMap<Lfdi, Enrolled>,
    /// The rows of those that the keepers no longer have, and when they are next saved again.
    lost: (BTreeSet<(&'static str, Lfdi)>, Instant),
    has_timed_rows: bool,
    /// The facts may have gone back to a backup's since they were last fetched.
    may_be_restored: bool,
    registration: Registration,
    /// In this hour, which began then.
    nmi_changes: (HashMap<Lfdi, u32>, Instant),
    /// Whether the keepers have shown the claim of any other start.
    has_a_predecessor: bool,
    trouble: Option<String>,
}

#[derive(Clone, Copy)]
struct Stale {
    facts: bool,
    model: bool,
    programs: bool,
}

impl Stale {
    const ALL: Stale = Stale { facts: true, model: true, programs: true };
}

impl Registrar {
    pub fn new(shared: Arc<Shared>, client: Client, seat: Seat, mut left: Left) -> Registrar {
        let registration = locked(&shared.config).registration;
        let mut enrolled = HashMap::from_iter(left.take::<(Lfdi, Enrolled)>(ENROLLED));
        enrolled.retain(|&device, _| shared.server.fleet().device(device).is_some());
        Registrar {
            bookmark: Bookmark::new(shared.store.clone(), &mut left),
            shared,
            client,
            seat,
            revision: 0,
            stale: Stale::ALL,
            own: BTreeSet::new(),
            enrolled,
            lost: (BTreeSet::new(), Instant::now()),
            has_timed_rows: false,
            may_be_restored: false,
            registration,
            nmi_changes: (HashMap::new(), Instant::now()),
            has_a_predecessor: false,
            trouble: None,
        }
    }

    /// Waits until this is the cluster's server, and the fleet is filled in. Says whether there has been another.
    pub fn take_the_seat(&mut self) -> Result<bool> {
        while !self.look()? {
            std::thread::sleep(LOOK_EVERY / 4);
        }
        Ok(self.has_a_predecessor)
    }

    /// It ends only when the server has been replaced.
    pub fn run(&mut self, requests: &mpsc::Receiver<Request>) -> Result<Infallible> {
        let mut next_save = Instant::now();
        loop {
            let next_look = Instant::now() + LOOK_EVERY;
            while Instant::now() < next_look {
                std::thread::sleep(next_save.min(next_look) - Instant::now());
                if next_look < next_save {
                    break;
                }
                match requests.recv_timeout(next_look - Instant::now()) {
                    Ok(first) => {
                        let batch = Vec::from_iter([first].into_iter().chain(requests.try_iter()));
                        next_save = Instant::now() + LOOK_EVERY.min(SAVE_GAP * batch.len() as u32);
                        self.enrol(batch);
                    }
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    Err(mpsc::RecvTimeoutError::Disconnected) => bail!("no more clients are served"),
                }
            }
            self.follow_the_configuration();
            self.look()?;
        }
    }

    /// Whether the server is now up to date.
    fn look(&mut self) -> Result<bool> {
        let trouble = match self.catch_up() {
            Ok(()) => None,
            Err(error) if error.is::<Replaced>() => return Err(error),
            Err(error) => Some(format!("{error:#}")),
        };
        match &trouble {
            _ if trouble == self.trouble => {}
            Some(why) => tracing::warn!("cannot follow the keepers, and will try again: {why}"),
            None => tracing::info!("follows the keepers again"),
        }
        self.trouble = trouble;
        Ok(self.trouble.is_none())
    }

    fn catch_up(&mut self) -> Result<()> {
        let (asked, client) = (poletop_edge::now(), self.client.until(Instant::now() + PATIENCE));
        let mut history = client.history(Some(1))?;
        let missed = history.revision.saturating_sub(self.revision);
        if (2..=MOST_RECORDS).contains(&missed) && self.revision > 0 {
            history = client.history_before(history.revision + 1, Some(missed as usize))?;
        }
        let last = history.records.last().map_or(0, |record| record.revision);
        history.records.retain(|record| record.revision > self.revision);
        if history.records.first().map_or(last, |first| first.previous) != self.revision {
            (self.stale, self.may_be_restored) = (Stale::ALL, true);
        }
        history.records.iter().for_each(|record| self.note(record));
        self.own.retain(|&revision| revision > last);
        self.revision = last;

        if self.stale.facts {
            self.fetch_facts()?;
            self.stale.facts = false;
        }
        self.shared.tenure.note_leaders_word(asked);
        if self.stale.model {
            self.fetch_model()?;
            self.stale.model = false;
        }
        if self.stale.programs {
            *locked(&self.shared.declared) = Arc::new(Declared::by(self.client.programs()?));
            self.stale.programs = false;
        }
        self.bookmark.note_revision(last);
        self.save_again();
        Ok(())
    }

    fn note(&mut self, record: &Record) {
        match serde_json::from_str::<(String, Change)>(&record.statement).map(|(_, change)| change) {
            _ if self.own.contains(&record.revision) => {}
            Ok(Change::Put { relation, .. } | Change::PutFile { relation, .. } | Change::Delete { relation, .. }) => {
                self.stale.facts |= [seat::FACT, REGISTERED, NMI].contains(&&*relation);
            }
            Ok(Change::Deploy { grid: Some(_), .. } | Change::PatchGrid { .. } | Change::Rollback { .. }) => {
                (self.stale.model, self.stale.programs) = (true, true);
            }
            Ok(Change::Restore { .. }) => (self.stale, self.may_be_restored) = (Stale::ALL, true),
            Ok(Change::Deploy { .. } | Change::Remove { .. } | Change::Shadow { .. } | Change::Promote { .. }) => {
                self.stale.programs = true;
            }
            Ok(_) => {}
            // The keepers did it by themselves, as they end a row that was put for a while.
            Err(_) => self.stale.facts |= self.has_timed_rows,
        }
    }

    fn fetch_facts(&mut self) -> Result<()> {
        let facts = self.client.facts()?;
        let rows = |fact: &'static str| facts.facts.iter().filter(move |it| it.relation == fact);
        let saved = rows(seat::FACT).find_map(|it| Claim::of(&it.row));
        if self.bookmark.finds_the_disk_behind(saved.as_ref().map(Claim::row).as_ref(), self.revision) {
            self.shared.server.fleet().doubt_what_was_recalled();
            self.shared.heard.forget_what_was_left();
        }
        if let Some(claim) = self.seat.answer(saved.as_ref())? {
            self.bookmark.note_claim(claim.row());
            self.has_a_predecessor |= saved.is_some();
            let (relation, based_on) = (seat::FACT.to_owned(), Some(facts.revision));
            self.save(Change::Put { relation, row: claim.row(), for_s: None, based_on })?;
            self.seat.answer(Some(&claim))?;
        }
        self.has_timed_rows = [REGISTERED, NMI].into_iter().flat_map(rows).any(|it| it.ends_in_s.is_some());

        let mut enrolled = HashMap::<Lfdi, Enrolled>::new();
        let whole = |row: &NamedRow, column| Some(row.get(column)?.parse::<Number>().ok()?.millionths() / 1_000_000);
        for FactRow { relation, row, .. } in rows(REGISTERED).chain(rows(NMI)) {
            let Some(device) = row.get("lfdi").and_then(|lfdi| lfdi.parse().ok()) else { continue };
            let its = enrolled.entry(device).or_default();
            if relation == NMI {
                its.nmi = row.get("nmi").filter(|nmi| is_an_nmi(nmi)).cloned();
            } else {
                let category = whole(row, "category").and_then(|bits| bits.try_into().ok());
                its.registered = Some((whole(row, "unix_s").unwrap_or(0), category.unwrap_or(0)));
            }
        }
        self.fill_in_the_lost(&mut enrolled);
        self.may_be_restored = false;
        let old = std::mem::replace(&mut self.enrolled, enrolled);
        let has_changed = |device: &Lfdi| old.get(device) != self.enrolled.get(device);
        old.keys().chain(self.enrolled.keys()).filter(|it| has_changed(it)).for_each(|&it| self.keep(it));
        self.enter(|device| has_changed(&device));
        Ok(())
    }

    /// Whatever has been answered, and a restore has taken from the keepers. A client registers only once, so the same goes for a
    /// registration that is deleted while its device is being served.
    fn fill_in_the_lost(&mut self, saved: &mut HashMap<Lfdi, Enrolled>) {
        let was_lost = std::mem::take(&mut self.lost.0);
        for (&device, answered) in &self.enrolled {
            let is_owed = |fact| self.may_be_restored || was_lost.contains(&(fact, device));
            let is_needed =
                || self.registration == Registration::InBand && self.shared.server.fleet().served(device).is_some();
            let its = saved.entry(device).or_default();
            if its.registered.is_none() && answered.registered.is_some() && (is_owed(REGISTERED) || is_needed()) {
                its.registered = answered.registered;
                self.lost.0.insert((REGISTERED, device));
            }
            if its.nmi.is_none() && answered.nmi.is_some() && is_owed(NMI) {
                its.nmi.clone_from(&answered.nmi);
                self.lost.0.insert((NMI, device));
            }
        }
        saved.retain(|_, its| *its != Enrolled::default());
    }

    /// Their devices are served meanwhile.
    fn save_again(&mut self) {
        while let Some(&(fact, _)) = self.lost.0.first().filter(|_| self.lost.1 <= Instant::now()) {
            let devices = self.lost.0.iter().take_while(|(its, _)| *its == fact).take(MOST_ROWS);
            let rows = BTreeMap::from_iter(devices.map(|&(_, device)| (device, self.enrolled[&device].clone())));
            match self.save(put(fact, &rows)) {
                Ok(()) => self.lost.0.retain(|(its, device)| *its != fact || !rows.contains_key(device)),
                Err(error) => {
                    tracing::warn!(devices = rows.len(), "cannot save the lost rows of `{fact}` again: {error:#}");
                    self.lost.1 = Instant::now() + SAVE_AGAIN_EVERY;
                }
            }
        }
    }

    fn keep(&self, device: Lfdi) {
        match self.enrolled.get(&device) {
            Some(enrolled) => self.shared.store.put(ENROLLED, device, &(device, enrolled)),
            None => self.shared.store.delete(ENROLLED, device),
        }
    }

    fn fetch_model(&mut self) -> Result<()> {
        let model = self.client.leaders_model()?;
        if model.revision < self.revision {
            bail!("the leader has yet to show the grid model of revision {}", self.revision);
        }
        let (old, new) = (self.shared.directory(), Arc::new(Directory::of(model)?));
        let changes = new.changes_since(&old);
        self.shared.heard.follow(&new);
        let mut fleet = self.shared.server.fleet();
        changes.apply(|device| self.standing_of(device), &mut fleet);
        *locked(&self.shared.directory) = new.clone();
        drop(fleet);
        tracing::info!(devices = new.by_lfdi.len(), changed = changes.entered.len(), "read the grid model");
        Ok(())
    }

    fn follow_the_configuration(&mut self) {
        let registration = locked(&self.shared.config).registration;
        if std::mem::replace(&mut self.registration, registration) != registration {
            self.enter(|_| true);
        }
    }

    fn standing_of(&self, device: Lfdi) -> Enrolled {
        let saved = self.enrolled.get(&device).cloned().unwrap_or_default();
        let by_default = (self.registration == Registration::OutOfBand).then_some((0, 0));
        Enrolled { registered: saved.registered.or(by_default), ..saved }
    }

    fn enter(&self, has_changed: impl Fn(Lfdi) -> bool) {
        self.shared.directory().by_lfdi.keys().filter(|&&it| has_changed(it)).for_each(|&it| self.enter_one(it));
    }

    fn enter_one(&self, device: Lfdi) {
        let listed = &self.shared.directory().by_lfdi[&device];
        let mut fleet = self.shared.server.fleet();
        if let Some(Err(refused)) = listed.expect(&self.standing_of(device), &mut fleet).map(|it| fleet.put(it)) {
            tracing::error!("{}: {refused}", listed.name);
        }
    }

    fn enrol(&mut self, mut requests: Vec<Request>) {
        requests.retain(|(_, answer)| !answer.is_closed());
        let (mut rows, mut waiting) = (BTreeMap::<_, BTreeMap<Lfdi, Enrolled>>::new(), Vec::new());
        for (enrolment, answer) in requests {
            match self.judge(enrolment) {
                Ok((_, device, wanted)) if wanted == self.standing_of(device) => drop(answer.send(Ok(()))),
                Ok((fact, device, wanted)) => {
                    rows.entry(fact).or_default().insert(device, wanted);
                    waiting.push((fact, answer));
                }
                Err(unsaved) => drop(answer.send(Err(unsaved))),
            }
        }
        for (fact, devices) in rows {
            let saved = self.save(put(fact, &devices));
            if let Err(error) = &saved {
                tracing::warn!(devices = devices.len(), "cannot save `{fact}`, so clients must ask again: {error:#}");
            }
            for (device, wanted) in devices.into_iter().take_while(|_| saved.is_ok()) {
                let its = self.enrolled.entry(device).or_default();
                if fact == NMI {
                    its.nmi = wanted.nmi
                } else {
                    its.registered = wanted.registered
                }
                self.keep(device);
                self.enter_one(device);
            }
            for (_, answer) in waiting.extract_if(.., |(its, _)| *its == fact) {
                let _ = answer.send(if saved.is_ok() { Ok(()) } else { Err(Unsaved::Unavailable) });
            }
        }
    }

    /// The fact that it changes, and what its device would then have.
    fn judge(&mut self, enrolment: Enrolment) -> Result<(&'static str, Lfdi, Enrolled), Unsaved> {
        let directory = self.shared.directory();
        match enrolment {
            Enrolment::Register { client, device, category } => {
                directory.by_lfdi.get(&device).filter(|it| it.owner() == client).ok_or(Unsaved::Refused)?;
                let (standing, now) = (self.standing_of(device), self.shared.server.clock().now());
                let registered = standing.registered.or(Some((now, category.unwrap_or(0))));
                Ok((REGISTERED, device, Enrolled { registered, ..standing }))
            }
            Enrolment::ConnectionPoint { device, id } => {
                let listed = directory.by_lfdi.get(&device).filter(|_| is_an_nmi(&id));
                listed.filter(|it| it.row.nmi.as_ref().is_none_or(|nmi| *nmi == id)).ok_or(Unsaved::Refused)?;
                let standing = self.standing_of(device);
                if standing.nmi.as_ref().is_some_and(|nmi| *nmi != id) && !self.may_change_its_nmi(device) {
                    return Err(Unsaved::Unavailable);
                }
                Ok((NMI, device, Enrolled { nmi: Some(id), ..standing }))
            }
        }
    }

    fn may_change_its_nmi(&mut self, device: Lfdi) -> bool {
        if self.nmi_changes.1.elapsed() >= Duration::from_secs(3_600) {
            self.nmi_changes = (HashMap::new(), Instant::now());
        }
        let count = self.nmi_changes.0.entry(device).or_default();
        *count = count.saturating_add(1);
        *count <= NMI_CHANGES_IN_AN_HOUR
    }

    /// One whose outcome is unknown shows in the history, if it is saved after all.
    fn save(&mut self, change: Change) -> Result<()> {
        match self.client.until(Instant::now() + PATIENCE).change(change) {
            Outcome::Saved { revision, .. } => self.own.insert(revision),
            Outcome::Refused { reason } | Outcome::Unknown { reason, .. } => bail!("{}", reason.trim_end()),
        };
        Ok(())
    }
}

fn is_an_nmi(text: &str) -> bool {
    (1..=32).contains(&text.chars().count()) && text.trim() == text && !text.contains(char::is_control)
}

/// The history shows a single row itself, and of a file only its hash.
fn put(fact: &str, devices: &BTreeMap<Lfdi, Enrolled>) -> Change {
    let row = |(device, enrolled): (&Lfdi, &Enrolled)| {
        let (unix_s, category) = enrolled.registered.unwrap_or_default();
        let cells = match fact {
            NMI => vec![("nmi", enrolled.nmi.clone().unwrap_or_default())],
            _ => vec![("unix_s", unix_s.to_string()), ("category", category.to_string())],
        };
        NamedRow::from_iter(cells.into_iter().chain([("lfdi", device.to_string())]).map(|(name, it)| (name.into(), it)))
    };
    let (relation, rows) = (fact.to_owned(), Vec::from_iter(devices.iter().map(row)));
    if let [row] = &rows[..] {
        return Change::Put { relation, row: row.clone(), for_s: None, based_on: None };
    }
    let records = [Vec::from_iter(rows[0].keys())].into_iter().chain(rows.iter().map(|row| row.values().collect()));
    let text = Sheet::lines(b',', records.map(|record| record.into_iter().map(String::as_str)));
    Change::PutFile { relation, name: format!("{} devices", rows.len()), text, for_s: None }
}
