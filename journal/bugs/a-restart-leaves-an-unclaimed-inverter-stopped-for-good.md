# A restart leaves an unclaimed inverter stopped for good

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A stop was lifted while an unclaimed inverter was asleep, and its gateway restarted with its own disk before it woke. It kept its limit of 0, with no override in force. An empty disk at the lift did the same.

**Cause.** By reading: the debt leaves the disk once the lift's write has lapsed, delivered or not (`has_its_last_failsafe` and `debt` in `crates/edge/gateway/src/outputs/leftovers.rs`). A start takes a `NEVER_SET` output as made safe.

**Fix.** [One rule](../unclaimed-devices.md): a device that no program has claimed is moved only by an override, and then goes back to what it had. The disk lists that value until the driver has evidence that the equipment has taken it.

That did not cure a gateway that lost its disk between the stop and that write, so the value is now [a memo](../memos.md) too. The story `an_empty_disk_leaves_an_unclaimed_inverter_stopped_for_good` shows that.

**Cost.** One row for each such device.

**Test.** The story [`a_restart_leaves_an_unclaimed_inverter_stopped_for_good`](../../testbed/checks/bugs/tests/teams/a_restart_leaves_an_unclaimed_inverter_stopped_for_good.py). And `an_unclaimed_limit_is_only_lowered_and_then_gets_what_it_had_through_any_restart`.
