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

**Since.** A state that reads other gateways, a timer that had just been reset, and the second change of a `hold` output still waited. Those readings
may really be behind the command, so only younger ones can help. A gateway that has to ignore a command for the age of its readings now says in its notes how young it
needs them. Each part passes that on to all its neighbours, and each edge sends as soon as it has them (`protocol/src/edge/awaiting.rs`).
A [timer](n-timer-misses-dips.md) does not wait after a reset at all, and asks in this way just before its end.

Each such wait costs the scope one more round, of news. It is paid from a budget of four, and then one a second. Beyond that the frames go in their regular
turn, so a state that jumps all the time makes its scope busy, and no more than that. Every note has one more byte, and up to three while it waits.

**Test.** `a_state_that_has_just_jumped_waits_for_no_reading_that_it_cannot_depend_on`, `a_state_that_reads_its_feeder_acts_as_soon_after_a_jump_as_at_other_times`,
`a_timer_that_has_just_been_reset_ends_within_a_second_of_its_time` and `the_second_change_of_a_hold_output_does_not_wait_for_calm_neighbours`. The slowest of 16 cuts
by a latch on the feeder's peak now takes 0.3 s.

**Later: it asked a round too late.** That test then gave 0.517 s against its 0.5. It failed with 1 of 8 other lucks, at 0.70 s, and had failed with 3 of 8 at `6162f023`.
The gateway asked only once it had ignored a command, so the request went up and down the tree after the over-voltage had. A state now asks as it jumps.
These are the slowest of 16 cuts, in each of eight seeds:

| | slowest cut, s |
| --- | --- |
| 2 s after the last jump | at most 0.03 |
| 0.3 s after it, asking late | 0.34 to 0.52 |
| The same, with no loss of packets | 0.37 to 0.48 |
| 0.3 s after it, asking at the jump | 0.20 to 0.33 |

So a cut just after a jump is still later than others. Each jump on the scope's readings now costs that scope a round, from the same budget, even if no command follows. We did not measure that traffic.
A jump that must be saved first still asks late. The test is unchanged.
