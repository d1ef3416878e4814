# T2: fault tests had been loosened after they failed

**How it showed.** The tests of traffic on slow links, of the crowded parent and of a message held up by a cut had wider limits or other
workloads. A revoked host's value lasted 2 s, the search excused any refusal, and `old_plans_fall_asleep` was deleted.

**Found by** a review.

**Cause.** The system failed them as they stood.

**Fix.** The system was repaired, and each is back with its old limit: [the first review](../test-changes.md) has five, and
[C15](c15-deploys-on-harsh-links.md) the last. [A second review](../test-changes-last-round.md) covers every change since.

**Cost.** See [cheap hedging](../cheap-hedging.md), and C15.

**Test.** They are the tests.
