# A move under a stop leaves an unclaimed inverter stopped for good

Found by a tester (a model) who wrote none of the code.

**How it showed.** An inverter that no program claims was moved to another gateway under a stop. After the lift it kept its limit of 0, with no override in force.

**Cause.** What it had before the stop is known only to the old gateway (`crates/edge/gateway/src/outputs/unclaimed.rs`, since e26b3409). The new one reads the 0 of the stop back, and takes that for its own limit.

**Fix.** What it had is [a memo](../memos.md), which moves with the device, and wins over what the new gateway's driver finds.

**Cost.** An override costs one patch to each host and one word to the keepers, at each gateway that has such a device, and so does its lift.

**Story.** [`a_move_under_a_stop_leaves_an_unclaimed_inverter_stopped_for_good`](../../testbed/checks/bugs/tests/teams/a_move_under_a_stop_leaves_an_unclaimed_inverter_stopped_for_good.py)
