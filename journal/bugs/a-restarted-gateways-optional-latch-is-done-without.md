# A restarted gateway's `optional` latch was done without

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** With no leader, a gateway restarted on its own sound disk, and then read 1.4 pu. Its `optional kept` latch could not trip, and the others had full power by rule.
A latch that had tripped before would have been lifted in the same way.

**Cause.** A `kept` state is missing until a start's first permit, since the disk may be old. Rules did without it [after 5 s](a-held-device-stopped-the-others-latches.md), as if its gateway were dead.

**Fix.** Those 5 s begin at the first permit. Until then no value changes for want of the state. So a `next` that does come cannot rest on the missing row, and it sets every column:
it is obeyed, saved and reported, and the first permit's copy does not replace it.

| design | |
| --- | --- |
| Trust the disk after 5 s | An old disk would answer before it had caught up. |
| Only stop doing without the state | Tried. The others' full power was still renewed, since a command that confirms the last is let through. |
| Only obey a `next` | `next mode(I, 1) if not mode(I, 2), ...` would then end a lock-out. |

**What is left.** A latch whose trip depends on its own row still waits for the permit. Only a permit can date a row, so a second restart before that gives the copy back
if the disk is behind it: one that was old or empty, or whose gateway crashed within 5 s of its last copy. See `known_issue_a_trip_on_an_empty_disk_outlasts_a_restart_with_no_leader`.

**Tests.** The story `a_restarted_gateways_optional_latch_cannot_trip`, `a_latch_trips_before_the_first_permit_and_no_copy_undoes_that`, and the one before it.

**Cost.** After a restart with no leader, whatever could depend on the state fails safe rather than change, until it is set or a permit comes. If another gateway of the scope is dead meanwhile, so is whatever could depend on its `optional` readings.

**Since.** [Stamps and the hosts' record](../stamps.md) have replaced this mechanism, and ended what it left open.
