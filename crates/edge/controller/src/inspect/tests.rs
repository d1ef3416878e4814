use poletop_plan::{Label, Revision, Slice};
use poletop_protocol::link::Unsecured;

use super::batch::BATCH_FOR;
use super::*;
use crate::stock::tests::{ByName, slice};
use crate::{Config, Stored};

const ME: NodeId = NodeId(1);
const KEEPER: NodeId = NodeId(2);
const DEPOT: NodeId = NodeId(3);
const POLE: NodeId = NodeId(4);

fn controller() -> Controller {
    let label = Label { site: ME.home_site(), revision: Revision(1), hosts: vec![ME, POLE], depots: vec![DEPOT] };
    let slice = Slice { keeps: vec![label.site], keepers: vec![KEEPER], label, ..slice(1, &[]) };
    let (contacts, keepers, trace) = Default::default();
    let (check_seal, security) = (Box::new(ByName), Box::new(Unsecured { me: ME, is_gateway: false }));
    let config = Config {
        id: ME,
        boot: 7,
        contacts,
        keepers,
        trace,
        check_seal,
        security,
        memory: poletop_plan::Memory::UNLIMITED,
    };
    Controller::new(Instant(0), config, Stored { slices: vec![slice.seal(|_| "keeper".into())], ..Default::default() })
}

/// Whom it sends anything to within a batch's time. What it gives its own keeper counts as to itself.
fn answered(controller: &mut Controller, second: i64, from: NodeId, message: &Inspection) -> Vec<NodeId> {
    let now = Instant(second * 1_000_000);
    controller.handle_inspection(now, from, &encode(message));
    controller.advance(now + BATCH_FOR);
    let addressee = |action| match action {
        Action::Inspection { to, .. } => Some(to),
        Action::Inspected { .. } => Some(ME),
        _ => None,
    };
    std::iter::from_fn(|| controller.poll_action()).filter_map(addressee).collect()
}

#[test]
fn only_keepers_and_their_relays_are_heard() {
    let errand = Inspection::Errand(vec![Letter { controller: POLE, id: 9, content: Question::Survey }]);
    let (ask, reply) = (Inspection::Ask(9, Question::Survey), Inspection::Reply(9, Vec::new()));
    let exchanges = [
        (POLE, &ask, &[][..]),
        (DEPOT, &ask, &[DEPOT]),
        (KEEPER, &ask, &[KEEPER]),
        (POLE, &Inspection::Replies(Vec::new()), &[]),
        (POLE, &errand, &[]),
        (DEPOT, &errand, &[]),
        (POLE, &reply, &[]),
        (KEEPER, &errand, &[POLE, KEEPER]),
        (DEPOT, &reply, &[]),
        (POLE, &reply, &[KEEPER]),
        (POLE, &reply, &[]),
    ];
    let mut controller = controller();
    for ((from, message, expected), second) in exchanges.into_iter().zip(0..) {
        assert_eq!(answered(&mut controller, second, from, message), expected, "{message:?} from {from:?}");
    }
}
