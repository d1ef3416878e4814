# A deploy that moved a state's range sent its scope to fail-safe for a moment

**How it showed.** `x: 0..10` became `x: 20..30`. Every device was written its fail-safe under the old revision, just before its new value.

**Found by** a tester.

**Cause.** The gateway clamped its one row at once. The old plan, which was still serving, read that row, and found it out of its own range.

**Fix.** If the new ranges change the row, the old plans keep the state as it was, just as they keep one that a deploy drops.

**Cost.** None.

**Test.** `a_plan_that_is_still_serving_does_not_read_a_row_that_a_deploy_has_clamped`.
