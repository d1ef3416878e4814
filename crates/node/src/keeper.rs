//! The keeper on a substation controller's board. It runs on other threads, and shares only the transport.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use anyhow::{Context, Result};
use mio::Waker;
use poletop_operator::{Output, Service, ServiceConfig};
use poletop_trust::{Credentials, Role};

use crate::config::{Config, Peer};

/// With this many outputs waiting it is the keeper that waits, never control.
const MAX_OUTPUTS: usize = 64;

pub struct Keeper {
    /// Dropped first, so that a service that is waiting for room can stop.
    pub outputs: Receiver<Output>,
    pub service: Service,
}

impl Keeper {
    /// `None` if this controller could never be a keeper. One that could sleeps until it is made one.
    pub fn start(config: &Config, credentials: &Credentials, waker: Arc<Waker>) -> Result<Option<Keeper>> {
        let Some(api) = config.api.filter(|_| credentials.identity().role == Role::Substation) else { return Ok(None) };
        let keepers = config.keepers.iter().map(Peer::contact).collect();
        let config = ServiceConfig { credentials: credentials.clone(), keepers, api, folder: config.data.clone() };
        let (sender, outputs) = sync_channel(MAX_OUTPUTS);
        let service = Service::start(config, move |output| {
            if sender.send(output).is_ok() {
                let _ = waker.wake();
            }
        });
        Ok(Some(Keeper { outputs, service: service.context("cannot start the keeper")? }))
    }
}
