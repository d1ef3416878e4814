//! A blocking client. It finds the leader, and tries until it has an answer or its patience is over.

mod backup;
mod canvass;
mod historian;
mod http;
mod inspect;
mod intact;
mod listing;
mod narrow;
mod overrides;
mod relay;
mod request_id;
mod search;
mod signing_again;
mod witness;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hyper::{Method, StatusCode};
use poletop_trust::{Identity, Profile};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

pub use self::historian::USUAL_HISTORIAN;
use self::http::{Call, Connection};
pub use self::inspect::escape;
pub use self::request_id::{age_of, new_request_id};
use self::search::Search;
use crate::api::{
    Answer, Change, Facts, History, MAX_BODY_BYTES, Programs, Schedules, SignedChange, Status, Timetable,
};

const PATIENCE: Duration = Duration::from_secs(30);
/// For an answer from one that said it leads. It doubles, in case the leader is only slow.
const FIRST_WAIT: Duration = Duration::from_secs(3);
/// A large request that is sent again would only wait behind its first copy.
const WAIT_FOR_EACH_MIB: Duration = Duration::from_millis(500);
/// From the leader to the other keepers, on lossy links. A schedule has this long on top of the client's patience.
const COPYING_A_MIB: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);
/// An election takes this long. After it, the status of a keeper with no leader is the news.
const STATUS_PATIENCE: Duration = Duration::from_secs(4);
/// A leader is then looked for afresh, since its board may have been stolen and revoked.
const LEADER_KNOWN_FOR: Duration = Duration::from_secs(10);

/// Threads may share one.
pub struct Client {
    profile: Profile,
    listing: Arc<Mutex<listing::Listing>>,
    /// The last key of the historian's against which the keepers had nothing, and when they were asked.
    historian: Mutex<Option<(poletop_plan::KeyId, Instant)>>,
    patience: Duration,
    /// See [`Client::until`].
    deadline: Option<Instant>,
    /// The place in the profile of the last keeper that answered as the leader, and when it was found.
    leader: Arc<Mutex<Option<(usize, Instant)>>>,
    /// The place of the last keeper that bore out the leader's word.
    witness: Mutex<Option<usize>>,
    /// Where the last search for a keeper to look through ended, and when.
    settled: Mutex<Option<(usize, Instant)>>,
    /// Kept open for [`Client::relay`], each with the place of its keeper.
    idle: Mutex<Vec<(usize, Connection)>>,
    /// Tells the other calls of [`Client::relay`] that their keeper has failed to give its status.
    lost: tokio::sync::Notify,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    /// Synced at a majority of the keepers, and at two or more.
    Saved { revision: u64, warnings: String },
    /// It is not saved, and never will be.
    Refused { reason: String },
    /// It may be saved, now or later. Sending it again with this id is safe.
    Unknown { id: String, reason: String },
}

#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub struct Error {
    reason: String,
    /// Whether some attempt may have had an effect.
    in_doubt: bool,
}

