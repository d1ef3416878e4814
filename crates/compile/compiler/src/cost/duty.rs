//! What a site's gateways ask of each of its hosts under an ordinary program. Seats and hosts are chosen by this, so that
//! no program moves them. `load` then works out what the real program asks.

use poletop_language::Attachment;

use super::constants::{MIRRORED_BYTES_PER_S, USUAL_PACKET_BYTES};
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

    /// In and out, at the host of this rank, while every reading keeps changing. The first host has rank 0.
    pub fn bytes_per_s(&self, rank: usize) -> f64 {
        let mirrors = MIRRORED_BYTES_PER_S * if rank == 0 { HOSTS as f64 - 1.0 } else { 1.0 };
        let each = |attachment| packets_per_s(attachment)[rank] * USUAL_PACKET_BYTES + mirrors;
        self.counts().map(|(attachment, count)| f64::from(count) * each(attachment)).sum()
    }
}

/// Between a busy gateway and each of its hosts, both ways together.
fn packets_per_s(attachment: Attachment) -> [f64; HOSTS] {
    match attachment {
        Attachment::Wired | Attachment::Local | Attachment::Standard => [10.2, 0.1, 0.1, 0.1],
        Attachment::Cellular => [10.2, 0.5, 0.5, 0.5],
        Attachment::Harsh => [14.0, 14.0, 14.0, 2.0],
    }
}
