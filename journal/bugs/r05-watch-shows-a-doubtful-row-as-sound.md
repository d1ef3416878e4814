# R5: `watch` showed a doubtful row as sound

**How it showed.** The sensor of the highest bus was silent, and `watch peak f1` gave the highest of the others, with no mark.

**Found by** a review.

**Cause.** The answer listed the doubtful rows, and only `--json` printed them. The list also lacked three kinds, which SCADA therefore served as valid, as a tester also found: rows behind a fault
in a rule, rows behind a reading that is out of its range, and a setpoint that is only presumed because its gateway is silent.

**Fix.** `watch` marks each doubtful row, and names the keys of those that may be wrongly absent. The list has all three kinds. The console says "presumed" of such a setpoint, and marks
a feeder's figures when they lack a reading.

**Cost.** None.

**Test.** `doubtful_rows_absent_ones_and_a_keeper_that_is_not_current_are_shown`, `a_presumed_setpoint_a_reading_out_of_range_and_a_fault_put_rows_in_doubt`, and "a silent gateway
puts its feeder's figures in doubt" in the browser. `watch_shows_a_doubtful_row_as_sound` says OK.
