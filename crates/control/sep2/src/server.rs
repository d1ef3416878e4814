//! Connections and HTTP. Each connection is a task, and holds the fleet's one lock only while an answer is worked out.

use std::convert::Infallible;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use hyper::header::{CONNECTION, CONTENT_TYPE, LOCATION, RETRY_AFTER};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;

use crate::answer::{Outcome, Reply};
use crate::complaints::Complaints;
use crate::request::{Refusal, Request};
use crate::seats::{Party, Seats};
use crate::tls::{self, Identity};
use crate::{Enrolment, Fleet, Lfdi, Role, Store, Time, Unsaved, Utility};

const LOOK_AGAIN: Duration = Duration::from_millis(250);
const MOST_BODY_BYTES: usize = 64 << 10;
/// The least that hyper allows.
const MOST_HEAD_BYTES: usize = 8 << 10;

/// The server's Time. It is set from the calendar once, and then follows the clock of the leases, so that no step of the
/// calendar can lengthen a control. Servers that replace one another must agree better than the time that takes.
#[derive(Clone, Copy)]
pub struct Clock {
    steady: fn() -> Duration,
    /// What the calendar said when `steady` said zero.
    origin: Duration,
}

impl Clock {
    pub fn new(steady: fn() -> Duration) -> Clock {
        let calendar = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Clock { steady, origin: calendar.saturating_sub(steady()) }
    }

    /// A time of the steady clock, rounded down.
    pub fn at(&self, steady: Duration) -> Time {
        (self.origin + steady).as_secs() as Time
    }

    /// Since 1970, and not rounded.
    pub fn exact(&self) -> Duration {
        self.origin + (self.steady)()
    }

    pub fn now(&self) -> Time {
        self.at((self.steady)())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Keep it below the process's limit on open files.
    pub connections: usize,
    /// How long a handshake may take, or a request, or the wait for the next. Half of it is allowed for a save, or for controls that are withheld.
    pub patience: Duration,
}

impl Default for Limits {
    /// 100,000 clients that each connect once a minute, and stay until they are sent away, hold 13,400 connections.
    fn default() -> Limits {
        Limits { connections: 18_000, patience: Duration::from_secs(8) }
    }
}

#[derive(Clone)]
pub struct Server {
    fleet: Arc<Mutex<Fleet>>,
    clock: Clock,
}

pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock has panicked")
}

impl Server {
    pub fn new(clock: Clock) -> Server {
        Server { fleet: Arc::default(), clock }
    }

    pub fn clock(&self) -> Clock {
        self.clock
    }

    /// Every request waits while this is held.
    pub fn fleet(&self) -> MutexGuard<'_, Fleet> {
        locked(&self.fleet)
    }

    /// Serves until the future is dropped, which ends every connection.
    pub async fn serve(
        self,
        listener: TcpListener,
        identity: Identity,
        limits: Limits,
        utility: impl Utility,
    ) -> Infallible {
        let server = self.clone();
        // Strangers have an allowance apart, so that they cannot hide the mistakes of clients.
        let (strangers, complaints, store) = (Complaints::new(), Complaints::new(), self.fleet().store.clone());
        let is_admitted = move |client| {
            let is_admitted = server.fleet().clients.contains_key(&client);
            if !is_admitted {
                strangers.note(client, "the grid model has its certificate in no `sep2` or `aggregator`");
            }
            is_admitted
        };
        let tls = tls::config(identity, is_admitted).into();
        let seats = Mutex::new(Seats::new(limits.connections));
        let next_seat = AtomicU64::new(0);
        let port = Arc::new(Port { server: self, store, tls, limits, seats, next_seat, complaints, utility });
        let mut tasks = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((stream, from)) => {
                    let seat = port.next_seat.fetch_add(1, Relaxed);
                    let (party, (held, unseated)) = (Party::stranger(from.ip()), oneshot::channel());
                    locked(&port.seats).take(party, seat, held, usize::MAX);
                    tasks.spawn(Connection::new(port.clone(), party, seat).run(stream, unseated));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            }
            while tasks.try_join_next().is_some() {}
        }
    }
}

