//! The HTTPS listener, on a thread and a runtime of its own.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use poletop_trust::Credentials;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::auth::{self, Caller};
use super::connections::Connections;
use super::overrides::Headcounts;
use super::routes;
use super::viewers::Inspectors;
use super::worker::Input;

/// Of those that are shaking hands, and again of operators'.
const MAX_CONNECTIONS: usize = 256;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(5);
const IDLE_FOR: Duration = Duration::from_secs(30);

/// When a request's connection was accepted.
#[derive(Clone, Copy)]
pub struct Opened(pub Instant);

/// Dropping it closes the port and every connection.
pub struct Server {
    pub address: SocketAddr,
    stop: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    pub(super) fn start(
        address: SocketAddr,
        credentials: &Credentials,
        keeper: SyncSender<Input>,
        inspectors: Arc<Inspectors>,
        headcounts: Arc<Headcounts>,
    ) -> io::Result<Server> {
        Server::serve(address, credentials, routes::router(keeper, credentials.trust().clone(), inspectors, headcounts))
    }

    /// Serves any operator of the cluster. Each request has an `Option<Caller>` among its extensions.
    pub fn serve(address: SocketAddr, credentials: &Credentials, router: Router) -> io::Result<Server> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(2).build()?;
        let listener = runtime.block_on(TcpListener::bind(address))?;
        let acceptor = TlsAcceptor::from(Arc::new(auth::tls_config(credentials)));
        let address = listener.local_addr()?;
        runtime.spawn(accept(listener, acceptor, router));
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("api".to_owned()).spawn(move || drop(runtime.block_on(stopped)))?;
        Ok(Server { address, stop: Some((stop, thread)) })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.stop.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

/// Those who have shown no certificate yet are counted apart, so that they cannot take an operator's place.
async fn accept(listener: TcpListener, acceptor: TlsAcceptor, router: Router) {
    let mut strangers = Connections::at_most(MAX_CONNECTIONS);
    let operators = Arc::new(Mutex::new(Connections::at_most(MAX_CONNECTIONS)));
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                let handshake = shake_hands(stream, acceptor.clone(), router.clone(), operators.clone());
                strangers.add(from.ip(), tokio::spawn(handshake).abort_handle());
                // Handshakes under way go first, however fast new connections come.
                yield_now().await;
            }
            // Most likely the process is out of files for now.
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn shake_hands(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
    operators: Arc<Mutex<Connections<String>>>,
) -> Option<()> {
    let opened = Opened(Instant::now());
    stream.set_nodelay(true).ok()?;
    let stream = timeout(HANDSHAKE_WITHIN, acceptor.accept(stream)).await.ok()?.ok()?;
    let caller = Caller::of(stream.get_ref().1);
    let name = caller.as_ref().map(|caller| caller.name.clone()).unwrap_or_default();
    let service = TowerToHyperService::new(router.layer(Extension(caller)).layer(Extension(opened)));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_FOR);
    let serving = tokio::spawn(http.serve_connection(TokioIo::new(stream), service));
    operators.lock().ok()?.add(name, serving.abort_handle());
    Some(())
}
