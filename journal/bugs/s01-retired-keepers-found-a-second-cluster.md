# S1: retired keepers' new boards founded a second cluster

**How it showed.** All three seats were moved in turn, and each old board was installed again with an empty disk. The three
took themselves for a new cluster, and `poletop facts` sometimes came from it.

**Found by** a review.

**Cause.** An empty disk names the first keepers, and nothing else was asked before a founding.

**Fix.** `successors.rs`. A founding that counts more than one empty disk must first hear from every keeper that the slices
name, that it has no more. A leader that is behind the slices asks those keepers too, and steps out when two of them have
more. One stolen key can do neither to keepers that have their disks.

**Cost.** The keepers' messages are version 4: a report also has the revision kept and the slice's keepers. After every disk
is lost, the keepers that the slices name must be up as well as the first ones.

**Test.** `successors.rs` in the keeper's `cluster` tests. The first case, on real processes, now passes.
