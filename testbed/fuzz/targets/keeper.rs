//! No bytes from a peer, and none on a disk, make a keeper panic.
//!
//! Random bytes would never name a live incarnation. So three keepers start up and save a change, and the input says
//! which of their real messages to damage and how.

#![no_main]

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use poletop_controller::Instant;
use poletop_fuzz::damage;
use poletop_keeper::{Action, Change, Config, Keeper, Request, Ticket};
use poletop_plan::{Contact, NodeId};

const NAMES: [&str; 3] = ["a", "b", "c"];

fn boot(at: usize, boot: u64, disk: Vec<Vec<u8>>) -> Keeper {
    let keepers = NAMES.map(|name| Contact { name: name.into(), address: "".into() }).into();
    let config = Config { name: NAMES[at].into(), boot, keepers, seal: Arc::new(|_| Vec::new()), signer: Box::new(|_, _| None) };
    Keeper::new(Instant(0), Duration::ZERO, config, disk)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut keepers = [0, 1, 2].map(|at| boot(at, 0, if at == 0 { vec![input.to_vec()] } else { Vec::new() }));
    keepers[0].handle_message(NodeId::of("b"), input.to_vec());
    let (mut sent, mut disks) = (0_u16, [const { Vec::new() }; 3]);
    for tick in 0..80_u32 {
        let now = Duration::from_millis(100) * tick;
        let at = tick as usize % 3;
        // It is refused, but that is logged like any other answer.
        keepers[at].submit(Ticket(tick.into()), Request::unsigned(tick.to_string(), Change::Drop { program: None }));
        keepers[at].read(Ticket(tick.into()));
        if tick == 20 {
            keepers[at] = boot(at, 1, disks[at].clone());
        }
        let mut due = VecDeque::from([0, 1, 2]);
        // A damaged message can set two keepers arguing for as long as no time passes.
        for _ in 0..200 {
            let Some(at) = due.pop_front() else { break };
            keepers[at].advance(Instant(0) + now, now);
            keepers[at].status();
            while let Some(action) = keepers[at].poll_action() {
                due.push_back(at);
                match action {
                    Action::Send { to, mut bytes } => {
                        sent = sent.wrapping_add(1);
                        damage(&mut bytes, sent, input);
                        let Some(to) = NAMES.iter().position(|name| NodeId::of(name) == to) else { continue };
                        keepers[to].handle_message(NodeId::of(NAMES[at]), bytes);
                        due.push_back(to);
                    }
                    Action::Write { record, replace } => {
                        disks[at].retain(|_| !replace);
                        disks[at].push(record);
                        keepers[at].handle_written(Ok(()));
                    }
                    Action::Chore(chore) => keepers[at].handle_done(chore.run()),
                    Action::Compile(job) => keepers[at].handle_compiled(job.run(&mut Default::default())),
                    _ => {}
                }
            }
        }
    }
});
