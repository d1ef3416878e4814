//! Gets a leader from a bare majority of the keepers, on the administrator's word for their disks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hyper::Method;
use hyper::body::Bytes;
use poletop_keeper::{Role, Status};
use poletop_trust::{KeeperApi, Profile};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::http::Call;
use super::search::Search;
use super::{Client, Error, FIRST_WAIT, block_on};

/// For each keeper. The second is for a lost packet, or a narrow path.
const TRIES: u32 = 2;
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

fn refused(reason: String) -> Error {
    Error { reason, in_doubt: false }
}

impl Client {
    /// Gives the word that none of these keepers' disks was put back from a copy, and then the status of the leader.
    pub fn recover(&self, intact: &BTreeSet<String>) -> Result<Status, Error> {
        let (before, profile) = (self.status()?, self.listed());
        if before.role == Role::Leader {
            return Ok(before);
        }
        let (seated, mut words) = (Vec::from_iter(before.keepers.iter().map(|it| it.name.as_str())), Vec::new());
        for name in intact {
            let keeper = profile.keepers.iter().find(|it| it.name == *name).filter(|_| seated.contains(&&**name));
            let unknown = || refused(format!("`{name}` is not one of the keepers, which are {}", seated.join(", ")));
            words.push(give_word(keeper.ok_or_else(unknown)?.clone(), profile.clone()));
        }
        // During a change of seats more are listed than a majority is of.
        let needed = before.keepers.iter().filter(|it| !it.leaving).count() / 2 + 1;
        if intact.len() < needed {
            return Err(refused(format!("it takes {needed} of the keepers, which are {}", seated.join(", "))));
        }
        block_on(async {
            let failures =
                Vec::from_iter(JoinSet::from_iter(words).join_all().await.into_iter().filter_map(Result::err));
            if intact.len() - failures.len() < needed {
                let reasons = Vec::from_iter(BTreeSet::from_iter(failures)).join("\n  ");
                return Err(refused(format!("fewer than {needed} keepers have taken your word:\n  {reasons}")));
            }
            let mut search = Search::default();
            let leader = search.run(&profile, Instant::now() + self.patience).await;
            let status = search.status();
            let alarms = status.iter().flat_map(|it| &it.alarms).map(|alarm| format!("\n  {alarm}"));
            let why = search.why_no_leader() + &String::from_iter(alarms);
            leader.and(status).ok_or(Error { reason: why, in_doubt: true })
        })
    }
}

async fn give_word(keeper: KeeperApi, profile: Arc<Profile>) -> Result<(), String> {
    let mut error = refused(String::new());
    for _ in 0..TRIES {
        match Call::new(Method::POST, "/v1/disk-intact", Bytes::new())
            .make(&keeper, &profile.credentials, FIRST_WAIT)
            .await
        {
            Ok((code, _)) if code.is_success() => return Ok(()),
            Ok((code, body)) => error.note_answer(code, &body),
            Err(failure) => error.note(failure.reason, false),
        }
        sleep(BETWEEN_TRIES).await;
    }
    Err(error.reason)
}
