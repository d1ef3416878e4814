//! Finding the leader among all the controllers that could be keepers.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_keeper::{Answer, Role, Status};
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

/// What each keeper last said, by its place in the profile.
#[derive(Default)]
pub struct Search(BTreeMap<usize, Result<Status, NoStatus>>);

enum NoStatus {
    Failed(String),
    /// The caller is revoked, so it is no use asking again.
    Barred(String),
}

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
            let is_barred = matches!(status, Err(NoStatus::Barred(_)));
            self.0.insert(place, status);
            if leads || is_barred {
                return leads.then_some(place);
            }
        }
    }

    /// The leader's, or else that of the keeper that knows most, with its place.
    pub fn best(&self) -> Option<(usize, &Status)> {
        let answers = self.0.iter().filter_map(|(&place, heard)| Some((place, heard.as_ref().ok()?)));
        answers.max_by_key(|(_, status)| (status.role == Role::Leader, status.role != Role::Dormant, status.revision))
    }

    /// With no leader it has everyone's alarms, since the keeper that knows most may not be the one in trouble.
    pub fn status(&self) -> Option<Status> {
        let mut status = self.best()?.1.clone();
        if status.role != Role::Leader {
            for alarm in self.0.values().flatten().flat_map(|other| &other.alarms) {
                if !status.alarms.contains(alarm) {
                    status.alarms.push(alarm.clone());
                }
            }
        }
        Some(status)
    }

    pub fn why_no_leader(&self) -> String {
        let mut text = "no keeper is leading".to_owned();
        for (&place, heard) in &self.0 {
            match heard {
                Ok(status) => text += &format!("\n  {} is {}", status.name, status.role),
                Err(NoStatus::Failed(reason)) if place < LIKELY => text += &format!("\n  {reason}"),
                Err(NoStatus::Failed(_)) => {}
                Err(NoStatus::Barred(reason)) => return reason.clone(),
            }
        }
        text
    }
}

async fn ask(keeper: &KeeperApi, me: &Credentials) -> Result<Status, NoStatus> {
    let answer = Call::get("/v1/status").make(keeper, me, ANSWER_WITHIN).await;
    let (code, body) = answer.map_err(|failed| NoStatus::Failed(failed.reason))?;
    serde_json::from_slice(&body).map_err(|_| match serde_json::from_slice(&body) {
        Ok(Answer::Refused { reason }) => NoStatus::Barred(reason),
        _ => NoStatus::Failed(format!("{}: {code}", keeper.name)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heard(name: &str, role: Role, revision: u64, alarms: &[&str]) -> Result<Status, NoStatus> {
        Ok(Status {
            name: name.into(),
            role,
            leader: None,
            revision,
            program: None,
            shadow: None,
            keepers: Vec::new(),
            revoked: Vec::new(),
            compiling: Vec::new(),
            revoked_operators: Vec::new(),
            alarms: alarms.iter().map(|&alarm| alarm.into()).collect(),
        })
    }

    #[test]
    fn with_no_leader_the_status_has_each_keepers_alarms_once() {
        let answers = [
            heard("a", Role::DiskFailed, 1, &["a is full", "a loss"]),
            Err(NoStatus::Failed("b is silent".into())),
            heard("c", Role::Electing, 2, &["a loss"]),
        ];
        let status = Search(answers.into_iter().enumerate().collect()).status().unwrap();
        assert_eq!(status.name, "c");
        assert_eq!(status.alarms, ["a loss", "a is full"]);
    }
}
