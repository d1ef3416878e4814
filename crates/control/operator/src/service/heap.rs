//! Gives freed memory back to the system. A compile, or a snapshot, needs much of it, and only for a moment.

pub use allocator::{keep_little, trim};

/// Left alone, glibc keeps tens of megabytes at the top of each thread's heap, and every page below what is in use.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
mod allocator {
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
mod allocator {
    pub fn keep_little() {}

    pub fn trim() {}
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;

    fn resident_mb() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kb = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB")).unwrap();
        kb.trim().parse::<usize>().unwrap() / 1024
    }

    #[test]
    fn what_a_job_frees_goes_back_to_the_system() {
        let before = resident_mb();
        let all: Vec<Vec<u8>> = (0..200_000).map(|_| vec![1; 1_000]).collect();
        let _kept: Vec<_> = all.into_iter().step_by(1_000).collect();
        trim();
        let mut samples = (0..300).map(|_| (thread::sleep(Duration::from_millis(100)), resident_mb()).1);
        assert!(samples.any(|mb| mb < before + 50));
    }
}
