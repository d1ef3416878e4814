# E9: a device whose measurement failed was never written its fail-safe

**How it showed.** A register gave an exception, or an inverter claimed too much power. Ten seconds later each still had its
computed setpoint.

**Found by** a review.

**Cause.** The session polled before it wrote, and any error in the poll ended the turn and forgot the device.

**Fix.** A fail-safe that is due is written first, and cuts short a poll whose answer is overdue. A poll that is refused or makes
no sense costs only its readings. After a poll that gets no answer, writes go first. An inverter is forgotten only after 3 s of
silence.

**Cost.** An output that cannot be read back just then may be sent a value that it has.

**Test.** `a_device_whose_measurement_fails_is_still_written` and `a_register_that_fails_costs_only_its_own_input`. The first case
now passes.
