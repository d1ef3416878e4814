# A cut-off pole's stale moves kept its standbys out

**Found by** the simulator, when [cheaper changes](../cheap-changes.md) gave its tests other draws.

**How it showed.** A pole in a deep tree was cut off from the other controllers, and its gateways still heard it. Twenty inverters failed safe for 45 ms. That happened in 5 of 24 draws.

**Cause.** The pole was also a standby of the root, and went on answering from its last mirrors and its own gateways' readings. Those answers were 1.0 to 1.4 s old and no younger than each other, but each moved a value.
The standbys' answers then had to have readings from after the last move, and fetching those through the tree took longer than the lease had left.

**Fix.** In a deep tree, a gateway does not take a mere move that is no younger than its host's last answer, if under a second of its lease is left. All five draws then had no fail-safe.
A limit of 0.8 s left two of them. It was no help to ask first whether the host had missed a beat.

**Cost.** In a calm deep scope, a move that comes so late waits for the next younger answer. News does not.

**Test.** `a_crowded_feeder_has_time_to_take_over_the_parent_or_a_child`, on that draw.
