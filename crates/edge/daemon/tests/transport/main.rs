//! Sessions and QUIC on modelled links. With `--nocapture` these print the figures of `journal/noise-sessions.md`.

mod mesh;
mod noise;

use std::collections::BTreeMap;
use std::sync::mpsc::channel;
use std::time::Duration;

use mesh::{Event, Mesh, address, harsh, lossless, ms, standard};
use poletop_edge::transport::Transport;
use poletop_plan::Contact;
use poletop_scenario::Conditions;
use poletop_trust::Role::{Pole, Substation};
use poletop_trust::{Authority, Identity};

/// Nearly as long as a message can be in one datagram.
const MAX_PACKET: usize = 1_100;
const TICK: Duration = ms(200);

/// How long after `since` every end had heard from end 0, and end 0 from it, by a frame sent since then.
fn time_to_flow(mesh: &Mesh, since: Duration) -> Duration {
    let first = |from, to| {
        let fresh = mesh.frames(from, to).into_iter().find(|&(sent, _)| sent >= since);
        fresh.map_or(Duration::MAX, |(sent, took)| sent + took - since)
    };
    (1..mesh.ends.len()).map(|end| first(0, end).max(first(end, 0))).max().unwrap()
}

/// Between the sending of two frames that arrived.
fn longest_gap(mesh: &Mesh, from: usize, to: usize) -> Duration {
    let mut sent: Vec<_> = mesh.frames(from, to).into_iter().map(|(sent, _)| sent).collect();
    sent.sort();
    sent.windows(2).map(|pair| pair[1] - pair[0]).max().expect("frames flow")
}

#[test]
fn in_steady_state_frames_are_all_that_is_sent() {
    for (name, links) in [("standard", standard()), ("harsh", harsh())] {
        for period in [TICK, TICK * 2] {
            // Both ends dial at once.
            let mut mesh = Mesh::new(&[Substation, Pole], links);
            mesh.frame(0, 1);
            mesh.exchange(period, ms(40_000));
            let before = mesh.network.traffic(1);
            mesh.exchange(period, period * 1_000);
            let traffic = mesh.network.traffic(1) - before;
            let overhead = traffic.bytes_out as f64 / 1_000.0 - 60.0;
            println!(
                "{name}, {period:?}: {} packets for 1000 frames, {overhead:.1} bytes over each",
                traffic.packets_out
            );
            assert!((1_000..=1_010).contains(&traffic.packets_out) && overhead < 64.0);
            assert_eq!((mesh.links[1].session_count(), mesh.ends[1].connection_count()), (1, 0));
        }
    }
}

#[test]
fn each_packet_leaves_at_once_and_alone_whatever_has_been_lost() {
    let mut mesh = Mesh::new(&[Substation, Pole], lossless(standard()));
    mesh.exchange(TICK, ms(2_000));
    mesh.cut(0, true);
    let mut besides = Vec::new();
    for _ in 0..100 {
        for length in [1, 1, MAX_PACKET, MAX_PACKET, MAX_PACKET] {
            let sent = mesh.packet(0, 1, vec![7; length]);
            assert!((length + 16..length + 64).contains(&sent[0]), "{sent:?}");
            besides.extend_from_slice(&sent[1..]);
        }
        mesh.wait(TICK);
    }
    // Nothing else is sent but a question of each of its two routes, twice a second at most.
    assert!(besides.len() <= 80 && besides.iter().all(|&length| length == 9), "{besides:?}");
}

#[test]
fn a_long_message_arrives_whole_and_holds_up_neither_frames_nor_short_messages() {
    for (name, roles, links, length, longest) in [
        ("standard, to a pole", [Substation, Pole], standard(), 200_000, ms(31)),
        ("standard, between substations", [Substation, Substation], standard(), 2_000_000, ms(31)),
        ("harsh, to a pole", [Substation, Pole], harsh(), 200_000, ms(650)),
    ] {
        let mut mesh = Mesh::new(&roles, links);
        mesh.exchange(TICK, ms(5_000));
        let (start, long) = (mesh.time, (0..length).map(|at| (at % 251) as u8).collect::<Vec<_>>());
        mesh.bulk(0, 1, long.clone());
        mesh.exchange(TICK, TICK);
        mesh.bulk(0, 1, long.clone());
        mesh.bulk(0, 1, b"heartbeat".to_vec());
        mesh.exchange(TICK, ms(60_000));

        let [(_, b"heartbeat"), (at, whole)] = mesh.messages()[..] else { panic!("{name}: not the two, in order") };
        let slowest = mesh.frames(0, 1).iter().filter(|(sent, _)| *sent >= start).map(|&(_, took)| took).max().unwrap();
        println!("{name}: {length} bytes in {:?}; the slowest frame took {slowest:?}", at - start);
        assert!(whole == long && slowest <= longest);
    }
}

