# Some inverters stayed at full power, with no limit and no fail-safe

**How it showed.** An inverter that is written point by point, with a `write_gap_ms`, was never switched on if it rounded its value, or if its timer read back as the time left or as a minimum of its own.
Without the gap, one that rounded was written ten times a second. And a model 704 without `WMaxLimPctEnaRvrt` was never given its reversion value, so it went to full power when its gateway died.

**Found by** a tester.

**Cause.** Each step waited for the earlier ones to read back exactly. The reversion value and its switch were taken as one, though each is optional.

**Fix.** A point that has acknowledged a number is taken to have it for as long as it reads as it first did afterwards. It is sent the number once more, and then only now and then.
A timer that counts down is running. The reversion value is written wherever there is one.

A tester then showed that this took a write that was acknowledged and ignored for one that was rounded, and so left the old setpoint in for seconds. A point must now have moved, or have been within 1% already.

**Cost.** None.

**Test.** Those of `crates/edge/drivers/src/sunspec/control/tests.rs`.
