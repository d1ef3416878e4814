//! Reads a request's JSON within bounds on memory, since the API shares the controller's process.
//!
//! Each value costs some tens of bytes once parsed, however short its text, so the values are counted first. And an
//! operator's large requests share a budget, which each holds until the keeper is done with it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use http_body_util::BodyExt;
use poletop_keeper::shortened;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use super::auth::{Refusal, refusal};
use super::routes::unavailable;
use crate::api::{MAX_BODY_BYTES, MAX_DRAFT_BYTES};

/// A request of this size needs no share of the budget, so a single fact or a revocation never waits for one.
const SMALL_BYTES: usize = 64 << 10;
/// A sender holds its share while it sends. It has this long, and longer for each byte that has come.
const FIRST_BYTE_WITHIN: Duration = Duration::from_secs(10);
const SLOWEST_BYTES_PER_MS: u64 = 2;
/// Of a request's text at once, as it is read, checked and handed to a compiler.
const COPIES: usize = 4;
/// An error may quote the request.
const ERROR_BYTES: usize = 1_000;

#[derive(Clone, Copy)]
pub struct Bounds {
    bytes: usize,
    values: usize,
}

/// Apart from the texts of its files a change has 16 KiB at most, and so fewer values than that.
pub const CHANGE: Bounds = Bounds { bytes: MAX_BODY_BYTES, values: 16 << 10 };
pub const DRAFT: Bounds = Bounds { bytes: MAX_DRAFT_BYTES, values: 64 };
/// Four for each gateway.
pub const PERIODS: Bounds = Bounds { bytes: 16 << 20, values: 1 << 20 };

/// A backup has what many requests have saved, so only memory bounds a restore. `None` if any change may be so long.
pub fn length_of_a_large_restore(body: &Body) -> Option<usize> {
    usize::try_from(body.size_hint().exact()?).ok().filter(|&length| length > CHANGE.bytes)
}

/// One that does not fit is still read to its end, or its sender would not see why.
pub async fn bounds_of_a_large_restore(body: &mut Body, bytes: usize, spare: usize) -> Result<Bounds, Refusal> {
    let needs = bytes.saturating_mul(COPIES);
    if needs <= spare {
        return Ok(Bounds { bytes, ..CHANGE });
    }
    while let Ok(Some(Ok(_))) = timeout(FIRST_BYTE_WITHIN, body.frame()).await {}
    let [needs, spare] = [needs, spare].map(|bytes| bytes / 1_000_000);
    let reason = format!(
        "error: the leader has no memory for this request: it would need {needs} MB, and has {spare} MB to spare\n\
         help: raise `memory_mb` in each keeper's node.toml, or give their boards more\n"
    );
    Err(refusal(StatusCode::INSUFFICIENT_STORAGE, reason))
}

/// A request's share of the budget, until it is dropped.
pub struct Share {
    _bytes: OwnedSemaphorePermit,
}

/// Each operator has one of their own, so that none can keep another waiting, even by sending slowly.
#[derive(Default)]
pub struct Budget(Mutex<BTreeMap<String, Arc<Semaphore>>>);

impl Budget {
    pub async fn read<T: DeserializeOwned>(&self, by: &str, body: Body, most: Bounds) -> Result<(T, Share), Refusal> {
        let length = body.size_hint().exact().map_or(most.bytes, |length| length.try_into().unwrap_or(usize::MAX));
        if length > most.bytes {
            return Err(too_long(most.bytes));
        }
        let wanted = if length > SMALL_BYTES { length.min(MAX_BODY_BYTES) as u32 } else { 0 };
        let share = self.of(by).acquire_many_owned(wanted).await.expect("it is never closed");
        let value = parse(&receive(body, length).await?, most.values);
        Ok((value.map_err(|reason| refusal(StatusCode::BAD_REQUEST, reason))?, Share { _bytes: share }))
    }

    /// Until none of this operator's large requests is under way.
    pub async fn await_all(&self, by: &str) {
        drop(self.of(by).acquire_many_owned(MAX_BODY_BYTES as u32).await);
    }

    /// `None` if it would have to wait. There is room for two of any size.
    pub fn share_now(&self, by: &str, bytes: u64) -> Option<Share> {
        let wanted = if bytes > SMALL_BYTES as u64 { bytes.min(MAX_BODY_BYTES as u64 / 2) as u32 } else { 0 };
        Some(Share { _bytes: self.of(by).try_acquire_many_owned(wanted).ok()? })
    }

    fn of(&self, operator: &str) -> Arc<Semaphore> {
        let mut budgets = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        budgets.entry(operator.to_owned()).or_insert_with(|| Arc::new(Semaphore::new(MAX_BODY_BYTES))).clone()
    }
}

/// A request that does not arrive is not refused, since an earlier copy of it may have been saved.
async fn receive(mut body: Body, most: usize) -> Result<Vec<u8>, Refusal> {
    let (began, mut bytes) = (Instant::now(), Vec::with_capacity(most));
    loop {
        let due = began + FIRST_BYTE_WITHIN + Duration::from_millis(bytes.len() as u64 / SLOWEST_BYTES_PER_MS);
        let data = match timeout_at(due, body.frame()).await {
            Ok(None) => return Ok(bytes),
            Ok(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
            Ok(Some(Err(_))) | Err(_) => return Err(unavailable("the request did not arrive whole")),
        };
        if bytes.len() + data.len() > most {
            return Err(too_long(most));
        }
        bytes.extend_from_slice(&data);
    }
}

pub fn too_long(most: usize) -> Refusal {
    refusal(StatusCode::BAD_REQUEST, format!("this request may have {most} bytes"))
}

fn parse<T: DeserializeOwned>(json: &[u8], most_values: usize) -> Result<T, String> {
    if count_values(json) > most_values {
        return Err(format!("this request may have {most_values} names and values"));
    }
    serde_json::from_slice(json)
        .map_err(|error| shortened(&format!("the request is not as expected: {error}"), ERROR_BYTES))
}

/// Every name and value but the first follows one of four marks, outside any string.
fn count_values(json: &[u8]) -> usize {
    let (mut bytes, mut in_string, mut count) = (json.iter(), false, 1);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => in_string = !in_string,
            b'\\' if in_string => _ = bytes.next(),
            b'[' | b'{' | b',' | b':' if !in_string => count += 1,
            _ => {}
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_inside_a_string_are_not_values() {
        assert_eq!(count_values(br#"{"a\",[":["\\",0]}"#), 5);
    }

    #[test]
    fn a_large_request_waits_for_room_and_holds_up_no_small_one_nor_another_operators() {
        let (budget, text) = (Budget::default(), |bytes| Body::from(format!("\"{}\"", "a".repeat(bytes))));
        let read = async |by, bytes| {
            let reading = budget.read::<String>(by, text(bytes), CHANGE);
            timeout_at(Instant::now(), reading).await.ok().and_then(Result::ok)
        };
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
            let first = read("ann", MAX_BODY_BYTES - 2).await;
            assert!(first.is_some() && read("ann", SMALL_BYTES).await.is_none());
            assert!(read("ann", 100).await.is_some() && read("bob", SMALL_BYTES).await.is_some());
            drop(first);
            assert!(read("ann", SMALL_BYTES).await.is_some());
        });
    }
}
