# A moved device stepped back on an older reading

**How it showed.** An inverter's new gateway wrote it a value 0.3 s after the old one's last, on a reading that was 0.2 s older.

**Found by** the check `reversal`, in a simulated test whose timing had moved.

**Cause.** What proves [a cut to be no older](../no-older-cut.md) is kept at the gateway, and does not go with a device. A quick hand-over takes less time than an answer is old.

**Fix.** A device that a permit brings is first written on readings from after that permit, by when its last gateway had let go.

**Test.** `a_device_that_has_just_come_takes_no_readings_from_before_its_last_gateway_let_go`.

**Cost.** A moved device has its fail-safe for one more round of readings.

**Not cured.** A gateway's very first permit is exempt, so that no cold start waits. Its 2 s of silence cover that, unless the old gateway lets go more than a second after the new one starts, and no permit came sooner.
