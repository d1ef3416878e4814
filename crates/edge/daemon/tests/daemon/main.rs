//! A whole node, attacked and restarted through real sockets.

mod rig;

use std::sync::Arc;
use std::time::Instant;

use poletop_edge::Node;
use poletop_plan::Contact;
use poletop_trust::{Access, Authority, Identity, Role};
use quinn_proto::ConnectionError;
use rig::{Caller, Rig, eventually, node_id};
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
    caller.pump_until("the dialler has refused", |caller| {
        caller.transport.send_packet(Instant::now(), other.id(), vec![0]);
        caller.transport.counters().refused > 0
    });
    assert_eq!(caller.connections_made, 0);
}

#[test]
fn a_replayed_or_altered_packet_is_dropped_and_counted() {
    let rig = Rig::started();
    let mut caller = connected(&rig, "p", Role::Pole);
    caller.pump_until("the node has the connection", |_| rig.totals().transport.connected > 0);
    let before = rig.totals().transport.discarded;
    caller.send_nonsense();
    let replay = caller.last_sent.lock().unwrap().clone();
    let mut altered = replay.clone();
    *altered.last_mut().unwrap() ^= 1;
    for packet in [&replay, &replay, &replay, &altered] {
        caller.socket.send_to(packet, rig.config.listen).unwrap();
    }
    eventually("they are counted", || rig.totals().transport.discarded >= before + 4);
    assert_eq!(rig.totals().controller.malformed, 1, "only the first copy reaches the controller");
}

#[test]
fn a_revoked_controller_is_cut_off_and_refused_even_after_a_restart() {
    let mut rig = Rig::started();
    let (mut keeper, mut stolen) = (connected(&rig, "s", Role::Substation), connected(&rig, "stolen", Role::Pole));
    keeper.send_slice(1, &[rig.revocation("stolen", poletop_trust::Access::Administer)]);
    keeper.pump_until("the slice is in force", |_| rig.totals().revision == 1);
    stolen.pump_until("it is cut off", |stolen| stolen.transport.connection_count() == 0);

    for _start in 0..2 {
        stolen.pump_until("it is refused twice", |stolen| {
            stolen.send_nonsense();
            rig.totals().transport.revoked >= 2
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

    // The caller misses the node's goodbye, as it would a crash, and so must be told by a stateless reset.
    rig.stop();
    while caller.socket.recv(&mut [0; 1_500]).is_ok() {}
    rig.start();
    is_heard(&rig, &mut caller, 0);
    assert!(caller.connections_made == 2 && rig.totals().transport.stray > 0);

    drop(caller);
    let mut again = connected(&rig, "p", Role::Pole);
    again.pump_until("the node has both connections", |_| rig.totals().transport.connected == 2);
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
fn the_metrics_page_has_all_that_the_example_alerts_use() {
    let mut rig = Rig::new();
    rig.start_with_metrics();
    let mut caller = connected(&rig, "p", Role::Pole);
    caller.pump_until("the page shows it", |_| rig.metrics().contains("\npoletop_connected_total 1\n"));

    let (page, alerts) = (rig.metrics(), include_str!("../../../../../deploy/alerts.yml"));
    let used =
        alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_').filter(|word| word.starts_with("poletop_"));
    assert!(used.inspect(|name| assert!(page.contains(&format!("\n{name} ")), "no {name} in {page}")).count() > 5);
}
