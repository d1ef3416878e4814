# A device that rounds is said to be in fail-safe, and its command is written without end

**How it showed.** An inverter held 2.0 of 2.012 kW, and was shown as unwritten, with an alarm. A regulator held 122.37 as 122.4, and got one `hold` command 11 times in 20 s.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. A Modbus output wants equal registers, and reports a failure even if the value is near. It goes on differing, so it is written again.

**Fix.** Not yet fixed.

**Test.** The story `device_that_rounds_is_called_failsafe_and_rewritten`, in `testbed/checks/bugs`.
