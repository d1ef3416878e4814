//! The historian's own API, over mutual TLS. Any operator may read. Acknowledging needs the role operate.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use poletop_operator::api::Answer;
use poletop_operator::{Caller, RetiredKeys};
use poletop_trust::Access;
use serde::Deserialize;

use crate::api::{Acknowledge, Alarms, NumberedEvent, Past, Report, ReportQuery, Trend};
use crate::store::Time;
use crate::{Shared, lock, now_ms, past};

const LONGEST_TREND_MINUTES: u32 = 24 * 60;
const LONGEST_NOTE_BYTES: usize = 500;

type Historian = State<Arc<Shared>>;
type Answered<T> = Result<Json<T>, Refusal>;

struct Refusal(StatusCode, String);

/// One who was not revoked when the keepers were last heard.
struct Operator(Caller);

#[derive(Deserialize)]
struct Page {
    last: Option<usize>,
    before: Option<usize>,
}

#[derive(Deserialize)]
struct At {
    at: String,
}

#[derive(Deserialize)]
struct Minutes {
    minutes: u32,
}

pub fn router(shared: Arc<Shared>) -> Router {
    Router::new()
        .route("/historian/alarms", get(alarms))
        .route("/historian/acknowledge", post(acknowledge))
        .route("/historian/events", get(events))
        .route("/historian/why/{device}", get(why))
        .route("/historian/trend/{feeder}", get(trend))
        .route("/historian/report", get(report))
        .with_state(shared)
}

async fn alarms(State(shared): Historian, _: Operator) -> Json<Alarms> {
    let alarms = lock(&shared.book).alarms();
    Json(Alarms { alarms, looked_ms: lock(&shared.seen).looked_ms })
}

/// It does not go to another thread, so that it never waits behind a report.
async fn acknowledge(
    State(shared): Historian,
    operator: Operator,
    Json(request): Json<Acknowledge>,
) -> Answered<Alarms> {
    let Caller { name, access, .. } = &operator.0;
    if *access < Access::Operate {
        let reason = format!("{name} has the role {}, and this needs the role operate", access.word());
        return Err(Refusal(StatusCode::FORBIDDEN, reason));
    }
    if request.note.as_ref().is_some_and(|note| note.len() > LONGEST_NOTE_BYTES) {
        return Err(Refusal(StatusCode::BAD_REQUEST, format!("a note may have {LONGEST_NOTE_BYTES} bytes")));
    }
    lock(&shared.book).acknowledge(now_ms(), name, &request)?;
    Ok(alarms(State(shared), operator).await)
}

async fn events(State(shared): Historian, _: Operator, Query(page): Query<Page>) -> Answered<Vec<NumberedEvent>> {
    Ok(Json(lock(&shared.book).events(page.last.unwrap_or(usize::MAX), page.before.unwrap_or(usize::MAX))?))
}

async fn why(
    State(shared): Historian,
    _: Operator,
    Path(device): Path<String>,
    Query(At { at }): Query<At>,
) -> Answered<Past> {
    from_files(move || {
        let at = past::parse_time(&shared.store, &at, Time(now_ms()))?;
        let past = past::why(&shared.store, &device, at)?;
        // A slip in a name must not pass for a gap.
        let is_unknown = past.is_gap && shared.deployments.newest().is_some_and(|it| !it.has_device(&device));
        anyhow::ensure!(!is_unknown, "there is no device `{device}`, and nothing is recorded of one at that time");
        Ok(past)
    })
    .await
}

async fn trend(
    State(shared): Historian,
    _: Operator,
    Path(feeder): Path<String>,
    Query(Minutes { minutes }): Query<Minutes>,
) -> Answered<Trend> {
    let (now, span_ms) = (now_ms(), i64::from(minutes.min(LONGEST_TREND_MINUTES)) * 60_000);
    let period_s = shared.options.period_s;
    from_files(move || {
        Ok(Trend { period_s, points: past::trend(&shared.store, &feeder, Time(now - span_ms), Time(now))? })
    })
    .await
}

async fn report(State(shared): Historian, _: Operator, Query(query): Query<ReportQuery>) -> Answered<Report> {
    from_files(move || past::report(&shared.store, &query, Time(now_ms()))).await
}

async fn from_files<T: Send + 'static>(work: impl FnOnce() -> anyhow::Result<T> + Send + 'static) -> Answered<T> {
    Ok(Json(tokio::task::spawn_blocking(work).await.map_err(anyhow::Error::from)??))
}

impl FromRequestParts<Arc<Shared>> for Operator {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Operator, Refusal> {
        let refuse = |reason| Refusal(StatusCode::FORBIDDEN, reason);
        let caller = parts.extensions.get::<Option<Caller>>().cloned().flatten();
        let caller = caller.ok_or_else(|| refuse("this needs an operator's certificate".to_owned()))?;
        if shared.revoked.has_retired(caller.key) {
            return Err(refuse(RetiredKeys::refusal(&caller.name)));
        }
        shared.revoked.bars(&caller.name).map_or(Ok(Operator(caller)), |reason| Err(refuse(reason)))
    }
}

impl From<anyhow::Error> for Refusal {
    fn from(error: anyhow::Error) -> Refusal {
        Refusal(StatusCode::UNPROCESSABLE_ENTITY, format!("{error:#}"))
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, Json(Answer::Refused { reason: self.1 })).into_response()
    }
}
