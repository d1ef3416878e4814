//! The operators' questions that need a compile or a run of the reference, and how a compiler process answers each.

use std::time::SystemTime;

use poletop_inspect::api::{Draft, ModelQuery, PeriodsQuery, ShadowQuery};
use poletop_inspect::{Error, Inspector};
use poletop_keeper::Snapshot;
use serde::{Deserialize, Serialize};

use crate::service::viewers::{Encoded, STATIC_MS};

const WHY_MS: u32 = 1_000;

/// Each stands for one path of the API.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Relations,
    Keys,
    Rows {
        relation: String,
        key: Option<String>,
    },
    Devices {
        of: Option<String>,
        undeclared: bool,
    },
    Feeders {
        undeclared: bool,
    },
    Model(ModelQuery),
    Why {
        device: String,
    },
    Sites {
        troubled: bool,
    },
    Reach {
        revision: u64,
    },
    Shadow(ShadowQuery),
    Check(Draft),
    /// Of a change, in JSON, since the pipe's own format cannot carry one.
    Preview(String),
    /// With when it arrived, by this board's calendar.
    Periods(PeriodsQuery, SystemTime),
}

impl Question {
    pub(super) fn answer(&self, inspector: &Inspector, now: &Snapshot) -> Encoded {
        match self {
            Question::Relations => encode(inspector.relations(now), |_| STATIC_MS),
            Question::Keys => encode(inspector.keys(now), |_| 0),
            Question::Rows { relation, key } => {
                encode(inspector.rows(now, relation, key.as_deref()), |rows| rows.freshness.refresh_ms)
            }
            Question::Devices { of, undeclared } => {
                encode(inspector.devices(now, of.as_deref(), *undeclared), |it| it.freshness.refresh_ms)
            }
            Question::Feeders { undeclared } => {
                encode(inspector.feeders(now, *undeclared), |it| it.freshness.refresh_ms)
            }
            Question::Model(query) => encode(inspector.model(now, query), |_| STATIC_MS),
            Question::Why { device } => encode(inspector.why(now, device), |_| WHY_MS),
            Question::Sites { troubled } => encode(inspector.sites(now, *troubled), |sites| sites.refresh_ms),
            Question::Reach { revision } => encode(inspector.reach(now, *revision), |reach| reach.refresh_ms),
            Question::Shadow(ShadowQuery { program, most }) => {
                encode(inspector.shadow(now, program.as_ref(), *most), |it| it.freshness.refresh_ms)
            }
            Question::Periods(query, arrived) => encode(inspector.periods(now, query, *arrived), |_| 0),
            Question::Check(draft) => encode(Ok(poletop_inspect::check(now, draft)), |_| 0),
            Question::Preview(change) => {
                let change = serde_json::from_str(change).map_err(|error| Error::Refused(error.to_string()));
                encode(change.and_then(|change| inspector.preview(now, change)), |_| 0)
            }
        }
    }
}

fn encode<T: Serialize>(answer: Result<T, Error>, good_for_ms: impl FnOnce(&T) -> u32) -> Encoded {
    Encoded::of(answer.map(|answer| (good_for_ms(&answer), answer)))
}
