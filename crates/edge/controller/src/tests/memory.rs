//! Whatever a thief seals, a controller stays within its memory, and takes the slice that revokes the thief.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use poletop_plan::{Contact, Field, Label, Memory, Part};

use super::*;

const BOARD: usize = 64_000_000;

thread_local! {
    /// What the controller of this thread's test has allocated, and the most that it has had.
    static USE: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct ByThread;

#[global_allocator]
static ALLOCATOR: ByThread = ByThread;

fn count(bytes: isize) {
    let (now, most) = USE.get();
    USE.set((now + bytes, most.max(now + bytes)));
}

// SAFETY: each call goes to the system's allocator unchanged, and counting allocates nothing.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for ByThread {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size().cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-layout.size().cast_signed());
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size.cast_signed() - layout.size().cast_signed());
        unsafe { System.realloc(block, layout, size) }
    }
}

fn board() -> Memory {
    Memory::new(BOARD, || USE.get().0.max(0).cast_unsigned())
}

/// Gives the victim the slices that a thief makes of its own, and asks for each part. Then the thief is revoked.
#[track_caller]
fn assert_it_stays_within_its_memory(count: u64, forge: impl Fn(u64, &mut Slice)) {
    let mut victim = Victim::new(true, 0);
    let forged = |nth| {
        let mut slice = victim.slice.clone();
        slice.label.revision = Revision(2 + nth);
        // With another number it is another plan's.
        Arc::make_mut(&mut slice.parts[0]).plan.0 ^= 1 + nth;
        forge(nth, &mut slice);
        // Its assignments may be too much for the thief too, and nobody checks their hash before making them.
        let body = miniz_oxide::deflate::compress_to_vec(&encode(&slice), 1).into();
        let unsealed = SealedSlice { label: slice.label, body, ..sealed(&victim.slice) };
        SealedSlice { seal: unsealed.text().into(), ..unsealed }
    };
    let (forged, honest) = (Vec::from_iter((0..count).map(forged)), victim.slice.clone());
    victim.controller.out.memory = board();
    USE.set((0, 0));
    for (slice, nth) in forged.iter().zip(0..) {
        victim.receive(slice.clone());
        Arc::make_mut(&mut victim.slice.parts[0]).plan.0 = honest.parts[0].plan.0 ^ (1 + nth);
        victim.is_answered(victim.gateway(), honest.parts[0].gateways[0].position, UP());
        victim.actions.clear();
    }
    victim.slice = Slice { revocations: vec![signed("thief's keeper")], ..honest };
    victim.slice.label.revision = Revision::first_of(1);
    victim.receive(sealed(&victim.slice));
    let most = USE.get().1;
    assert!(most < BOARD.cast_signed(), "it took {most} bytes");
    assert_eq!(victim.hosted().label.revision, Revision::first_of(1));
    victim.wait(Duration::from_secs(35));
    assert!(victim.is_answered(victim.gateway(), victim.slice.parts[0].gateways[0].position, UP()));
    assert!(!victim.controller.out.memory.is_short());
}

fn part_of(slice: &mut Slice) -> &mut Part {
    Arc::make_mut(&mut slice.parts[0])
}

#[test]
fn a_slice_that_inflates_or_decodes_to_too_much_is_not_taken() {
    assert_it_stays_within_its_memory(1, |_, slice| slice.keeps = vec![NodeId(0).home_site(); 8_100_000]);
    assert_it_stays_within_its_memory(1, |_, slice| {
        slice.contacts.push(Contact { name: "".into(), address: "x".repeat(80_000_000).into() });
    });
}

#[test]
fn slices_that_each_fit_are_not_taken_without_end() {
    let padded = |slice: &mut Slice| slice.keeps.extend(vec![NodeId(0).home_site(); 400_000]);
    assert_it_stays_within_its_memory(30, |_, slice| padded(slice));
    assert_it_stays_within_its_memory(30, |nth, slice| {
        slice.label = Label { site: NodeId(nth).home_site(), ..slice.label.clone() };
        padded(slice);
    });
}

