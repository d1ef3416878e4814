//! Logs why clients are refused, since the standard gives the server no way to tell them. No client can flood the log.

use std::collections::HashSet;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::Lfdi;
use crate::identity::digest;
use crate::server::locked;

/// Within this long, a client's cause is logged once.
const PERIOD: Duration = Duration::from_secs(600);
/// In a period, for one client and for all.
const MOST_OF_ONE: usize = 8;
const MOST: usize = 1_000;

pub(crate) struct Complaints(Mutex<(Instant, HashSet<(Lfdi, u64)>)>);

impl Complaints {
    pub(crate) fn new() -> Complaints {
        Complaints(Mutex::new((Instant::now(), HashSet::new())))
    }

    pub(crate) fn note(&self, client: Lfdi, cause: &str) {
        let mut held = locked(&self.0);
        let (began, logged) = &mut *held;
        if began.elapsed() >= PERIOD {
            (*began, *logged) = (Instant::now(), HashSet::new());
        }
        let has_room = logged.len() < MOST && logged.iter().filter(|(its, _)| *its == client).count() < MOST_OF_ONE;
        let is_news = has_room && logged.insert((client, digest(&cause)));
        drop(held);
        if is_news {
            tracing::warn!(%client, cause, "a client is refused");
        }
    }
}