#[test]
fn a_message_sent_before_there_is_a_connection_waits_for_it() {
    let mut mesh = Mesh::new(&[Substation, Pole], lossless(standard()));
    (0..200).for_each(|number| mesh.bulk(0, 1, vec![number]));
    mesh.wait(ms(2_000));
    assert_eq!(mesh.messages().len(), 200);
}

#[test]
fn a_message_that_is_too_long_is_dropped_and_counted() {
    let mut mesh = Mesh::new(&[Substation, Pole], lossless(standard()));
    // Before the handshake the sender cannot know that it is talking to a pole, so it is the pole that must refuse.
    mesh.bulk(0, 1, vec![0; 5 << 20]);
    mesh.wait(ms(20_000));
    mesh.bulk(0, 1, vec![0; 5 << 20]);
    mesh.bulk(0, 1, b"next".to_vec());
    mesh.wait(ms(1_000));
    assert!(matches!(mesh.messages()[..], [(_, b"next")]));
    assert_eq!([0, 1].map(|end| mesh.ends[end].counters().bulk_dropped), [1, 1]);
}

#[test]
fn the_children_of_a_restarted_root_find_it_though_it_says_nothing() {
    let mut mesh = Mesh::new(&[[Substation].as_slice(), &[Pole; 49]].concat(), lossless(standard()));
    mesh.exchange(TICK, ms(2_000));
    ((mesh.ends[0], mesh.links[0]), mesh.heard) = (mesh.boot(0), Vec::new());
    let restart = mesh.time;
    for _ in 0..5 {
        (1..50).for_each(|end| mesh.frame(end, 0));
        mesh.wait(TICK);
    }
    let connected = mesh.heard.iter().filter(|(_, end, event)| *end == 0 && matches!(event, Event::Connected));
    println!("49 children connected again after {:?}", connected.clone().next_back().unwrap().0 - restart);
    assert_eq!(connected.count(), 49);
    assert!((1..50).all(|end| !mesh.frames(end, 0).is_empty()));
}

#[test]
fn frames_flow_soon_after_a_cut_of_any_length() {
    for (seconds, one_way, within) in [(5, false, 140), (25, true, 140), (120, false, 2_200), (120, true, 2_200)] {
        let mut mesh = Mesh::new(&[Pole; 5], lossless(standard()));
        mesh.exchange(TICK, ms(2_000));
        mesh.cut(0, one_way);
        mesh.exchange(TICK, ms(seconds * 1_000));
        mesh.heal();
        let healed = mesh.time;
        mesh.exchange(TICK, ms(5_000));
        println!("cut for {seconds} s, one way {one_way}: frames flow after {:?}", time_to_flow(&mesh, healed));
        assert!(time_to_flow(&mesh, healed) <= ms(within));
    }
}

#[test]
fn a_message_held_up_by_a_cut_goes_on_soon_after_it() {
    let mut mesh = Mesh::new(&[Substation; 2], lossless(standard()));
    mesh.exchange(TICK, ms(2_000));
    mesh.cut(0, false);
    mesh.bulk(0, 1, vec![0; 50_000]);
    mesh.wait(ms(20_000));
    mesh.heal();
    mesh.wait(ms(1_000));
    assert_eq!(mesh.messages().len(), 1);
}

