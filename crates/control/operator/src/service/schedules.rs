//! Lists the schedules that are saved, and says which devices have them.

use axum::Json;
use axum::extract::{Path, Query, State};
use serde::Deserialize;
use utoipa::IntoParams;

use super::auth::{Caller, Refusal};
use super::routes::Api;
use crate::api::{Answer, Schedules, Timetable, TimetableQuery};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Naming {
    /// Name only so many devices of each schedule. By default all that have not confirmed it are named.
    most: Option<usize>,
}

/// Each schedule that has any rows, and how many of its devices' gateways have them.
#[utoipa::path(get, path = "/v1/schedules", params(Naming), responses((status = 200, body = Schedules), (status = 503, body = Answer)))]
pub async fn schedules(
    State(api): State<Api>,
    _: Caller,
    Query(Naming { most }): Query<Naming>,
) -> Result<Json<Schedules>, Refusal> {
    let heard = api.headcounts.clone();
    api.read(move |now| Schedules { schedules: now.schedules.list(&heard.uptake(), most.unwrap_or(usize::MAX)) }).await
}

/// The rows that are saved for one device.
#[utoipa::path(get, path = "/v1/schedules/{name}/{device}", params(("name" = String, Path), ("device" = String, Path), TimetableQuery), responses(
    (status = 200, body = Timetable),
    (status = 503, body = Answer),
))]
pub async fn timetable(
    State(api): State<Api>,
    _: Caller,
    Path((name, device)): Path<(String, String)>,
    Query(TimetableQuery { from }): Query<TimetableQuery>,
) -> Result<Json<Timetable>, Refusal> {
    let Json((rows, more_from)) = api.read(move |now| now.schedules.page(&name, &device, from.unwrap_or(0))).await?;
    Ok(Json(Timetable { rows, more_from }))
}
