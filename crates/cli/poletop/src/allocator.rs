//! The system's allocator for whatever runs in the field, and mimalloc for simulating, checking, keeping history and serving IEEE 2030.5.
//!
//! A simulation waits mostly for memory, and mimalloc asks for huge pages, which halve each wait. A controller or a keeper
//! must count its memory and hand it back, so it keeps the system's. See journal/simulator-at-scale.md.

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;
use poletop_edge::memory::Counting;

static PREFERS_SPEED: AtomicBool = AtomicBool::new(false);

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

/// From now on new blocks come from mimalloc. It is for commands that run no controller in this process.
pub fn prefer_speed() {
    PREFERS_SPEED.store(true, Relaxed);
}

#[allow(unsafe_code)]
fn is_from_mimalloc(block: *mut u8) -> bool {
    // SAFETY: it takes any address, and only looks it up. Whoever was handed a block of mimalloc's also sees the flag.
    PREFERS_SPEED.load(Relaxed) && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each call is passed on unchanged, and a block always goes back to the allocator that it came from.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if PREFERS_SPEED.load(Relaxed) { MiMalloc.alloc(layout) } else { Counting.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if PREFERS_SPEED.load(Relaxed) { MiMalloc.alloc_zeroed(layout) } else { Counting.alloc_zeroed(layout) }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if is_from_mimalloc(block) { MiMalloc.dealloc(block, layout) } else { Counting.dealloc(block, layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if is_from_mimalloc(block) {
                MiMalloc.realloc(block, layout, size)
            } else {
                Counting.realloc(block, layout, size)
            }
        }
    }
}
