# An answer that was held up ended the wait for a missing gateway

**How it showed.** In draw 2 of seed 12042, on links that hold packets back, an output was written its fail-safe 150 ms before its lease would have ended. In the same way it could take a value that lacked a gateway up to a second early.

**Found by** a developer (a model), in tracing that seed.

**Cause.** An output waits for a missing gateway until its lease is all but over. It took that time from the last answer, which may be older than the one that the lease rests on.

**Fix.** It goes by the lease itself (`Port::served_until`). Raising the last answer's own end was tried first, but then a value that a lift set free outlasted its readings.

**Test.** `a_fuller_answer_that_was_held_up_takes_nothing_off_the_wait_for_a_missing_gateway`.

**Cost.** None.

**Not cured.** Before this fix, 10 of 25 draws of that seed had a fail-safe of up to 0.4 s. In the two that were traced the value was constant, so the rule against older readings has no part in it.
A site's hosts had had no usable answer from their parent for most of a lease. `known_issue_links_that_hold_packets_back_do_not_lapse_a_deep_trees_leases` shows it.
