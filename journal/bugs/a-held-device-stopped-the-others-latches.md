# A device that waited for its release stopped the others' latches

**Found by** a tester (a model) who wrote none of the code, in the fix that keeps a cut through a move.

**How it showed.** A dead gateway's inverter was moved, and not yet released. The healthy gateways' `optional` latches never tripped at 1.2 pu, and outputs that read no state failed safe.

**Cause.** A row that is on its way counts as a living reading, which no rule may do without. That had no end, and one flag says it for the whole scope, so the dead gateway's voltage counted as living too.

**Fix.** A row counts as on its way for 5 s. After that it is missing, like any reading of a dead gateway.

**Tests.** The stories `a_held_device_stops_the_others_optional_latches` and `a_held_device_fails_unrelated_outputs_safe`.

**Cost.** A hand-over that takes over 5 s lets rules do without an `optional` latch. Within those 5 s, unrelated outputs can still fail safe. A flag for each output would cure that, and was not tried.

Those 5 s no longer run [before a start's first permit](a-restarted-gateways-optional-latch-is-done-without.md).
