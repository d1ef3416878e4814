//! Calls made for a console. It polls, so it wants news of a failure soon, and no handshake for each call.

use std::sync::{MutexGuard, PoisonError};

use hyper::body::Bytes;
use hyper::{Method, StatusCode};

use super::http::{Call, Connection};
use super::{Client, Error, STATUS_PATIENCE};

/// A browser has no more calls than this under way.
const MOST_IDLE: usize = 6;

impl Client {
    /// Gives a keeper's answer as it came. The call may be made twice, so it must be harmless to repeat.
    pub async fn relay(&self, method: Method, path: String, body: Bytes) -> Result<(StatusCode, Bytes), Error> {
        let call = Call::new(method, path, body);
        let mut error = Error { reason: "no keeper was asked".to_owned(), in_doubt: false };
        // Once to the keeper that answered last time, and once to the best that a new search finds.
        for is_first in [true, false] {
            let Some(place) = self.find_any_keeper(self.give_up_at(), &mut error).await else { break };
            match self.exchange(place, call.clone()).await {
                Ok((code, body)) if code.is_server_error() => error.note_answer(code, &body),
                // The connection may be from before the profile had a new key.
                Ok((code @ StatusCode::UNAUTHORIZED, body)) if is_first => error.note_answer(code, &body),
                Ok((_, body)) if is_first && self.moves_on(place, &body, self.give_up_at()).await => continue,
                Ok(answer) => return Ok(answer),
                Err(reason) => error.note(reason, false),
            }
            self.remember(None);
            self.idle().clear();
        }
        Err(error)
    }

    async fn exchange(&self, place: usize, call: Call) -> Result<(StatusCode, Bytes), String> {
        let idle = std::iter::from_fn(|| self.idle().pop()).find(|(to, it)| *to == place && !it.is_closed());
        let mut connection = match idle {
            Some((_, connection)) => connection,
            None => Connection::open(&self.listed().keepers[place], &self.profile.credentials, self.patience).await?,
        };
        // Only a status is sure to come at once, so only that can tell a paused keeper from a long piece of work.
        let answer = match call.path.as_str() {
            "/v1/status" => connection.send(call, STATUS_PATIENCE).await.inspect_err(|_| self.lost.notify_waiters())?,
            _ => tokio::select! {
                () = self.lost.notified(), if call.method == Method::GET => return Err("the keeper has stopped answering".into()),
                answer = connection.send(call.clone(), self.patience) => answer?,
            },
        };
        let mut idle = self.idle();
        idle.truncate(MOST_IDLE - 1);
        idle.push((place, connection));
        Ok(answer)
    }

    fn idle(&self) -> MutexGuard<'_, Vec<(usize, Connection)>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
