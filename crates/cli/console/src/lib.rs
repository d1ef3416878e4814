//! The operator's end of the web console. The page itself is in `console/`, and the keepers serve it.
//!
//! A browser cannot speak to a keeper: it has no operator's key, and accepts neither a private authority nor Ed25519
//! certificates. So it speaks to a [`Console`] on the operator's own machine, which logs it in by a link that works
//! once, carries its calls over mutual TLS, and signs its changes. The keepers see an ordinary operator.
//! `journal/console-login.md` has the reasons.

mod caller;
mod login;
mod routes;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::mpsc::SyncSender;
use std::time::Instant;

use poletop_operator::Client;
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::login::Logins;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// On loopback. With 0, any that is free.
    pub port: u16,
    /// Hand the first link to this machine's browser.
    pub open: bool,
}

/// What the demo's buttons ask of the simulated world.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum DemoButton {
    Sun,
    Clouds,
    Kill { controller: String },
}

/// Dropping it closes the port, and ends every session.
pub struct Console {
    _runtime: Runtime,
}

impl Console {
    /// `say` is given a line with the login link: now, and whenever a new link takes its place.
    pub fn start(
        client: Client,
        options: Options,
        demo: Option<SyncSender<DemoButton>>,
        say: impl Fn(String) + Send + Sync + 'static,
    ) -> io::Result<Console> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind(SocketAddr::from((Ipv4Addr::LOCALHOST, options.port))))?;
        let address = listener.local_addr()?;
        // After the `#`, the code is in no request line and no Referer.
        let link = move |code: &str| format!("http://{address}/#login={code}");
        let mut logins = Logins::new(Instant::now());
        say(format!("The console is at {}", link(logins.code())));
        if options.open {
            // With no browser here, the printed link will do.
            open::that_detached(link(logins.expose_code())).ok();
        }
        let announce = move |code: &str| say(format!("To log in again, or in another browser: {}", link(code)));
        let router = routes::router(client, address, logins, demo, Box::new(announce));
        runtime.spawn(axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).into_future());
        Ok(Console { _runtime: runtime })
    }
}
