# An inverter over its limit is said to be in fail-safe

**How it showed.** It held its 2 kW and made 4. After 30 s it was shown as unwritten and in fail-safe, and the alarm that it ignores its setpoint was lost. The fix in `f85a0edf` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 1.

**Cause,** by reading. The drivers report it as unsupported, so its value is dropped, and the historian has no limit to compare with.

**Fix.** A limit that is held and not obeyed has a status of its own. Its value stays in force for `watch`, the history and the alarms, and `status` and `why` name the inverter as `DISOBEYS`.
To leave it to the historian's alarm alone was rejected, since a grid need not run one.

**Test.** `a_limit_that_is_held_and_not_obeyed_is_still_written`, `a_limit_that_is_held_and_exceeded_is_shown_as_in_force_and_its_inverter_is_named`, and the story `inverter_over_its_limit_is_called_failsafe`, in `testbed/checks/bugs`.
