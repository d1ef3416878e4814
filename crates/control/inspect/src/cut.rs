//! Following a setpoint that was served back to the very readings that it came from.

use std::collections::{BTreeMap, HashMap, HashSet};

use poletop_controller::Remote;
use poletop_controller::inspect::{InputReadings, Question, Reply, Step};
use poletop_plan::ControllerId;

use crate::Inspector;
use crate::world::{SiteIndex, World};

/// No tree is so deep. It stops a controller that makes its steps up.
const MOST_ROUNDS: usize = 32;

/// For each site that is in it, who chose its readings, and those readings.
pub type Cut = BTreeMap<SiteIndex, (ControllerId, Vec<InputReadings>)>;

impl Inspector {
    /// `None` if some step was made before the capture began, or its controller does not reply.
    pub(crate) fn follow(&self, world: &World, answer: Remote) -> Option<Cut> {
        let (mut cut, mut visited) = (Cut::new(), HashSet::new());
        let mut wanted = vec![answer];
        for _ in 0..MOST_ROUNDS {
            let mut recalled = self.recall(world, &wanted)?;
            let mut next = std::mem::take(&mut wanted);
            while let Some(remote) = next.pop() {
                let is_first_try = visited.insert(remote);
                let Some(step) = recalled.remove(&remote) else {
                    is_first_try.then(|| wanted.push(remote))?;
                    continue;
                };
                next.extend(step.leads_to());
                if let Step::Chose { site, readings, .. } = step {
                    let site = world.index_of(site)?;
                    world.sites[site].label.hosts.contains(&remote.controller).then_some(())?;
                    cut.insert(site, (remote.controller, readings));
                }
            }
            if wanted.is_empty() {
                return Some(cut);
            }
        }
        None
    }

    /// `None` unless it has all that were wanted.
    fn recall(&self, world: &World, wanted: &[Remote]) -> Option<HashMap<Remote, Step>> {
        let mut by_controller: BTreeMap<_, Vec<_>> = BTreeMap::new();
        wanted.iter().for_each(|&remote| by_controller.entry(remote.controller).or_default().push(remote));
        let questions = by_controller.into_iter().map(|(controller, steps)| (controller, Question::Recall(steps)));
        let mut recalled = HashMap::new();
        for inquiry in self.post.ask_all(world, questions) {
            let Reply::Recalled(steps) = inquiry.reply()? else { return None };
            recalled.extend(steps.iter().filter(|(remote, _)| remote.controller == inquiry.controller).cloned());
        }
        wanted.iter().all(|remote| recalled.contains_key(remote)).then_some(recalled)
    }
}
