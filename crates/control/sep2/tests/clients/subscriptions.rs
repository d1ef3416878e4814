//! What a subscriber is told unasked, and where.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use poletop_sep2::tls::{Identity, Roots};
use poletop_sep2::*;
use rustls::sign::SingleCertAndKey;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::rig::*;

const HOME: Lfdi = Lfdi([7; 20]);

/// An aggregator with one device, whose receiver answers each notification with `status`.
struct Subscribed {
    rig: Rig,
    client: Client,
    own: Lfdi,
    origin: String,
    status: Arc<AtomicU16>,
    /// `None` for a connection that brought none.
    notifications: mpsc::Receiver<Option<Answer>>,
}

fn take(stream: impl Read + Write, status: u16) -> Option<Answer> {
    let mut stream = BufReader::new(stream);
    let head = Vec::from_iter(stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let mut body = vec![0; head.iter().find_map(|line| line.strip_prefix("Content-Length: "))?.parse().unwrap()];
    stream.read_exact(&mut body).unwrap();
    write!(stream.get_mut(), "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: 0\r\n\r\n").unwrap();
    Some(Answer { status, location: Some(head[0].clone()), body: String::from_utf8(body).unwrap() })
}

impl Subscribed {
    /// Its receiver has the certificate that `shown` chooses, given the aggregator's own.
    fn new(shown: impl FnOnce(&Identity) -> Identity, roots: Roots) -> Subscribed {
        let (rig, listener) = (Rig::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (aggregator, own) = rig.admit(Role::Aggregator);
        let origin = format!("https://{}", listener.local_addr().unwrap());
        rig.server.fleet().put(device(HOME, own)).unwrap();
        rig.server.fleet().set_receivers(&HashMap::from([(own, origin.parse().unwrap())]));
        rig.runtime.spawn(rig.server.clone().notify(identity(), roots, Arc::new(|| true)));

        let config =
            ServerConfig::builder_with_provider(tls::provider()).with_safe_default_protocol_versions().unwrap();
        let resolver = Arc::new(SingleCertAndKey::from(shown(&aggregator).0));
        let config = Arc::new(config.with_no_client_auth().with_cert_resolver(resolver));
        let (status, (sender, notifications)) = (Arc::new(AtomicU16::new(204)), mpsc::channel());
        let answer = status.clone();
        std::thread::spawn(move || {
            listener.incoming().try_for_each(|socket| {
                let stream = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), socket.unwrap());
                sender.send(take(stream, answer.load(Relaxed)))
            })
        });
        Subscribed { client: rig.connect(&aggregator), rig, own, origin, status, notifications }
    }

    fn subscribe_at(&mut self, resource: &str, uri: &str) -> Answer {
        let wish =
            format!("<encoding>0</encoding><level>+S1</level><limit>9</limit><notificationURI>{uri}</notificationURI>");
        let body =
            format!("<Subscription {NS}><subscribedResource>{resource}</subscribedResource>{wish}</Subscription>");
        self.client.ask("POST", &format!("/edev/{}/sub", self.own), &body)
    }

    /// To the device's controls. Gives the subscription's path.
    fn subscribe(&mut self) -> String {
        self.subscribe_at(&format!("/edev/{HOME}/derp/1/derc"), &format!("{}/hook?n=1", self.origin)).location.unwrap()
    }

    fn write(&self, version: u64, watts: u32) {
        let lease = Some(Lease { value: watts, expires: self.rig.clock.now() + 300 });
        self.rig.server.fleet().write(HOME, Output::ExportLimit, Setpoint { version, failsafe: 1_500, lease }).unwrap();
    }

    fn next(&self) -> Option<Answer> {
        self.notifications.recv_timeout(AGES).unwrap()
    }
}

#[test]
fn a_subscriber_is_told_of_each_change_in_order_and_again_after_a_failure_and_of_its_devices_removal() {
    let mut it = Subscribed::new(Identity::clone, Roots::default());
    let path = it.subscribe();
    let first = it.next().unwrap();
    assert_eq!((first.location.as_deref(), first.all("DERControl").len()), (Some("POST /hook?n=1 HTTP/1.1"), 0));
    assert_eq!(first.all("subscriptionURI"), [path.as_str()]);

    it.status.store(500, Relaxed);
    it.write(1, 3_000);
    assert_eq!(it.next().map(|it| (it.status, it.all("value"))), Some((500, vec!["3000".to_owned()])));
    it.status.store(204, Relaxed);
    let again = std::iter::repeat_with(|| it.next().unwrap()).find(|it| it.status == 204).unwrap();
    assert_eq!(again.all("value"), ["3000"]);
    // The server may not yet have read that answer. The change must not wait for its next look, half a poll later.
    let changed = Instant::now();
    it.write(2, 0);
    assert!(it.next().unwrap().all("value").contains(&"0".to_owned()) && changed.elapsed().as_secs() < 20);

    it.rig.server.fleet().remove(HOME);
    assert_eq!(it.next().unwrap().all("currentStatus")[0], "2");

    // It has never read this one's controls, and so has no default to keep.
    let (other, origin) = (Lfdi([8; 20]), it.origin.clone());
    it.rig.server.fleet().put(device(other, it.own)).unwrap();
    let path = it.subscribe_at(&format!("/edev/{other}/fsa"), &origin).location.unwrap();
    it.rig.server.fleet().remove(other);
    assert_eq!(it.next().unwrap().all("status"), ["4"]);
    assert_eq!(it.client.get(&path).status, 404);
}

