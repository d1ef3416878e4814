# W18: a slow inverter was at full power while its limit was switched on

**How it showed.** [An earlier entry](n-slow-inverter-never-switched-on.md) measured 11 s for a point-by-point inverter that takes one write a second, and 20 s for one that also rounds.

**Cause.** The switch came last, after the reversion value, its switch, the timer and a value that had to be still in its lease. And what a point made of a number was taken from the first poll, which may show the old one.

**Fix.** A control that is off is first brought to its fail-safe, which needs no timer and no lease. That is two writes. And a point's first movement within ten polls is what it made of a number.

It is done for every point-by-point device. To do it only for slow ones needs a measure of slowness before the first write, and a quick one passes through its fail-safe in milliseconds.
A device that takes the whole control in one request is not affected.

**What failed.** The first version switched on an inverter that ignored every value and stood at 20%, while the rules asked for 90%. An older test caught it. It is now switched on only if it has taken the fail-safe, or is nearer to the rules' value than to full power.
A device that ignores only its fail-safe would have been sent that and the computed value in turn for ever, so the attempt ends after six requests, or at a refusal.

**Measured,** on real processes with a moving limit and one write a second, for models 123 and 704, after a start and after a reboot: 1.1 to 2.1 s at full power, and 1.5 to 3.0 s for a model 704 that rounds and shows a write 1.5 s late.

**Cost.** The first computed value comes two writes later than the switch, at 3 to 8 s, and the inverter has its fail-safe meanwhile.

**Tests.** The two `known_issue_a_slow_inverter_...` tests are now plain, and `a_control_that_is_off_is_switched_on_with_its_failsafe_in_two_writes` is new.
