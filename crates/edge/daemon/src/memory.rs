//! Counts the memory that the process has allocated, and finds how much it may have.

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize};

use poletop_plan::Memory;

/// What the system's allocator keeps beside each block.
const OVERHEAD: usize = 16;

/// Other commands of the same binary allocate on many threads at once, and must not pay for a shared counter.
static IS_COUNTING: AtomicBool = AtomicBool::new(false);
/// Since the counting began, so it can be a little below zero.
static IN_USE: AtomicIsize = AtomicIsize::new(0);

/// The global allocator of a binary that runs a controller. Without it no memory ever seems to be in use.
pub struct Counting;

fn count(bytes: isize) {
    if IS_COUNTING.load(Relaxed) {
        IN_USE.fetch_add(bytes, Relaxed);
    }
}

// SAFETY: each call goes to the system's allocator unchanged, and counting allocates nothing.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count((layout.size() + OVERHEAD).cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count((layout.size() + OVERHEAD).cast_signed());
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() + OVERHEAD).cast_signed());
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size.cast_signed() - layout.size().cast_signed());
        unsafe { System.realloc(block, layout, size) }
    }
}

/// Begins the counting. With no `limit_mb`, the process may have what the board or its control group has.
pub fn measure(limit_mb: Option<u32>) -> Memory {
    IS_COUNTING.store(true, Relaxed);
    let limit = limit_mb.map(|mb| u64::from(mb) * 1_000_000).or([of_board(), of_group()].into_iter().flatten().min());
    let limit = limit.and_then(|bytes| bytes.try_into().ok()).unwrap_or(usize::MAX);
    Memory::new(limit, || IN_USE.load(Relaxed).max(0).cast_unsigned())
}

/// For a process whose allocator does not count: all that the kernel says it holds is taken to be in use.
pub fn count_what_is_resident() {
    if let Some(bytes) = size_in("/proc/self/status", "VmRSS:").and_then(|bytes| bytes.try_into().ok()) {
        IN_USE.store(bytes, Relaxed);
    }
}

/// In bytes.
pub fn of_board() -> Option<u64> {
    size_in("/proc/meminfo", "MemTotal:")
}

fn size_in(file: &str, label: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let kb = text.lines().find_map(|line| line.strip_prefix(label)?.strip_suffix("kB"))?;
    Some(kb.trim().parse::<u64>().ok()? << 10)
}

/// As systemd's `MemoryMax` sets it.
fn of_group() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = groups.lines().find_map(|line| line.strip_prefix("0::"))?;
    fs::read_to_string(format!("/sys/fs/cgroup{own}/memory.max")).ok()?.trim().parse().ok()
}
