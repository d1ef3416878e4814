//! Prometheus metrics, from a thread that sleeps until somebody asks.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use poletop_protocol::link;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::{BUILD, Totals, gateway};

/// Callers are served one at a time, so none may take long.
const PATIENCE: Duration = Duration::from_secs(2);

/// A name, its help, and its value.
type Metric<T> = (&'static str, &'static str, T);

/// A daemon's totals, as metrics.
pub trait Page: Copy + Default + Send + 'static {
    fn counters(&self) -> Vec<Metric<u64>>;
    fn gauges(&self) -> Vec<Metric<f64>>;
    fn late_s(&self) -> f64;
}

/// Serves whatever is put in the cell that it returns, for as long as the process lasts.
pub fn serve<T: Page>(address: SocketAddr) -> io::Result<Arc<Mutex<T>>> {
    let (listener, latest) = (TcpListener::bind(address)?, Arc::new(Mutex::new(T::default())));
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
fn answer(mut caller: TcpStream, totals: &impl Page) -> io::Result<()> {
    caller.set_read_timeout(Some(PATIENCE))?;
    caller.set_write_timeout(Some(PATIENCE))?;
    let _request_length = caller.read(&mut [0; 4_096])?;
    let page = page(totals);
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let head = format!("HTTP/1.1 200 OK\r\nContent-Type: {kind}\r\nContent-Length: {}\r\n", page.len());
    caller.write_all(format!("{head}Connection: close\r\n\r\n{page}").as_bytes())
}

fn page(totals: &impl Page) -> String {
    let mut registry = Registry::with_prefix("poletop");
    registry.register("build", "The build that is running", Info::new([("build", BUILD)]));
    for (name, help, value) in totals.counters() {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry.register("late_seconds", "Time by which the control thread woke late", ConstCounter::new(totals.late_s()));
    for (name, help, value) in totals.gauges() {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut page = String::new();
    prometheus_client::encoding::text::encode(&mut page, &registry).expect("a string takes anything");
    page
}

impl Page for Totals {
    fn counters(&self) -> Vec<Metric<u64>> {
        let Totals { controller, transport, .. } = self;
        let own = [
            ("frames_in", "Copies of notes received from other controllers", controller.frames_in),
            ("gateway_frames_in", "Copies of notes received from gateways", controller.gateway_frames_in),
            ("failovers", "Parts taken over here that are another controller's when all is well", controller.failovers),
            ("streams_dials", "Attempts at a QUIC connection, for long messages", transport.dials),
            ("streams_connected", "QUIC connections made", transport.connected),
            ("bulk_dropped", "Long messages dropped for want of room or a connection", transport.bulk_dropped),
            ("misdirected", "Long messages for nobody here, or from a pole to a keeper", self.misdirected),
            ("disk_errors", "Slices that could not be stored", self.disk_errors),
            ("keeper_alarms", "Alarms from the keeper on this board: see the log", self.keeper_alarms),
        ];
        let mut links = controller.links;
        links.refused += transport.refused;
        links.revoked += transport.revoked;
        links.deferred += transport.deferred;
        links.stray += transport.stray;
        let udp = udp([transport.udp_in, transport.udp_out, transport.udp_bytes_in, transport.udp_bytes_out]);
        [&own[..], &udp, &messages(links, controller.late_answers, controller.malformed, controller.forged)].concat()
    }

    fn gauges(&self) -> Vec<Metric<f64>> {
        vec![
            ("uptime_seconds", "Time since the start", self.uptime_s),
            ("revision", "The highest revision seen", self.revision as f64),
            ("sessions", "Controllers and gateways with which there is a session", self.controller.sessions as f64),
            ("connections", "QUIC connections, which end when they are idle", self.connections as f64),
            ("parts_awake", "Parts of sites that are being computed here", self.controller.parts_awake as f64),
        ]
    }

    fn late_s(&self) -> f64 {
        self.late_s
    }
}

impl Page for gateway::Totals {
    fn counters(&self) -> Vec<Metric<u64>> {
        let gateway::Totals { gateway, traffic, .. } = self;
        let own = [
            ("readings", "Samples received from equipment", gateway.samples),
            ("writes", "Setpoints written", gateway.writes),
            ("renewals", "Leases renewed", gateway.renewals),
            ("lapses", "Leases that ran out, so that the fail-safe was written", gateway.lapses),
            ("disk_errors", "Times that the state file could not be saved", self.disk_errors),
        ];
        let udp = udp([traffic.udp_in, traffic.udp_out, traffic.udp_bytes_in, traffic.udp_bytes_out]);
        [&own[..], &udp, &messages(gateway.links, gateway.late_answers, gateway.malformed, gateway.forged)].concat()
    }

    fn gauges(&self) -> Vec<Metric<f64>> {
        vec![
            ("uptime_seconds", "Time since the start", self.uptime_s),
            ("assignment_revision", "The revision of the assignment, or 0 if there is none", self.revision as f64),
            ("outputs", "Outputs that have been written", self.outputs as f64),
            ("outputs_in_failsafe", "Outputs whose value no rule computed", self.outputs_in_failsafe as f64),
            ("outputs_failing", "Outputs whose equipment is unreachable or refuses them", self.outputs_failing as f64),
            ("clock_trusted", "1 if programs are given the time of day", u8::from(self.is_clock_trusted).into()),
            ("config_refused", "1 if the changed gateway.toml has a mistake", u8::from(self.is_config_refused).into()),
        ]
    }

    fn late_s(&self) -> f64 {
        self.late_s
    }
}

fn udp([packets_in, packets_out, bytes_in, bytes_out]: [u64; 4]) -> [Metric<u64>; 4] {
    [
        ("udp_in", "UDP packets received", packets_in),
        ("udp_out", "UDP packets sent", packets_out),
        ("udp_in_bytes", "Bytes received in UDP packets, without IP and UDP headers", bytes_in),
        ("udp_out_bytes", "Bytes sent in UDP packets, without IP and UDP headers", bytes_out),
    ]
}

/// What both daemons count of sessions, and of the messages in them.
fn messages(links: link::Counters, late_answers: u64, malformed: u64, forged: u64) -> [Metric<u64>; 13] {
    [
        ("late_answers", "Answers too old to act on: the links are too slow for the plan", late_answers),
        ("malformed", "Messages from this grid's nodes that could not be decoded", malformed + links.malformed),
        ("forged", "Messages that their sender had no right to send, or with a bad seal", forged),
        ("excessive", "Packets and messages dropped because one peer sent too many", links.excessive),
        ("oversized", "Messages that were too long to send", links.oversized),
        ("dials", "Attempts to open a session", links.dials),
        ("connected", "Sessions opened", links.connected),
        ("refused", "Handshakes refused: no certificate, another authority's, or the wrong one", links.refused),
        ("revoked", "Handshakes refused because the peer is revoked or its key retired", links.revoked),
        ("deferred", "Handshakes put off because there were too many at once", links.deferred),
        ("stray", "Packets that belong to no session or connection", links.stray),
        ("discarded", "Packets for a session that were not made with its keys", links.forged),
        ("replayed", "Packets for a session that came twice", links.replayed),
    ]
}
