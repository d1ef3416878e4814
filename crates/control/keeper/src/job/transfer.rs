//! Carries jobs and snapshots to another process, and results back, without what that process already has.
//!
//! A grid model is megabytes, and so are its slices, while a typical change touches a few slices. Each end of the pipe
//! keeps a [`Transfer`]. They stay alike as long as everything that one packs is unpacked by the other, in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_plan::SealedSlice;
use serde::{Deserialize, Serialize};

use super::{Compiled, Job, Task};
use crate::ledger::{Content, ModelPatch};
use crate::{Change, Request, Seal, Snapshot};

/// What was last sent to the other process, or received from it.
#[derive(Default)]
pub struct Transfer {
    content: Arc<Content>,
    slices: Arc<[SealedSlice]>,
}

#[derive(Serialize, Deserialize)]
enum SentSlice {
    /// Its place in the list that both ends have.
    Known(usize),
    New(SealedSlice),
}

impl Transfer {
    pub fn pack_job(&mut self, job: &Job) -> Vec<u8> {
        let slices = pack_slices(&job.sealed, &self.slices);
        self.slices = job.sealed.clone();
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
        self.slices = unpack_slices(slices, &self.slices)?;
        Some(Job { task, content, sealed: self.slices.clone(), seal, ..job })
    }

    /// The history is left out.
    pub fn pack_snapshot(&mut self, snapshot: &Snapshot) -> Vec<u8> {
        encode(&(snapshot, self.pack_content(&snapshot.content)))
    }

    pub fn unpack_snapshot(&mut self, bytes: &[u8]) -> Option<Snapshot> {
        let (mut snapshot, content): (Snapshot, _) = postcard::from_bytes(bytes).ok()?;
        snapshot.content = self.unpack_content(content)?;
        Some(snapshot)
    }

    /// `None` if it is the same as last time. A new grid model goes as a patch to the last, so that the other process
    /// need not read again the files that have not changed.
    fn pack_content(&mut self, content: &Arc<Content>) -> Option<(Content, Option<ModelPatch>)> {
        let known = std::mem::replace(&mut self.content, content.clone());
        (!Arc::ptr_eq(&known, content)).then(|| {
            let mut sent = (**content).clone();
            sent.leave_out(&known.model_hashes());
            let patch = known.model().zip(sent.model()).map(|(old, new)| (new.hash, old.patch_to(new)));
            sent.leave_out(&Vec::from_iter(patch.as_ref().map(|(hash, _)| *hash)));
            (sent, patch.map(|(_, patch)| patch))
        })
    }

    fn unpack_content(&mut self, sent: Option<(Content, Option<ModelPatch>)>) -> Option<Arc<Content>> {
        if let Some((mut content, patch)) = sent {
            if let Some(patch) = patch {
                content.add_model(self.content.model()?.patched(&patch)?);
            }
            content.fill_in(&self.content)?;
            self.content = Arc::new(content);
        }
        Some(self.content.clone())
    }
}

impl Job {
    /// Calls `run`, and packs its result without the slices that came with the job.
    pub fn run_and_pack(self, run: impl FnOnce(Job) -> Compiled) -> Vec<u8> {
        let known = self.sealed.clone();
        let compiled = run(self);
        let slices = compiled.result.as_ref().ok().and_then(|product| product.slices.as_ref());
        encode(&(&compiled, slices.map(|slices| pack_slices(slices, &known))))
    }

    pub fn unpack_result(&self, bytes: &[u8]) -> Option<Compiled> {
        let (mut compiled, slices): (Compiled, Option<_>) = postcard::from_bytes(bytes).ok()?;
        if let (Ok(product), Some(slices)) = (&mut compiled.result, slices) {
            product.slices = Some(unpack_slices(slices, &self.sealed)?);
        }
        Some(compiled)
    }
}

/// A deploy with its grid taken out, and that grid as a patch to the model in force.
fn without_grid(task: &Task, content: &Content) -> Option<(Task, ModelPatch)> {
    let Task::Changes(requests) = task else { return None };
    let [Request { id, change, operator, signature }] = &requests[..] else { return None };
    let Change::Deploy { program, grid: Some(files), insist, leave, based_on, shelve } = change else { return None };
    let (program, leave, shelve) = (program.clone(), leave.clone(), shelve.clone());
    let change = Change::Deploy { program, grid: None, insist: *insist, leave, based_on: *based_on, shelve };
    let request = Request { id: id.clone(), change, operator: operator.clone(), signature: signature.clone() };
    Some((Task::Changes(vec![request]), content.model()?.patch_to_texts(files)))
}

fn pack_slices(slices: &[SealedSlice], known: &[SealedSlice]) -> Vec<SentSlice> {
    let places: BTreeMap<_, _> = known.iter().enumerate().map(|(place, slice)| (slice.label.site, place)).collect();
    let pack = |slice: &SealedSlice| match places.get(&slice.label.site) {
        Some(&place) if Arc::ptr_eq(&known[place].body, &slice.body) || known[place] == *slice => {
            SentSlice::Known(place)
        }
        _ => SentSlice::New(slice.clone()),
    };
    slices.iter().map(pack).collect()
}

fn unpack_slices(sent: Vec<SentSlice>, known: &[SealedSlice]) -> Option<Arc<[SealedSlice]>> {
    let unpack = |slice| match slice {
        SentSlice::Known(place) => known.get(place).cloned(),
        SentSlice::New(slice) => Some(slice),
    };
    sent.into_iter().map(unpack).collect()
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
