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

**Open.** A tester saw an inverter with `write_gap_ms = 1000` and two moving outputs stay switched off for about 20 s. On real processes a model 704 that rounds to 5% and shows a write after 0.1 s was switched on
20 s after its start, and one that does neither after 11 s, which is the time for its ten writes. Two causes each keep it off in a unit test, for as long as the value moves. Their shares in the real runs were not measured.
The switch may follow only a value that is still in its lease, and a lease can have less than a write gap left: `known_issue_a_slow_inverter_is_switched_on_though_each_lease_ends_before_its_next_write`.
And what a point made of a number is taken from the first poll after the write, which may still show the old one: `known_issue_a_slow_inverter_that_rounds_and_shows_a_write_late_is_switched_on`.
No fix was tried. What is left to try is to switch the control on with its fail-safe first, which needs no lease, and to take a point's first movement after a write for what it made of it.

**Test.** Those of `crates/edge/drivers/src/sunspec/control/tests.rs`.

**Later.** [W18](w18-slow-inverter-at-full-power.md) has since fixed what is called open here.
