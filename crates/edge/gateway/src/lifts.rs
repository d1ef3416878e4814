//! An output's value is a part too. So a lifted bound holds until the values under it are from the manifest's plan and rows.

use std::sync::Arc;

use poletop_plan::directive::Subject;
use poletop_plan::overrides::{Override, Piece};
use poletop_plan::{NodeId, Revision};
use poletop_protocol::timing::PATIENCE;

use crate::Instant;
use crate::clearance::OthersRows;
use crate::outputs::{Outputs, Port};

/// It is not on the disk, since no value outlasts a restart.
pub struct Lifted {
    pub subject: Subject,
    pub piece: Arc<Piece>,
    /// As far as they still hold.
    pub terms: Option<Arc<Override>>,
    /// That of the manifest which ended it.
    revision: Revision,
    /// An answer rests on that manifest's rows if its readings are from then on.
    fresh_from: Instant,
    /// The gateway's first question since, if any value may rest on other gateways' rows.
    others: Option<(u64, OthersRows)>,
}

impl Lifted {
    pub fn new(
        (subject, piece, terms): (Subject, Arc<Piece>, Option<Arc<Override>>),
        revision: Revision,
        fresh_from: Instant,
    ) -> Lifted {
        Lifted { subject, piece, terms, revision, fresh_from, others: None }
    }

    /// Notes what is known of other gateways' rows, and has `host` asked if that is not enough.
    pub fn follow_others(&mut self, outputs: &mut Outputs, host: NodeId, now: Instant) -> bool {
        let sharing = self.bounded(outputs).filter(|port| port.shares_rows && now < port.basis.expires);
        let each = sharing.map(|port| (port.basis.answered, port.shares_far_rows));
        let Some(dated) = each.reduce(|one, other| (one.0.min(other.0), one.1 || other.1)) else { return true };
        let (question, wait) = self.others.get_or_insert_with(|| (outputs.clearance.question(), OthersRows::default()));
        outputs.clearance.has_their_rows((*question, wait), dated, (host, now + PATIENCE), now)
    }

    /// Whether it bounds any value that is not of the manifest in force, as far as this gateway's own parts go.
    pub fn is_needed(&self, outputs: &Outputs, now: Instant) -> bool {
        let saves = &outputs.saves;
        let fresh_from = if saves.doubts_its_permit { Instant::NEVER } else { self.fresh_from };
        self.bounded(outputs).any(|port| {
            let may_rest_on_old_rows =
                port.obeyed.is_some() && now < port.basis.expires && port.basis.answered < fresh_from;
            may_rest_on_old_rows
                || port.may_obey_a_plan_before(self.revision.max(saves.rows_follow))
                || port.may_obey_a_plan_after(saves.whole_up_to)
        })
    }

    fn bounded<'a>(&self, outputs: &'a Outputs) -> impl Iterator<Item = &'a Port> {
        let ports = outputs.ports().iter().filter(|port| port.may_yet_move());
        ports.filter(|port| self.piece.bounds(&port.device, &port.name)).flat_map(Port::with_claimants)
    }
}
