# The history had an unreachable inverter at 0

**How it showed.** An inverter was out of reach through a stop, and stayed at 5 kW. The history said that its limit was from 0 to 0.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. It is part of row H3.

**Cause.** A gateway summed up the values that it meant to write, whether or not its driver could.

**Fix.** It leaves that time out. The historian stores it as `unwritten_s`, and stores no value for a period that has no other time.

**Cost.** `value`, `least`, `mean` and `most` can now be null. Rows that were stored earlier stay as they are.

**Test.** `a_limit_that_could_not_be_written_is_not_known_and_is_no_failsafe`, and the story `history_says_an_unreachable_inverter_was_at_zero`.
