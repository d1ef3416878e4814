# A keeper that had just started took an overtaken change as begun

**Found by** reading, when [changes were first made to wait for their delivery](../activation.md). It is row K11 of the list of `a79917ef`, and was never seen on a grid.

**Cause.** A keeper that had just started took every revision up to the newest on its board to have begun. But changes for different sites overtake each other.
So if all keepers had died in between, the earlier one spread without having been delivered, and their next death could leave it half in force.

**Fix.** It takes as begun only the revisions that its own slices bear, and those over a thousand before the newest. It delivers any other as a change.

**Test.** `a_keeper_that_starts_delivers_a_change_for_other_sites_that_its_own_may_have_overtaken`.

**Cost.** After a start a keeper asks about those sites, and a leader sends their slices again. A depot that lacks one runs it up to 1.5 s later.
