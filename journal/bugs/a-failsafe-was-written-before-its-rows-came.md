# A fail-safe was written before its rows came

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter with an envelope of 0 got 1.5 kW for up to a second when it was moved.

**Cause.** Its new gateway wrote the declared fail-safe while the booklet was on its way.

**Fix.** It waits for the rows, for up to 3 s, unless a lease or an override is at stake.

**Tests.** The story `an_inverter_that_is_moved_back_fails_safe_above_its_envelope`. **Cost.** None.