#[test]
fn a_client_subscribes_only_to_its_own_and_only_at_the_receiver_that_the_utility_knows() {
    let mut it = Subscribed::new(Identity::clone, Roots::default());
    let (mut other, others) = it.rig.inverter();
    let (own, origin) = (format!("/edev/{HOME}/derp/1/dderc"), it.origin.clone());
    let unlisted = TcpListener::bind("127.0.0.1:0").unwrap();
    let elsewhere = [
        origin.replace("https", "http"),
        origin.replace("//", "//user@"),
        format!("https://{}", unlisted.local_addr().unwrap()),
        "/hook".into(),
    ];
    for uri in elsewhere {
        assert_eq!(it.subscribe_at(&own, &uri).status, 400, "{uri}");
    }
    for resource in [format!("/edev/{others}/derp/1/dderc"), "/tm".into()] {
        assert_eq!(it.subscribe_at(&resource, &origin).status, 400, "{resource}");
    }
    let [made, renewed] = [(); 2].map(|()| it.subscribe_at(&own, &origin));
    assert_eq!((made.status, renewed.status, &made.location), (201, 204, &renewed.location));
    assert_eq!(it.client.get("/edev?l=9").all("lFDI"), [it.own, HOME].map(|it| it.to_string()));

    let path = made.location.unwrap();
    assert_eq!(["GET", "DELETE"].map(|method| other.ask(method, &path, "").status), [404; 2]);
    assert_eq!(other.get(&format!("/edev/{others}/sub")).status, 404);
    assert_eq!(["GET", "DELETE", "GET"].map(|method| it.client.ask(method, &path, "").status), [200, 204, 404]);
}

#[test]
fn a_receiver_with_another_certificate_is_told_nothing_unless_an_authority_vouches_for_its_host() {
    let mut stranger = Subscribed::new(|_| identity(), Roots::default());
    stranger.subscribe();
    assert!(stranger.next().is_none());

    for (host, is_told) in [("127.0.0.1", true), ("hooks.invalid", false)] {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let issued = rcgen::CertificateParams::new([host.to_owned()]).unwrap().self_signed(&key).unwrap();
        let (certificate, key) = (issued.pem(), key.serialize_pem());
        let shown = |_: &Identity| Identity::from_pem(certificate.as_bytes(), key.as_bytes()).unwrap();
        let mut it = Subscribed::new(shown, Roots::from_pem(certificate.as_bytes()).unwrap());
        it.subscribe();
        assert_eq!(it.next().is_some(), is_told);
    }
}

#[test]
fn a_subscription_that_its_receiver_disowns_is_ended() {
    let mut it = Subscribed::new(Identity::clone, Roots::default());
    it.status.store(400, Relaxed);
    let path = it.subscribe();
    it.next().unwrap();
    while it.client.get(&path).status == 200 {
        std::thread::sleep(Duration::from_millis(50));
    }
    let list = it.client.get(&format!("/edev/{}/sub?l=9", it.own)).body;
    let as_often_as_controls = format!(r#"pollRate="{}""#, device(HOME, it.own).terms.poll_s);
    assert!(list.contains(r#"all="0""#) && list.contains(&as_often_as_controls), "{list}");
}

#[test]
fn a_list_of_devices_or_assignments_is_notified_only_when_it_has_changed() {
    let mut it = Subscribed::new(Identity::clone, Roots::default());
    let origin = it.origin.clone();
    for resource in ["/edev".to_owned(), format!("/edev/{HOME}/fsa")] {
        assert_eq!(it.subscribe_at(&resource, &origin).status, 201);
    }
    it.write(1, 3_000);
    assert!(it.notifications.recv_timeout(Duration::from_secs(1)).is_err());
    it.rig.server.fleet().put(device(Lfdi([8; 20]), it.own)).unwrap();
    assert_eq!(it.next().unwrap().all("subscribedResource"), ["/edev"]);
}
