# A keeper that restarted while seats were changing hands never rejoined

**How it showed.** In 2 of 20,000 seeds of the keepers' random trial, saves went on with two of three keepers, and the third stayed "recovering" for good.

**Found by** the search: seeds 1004445 and 1008601, just before 9f6b7e99. Later changes to the messages have given those seeds other runs.

**Cause.** In the first, a keeper that was leaving had restarted with an old disk, which did not know the leader. The leader called only the keepers that were to stay. And its successor got no seat, since it had the only archive.
In the second, a keeper's disk ended in a revocation that was never saved. That controller had since become a keeper, and was the only one that could pass messages across a dead link. All that came from it was ignored.

**Fix.** The leader calls a silent keeper that is leaving too. A keeper shuts out only those whose revocation it knows to have been saved.

**Cost.** A leader calls a dead predecessor until its seat has moved. A keeper that restarts between logging a revocation and learning that it is saved hears that controller until it has caught up, as one with an old disk does.

**Test.** `a_keeper_that_is_leaving_rejoins_with_a_disk_that_does_not_know_the_leader` and `a_keeper_rejoins_through_one_whose_revocation_is_on_its_disk_and_was_never_saved`.
