# One spare's log replaces that of a healthy majority

**How it showed.** A restore was rehearsed on a bench. A follower died, and a spare took its place with the rehearsal's log. The two healthy keepers gave theirs up, with no alarm, and a later tag was gone. The fix in `d9bc0754` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `69d6cc7b`. Suggested rank: 2.

**Cause,** by reading. One known keeper may give both signs of a newer log, and any restore has both until the grid saves again. A leader with a live majority steps out on that one word.

**Fix.** Not yet fixed.

**Test.** The story `one_spares_log_replaces_that_of_a_healthy_majority`, in `testbed/checks/bugs`.
