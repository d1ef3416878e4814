# A restart leaves an unclaimed inverter stopped for good

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A stop was lifted while an unclaimed inverter was asleep, and its gateway restarted with its own disk before it woke. It kept its limit of 0, with no override in force. An empty disk at the lift did the same.

**Cause.** By reading: the debt leaves the disk once the lift's write has lapsed, delivered or not (`has_its_last_failsafe` and `debt` in `crates/edge/gateway/src/outputs/leftovers.rs`). A start takes a `NEVER_SET` output as made safe.

**Fix.** Open.

**Test.** The story [`a_restart_leaves_an_unclaimed_inverter_stopped_for_good`](../../testbed/checks/bugs/tests/teams/a_restart_leaves_an_unclaimed_inverter_stopped_for_good.py).
