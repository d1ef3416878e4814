//! What the browser may ask. A session's token goes in a header and never in a cookie, so no other page can ride on it.

use std::net::SocketAddr;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::{ConnectInfo, FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use poletop_operator::{Change, Client, ConsoleFile, Outcome};
use serde::{Deserialize, Serialize};

use crate::DemoButton;
use crate::caller::is_our_user;
use crate::login::{Attempt, Logins};

/// The page shows text that keepers sent. Even if some got in as markup, it could neither run nor call out.
const SAFEGUARDS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::CACHE_CONTROL, "no-store"),
];

const FILE_PATIENCE: Duration = Duration::from_secs(2);

type Announce = Box<dyn Fn(&str) + Send + Sync>;
type Shared = State<Arc<Desk>>;

struct Desk {
    client: Client,
    address: SocketAddr,
    logins: Mutex<Logins>,
    demo: Option<SyncSender<DemoButton>>,
    announce: Announce,
}

/// A handler that takes one is for browsers that have logged in.
struct Session {
    token: String,
}

struct Refusal(StatusCode, String);

#[derive(Deserialize)]
struct Login {
    code: String,
}

#[derive(Serialize)]
struct Operator {
    name: String,
    role: &'static str,
    /// What the key is limited to, as in `program:market,fact:dispatch`.
    remit: Option<String>,
    demo: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unsigned {
    /// Only to repeat a change whose outcome was unknown.
    id: Option<String>,
    change: Change,
}

pub fn router(
    client: Client,
    address: SocketAddr,
    logins: Logins,
    demo: Option<SyncSender<DemoButton>>,
    announce: Announce,
) -> Router {
    Router::new()
        .route("/", get(async |desk| file(desk, Path("index.html".to_owned())).await))
        .route("/{file}", get(file))
        .route("/local/session", post(log_in).get(operator).delete(log_out))
        .route("/local/changes", post(change))
        .route("/local/demo", post(press))
        .route("/v1/{*call}", get(relay).post(relay))
        .route("/historian/{*call}", get(relay).post(relay))
        .layer(map_response(safeguard))
        .with_state(Arc::new(Desk { client, address, logins: Mutex::new(logins), demo, announce }))
}

/// The page can have changes signed, so a keeper must not get to choose its code: only this build's own is let through.
async fn file(State(desk): Shared, Path(name): Path<String>) -> Result<Response, Refusal> {
    let known = ConsoleFile::named(&name).ok_or_else(|| Refusal(StatusCode::NOT_FOUND, "no such file".to_owned()))?;
    // With no keeper to ask, the page is served all the same: it says so, and still has the alarms.
    let client = desk.client.until(Instant::now() + FILE_PATIENCE);
    let served = client.relay(Method::GET, format!("/console/{name}"), Bytes::new()).await;
    if served.is_ok_and(|(_, served)| served != known.bytes) {
        let reason = "the keepers serve another console than this poletop knows: use the version that they run";
        return Err(Refusal(StatusCode::BAD_GATEWAY, reason.to_owned()));
    }
    Ok(known.into_response())
}

async fn log_in(
    State(desk): Shared,
    ConnectInfo(caller): ConnectInfo<SocketAddr>,
    Json(Login { code }): Json<Login>,
) -> Result<Json<String>, Refusal> {
    let mut logins = desk.logins();
    let attempt = logins.log_in(Instant::now(), &code, || is_our_user(desk.address, caller));
    if attempt != Attempt::Wrong {
        (desk.announce)(logins.code());
    }
    match attempt {
        Attempt::Admitted(token) => Ok(Json(token)),
        Attempt::Expired => Err(Refusal(StatusCode::UNAUTHORIZED, "That link is too old.".to_owned())),
        Attempt::Foreign => {
            Err(Refusal(StatusCode::UNAUTHORIZED, "That link was for another user of this machine.".to_owned()))
        }
        Attempt::Wrong => Err(Refusal(StatusCode::UNAUTHORIZED, "That link is used up, or wrong.".to_owned())),
    }
}

async fn log_out(State(desk): Shared, session: Session) -> Json<()> {
    desk.logins().log_out(&session.token);
    Json(())
}

async fn operator(State(desk): Shared, _: Session) -> Json<Operator> {
    let identity = desk.client.identity();
    let remit = identity.remit.as_ref().map(ToString::to_string);
    Json(Operator { name: identity.name.clone(), role: identity.role.word(), remit, demo: desk.demo.is_some() })
}

/// Roles are for the keepers to enforce, as with any command.
async fn change(State(desk): Shared, _: Session, Json(Unsigned { id, change }): Json<Unsigned>) -> Json<Outcome> {
    let save = move || match id {
        Some(id) => desk.client.change_as(id, change),
        None => desk.client.change(change),
    };
    Json(tokio::task::spawn_blocking(save).await.expect("saving does not panic"))
}

async fn press(State(desk): Shared, _: Session, Json(button): Json<DemoButton>) -> Result<Json<()>, Refusal> {
    let demo = desk.demo.as_ref().ok_or_else(|| Refusal(StatusCode::NOT_FOUND, "this is no demo".to_owned()))?;
    demo.try_send(button).map(Json).map_err(|_| Refusal(StatusCode::SERVICE_UNAVAILABLE, "the demo is busy".to_owned()))
}

async fn relay(State(desk): Shared, _: Session, method: Method, uri: Uri, body: Bytes) -> Result<Response, Refusal> {
    let path = uri.path_and_query().map_or("", |path| path.as_str());
    let (code, answer) = match path.starts_with("/historian/") {
        true => desk.client.relay_to_historian(method, path.to_owned(), body).await?,
        false => desk.client.relay(method, path.to_owned(), body).await?,
    };
    Ok((code, [(header::CONTENT_TYPE, "application/json")], answer).into_response())
}

async fn safeguard(mut response: Response) -> Response {
    response.headers_mut().extend(SAFEGUARDS.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

impl Desk {
    fn logins(&self) -> MutexGuard<'_, Logins> {
        self.logins.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl FromRequestParts<Arc<Desk>> for Session {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, desk: &Arc<Desk>) -> Result<Session, Refusal> {
        let token = parts.headers.get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
        match token.filter(|token| desk.logins().admits(Instant::now(), token)) {
            Some(token) => Ok(Session { token: token.to_owned() }),
            None => Err(Refusal(StatusCode::UNAUTHORIZED, "You are not logged in.".to_owned())),
        }
    }
}

impl From<poletop_operator::Error> for Refusal {
    fn from(error: poletop_operator::Error) -> Refusal {
        Refusal(StatusCode::BAD_GATEWAY, error.to_string())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, Json(Outcome::Refused { reason: self.1 })).into_response()
    }
}
