# An inverter that rounds its limit flapped to its fail-safe for ever

**How it showed.** An inverter keeps whole percents. Its limit went from 80.0% to 80.4%, and from then on it was at its fail-safe 83% of the time.

**Found by** a tester. [The fix of E15](e15-refused-value.md) had caused it.

**Cause.** It still showed 80.0%, and so seemed to keep an older value. It rounded its fail-safe too, so 80.0% stayed the last value that it was known to have held, and each new try looked the same.

**Fix.** A device that has moved to a value of its own keeps nothing older. And one that is within 1% of its value has only rounded it.

**Cost.** A device that ignores a change of under 1% is not sent its fail-safe for that. Its status still says that it does not hold the value. One that rounds more coarsely
cannot be told from one that ignores a value, except by moving it, so it can have one second of fail-safe.

**Test.** `a_device_that_rounds_a_new_value_to_the_last_comes_to_rest_there` and `a_device_that_is_within_a_hundredth_of_its_value_is_not_sent_its_failsafe`. The first case now passes.
