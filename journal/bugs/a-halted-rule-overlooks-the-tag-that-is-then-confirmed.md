# A halted rule overlooks the tag that is then confirmed

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 1.

**How it showed.** A tag made a share divide by 0, and its program was halted. `put --wait` exited with 0, and the tagged inverter ran at 2 kW. The build before held it at 0.

**Cause,** by reading. `rules_of` makes every rule of one aggregate a culprit, so `Program::overlook` (`crates/compile/language/src/halting.rs`) hides the tag from `allowed(I, min 0) if tag(I)` too. `--wait` asks only whether devices follow the plan, and not whether the plan overlooks the row.

**Fix.** A halt overlooks [as little as will do](../overlooking-a-change.md#as-little-as-will-do), which here is one total. `--wait` confirms no device that a halted rule may set without the row, unless it is off; the story `a_row_that_a_halted_rule_overlooks_is_confirmed` shows that.

**Test.** The story `a_halted_rule_overlooks_the_tag_that_is_then_confirmed`, in `testbed/checks/bugs`.
