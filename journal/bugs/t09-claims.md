# T9: the README claimed more than was so

**How it showed.** It said "never twice" and "every setpoint equals" with no known issues, and that `vars-first` keeps every bus under 1.05,
though it peaks at 1.063 to 1.068. The rate of misses in `docs/promises.md` came from a judge that let most of them off.

**Found by** a review.

**Cause.** Nothing tied those pages to the tests.

**Fix.** They are corrected, and the README lists the known issues.

**Cost.** None.

**Test.** `scripts/known-issues` fails unless the README names just the tests that are expected to fail.
