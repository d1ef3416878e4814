# The judge did not know that a stop wins over an override

**Found by** the fault search, in seed 300881010.

**How it showed.** A tap changer that is declared `stop 1` was held at 1 under a stop, and the judge failed that for an override of at most 0.

**Cause.** The gateway was right: the stop wins over both bounds. The check `overrides` let an `--at-most` or a stop beat an `--at-least`, but let nothing beat an `--at-most`.

**Fix.** A value may be above an override only if it is the output's declared `stop` value, and a stop may have been in force both when it came and when it went.

**Tests.** `only_a_stop_in_force_may_hold_a_device_above_an_override_and_only_at_its_declared_value`, and the seed with no faults in `the_judge_knows_that_a_stop_wins_over_an_override_and_keeps_an_unclaimed_output_declared`.
