# A restore brings back a reset trip after a drop

Found by a tester (a model) who wrote none of the code, with [the check of memory](../the-check-of-memory.md).

**How it showed.** A latch had tripped at a backup, and was reset. A deploy dropped it, and was rolled back. Every keeper was then lost, and the backup restored. The gateway, which ran throughout, cut the inverter again. In other seeds the trip came from an earlier permit, or from a gateway that the device had been released from. A state whose start is its safe value would be loosened in the same way.

**Cause.** The restored keepers lack the drop, and `Rows::follow` (`crates/edge/gateway/src/kept_rows.rs`) replaces the gateway's drops with those of each assignment. The row that began after the drop has never been set, so any older row that has been set replaces it.

**Fix.** A gateway remembers the stamp of each row that a drop has voided. If the state returns, its starts are stamped as the next change, so no older copy replaces them.

**Cost.** One patch and one word when such a state returns. A gateway that restarts between the drop and the return still begins with an unset row.

**Story.** [`a_restore_brings_back_a_reset_trip_after_a_drop`](../../testbed/checks/bugs/tests/restoring/a_restore_brings_back_a_reset_trip_after_a_drop.py)
