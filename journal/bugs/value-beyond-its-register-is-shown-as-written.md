# A setpoint that does not fit its register is shown as in force

**How it showed.** -3 kvar in a u16 was written as 0, and 100 kW as 65.535. `watch` showed -3 and 100.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. A point's encoding saturates, and the value that is read back is compared with the same encoding.

**Fix.** Not yet fixed.

**Test.** The story `value_beyond_its_register_is_shown_as_written`, in `testbed/checks/bugs`.
