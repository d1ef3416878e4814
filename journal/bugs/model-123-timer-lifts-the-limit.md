# A model 123 inverter went to full power when its gateway died

A reviewer (a model) who wrote none of the code found it. The manual admitted it, and `probe` called such an inverter "ok". So the death of a gateway lifted a cut, where equipment with no timer at all would have kept it.

**Cause.** The driver armed every timer that a device has, so that no computed value outlives its lease. In model 123 the timer's end switches the limit off, which is looser than any value that it replaces.

**Fix.** A limit whose timer has no reversion value is written with that timer stopped, unless its fail-safe is full power, the operator has set `revert_s`, or the device refuses a timer of 0. A stopped timer then no longer shows that a value may stay, so a gateway that restarts lowers it to the fail-safe. `probe` says NOT OK, and what each setting does. `reactive` keeps its timer, since no vars is not looser than stale vars. The first draft stopped a timer that it found running only once the value stood still and was committed. A limit that kept moving on a slow device never let that happen, as a new test showed.

**Cost.** Such an inverter keeps its last computed limit for as long as its gateway is dead, and that may be above its fail-safe. An operator who relied on a fallback in the inverter must now set `revert_s`.

**Test.** `a_curtailed_model_123_inverter_keeps_its_limit_when_its_gateway_is_killed` kills a real gateway in front of pysunspec2's model.
