# E2: a moved device had two writers

**How it showed.** A deploy gave an inverter to another gateway. The old one went on writing its fail-safe, or wrote it once over the new one's
setpoint, which then stayed wrong.

**Found by** a review, and the outside check.

**Cause.** There was no hand-over. Each gateway followed its own assignment.

**Fix.** The entry that saves the deploy makes the old gateway the device's *holder*, and no [permit](e04-lost-disk-repeats-versions.md) names a held
device. The holder writes the fail-safe, stops its driver, syncs its disk, and signs that it has let go. A log entry then frees the device. The only
other way is an administrator's `revoke`, or the new `release`. A timeout was rejected, since a paused gateway would write after the new one.

**Cost.** A moved device has its fail-safe during the hand-over: well under 2 s in the simulator, and 2 s more on Modbus. If its old gateway is away,
that lasts until it is back or is released. `status` has a new list, and the API a new change.

**Test.** `sim/moves.rs` in the simulator, `rules/moves.rs` in the gateway, `cluster/permits.rs` in the keeper, and `a_device_that_is_let_go…` in the
drivers. The first cases now pass.
