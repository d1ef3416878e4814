# A setpoint that does not fit its register is shown as in force

**How it showed.** -3 kvar in a u16 was written as 0, and 100 kW as 65.535. `watch` showed -3 and 100.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. A point's encoding saturates, and the value that is read back is compared with the same encoding.

**Fix.** The output is unsupported, with that reason. It is still sent the nearest value, which serves the rules better than the fail-safe would. A map's own `min` and `max` ask for clamping, so that is no failure.

**Test.** `a_value_that_does_not_fit_its_register_is_not_called_written`, and the story `value_beyond_its_register_is_shown_as_written`, in `testbed/checks/bugs`.
