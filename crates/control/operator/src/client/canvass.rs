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
pub struct Canvass<'a> {
    profile: &'a Profile,
    call: Call,
    tell: mpsc::Sender<(usize, Heard)>,
    heard: mpsc::Receiver<(usize, Heard)>,
    callers: JoinSet<()>,
    /// Those that have yet to be called, and when. A large grid has thousands, and nearly every canvass is over by then.
    later: Option<(Vec<usize>, Instant)>,
}

impl<'a> Canvass<'a> {
    /// Keepers go by their places in the profile. Those that are not `first` are called a little later.
    pub fn begin(profile: &'a Profile, path: &str, first: impl Fn(usize) -> bool) -> Self {
        let (first, others): (Vec<_>, Vec<_>) = (0..profile.keepers.len()).partition(|&place| first(place));
        let ((tell, heard), later) = (mpsc::channel(1), Some((others, Instant::now() + ASK_LIKELY_EVERY)));
        let mut canvass = Canvass { profile, call: Call::get(path), tell, heard, callers: JoinSet::new(), later };
        first.into_iter().for_each(|place| canvass.keep_calling(place));
        canvass
    }

    fn keep_calling(&mut self, place: usize) {
        let (keeper, me) = (self.profile.keepers[place].clone(), self.profile.credentials.clone());
        let (tell, call) = (self.tell.clone(), self.call.clone());
        self.callers.spawn(async move {
            loop {
                let heard = call.clone().make(&keeper, &me, ANSWER_WITHIN).await.map_err(|failed| failed.reason);
                let pause = if place < LIKELY || heard.is_ok() { ASK_LIKELY_EVERY } else { ASK_OTHERS_EVERY };
                tell.send((place, heard)).await.ok();
                sleep(pause).await;
            }
        });
    }

    /// `None` once the deadline has passed.
    pub async fn next(&mut self, deadline: Instant) -> Option<(usize, Heard)> {
        if let Some((others, due)) = self.later.take_if(|(_, due)| *due < deadline) {
            if Instant::now() < due
                && let Ok(heard) = timeout_at(due, self.heard.recv()).await
            {
                self.later = Some((others, due));
                return heard;
            }
            others.into_iter().for_each(|place| self.keep_calling(place));
        }
        timeout_at(deadline, self.heard.recv()).await.ok()?
    }
}
