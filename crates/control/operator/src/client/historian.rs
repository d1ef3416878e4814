//! Calls to the historian, which holds history and alarms. It is not a keeper, and answers when no keeper does.

use std::time::Duration;

use hyper::body::Bytes;
use hyper::{Method, StatusCode};
use poletop_plan::KeyId;
use poletop_trust::Identity;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::http::{Call, Connection};
use super::search::Search;
use super::{Client, Error, block_on};
use crate::api::Answer;

/// Where the historian listens, and is looked for, unless something says otherwise.
pub const USUAL_HISTORIAN: &str = "127.0.0.1:7450";
/// The keepers are given this long to say that its key is revoked, since alarms must be read while they are gone.
const CHECK_WITHIN: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_secs(30);

impl Client {
    /// Only a leader that another keeper bears out is believed.
    async fn objection_to_historian(&self, (Identity { name, .. }, key): &(Identity, KeyId)) -> Option<String> {
        if self.historian.lock().ok()?.is_some_and(|(known, at)| known == *key && at.elapsed() < CHECK_EVERY) {
            return None;
        }
        let mut search = Search::default();
        if let Some(status) = search.run(&self.listed(), Instant::now() + CHECK_WITHIN).await.and(search.status())
            && (status.revoked_operators.contains(name)
                || status.retired_keys.iter().any(|it| it.floor().retires(*key)))
        {
            return Some(format!(
                "the historian shows a key of {name} that is revoked or retired: give it a current profile"
            ));
        }
        *self.historian.lock().ok()? = Some((*key, Instant::now()));
        None
    }

    /// Gives the historian's answer as it came.
    pub async fn relay_to_historian(
        &self,
        method: Method,
        path: String,
        body: Bytes,
    ) -> Result<(StatusCode, Bytes), Error> {
        let address = self.profile.historian.as_deref().unwrap_or(USUAL_HISTORIAN);
        let hint = "Start one with `poletop historian`, or say where it is with --historian";
        let connection = Connection::to_historian(address, &self.profile.credentials).await;
        let mut connection = connection.map_err(|why| Error { reason: format!("{why}. {hint}"), in_doubt: false })?;
        if let Some(reason) = self.objection_to_historian(&connection.peer).await {
            return Err(Error { reason, in_doubt: false });
        }
        let answer = connection.send(Call::new(method, path, body), self.patience).await;
        answer.map_err(|reason| Error { reason, in_doubt: true })
    }

    pub fn ask_historian<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.call_historian(Method::GET, path, Bytes::new())
    }

    pub fn tell_historian<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        self.call_historian(Method::POST, path, serde_json::to_vec(body).expect("a request always encodes").into())
    }

    fn call_historian<T: DeserializeOwned>(&self, method: Method, path: &str, body: Bytes) -> Result<T, Error> {
        let (code, body) = block_on(self.relay_to_historian(method, path.to_owned(), body))?;
        let reason = || match serde_json::from_slice(&body) {
            Ok(Answer::Refused { reason }) => reason,
            _ => format!("the historian answered {code}: {}", String::from_utf8_lossy(&body)),
        };
        serde_json::from_slice(&body).map_err(|_| Error { reason: reason(), in_doubt: false })
    }
}
