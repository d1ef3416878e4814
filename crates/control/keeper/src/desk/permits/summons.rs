//! Tells gateways to ask for a permit, when nothing else would.

use std::time::Duration;

use poletop_controller::Instant;
use poletop_plan::NodeId;
use poletop_plan::permit::{ForGateways, in_batches};

use crate::Keeper;

pub const SUMMONS_BYTES: usize = 1_000;
/// Holders are summoned this often, for each datagram that it takes to name them.
const SUMMONS_GAP: Duration = Duration::from_millis(400);
/// The same, once none has come or gone for [`HOPEFUL`]. Some gateways are gone for good.
const SLOW_SUMMONS_GAP: Duration = Duration::from_secs(2);
const HOPEFUL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Summons {
    /// The holders as of the last entry, and since when it has been those.
    holders: Option<(Vec<NodeId>, Instant)>,
    /// The index of that entry.
    as_of: u64,
    due: Option<Instant>,
    /// The last gateway that was summoned for a roll call, and when.
    called: Option<(NodeId, Instant)>,
}

impl Keeper {
    /// A holder may be in no slice any more, and then nothing else would tell it to ask.
    pub(super) fn summon_holders(&mut self) -> bool {
        let (ledger, summons) = (&self.raft.store().ledger, &mut self.desk.permits.office.summons);
        if std::mem::replace(&mut summons.as_of, ledger.tip.index) != ledger.tip.index {
            let holders = Vec::from_iter(ledger.custody.holders().into_keys());
            let before = summons.holders.as_ref().map_or(&[][..], |(before, _)| before);
            // Each that lets go must not have all the others summoned again.
            summons.due.take_if(|_| holders.iter().any(|it| before.binary_search(it).is_err()));
            if before != holders {
                summons.holders = (!holders.is_empty()).then_some((holders, self.now));
            }
        }
        let Some((holders, since)) = summons.holders.as_ref().filter(|_| summons.due <= Some(self.now)) else {
            return false;
        };
        let batches = in_batches(holders.iter().copied(), SUMMONS_BYTES);
        let gap = if self.now - *since < HOPEFUL { SUMMONS_GAP } else { SLOW_SUMMONS_GAP };
        summons.due = Some(self.now + gap * batches.len() as u32);
        for holders in batches {
            self.send_to_gateways(ForGateways::Summons(holders));
        }
        true
    }

    /// A running gateway asks for nothing. Those that a roll call waits for are summoned in turn, a datagram at a time.
    pub(super) fn summon_absentees(&mut self) -> bool {
        let (last, at) = self.desk.permits.office.summons.called.unzip();
        if self.is_within(at, SUMMONS_GAP) || !self.ahead().custody.roll_call.is_calling() {
            return false;
        }
        let first = last.map_or(NodeId(0), |last| NodeId(last.0.wrapping_add(1)));
        let in_turn = self.absentees(first..).chain(self.absentees(..first));
        let gateways = Vec::from_iter(in_turn.take(SUMMONS_BYTES / size_of::<NodeId>()));
        self.desk.permits.office.summons.called = Some((gateways.last().copied().unwrap_or(first), self.now));
        if !gateways.is_empty() {
            self.send_to_gateways(ForGateways::Summons(gateways));
        }
        true
    }
}
