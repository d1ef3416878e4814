//! Malformed, huge and endless requests.

use std::io::{Read, Write};
use std::time::Duration;

use poletop_sep2::*;

use crate::rig::*;

fn hasty() -> Rig {
    Rig::with(Limits { patience: Duration::from_secs(3), ..Limits::default() })
}

/// Whether the server hangs up while bytes are still coming.
fn is_cut_off(mut drip: impl FnMut() -> std::io::Result<()>) -> bool {
    let pause = Duration::from_millis(200);
    (0..AGES.div_duration_f64(pause) as u32).any(|_| {
        std::thread::sleep(pause);
        is_closed(drip())
    })
}

#[test]
fn costly_xml_is_refused() {
    let rig = Rig::new();
    let (mut client, _) = rig.inverter();
    let entities = r#"<!DOCTYPE a [<!ENTITY b "bb"><!ENTITY c "&b;&b;">]><a>&c;</a>"#.to_owned();
    let deep = "<a>".repeat(9000) + &"</a>".repeat(9000);
    for body in [entities, deep, "<a>".repeat(21_000), String::new(), "\0".into()] {
        assert_eq!(client.ask("POST", "/mup", &body).status, 400);
    }
    let attributes: String = (0..6000).map(|nth| format!(" a{nth}=''")).collect();
    assert_eq!(client.ask("POST", "/mup", &format!("<a{attributes}/>")).status, 413);
}

#[test]
fn a_huge_request_is_refused_before_it_has_all_come() {
    let rig = Rig::new();
    let (identity, _) = rig.admit(Role::Direct);
    let chunks = format!("400\r\n{}\r\n", " ".repeat(1024)).repeat(65);
    for (start, status) in [
        ("POST /mup HTTP/1.1\r\nContent-Length: 9000000000\r\n\r\n".to_owned(), 413),
        (format!("POST /mup HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}"), 413),
        (format!("GET /dcap HTTP/1.1\r\nA: {}", "a".repeat(9000)), 431),
        ("\x16\x03 nonsense\r\n\r\n".to_owned(), 400),
    ] {
        let mut client = rig.connect(&identity);
        client.send(start).unwrap();
        assert_eq!(client.answer().unwrap().status, status);
        assert!(is_closed(client.answer()));
    }
}

#[test]
fn a_handshake_a_head_or_a_body_that_never_ends_is_cut_off() {
    let rig = hasty();
    let (identity, _) = rig.admit(Role::Direct);
    let mut socket = rig.socket();
    socket.write_all(b"\x16\x03\x01\x3f\x00").unwrap();
    let starts = ["GET /dcap HTTP/1.1\r\nA: ", "POST /mup HTTP/1.1\r\nContent-Length: 60000\r\n\r\n"];
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(is_cut_off(|| socket.write_all(b"a"))));
        for (start, mut client) in starts.map(|start| (start, rig.connect(&identity))) {
            scope.spawn(move || assert!(is_closed(client.send(start)) || is_cut_off(|| client.send("a"))));
        }
    });
}

#[test]
fn a_save_that_never_ends_is_no_registration() {
    let rig = Rig::with(Limits { patience: Duration::from_secs(12), ..Limits::default() });
    let mut client = rig.connect(&rig.admit(Role::Aggregator).0);
    assert_eq!(client.ask("POST", "/edev", &sound_body(Lfdi([0; 20]), "/edev")).status, 503);
    assert!(rig.saves.try_recv().unwrap().1.is_closed());
}

#[test]
fn idle_strangers_displace_only_each_other() {
    let rig = Rig::with(Limits { connections: 8, patience: 3 * AGES });
    let (mut early, _) = rig.inverter();
    assert_eq!(early.get("/tm").status, 200);
    let mut crowd = Vec::from_iter((0..40).map(|_| rig.socket()));
    assert_eq!((early.get("/tm").status, rig.inverter().0.get("/tm").status), (200, 200));
    assert!(crowd[..34].iter_mut().all(|socket| socket.read(&mut [0]).is_ok_and(|count| count == 0)));
}

#[test]
fn a_client_that_is_busy_keeps_its_seat_while_later_ones_that_are_idle_give_way() {
    let rig = Rig::with(Limits { connections: 8, patience: 3 * AGES });
    let (mut busy, mut idle) = (rig.inverter().0, Vec::new());
    for _ in 0..20 {
        assert_eq!(busy.get("/tm").status, 200);
        idle.push(rig.inverter().0);
        assert_eq!(idle.last_mut().unwrap().get("/tm").status, 200);
    }
    assert!(is_closed(idle[0].answer()));
}

#[test]
fn a_client_that_floods_is_slowed_and_another_is_not() {
    let rig = Rig::with(Limits { patience: Duration::from_secs(16), ..Limits::default() });
    let (mut flooder, _) = rig.inverter();
    let served = (0..20_000).take_while(|_| flooder.get("/tm").status == 200).count();
    assert!((600..20_000).contains(&served), "{served}");
    assert_eq!(rig.inverter().0.get("/tm").status, 200);
}

#[test]
fn a_record_that_was_changed_on_the_way_ends_the_connection() {
    let rig = Rig::new();
    let (identity, _) = rig.admit(Role::Direct);
    // The explicit nonce, the text and the tag, and then a record that is too short to have them.
    for place in [Some(5), Some(20), Some(40), None] {
        let mut client = rig.connect(&identity);
        assert_eq!(client.get("/tm").status, 200);
        let (stream, mut record) = (&mut client.stream, Vec::new());
        stream.conn.writer().write_all(b"GET /tm HTTP/1.1\r\n\r\n").unwrap();
        stream.conn.write_tls(&mut record).unwrap();
        match place {
            Some(place) => record[place] ^= 1,
            None => record = b"\x17\x03\x03\x00\x09123456789".to_vec(),
        }
        stream.sock.write_all(&record).unwrap();
        assert!(client.answer().unwrap_err().to_string().contains("BadRecordMac"));
    }
}

#[test]
fn damaged_requests_reach_nothing_of_anothers() {
    let (seed, mut rng) = (fuzzing::SEED.as_bytes(), fastrand::Rng::with_seed(1));
    assert_eq!(fuzzing::requests(seed), fuzzing::SEED.split('\x0c').count());
    let words = [&fuzzing::OTHER.to_string(), "-", "99999999999999999999", "é", "&#0;", "<", "/", "\x0c", ""];
    for _ in 0..2000 {
        let mut input = seed.to_vec();
        for _ in 0..10 {
            let (at, word) = (rng.usize(..input.len() - 40), words[rng.usize(..words.len())]);
            input.splice(at..at + [0, 1, 40][rng.usize(..3)], word.bytes());
        }
        fuzzing::requests(&input);
    }
}
