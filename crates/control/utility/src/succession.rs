//! Makes a server that starts wait until no earlier one can still be serving.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::tenure::{Count, HANDOVER, LOOK_BACK, Tenure};

/// In the data folder, once no server with another disk can serve. An operator who knows that may create it.
const MARK: &str = "only-server";
const LOG_AFTER: Duration = Duration::from_secs(5);

pub struct Succession {
    mark: PathBuf,
    has_a_predecessor: bool,
    began: Instant,
    ends: Option<Instant>,
    logged: Option<Count>,
}

impl Succession {
    pub fn new(data: &Path, has_a_predecessor: bool) -> Succession {
        Succession { mark: data.join(MARK), has_a_predecessor, began: Instant::now(), ends: None, logged: None }
    }

    pub fn is_over(&mut self, tenure: &Tenure, gateways: usize) -> bool {
        if self.ends.is_none()
            && let Some(ago) = self.has_been_alone_for(tenure, gateways)
        {
            tenure.note_that_it_is_alone(poletop_edge::now() - ago);
            if let Err(error) = std::fs::write(&self.mark, "") {
                tracing::warn!("cannot write {}: {error}", self.mark.display());
            }
            self.ends = Some(Instant::now() + if self.has_a_predecessor { HANDOVER - ago } else { Duration::ZERO });
        }
        self.ends.is_some_and(|ends| ends <= Instant::now())
    }

    fn has_been_alone_for(&mut self, tenure: &Tenure, gateways: usize) -> Option<Duration> {
        if !self.has_a_predecessor || self.mark.exists() {
            return Some(Duration::ZERO);
        }
        let count = tenure.count(gateways, poletop_edge::now() - LOOK_BACK)?;
        if !count.leaves_too_few() && self.began.elapsed() > LOG_AFTER && self.logged.replace(count) != Some(count) {
            let (Count { taken, all }, mark) = (count, self.mark.display());
            tracing::error!(
                "it serves nothing yet: only {taken} of {all} hosts answer, so the last server may be running with the rest. If that is off, run `touch {mark}`"
            );
        }
        count.leaves_too_few().then_some(LOOK_BACK)
    }
}