struct Port<U> {
    server: Server,
    store: Store,
    complaints: Complaints,
    tls: TlsAcceptor,
    limits: Limits,
    seats: Mutex<Seats<oneshot::Sender<Infallible>>>,
    next_seat: AtomicU64,
    utility: U,
}

struct Connection<U> {
    port: Arc<Port<U>>,
    seat: Mutex<(Party, u64)>,
    /// When it last finished a handshake, the head of a request, or an answer. Bytes alone count for nothing.
    progressed: Mutex<Instant>,
}

impl<U> Drop for Connection<U> {
    fn drop(&mut self) {
        let (party, seat) = *locked(&self.seat);
        locked(&self.port.seats).leave(party, seat);
    }
}

impl<U: Utility> Connection<U> {
    fn new(port: Arc<Port<U>>, party: Party, seat: u64) -> Connection<U> {
        Connection { port, seat: Mutex::new((party, seat)), progressed: Mutex::new(Instant::now()) }
    }

    async fn run(self, stream: TcpStream, unseated: oneshot::Receiver<Infallible>) {
        let stalled = async {
            let deadline = || *locked(&self.progressed) + self.port.limits.patience;
            while Instant::now() < deadline() {
                sleep_until(deadline()).await;
            }
        };
        tokio::select! {
            ending = self.converse(stream) => tracing::debug!(party = ?locked(&self.seat).0, ?ending),
            () = stalled => {}
            _ = unseated => {}
        }
    }

    fn note_progress(&self) {
        *locked(&self.progressed) = Instant::now();
    }

