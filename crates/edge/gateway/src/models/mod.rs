//! The gateway's order, checked in every state within small bounds. `--nocapture` shows how many states there are.
//!
//! The states hold the real `Outputs` and `Permits`. Only the few lines that call them are repeated here, and
//! each flaw leaves one of those calls out.

mod answers;
mod manifests;
mod permits;
mod rows;
mod samples;

use std::fmt::Debug;
use std::hash::{Hash, Hasher};

use poletop_plan::{Command, NodeId, OutputKind, Revision};
use poletop_protocol::Frame;
use poletop_protocol::link::{Links, Unsecured};
use stateright::{Checker, HasDiscoveries, Model};

use crate::grant::Grant;
use crate::outputs::{Offer, Outputs, PortId, Taken};
use crate::outside::Outside;
use crate::trail::Route;
use crate::{Instant, Saved};

const VERSIONS_RISE: &str = "versions rise";
const REVISIONS_NEVER_FALL: &str = "revisions never fall";

/// Two states are the same if they print the same, so that the real types need derive nothing more.
#[derive(Clone, Debug)]
struct Printed<T>(T);

impl<T: Debug> Hash for Printed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        format!("{:?}", self.0).hash(hasher);
    }
}

impl<T: Debug> PartialEq for Printed<T> {
    fn eq(&self, other: &Self) -> bool {
        format!("{:?}", self.0) == format!("{:?}", other.0)
    }
}

fn outside(now: Instant, saved: Saved) -> Outside {
    let me = NodeId(0);
    Outside::new(
        now,
        "gateway".into(),
        Links::new(now, me, 0, Box::new(Unsecured { me, is_gateway: true })),
        saved,
        poletop_plan::Memory::UNLIMITED,
        false,
    )
}

/// Offers the only output a command from a whole answer that has only the gateway's own readings. Says whether it was taken.
fn offer(
    outputs: &mut Outputs,
    how: fn(&mut Outputs, PortId, &Offer, &mut Outside) -> Taken,
    (kind, command): (&OutputKind, Command),
    (revision, oldest): (Revision, Instant),
    out: &mut Outside,
) -> bool {
    let answer = Frame::empty(1, oldest);
    let grant = Grant {
        revision,
        host: &"host".into(),
        missing: 0,
        is_marked: false,
        shares_rows: false,
        shares_far_rows: false,
        as_of: oldest,
        answered: oldest,
        taken: oldest,
        timing: poletop_plan::Timing::USUAL,
        expires: oldest + poletop_plan::Timing::USUAL.lease(),
    };
    let (came, rewired_after) = (Instant::LONG_AGO, Revision(0));
    let offer = Offer {
        kind,
        command,
        distrusted: None,
        grant,
        route: Route {
            way: (poletop_plan::TreeName(revision.0), 0),
            plan: revision,
            answer: &answer,
            came,
            lease: poletop_plan::Timing::USUAL.lease(),
            proofs: &[],
            earliest_own: 0,
            added: None,
            as_of: oldest,
            rewired_after,
        },
        rests_on_rows: false,
        is_partial: false,
        is_whole: true,
        short_until: Instant::NEVER,
        is_premature: false,
        deadline: Instant::NEVER,
        news: 0,
        is_being_delivered: false,
    };
    let is_taken = !matches!(how(outputs, 0.into(), &offer, out), Taken::Not(_));
    outputs.forget_what_decides_nothing();
    is_taken
}

fn assert_holds<M>(model: M)
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_fails<M>(model: M, property: &'static str)
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    println!("{property}: {:?}", checker.assert_any_discovery(property).into_actions());
}
