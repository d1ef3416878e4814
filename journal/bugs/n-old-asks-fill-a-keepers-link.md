# A keeper that returned filled its link with answers to old asks, and its slices could not get out

**How it showed.** In one draw of seed 14388 promise 1 was missed by 65 ms. The test passed again when another change moved its timing.

**Found by** the fault search, in CI.

**Cause.** The only keeper with the last save was a pole on a link of 256 kbit/s, and it came back last. The other two had asked it how it stood twice a second, directly and through each other, and the transport had kept
those asks. It answered some fifty of them in under a second, some along two ways. That filled its link just as it began to compute a site, and the one slice that the feeder lacked was dropped again and again, for 2 s.
So the usual recovery took 3.5 s of the 5 s, and a little more bad luck was enough.

**Fix.** A keeper does not give the same answer to the same question again within 250 ms. The usual recovery in that seed now takes 2.5 s. The slowest of 60 draws took 3.0 s, where one in twenty had taken 3.9 s or more.

**Cost.** If an answer is lost, an ask that follows within 250 ms gets none, and the next comes within 500 ms.

**Test.** `asks_that_have_waited_for_a_keeper_get_one_answer`, and `a_saved_revision_spreads_while_the_keepers_have_no_leader`.
