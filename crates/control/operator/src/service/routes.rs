//! The API's paths, and the OpenAPI document that is made from them.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;
use std::time::Instant;

use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use poletop_keeper::Snapshot;
use poletop_trust::{Access, Trust};
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use utoipa::OpenApi;
use utoipa::openapi::RefOr;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::{Caller, Changer, Refusal, admit, refusal};
use super::body::{self, Bounds, Budget, Share};
use super::currency::{self, Currency};
use super::deadline::Times;
use super::overrides::Headcounts;
use super::viewers::Inspectors;
use super::worker::{Asked, Input};
use crate::api::{
    Answer, Change, Facts, History, HistoryQuery, MAX_BODY_BYTES, MAX_ID_BYTES, Programs, Record, SignedChange, Status,
    Unavailable,
};

#[derive(OpenApi)]
#[openapi(info(title = "poletop", description = "The keepers' API. Every call needs an operator's certificate."))]
struct Document;

#[derive(Clone)]
pub struct Api {
    keeper: SyncSender<Input>,
    pub trust: Trust,
    pub inspectors: Arc<Inspectors>,
    pub headcounts: Arc<Headcounts>,
    currency: Arc<Currency>,
    budget: Arc<Budget>,
}

fn paths() -> OpenApiRouter<Api> {
    OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(change))
        .routes(routes!(saved))
        .routes(routes!(facts))
        .routes(routes!(history))
        .routes(routes!(programs))
        .routes(routes!(status))
        .routes(routes!(super::intact::disk_intact))
        .routes(routes!(super::backup::backup))
        .routes(routes!(super::backup::old_records))
        .routes(routes!(super::overrides::overrides))
        .routes(routes!(super::overrides::confirmations))
        .routes(routes!(super::schedules::schedules))
        .routes(routes!(super::schedules::timetable))
        .merge(super::inspect::paths())
}

/// The document that is served at `/openapi.json`.
pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut document = paths().into_openapi();
    let operations = document.paths.paths.values_mut().flat_map(|path| path.get.iter_mut().chain(&mut path.post));
    // A document is invalid unless each response is described. Most need only the name of their status.
    for (status, response) in operations.flat_map(|operation| &mut operation.responses.responses) {
        if let RefOr::T(response) = response
            && response.description.is_empty()
        {
            response.description = status.parse().map_or_else(|_| status.clone(), |it: StatusCode| it.to_string());
        }
    }
    document
}

pub fn router(
    keeper: SyncSender<Input>,
    trust: Trust,
    inspectors: Arc<Inspectors>,
    headcounts: Arc<Headcounts>,
) -> Router {
    let router = Router::from(paths()).route("/openapi.json", get(async |_: Caller| Json(openapi())));
    let router = router.route("/console/{file}", get(super::console::file));
    let router = router.layer(axum::middleware::from_fn_with_state(Arc::<Budget>::default(), super::unsent::limit));
    router.with_state(Api { keeper, trust, inspectors, headcounts, currency: Arc::default(), budget: Arc::default() })
}

/// Saves a change: a deploy, a fact, an override, a rollback, a restore, a shadow program, a new keeper or a revocation.
#[utoipa::path(post, path = "/v1/changes", request_body = SignedChange, params(
    ("poletop-within-ms" = Option<u32>, Header, description = "It is not logged later than this after its connection was opened"),
    ("poletop-age-ms" = Option<u32>, Header, description = "How long before its connection was opened it was first sent. A lift spares overrides given since"),
    ("poletop-dated" = Option<String>, Header, description = "When it was first sent, in ms since 1970, and then any number that names the sender's clock. No lifetime or row counts as ended unless this calendar agrees"),
), responses(
    (status = 200, body = Answer, description = "Saved"),
    (status = 400, body = Answer, description = "Refused: not a well-formed change"),
    (status = 401, body = Answer, description = "The caller is revoked. An earlier attempt may have been saved"),
    (status = 403, body = Answer, description = "Refused: the role or the signature"),
    (status = 422, body = Answer, description = "Refused, with the compiler's message"),
    (status = 503, body = Answer, description = "No effect: ask the leader, or try later"),
    (status = 504, body = Answer, description = "Unknown: send it again with the same id"),
    (status = 507, body = Answer, description = "No effect: the keeper has no memory to read so large a restore"),
))]
async fn change(
    State(api): State<Api>,
    changer: Changer,
    times: Times,
    body: Body,
) -> Result<(StatusCode, Json<Answer>), Refusal> {
    let (signed, share) = api.parse_change(&changer, body).await?;
    if !(1..=MAX_ID_BYTES).contains(&signed.id.len()) {
        return Err(refusal(StatusCode::BAD_REQUEST, format!("a request id has 1 to {MAX_ID_BYTES} bytes")));
    }
    let request = poletop_keeper::Request { dated: times.dated, ..changer.authorize(&api.trust, signed)? };
    let history = super::backup::prepare_to_restore(&request.change, &api).await?;
    Ok(respond(api.ask(|reply| Input::Change(Box::new(Asked { request, times, reply, share, history }))).await?))
}

/// The record of a change, from any keeper that knows it to be saved. It is a second keeper's word for the leader's answer.
#[utoipa::path(get, path = "/v1/changes/{id}", params(("id" = String, Path)), responses(
    (status = 200, body = Record),
    (status = 503, body = Answer, description = "This keeper has no such record. Another may have"),
))]
async fn saved(State(api): State<Api>, _: Caller, Path(id): Path<String>) -> Result<Json<Record>, Refusal> {
    let record = api.ask(|reply| Input::Record(id, reply)).await?;
    record.map(Json).ok_or_else(|| unavailable("this keeper does not know of that change"))
}

