# An unrelated integrator had a `hold` command repeated

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** [An earlier fix](a-timer-that-ran-for-a-fault-repeated-a-command.md) failed as soon as the program also had an integrator, which the command did not read.

**Cause.** An integrator never rests, and so is afresh for ever. That made a follower of each state beside it. The earlier fix was only for a timer in no doubt: a follower that began to run lost its doubt.

**Fix.** [One rule for all states](a-dead-sensor-swallowed-the-next-command.md), whatever doubt they are in already.

**Test.** Each test in `sim/delays.rs` is played with such integrators too. The story is `an_unrelated_integrator_has_a_command_repeated`.

**Cost.** None of its own.
