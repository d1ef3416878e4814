//! Tells each neighbour how far the values that it sends may move before they matter. A scope in which none moves that
//! far is *calm*, and only renews its leases.

use poletop_engine::Allowances;
use poletop_plan::Band;
use poletop_protocol::edge::{Edge, Heard};
use poletop_protocol::timing::TICK;

use super::Running;
use super::circuit::readings;
use super::view::View;
use crate::outside::Outside;

impl Running {
    /// The bands are around the newest frames, which need not be one cut with the parent's answer. That can only
    /// make them a little wrong, and a wrong band costs nothing but time or traffic.
    pub(super) fn share_bands(&mut self, view: &View, out: &mut Outside) {
        (self.stale.bands, self.bands_due) = (false, out.now + TICK);
        self.circuit.load(&self.below, |_| view, &mut out.counters);
        if !self.circuit.evaluator.has_room_for_bands() {
            return;
        }
        let children = &self.below[..self.part.children.len()];
        let allowed = Allowances {
            parent: self.parent.as_ref().map_or(&[], Edge::allowed),
            children: children.iter().map(|child| child.edge.allowed()).collect(),
        };
        let bands = self.circuit.evaluator.bands(&allowed);

        for (place, (below, heard)) in self.below.iter_mut().zip(&view.frames).enumerate() {
            let Some(Heard { frame, .. }) = heard else { continue };
            let Some(gateway) = place.checked_sub(self.part.children.len()) else {
                tell(&mut below.edge, &bands.of_child(place), out);
                continue;
            };
            let mut wish = Vec::with_capacity(frame.rows.words.len());
            for (input, words) in readings(&self.part, &self.part.gateways[gateway], &frame.rows) {
                // A reading that is out of its range has no cell, and so no band.
                let mut own = bands.of_reading(input);
                wish.extend(words.into_iter().flatten().map(|&word| own.next().unwrap_or(Band::busy(word))));
            }
            tell(&mut below.edge, &wish, out);
        }
        if let Some(parent) = self.parent.as_mut().filter(|_| self.answered.parent.is_some()) {
            tell(parent, &bands.of_parent(), out);
        }
    }
}

fn tell(edge: &mut Edge, bands: &[Band], out: &Outside) {
    let Some((distort, heard)) = out.distortion.zip(edge.believed()) else { return edge.wish(bands) };
    edge.wish(&Vec::from_iter(heard.frame.rows.words.iter().zip(bands).map(|(&word, &band)| distort(word, band))));
}
