//! One answer for everyone who asks the same at about the same time, worked out where it delays nothing else.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use poletop_controller::inspect::Letter;
use poletop_inspect::Error;
use poletop_keeper::Snapshot;
use poletop_plan::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::compiler::{Launcher, Process, Question};
use crate::api::{Answer, Unavailable};

/// For what changes only with the revision, which is part of the question.
pub const STATIC_MS: u32 = 2_000;
/// They only wait for a compiler process.
const MAX_THREADS: usize = 16;
const MAX_QUESTIONS: usize = 128;
/// A process that has had no question for this long is ended, to free its memory.
const STOP_AFTER: Duration = Duration::from_secs(120);

type Shared = (StatusCode, Bytes);

/// An answer as it goes to the client.
#[derive(Serialize, Deserialize)]
pub struct Encoded {
    /// For how long it is as good as a new one.
    good_ms: u32,
    code: u16,
    #[serde(with = "serde_bytes")]
    json: Vec<u8>,
}

/// One process for each kind of program, so that a bad shadow or draft leaves the view of the grid as it is.
pub struct Inspectors {
    in_force: Viewers,
    shadow: Viewers,
    drafts: Viewers,
    previews: Viewers,
}

impl Inspectors {
    pub fn new(launcher: &Launcher) -> Inspectors {
        let viewers = || Viewers { process: Arc::new(Process::new(launcher.clone())), answers: Arc::default() };
        Inspectors { in_force: viewers(), shadow: viewers(), drafts: viewers(), previews: viewers() }
    }

    pub async fn answer(&self, snapshot: Snapshot, question: Question) -> Response {
        let Viewers { process, answers } = match question {
            Question::Shadow(_) => &self.shadow,
            Question::Check(_) => &self.drafts,
            Question::Preview(_) => &self.previews,
            _ => &self.in_force,
        };
        let (key, asked, idle) =
            (format!("{} {} {question:?}", snapshot.copy, snapshot.revision), process.clone(), process.clone());
        let refuse = |reason| Encoded::of::<()>(Err(Error::Refused(reason)));
        let work = move || asked.ask(&snapshot, &question).unwrap_or_else(refuse);
        answers.clone().share(key, work, move || idle.stop()).await
    }

    /// Each process knows the replies to its own errands, and ignores the rest.
    pub fn deliver(&self, relay: NodeId, replies: &[Letter<Vec<u8>>]) {
        self.in_force.process.deliver(relay, replies);
        self.shadow.process.deliver(relay, replies);
        self.previews.process.deliver(relay, replies);
    }
}

struct Viewers {
    process: Arc<Process>,
    answers: Arc<Answers>,
}

/// Those that are being worked out or are still good, by their questions.
struct Answers {
    by_question: Mutex<HashMap<String, watch::Receiver<Option<Shared>>>>,
    threads: Semaphore,
    begun: AtomicU64,
}

impl Default for Answers {
    fn default() -> Answers {
        Answers { by_question: Mutex::default(), threads: Semaphore::new(MAX_THREADS), begun: AtomicU64::new(0) }
    }
}

impl Answers {
    /// `when_idle` is called if no other question follows this one for a long time.
    async fn share(
        self: Arc<Self>,
        question: String,
        work: impl FnOnce() -> Encoded + Send + 'static,
        when_idle: impl FnOnce() + Send + 'static,
    ) -> Response {
        let mut answer = None;
        if let Some(mut shared) = self.join(question, work, when_idle) {
            answer = shared.wait_for(Option::is_some).await.ok().and_then(|answer| answer.clone());
        }
        respond(answer.unwrap_or_else(|| Encoded::busy().into_shared()))
    }

    /// The work is a task of its own, so that it goes on for the others if the first viewer leaves.
    fn join(
        self: Arc<Self>,
        question: String,
        work: impl FnOnce() -> Encoded + Send + 'static,
        when_idle: impl FnOnce() + Send + 'static,
    ) -> Option<watch::Receiver<Option<Shared>>> {
        let mut by_question = self.by_question();
        if by_question.len() >= MAX_QUESTIONS || by_question.contains_key(&question) {
            return by_question.get(&question).cloned();
        }
        let (tell, told) = watch::channel(None);
        by_question.insert(question.clone(), told.clone());
        let (answers, number) = (self.clone(), self.begun.fetch_add(1, Ordering::Relaxed) + 1);
        tokio::spawn(async move {
            let began = Instant::now();
            let encoded = answers.on_a_thread(work).await.unwrap_or_else(Encoded::busy);
            // A little less, so that a viewer who keeps to the period gets a new answer each time.
            let good_until = began + Duration::from_millis(encoded.good_ms.into()) * 9 / 10;
            tell.send_replace(Some(encoded.into_shared()));
            sleep_until(good_until).await;
            drop((tell, answers.by_question().remove(&question)));
            drop(question);
            sleep(STOP_AFTER).await;
            if answers.begun.load(Ordering::Relaxed) == number {
                when_idle();
            }
        });
        Some(told)
    }

    async fn on_a_thread(&self, work: impl FnOnce() -> Encoded + Send + 'static) -> Option<Encoded> {
        let _permit = self.threads.acquire().await.ok()?;
        let (tell, told) = oneshot::channel();
        thread::Builder::new().name("inspect".to_owned()).spawn(move || drop(tell.send(work()))).ok()?;
        told.await.ok()
    }

    fn by_question(&self) -> MutexGuard<'_, HashMap<String, watch::Receiver<Option<Shared>>>> {
        self.by_question.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Encoded {
    /// From an answer with the milliseconds for which it is good.
    pub fn of<T: Serialize>(answer: Result<(u32, T), Error>) -> Encoded {
        match answer {
            Ok((good_ms, answer)) => Encoded { good_ms, ..Encoded::new(StatusCode::OK, &answer) },
            Err(Error::NotFound(reason)) => Encoded::new(StatusCode::NOT_FOUND, &Answer::Refused { reason }),
            Err(Error::Refused(reason)) => Encoded::new(StatusCode::UNPROCESSABLE_ENTITY, &Answer::Refused { reason }),
        }
    }

    fn busy() -> Encoded {
        let reason = "the keeper has too many questions in hand".to_owned();
        Encoded::new(StatusCode::SERVICE_UNAVAILABLE, &Answer::Unavailable(Unavailable { reason, leader: None }))
    }

    fn new(code: StatusCode, answer: &impl Serialize) -> Encoded {
        Encoded { good_ms: 0, code: code.as_u16(), json: serde_json::to_vec(answer).expect("an answer always encodes") }
    }

    fn into_shared(self) -> Shared {
        (StatusCode::from_u16(self.code).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR), self.json.into())
    }
}

impl IntoResponse for Encoded {
    fn into_response(self) -> Response {
        respond(self.into_shared())
    }
}

fn respond((code, json): Shared) -> Response {
    (code, [(header::CONTENT_TYPE, "application/json")], json).into_response()
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    #[test]
    fn viewers_share_an_answer_while_it_is_good_and_no_longer() {
        let answers = Arc::new(Answers::default());
        let runs = Arc::new(AtomicU64::new(0));
        let ask = |question: &str, good_ms| {
            let runs = runs.clone();
            let work = move || Encoded::of(Ok((good_ms, runs.fetch_add(1, Ordering::SeqCst))));
            answers.clone().share(question.to_owned(), work, || {})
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
