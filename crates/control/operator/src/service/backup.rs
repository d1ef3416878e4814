//! The keepers' side of `poletop backup` and `poletop restore`.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use poletop_keeper::Backup;
use poletop_trust::Access;

use super::auth::{Changer, Refusal, refusal};
use super::body;
use super::routes::{Api, unavailable};
use super::worker::Input;
use crate::api::{Answer, BackupText, Change, HistoryQuery, Record};

/// Of the keepers' own history, each of about 1 MiB, that can be given new revisions to make room for a backup's.
const MOST_PAGES: usize = 8;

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

/// Takes records from a backup that were too many for its restore. They only fill gaps in the history. It needs the role `administer`.
#[utoipa::path(post, path = "/v1/backup/records", request_body = Vec<Record>, responses(
    (status = 200),
    (status = 403, body = Answer),
    (status = 503, body = Answer),
))]
pub async fn old_records(State(api): State<Api>, changer: Changer, body: Body) -> Result<Json<()>, Refusal> {
    changer.require_in_full(Access::Administer)?;
    let (records, _share) = api.parse(&changer, body, body::PERIODS).await?;
    // Only the leader is sure to have the restore.
    api.read(|_| ()).await.map(drop)?;
    let written = api.ask(|reply| Input::OldRecords(records, reply)).await?;
    written.map(Json).map_err(|error| unavailable(format!("the leader cannot write its archive: {error}")))
}

/// Only here are the authority and the archive known. Gives what `Keeper::lend_history` needs, and the rest of a restore is
/// judged as any change is.
pub async fn prepare_to_restore(change: &Change, api: &Api) -> Result<Vec<Record>, Refusal> {
    let Change::Restore { name, text, .. } = change else { return Ok(Vec::new()) };
    let (text, cluster) = (text.clone(), api.trust.fingerprint());
    let check =
        move || Backup::parse(&text).and_then(|it| it.check_cluster(&cluster).map(|()| (it.revision, it.unix_s)));
    let checked = tokio::task::spawn_blocking(check).await.map_err(|_| unavailable("the keeper is stopping"))?;
    let (revision, unix_s) =
        checked.map_err(|why| refusal(StatusCode::UNPROCESSABLE_ENTITY, format!("{name} {why}")))?;

    let page = |last, before| api.history(HistoryQuery { last: Some(last), before: Some(before) });
    let own = page(1, revision.saturating_add(1)).await?.records;
    if own.iter().any(|own| own.revision == revision && own.unix_s <= unix_s) {
        return Ok(own);
    }
    let (mut records, mut more_before) = (Vec::new(), Some(u64::MAX));
    for _ in 0..MOST_PAGES {
        let Some(before) = more_before else { break };
        let earlier = page(usize::MAX, before).await?;
        records.splice(..0, earlier.records);
        more_before = earlier.more_before;
    }
    Ok(records)
}
