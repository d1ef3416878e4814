# A restore on empty keepers restarted a battery under a stop

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An output was declared `stop 0` after the backup, and the stop was given. Every keeper was lost, and the empty ones took the stop back. The restore of the backup, whose program has `stop none`, was saved, and the battery was written 7 kW with the stop still in force. Its question did not mention the stop. Keepers that have their disks refuse the same restore.

**Cause.** `could_loosen` and `check` in `crates/control/keeper/src/job/stopping.rs` compare the new plan with the keepers' own content, which is empty after a loss. A stop does not carry the values at which it holds outputs other than `limit`, so the gateway takes them from the new plan.

**Fix.** [A gateway keeps a stop's bounds](../stop-bounds-at-the-gateway.md).

**Test.** The story `restore_on_empty_keepers_restarts_a_battery_under_a_stop`.
