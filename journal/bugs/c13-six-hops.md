# C13: a tree of six hops failed safe with no fault

**How it showed.** A grid-wide total over 66 areas lapsed some leases in every still minute, on standard links. Such a deploy was then refused, which was no cure.

**Found by** a review.

**Cause.** Each hop kept a frame back until it was 300 ms fresher than the last. A deep tree renews so early that a renewal gains about that much in all, so one could wait a whole round.

**Fix.** The gain that is worth passing on shrinks with the age at which an edge renews, to 100 ms. Shallow trees on standard links keep 300 ms. The cost model no longer charges
for what was kept back, so six hops are accepted.

**Cost.** The tree of 66 areas sends about two fifths more packets, and harsh links a sixth more. `explain` still warns that in six hops a value that only drifts can take 1.02 s.

**Test.** `a_tree_of_six_hops_keeps_its_leases`. The first case passes, and so do draws with moving readings.
