//! Prometheus metrics, from a thread that sleeps until somebody asks.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::Totals;

/// Callers are served one at a time, so none may take long.
const PATIENCE: Duration = Duration::from_secs(2);

/// Serves whatever is put in the cell that it returns, for as long as the process lasts.
pub fn serve(address: SocketAddr) -> io::Result<Arc<Mutex<Totals>>> {
    let (listener, latest) = (TcpListener::bind(address)?, Arc::new(Mutex::new(Totals::default())));
    let shown = latest.clone();
    std::thread::Builder::new().name("metrics".into()).spawn(move || {
        for caller in listener.incoming() {
            let totals = *shown.lock().expect("no holder panics");
            if caller.and_then(|caller| answer(caller, &totals)).is_err() {
                // Out of file descriptors, `accept` would fail without a pause.
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    })?;
    Ok(latest)
}

/// There is one page, so the request is read only to be polite: closing with it unread would reset the connection.
fn answer(mut caller: TcpStream, totals: &Totals) -> io::Result<()> {
    caller.set_read_timeout(Some(PATIENCE))?;
    caller.set_write_timeout(Some(PATIENCE))?;
    let _request_length = caller.read(&mut [0; 4_096])?;
    let page = page(totals);
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n", page.len());
    caller.write_all(format!("{head}Connection: close\r\n\r\n{page}").as_bytes())
}

fn page(totals: &Totals) -> String {
    let mut registry = Registry::with_prefix("poletop");
    for (name, help, value) in counters(totals) {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry.register("late_seconds", "Time by which the control thread woke late", ConstCounter::new(totals.late_s));
    for (name, help, value) in [
        ("uptime_seconds", "Time since this controller started", totals.uptime_s),
        ("revision", "The highest revision seen", totals.revision as f64),
        ("connections", "Connections to other controllers", totals.connections as f64),
        ("links", "Device links, open or opening", totals.links as f64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut page = String::new();
    prometheus_client::encoding::text::encode(&mut page, &registry).expect("a string takes anything");
    page
}

fn counters(totals: &Totals) -> impl IntoIterator<Item = (&'static str, &'static str, u64)> {
    let Totals { controller, transport, .. } = totals;
    [
        ("frames_in", "Copies of frames and heartbeats received", controller.frames_in),
        ("frames_out", "Copies of frames and heartbeats sent", controller.frames_out),
        ("readings", "Readings received from devices", controller.readings),
        ("writes", "Setpoints written", controller.writes),
        ("renewals", "Leases renewed", controller.renewals),
        ("takeovers", "Sites taken over", controller.takeovers),
        ("late_answers", "Answers too old to act on: the links are too slow for the plan", controller.late_answers),
        ("malformed", "Messages from other controllers that could not be decoded", controller.malformed),
        ("forged", "Messages for a site that the sender may not host, or with a bad seal", controller.forged),
        ("replayed", "Messages that came twice, or were meant for an earlier start", controller.replayed),
        ("udp_in", "UDP packets received", transport.udp_in),
        ("udp_out", "UDP packets sent", transport.udp_out),
        ("udp_in_bytes", "Bytes received in UDP packets, without IP and UDP headers", transport.udp_bytes_in),
        ("udp_out_bytes", "Bytes sent in UDP packets, without IP and UDP headers", transport.udp_bytes_out),
        ("dials", "Attempts to connect to another controller", transport.dials),
        ("connected", "Connections made with other controllers", transport.connected),
        ("refused", "Handshakes refused: no certificate, another authority's, or the wrong one", transport.refused),
        ("revoked", "Connections refused because the peer is revoked", transport.revoked),
        ("deferred", "Handshakes put off because there were too many at once", transport.deferred),
        ("discarded", "Packets on a connection that were replayed, duplicated or forged", transport.discarded),
        ("stray", "Packets that belong to no connection", transport.stray),
        ("unsent", "Packets dropped for want of a connection", transport.unsent),
        ("bulk_dropped", "Bulk messages dropped for want of room or a connection", transport.bulk_dropped),
        ("misdirected", "Bulk messages for nobody here, or from a pole to a keeper", totals.misdirected),
        ("link_failures", "Device links that failed or could not be opened", totals.link_failures),
        ("disk_errors", "Slices that could not be stored", totals.disk_errors),
        ("keeper_alarms", "Alarms from the keeper on this board: see the log", totals.keeper_alarms),
    ]
}
