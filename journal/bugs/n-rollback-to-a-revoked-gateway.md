# A rollback returned to a revoked gateway unasked

**How it showed.** A gateway was revoked and replaced. A rollback to before that was previewed as moving nothing, and the
feeder failed safe.

**Found by** a tester.

**Cause.** The preview reads each device where it is now, and nothing compared the next model's gateways with the revoked.

**Fix.** Such a change has a large effect, so it needs confirming, and its answer has a warning. It is not refused, since
nothing may stand in the way of a rollback.

**Cost.** None.

**Test.** `a_rollback_that_brings_a_revoked_gateway_back_says_so`. The first case now passes.
