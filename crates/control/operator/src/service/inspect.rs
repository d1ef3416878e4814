//! The paths for looking inside the cluster. Any keeper serves them, from its own ledger, with or without a leader.

use axum::Json;
use axum::extract::rejection::JsonRejection;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use poletop_inspect::Inspector;
use poletop_inspect::api::{
    Checked, Comparison, Deploys, Devices, DevicesQuery, Draft, GridModel, ModelQuery, Relations, Rows, RowsQuery,
    ShadowQuery, Sites, Why,
};
use poletop_keeper::Snapshot;
use serde::Serialize;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::{Caller, Changer, Refusal, refusal};
use super::routes::Api;
use super::viewers::Worked;
use super::worker::Input;
use crate::api::{Answer, ProgramText};

/// For what changes only with the revision, which is part of the question.
const STATIC_MS: u32 = 2_000;
const WHY_MS: u32 = 1_000;

type Looked = Result<Response, Refusal>;

pub fn paths() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(relations))
        .routes(routes!(rows))
        .routes(routes!(devices))
        .routes(routes!(model))
        .routes(routes!(why))
        .routes(routes!(sites))
        .routes(routes!(shadow))
        .routes(routes!(deploys))
        .routes(routes!(program))
        .routes(routes!(check))
}

/// The relations of the program in force.
#[utoipa::path(get, path = "/v1/relations", responses((status = 200, body = Relations), (status = 422, body = Answer)))]
async fn relations(State(api): State<Api>, _: Caller, uri: Uri) -> Looked {
    look(api, uri, |inspector, now| Ok((STATIC_MS, inspector.relations(now)?))).await
}

/// The live rows of any relation, as if the grid were one database.
#[utoipa::path(get, path = "/v1/rows/{relation}", params(("relation" = String, Path), RowsQuery), responses(
    (status = 200, body = Rows),
    (status = 404, body = Answer, description = "No such relation, or no such id in the key"),
    (status = 422, body = Answer),
))]
async fn rows(
    State(api): State<Api>,
    _: Caller,
    uri: Uri,
    Path(relation): Path<String>,
    Query(query): Query<RowsQuery>,
) -> Looked {
    look(api, uri, move |inspector, now| {
        inspector.rows(now, &relation, query.key.as_deref()).map(|rows| (rows.freshness.refresh_ms, rows))
    })
    .await
}

/// The latest readings and the setpoints in force, of all devices or some.
#[utoipa::path(get, path = "/v1/devices", params(DevicesQuery), responses(
    (status = 200, body = Devices),
    (status = 404, body = Answer),
    (status = 422, body = Answer),
))]
async fn devices(State(api): State<Api>, _: Caller, uri: Uri, Query(query): Query<DevicesQuery>) -> Looked {
    look(api, uri, move |inspector, now| {
        inspector.devices(now, query.of.as_deref()).map(|devices| (devices.freshness.refresh_ms, devices))
    })
    .await
}

/// The grid model in force.
#[utoipa::path(get, path = "/v1/model", params(ModelQuery), responses(
    (status = 200, body = GridModel),
    (status = 404, body = Answer),
    (status = 422, body = Answer),
))]
async fn model(State(api): State<Api>, _: Caller, uri: Uri, Query(query): Query<ModelQuery>) -> Looked {
    look(api, uri, move |inspector, now| Ok((STATIC_MS, inspector.model(now, query.only.as_deref())?))).await
}

/// Why a device has its setpoints. It takes a second or two.
#[utoipa::path(get, path = "/v1/why/{device}", params(("device" = String, Path)), responses(
    (status = 200, body = Why),
    (status = 404, body = Answer),
    (status = 422, body = Answer),
))]
async fn why(State(api): State<Api>, _: Caller, uri: Uri, Path(device): Path<String>) -> Looked {
    look(api, uri, move |inspector, now| Ok((WHY_MS, inspector.why(now, &device)?))).await
}

/// Who holds each site, and what is stale or unreachable.
#[utoipa::path(get, path = "/v1/sites", responses((status = 200, body = Sites), (status = 422, body = Answer)))]
async fn sites(State(api): State<Api>, _: Caller, uri: Uri) -> Looked {
    look(api, uri, |inspector, now| inspector.sites(now).map(|sites| (sites.refresh_ms, sites))).await
}

/// How the shadow program's setpoints would differ, on live readings.
#[utoipa::path(get, path = "/v1/shadow", params(ShadowQuery), responses(
    (status = 200, body = Comparison),
    (status = 404, body = Answer, description = "There is no shadow program"),
    (status = 422, body = Answer, description = "It no longer fits the grid model or the facts"),
))]
async fn shadow(State(api): State<Api>, _: Caller, uri: Uri, Query(query): Query<ShadowQuery>) -> Looked {
    look(api, uri, move |inspector, now| inspector.shadow(now, query.most).map(|it| (it.freshness.refresh_ms, it)))
        .await
}

/// The deploys that the keepers still have.
#[utoipa::path(get, path = "/v1/deploys", responses((status = 200, body = Deploys)))]
async fn deploys(State(api): State<Api>, _: Caller, uri: Uri) -> Looked {
    look(api, uri, |_, now| Ok((STATIC_MS, poletop_inspect::deploys(now)))).await
}

/// The text of the program that was in force at a revision.
#[utoipa::path(get, path = "/v1/programs/{revision}", params(("revision" = u64, Path)), responses(
    (status = 200, body = ProgramText),
    (status = 404, body = Answer),
))]
async fn program(State(api): State<Api>, _: Caller, uri: Uri, Path(revision): Path<u64>) -> Looked {
    look(api, uri, move |_, now| Ok((STATIC_MS, poletop_inspect::program_at(now, revision)?))).await
}

/// Checks a draft and, if asked, plans it. Nothing is saved. It needs the role operate, since compiling is real work.
#[utoipa::path(post, path = "/v1/check", request_body = Draft, responses(
    (status = 200, body = Checked, description = "Whether or not it is accepted"),
    (status = 400, body = Answer),
    (status = 403, body = Answer),
))]
async fn check(State(api): State<Api>, _: Changer, body: Result<Json<Draft>, JsonRejection>) -> Looked {
    let Json(draft) = body.map_err(|error| refusal(StatusCode::BAD_REQUEST, error.body_text()))?;
    look(api, format!("{draft:?}"), move |_, now| Ok((0, poletop_inspect::check(now, &draft)))).await
}

async fn look<T: Serialize>(
    api: Api,
    question: impl std::fmt::Display,
    work: impl FnOnce(&Inspector, &Snapshot) -> Worked<T> + Send + 'static,
) -> Looked {
    let snapshot = api.ask(Input::Snapshot).await?;
    let question = format!("{} {question}", snapshot.revision);
    Ok(api.viewers.answer(question, move |inspector| work(inspector, &snapshot)).await)
}
