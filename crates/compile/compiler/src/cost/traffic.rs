//! The packets that one part costs each of its hosts: with its children, and as mirrors between twins.

use super::cadence::Cadence;
use super::constants::{
    CALM_MIRRORED_SHARE, CALM_SHARE, CHOICE_BYTES, CHOICE_BYTES_PER_CHILD, FRAMES_PER_S, MARK_BYTES,
    MARK_BYTES_PER_CHILD, MIRROR_OVERHEAD_BYTES, MIRRORED_FRAME_BYTES, MIRRORS_PER_S, MOST_DOWN_PER_S,
    MOST_MIRRORED_PER_S, MOST_PROOF_BYTES, MOST_UP_PER_S, PACKET_OVERHEAD_BYTES, PACKET_PAYLOAD_BYTES, PROOF_BYTES,
};
use crate::layout::FrameSize;
use crate::place::Pass;

/// What goes one way between two nodes, in a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flow {
    /// While every reading keeps changing, as are the next two.
    pub packets: f64,
    pub bytes: f64,
    /// If no rows merge, and no value is a round number.
    pub most_bytes: f64,
    /// While no reading could change a setpoint.
    pub calm_bytes: f64,
    /// With every token spent, as no silence, delay or oscillation can make it pass.
    pub ceiling_bytes: f64,
}

impl std::ops::AddAssign for Flow {
    fn add_assign(&mut self, other: Flow) {
        self.packets += other.packets;
        self.bytes += other.bytes;
        self.most_bytes += other.most_bytes;
        self.calm_bytes += other.calm_bytes;
        self.ceiling_bytes += other.ceiling_bytes;
    }
}

impl Flow {
    /// Each is worked out for the usual lease and pace. News is not paced, so the ceiling stays.
    pub fn at(self, Cadence { busy, calm }: Cadence) -> Flow {
        let [packets, bytes, most_bytes] = [self.packets, self.bytes, self.most_bytes].map(|it| it * busy);
        Flow { packets, bytes, most_bytes, calm_bytes: self.calm_bytes * calm, ..self }
    }

    /// Between a child and one host, which usually exchange `per_s` frames each way.
    pub fn of_edge(frame: FrameSize, pass: Pass, per_s: f64) -> Flow {
        let most_per_s = if pass == Pass::Up { MOST_UP_PER_S } else { MOST_DOWN_PER_S };
        let [likely, most] = [frame.likely_bytes, frame.most_bytes].map(|it| it + packets(it) * PACKET_OVERHEAD_BYTES);
        Flow {
            packets: per_s * packets(frame.likely_bytes),
            bytes: per_s * likely,
            most_bytes: per_s * most,
            calm_bytes: CALM_SHARE * per_s * likely,
            ceiling_bytes: most_per_s * most,
        }
    }

    pub fn between_sites(frame: FrameSize, pass: Pass, per_s: f64) -> Flow {
        let with = |bytes| FrameSize {
            likely_bytes: frame.likely_bytes + bytes,
            most_bytes: frame.most_bytes + bytes,
            ..frame
        };
        let ceiling_bytes = Flow::of_edge(with(MOST_PROOF_BYTES), pass, per_s).ceiling_bytes;
        Flow { ceiling_bytes, ..Flow::of_edge(with(PROOF_BYTES), pass, per_s) }
    }

    /// From a host to one twin. `heard` has each child's frame, and how often that host usually gets it. A part with a
    /// parent also tells its twins what it chose for each frame that it sends up.
    pub fn of_mirrors(heard: &[(FrameSize, f64)], has_parent: bool) -> Flow {
        let frames_per_s: f64 = heard.iter().map(|(_, per_s)| per_s).sum();
        let choices_per_s = if has_parent { frames_per_s.min(FRAMES_PER_S) } else { 0.0 };
        let choice = MIRROR_OVERHEAD_BYTES + CHOICE_BYTES + CHOICE_BYTES_PER_CHILD * heard.len() as f64;
        let batches = |bytes: f64| (bytes / PACKET_PAYLOAD_BYTES).max(frames_per_s.min(MIRRORS_PER_S));
        let total = |each: fn(FrameSize, f64) -> (f64, f64)| {
            let frames = heard.iter().map(|&(frame, per_s)| each(frame, per_s));
            let bytes: f64 = frames.map(|(bytes, per_s)| per_s * (MIRRORED_FRAME_BYTES + bytes)).sum();
            bytes + batches(bytes) * (MIRROR_OVERHEAD_BYTES + MARK_BYTES) + choices_per_s * choice
        };
        let bytes = total(|frame, per_s| (frame.likely_bytes, per_s));
        // The mark of each is listed with it, and again in a batch that may have nothing else.
        let marks = MIRROR_OVERHEAD_BYTES + 2.0 * (MOST_PROOF_BYTES + MARK_BYTES_PER_CHILD * heard.len() as f64);
        let most_choices = if has_parent { MOST_UP_PER_S * (choice + marks) } else { 0.0 };
        Flow {
            packets: batches(bytes) + choices_per_s,
            bytes,
            most_bytes: total(|frame, per_s| (frame.most_bytes, per_s)),
            calm_bytes: CALM_MIRRORED_SHARE * bytes,
            ceiling_bytes: total(|frame, _| (frame.most_bytes, MOST_MIRRORED_PER_S)) + most_choices,
        }
    }
}

/// For a frame with this many bytes of rows.
pub fn packets(bytes: f64) -> f64 {
    (bytes / PACKET_PAYLOAD_BYTES).ceil().max(1.0)
}
