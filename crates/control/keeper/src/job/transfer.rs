//! Carries jobs and snapshots to another process, and results back, without what that process already has.
//!
//! A grid model is megabytes, and so are its slices, while a typical change touches a few slices. Each end of the pipe
//! keeps a [`Transfer`]. They stay alike as long as everything that one packs is unpacked by the other, in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_plan::{Revision, SealedSlice, SiteId};
use serde::{Deserialize, Serialize};

use super::{Compiled, Job, Sealed, Task};
use crate::ledger::{Content, FactsChange, LineageChange, ModelPatch, changed_keys};
use crate::{Bounds, Change, Request, Seal, Snapshot};

/// What was last sent to the other process, or received from it.
#[derive(Default)]
pub struct Transfer {
    content: Arc<Content>,
    slices: Sealed,
    overrides: Arc<Bounds>,
    /// That of the job whose result is awaited.
    revision: Option<Revision>,
}

/// A content, as it differs from the last.
#[derive(Serialize, Deserialize)]
struct SentContent {
    /// Without what follows.
    rest: Content,
    /// Each makes a model from the one that was in force, so that the other process need not read again what has not changed.
    models: Vec<ModelPatch>,
    facts: FactsChange,
    lineage: LineageChange,
    /// The names of those that are as they were.
    dropped: Vec<String>,
}

/// Those that differ from the last. A site that has gone has `None`.
type SentSlices = Vec<(SiteId, Option<SealedSlice>)>;

impl Transfer {
    pub fn pack_job(&mut self, job: &Job) -> Vec<u8> {
        let slices = pack_slices(&job.sealed, &self.slices);
        (self.slices, self.revision) = (job.sealed.clone(), Some(job.revision));
        let (task, grid) = without_grid(&job.task, &job.content).unzip();
        encode(&(job, task.as_ref().unwrap_or(&job.task), grid, self.pack_content(&job.content), slices))
    }

    pub fn unpack_job(&mut self, bytes: &[u8], seal: Seal) -> Option<Job> {
        let (job, mut task, grid, content, slices): (Job, Task, Option<ModelPatch>, _, _) =
            postcard::from_bytes(bytes).ok()?;
        let content = self.unpack_content(content)?;
        if let (Some(patch), Task::Changes(requests)) = (grid, &mut task)
            && let [Request { change: Change::Deploy { grid, .. }, .. }] = &mut requests[..]
        {
            *grid = Some(content.model()?.patched(&patch)?.into_texts());
        }
        (self.slices, self.revision) = (unpack_slices(slices, &self.slices), Some(job.revision));
        Some(Job { task, content, sealed: self.slices.clone(), seal, ..job })
    }

    /// The history is left out.
    pub fn pack_snapshot(&mut self, snapshot: &Snapshot) -> Vec<u8> {
        let slices = pack_slices(&snapshot.sealed, &std::mem::replace(&mut self.slices, snapshot.sealed.clone()));
        let known = std::mem::replace(&mut self.overrides, snapshot.overrides.clone());
        let overrides = (known != snapshot.overrides).then_some(&snapshot.overrides);
        encode(&(snapshot, self.pack_content(&snapshot.content), slices, overrides))
    }

    pub fn unpack_snapshot(&mut self, bytes: &[u8]) -> Option<Snapshot> {
        let (mut snapshot, content, slices, overrides): (Snapshot, _, _, Option<_>) =
            postcard::from_bytes(bytes).ok()?;
        snapshot.overrides = overrides.unwrap_or_else(|| self.overrides.clone());
        self.overrides = snapshot.overrides.clone();
        self.slices = unpack_slices(slices, &self.slices);
        snapshot.sealed = self.slices.clone();
        snapshot.content = self.unpack_content(content)?;
        Some(snapshot)
    }

    /// `None` if it is the same as last time.
    fn pack_content(&mut self, content: &Arc<Content>) -> Option<SentContent> {
        let known = std::mem::replace(&mut self.content, content.clone());
        if Arc::ptr_eq(&known, content) {
            return None;
        }
        let mut rest = (**content).clone();
        rest.leave_out(&known.model_hashes());
        let models =
            Vec::from_iter(known.model().into_iter().flat_map(|old| rest.models().map(|new| old.patch_to(new))));
        if !models.is_empty() {
            rest.leave_out(&rest.model_hashes());
        }
        let is_known = |name: &String, it: &mut Arc<_>| known.dropped.get(name).is_some_and(|old| Arc::ptr_eq(old, it));
        Some(SentContent {
            models,
            facts: known.facts.change_to(&std::mem::take(&mut rest.facts)),
            lineage: LineageChange::between(&known.lineage, std::mem::take(&mut rest.lineage).as_ref()),
            dropped: rest.dropped.extract_if(.., is_known).map(|(name, _)| name).collect(),
            rest,
        })
    }

