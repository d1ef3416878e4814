# C10: a standby that a late packet woke caused fail-safes, with no fault

**How it showed.** With still readings, on links that hold some packets back, 7 runs of 8 missed promise 1. In another scenario a first host got only empty replies until a lease lapsed.

**Found by** a review.

**Cause.** A waking standby gave a live gateway up after one round trip, and gateways took its partial answer while a whole one still had a lease. And a parent went on believing a
child's standby that was a little fresher, so it had no answer for the first host.

**Fix.** [Cheaper hedging](../cheap-hedging.md) gave every neighbour three round trips, and gave a better host its turn. That left 2 draws in 80 of the second scenario. Now a gateway
never trades a fuller answer for a thinner one until the fuller is stale, even from the same host, and even if the fuller came from a standby that it never asked. Controllers keep their rule, so that waits do not add up.

**Cost.** A dead gateway's absence takes effect about 350 ms later, and up to 800 ms on harsh links. That is still within 2 s of its last reading.

**Test.** `a_gateway_keeps_a_whole_answer_until_it_is_stale…` and `packets_that_are_held_back_on_both_hops_wake_standbys_but_end_no_lease`. Both first cases pass, the second
in 80 draws of 600 s.