#[test]
fn a_held_message_goes_on_whenever_the_partition_ends_and_whether_or_not_there_was_a_connection() {
    for (tenths, is_connected) in (5..280).step_by(7).flat_map(|tenths| [(tenths, false), (tenths, true)]) {
        let mut mesh = Mesh::new(&[Substation; 2], lossless(standard()));
        if is_connected {
            mesh.bulk(0, 1, b"opens the connection".to_vec());
        }
        mesh.exchange(TICK, ms(2_000));
        mesh.heard.clear();
        mesh.cut(0, tenths % 2 == 0);
        mesh.bulk(0, 1, vec![0; 50_000]);
        mesh.wait(ms(tenths * 100));
        mesh.heal();
        mesh.wait(ms(1_000));
        assert_eq!(mesh.messages().len(), 1, "after {tenths}00 ms, connected: {is_connected}");
    }
}

#[test]
fn a_message_for_a_neighbour_that_never_comes_back_is_given_up() {
    let mut mesh = Mesh::new(&[Pole; 2], lossless(standard()));
    mesh.exchange(TICK, ms(2_000));
    mesh.cut(1, false);
    mesh.bulk(0, 1, vec![7]);
    mesh.wait(ms(31_000));
    let counters = mesh.ends[0].counters();
    assert_eq!((counters.bulk_dropped, mesh.ends[0].connection_count()), (1, 0));
    assert!(counters.udp_out < 70, "{} packets", counters.udp_out);
}

#[test]
fn a_lost_first_packet_costs_little() {
    let mut mesh = Mesh::new(&[Pole; 2], lossless(standard()));
    mesh.cut(0, false);
    mesh.bulk(0, 1, vec![0]);
    mesh.wait(ms(1));
    mesh.heal();
    mesh.wait(ms(400));
    assert_eq!(mesh.messages().len(), 1);
}

#[test]
fn a_dial_that_finishes_late_does_not_replace_a_connection_that_works() {
    // End 0's first packet is lost, so end 1's dial wins. The second loss falls on each of end 0's packets in turn.
    for second_loss in 15..60 {
        let mut mesh = Mesh::new(&[Pole; 2], lossless(standard()));
        for step in 0..100 {
            if [0, second_loss].contains(&step) {
                mesh.cut(0, true);
            }
            mesh.frame(0, 1);
            mesh.frame(1, 0);
            mesh.wait(ms(10));
            mesh.heal();
        }
        assert!(longest_gap(&mesh, 0, 1) <= ms(20), "with a loss at {second_loss}0 ms");
        assert_eq!([0, 1].map(|end| mesh.links[end].counters.refused), [0, 0]);
    }
}

#[test]
fn once_frames_flow_only_loss_interrupts_them() {
    let mut gaps = BTreeMap::<Duration, u32>::new();
    for seed in 0..4_000 {
        // End 1 comes up late, and each end has a phase of its own.
        let mut mesh = Mesh::seeded(&[Pole; 2], Conditions { loss: 0.1, ..standard() }, seed);
        let (up, phase) = (seed % 30, seed / 30 % 4);
        mesh.cut(1, false);
        for step in 0..200 {
            if step == up {
                mesh.heal();
            }
            if step % 4 == 0 {
                mesh.frame(0, 1);
            }
            if step % 4 == phase && step >= up {
                mesh.frame(1, 0);
            }
            mesh.wait(TICK / 4);
        }
        [(0, 1), (1, 0)].into_iter().for_each(|(from, to)| *gaps.entry(longest_gap(&mesh, from, to)).or_default() += 1);
    }
    println!("the longest gap in each direction, and how often: {gaps:?}");
    // Eleven losses in a row would come once in 250,000 runs of this test.
    assert!(gaps.keys().all(|&gap| gap <= TICK * 11));
}

#[test]
fn a_pole_on_mesh_radio_gets_through_to_many_peers() {
    let radio = Conditions { delay_ms: 300.0, jitter_ms: 300.0, loss: 0.05, pole_kbit_s: Some(50.0), ..standard() };
    let mut mesh = Mesh::new(&[Pole; 10], radio);
    mesh.exchange(TICK * 2, ms(120_000));
    println!("mesh radio: all nine flow after {:?}", time_to_flow(&mesh, Duration::ZERO));
    assert!(time_to_flow(&mesh, Duration::ZERO) < mesh.time);
}

