# A probe's trial lifted a standing limit

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row I2 of the list of a79917ef. `--try-limit` left an inverter at 100% that had been held to 60%. It also erased the inverter's own
timer and reversion value.

**Cause.** A limit that was not known was taken for full power, and only the limit was put back.

**Fix.** The trial is refused unless every point of the control can be read, the limit is known, and no timer may be running. Afterwards each point
that differs is written back.

**Test.** `a_trial_puts_back_every_point_that_it_changes` and `a_trial_is_refused_if_the_old_limit_is_not_known`.

**Cost.** An inverter with a write-only control can no longer be tried.
