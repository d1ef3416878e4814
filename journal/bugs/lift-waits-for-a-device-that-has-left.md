# A lift waited a whole lease for an inverter that had moved away

A tester (a model) who wrote none of the code found it. Under `lease 10 min`, an inverter was moved during a stop. The one that stayed was kept at 0 for minutes after the lift.

**Cause.** A lift waits until no value under it rests on older rows. The moved inverter's port still had its last answer, which no later one would replace.

**Fix.** A lift no longer waits for an output that has left the assignment and has had its fail-safe.

**Cost.** None.

**Test.** The story `lift_waits_a_lease_for_an_inverter_that_has_moved_away`.
