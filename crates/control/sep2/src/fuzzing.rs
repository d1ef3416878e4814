//! What a fuzzer drives: everything behind HTTP, with the checks that must hold for any request.

use std::collections::HashMap;

use hyper::Method;

use crate::answer::{Outcome, Reply};
use crate::request::Request;
use crate::subscriptions::Delivery;
use crate::{Device, Fleet, Lease, Lfdi, Output, Role, Setpoint, Terms, Time};

/// The client that sends every request, and its device.
pub const OWN: Lfdi = Lfdi([0xAA; 20]);
/// Another client, which is a device too.
pub const OTHER: Lfdi = Lfdi([0xBB; 20]);

/// One sound request of each kind, to start from.
pub const SEED: &str = include_str!("fuzzing.txt");

/// Runs requests that are set apart by form feeds. Each is a method, a space, a target, a new line and a body. Gives how
/// many were not refused.
///
/// # Panics
/// If an answer is not well-formed, or anything of the other client's is shown, changed or reported.
pub fn requests(input: &[u8]) -> usize {
    let mut fleet = Fleet::default();
    let terms = Terms { poll_s: 1, post_s: 1, clock_error_s: 1, lease_s: 6, ramp_cs: Some(100), gradient: Some(1) };
    for (lfdi, role) in [(OWN, Role::Aggregator), (OTHER, Role::Direct)] {
        fleet.admit(lfdi, role).expect("it is new");
        let device = Device { lfdi, owner: lfdi, registered: 0, pin: 0, category: None, connection_point: None, terms };
        fleet.put(device).expect("it is sound");
        let setpoint = Setpoint { version: 1, failsafe: 1500, lease: Some(Lease { value: 70_000, expires: 30 }) };
        fleet.write(lfdi, Output::ExportLimit, setpoint).expect("it exists");
    }
    // Nothing here has a socket.
    fleet.set_receivers(&HashMap::from([(OWN, "https://hooks.invalid".parse().expect("it is sound"))]));
    let others = |fleet: &Fleet| format!("{:?} {:?}", fleet.clients[&OTHER], fleet.devices[&OTHER]);
    let before = others(&fleet);
    let outcomes = input.split(|byte| *byte == b'\x0c').zip(1..).filter_map(|(text, now)| {
        notify(&mut fleet, now);
        fleet.answer(OWN, parse(text)?, now).ok()
    });
    let answered = outcomes.inspect(check).count();
    assert_eq!(others(&fleet), before);
    answered
}

fn parse(text: &[u8]) -> Option<Request> {
    let (line, body) = text.split_at(text.iter().position(|byte| *byte == b'\n')? + 1);
    let (method, target) = str::from_utf8(line).ok()?.trim_end().split_once(' ')?;
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    Request::parse(&method.parse::<Method>().ok()?, path, query, body).ok()
}

fn notify(fleet: &mut Fleet, now: Time) {
    while let Ok(notification) = fleet.next_notification(OWN, now) {
        assert!(notification.uri.host().is_some_and(|host| host.eq_ignore_ascii_case("hooks.invalid")));
        check_text(&notification.body);
        let delivery = if now % 3 == 0 { Delivery::Failed } else { Delivery::Taken };
        fleet.note_delivery(OWN, &notification, delivery, now);
    }
}

fn check_text(text: &str) {
    // A client may name whom it likes in the address of its own receiver.
    let shown = text.split("<notificationURI>").map(|part| part.rsplit("</notificationURI>").next().unwrap_or(part));
    let shows_other = String::from_iter(shown).contains(&OTHER.to_string());
    assert!(roxmltree::Document::parse(text).is_ok() && !shows_other, "{text}");
}

fn check(outcome: &Outcome) {
    match outcome {
        Outcome::Done(Reply::Resource(text)) => check_text(text),
        Outcome::Done(_) => {}
        Outcome::Reported(_, device, _) => assert_eq!(*device, OWN),
        Outcome::Pending(
            _,
            crate::Enrolment::Register { device, .. } | crate::Enrolment::ConnectionPoint { device, .. },
        ) => {
            assert_ne!(*device, OTHER);
        }
    }
}