/// Where commands look when they are given no profile.
pub fn default_profile() -> Option<PathBuf> {
    let config = std::env::var_os("XDG_CONFIG_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    Some(config.or_else(|| Some(std::env::home_dir()?.join(".config")))?.join("poletop/profile.toml"))
}

impl Client {
    pub fn new(profile: Profile) -> Client {
        Client::sharing(Arc::new(Mutex::new(listing::Listing::of(&profile))), profile)
    }

    fn sharing(listing: Arc<Mutex<listing::Listing>>, profile: Profile) -> Client {
        Client {
            listing,
            historian: Mutex::default(),
            profile,
            patience: PATIENCE,
            deadline: None,
            leader: Arc::default(),
            witness: Mutex::default(),
            settled: Mutex::default(),
            idle: Mutex::default(),
            lost: tokio::sync::Notify::new(),
        }
    }

    /// A client of the same cluster and operator, which can have a patience of its own.
    pub fn another(&self) -> Client {
        Client::sharing(self.listing.clone(), self.profile.clone())
    }

    pub fn identity(&self) -> &Identity {
        self.profile.credentials.identity()
    }

    /// How long each call goes on trying.
    pub fn with_patience(self, patience: Duration) -> Client {
        Client { patience, ..self }
    }

    /// The same client, for work that is better lost than late. Its calls end by this time, and no keeper begins to save
    /// its changes after it.
    pub fn until(&self, deadline: std::time::Instant) -> Client {
        let patience = deadline.saturating_duration_since(std::time::Instant::now());
        Client { patience, deadline: Some(deadline.into()), leader: self.leader.clone(), ..self.another() }
    }

    fn give_up_at(&self) -> Instant {
        self.deadline.unwrap_or(Instant::now() + self.patience)
    }

    pub fn change(&self, change: Change) -> Outcome {
        self.submit(new_request_id(), change, false)
    }

    /// Under an id of the caller's, which may have been sent before. So only the keepers can say that it is refused.
    pub fn change_as(&self, id: String, change: Change) -> Outcome {
        self.submit(id, change, true)
    }

    /// `maybe_sent` unless the id is new.
    pub fn submit(&self, id: String, change: Change, maybe_sent: bool) -> Outcome {
        let age = age_of(&id).unwrap_or_default();
        self.submit_aged(id, change, maybe_sent, age)
    }

    /// The same, for a request that was first sent this long ago.
    pub fn submit_aged(&self, id: String, change: Change, maybe_sent: bool, age: Duration) -> Outcome {
        let signed = SignedChange::new(id, change, &self.profile.credentials);
        let body = serde_json::to_vec(&signed).expect("a change always encodes");
        let is_a_restore = matches!(signed.change, Change::Restore { .. });
        // A keeper would hang up in the middle of it, and the outcome would seem unknown.
        if body.len() > MAX_BODY_BYTES && !is_a_restore {
            let reason = format!("a request may have {MAX_BODY_BYTES} bytes, and this has {}", body.len());
            return Outcome::Refused { reason };
        }
        let began = Instant::now().checked_sub(age.min(request_id::OLDEST)).unwrap_or_else(Instant::now);
        let call = Call { deadline: self.deadline, began, ..Call::new(Method::POST, "/v1/changes", body.into()) };
        let is_bulky = (is_a_restore || matches!(signed.change, Change::Schedule { .. })) && self.deadline.is_none();
        let deadline = self.give_up_at() + if is_bulky { COPYING_A_MIB * call.mib() } else { Duration::ZERO };
        let answer = block_on(async {
            let (leader, answer) = match signed.change {
                Change::Stop { .. } => self.send_stop(&call, deadline).await?,
                _ => self.ask_leader(&call, deadline).await?,
            };
            if let Answer::Saved { revision, .. } = answer {
                self.find_witness(leader, &signed, revision, deadline).await?;
            }
            Ok(answer)
        });
        match answer {
            Ok(Answer::Saved { revision, warnings }) => Outcome::Saved { revision, warnings },
            Ok(Answer::Refused { reason }) => Outcome::Refused { reason },
            Ok(other) => Outcome::Unknown { id: signed.id, reason: format!("an answer out of place: {other:?}") },
            Err(Error { reason, in_doubt }) if in_doubt || maybe_sent => Outcome::Unknown { id: signed.id, reason },
            Err(Error { reason, .. }) => Outcome::Refused { reason },
        }
    }

    pub fn facts(&self) -> Result<Facts, Error> {
        self.call(&Call::get("/v1/facts"))
    }

    /// It names at most so many devices of each that have not confirmed it.
    pub fn schedules(&self, most: usize) -> Result<Schedules, Error> {
        self.call(&Call::get(format!("/v1/schedules?most={most}")))
    }

    pub fn timetable(&self, schedule: &str, device: &str) -> Result<Timetable, Error> {
        let (path, mut rows) = (format!("/v1/schedules/{}/{}", escape(schedule), escape(device)), Vec::new());
        let mut more_from = Some(0);
        while let Some(from) = more_from {
            let page: Timetable = self.call(&Call::get(format!("{path}?from={from}")))?;
            rows.extend(page.rows);
            more_from = page.more_from.filter(|&next| next > from);
        }
        Ok(Timetable { rows, more_from })
    }

    /// All of it, or its last so many records.
    pub fn history(&self, last: Option<usize>) -> Result<History, Error> {
        self.history_before(u64::MAX, last)
    }

    /// The same, of the records before this revision.
    pub fn history_before(&self, end: u64, last: Option<usize>) -> Result<History, Error> {
        let page = |last: usize, before: u64| self.call(&Call::get(format!("/v1/history?last={last}&before={before}")));
        let last = last.unwrap_or(u32::MAX as usize);
        let mut history: History = page(last, end)?;
        while let Some(before) = history.more_before {
            let earlier: History = page(last.saturating_sub(history.records.len()), before)?;
            history.records.splice(..0, earlier.records);
            history.more_before = earlier.more_before.filter(|&next| next < before);
        }
        Ok(history)
    }

    pub fn programs(&self) -> Result<Programs, Error> {
        self.call(&Call::get("/v1/programs"))
    }

    /// The leader's. If there is none, that of any keeper that answers, with the alarms of all.
    pub fn status(&self) -> Result<Status, Error> {
        block_on(async {
            let mut search = Search::default();
            search.run(&self.listed(), Instant::now() + self.patience.min(STATUS_PATIENCE)).await;
            search.status().ok_or_else(|| Error { reason: search.why_no_leader(), in_doubt: false })
        })
    }

    fn call<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        block_on(self.ask_leader(call, self.give_up_at())).map(|(_, answer)| answer)
    }

    /// The answer, with the place of the keeper that gave it.
    async fn ask_leader<T: DeserializeOwned>(&self, call: &Call, deadline: Instant) -> Result<(usize, T), Error> {
        let mut wait = FIRST_WAIT.max(WAIT_FOR_EACH_MIB * call.mib());
        let mut error = Error { reason: "no keeper was asked".to_owned(), in_doubt: false };
        while let Some(place) = self.find_leader(deadline, &mut error).await {
            let (keeper, began) = (&self.listed().keepers[place], Instant::now());
            match call.clone().make(keeper, &self.profile.credentials, wait.min(deadline - began)).await {
                // It was not read, so this says nothing of an earlier attempt. Another would fare no better.
                Ok((code @ StatusCode::INSUFFICIENT_STORAGE, body)) => {
                    error.note_answer(code, &body);
                    break;
                }
                // Being revoked says nothing of an earlier attempt.
                Ok((code, body)) if code.is_server_error() || code == StatusCode::UNAUTHORIZED => {
                    error.note_answer(code, &body)
                }
                Ok((code, body)) => {
                    let reason = || format!("{} answered {code}: {}", keeper.name, String::from_utf8_lossy(&body));
                    let in_doubt = error.in_doubt || code.is_success();
                    let answer = serde_json::from_slice(&body).map_err(|_| Error { reason: reason(), in_doubt })?;
                    return Ok((place, answer));
                }
                Err(failure) => error.note(failure.reason, failure.was_sent),
            }
            wait = wait.max(2 * began.elapsed());
            self.remember(None);
            sleep(PAUSE).await;
        }
        Err(error)
    }

    async fn find_leader(&self, deadline: Instant, error: &mut Error) -> Option<usize> {
        if Instant::now() >= deadline {
            return None;
        }
        let mut leader = self.remembered();
        if leader.is_none() {
            let mut search = Search::default();
            leader = search.run(&self.listed(), deadline).await;
            error.reason = search.why_no_leader();
            self.remember(leader);
            self.remember_witness(leader.and_then(|leader| search.voucher_of(leader)));
        }
        leader
    }

    fn remembered(&self) -> Option<usize> {
        let (place, found) = (*self.leader.lock().ok()?)?;
        (found.elapsed() < LEADER_KNOWN_FOR).then_some(place)
    }

    fn remember(&self, place: Option<usize>) {
        if let Ok(mut leader) = self.leader.lock() {
            *leader = place.map(|place| (place, Instant::now()));
        }
    }
}

impl Error {
    fn note(&mut self, reason: String, in_doubt: bool) {
        *self = Error { reason, in_doubt: self.in_doubt || in_doubt };
    }

    fn note_answer(&mut self, code: StatusCode, body: &[u8]) {
        match serde_json::from_slice(body) {
            Ok(Answer::Unavailable(unavailable)) => self.note(unavailable.reason, false),
            Ok(Answer::Refused { reason }) => self.note(reason, false),
            Ok(Answer::Unknown { reason }) => self.note(reason, true),
            _ => self.note(format!("a keeper answered {code}"), true),
        }
    }
}

fn block_on<T>(work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(|error| Error { reason: error.to_string(), in_doubt: false })?;
    let result = runtime.block_on(work);
    // A name lookup that hangs must not hold up the answer.
    runtime.shutdown_background();
    result
}
