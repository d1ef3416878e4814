# A halted fail-safe overlooks the tag that is then confirmed

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 1.

**How it showed.** A tag made one `failsafe` rule of `main` divide by 0. `put --wait` exited with 0, and the tagged inverter had 2 kW, though `failsafe limit(I, 0) if tag(I)`. The build before refused the tag.

**Cause,** by reading. All the `failsafe` rules of an output are culprits together, so `Program::overlook` (`crates/compile/language/src/halting.rs`) hides the tag from each. `is_held_further` counts the old fail-safe of 2 as holding it, and `--wait` does not look at what is overlooked.

**Fix.** A halt overlooks [as little as will do](../overlooking-a-change.md#as-little-as-will-do), so the other `failsafe` rule sees the tag.

**Test.** The story `a_halted_failsafe_overlooks_the_tag_that_is_then_confirmed`, in `testbed/checks/bugs`.
