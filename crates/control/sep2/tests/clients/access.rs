//! Who gets in, and what each can reach.

use std::sync::Arc;

use poletop_sep2::tls::{self, Identity};
use poletop_sep2::*;
use rustls::sign::CertifiedKey;

use crate::rig::*;

#[test]
fn only_tls_1_2_with_ccm8_is_spoken() {
    let rig = Rig::new();
    let (identity, _) = rig.admit(Role::Direct);
    #[allow(deprecated)]
    let mut usual = rustls::crypto::ring::default_provider();
    assert!(is_closed(rig.connect_with(Some(&identity), Arc::new(usual.clone())).try_ask("GET", "/dcap", "")));

    usual.cipher_suites.extend(&tls::provider().cipher_suites);
    let mut client = rig.connect_with(Some(&identity), Arc::new(usual));
    assert_eq!(client.get("/dcap").status, 200);
    let suite = client.stream.conn.negotiated_cipher_suite().unwrap();
    assert_eq!((u16::from(suite.suite()), suite.version()), (0xC0AE, &rustls::version::TLS12));
}

#[test]
fn a_wrong_certificate_does_not_finish_its_handshake() {
    let rig = Rig::new();
    let (right, _) = rig.admit(Role::Direct);
    let stranger = identity();
    let copied = Identity(Arc::new(CertifiedKey::new(right.0.cert.clone(), stranger.0.key.clone())));
    let chain = [stranger.0.cert.clone(), right.0.cert.clone()].concat();
    let trailing = Identity(Arc::new(CertifiedKey::new(chain, stranger.0.key.clone())));
    for wrong in [None, Some(&stranger), Some(&copied), Some(&trailing)] {
        assert!(is_closed(rig.connect_with(wrong, tls::provider()).try_ask("GET", "/dcap", "")));
    }
    assert_eq!(rig.connect(&right).get("/dcap").status, 200);
}

#[test]
fn a_key_that_is_not_the_certificates_is_refused_at_the_start() {
    let ((certificate, _), (_, key)) = (certificate_and_key(), certificate_and_key());
    let error = Identity::from_pem(certificate.as_bytes(), key.as_bytes()).err().unwrap();
    assert_eq!(error.to_string(), "the first certificate is not for this key");
}

#[test]
fn an_expelled_client_gets_nothing_on_its_open_connection() {
    let rig = Rig::new();
    let (mut client, lfdi) = rig.inverter();
    assert_eq!(client.get("/tm").status, 200);
    rig.server.fleet().expel(lfdi);
    assert_eq!(client.get("/tm").status, 403);
    assert!(is_closed(client.try_ask("GET", "/tm", "")));
}

#[test]
fn anothers_device_looks_like_one_that_does_not_exist() {
    let rig = Rig::new();
    let (mut owner, lfdi) = rig.inverter();
    let requests = |device: Lfdi| {
        let all = sound_requests(device).into_iter();
        all.filter(move |request| request.concat().contains(&device.to_string()) && !request[1].ends_with("/cp"))
    };
    let mut others = [rig.inverter().0, rig.connect(&rig.admit(Role::Aggregator).0)];
    for ([method, path, body], [_, no_path, no_body]) in requests(lfdi).zip(requests(Lfdi([9; 20]))) {
        for other in &mut others {
            let (real, unreal) = (other.ask(&method, &path, &body), other.ask(&method, &no_path, &no_body));
            assert_eq!((real.status, unreal.status, &*real.body), (404, 404, ""), "{method} {path}");
            assert_eq!(other.ask("PUT", &format!("/edev/{lfdi}/cp"), &sound_body(lfdi, "/cp")).status, 404);
            assert!(!["/edev?l=99", "/mup?l=99"].iter().any(|list| other.get(list).body.contains(&lfdi.to_string())));
        }
        assert!(rig.reports.try_recv().is_err() && rig.saves.try_recv().is_err());
        assert!(owner.ask(&method, &path, &body).status < 300 || path.ends_with("/rsp"), "{method} {path}");
        rig.reports.try_iter().for_each(drop);
    }
}

#[test]
fn a_device_that_is_given_to_another_aggregator_leaves_the_first() {
    let rig = Rig::new();
    let ([(first, old), (second, new)], site) = ([(); 2].map(|()| rig.admit(Role::Aggregator)), Lfdi([1; 20]));
    let (mut first, mut second) = (rig.connect(&first), rig.connect(&second));
    rig.server.fleet().put(device(site, old)).unwrap();
    assert_eq!(first.ask("POST", "/mup", &sound_body(site, "/mup")).status, 201);
    rig.server.fleet().put(device(site, new)).unwrap();

    assert_eq!([&mut first, &mut second].map(|client| client.get(&format!("/edev/{site}")).status), [404, 200]);
    assert!(first.get("/edev").all("lFDI").is_empty() && first.get("/mup").all("mRID").is_empty());
    assert_eq!(second.ask("POST", "/mup", &sound_body(site, "/mup")).status, 201);
}

