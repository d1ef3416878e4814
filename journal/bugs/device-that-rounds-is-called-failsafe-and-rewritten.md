# A device that rounds is said to be in fail-safe, and its command is written without end

**How it showed.** An inverter held 2.0 of 2.012 kW, and was shown as unwritten, with an alarm. A regulator held 122.37 as 122.4, and got one `hold` command 11 times in 20 s.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. A Modbus output wants equal registers, and reports a failure even if the value is near. It goes on differing, so it is written again.

**Fix.** A device that has acknowledged a value and is read back within 1% of it is written. The driver remembers what it made of the value, and sends that again only if the device moves from there.
To take any value within 1% for good was rejected, since a regulator that someone moves by 0.7 V would not be put right. A mapped device that did not move at all, and is not known to round, is sent the value once more.
Rounding to beyond an override is still a failure.

**Cost.** A device that twice ignores a change of under 1% is shown as written.

**Test.** `a_command_that_the_device_rounds_is_written_and_is_sent_again_only_if_it_is_moved`, and the story `device_that_rounds_is_called_failsafe_and_rewritten`, in `testbed/checks/bugs`.