    async fn converse(&self, stream: TcpStream) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let stream = self.port.tls.accept(stream).await?;
        let certificates = stream.get_ref().1.peer_certificates().expect("a certificate is required");
        let client = Lfdi::of_certificate(&certificates[0]);
        self.reseat(client);
        self.note_progress();
        let service = service_fn(|request| async move {
            self.note_progress();
            self.keep_its_seat(client);
            let reply = self.answer(client, request).await;
            self.note_progress();
            if let Some(cause) = reply.as_ref().err().and_then(Refusal::cause) {
                self.port.complaints.note(client, cause);
            }
            match reply.inspect_err(|refusal| tracing::debug!(%client, ?refusal)) {
                Err(Refusal::Silence) => Err("it cannot be answered just now"),
                reply => Ok(response(reply)),
            }
        });
        let mut http = http1::Builder::new();
        http.max_buf_size(MOST_HEAD_BYTES).header_read_timeout(None).title_case_headers(true);
        Ok(http.serve_connection(TokioIo::new(stream), service).await?)
    }

    /// The oldest seat gives way when all are taken, and that should be an idle connection's. A visit that is cut short begins again,
    /// which would keep a rush going.
    fn keep_its_seat(&self, client: Lfdi) {
        let taken_since = self.port.next_seat.load(Relaxed) - locked(&self.seat).1;
        if taken_since > self.port.limits.connections as u64 / 8 {
            self.reseat(client);
        }
    }

    /// Gives it the newest seat, if it still has one.
    fn reseat(&self, client: Lfdi) {
        let role = self.port.server.fleet().clients.get(&client).map(|client| client.role);
        let share = if role == Some(Role::Aggregator) { 512 } else { 16 };
        let new = (Party::Client(client), self.port.next_seat.fetch_add(1, Relaxed));
        let (party, seat) = std::mem::replace(&mut *locked(&self.seat), new);
        let mut seats = locked(&self.port.seats);
        if let Some(held) = seats.leave(party, seat) {
            seats.take(new.0, new.1, held, share);
        }
    }

    /// With the store's count before it.
    async fn outcome_of(&self, client: Lfdi, request: Request) -> Result<(Outcome, u64), Refusal> {
        let Port { server, store, utility, limits: Limits { patience, .. }, .. } = &*self.port;
        let obeyed = if let Request::Get(path, _) = &request { path.obeyed() } else { None };
        let most_s = patience.as_secs() as Time / 2;
        while obeyed.is_some_and(|it| server.fleet().is_worth_waiting_for(client, it, most_s, server.clock.now())) {
            sleep(LOOK_AGAIN).await;
        }
        // The clock is read under the lock, so that the fleet never sees time go back.
        let (mut fleet, count) = (server.fleet(), store.count());
        match utility.is_in_service() {
            true => Ok((fleet.answer(client, request, server.clock.now())?, count)),
            false => Err(Refusal::Silence),
        }
    }

    async fn answer(&self, client: Lfdi, request: hyper::Request<Incoming>) -> Result<Reply, Refusal> {
        let Port { server, store, utility, limits: Limits { patience, .. }, .. } = &*self.port;
        let charged = server.fleet().charge(client, server.clock.now());
        if charged == Err(Refusal::TooMany) {
            // A refusal costs as much as an answer, so only the wait slows a client that does not listen.
            sleep(*patience / 8).await;
        }
        charged?;
        let (head, body) = request.into_parts();
        if body.size_hint().lower() > MOST_BODY_BYTES as u64 {
            return Err(Refusal::TooLarge);
        }
        let body = Limited::new(body, MOST_BODY_BYTES).collect().await.map_err(|error| {
            match error.is::<LengthLimitError>() {
                true => Refusal::TooLarge,
                false => Refusal::Malformed(error.to_string()),
            }
        })?;
        let request = Request::parse(&head.method, head.uri.path(), head.uri.query().unwrap_or(""), &body.to_bytes())?;
        // The record of its registration has been lost. A 404 would free the device for good.
        if let Some(device) = request.device().filter(|device| server.fleet().unregistered.contains_key(device)) {
            let saved =
                timeout(*patience / 2, utility.save(Enrolment::Register { client, device, category: None })).await;
            if matches!(saved, Ok(Err(Unsaved::Unavailable)) | Err(_)) {
                return Err(Refusal::Silence);
            }
        }
        let (outcome, count) = self.outcome_of(client, request).await?;
        match outcome {
            Outcome::Done(reply) => {
                store.written_since(count).await;
                // That may have taken a while.
                utility.is_in_service().then_some(reply).ok_or(Refusal::Silence)
            }
            Outcome::Reported(reply, device, report) => {
                utility.report(device, report);
                store.written_since(count).await;
                Ok(reply)
            }
            Outcome::Pending(reply, enrolment) => {
                let refusal = match &enrolment {
                    Enrolment::Register { .. } => Refusal::Forbidden,
                    Enrolment::ConnectionPoint { device, id } => {
                        Refusal::Invalid(format!("{device} claims the connection point {id}, which is not its `nmi`"))
                    }
                };
                match timeout(*patience / 2, utility.save(enrolment)).await {
                    Ok(Ok(())) => Ok(reply),
                    Ok(Err(Unsaved::Refused)) => Err(refusal),
                    Ok(Err(Unsaved::Unavailable)) | Err(_) => Err(Refusal::Unavailable),
                }
            }
        }
    }
}

fn response(reply: Result<Reply, Refusal>) -> Response<Full<Bytes>> {
    let mut response = Response::builder();
    let (status, location, body) = match reply {
        Ok(Reply::Resource(body)) => (StatusCode::OK, None, body),
        Ok(Reply::Created(location)) => (StatusCode::CREATED, location, String::new()),
        Ok(Reply::Changed(location)) => (StatusCode::NO_CONTENT, location, String::new()),
        Err(refusal) => {
            response = match refusal {
                Refusal::TooMany | Refusal::Unavailable => response.header(RETRY_AFTER, 10),
                Refusal::TooLarge | Refusal::Forbidden => response.header(CONNECTION, "close"),
                _ => response,
            };
            (refusal.status(), None, refusal.body())
        }
    };
    if let Some(location) = location {
        response = response.header(LOCATION, location.to_string());
    }
    if !body.is_empty() {
        response = response.header(CONTENT_TYPE, "application/sep+xml");
    }
    response.status(status).body(body.into()).expect("the headers are sound")
}