    fn unpack_content(&mut self, sent: Option<SentContent>) -> Option<Arc<Content>> {
        if let Some(SentContent { rest: mut content, models, facts, lineage, dropped }) = sent {
            let known = &self.content;
            (content.facts, content.lineage) = (known.facts.clone(), known.lineage.clone());
            for patch in models {
                content.add_model(known.model()?.patched(&patch)?);
            }
            content.fill_in(known)?;
            content.facts.apply(facts);
            lineage.apply(Arc::make_mut(&mut content.lineage));
            let dropped = dropped.into_iter().map(|name| known.dropped.get(&name).map(|output| (name, output.clone())));
            content.dropped.append(&mut dropped.collect::<Option<BTreeMap<_, _>>>()?);
            self.content = Arc::new(content);
        }
        Some(self.content.clone())
    }

    /// Of the last job, without the slices that came with that.
    pub fn pack_result(&mut self, compiled: &Compiled) -> Vec<u8> {
        let slices = compiled.result.as_ref().ok().and_then(|product| product.slices.as_ref());
        let bytes = encode(&(compiled, slices.map(|slices| pack_slices(slices, &self.slices))));
        self.expect_saving(compiled);
        bytes
    }

    /// A result is nearly always saved. So both ends keep its slices and its edits, which the next job would bring back.
    pub fn expect_saving(&mut self, compiled: &Compiled) {
        let (Some(revision), Ok(product)) = (self.revision.take(), &compiled.result) else { return };
        if let Some(slices) = &product.slices {
            self.slices = slices.clone();
        }
        let content = Arc::make_mut(&mut self.content);
        product.edits.iter().for_each(|edit| content.edit(edit.clone(), revision));
        product.left.iter().for_each(|output| content.leave(output.clone()));
        product.lineage.clone().apply(Arc::make_mut(&mut content.lineage));
    }
}

impl Job {
    pub fn unpack_result(&self, bytes: &[u8]) -> Option<Compiled> {
        let (mut compiled, slices): (Compiled, Option<_>) = postcard::from_bytes(bytes).ok()?;
        if let (Ok(product), Some(slices)) = (&mut compiled.result, slices) {
            product.slices = Some(unpack_slices(slices, &self.sealed));
        }
        Some(compiled)
    }
}

/// A deploy with its grid taken out, and that grid as a patch to the model in force.
fn without_grid(task: &Task, content: &Content) -> Option<(Task, ModelPatch)> {
    let Task::Changes(requests) = task else { return None };
    let [Request { id, change, operator, signature, remit, dated }] = &requests[..] else { return None };
    let Change::Deploy { program, beside, grid: Some(files), insist, leave, based_on, shelve } = change else {
        return None;
    };
    let (program, beside, leave, shelve) = (program.clone(), beside.clone(), leave.clone(), shelve.clone());
    let change = Change::Deploy { program, beside, grid: None, insist: *insist, leave, based_on: *based_on, shelve };
    let (operator, signature, remit) = (operator.clone(), signature.clone(), remit.clone());
    let request = Request { id: id.clone(), change, operator, signature, remit, dated: *dated };
    Some((Task::Changes(vec![request]), content.model()?.patch_to_texts(files)))
}

fn pack_slices(slices: &Sealed, known: &Sealed) -> SentSlices {
    changed_keys(known, slices).map(|site| (site, slices.get(&site).cloned())).collect()
}

fn unpack_slices(sent: SentSlices, known: &Sealed) -> Sealed {
    let mut slices = known.clone();
    for (site, slice) in sent {
        match slice {
            Some(slice) => slices.insert(site, slice),
            None => slices.remove(&site),
        };
    }
    slices
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a job, a result or a snapshot always encodes")
}

/// Stands in until [`Transfer::unpack_job`] supplies the receiver's own.
pub(super) fn no_seal() -> Seal {
    Arc::new(|_| Vec::new())
}

/// A change names its kind in a field, as the API's JSON does, and postcard cannot read that.
pub(super) mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    use crate::Request;

    pub fn serialize<S: Serializer>(changes: &[Request], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(changes).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Request>, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
