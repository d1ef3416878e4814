# A stop that was not confirmed exited with 0

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O12 of the list of a79917ef. With a gateway dead, a script could not tell that an inverter still ran.

**Cause.** The exit status told only whether the override was saved.

**Fix.** `stop`, `override` and `overrides NAME` exit with 4 if any device has not confirmed, or none is covered, or the count failed.

**Test.** `with_no_leader_a_stop_still_arrives_and_names_the_inverter_that_has_not_taken_it`.

**Cost.** A script that took any status but 0 for a refusal must allow for 4.