/// Every row of every fact.
#[utoipa::path(get, path = "/v1/facts", responses((status = 200, body = Facts), (status = 503, body = Answer)))]
async fn facts(State(api): State<Api>, _: Caller) -> Result<Json<Facts>, Refusal> {
    api.read(|now| Facts {
        not_current: currency::doubt_after_a_loss(&now),
        revision: now.revision.0,
        facts: now.facts(),
    })
    .await
}

/// The audit trail: who changed what, with their signatures.
#[utoipa::path(get, path = "/v1/history", params(HistoryQuery), responses(
    (status = 200, body = History),
    (status = 503, body = Answer),
))]
async fn history(
    State(api): State<Api>,
    _: Caller,
    Query(query): Query<HistoryQuery>,
) -> Result<Json<History>, Refusal> {
    api.history(query).await.map(Json)
}

/// The text of each program in force, and of each shadow.
#[utoipa::path(get, path = "/v1/programs", responses((status = 200, body = Programs), (status = 503, body = Answer)))]
async fn programs(State(api): State<Api>, _: Caller) -> Result<Json<Programs>, Refusal> {
    api.read(|now| Programs::of(&now)).await
}

/// This keeper's own view, which it gives even with no leader.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = Status)))]
async fn status(State(api): State<Api>, _: Caller) -> Result<Response, Refusal> {
    let status = api.ask(Input::Status).await?;
    Ok(currency::mark(Json(&status).into_response(), currency::doubt_of(&status.name, status.role)).await)
}

impl Api {
    pub async fn parse<T: DeserializeOwned>(
        &self,
        by: &Changer,
        body: Body,
        most: Bounds,
    ) -> Result<(T, Share), Refusal> {
        let parsed = self.budget.read(by.name(), body, most).await?;
        // They may have been revoked while they were sending it.
        admit(self, &by.0).await.map(|()| parsed)
    }

    async fn parse_change(&self, by: &Changer, mut body: Body) -> Result<(SignedChange, Share), Refusal> {
        let Some(length) =
            body::length_of_a_large_restore(&body).filter(|_| by.require_in_full(Access::Administer).is_ok())
        else {
            return self.parse(by, body, body::CHANGE).await;
        };
        // An earlier copy of this request may be what takes the memory, and may be saved.
        self.budget.await_all(by.name()).await;
        let bounds = body::bounds_of_a_large_restore(&mut body, length, self.ask(Input::SpareMemory).await?).await?;
        match self.parse(by, body, bounds).await? {
            restore @ (SignedChange { change: Change::Restore { .. }, .. }, _) => Ok(restore),
            _ => Err(body::too_long(MAX_BODY_BYTES)),
        }
    }

    pub async fn ask<T>(&self, input: impl FnOnce(oneshot::Sender<T>) -> Input) -> Result<T, Refusal> {
        let (reply, replied) = oneshot::channel();
        self.keeper.try_send(input(reply)).map_err(|_| unavailable("the keeper is too busy"))?;
        replied.await.map_err(|_| stopping())
    }

    pub async fn history(&self, query: HistoryQuery) -> Result<History, Refusal> {
        let now = self.ask(Input::Read).await?.map_err(|unavailable| respond(Answer::Unavailable(unavailable)))?;
        self.ask(|reply| Input::History(now, query, reply)).await?.map_err(unavailable)
    }

    /// From this keeper's own ledger, with or without a leader. The answer says if that may be out of date.
    pub async fn look<F: Future<Output = Response>>(
        &self,
        answer: impl FnOnce(Snapshot) -> F,
    ) -> Result<Response, Refusal> {
        let ((snapshot, doubt), began) = (self.snapshot().await?, Instant::now());
        let answer = answer(snapshot).await;
        let doubt = match doubt {
            // A keeper that is cut off while it asks the grid finds all of it silent.
            None if began.elapsed() > currency::SHARED_FOR => self.currency.doubt(self).await,
            doubt => doubt,
        };
        Ok(currency::mark(answer, doubt).await)
    }

    /// This keeper's own ledger, and why that may be out of date.
    pub async fn snapshot(&self) -> Result<(Snapshot, currency::Doubt), Refusal> {
        self.snapshot_within(currency::SHARED_FOR).await
    }

    /// With no doubt, it has all that was saved so long before the call.
    pub async fn snapshot_within(&self, time: Duration) -> Result<(Snapshot, currency::Doubt), Refusal> {
        let doubt = self.currency.doubt_within(self, time).await;
        let snapshot = self.ask(Input::Snapshot).await?;
        let doubt = doubt.or_else(|| currency::doubt_after_a_loss(&snapshot));
        Ok((snapshot, doubt))
    }

    /// Linearizable: it shows every change that was saved before the call.
    pub async fn read<T: Send + 'static>(
        &self,
        view: impl FnOnce(Snapshot) -> T + Send + 'static,
    ) -> Result<Json<T>, Refusal> {
        let snapshot = self.ask(Input::Read).await?.map_err(|unavailable| respond(Answer::Unavailable(unavailable)))?;
        tokio::task::spawn_blocking(|| Json(view(snapshot))).await.map_err(|_| stopping())
    }
}

pub fn unavailable(reason: impl Into<String>) -> Refusal {
    respond(Answer::Unavailable(Unavailable { reason: reason.into(), leader: None }))
}

fn stopping() -> Refusal {
    respond(Answer::Unknown { reason: "the keeper is stopping".to_owned() })
}

fn respond(answer: Answer) -> (StatusCode, Json<Answer>) {
    let code = match answer {
        Answer::Saved { .. } => StatusCode::OK,
        Answer::Refused { .. } => StatusCode::UNPROCESSABLE_ENTITY,
        Answer::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        Answer::Unknown { .. } => StatusCode::GATEWAY_TIMEOUT,
    };
    (code, Json(answer))
}
