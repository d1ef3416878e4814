# A slow inverter with two moving outputs was never switched on

**How it showed.** With `write_gap_ms = 1000`, and controls that are written point by point, it was sent values for ever and
hardly ever their `Ena` points.

**Found by** a tester.

**Cause.** A switch may be written only within its value's lease. The outputs took turns by the request, so that lease had always
ended.

**Fix.** A control that has been sent a value keeps its turn for the switch.

**Cost.** None. With a gap longer than a lease, a value that keeps moving still cannot be switched on.

**Test.** `a_slow_inverter_with_two_outputs_that_keep_moving_is_switched_on`. The first case now passes.
