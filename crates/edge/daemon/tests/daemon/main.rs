//! A whole node, attacked and restarted through real sockets.
//!
//! No test here starts a process: for a moment it would hold the sockets and locks of every other test's nodes.

mod gateway;
mod hostile;
mod keys;
mod rig;

use std::sync::Arc;
use std::time::Instant;

use poletop_edge::Node;
use poletop_plan::Contact;
use poletop_protocol::Message;
use poletop_trust::{Access, Authority, Identity, Role};
use quinn_proto::ConnectionError;
use rig::{Caller, Rig, eventually, metrics, node_id};
use rustls::client::ResolvesClientCert;

fn connected(rig: &Rig, name: &str, role: Role) -> Caller {
    let mut caller = Caller::new(rig.issue(name, role), rig.config.listen);
    caller.connect();
    caller
}

#[derive(Debug)]
struct NoCertificate;

impl ResolvesClientCert for NoCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[rustls::SignatureScheme]) -> Option<Arc<rustls::sign::CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

#[test]
fn a_caller_without_a_controllers_certificate_is_refused_and_counted() {
    let rig = Rig::started();
    let presented_by =
        |authority: &Authority, who| authority.issue(&who).unwrap().client_config(|_| true).client_auth_cert_resolver;
    let certificates = [
        Arc::new(NoCertificate),
        presented_by(&Authority::generate().unwrap(), Identity::controller("s", Role::Substation, "north")),
        presented_by(&rig.authority, Identity::gateway("gateway")),
        presented_by(&rig.authority, Identity::operator("ann", Access::Administer)),
    ];
    for certificate in certificates {
        // It trusts the node, so that it is the node that has to refuse.
        let mut tls = rig.issue("p", Role::Pole).client_config(|_| true);
        tls.client_auth_cert_resolver = certificate;
        let end = rig.intrude(tls);
        assert!(matches!(end, ConnectionError::ConnectionClosed(_) | ConnectionError::Reset), "{end}");
    }
    eventually("all four are counted", || rig.totals().transport.refused >= 4);
    assert_eq!((rig.totals().transport.connected, rig.totals().controller.malformed), (0, 0));
}

#[test]
fn a_controller_at_anothers_address_is_not_taken_for_it() {
    let rig = Rig::started();
    let mut caller = Caller::new(rig.issue("p", Role::Pole), rig.config.listen);
    let other = Contact { name: "other".into(), address: rig.config.listen.to_string().into() };
    caller.transport.add_contact(&other);
    caller.callee = other.id();
    caller.pump_until("the dialler has refused", |caller| {
        caller.send(Message::Ping);
        caller.transport.send_bulk(Instant::now(), other.id(), vec![0]);
        caller.transport.counters().refused > 0 && caller.links.counters.refused > 0
    });
    assert_eq!((caller.sessions_made, caller.transport.counters().connected), (0, 0));
}

#[test]
fn a_replayed_or_altered_packet_is_dropped_and_counted() {
    let rig = Rig::started();
    let mut caller = connected(&rig, "p", Role::Pole);
    caller.send_nonsense();
    let replay = caller.sent.last().unwrap().clone();
    let mut altered = replay.clone();
    // With a counter that has not been used, or it would only be one more replay.
    altered[5] ^= 1;
    for packet in [&replay, &replay, &replay, &altered] {
        caller.socket.send_to(packet, rig.config.listen).unwrap();
    }
    eventually("they are counted", || {
        let links = rig.totals().controller.links;
        (links.replayed, links.forged) == (3, 1)
    });
    assert_eq!(rig.totals().controller.malformed, 1, "only the first copy reaches the controller");
}

#[test]
fn a_revoked_controller_is_cut_off_and_refused_even_after_a_restart() {
    let mut rig = Rig::started();
    let (mut keeper, mut stolen) = (connected(&rig, "s", Role::Substation), connected(&rig, "stolen", Role::Pole));
    stolen.transport.send_bulk(Instant::now(), node_id(), vec![0, 0]);
    stolen.pump_until("it has a connection", |_| rig.totals().transport.connected == 1);
    keeper.send_slice(1, &[rig.revocation("stolen", poletop_trust::Access::Administer)]);
    keeper.pump_until("the slice is in force", |_| rig.totals().revision == 1);
    stolen.pump_until("it is cut off", |stolen| stolen.transport.connection_count() == 0);

    for _start in 0..2 {
        stolen.pump_until("it is refused twice", |stolen| {
            stolen.send_nonsense();
            stolen.send_long_nonsense();
            rig.totals().transport.revoked >= 2 && rig.totals().controller.links.revoked >= 2
        });
        let controller = rig.totals().controller;
        assert_eq!((controller.malformed, controller.forged), (0, 0), "nothing of it reaches the controller");
        rig.stop();
        rig.start();
    }
}

