//! Overrides, and the way that a stop is sent.

use std::time::Duration;

use hyper::StatusCode;
use poletop_keeper::Request;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::http::Call;
use super::{Client, Error, FIRST_WAIT, STATUS_PATIENCE, escape};
use crate::api::{Answer, Change, Confirmations, Overrides};

impl Client {
    pub fn overrides(&self) -> Result<Overrides, Error> {
        self.look(&Call::get("/v1/overrides"))
    }

    /// Of the override with this id. It waits for any devices that are slow to confirm.
    pub fn confirmations(&self, id: &str) -> Result<Confirmations, Error> {
        self.look(&Call::get(format!("/v1/overrides/{}/confirmations", escape(id))))
    }

    /// The same, as it stands after this long at most. It names only so many devices.
    pub fn confirmations_within(&self, id: &str, wait: Duration, most: usize) -> Result<Confirmations, Error> {
        let (id, wait_ms) = (escape(id), wait.as_millis());
        self.look(&Call::get(format!("/v1/overrides/{id}/confirmations?wait_ms={wait_ms}&most={most}")))
    }

    /// That of the override which this operator makes by sending the change under this request id.
    pub fn id_of_override(&self, request_id: &str, change: &Change) -> String {
        let request =
            Request { operator: self.identity().name.clone(), ..Request::unsigned(request_id, change.clone()) };
        request.subject().to_string()
    }

    /// A stop goes to every keeper at once, since any of them passes it on. Once one has, the next leader will save it, so
    /// there is no waiting for longer than an election.
    pub(super) async fn send_stop(&self, call: &Call, deadline: Instant) -> Result<(usize, Answer), Error> {
        let (mut calls, mut passed_on, mut was_sent) = (JoinSet::new(), None, false);
        for (place, keeper) in self.listed().keepers.iter().cloned().enumerate() {
            let (call, credentials, wait) =
                (call.clone(), self.profile.credentials.clone(), FIRST_WAIT.min(self.patience));
            calls.spawn(async move { (place, call.make(&keeper, &credentials, wait).await) });
        }
        let mut refused = None;
        while let Some(Ok((place, outcome))) = calls.join_next().await {
            match outcome.map(|(code, body)| (code, serde_json::from_slice(&body))) {
                Ok((_, Ok(saved @ Answer::Saved { .. }))) => {
                    // That keeper may be a stolen one, so the others must still get theirs.
                    calls.detach_all();
                    self.remember(Some(place));
                    return Ok((place, saved));
                }
                Ok((_, Ok(Answer::Unknown { reason }))) => passed_on = Some(reason),
                Ok((code, Ok(answer @ Answer::Refused { .. }))) if code != StatusCode::UNAUTHORIZED => {
                    refused = Some((place, answer))
                }
                Ok(_) => {}
                Err(failure) => was_sent |= failure.was_sent,
            }
        }
        if let Some(refused) = refused.filter(|_| passed_on.is_none()) {
            return Ok(refused);
        }
        let deadline = if passed_on.is_some() { deadline.min(Instant::now() + STATUS_PATIENCE) } else { deadline };
        self.ask_leader(call, deadline).await.map_err(|error| match passed_on {
            Some(reason) => Error { reason, in_doubt: true },
            None => Error { in_doubt: error.in_doubt || was_sent, ..error },
        })
    }
}
