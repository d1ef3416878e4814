# One "busy" answer let a SunSpec inverter's setpoint outlast its lease

**How it showed.** For a minute after an inverter had answered one write with "busy", its reversion timer was 3 s. If the gateway died in that minute, the setpoint stayed for up to 5 s after its readings.
One slow answer did the same for some seconds, with a timer nine times as long as that answer.

**Found by** a tester.

**Cause.** One stumble was taken to show that the device is too slow for a timer that follows the lease.

**Fix.** A timer that leads to the fail-safe is lengthened only once "busy" answers have twice in a minute kept it from being started again in time. A device's pace is now its second slowest recent answer.
A timer that leads to full power is still lengthened by one "busy", since to end early is the worse for it.

**Cost.** A model 704 inverter that takes one write a second, and has no `write_gap_ms`, reverts to its fail-safe twice before it gets the longer timer, and not once. One that is busy for most of a second, now and then, reverts each time.

**Open.** An inverter that really is that slow keeps its setpoint for as long as its timer, and no timer is shorter than a second. A timer that follows the lease would end between two writes, so the inverter would swing between its
setpoint and its fail-safe all the time, and not only when its gateway dies. `revert_s = 1` chooses that. `known_issue_an_inverter_that_takes_few_writes_reverts_within_its_lease` is expected to fail.

**Test.** `a_device_that_is_busy_now_and_then_keeps_a_timer_that_ends_within_the_lease`, `a_device_that_is_too_busy_for_such_a_timer_does_not_keep_reverting` and `one_slow_answer_does_not_make_a_unit_slow`.
The first case was also run against a pysunspec2 inverter, which got a timer of 3 s before and of 1 s after.
