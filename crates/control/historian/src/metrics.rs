//! Each feeder's figures and the number of alarms, for Prometheus. A scrape asks the cluster nothing.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::header;
use axum::routing::get;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::feeders::Figures;
use crate::{Shared, lock};

/// A name, its help, and its value if that is known.
type Metric = (&'static str, &'static str, fn(&Figures) -> Option<f64>);

const OF_FEEDERS: [Metric; 8] = [
    ("feeder_voltage_max_pu", "The highest voltage on the feeder", |it| Some(it.highest_pu.as_ref()?.0)),
    ("feeder_voltage_min_pu", "The lowest voltage on the feeder", |it| Some(it.lowest_pu.as_ref()?.0)),
    ("feeder_output_kw", "What its inverters produce", |it| it.output_kw),
    ("feeder_curtailed_inverters", "Inverters that a rule holds under their ratings", |it| Some(it.curtailed as f64)),
    ("feeder_withheld_kw", "How far under their ratings they are held, in all", |it| Some(it.withheld_kw)),
    ("feeder_failsafe_devices", "Devices that are at their fail-safe", |it| Some(it.failsafes.len() as f64)),
    ("feeder_unwritten_devices", "Devices that cannot be written", |it| Some(it.unwritten.len() as f64)),
    ("feeder_missing_readings", "Readings that its other figures lack", |it| Some(it.missing_readings as f64)),
];

/// Dropping it closes the port.
pub struct Endpoint {
    pub address: SocketAddr,
    _runtime: Runtime,
}

impl Endpoint {
    pub fn start(address: SocketAddr, shared: Arc<Shared>) -> Result<Endpoint> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener =
            runtime.block_on(TcpListener::bind(address)).with_context(|| format!("cannot listen on {address}"))?;
        let (address, kind) = (listener.local_addr()?, "application/openmetrics-text; version=1.0.0; charset=utf-8");
        let router =
            Router::new().route("/metrics", get(async move || ([(header::CONTENT_TYPE, kind)], page(&shared))));
        runtime.spawn(poletop_operator::serve_anyone(listener, router));
        Ok(Endpoint { address, _runtime: runtime })
    }
}

fn page(shared: &Shared) -> String {
    let (alarms, mut registry) = (lock(&shared.book).alarms(), Registry::with_prefix("poletop"));
    let seen = lock(&shared.seen);
    for (name, help, value) in OF_FEEDERS {
        let family = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        for (feeder, value) in seen.feeders.iter().filter_map(|(feeder, figures)| Some((feeder, value(figures)?))) {
            family.get_or_create(&[("feeder", feeder.to_string())]).set(value);
        }
        registry.register(name, help, family);
    }
    let active = alarms.iter().filter(|alarm| alarm.cleared_ms.is_none()).count();
    let unacknowledged = alarms.iter().filter(|alarm| alarm.acknowledged_by.is_none()).count();
    for (name, help, value) in [
        ("alarms_active", "Alarms whose cause is still there", active as f64),
        ("alarms_unacknowledged", "Alarms that no operator has acknowledged", unacknowledged as f64),
        ("last_look_timestamp_seconds", "When the historian last looked", seen.looked_ms.unwrap_or(0) as f64 / 1e3),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut page = String::new();
    prometheus_client::encoding::text::encode(&mut page, &registry).expect("text is written to memory");
    page
}
