# The history hid an override behind a fail-safe

**How it showed.** A sensor was dead, and the stop held the fail-safe of 2 kW at 0. `why --at` blamed only the sensor.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A gateway tallied an override only while it held a computed value.

**Fix.** It does so while one holds a fail-safe too, and the account gives both. A value that the rules put just at a bound is still put down to the override, which would hold it there.

**Cost.** None. **Tests.** `a_period_names_an_override_that_held_only_a_failsafe`, and the story `history_hides_an_override_behind_a_failsafe`.
