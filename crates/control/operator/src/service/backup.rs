//! The keepers' side of `poletop backup` and `poletop restore`.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use poletop_keeper::Backup;
use poletop_trust::Trust;

use super::auth::{Changer, Refusal, refusal};
use super::routes::{Api, unavailable};
use super::worker::Input;
use crate::api::{Answer, BackupText, Change};

/// A backup of every change that was saved before the call. Of the history it has only what is not yet archived.
#[utoipa::path(get, path = "/v1/backup", responses(
    (status = 200, body = BackupText),
    (status = 422, body = Answer, description = "Refused: the keepers have no program, or have lost changes"),
    (status = 503, body = Answer),
))]
pub async fn backup(State(api): State<Api>, _: Changer) -> Result<Json<BackupText>, Refusal> {
    let now = api.ask(Input::Read).await?.map_err(|why| unavailable(why.reason))?;
    let draft = api.ask(Input::Backup).await?.map_err(|why| refusal(StatusCode::UNPROCESSABLE_ENTITY, why))?;
    let cluster = api.trust.fingerprint();
    let backup = tokio::task::spawn_blocking(|| draft.finish(cluster)).await.ok();
    match backup.filter(|backup| backup.revision >= now.revision.0) {
        Some(backup) => Ok(Json(BackupText { text: backup.to_text() })),
        None => Err(unavailable("the keeper has stepped out")),
    }
}

/// Only here is the authority known. The rest of a restore is judged as any change is.
pub async fn check_cluster(change: &Change, trust: &Trust) -> Result<(), Refusal> {
    let Change::Restore { name, text, .. } = change else { return Ok(()) };
    let (text, cluster) = (text.clone(), trust.fingerprint());
    let checked = tokio::task::spawn_blocking(move || Backup::parse(&text)?.check_cluster(&cluster)).await;
    let checked = checked.map_err(|_| unavailable("the keeper is stopping"))?;
    checked.map_err(|why| refusal(StatusCode::UNPROCESSABLE_ENTITY, format!("{name} {why}")))
}
