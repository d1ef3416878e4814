# A restarted gateway's `optional` latch was done without

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** With no leader, a gateway restarted on its own sound disk, and then read 1.4 pu. Its `optional kept` latch could not trip, and the others had full power by rule.
A latch that had tripped before would have been lifted in the same way.

**Cause.** A `kept` state is missing until a start's first permit, since the disk may be old. Rules did without it [after 5 s](a-held-device-stopped-the-others-latches.md), as if its gateway were dead.

**Fix.** Those 5 s begin at the first permit. Until then, whatever could depend on the state fails safe, as it does for a required one.

| design | |
| --- | --- |
| Trust the disk after 5 s | An old disk would answer before it had caught up. |
| Obey a `next` before the permit | The disk's number can be below its copy's, so a second restart would undo a jump that had been reported. |

**What is left.** The latch still takes no command until the permit. A spell that is over by then does not trip it, as at a dead gateway.

**Tests.** The story `a_restarted_gateways_optional_latch_cannot_trip`, and `no_rule_does_without_an_optional_latch_that_waits_for_the_first_permit`.

**Cost.** After a restart with no leader, those outputs are in fail-safe until there is one. If another gateway of the scope is dead meanwhile, so is whatever could depend on its `optional` readings.
