//! Asks all the controllers that could be keepers one question, at once and again and again, so that a silent one delays
//! nothing.

use std::time::Duration;

use hyper::StatusCode;
use hyper::body::Bytes;
use poletop_trust::Profile;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::http::Call;

/// A profile lists the first keepers first. The rest are asked less often, unless they answer.
pub const LIKELY: usize = 5;
const ASK_LIKELY_EVERY: Duration = Duration::from_millis(150);
const ASK_OTHERS_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

/// An answer, or why there was none.
pub type Heard = Result<(StatusCode, Bytes), String>;

/// Dropping it ends the calls.
pub struct Canvass {
    heard: mpsc::Receiver<(usize, Heard)>,
    _callers: JoinSet<()>,
}

impl Canvass {
    /// Keepers go by their places in the profile. Those that are not `first` are called a little later.
    pub fn begin(profile: &Profile, path: &str, first: impl Fn(usize) -> bool) -> Canvass {
        let ((tell, heard), mut callers) = (mpsc::channel(1), JoinSet::new());
        for (place, keeper) in profile.keepers.iter().cloned().enumerate() {
            let (tell, me, call, is_first) = (tell.clone(), profile.credentials.clone(), Call::get(path), first(place));
            callers.spawn(async move {
                if !is_first {
                    sleep(ASK_LIKELY_EVERY).await;
                }
                loop {
                    let heard = call.clone().make(&keeper, &me, ANSWER_WITHIN).await.map_err(|failed| failed.reason);
                    let pause = if place < LIKELY || heard.is_ok() { ASK_LIKELY_EVERY } else { ASK_OTHERS_EVERY };
                    tell.send((place, heard)).await.ok();
                    sleep(pause).await;
                }
            });
        }
        Canvass { heard, _callers: callers }
    }

    /// `None` once the deadline has passed.
    pub async fn next(&mut self, deadline: Instant) -> Option<(usize, Heard)> {
        timeout_at(deadline, self.heard.recv()).await.ok()?
    }
}
