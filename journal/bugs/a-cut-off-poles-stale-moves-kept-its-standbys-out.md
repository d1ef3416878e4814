# A cut-off pole's stale moves kept its standbys out

**Found by** the simulator, when [cheaper changes](../cheap-changes.md) gave its tests other draws.

**How it showed.** A pole in a deep tree was cut off from the other controllers, and its gateways still heard it. Twenty inverters failed safe for 45 ms. That happened in 5 of 24 draws.

**Cause.** The pole was also a standby of the root, and went on answering from its last mirrors and its own gateways' readings. Those answers were 1.0 to 1.4 s old and no younger than each other, but each moved a value.
The standbys' answers then had to have readings from after the last move, and fetching those through the tree took longer than the lease had left.

**Fix.** Open. One was tried and undone. In a deep tree, a gateway took no mere move that was no younger than its host's last answer, if under a second of its lease was left. All five draws then had no fail-safe.

But the answers beside a dead gateway are just as old, and their moves are real. Corrections then took up to 1.18 s, and `a_dead_gateway_delays_no_correction_beyond_a_second` failed. That is worse than 45 ms of fail-safe.

| a late move is dropped | the cut-off pole | the dead gateway |
| --- | --- | --- |
| with under 1 s of lease left | cured | late |
| with under 0.9 s | not known | late |
| with under 0.8 s | two of five draws are left | late |
| only just after a standby's younger answer was refused | not cured | in time |

It was no help to ask first whether the host had missed a beat. What is left to try is for the pole to say that it answers as a root that hears no twin.

**Test.** `known_issue_a_crowded_feeder_has_time_to_take_over_from_a_pole_that_is_cut_off`.
