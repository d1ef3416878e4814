//! Matches the writes that the plant saw with the traces that claim them.

use poletop_language::Number;
use poletop_plan::ControllerId;
use poletop_record::{Time, Write};
use rustc_hash::FxHashMap;

use crate::cuts::{Cuts, Gap, Origin, Part};
use crate::history::History;

pub struct Grants<'c, 'a> {
    cuts: &'c Cuts<'a>,
    /// By output and device: each part that ever had it, and its index there.
    parts: FxHashMap<(&'c str, &'c str), Vec<(&'c Part<'a>, u32)>>,
}

/// A controller's claim to have written or renewed a computed setpoint.
#[derive(Clone, Copy)]
pub struct Grant<'c> {
    pub controller: ControllerId,
    pub expires: Time,
    pub origin: &'c Result<Origin, Gap>,
}

/// A computed setpoint that took effect.
pub struct Computed<'c> {
    pub write: &'c Write,
    /// Its writing and its renewals, which after a failover are by another controller.
    pub grants: Vec<Grant<'c>>,
    cuts: &'c Cuts<'c>,
}

impl<'c, 'a> Grants<'c, 'a> {
    pub fn new(cuts: &'c Cuts<'a>) -> Self {
        let mut parts: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for part in cuts.starts.iter().flat_map(|start| &start.parts) {
            for (index, output) in (0..).zip(&part.outputs) {
                parts.entry((&*output.name, &*output.device.id)).or_default().push((part, index));
            }
        }
        Grants { cuts, parts }
    }

    pub fn computed(&self, history: &History<'c>) -> impl Iterator<Item = Computed<'c>> {
        let mut grants: FxHashMap<(u64, Number), Vec<Grant>> = FxHashMap::default();
        for &(part, index) in self.parts.get(&(history.output, history.device)).into_iter().flatten() {
            for serving in &part.servings {
                if let Ok(found) = serving.outputs.binary_search_by_key(&index, |&(index, ..)| index) {
                    let (_, version, value) = serving.outputs[found];
                    let (controller, origin) = (serving.answer.controller, self.cuts.origin(serving));
                    grants.entry((version, value)).or_default().push(Grant {
                        controller,
                        expires: serving.expires,
                        origin,
                    });
                }
            }
        }
        history.computed().map(move |write| {
            let grants = grants.get(&(write.version, write.value)).cloned().unwrap_or_default();
            Computed { write, grants, cuts: self.cuts }
        })
    }
}

impl<'c> Computed<'c> {
    /// The grants by the controller that wrote it.
    pub fn by_writer(&self) -> impl Iterator<Item = &Grant<'c>> {
        self.grants.iter().filter(|grant| grant.controller == self.write.controller)
    }

    /// Whether its writer traced it, and the cut behind each grant is known.
    pub fn is_known(&self) -> bool {
        self.by_writer().next().is_some() && self.grants.iter().all(|grant| grant.origin.is_ok())
    }

    pub fn origins(&self) -> impl Iterator<Item = (&Grant<'c>, &'c Origin)> {
        self.grants.iter().filter_map(|grant| Some((grant, grant.origin.as_ref().ok()?)))
    }

    pub fn writing_may_be_lost(&self) -> bool {
        self.cuts.may_have_lost(Some(self.write.controller), self.write.at)
    }

    /// Nobody knows who sent the last renewal but its trace.
    pub fn last_renewal_may_be_lost(&self) -> bool {
        self.cuts.may_have_lost(None, self.write.expires)
    }
}
