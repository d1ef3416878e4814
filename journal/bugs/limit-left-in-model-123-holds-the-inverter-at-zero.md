# A fail-safe that was left in model 123 holds an inverter at 0

**How it showed.** Model 704 was refused for the first 1.5 s, so 123 was used. After a clean restart the gateway used 704, and showed 3 kW. Its 0 stayed on in 123, and the fake inverter obeyed the lower.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The choice of model is only in memory, and the driver never looks for a limit in the other.

**Fix.** Not yet fixed.

**Test.** The story `limit_left_in_model_123_holds_the_inverter_at_zero`, in `testbed/checks/bugs`.
