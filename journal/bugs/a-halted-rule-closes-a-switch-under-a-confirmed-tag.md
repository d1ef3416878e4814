# A halted rule closes a switch under a confirmed tag

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 1.

**How it showed.** A tag on a bus made a view of thresholds divide by 0, and `main` was halted. `put --wait` exited with 0. At the next sag the tagged bank was told to close. The build before refused the tag.

**Cause,** by reading. `Program::overlook` (`crates/compile/language/src/halting.rs`) hides the tag from the view's `not tag(B)`. Fail-safes bound only leased outputs, so `hold` commands and states go on from the old rows.

**Fix.** A halt overlooks [as little as will do](../overlooking-a-change.md#as-little-as-will-do), so `not tag(B)` sees the tag. `--wait` does not confirm such a switch.

**Test.** The story `a_halted_rule_closes_a_switch_under_a_confirmed_tag`, in `testbed/checks/bugs`.
