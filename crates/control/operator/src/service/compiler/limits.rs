//! How much time, memory and CPU a compiler process may have.

use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::service::heap;

/// As much as the main thread of a command has, so that what compiles there compiles here.
pub const STACK_BYTES: usize = 8 << 20;
/// More are hardly faster, and the allocator keeps a heap for each.
const MOST_THREADS: usize = 4;
/// Less than the 30 s for which a command waits by default, so that the operator sees the refusal.
const DEFAULT_DEADLINE_S: u32 = 25;
const MOST_DEFAULT_MEMORY_MB: u32 = 4_096;
/// The program in force once met the deadline. A busy board must not be a reason to refuse a question about it.
const LONGER_IN_FORCE: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For a program that is not in force: a deploy, a shadow or a draft.
    pub deadline: Duration,
    /// For each process.
    pub memory_mb: u32,
}

impl Limits {
    /// With no `memory_mb`, a process may have half of the board's memory, up to 4 GB.
    pub fn new(deadline_s: Option<u32>, memory_mb: Option<u32>) -> Limits {
        let by_default = || board_memory_mb().map_or(u32::MAX, |mb| mb / 2).min(MOST_DEFAULT_MEMORY_MB);
        let deadline = Duration::from_secs(deadline_s.unwrap_or(DEFAULT_DEADLINE_S).into());
        Limits { deadline, memory_mb: memory_mb.unwrap_or_else(by_default) }
    }

    pub fn deadline_for(&self, is_new_program: bool) -> Duration {
        if is_new_program { self.deadline } else { self.deadline * LONGER_IN_FORCE }
    }
}

fn board_memory_mb() -> Option<u32> {
    (poletop_edge::memory::of_board()? >> 20).try_into().ok()
}

/// The limit that a new process will really have, since it inherits any lower one from this process.
pub fn memory_allowed_mb(wanted_mb: u32) -> u64 {
    getrlimit(Resource::Data).current.map_or(u64::MAX, |bytes| bytes >> 20).min(wanted_mb.into())
}

/// Puts this process under the limit, and makes it give way to control. Call it before starting any thread.
pub fn confine(memory_mb: u64) -> anyhow::Result<()> {
    let at_most = |bytes| Rlimit { current: Some(bytes), maximum: Some(bytes) };
    setrlimit(Resource::Data, at_most(memory_mb << 20))?;
    setrlimit(Resource::Core, at_most(0))?;
    rustix::process::nice(5).ok();
    // If the whole board runs short of memory, Linux is to end this process and not the controller.
    fs::write("/proc/self/oom_score_adj", "1000").ok();
    heap::keep_little();
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
    Ok(rayon::ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK_BYTES).build_global()?)
}
