# A state that has just jumped waits for calm neighbours

**How it showed.** A latch that had just been released cut up to 1.3 s after the next over-voltage. Alone on its pole it took 0.24
s.

**Found by** a tester.

**Cause.** A command counts only if all the readings of its answer are younger than the last jump. Calm gateways of the scope send
theirs only to renew. The second change of a `hold` output waits in the same way.

**Fix.** A part works out which states could depend on no readings but those of their own gateway (`engine/src/origins.rs`). Its answer
tells the gateway how much younger those are than its oldest, and such a state is judged by them alone. Leases and rates end as before.

**Cost.** The protocol changes: a frame has one more byte, and an answer to a gateway with such a state has up to two more for each output. A part
goes through its circuit once more when it wakes. That was not measured.

**Open.** A state that reads other gateways, as through a feeder's peak, still waits for every calm gateway of its scope, and so does the second
change of a `hold` output. Those readings may really be behind the command, so only fresher ones can help. What is left to try is a flag by
which a waiting gateway has its whole scope renew early. It was not built: one oscillating bus would then have a scope polled five times a second,
unless a budget stopped it, and the wait would come back with the budget.

**Test.** `a_state_that_has_just_jumped_waits_for_no_reading_that_it_cannot_depend_on`. In the first case the slowest of 16 cuts now takes 0.4 s.
`known_issue_a_state_that_reads_its_feeder_acts_as_soon_after_a_jump_as_at_other_times` is expected to fail.