#[test]
fn a_slice_sealed_by_a_pole_or_by_a_revoked_keeper_is_dropped_and_counted() {
    let rig = Rig::started();
    let mut keeper = connected(&rig, "s", Role::Substation);
    keeper.send_slice(1, &[rig.revocation("stolen", poletop_trust::Access::Administer)]);
    keeper.pump_until("the slice is in force", |_| rig.totals().revision == 1);

    let mut pole = connected(&rig, "p", Role::Pole);
    pole.send_slice(2, &[]);
    pole.sealer = rig.issue("stolen", Role::Substation);
    pole.send_slice(3, &[]);
    // Nor may a pole speak to a keeper.
    pole.transport.send_bulk(Instant::now(), node_id(), vec![1, 0]);
    pole.pump_until("all are counted", |_| (rig.totals().controller.forged, rig.totals().misdirected) == (2, 1));
    assert_eq!(rig.totals().revision, 1);
}

#[test]
fn only_an_administrators_signature_revokes() {
    let rig = Rig::started();
    let mut thief = connected(&rig, "stolen", Role::Substation);
    thief.send_slice(1, &[rig.revocation("honest", poletop_trust::Access::Operate)]);
    thief.pump_until("the slice is in force", |_| rig.totals().revision == 1);
    let mut keeper = connected(&rig, "honest", Role::Substation);
    keeper.send_slice(2, &[]);
    keeper.pump_until("it is still believed", |_| rig.totals().revision == 2);
}

#[test]
fn either_end_can_restart_and_be_heard_again() {
    let mut rig = Rig::started();
    let mut caller = connected(&rig, "p", Role::Pole);
    let is_heard = |rig: &Rig, caller: &mut Caller, since| {
        caller.pump_until("it is heard", |caller| {
            caller.send_nonsense();
            rig.totals().controller.malformed > since
        });
    };
    is_heard(&rig, &mut caller, 0);

    rig.stop();
    rig.start();
    is_heard(&rig, &mut caller, 0);
    assert!(caller.sessions_made == 2 && rig.totals().controller.links.stray > 0);

    drop(caller);
    let mut again = connected(&rig, "p", Role::Pole);
    again.pump_until("the node has had both sessions", |_| rig.totals().controller.links.connected == 2);
    is_heard(&rig, &mut again, rig.totals().controller.malformed);
}

#[test]
fn two_nodes_cannot_share_a_data_folder() {
    let rig = Rig::started();
    assert!(
        Node::start(&rig.config, None).is_err_and(|error| error.to_string().contains("another controller is running"))
    );
}

#[test]
fn the_metrics_pages_have_all_that_the_example_alerts_and_the_dashboard_use() {
    let mut rig = Rig::new();
    rig.config.metrics = Some(poletop_ports::unused());
    rig.start();
    let gateway = rig.start_gateway();
    let pages = || [rig.config.metrics, gateway.config.metrics].map(metrics);
    eventually("both pages show the session", || pages().iter().all(|it| it.contains("\npoletop_connected_total 1\n")));

    let page = pages().concat();
    assert!(page.contains(&format!("\npoletop_build_info{{build=\"{}\"}} 1\n", poletop_edge::BUILD)), "{page}");
    let shown = Vec::from_iter(page.lines().filter_map(|line| line.split([' ', '{']).next()));
    for user in [include_str!("../../../../../deploy/alerts.yml"), include_str!("../../../../../deploy/grafana.json")] {
        let words = user.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        let used = words.filter(|word| word.starts_with("poletop_"));
        assert!(used.inspect(|name| assert!(shown.contains(name), "no {name} in {page}")).count() > 5);
    }
}