#[test]
fn an_aggregator_that_loses_a_device_that_it_has_read_keeps_only_the_default_and_can_post_nothing() {
    let rig = Rig::new();
    let ([(first, old), (second, new)], site) = ([(); 2].map(|()| rig.admit(Role::Aggregator)), Lfdi([1; 20]));
    let (mut first, mut second) = (rig.connect(&first), rig.connect(&second));
    let write = |version, failsafe| {
        let lease = Some(Lease { value: 6_000, expires: rig.clock.now() + 300 });
        rig.server.fleet().write(site, Output::ExportLimit, Setpoint { version, failsafe, lease }).unwrap();
    };
    let read = |client: &mut Client, part, field| client.get(&format!("/edev/{site}/derp/1/{part}?l=9")).all(field);
    rig.server.fleet().put(device(site, old)).unwrap();
    write(1, 2_500);
    assert_eq!(read(&mut first, "derc", "currentStatus"), ["1"]);
    rig.server.fleet().put(device(site, new)).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(1100));

    assert_eq!([&mut first, &mut second].map(|it| read(it, "derc", "currentStatus")), [["2"], ["1"]]);
    assert_eq!(read(&mut first, "dderc", "value"), ["2500"]);
    write(2, 0);
    rig.server.fleet().remove(site);
    assert_eq!([&mut first, &mut second].map(|it| read(it, "dderc", "value")), [["0"]; 2]);
    assert_eq!(first.get("/edev").all("lFDI"), [site.to_string()]);
    assert_eq!(first.ask("POST", "/mup", &sound_body(site, "/mup")).status, 403);
}

#[test]
fn two_devices_can_have_meters_of_one_name() {
    let rig = Rig::new();
    for (mut client, lfdi) in [rig.inverter(), rig.inverter()] {
        assert_eq!(client.ask("POST", "/mup", &sound_body(lfdi, "/mup")).status, 201);
    }
    let (mut client, lfdi) = rig.inverter();
    let (taken, own) = (sound_body(lfdi, "/mup"), sound_body(lfdi, "/mup").replace("<mRID>02", "<mRID>03"));
    assert_eq!([&own, &taken, &taken].map(|body| client.ask("POST", "/mup", body).status), [201, 400, 204]);
}

#[test]
fn a_direct_client_can_be_given_no_other_device() {
    let rig = Rig::new();
    let ((_, direct), (_, aggregator), site) = (rig.admit(Role::Direct), rig.admit(Role::Aggregator), Lfdi([1; 20]));
    let mut fleet = rig.server.fleet();
    assert_eq!(fleet.put(device(site, direct)), Err(Refused::NoAggregator(direct)));
    fleet.put(device(site, aggregator)).unwrap();
    assert_eq!(fleet.admit(aggregator, Role::Direct), Err(Refused::NoAggregator(aggregator)));
}

fn registration(device: Lfdi, sfdi: u64) -> String {
    format!("<EndDevice {NS}><lFDI>{device}</lFDI><sFDI>{sfdi}</sFDI><changedTime>1</changedTime></EndDevice>")
}

#[test]
fn a_registration_is_answered_by_what_became_of_its_save() {
    let rig = Rig::new();
    let (identity, own) = rig.admit(Role::Direct);
    let mut meanwhile = rig.connect(&identity);
    for (saved, status) in [(Err(Unsaved::Unavailable), 503), (Err(Unsaved::Refused), 403), (Ok(()), 201)] {
        let mut client = rig.connect(&identity);
        client.begin("POST", "/edev", &registration(own, own.sfdi())).unwrap();
        let (enrolment, answer) = rig.saves.recv_timeout(AGES).unwrap();
        assert_eq!(enrolment, Enrolment::Register { client: own, device: own, category: None });
        assert_eq!(meanwhile.get(&format!("/edev/{own}")).status, 404);
        if saved.is_ok() {
            rig.server.fleet().put(device(own, own)).unwrap();
        }
        answer.send(saved).unwrap();
        let answer = client.answer().unwrap();
        assert_eq!((answer.status, answer.location), (status, saved.ok().map(|()| format!("/edev/{own}"))));
    }
    assert_eq!(meanwhile.ask("POST", "/edev", &registration(own, own.sfdi())).status, 409);
}

#[test]
fn a_registration_for_anothers_device_never_reaches_the_owner() {
    let rig = Rig::new();
    let ((mut direct, _), (_, taken), free) = (rig.inverter(), rig.inverter(), Lfdi([1; 20]));
    let mut aggregator = rig.connect(&rig.admit(Role::Aggregator).0);
    assert_eq!(direct.ask("POST", "/edev", &registration(free, free.sfdi())).status, 403);
    assert_eq!(aggregator.ask("POST", "/edev", &registration(free, taken.sfdi())).status, 400);
    assert_eq!(aggregator.ask("POST", "/edev", &registration(taken, taken.sfdi())).status, 403);
    assert!(rig.saves.try_recv().is_err());
}
