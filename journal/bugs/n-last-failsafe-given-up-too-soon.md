# A device's last fail-safe was given up within a second

**How it showed.** A device was out of reach for 2 s just as it was removed, and kept its computed setpoint for good. The same went for a gateway that was stopping.

**Found by** a tester.

**Cause.** Three failed attempts ended the wait, and a connection that is refused fails at once.

**Fix.** A Modbus device's last fail-safe is tried for 5 s, when it is taken out of the file or its gateway stops, as [when it leaves the grid](n-failsafes-at-a-stop-or-a-move.md).

**Cost.** Each of those takes up to 5 s longer if the device does not answer. One that is away for longer keeps its setpoint, unless it has a reversion timer.

**Test.** `quick_failures_do_not_end_the_wait_for_a_last_failsafe` and `a_device_that_is_let_go_gets_its_failsafe_though_the_first_attempts_fail`.
