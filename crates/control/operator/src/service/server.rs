//! The HTTPS listener, on a thread and a runtime of its own.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use poletop_trust::Credentials;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::auth::{self, Caller};
use super::routes;
use super::viewers::Inspectors;
use super::worker::Input;

const MAX_CONNECTIONS: usize = 256;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(5);
const IDLE_FOR: Duration = Duration::from_secs(30);

/// Dropping it closes the port and every connection.
pub struct Server {
    stop: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Server {
    pub fn start(
        address: SocketAddr,
        credentials: &Credentials,
        keeper: SyncSender<Input>,
        inspectors: Arc<Inspectors>,
    ) -> io::Result<Server> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(2).build()?;
        let listener = runtime.block_on(TcpListener::bind(address))?;
        let acceptor = TlsAcceptor::from(Arc::new(auth::tls_config(credentials)));
        runtime.spawn(accept(listener, acceptor, routes::router(keeper, credentials.trust().clone(), inspectors)));
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name("api".to_owned()).spawn(move || drop(runtime.block_on(stopped)))?;
        Ok(Server { stop: Some((stop, thread)) })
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

async fn accept(listener: TcpListener, acceptor: TlsAcceptor, router: Router) {
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= MAX_CONNECTIONS {
            connections.join_next().await;
        }
        match listener.accept().await {
            Ok((stream, _)) => drop(connections.spawn(serve(stream, acceptor.clone(), router.clone()))),
            // Most likely the process is out of files for now.
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn serve(stream: TcpStream, acceptor: TlsAcceptor, router: Router) -> Option<()> {
    stream.set_nodelay(true).ok()?;
    let stream = timeout(HANDSHAKE_WITHIN, acceptor.accept(stream)).await.ok()?.ok()?;
    let service = TowerToHyperService::new(router.layer(Extension(Caller::of(stream.get_ref().1))));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_FOR);
    http.serve_connection(TokioIo::new(stream), service).await.ok()
}
