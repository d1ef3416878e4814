//! Whether this keeper can show that it has all that was saved. A leader can by hearing from a majority, and a follower by asking it.
//!
//! Any keeper answers those who look, since a grid with no leader must still be seen. But one that is cut off does not
//! know what it has missed, so unless it has just shown that, its answers say `not_current`.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::response::Response;
use poletop_keeper::{Role, Snapshot};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::routes::Api;
use super::worker::Input;
use crate::api::mark_as_not_current;

/// Two round trips on mesh radio, which is what a follower needs.
const ANSWER_WITHIN: Duration = Duration::from_millis(2_500);
/// So that viewers, however many, cost the keepers' links two round trips a second at most.
pub const SHARED_FOR: Duration = Duration::from_millis(500);

/// Why this keeper may lack what was saved. `None` if it has shown that it does not.
pub type Doubt = Option<String>;

/// The last answer to that, with when it was asked for, or if it is a doubt, when it came.
#[derive(Default)]
pub struct Currency(Mutex<Option<(Instant, Doubt)>>);

impl Currency {
    /// With no doubt, a snapshot that is taken after this has all that was saved [`SHARED_FOR`] before the call.
    pub async fn doubt(&self, api: &Api) -> Doubt {
        self.doubt_within(api, SHARED_FOR).await
    }

    /// With no time at all, it rests on no clock, which may have stood still while this keeper's machine was paused.
    pub async fn doubt_within(&self, api: &Api, time: Duration) -> Doubt {
        let (asked, mut last) = (Instant::now(), self.0.lock().await);
        let serves =
            |(at, doubt): &&(Instant, Doubt)| asked < *at + if doubt.is_none() { time } else { Duration::ZERO };
        if let Some((_, doubt)) = last.as_ref().filter(serves) {
            return doubt.clone();
        }
        let began = Instant::now();
        let (at, doubt) = match timeout(ANSWER_WITHIN, api.ask(Input::ReadAnywhere)).await {
            Ok(Ok(Ok(_))) => (began, None),
            Ok(Ok(Err(unavailable))) => (Instant::now(), Some(because(&unavailable.reason))),
            Ok(Err(_)) | Err(_) => (Instant::now(), Some(because("too few of the other keepers answer this one"))),
        };
        last.insert((at, doubt)).1.clone()
    }
}

/// For a status, which is asked for often and must come at once.
pub fn doubt_of(name: &str, role: Role) -> Doubt {
    (!matches!(role, Role::Leader | Role::Follower)).then(|| because(&format!("{name} is {role}")))
}

/// All the keepers agree then, and are all behind the grid.
pub fn doubt_after_a_loss(snapshot: &Snapshot) -> Doubt {
    let why = "the keepers have lost saved changes, so their program and facts may not be those in force";
    snapshot.has_lost_changes.then(|| why.to_owned())
}

fn because(reason: &str) -> String {
    format!("{reason}, so it may lack the newest program and facts, or be cut off from the grid")
}

/// The response must be a JSON object that is already in memory.
pub async fn mark(response: Response, doubt: Doubt) -> Response {
    let Some(why) = doubt else { return response };
    let (head, body) = response.into_parts();
    let object = to_bytes(body, usize::MAX).await.expect("the body is in memory");
    Response::from_parts(head, Body::from(mark_as_not_current(&object, &why)))
}
