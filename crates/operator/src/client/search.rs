//! Finding the leader among all the controllers that could be keepers.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_keeper::{Role, Status};
use poletop_trust::{Credentials, KeeperApi, Profile};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::http::Call;

/// A profile lists the first keepers first. The rest are called a little later, and less often.
const LIKELY: usize = 5;
const ASK_LIKELY_EVERY: Duration = Duration::from_millis(150);
const ASK_OTHERS_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// What each keeper last said, or why it said nothing, by its place in the profile.
#[derive(Default)]
pub struct Search(BTreeMap<usize, Result<Status, String>>);

impl Search {
    /// Asks them all at once and again and again, so that a silent one delays nothing. Returns the leader's place.
    pub async fn run(&mut self, profile: &Profile, deadline: Instant) -> Option<usize> {
        let (tell, mut heard) = mpsc::channel(1);
        let mut callers = JoinSet::new();
        for (place, keeper) in profile.keepers.iter().cloned().enumerate() {
            let (tell, me) = (tell.clone(), profile.credentials.clone());
            callers.spawn(async move {
                if place >= LIKELY {
                    sleep(ASK_LIKELY_EVERY).await;
                }
                loop {
                    let status = ask(&keeper, &me).await;
                    let pause = if place < LIKELY || status.is_ok() { ASK_LIKELY_EVERY } else { ASK_OTHERS_EVERY };
                    tell.send((place, status)).await.ok();
                    sleep(pause).await;
                }
            });
        }
        loop {
            let (place, status) = timeout_at(deadline, heard.recv()).await.ok()??;
            let leads = status.as_ref().is_ok_and(|status| status.role == Role::Leader);
            self.0.insert(place, status);
            if leads {
                return Some(place);
            }
        }
    }

    /// The leader's, or else that of the keeper that knows most, with its place.
    pub fn best(&self) -> Option<(usize, &Status)> {
        let answers = self.0.iter().filter_map(|(&place, heard)| Some((place, heard.as_ref().ok()?)));
        answers.max_by_key(|(_, status)| (status.role == Role::Leader, status.role != Role::Dormant, status.revision))
    }

    pub fn why_no_leader(&self) -> String {
        let lines = self.0.iter().filter_map(|(&place, heard)| match heard {
            Ok(status) => Some(format!("\n  {} is {}", status.name, status.role)),
            Err(reason) => (place < LIKELY).then(|| format!("\n  {reason}")),
        });
        lines.fold("no keeper is leading".to_owned(), |text, line| text + &line)
    }
}

async fn ask(keeper: &KeeperApi, me: &Credentials) -> Result<Status, String> {
    let (code, body) = Call::get("/v1/status").make(keeper, me, ANSWER_WITHIN).await.map_err(|failed| failed.reason)?;
    serde_json::from_slice(&body).map_err(|_| format!("{}: {code}", keeper.name))
}
