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
