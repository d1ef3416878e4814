//! The paths for looking inside the cluster. Any keeper serves them, from its own ledger, with or without a leader.

use axum::Json;
use axum::body::Body;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use poletop_inspect::api::{
    Checked, Comparison, Deploys, Devices, DevicesQuery, Draft, GridModel, KeysInUse, ModelQuery, Periods,
    PeriodsQuery, Preview, Reach, Relations, Rows, RowsQuery, ShadowQuery, Sites, SitesQuery, Texts, Why,
};
use poletop_trust::Access;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::auth::{Caller, Changer, Refusal, refusal};
use super::body;
use super::compiler::Question;
use super::routes::Api;
use super::viewers::Encoded;
use crate::api::{Answer, Change, ProgramText};

type Looked = Result<Response, Refusal>;

pub fn paths() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(relations))
        .routes(routes!(rows))
        .routes(routes!(devices))
        .routes(routes!(model))
        .routes(routes!(why))
        .routes(routes!(sites))
        .routes(routes!(reach))
        .routes(routes!(keys))
        .routes(routes!(shadow))
        .routes(routes!(preview))
        .routes(routes!(periods))
        .routes(routes!(deploys))
        .routes(routes!(program))
        .routes(routes!(all_programs))
        .routes(routes!(check))
}

/// The relations of the programs in force.
#[utoipa::path(get, path = "/v1/relations", responses((status = 200, body = Relations), (status = 422, body = Answer)))]
async fn relations(State(api): State<Api>, _: Caller) -> Looked {
    look(api, Question::Relations).await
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
    Path(relation): Path<String>,
    Query(query): Query<RowsQuery>,
) -> Looked {
    look(api, Question::Rows { relation, key: query.key }).await
}

/// The latest readings and the setpoints in force, of all devices or some.
#[utoipa::path(get, path = "/v1/devices", params(DevicesQuery), responses(
    (status = 200, body = Devices),
    (status = 404, body = Answer),
    (status = 422, body = Answer),
))]
async fn devices(State(api): State<Api>, _: Caller, Query(query): Query<DevicesQuery>) -> Looked {
    let DevicesQuery { of, undeclared, summed } = query;
    if summed && of.is_some() {
        return Err(refusal(StatusCode::BAD_REQUEST, "`summed` is for the whole grid, so it takes no `of`"));
    }
    look(api, if summed { Question::Feeders { undeclared } } else { Question::Devices { of, undeclared } }).await
}

/// The grid model in force.
#[utoipa::path(get, path = "/v1/model", params(ModelQuery), responses(
    (status = 200, body = GridModel),
    (status = 404, body = Answer),
    (status = 422, body = Answer),
))]
async fn model(State(api): State<Api>, _: Caller, Query(query): Query<ModelQuery>) -> Looked {
    look(api, Question::Model(query)).await
}

/// Why a device has its setpoints. It takes a second or two.
#[utoipa::path(get, path = "/v1/why/{device}", params(("device" = String, Path)), responses(
    (status = 200, body = Why),
    (status = 404, body = Answer),
    (status = 422, body = Answer),
))]
async fn why(State(api): State<Api>, _: Caller, Path(device): Path<String>) -> Looked {
    look(api, Question::Why { device }).await
}

/// Asks every controller, and every gateway that the program uses, which generation of key it has.
#[utoipa::path(get, path = "/v1/keys", responses((status = 200, body = KeysInUse), (status = 422, body = Answer)))]
async fn keys(State(api): State<Api>, _: Caller) -> Looked {
    look(api, Question::Keys).await
}

/// Who holds each site, and what is stale or unreachable.
#[utoipa::path(get, path = "/v1/sites", params(SitesQuery), responses((status = 200, body = Sites), (status = 422, body = Answer)))]
async fn sites(State(api): State<Api>, _: Caller, Query(query): Query<SitesQuery>) -> Looked {
    look(api, Question::Sites { troubled: query.troubled }).await
}

/// Which devices follow a saved fact or deploy, and which are out of reach.
#[utoipa::path(get, path = "/v1/reach/{revision}", params(("revision" = u64, Path)), responses(
    (status = 200, body = Reach),
    (status = 404, body = Answer),
    (status = 422, body = Answer),
))]
async fn reach(State(api): State<Api>, _: Caller, Path(revision): Path<u64>) -> Looked {
    look(api, Question::Reach { revision }).await
}

