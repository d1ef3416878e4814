//! One answer for everyone who asks the same at about the same time, worked out where it delays nothing else.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use poletop_inspect::{Error, Inspector};
use serde::Serialize;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::compilers::{COMPILER_STACK_BYTES, give_way_to_control};
use crate::api::{Answer, Unavailable};

/// They mostly wait for controllers.
const MAX_THREADS: usize = 16;
const MAX_QUESTIONS: usize = 128;
const FORGET_AFTER: Duration = Duration::from_secs(120);

type Encoded = (StatusCode, Bytes);
/// An answer, and for how many milliseconds it is as good as a new one.
pub type Worked<T> = Result<(u32, T), Error>;

pub struct Viewers {
    inspector: Inspector,
    answers: Mutex<HashMap<String, watch::Receiver<Option<Encoded>>>>,
    threads: Semaphore,
    begun: AtomicU64,
}

impl Viewers {
    pub fn new(inspector: Inspector) -> Viewers {
        Viewers { inspector, answers: Mutex::default(), threads: Semaphore::new(MAX_THREADS), begun: AtomicU64::new(0) }
    }

    pub async fn answer<T: Serialize>(
        self: Arc<Self>,
        question: String,
        work: impl FnOnce(&Inspector) -> Worked<T> + Send + 'static,
    ) -> Response {
        let mut encoded = None;
        if let Some(mut shared) = self.join(question, |inspector| encode_result(work(inspector))) {
            encoded = shared.wait_for(Option::is_some).await.ok().and_then(|answer| answer.clone());
        }
        let (code, body) = encoded.unwrap_or_else(busy);
        (code, [(header::CONTENT_TYPE, "application/json")], body).into_response()
    }

    /// The work is a task of its own, so that it goes on for the others if the first viewer leaves.
    fn join(
        self: Arc<Self>,
        question: String,
        work: impl FnOnce(&Inspector) -> (u32, Encoded) + Send + 'static,
    ) -> Option<watch::Receiver<Option<Encoded>>> {
        let mut answers = self.answers();
        if answers.len() >= MAX_QUESTIONS || answers.contains_key(&question) {
            return answers.get(&question).cloned();
        }
        let (tell, told) = watch::channel(None);
        answers.insert(question.clone(), told.clone());
        let (viewers, number) = (self.clone(), self.begun.fetch_add(1, Ordering::Relaxed) + 1);
        tokio::spawn(async move {
            let began = Instant::now();
            let (good_ms, encoded) = viewers.on_a_thread(work).await.unwrap_or_else(|| (0, busy()));
            tell.send_replace(Some(encoded));
            // A little less, so that a viewer who keeps to the period gets a new answer each time.
            sleep_until(began + Duration::from_millis(good_ms.into()) * 9 / 10).await;
            drop((tell, viewers.answers().remove(&question)));
            sleep(FORGET_AFTER).await;
            if viewers.begun.load(Ordering::Relaxed) == number {
                viewers.inspector.forget();
            }
        });
        Some(told)
    }

    async fn on_a_thread<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Inspector) -> T + Send + 'static,
    ) -> Option<T> {
        let _permit = self.threads.acquire().await.ok()?;
        let ((tell, told), viewers) = (oneshot::channel(), self.clone());
        let run = move || {
            give_way_to_control();
            tell.send(work(&viewers.inspector)).ok();
        };
        thread::Builder::new().name("inspect".to_owned()).stack_size(COMPILER_STACK_BYTES).spawn(run).ok()?;
        told.await.ok()
    }

    fn answers(&self) -> MutexGuard<'_, HashMap<String, watch::Receiver<Option<Encoded>>>> {
        self.answers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn encode_result<T: Serialize>(worked: Worked<T>) -> (u32, Encoded) {
    match worked {
        Ok((good_ms, answer)) => (good_ms, encode(StatusCode::OK, &answer)),
        Err(Error::NotFound(reason)) => (0, encode(StatusCode::NOT_FOUND, &Answer::Refused { reason })),
        Err(Error::Refused(reason)) => (0, encode(StatusCode::UNPROCESSABLE_ENTITY, &Answer::Refused { reason })),
    }
}

fn busy() -> Encoded {
    let reason = "the keeper has too many questions in hand".to_owned();
    encode(StatusCode::SERVICE_UNAVAILABLE, &Answer::Unavailable(Unavailable { reason, leader: None }))
}

fn encode(code: StatusCode, answer: &impl Serialize) -> Encoded {
    (code, serde_json::to_vec(answer).expect("an answer always encodes").into())
}

#[cfg(test)]
mod tests {
    use poletop_plan::ControllerId;
    use tokio::task::JoinSet;

    use super::*;

    #[test]
    fn viewers_share_an_answer_while_it_is_good_and_no_longer() {
        let viewers = Arc::new(Viewers::new(Inspector::new(ControllerId(1), drop).0));
        let runs = Arc::new(AtomicU64::new(0));
        let ask = |question: &str, good_ms| {
            let runs = runs.clone();
            viewers.clone().answer(question.to_owned(), move |_| Ok((good_ms, runs.fetch_add(1, Ordering::SeqCst))))
        };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let twenty: JoinSet<_> = (0..20).map(|_| ask("lasting", 600_000)).collect();
            assert!(twenty.join_all().await.iter().all(|response| response.status() == StatusCode::OK));
            ask("lasting", 600_000).await;
            assert_eq!(runs.load(Ordering::SeqCst), 1);

            ask("fleeting", 0).await;
            sleep(Duration::from_millis(50)).await;
            ask("fleeting", 0).await;
            assert_eq!(runs.load(Ordering::SeqCst), 3);
        });
    }
}
