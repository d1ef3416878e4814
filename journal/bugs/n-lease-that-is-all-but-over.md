# A device left its fail-safe for 15 ms

**How it showed.** After a cold start, the first answer seemed 1.87 s old. Its value was written, lapsed, and was written again.

**Found by** a review.

**Cause.** A very short lease was refused only after another had lapsed, and not as an output's first. A young session can date readings far too early.

**Fix.** It is refused as the first too.

**Cost.** The first write may wait for the next answer.

**Test.** `a_gateway_does_not_begin_with_a_lease_that_is_all_but_over`.
