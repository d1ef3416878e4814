# A halt started two tagged inverters

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** A program shared a feeder's fail-safe among its untagged inverters. A crew tagged the last of them, which halted that program. The put exited with 0, and both that inverter and one that had been tagged before went to the other program's 10 kW. Release 0.6.0 refuses the put, and the first tag holds.

**Cause,** by reading. In a halted program a `failsafe` binding that faults gives no row (`halt` in `crates/compile/language/src/halting.rs`). A named program claims only what those rules cover, so it drops the device with all its bounds. `halt_for` (`crates/control/keeper/src/job/halting.rs`) does not compare the plans before and after.

**Fix.** A halt no longer ignores a fault behind a fail-safe, so such a put was refused again. Now that fail-safe [keeps its last value](../overlooking-a-change.md), and the put is saved. The Rust test is `no_halt_does_without_a_failsafe_or_a_trip`.

**Test.** The story `the_last_tag_on_a_feeder_halts_its_program_and_starts_the_tagged_inverters`, in `testbed/checks/bugs`.
