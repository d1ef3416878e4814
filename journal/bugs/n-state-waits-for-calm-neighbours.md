# A state that has just jumped waits for calm neighbours

**How it showed.** A latch that had just been released cut up to 1.3 s after the next over-voltage. Alone on its pole it took 0.24
s.

**Found by** a tester.

**Cause.** A command counts only if all the readings of its answer are younger than the last jump. Calm gateways of the scope send
theirs only to renew. The second change of a `hold` output waits in the same way.

**Fix.** None yet.

**Open.** Nothing has been tried. A gateway that has had to ignore a command could ask for readings from after its jump, and hosts
would have to pass that on to calm gateways within a budget. That is a change to the protocol.

**Test.** `known_issue_a_state_that_has_just_jumped_acts_as_soon_as_any_other` is expected to fail.
