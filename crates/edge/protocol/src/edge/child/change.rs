//! Whether the frame on offer has moved or is news, and the bands that say so.

use poletop_plan::{Band, NodeId, Rows};

use super::{Change, Child, Role};
use crate::edge::{Bands, Heard};
use crate::{Frame, Instant};

impl Frame {
    /// Whether a pace may hold it back. It may not if it is of other plans than `old`, or bears otherwise on what outputs wait for.
    pub(crate) fn differs_only_in_values(&self, old: &Frame) -> bool {
        let rest = |it: &Frame| (it.edition, it.shares, it.lacks_the_living, it.others.len());
        (rest(self), &self.wanted, &self.premature, &self.strays)
            == (rest(old), &old.wanted, &old.premature, &old.strays)
            && !self.has_more_plans_than(old)
    }
}

impl Child {
    /// The bands that its host has put on these rows of its own. There are none if they were for another shape.
    pub fn allowed_for(&self, rows: &Rows) -> Vec<Band> {
        self.banding.allowed(rows)
    }

    /// Those on the frame on offer.
    pub fn allowed(&self) -> Vec<Band> {
        self.offered.as_ref().map(|frame| self.allowed_for(&frame.rows)).unwrap_or_default()
    }

    /// The same, for a gateway's readings. A pace holds moves back, so while a word is outside its firm band, any move of it is news.
    pub fn allowed_to_readings(&self) -> Vec<Band> {
        let mut bands = self.allowed();
        let words = self.offered.iter().filter(|_| self.is_paced()).flat_map(|frame| &frame.rows.words);
        for (band, &word) in bands.iter_mut().zip(words).filter(|(band, word)| !band.firm.contains(**word)) {
            *band = Band { firm: Band::busy(word).calm, ..Band::busy(word) };
        }
        bands
    }

    /// The same, as they came.
    pub fn bands(&self) -> Option<&Bands> {
        self.banding.theirs()
    }

    pub fn rank_of(&self, host: NodeId) -> Option<usize> {
        self.hosts.iter().position(|&it| it == host)
    }

    /// Whether the `new` answer has news that could change a setpoint below. Most of a large scope's news is for other branches.
    pub fn brings_news(&self, old: &Frame, new: &Frame) -> bool {
        // A twin that has given no bands may have missed any number of answers in between.
        let Some(ours) = self.banding.ours() else { return old.news != new.news || self.is_retiring };
        match Change::between(&old.rows, &new.rows, Some(ours)) {
            Change::News => true,
            Change::Move => old.news != new.news,
            Change::None => new.has_counted_news_since(old),
        }
    }

    /// Puts these bands on the words of the answer. A parent takes no bands to mean that nothing is needed, so it must be
    /// told even those that are all busy.
    pub fn wish(&mut self, bands: &[Band]) {
        if let Some(Heard { frame, .. }) = &self.answer {
            let is_untold = !self.banding.has_wished_for(&frame.rows);
            let change = self.banding.wish(&frame.rows, bands);
            self.owes_firm_bands |= change == Change::News;
            if change > Change::None || is_untold {
                self.owed = Instant::LONG_AGO;
            }
        }
    }

    /// The gateways have judged already whether their readings moved. But one that leaves its share of a sum's slack is
    /// news to its own part, and often goes no further.
    pub(super) fn compare(&self) -> Change {
        let Some((old, new)) = self.sent.as_ref().zip(self.offered.as_ref()) else {
            // A twin begins to send because news has come to it, or another has failed.
            return if self.role == Role::Aggregator { Change::News } else { Change::Move };
        };
        let is_news = new.has_counted_news_since(old) && (self.is_paced() || self.allowed().is_empty());
        // The parent is about to give up the frame that still had that gateway.
        if is_news || new.missing > old.missing || self.banding.has_left(&old.rows, &new.rows, |band| band.firm) {
            Change::News
        } else if new.has_moved_from(old) {
            Change::Move
        } else {
            Change::None
        }
    }
}
