# A ramp that a missing reading ran down repeated a `hold` command

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** A command rested on a ramp that fell while no `optional` voltage was high. The high one was cut off for 8 s. On its return, healthy switches were closed again.

**Cause.** For 4 s the rules gave the value in spite of the lack, which was taken as proof that the value did not need it.

**Fix.** [One rule for all states](a-dead-sensor-swallowed-the-next-command.md). A state that a fault is still moving *drifts*, and a value that is given meanwhile proves nothing.

**Test.** `no_delay_repeats_a_command_when_its_reading_returns`, and the story `a_ramp_that_a_missing_reading_ran_down_repeats_a_command`.

**Cost.** If the voltage really falls and rises again before the ramp has rested, the two commands are taken for one.
