# A worse answer was preferred

**Found by** the fault search, with seeds 305410140 and 300410193, and traced by a tester (a model) who wrote none of the code. It is row G7 of the list of `d9c0dde5`.

**How it showed.** In a tree of three levels, an output took a value from an answer that lacked only the root. Its pole then answered with no parent at all, and that fail-safe was taken at once. Whole answers were out of order for 1.8 s.

**Cause.** An answer that was made without its parent counted as missing one fixed number of gateways, at whatever level.

**Fix.** It counts that number for each level above it. The cures of [three more old answers](../three-old-answers.md) are in the tree too. And counts of news, which wrap, are no longer compared as if they did not, as a reviewer (a model) had pointed out.

**Cost.** None was measured.

**Tests.** The story `one_orphaned_answer_ends_the_good_lease_of_another`, `news_is_told_from_its_count_though_that_has_wrapped`, and one unit test for each of the three.
