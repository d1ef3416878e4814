# R8: a dropped output was recorded as a fail-safe for ever

**How it showed.** After a deploy dropped a `hold` output, the history showed its inverter in fail-safe from then on.

**Found by** a review.

**Cause.** The gateway tallied every output that it had ever written, and one with no answers counted as lapsed.

**Fix.** An output that the assignment lacks is not tallied, nor counted in the metric of outputs in fail-safe.

**Cost.** None.

**Test.** `a_dropped_output_is_no_longer_tallied`. The first case now passes.
