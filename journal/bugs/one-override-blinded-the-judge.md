# One override blinded the judge to its device for good

**Found by** a tester (a model) who wrote none of the code, by reading the judge. It is row J1 of the list of `a79917ef`.

**How it showed.** After a device's first override, even once it was lifted, `reversal` and the probe judged none of its writes. It was allowed two duplicates at any time,
and a fail-safe at that override's bound.

**Cause.** Each check asked only how many overrides had ever been requested.

**Fix.** An override can explain a write only from its request until its lift must have reached the device, by the deadline that an override itself has. The probe skips only a
value that is a bound. A write that an override may have caused has several possible cuts, and goes back if all of them do.
A repeat is let by only if it [changed the reversion value](an-override-actuated-a-value-again.md).

**Tests.** `testbed/verify/tests/checks/overrides.rs`, and `an_override_that_bounds_neither_value_excuses_nothing`. **Cost.** None in the product.
