# A queue of saves on harsh links converges late

**Found by** the search's seed 1005679. It is **open**.

**How it shows.** Some twenty saves are committed almost at once, on harsh links of 256 kbit/s, and some move devices. A device leaves its fail-safe after the 5 s that it then has.
Three draws of twenty were late, by up to 0.8 s. None of fifty was in `a79917ef`, so it is a regression, and no mere luck.

**What is known.** The turns that areas take were suspected, but on this grid they add up to some tens of milliseconds. Three plans go out a second apart: the first save's, one that has a turn because a row was saved twice, and the last.
In each late draw that was read, the gateways had their last assignments within 3.7 s of the save. What came late were the permits, up to 5.5 s after those assignments.
A strained gateway repeats its request only every 2.5 s, and a move takes several. That fits the times, but was not shown.

**What failed.** Having the leader hand out only the last of the saves that it applies together, and any whose row the next replaces. Five draws of forty were still late, one by 2.4 s, so that was undone.

**Test.** `known_issue_a_queue_of_deploys_on_harsh_links_converges_in_time`.
