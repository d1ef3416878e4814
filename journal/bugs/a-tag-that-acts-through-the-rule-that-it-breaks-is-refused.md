# A tag that acts through the rule that it breaks is refused

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 2.

**How it showed.** In `main`, a tagged inverter has a weight of 0. A tag on a feeder's last inverter made the share divide 0 by 0. It was refused, and the inverter ran on.

**Cause,** by reading. `is_held_further` (`crates/control/keeper/src/job/halting.rs`) heeds only rules that do not overlook the put, and the culprit is the only one that acts on it.

**Fix.** A halt overlooks [as little as will do](../overlooking-a-change.md#as-little-as-will-do). The rule sees the new weight and the old total, and so gives 0.

**Test.** The story `a_tag_that_acts_through_the_rule_that_it_breaks_is_refused`, in `testbed/checks/bugs`.
