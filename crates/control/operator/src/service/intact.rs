//! The call by which an administrator lets a bare majority of the keepers choose a leader.

use axum::extract::State;
use axum::http::StatusCode;
use poletop_trust::Access;

use super::auth::{Changer, Refusal, refusal};
use super::routes::Api;
use super::worker::Input;
use crate::api::Answer;

/// Gives the caller's word that this keeper's disk was not put back from a copy. Keepers with no leader can choose one once a
/// majority of them have had that word within a minute. It does nothing to a keeper that has a leader.
#[utoipa::path(post, path = "/v1/disk-intact", responses(
    (status = 204, description = "Taken"),
    (status = 403, body = Answer, description = "The caller is no administrator"),
    (status = 422, body = Answer, description = "This disk cannot count, since it is empty or has failed"),
))]
pub async fn disk_intact(State(api): State<Api>, changer: Changer) -> Result<StatusCode, Refusal> {
    changer.require_in_full(Access::Administer)?;
    api.ask(Input::DiskIntact).await?.map_err(|why| refusal(StatusCode::UNPROCESSABLE_ENTITY, why))?;
    tracing::warn!(by = changer.name(), "the keeper has an administrator's word that its disk is no copy");
    Ok(StatusCode::NO_CONTENT)
}
