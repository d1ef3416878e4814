//! The choices and answers of the last few seconds, kept only while an operator is asking why.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_part::Received;
use poletop_plan::{Part, PlanName};

use super::Step;
use crate::{Instant, Remote};

/// From the last time that it was asked for. A keeper has given up by then.
const CAPTURE_FOR: Duration = Duration::from_secs(8);
/// Long enough for a keeper to follow a cut, one level at a time, over harsh links.
const KEEP_FOR: Duration = Duration::from_secs(6);
/// Frames over all steps: some 20 MB at worst.
const MOST_KEPT: usize = 100_000;

#[derive(Default)]
pub struct Capture {
    until: BTreeMap<PlanName, Instant>,
    /// By number, and so oldest first.
    steps: BTreeMap<u64, Kept>,
    frames: usize,
}

/// It shares its frames with the part, and becomes a [`Step`] only if it is asked for.
struct Kept {
    at: Instant,
    plan: PlanName,
    position: u32,
    children: usize,
    frames: Vec<Option<Received>>,
    parent: Option<Remote>,
}

impl Capture {
    pub fn start(&mut self, now: Instant, plan: PlanName) {
        self.until.insert(plan, now + CAPTURE_FOR);
    }

    /// A part has sent the choice or answer with this number, made from these frames of its children and gateways.
    pub fn note(&mut self, at: Instant, part: &Part, number: u64, frames: &[Option<Received>], parent: Option<Remote>) {
        if self.until.contains_key(&part.plan) {
            let (plan, position, children) = (part.plan, part.position, part.children.len());
            let replaced =
                self.steps.insert(number, Kept { at, plan, position, children, frames: frames.to_vec(), parent });
            self.frames += if replaced.is_none() { frames.len() } else { 0 };
        }
    }

    pub fn recall(&self, plan: PlanName, number: u64) -> Option<Step> {
        let kept = self.steps.get(&number).filter(|kept| kept.plan == plan)?;
        let (children, gateways) = kept.frames.split_at(kept.children);
        let readings = |heard: &Received| ((kept.at - heard.frame.oldest).as_millis() as u32, heard.frame.rows.clone());
        Some(Step {
            position: kept.position,
            parent: kept.parent,
            children: children.iter().map(|heard| heard.as_ref().map(Received::remote)).collect(),
            gateways: gateways.iter().map(|heard| heard.as_ref().map(readings)).collect(),
        })
    }

    pub fn forget_the_old(&mut self, now: Instant) {
        self.until.retain(|_, until| *until > now);
        while let Some(oldest) = self.steps.first_entry()
            && (now - oldest.get().at > KEEP_FOR || self.frames > MOST_KEPT)
        {
            self.frames -= oldest.remove().frames.len();
        }
    }
}
