//! The memory that is counted is the process's, so this has a binary to itself.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use poletop_plan::schedule::{Row, Timetable};

static LARGEST: AtomicUsize = AtomicUsize::new(0);

struct Watching;

// SAFETY: each call goes to the system's allocator unchanged.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Watching {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST.fetch_max(layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Watching = Watching;

#[test]
fn merging_timetables_takes_little_more_memory_than_their_bytes() {
    let one = Row { from: 0, until: 1, columns: ["kw".into()].into(), values: [Default::default()][..].into() };
    let rows = Vec::from_iter((0..200_000).map(|from| Row { from, until: from + 1, ..one.clone() }));
    let timetable = Timetable::of(&rows).unwrap();
    LARGEST.store(0, Relaxed);
    assert!(timetable.laid_over(Some(&timetable), 0).as_ref() == Some(&timetable));
    assert!(LARGEST.load(Relaxed) <= 2 * timetable.bytes(), "{LARGEST:?} bytes at once");
}
