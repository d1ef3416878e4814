# Some inverters stayed at full power, with no limit and no fail-safe

**How it showed.** An inverter that is written point by point, with a `write_gap_ms`, was never switched on if it rounded its value, or if its timer read back as the time left or as a minimum of its own.
Without the gap, one that rounded was written ten times a second. And a model 704 without `WMaxLimPctEnaRvrt` was never given its reversion value, so it went to full power when its gateway died.

**Found by** a tester.

**Cause.** Each step waited for the earlier ones to read back exactly. The reversion value and its switch were taken as one, though each is optional.

**Fix.** A point that has acknowledged a number is taken to have it for as long as it reads as it first did afterwards. It is sent the number once more, and then only now and then.
A timer that counts down is running. The reversion value is written wherever there is one.

A tester then showed that this took a write that was acknowledged and ignored for one that was rounded, and so left the old setpoint in for seconds. A point must now have moved, or have been within 1% already.

That in turn left an inverter that was already at its least limit to go to full power, as a tester showed, since each lower value looked ignored. The two cannot be told apart, but the choice is the same for both:
a control that does not move is switched on if it is then nearer to the value than when it is off. Once it has been sent the fail-safe twice, a timer that would switch it off is stopped.

**Cost.** Such a device is sent the value again at each poll. A model 123 inverter that really ignores its fail-safe keeps its last limit with no timer, where it went to full power.

**Test.** Those of `crates/edge/drivers/src/sunspec/control/tests.rs`.
