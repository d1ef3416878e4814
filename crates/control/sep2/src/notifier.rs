//! Posts notifications. Each client's go over a few connections of their own, so that a slow receiver delays no other.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{CONTENT_TYPE, HOST};
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::subscriptions::{Delivery, Notification};
use crate::tls::{self, Identity, Roots};
use crate::{Lfdi, Receiver, Server};

/// For one client. Over a round trip of 50 ms they carry 640 notifications a second.
const CONNECTIONS: usize = 32;
const PATIENCE: Duration = Duration::from_secs(8);
const IDLE_LOOK: Duration = Duration::from_millis(250);
/// After a receiver could not be reached.
const REST: Duration = Duration::from_secs(2);
const MOST_ANSWER_BYTES: usize = 16 << 10;

struct Courier {
    server: Server,
    client: Lfdi,
    receiver: Receiver,
    tls: TlsConnector,
    is_in_service: Arc<dyn Fn() -> bool + Send + Sync>,
    lookout: Mutex<()>,
}

/// Dropping it hangs up.
struct Connection {
    sender: SendRequest<Full<Bytes>>,
    _task: JoinSet<hyper::Result<()>>,
}

impl Server {
    /// Tells subscribers of changes while it `is_in_service`, until the future is dropped.
    pub async fn notify(
        self,
        identity: Identity,
        roots: Roots,
        is_in_service: Arc<dyn Fn() -> bool + Send + Sync>,
    ) -> Infallible {
        let mut couriers = HashMap::<Lfdi, (Receiver, JoinSet<Infallible>)>::new();
        loop {
            let wanted = HashMap::<_, _>::from_iter(
                self.fleet().subscribers.iter().map(|(client, it)| (*client, it.receiver.clone())),
            );
            couriers.retain(|client, (receiver, _)| wanted.get(client) == Some(receiver));
            for (client, receiver) in wanted {
                couriers.entry(client).or_insert_with(|| {
                    let (server, is_in_service) = (self.clone(), is_in_service.clone());
                    let tls = tls::towards(client, &identity, &roots).into();
                    let lookout = Mutex::new(());
                    let courier =
                        Arc::new(Courier { server, client, receiver: receiver.clone(), tls, is_in_service, lookout });
                    (receiver, (0..CONNECTIONS).map(|_| courier.clone().run()).collect())
                });
            }
            sleep(IDLE_LOOK).await;
        }
    }
}

impl Courier {
    /// Only one of its tasks looks at a time, so that an idle subscriber costs the fleet's lock little.
    async fn next(&self) -> Notification {
        let lookout = self.lookout.lock().await;
        loop {
            let (next, store, count) = {
                let mut fleet = self.server.fleet();
                let (count, now) = (fleet.store.count(), self.server.clock().now());
                let next = if (self.is_in_service)() { fleet.next_notification(self.client, now) } else { Err(false) };
                (next, fleet.store.clone(), count)
            };
            match next {
                Ok(notification) => {
                    drop(lookout);
                    store.written_since(count).await;
                    return notification;
                }
                Err(true) => yield_now().await,
                Err(false) => sleep(IDLE_LOOK).await,
            }
        }
    }

    async fn run(self: Arc<Courier>) -> Infallible {
        let (clock, mut connection) = (self.server.clock(), None);
        loop {
            let notification = self.next().await;
            let answer = timeout(PATIENCE, self.deliver(&notification, &mut connection)).await;
            let answer = answer.context("it did not answer").flatten();
            let delivery = match answer {
                Ok(status) if status.is_success() => Delivery::Taken,
                Ok(StatusCode::BAD_REQUEST) => Delivery::Disowned,
                _ => Delivery::Failed,
            };
            self.server.fleet().note_delivery(self.client, &notification, delivery, clock.now());
            if delivery != Delivery::Taken {
                tracing::debug!(client = %self.client, uri = %notification.uri, ?answer, "a notification was not taken");
            }
            if answer.is_err() {
                sleep(REST).await;
            }
        }
    }

    /// A connection that has been idle may have been closed at the other end, so its failure is not the receiver's.
    async fn deliver(&self, notification: &Notification, kept: &mut Option<Connection>) -> Result<StatusCode> {
        if let Some(connection) = kept.take()
            && let Ok(status) = self.post(notification, connection, kept).await
        {
            return Ok(status);
        }
        self.post(notification, self.connect().await?, kept).await
    }

    async fn post(
        &self,
        Notification { uri, body, .. }: &Notification,
        mut connection: Connection,
        kept: &mut Option<Connection>,
    ) -> Result<StatusCode> {
        connection.sender.ready().await?;
        ensure!((self.is_in_service)(), "the server is out of service");
        let request = Request::post(uri.path_and_query().map_or("/", |it| it.as_str()))
            .header(HOST, uri.authority().context("it has no host")?.as_str())
            .header(CONTENT_TYPE, "application/sep+xml");
        let (head, body) = connection.sender.send_request(request.body(body.clone().into())?).await?.into_parts();
        *kept = Limited::new(body, MOST_ANSWER_BYTES).collect().await.ok().map(|_| connection);
        Ok(head.status)
    }

    async fn connect(&self) -> Result<Connection> {
        let Receiver { has_tls, host, port } = &self.receiver;
        let stream = TcpStream::connect((host.as_str(), *port)).await?;
        stream.set_nodelay(true)?;
        // Or the system would go on sending a notification that has been given up, and it could arrive after a later one.
        stream.set_zero_linger()?;
        match has_tls {
            true => Connection::over(self.tls.connect(ServerName::try_from(host.clone())?, stream).await?).await,
            false => Connection::over(stream).await,
        }
    }
}

impl Connection {
    async fn over(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Result<Connection> {
        let (sender, task) = http1::Builder::new().title_case_headers(true).handshake(TokioIo::new(stream)).await?;
        Ok(Connection { sender, _task: JoinSet::from_iter([task]) })
    }
}
