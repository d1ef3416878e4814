# E11: on SIGTERM a gateway exited before it had written the fail-safe

**How it showed.** With `write_gap_ms = 1000` the gateway exited within a poll, and the device kept its computed setpoint.

**Found by** a review.

**Cause.** Any status settled the newest write, even "written" from a poll that had found the value before.

**Fix.** A write is settled when the device needs no more requests for it, when it is refused, or after three failed attempts. The
gateway waits up to 8 s, since a slow inverter needs several requests.

**Cost.** A gateway with a device that does not answer takes about three of its timeouts to stop.

**Test.** `a_flush_ends_only_when_a_slow_device_has_its_failsafe`. The first case now passes.