/// How the setpoints would differ under a shadow program, on live readings.
#[utoipa::path(get, path = "/v1/shadow", params(ShadowQuery), responses(
    (status = 200, body = Comparison),
    (status = 404, body = Answer, description = "There is no shadow program"),
    (status = 422, body = Answer, description = "It no longer fits the grid model or the facts"),
))]
async fn shadow(State(api): State<Api>, _: Caller, Query(query): Query<ShadowQuery>) -> Looked {
    look(api, Question::Shadow(query)).await
}

/// The deploys that the keepers still have.
#[utoipa::path(get, path = "/v1/deploys", responses((status = 200, body = Deploys)))]
async fn deploys(State(api): State<Api>, _: Caller) -> Looked {
    api.look(async |now| Json(poletop_inspect::deploys(&now)).into_response()).await
}

/// The text of `main` at a revision, or with no such program that of the first.
#[utoipa::path(get, path = "/v1/programs/{revision}", params(("revision" = u64, Path)), responses(
    (status = 200, body = ProgramText),
    (status = 404, body = Answer),
))]
async fn program(State(api): State<Api>, _: Caller, Path(revision): Path<u64>) -> Looked {
    let first = |Texts { mut programs }| (0, programs.remove("main").or(programs.into_values().next()));
    api.look(async |now| Encoded::of(poletop_inspect::programs_at(&now, revision).map(first)).into_response()).await
}

/// The texts of all the programs that were in force at a revision.
#[utoipa::path(get, path = "/v1/programs/{revision}/all", params(("revision" = u64, Path)), responses(
    (status = 200, body = Texts),
    (status = 404, body = Answer),
))]
async fn all_programs(State(api): State<Api>, _: Caller, Path(revision): Path<u64>) -> Looked {
    let texts = |now| poletop_inspect::programs_at(&now, revision).map(|texts| (0, texts));
    api.look(async |now| Encoded::of(texts(now)).into_response()).await
}

/// Checks a draft and, if asked, plans it. Nothing is saved. It needs the role operate, since compiling is real work.
#[utoipa::path(post, path = "/v1/check", request_body = Draft, responses(
    (status = 200, body = Checked, description = "Whether or not it is accepted"),
    (status = 400, body = Answer),
    (status = 403, body = Answer),
))]
async fn check(State(api): State<Api>, changer: Changer, body: Body) -> Looked {
    let (draft, _share) = api.parse(&changer, body, body::DRAFT).await?;
    look(api, Question::Check(draft)).await
}

/// What a deploy, a rollback, a removal or a promotion would do to the program's text, and to setpoints on live readings.
/// Nothing is saved. It needs the role that the change itself would.
#[utoipa::path(post, path = "/v1/preview", request_body = Change, responses(
    (status = 200, body = Preview, description = "Whether or not the change would be refused"),
    (status = 400, body = Answer),
    (status = 403, body = Answer),
    (status = 422, body = Answer, description = "Its effect is too costly to work out"),
))]
async fn preview(State(api): State<Api>, changer: Changer, body: Body) -> Looked {
    let (change, _share) = api.parse(&changer, body, body::CHANGE).await?;
    if !matches!(
        change,
        Change::Deploy { .. }
            | Change::PatchGrid { .. }
            | Change::Rollback { .. }
            | Change::Remove { .. }
            | Change::Promote { .. }
    ) {
        return Err(refusal(
            StatusCode::BAD_REQUEST,
            "only a deploy, a rollback, a removal or a promotion has a preview",
        ));
    }
    changer.may_make(&change)?;
    if let Some(remit) = &changer.0.remit
        && let refusal @ Some(_) = api.snapshot().await?.0.objection_to(&change, remit)
    {
        return Ok(Json(Preview { refusal, ..Preview::default() }).into_response());
    }
    look(api, Question::Preview(serde_json::to_string(&change).expect("a change always encodes"))).await
}

/// For the historian: what the gateways remember of past minutes. It sets their pace, so it needs the role operate.
#[utoipa::path(post, path = "/v1/periods", request_body = PeriodsQuery, responses(
    (status = 200, body = Periods),
    (status = 400, body = Answer),
    (status = 403, body = Answer),
))]
async fn periods(State(api): State<Api>, changer: Changer, body: Body) -> Looked {
    changer.require_in_full(Access::Operate)?;
    let (query, _share) = api.parse(&changer, body, body::PERIODS).await?;
    look(api, Question::Periods(query, std::time::SystemTime::now())).await
}

async fn look(api: Api, question: Question) -> Looked {
    api.look(|now| api.inspectors.answer(now, question)).await
}
