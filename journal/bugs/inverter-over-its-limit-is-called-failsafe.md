# An inverter over its limit is said to be in fail-safe

**How it showed.** It held its 2 kW and made 4. After 30 s it was shown as unwritten and in fail-safe, and the alarm that it ignores its setpoint was lost. The fix in `f85a0edf` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 1.

**Cause,** by reading. The drivers report it as unsupported, so its value is dropped, and the historian has no limit to compare with.

**Fix.** Not yet fixed.

**Test.** The story `inverter_over_its_limit_is_called_failsafe`, in `testbed/checks/bugs`.
