# S13: `init`, run again, spoiled operators' profiles

**How it showed.** After substations were added, a person whose profile an earlier run had made could not find the leader. The standard
profiles lost their `historian`.

**Found by** a review.

**Cause.** It wrote only the profiles that this run named, and wrote those afresh.

**Fix.** Every profile in the folder that is of this authority gets the new list of keepers, and keeps all else. A sibling: a keeper whose
address changes now gets a certificate for its new host.

**Cost.** None.

**Test.** `a_second_run_tells_every_profile_of_new_keepers_and_keeps_its_historian` and
`a_keeper_that_moves_gets_a_certificate_for_its_new_host`. The first case, on real processes, passes.