#[test]
fn a_small_slice_whose_assignments_or_edges_are_vast_is_not_taken() {
    assert_it_stays_within_its_memory(1, |_, slice| {
        let inputs = &mut part_of(slice).gateways[0].inputs;
        *inputs = vec![poletop_plan::Input { name: "x".repeat(10_000).into(), ..inputs[0].clone() }; 10_000].into();
    });
    assert_it_stays_within_its_memory(1, |_, slice| {
        let vast = Circuit { optional: vec![true; 100_000], ..Circuit::default() };
        part_of(slice).shapes.fill(poletop_plan::Shape::of(vast).0);
        add_gateways(part_of(slice), 1_000);
    });
    assert_it_stays_within_its_memory(1, |_, slice| add_gateways(part_of(slice), 119_000));
}

fn add_gateways(part: &mut Part, count: u32) {
    let idle = poletop_plan::Leaf { inputs: [].into(), outputs: [].into(), ..part.gateways[0].clone() };
    part.gateways.extend((1_000..1_000 + count).map(|position| poletop_plan::Leaf { position, ..idle.clone() }));
    Arc::make_mut(&mut part.circuit).children.extend((0..count).map(|_| Default::default()));
    assert!(poletop_engine::is_sound(part));
}

/// Adds a step with two rows, and then one with a row for each of `2 ^ atoms` bindings.
fn add_rows(circuit: &mut Circuit, atoms: u32) {
    add_step(circuit, Fold::Group, 0, [constant(0), constant(1)]);
    let add = |left: Formula, right: Formula| Formula::Binary(Binary::Add, left.into(), right.into());
    // The register after those of the atoms gathers their bits.
    let bits = || Formula::Register(atoms);
    let gathered = (0..atoms).map(|at| (atoms, add(add(bits(), bits()), Formula::Register(at))));
    let join = Template {
        variables: atoms + 1,
        atoms: (0..atoms).map(|at| vec![Pattern::Bind(at)]).collect(),
        assignments: [(atoms, Formula::Literal(0))].into_iter().chain(gathered).collect(),
        head: vec![bits()],
        ..Template::default()
    };
    add_step(circuit, Fold::Group, 0, [(join, vec![1; atoms as usize])]);
}

/// Whether the last step gives a mark, and how many words go to the first child.
#[track_caller]
fn computed_within_its_memory(sabotage: impl FnOnce(&mut Circuit)) -> (bool, usize) {
    let mut slice = Victim::new(true, 0).slice;
    sabotage(Arc::make_mut(&mut part_of(&mut slice).circuit));
    assert!(poletop_engine::is_sound(&slice.parts[0]));
    USE.set((0, 0));
    let mut evaluator = poletop_engine::Evaluator::within(slice.parts[0].circuit.clone(), board());
    let words = evaluator.rows_down(0).words.len();
    if evaluator.has_room_for_bands() {
        evaluator.bands(&Default::default());
    }
    assert!(USE.get().1 < BOARD.cast_signed(), "it took {} bytes", USE.get().1);
    (evaluator.cells().last().unwrap().marked, words)
}

#[test]
fn a_small_circuit_whose_rows_or_frames_are_vast_gives_marks() {
    let sent = |atoms, copies| {
        computed_within_its_memory(|circuit| {
            add_rows(circuit, atoms);
            let cell = circuit.most_rows().len() as u32 - 1;
            circuit.children[0].down =
                vec![Field { cell, width: 1, most_rows: u32::MAX, unread: 0, ..circuit.children[0].up[0] }; copies];
        })
    };
    assert_eq!([sent(14, 1_000), sent(20, 1), sent(14, 1)], [(false, 0), (true, 0), (false, 1 + (1 << 14))]);
}
