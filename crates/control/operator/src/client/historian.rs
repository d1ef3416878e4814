//! Calls to the historian, which holds history and alarms. It is not a keeper, and answers when no keeper does.

use hyper::body::Bytes;
use hyper::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::http::{Call, Connection};
use super::{Client, Error, block_on};
use crate::api::Answer;

/// Where the historian listens, and is looked for, unless something says otherwise.
pub const USUAL_HISTORIAN: &str = "127.0.0.1:7450";

impl Client {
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
