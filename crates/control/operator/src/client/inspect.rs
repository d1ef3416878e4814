//! Looking inside the cluster: through the leader, or with none, through whichever keeper knows most.

use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use poletop_inspect::api::{
    Checked, Comparison, Deploys, Devices, Draft, GridModel, KeysInUse, Periods, PeriodsQuery, Preview, Reach,
    Relations, Rows, Sites, Texts, Why,
};
use poletop_plan::ProgramName;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::http::Call;
use super::search::Search;
use super::{Client, Error, PAUSE, STATUS_PATIENCE, block_on};
use crate::api::{Answer, Change, ProgramText, is_marked_as_not_current};

/// With no leader, a search for one takes this long, and one is made this often. In between, the best keeper will do.
const SEARCH_FOR: Duration = Duration::from_millis(1_500);
const SEARCH_AFTER: Duration = Duration::from_secs(3);

impl Client {
    pub fn relations(&self) -> Result<Relations, Error> {
        self.look(&Call::get("/v1/relations"))
    }

    /// Those that begin with `key`, in which `_` matches anything.
    pub fn rows(&self, relation: &str, key: &[String]) -> Result<Rows, Error> {
        self.rows_with_any(relation, &[key])
    }

    /// Those that begin with any of these keys. All the keys together must fit in a URL.
    pub fn rows_with_any(&self, relation: &str, keys: &[&[String]]) -> Result<Rows, Error> {
        let quoted = |cell: &String| format!("\"{}\"", cell.replace('"', "\"\""));
        let line = |key: &&[String]| match key {
            [] => "_".to_owned(),
            cells => cells.iter().map(quoted).collect::<Vec<_>>().join(","),
        };
        let lines = keys.iter().map(line).collect::<Vec<_>>().join("\n");
        self.look(&Call::get(format!("/v1/rows/{}?key={}", escape(relation), escape(&lines))))
    }

    /// All, or those of `TABLE:ID`.
    pub fn devices(&self, of: Option<&str>) -> Result<Devices, Error> {
        self.look(&Call::get(of.map_or("/v1/devices".to_owned(), |of| format!("/v1/devices?of={}", escape(of)))))
    }

    /// All, summed by feeder, with the voltages and powers that the program does not declare.
    pub fn all_devices(&self) -> Result<Devices, Error> {
        match self.look(&Call::get("/v1/devices?undeclared=true&summed=true")) {
            // A historian may be upgraded before keepers that cannot sum.
            Err(error) if error.reason.contains("unknown field `summed`") => {
                self.look(&Call::get("/v1/devices?undeclared=true"))
            }
            answer => answer,
        }
    }

    pub fn model(&self) -> Result<GridModel, Error> {
        self.look(&Call::get("/v1/model"))
    }

    /// Unlike another keeper's, it has nothing that was not saved.
    pub fn leaders_model(&self) -> Result<GridModel, Error> {
        self.call(&Call::get("/v1/model"))
    }

    /// The same, with only the files of the program's facts.
    pub fn leaders_facts(&self) -> Result<GridModel, Error> {
        self.call(&Call::get("/v1/model?facts=true"))
    }

    /// The model with only this one of its files. It is the leader's, so that a change can be based on it.
    pub fn model_file(&self, name: &str) -> Result<GridModel, Error> {
        self.call(&Call::get(format!("/v1/model?only={}", escape(name))))
    }

    pub fn why(&self, device: &str) -> Result<Why, Error> {
        self.look(&Call::get(format!("/v1/why/{}", escape(device))))
    }

    pub fn keys(&self) -> Result<KeysInUse, Error> {
        self.look(&Call::get("/v1/keys"))
    }

    pub fn sites(&self) -> Result<Sites, Error> {
        self.look(&Call::get("/v1/sites"))
    }

    /// The others are only counted.
    pub fn troubled_sites(&self) -> Result<Sites, Error> {
        self.look(&Call::get("/v1/sites?troubled=true"))
    }

    pub fn reach(&self, revision: u64) -> Result<Reach, Error> {
        self.look(&Call::get(format!("/v1/reach/{revision}")))
    }

    /// Of this program, or of the only one that has a shadow. Lists at most so many differences.
    pub fn shadow(&self, program: Option<&ProgramName>, most: usize) -> Result<Comparison, Error> {
        let program = program.map(|name| format!("&program={name}")).unwrap_or_default();
        self.look(&Call::get(format!("/v1/shadow?most={most}{program}")))
    }

    pub fn deploys(&self) -> Result<Deploys, Error> {
        self.look(&Call::get("/v1/deploys"))
    }

    pub fn program_at(&self, revision: u64) -> Result<ProgramText, Error> {
        /// Unlike a [`ProgramText`], it may have `not_current` too. A past revision's text is right all the same.
        #[derive(serde::Deserialize)]
        struct Text {
            name: String,
            text: String,
        }
        self.look(&Call::get(format!("/v1/programs/{revision}"))).map(|Text { name, text }| ProgramText { name, text })
    }

