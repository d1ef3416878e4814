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
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, yield_now};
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
const MAX_OPEN_CONNECTIONS: usize = 32;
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
    let operators = Arc::new(Mutex::new(Connections::at_most(MAX_CONNECTIONS)));
    let shake = |stream| shake_hands(stream, acceptor.clone(), router.clone(), operators.clone());
    accept_with(listener, MAX_CONNECTIONS, |stream| tokio::spawn(shake(stream)).abort_handle()).await;
}

async fn accept_with(listener: TcpListener, most: usize, serve: impl Fn(TcpStream) -> AbortHandle) {
    let mut strangers = Connections::at_most(most);
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                // That ends a connection whose caller reads nothing.
                socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(IDLE_FOR)).ok();
                strangers.add(from.ip(), serve(stream));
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
    operators.lock().ok()?.add(name, answer(stream, router.layer(Extension(caller)).layer(Extension(opened))));
    Some(())
}

/// Until the connection ends, or has been idle for a while.
fn answer(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, router: Router) -> AbortHandle {
    let mut http = http1::Builder::new();
    // Without `writev` it may copy an answer, which `unsent` would then take to have gone.
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_FOR).writev(true);
    tokio::spawn(http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))).abort_handle()
}

/// Plain HTTP, on so few connections that they cannot use up the process's files.
pub async fn serve_anyone(listener: TcpListener, router: Router) {
    accept_with(listener, MAX_OPEN_CONNECTIONS, |stream| answer(stream, router.clone())).await;
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn idle_connections_to_an_open_port_make_way_for_new_ones() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        runtime.spawn(serve_anyone(listener, Router::new()));
        let calling = runtime.spawn_blocking(move || {
            let mut idle =
                Vec::from_iter((0..=MAX_OPEN_CONNECTIONS).map(|_| std::net::TcpStream::connect(address).unwrap()));
            idle[0].set_read_timeout(Some(IDLE_FOR - HANDSHAKE_WITHIN)).unwrap();
            idle[0].read(&mut [0]).ok()
        });
        assert_eq!(runtime.block_on(calling).unwrap(), Some(0));
    }
}
