//! How far the values that each neighbour sends may move before they matter. A scope in which none moves that far is
//! *calm*, and only renews its leases.

use poletop_engine::Allowances;
use poletop_plan::Band;
use poletop_plan::overrides::Allowed;
use poletop_protocol::timing::TICK;

use crate::below::Kind;
use crate::devices::readings;
use crate::{Computation, Node, Received};

/// A band for each word of each neighbour's frame.
pub struct Wishes {
    /// By place. `None` where the newest view has no frame.
    pub below: Vec<Option<Vec<Band>>>,
    /// Around the answer that was last joined.
    pub parent: Vec<Band>,
}

impl Computation {
    /// Given the bands that the parent, and each child, has put on what this part sends it, and the bounds on a gateway's outputs.
    /// `None` if there is no view, or no memory to spare.
    ///
    /// The bands are around the newest frames, which need not be one cut with the parent's answer. That can only
    /// make them a little wrong, and a wrong band costs nothing but time or traffic.
    pub fn bands(
        &mut self,
        parent: &[Band],
        children: Vec<&[Band]>,
        overridden: &[Allowed],
        node: &mut impl Node,
    ) -> Option<Wishes> {
        let (view, rules) = (self.view.as_ref()?, &self.rules);
        self.circuit.load(|_| view, node);
        if !self.circuit.evaluator.has_room_for_bands() {
            return None;
        }
        // Only a gateway knows what its setpoints need. Until one that is heard has said, as after a failover, any move may matter.
        let all_busy = [Band::busy(0)];
        let mut children: Vec<&[Band]> = children;
        for ((allowed, below), heard) in children.iter_mut().zip(&rules.below).zip(&view.frames) {
            if allowed.is_empty() && below.kind == Kind::Gateway && heard.is_some() {
                *allowed = &all_busy;
            }
        }
        let bands = self.circuit.evaluator.bands(&Allowances {
            parent,
            children,
            overridden,
            is_paced: rules.timing.pace() > TICK,
        });
        let wish = |(place, heard): (usize, &Option<Received>)| {
            let frame = &heard.as_ref()?.frame;
            if !rules.are_a_gateways() {
                return Some(bands.of_child(place));
            }
            let mut wish = Vec::with_capacity(frame.rows.words.len());
            for (input, words) in readings(&rules.inputs, &frame.rows) {
                // A reading that is out of its range has no cell, and so no band.
                let mut own = bands.of_reading(input);
                wish.extend(words.into_iter().flatten().map(|&word| own.next().unwrap_or(Band::busy(word))));
            }
            Some(wish)
        };
        Some(Wishes { below: view.frames.iter().enumerate().map(wish).collect(), parent: bands.of_parent() })
    }
}