    /// All that were in force then.
    pub fn programs_at(&self, revision: u64) -> Result<Vec<ProgramText>, Error> {
        match self.look(&Call::get(format!("/v1/programs/{revision}/all"))) {
            Ok(Texts { programs }) => Ok(programs.into_values().collect()),
            // A historian may be upgraded before keepers that have only one.
            Err(_) if self.status()?.programs.is_empty() => Ok(vec![self.program_at(revision)?]),
            Err(error) => Err(error),
        }
    }

    pub fn check(&self, draft: &Draft) -> Result<Checked, Error> {
        let body = serde_json::to_vec(draft).expect("a draft always encodes").into();
        self.look(&Call::new(hyper::Method::POST, "/v1/check", body))
    }

    /// What a deploy, a rollback or a promotion would do. Nothing is saved.
    pub fn preview(&self, change: &Change) -> Result<Preview, Error> {
        let body = serde_json::to_vec(change).expect("a change always encodes").into();
        self.look(&Call::new(hyper::Method::POST, "/v1/preview", body))
    }

    pub fn periods(&self, query: &PeriodsQuery) -> Result<Periods, Error> {
        let began = Instant::now();
        // It tells the time, and finding a keeper that answers can take seconds.
        self.look_afresh(|| {
            let query = PeriodsQuery { unix_ms: query.unix_ms + began.elapsed().as_millis() as i64, ..query.clone() };
            let body = serde_json::to_vec(&query).expect("a query always encodes").into();
            Call::new(hyper::Method::POST, "/v1/periods", body)
        })
    }

    pub(super) fn look<T: DeserializeOwned>(&self, call: &Call) -> Result<T, Error> {
        self.look_afresh(|| call.clone())
    }

    fn look_afresh<T: DeserializeOwned>(&self, call: impl Fn() -> Call) -> Result<T, Error> {
        block_on(async {
            let deadline = self.give_up_at();
            let mut error = Error { reason: "no keeper was asked".to_owned(), in_doubt: false };
            while Instant::now() < deadline {
                let Some(place) = self.find_any_keeper(deadline, &mut error).await else { continue };
                let keeper = &self.listed().keepers[place];
                let asked = Instant::now();
                match call().make(keeper, &self.profile.credentials, deadline - asked).await {
                    Ok((code, body)) if code.is_server_error() => error.note_answer(code, &body),
                    // An answer that outlasts each search would otherwise be asked for again and again.
                    Ok((_, body))
                        if self.moves_on(place, &body, deadline).await
                            && (self.remembered() != Some(place) || asked.elapsed() < SEARCH_AFTER) =>
                    {
                        continue;
                    }
                    Ok((code, body)) => {
                        let reason = || match serde_json::from_slice(&body) {
                            Ok(Answer::Refused { reason }) => reason,
                            _ => format!("{} answered {code}: {}", keeper.name, String::from_utf8_lossy(&body)),
                        };
                        return serde_json::from_slice(&body).map_err(|_| Error { reason: reason(), in_doubt: false });
                    }
                    Err(failure) => error.note(failure.reason, false),
                }
                self.remember(None);
                sleep(PAUSE).await;
            }
            Err(error)
        })
    }

    /// If a keeper's answer says that it is not current, looks for one that is. Says whether to ask again.
    pub(super) async fn moves_on(&self, place: usize, answer: &[u8], deadline: Instant) -> bool {
        let settled = self.settled.lock().ok().and_then(|settled| *settled);
        let is_the_best = settled.is_some_and(|(best, at)| best == place && at.elapsed() < SEARCH_AFTER);
        if is_the_best || !is_marked_as_not_current(answer) {
            return false;
        }
        self.remember(None);
        let mut error = Error { reason: String::new(), in_doubt: false };
        self.find_any_keeper(deadline.min(Instant::now() + SEARCH_FOR), &mut error).await;
        true
    }

    pub(super) async fn find_any_keeper(&self, deadline: Instant, error: &mut Error) -> Option<usize> {
        if let Some(known) = self.remembered() {
            return Some(known);
        }
        let mut search = Search::default();
        search.run(&self.listed(), deadline.min(Instant::now() + STATUS_PATIENCE)).await;
        error.reason = search.why_no_leader();
        // One that has not heard of the caller's revocation is not the best.
        let best = search.barred_by(&self.listed()).or(search.best().map(|(place, _)| place));
        self.remember(best);
        if let Ok(mut settled) = self.settled.lock() {
            *settled = best.map(|best| (best, Instant::now()));
        }
        best
    }
}

pub fn escape(text: &str) -> impl std::fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
