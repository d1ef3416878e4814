# A named device's envelope did not bound its fail-safe

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** `limit("i1", Kw) if envelope("i1", Kw)` had no effect in fail-safe.

**Cause.** A rule was taken to be about its own device only if both places had one variable.

**Fix.** Literals and equalities count too.

**Tests.** The story `failsafe_exceeds_the_envelope_of_a_named_inverter`. **Cost.** None.