#[test]
fn strangers_who_never_finish_cost_a_bounded_amount_and_keep_nobody_out() {
    let mut mesh = Mesh::new(&[Substation, Pole], lossless(standard()));
    let stranger = Authority::generate().unwrap().issue(&Identity::controller("x", Pole, "a")).unwrap();
    let (sender, hellos) = channel();
    let mut dialler = Transport::new(mesh.now(), stranger, move |_, bytes| sender.send(bytes.to_vec()).unwrap());
    for number in 0..2_000 {
        let (now, contact) = (mesh.now(), Contact { name: format!("x{number}").into(), address: "10.0.0.1:1".into() });
        dialler.add_contact(&contact);
        dialler.send_bulk(now, contact.id(), Vec::new());
        dialler.advance(now);
        hellos.try_iter().for_each(|hello| mesh.ends[0].handle_udp(now, address(9), &hello));
        mesh.ends[0].handle_udp(now, address(9), &vec![number as u8; number % 1_300]);
        if number == 1_000 {
            mesh.bulk(1, 0, vec![0]);
        }
        mesh.wait(ms(1));
        assert!(mesh.ends[0].connection_count() <= 33);
    }
    let counters = mesh.ends[0].counters();
    assert!(counters.deferred >= 1_900 && counters.stray >= 1_900 && counters.udp_bytes_out < counters.udp_bytes_in);
    assert_eq!(mesh.messages().len(), 1);
}

#[test]
fn messages_that_waited_for_a_dial_that_failed_are_counted() {
    let mut mesh = Mesh::new(&[Substation, Pole], lossless(standard()));
    mesh.cut(1, false);
    (1..=3).for_each(|length| mesh.bulk(0, 1, vec![7; length]));
    mesh.wait(ms(3_000));
    assert_eq!(mesh.ends[0].counters().bulk_dropped, 3);
}

#[test]
fn an_idle_connection_ends_and_the_next_message_makes_another() {
    let mut mesh = Mesh::new(&[Substation, Pole], lossless(standard()));
    for sent in 1..=2 {
        mesh.bulk(0, 1, vec![sent]);
        mesh.wait(ms(40_000));
        assert_eq!(mesh.messages().len(), usize::from(sent));
        assert_eq!([0, 1].map(|end| mesh.ends[end].connection_count()), [0, 0]);
    }
}

#[test]
fn a_message_for_a_peer_that_has_restarted_is_sent_again_to_its_new_start() {
    let mut mesh = Mesh::new(&[Substation, Pole], lossless(standard()));
    mesh.bulk(0, 1, vec![1]);
    mesh.wait(ms(2_000));
    (mesh.ends[1], mesh.links[1]) = mesh.boot(1);
    mesh.bulk(0, 1, vec![2; 100]);
    mesh.wait(ms(1_000));
    assert!(matches!(mesh.messages()[..], [(_, [1]), (_, [2, ..])]));
}

#[test]
fn streams_and_sessions_cross_a_path_of_576_bytes_from_the_start_or_when_it_narrows_under_them() {
    for (seed, is_late) in (1..=10).zip([false, true].into_iter().cycle()) {
        let mut mesh = Mesh::seeded(&[Substation; 2], standard(), seed);
        let send_for = |mesh: &mut Mesh, seconds: u8| {
            for turn in 0..seconds * 5 {
                mesh.bulk(0, 1, vec![turn; 5_000]);
                mesh.packet(1, 0, vec![turn; MAX_PACKET]);
                mesh.wait(TICK);
            }
        };
        send_for(&mut mesh, if is_late { 3 } else { 0 });
        let change = poletop_scenario::ConditionsChange { mtu: Some(576.0), ..Default::default() };
        mesh.network.change(&poletop_scenario::NetworkChange::Conditions { event: 1, controllers: vec![0], change });
        let narrowed = mesh.time;
        send_for(&mut mesh, 8);
        let since = || mesh.heard.iter().filter(|(at, ..)| *at > narrowed + ms(50));
        let first = [true, false].map(|is_bulk| {
            let mut arrivals = since().filter(|it| {
                if is_bulk { matches!(it.2, Event::Bulk(_)) } else { matches!(it.2, Event::Packet { .. }) }
            });
            (arrivals.next().map(|it| it.0 - narrowed), arrivals.count())
        });
        println!("seed {seed}, late {is_late}: the first stream and datagram came after, and how many more: {first:?}");
        assert!(first.iter().all(|&(after, more)| after < Some(ms(2_000)) && more >= 28), "seed {seed}: {first:?}");
    }
}
