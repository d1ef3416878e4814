//! The threads that compile. A compile needs ten times the memory that a keeper holds, and only for a moment.

use std::cell::OnceCell;
use std::thread;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// As much as the main thread of a command has, so that what compiles there compiles here.
pub const COMPILER_STACK_BYTES: usize = 8 << 20;
/// More are hardly faster, and the allocator keeps a heap for each.
const MOST_THREADS: usize = 4;

/// Has no threads until the first job.
#[derive(Default)]
pub struct Compilers(OnceCell<ThreadPool>);

impl Compilers {
    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        self.0.get_or_init(start).spawn(|| {
            job();
            heap::trim();
        });
    }
}

fn start() -> ThreadPool {
    heap::keep_little();
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
    let pool = ThreadPoolBuilder::new().num_threads(threads).stack_size(COMPILER_STACK_BYTES);
    let pool = pool.thread_name(|_| "compiler".to_owned()).start_handler(|_| give_way_to_control());
    pool.build().expect("a board has room for a few threads")
}

/// Lowers the calling thread's priority, since a keeper's board also drives devices.
pub fn give_way_to_control() {
    // Here niceness is a thread's own. Elsewhere it would slow the control thread too.
    #[cfg(target_os = "linux")]
    rustix::process::nice(5).ok();
}

/// Left alone, glibc keeps tens of megabytes at the top of each thread's heap, and every page below what is in use.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
mod heap {
    use std::ffi::c_int;

    const M_TRIM_THRESHOLD: c_int = -1;
    const M_MMAP_THRESHOLD: c_int = -3;

    // SAFETY: these are their signatures in malloc.h. They take no pointers, and lock the heaps that they change.
    unsafe extern "C" {
        safe fn mallopt(setting: c_int, bytes: c_int) -> c_int;
        safe fn malloc_trim(keep: usize) -> c_int;
    }

    pub fn keep_little() {
        mallopt(M_TRIM_THRESHOLD, 1 << 20);
        mallopt(M_MMAP_THRESHOLD, 4 << 20);
    }

    pub fn trim() {
        malloc_trim(0);
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
mod heap {
    pub fn keep_little() {}

    pub fn trim() {}
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    fn resident_mb() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kb = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB")).unwrap();
        kb.trim().parse::<usize>().unwrap() / 1024
    }

    #[test]
    fn what_a_job_frees_goes_back_to_the_system() {
        let (compilers, before, (send, result)) = (Compilers::default(), resident_mb(), mpsc::channel());
        compilers.run(move || {
            let all: Vec<Vec<u8>> = (0..200_000).map(|_| vec![1; 1_000]).collect();
            send.send(all.into_iter().step_by(1_000).collect::<Vec<_>>()).unwrap();
        });
        let _kept = result.recv().unwrap();
        let mut samples = (0..300).map(|_| (thread::sleep(Duration::from_millis(100)), resident_mb()).1);
        assert!(samples.any(|mb| mb < before + 50));
    }
}
