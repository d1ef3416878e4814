//! What a site's gateways ask of each of its hosts under an ordinary program. Seats and hosts are chosen by this, so that
//! no program moves them. `load` then works out what the real program asks.

use poletop_language::Attachment;

use super::boards::LinkModel;
use super::constants::{HARSH_SENDS_PER_S, SENDS_PER_S, USUAL_MIRRORED_BYTES, USUAL_PACKET_BYTES};
use crate::standbys::HOSTS;

/// How many gateways there are with each attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Duty([u32; Attachment::ALL.len()]);

impl Duty {
    pub fn add(&mut self, attachment: Attachment) {
        self.0[attachment as usize] += 1;
    }

    fn counts(&self) -> impl Iterator<Item = (Attachment, u32)> {
        Attachment::ALL.into_iter().zip(self.0).filter(|&(_, count)| count > 0)
    }

    /// Whether some gateway is nearer to the site's home than to any other host.
    pub fn is_tied_to_home(&self) -> bool {
        self.counts().any(|(attachment, _)| !attachment.has_own_link())
    }

    pub fn is_all_wired(&self) -> bool {
        self.counts().map(|(attachment, _)| attachment).eq([Attachment::Wired])
    }

    pub fn has_own_links(&self) -> bool {
        self.counts().any(|(attachment, _)| attachment.has_own_link())
    }

    /// The slowest link that any of the gateways has of its own.
    pub fn worst_link(&self) -> Option<LinkModel> {
        match self.counts().last()?.0 {
            Attachment::Wired | Attachment::Local => None,
            Attachment::Standard => Some(LinkModel::STANDARD),
            Attachment::Cellular => Some(LinkModel::CELLULAR),
            Attachment::Harsh => Some(LinkModel::HARSH),
        }
    }

    /// How often a busy gateway sends to the host of this rank, and is sent to, on average. The first host has rank 0.
    pub fn sends_per_s(&self, rank: usize) -> f64 {
        match self.0.iter().sum::<u32>() {
            0 => sends_per_s(Attachment::Local, rank),
            count => self.frames_per_s(rank) / f64::from(count),
        }
    }

    fn frames_per_s(&self, rank: usize) -> f64 {
        self.counts().map(|(attachment, count)| f64::from(count) * sends_per_s(attachment, rank)).sum()
    }

    /// To and from its gateways. Mirrors add many bytes to that, but few packets, since they go in batches.
    pub fn packets_per_s(&self, rank: usize) -> f64 {
        2.0 * self.frames_per_s(rank)
    }

    /// What the host of this rank sends to each of its twins.
    pub fn mirrored_bytes_per_s(&self, rank: usize) -> f64 {
        self.frames_per_s(rank) * USUAL_MIRRORED_BYTES
    }

    /// In and out, at the host of this rank, while every reading keeps changing.
    pub fn bytes_per_s(&self, rank: usize) -> f64 {
        let twins = (0..HOSTS).filter(|&twin| twin != rank);
        let mirrors: f64 = twins.map(|twin| self.mirrored_bytes_per_s(twin) + self.mirrored_bytes_per_s(rank)).sum();
        self.packets_per_s(rank) * USUAL_PACKET_BYTES + mirrors
    }
}

pub fn sends_per_s(attachment: Attachment, rank: usize) -> f64 {
    match (attachment, rank) {
        (Attachment::Harsh, 0..3) => HARSH_SENDS_PER_S,
        (_, 0) => SENDS_PER_S,
        _ => 0.0,
    }
}
