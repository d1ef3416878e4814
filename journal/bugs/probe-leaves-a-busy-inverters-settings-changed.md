# `probe --try-limit` does not put back the settings of an inverter that answers "busy"

**How it showed.** An inverter took one write a second. Its reversion value was left at 100% where it had been 20%, and its timer was erased. The probe exits with 1 and warns, but does not print the old values. Model 123 loses its timer and ramp time too.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. `put_back` sends its writes with no gap, and ends at the first error. The rest of the trial tries again for 10 s.

**Fix.** Each point is tried for 10 s, like the rest. If one still fails, the error lists the registers that are left, with their old values.

**Tests.** `a_trial_puts_back_the_points_of_a_busy_inverter`, and the story `probe_leaves_a_busy_inverters_settings_changed`, in `testbed/checks/bugs`.

**Cost.** None.
