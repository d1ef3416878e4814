//! The handshake and the cipher by themselves.

use std::time::Instant;

use poletop_edge::noise::Noise;
use poletop_plan::NodeId;
use poletop_protocol::link::{Agreed, Security};
use poletop_trust::{Access, Authority, Identity, Role};

fn pole(authority: &Authority, name: &str) -> Noise {
    Noise::new(&authority.issue(&Identity::controller(name, Role::Pole, "north")).unwrap())
}

fn shake_hands(caller: &mut Noise, called: &mut Noise) -> (Agreed, Agreed) {
    let (first, mut call) = caller.initiate(b"hello");
    let (second, theirs) = called.respond(&first, b"welcome").unwrap();
    (call.finish(&second).unwrap(), theirs)
}

#[test]
fn each_side_learns_who_the_other_is_and_only_the_other_can_read_it() {
    let authority = Authority::generate().unwrap();
    let mut gateway = Noise::new(&authority.issue(&Identity::gateway("bus/b1")).unwrap());
    let (ours, theirs) = shake_hands(&mut gateway, &mut pole(&authority, "p"));
    assert_eq!((ours.peer, ours.is_gateway, &ours.payload[..]), (NodeId::of("p"), false, &b"welcome"[..]));
    assert_eq!((theirs.peer, theirs.is_gateway, &theirs.payload[..]), (NodeId::of("bus/b1"), true, &b"hello"[..]));

    let (mut sealed, mut plain) = (Vec::new(), Vec::new());
    ours.cipher.encrypt(7, b"a reading", &mut sealed);
    assert!(theirs.cipher.decrypt(7, &sealed, &mut plain) && plain == b"a reading");
    assert!(!theirs.cipher.decrypt(8, &sealed, &mut plain), "under another counter");
    assert!(!ours.cipher.decrypt(7, &sealed, &mut plain), "sent back to its sender");
    assert!((0..sealed.len()).all(|length| !theirs.cipher.decrypt(7, &sealed[..length], &mut plain)));
}

#[test]
fn operators_and_other_authorities_are_refused() {
    let authority = Authority::generate().unwrap();
    let operator = Noise::new(&authority.issue(&Identity::operator("ann", Access::Administer)).unwrap());
    for mut caller in [operator, pole(&Authority::generate().unwrap(), "q")] {
        assert!(pole(&authority, "p").respond(&caller.initiate(b"").0, b"").is_none());
    }
}

#[test]
fn no_altered_first_message_leads_to_a_session() {
    let authority = Authority::generate().unwrap();
    let (first, mut call) = pole(&authority, "p").initiate(b"hello");
    let mut called = pole(&authority, "q");
    for at in 0..first.len() {
        let mut bent = first.clone();
        bent[at] ^= 1;
        for first in [&bent[..], &first[..at]] {
            assert!(called.respond(first, b"").is_none_or(|(second, _)| call.finish(&second).is_none()), "byte {at}");
        }
    }
}

#[test]
fn a_call_that_names_another_protocol_or_none_is_not_answered() {
    let authority = Authority::generate().unwrap();
    let (first, _) = pole(&authority, "p").initiate(b"hello");
    let unnamed = first.strip_suffix(poletop_edge::PROTOCOL).unwrap();
    let is_answered = |name: &[u8]| pole(&authority, "q").respond(&[unnamed, name].concat(), b"").is_some();
    assert_eq!([&b""[..], b"poletop/100", poletop_edge::PROTOCOL].map(is_answered), [false, false, true]);
}

#[test]
fn a_forged_reply_does_not_spoil_the_handshake() {
    let authority = Authority::generate().unwrap();
    let (first, mut call) = pole(&authority, "p").initiate(b"hello");
    let (second, _) = pole(&authority, "q").respond(&first, b"welcome").unwrap();

    // This one is sound Noise, and even has q's proof. But the static key is the forger's own.
    let proof_of_q = pole(&authority, "q").initiate(b"welcome").0.split_off(64);
    let resolver = snow::resolvers::FallbackResolver::new(
        Box::new(snow::resolvers::RingResolver),
        Box::new(snow::resolvers::DefaultResolver),
    );
    let builder = snow::Builder::with_resolver("Noise_IX_25519_ChaChaPoly_SHA256".parse().unwrap(), Box::new(resolver));
    let builder = builder.local_private_key(&[7; 32]).unwrap().prologue(poletop_edge::PROTOCOL).unwrap();
    let (mut forger, mut forged) = (builder.build_responder().unwrap(), [0; 1_200]);
    forger.read_message(&first, &mut forged).unwrap();
    let length = forger.write_message(&proof_of_q, &mut forged).unwrap();

    assert!(call.finish(&forged[..length]).is_none());
    assert!((0..second.len()).step_by(7).all(|length| call.finish(&second[..length]).is_none()));
    assert_eq!(call.finish(&second).unwrap().peer, NodeId::of("q"));
}

/// It prints the times, and asserts only the sizes.
#[test]
fn a_handshake_fits_one_datagram_each_way_and_a_reply_is_hardly_longer_than_its_call() {
    let authority = Authority::generate().unwrap();
    let (mut caller, mut called) = (pole(&authority, "p"), pole(&authority, "q"));
    let (first, _) = caller.initiate(&[0; 16]);
    let (second, _) = called.respond(&first, &[0; 16]).unwrap();
    // Certificates differ in length by a byte or two, so the exact comparison is with a call of the same node.
    assert!(second.len() < 600 && second.len() <= first.len() + 36);
    assert_eq!(second.len(), called.initiate(&[0; 16]).0.len() + 32);

    let fastest = |rounds: u32, work: &mut dyn FnMut()| {
        let time = |_| {
            let start = Instant::now();
            (0..rounds).for_each(|_| work());
            start.elapsed() / rounds
        };
        (0..20).map(time).min().unwrap()
    };
    let answering = fastest(5, &mut || drop(called.respond(&first, b"")));
    let both = fastest(5, &mut || drop(shake_hands(&mut caller, &mut called)));
    let ((ours, theirs), mut sealed, mut plain) = (shake_hands(&mut caller, &mut called), Vec::new(), Vec::new());
    let datagram = fastest(500, &mut || {
        sealed.clear();
        ours.cipher.encrypt(1, &[0; 70], &mut sealed);
        assert!(theirs.cipher.decrypt(1, &sealed, &mut plain));
    });
    println!("a handshake of {} and {} bytes: {both:?}, of which answering {answering:?}", first.len(), second.len());
    println!("sealing and opening 70 bytes: {datagram:?}");
}
