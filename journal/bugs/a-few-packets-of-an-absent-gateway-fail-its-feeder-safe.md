# A few packets of an absent gateway fail its feeder safe

**How it showed.** A gateway that had missed a fact got packets through one way for 0.6 s. Its neighbours were in fail-safe from 1.3 s to 4.2 s after it fell silent again, in 7 tries of 7. The fix in `b977c210` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. One frame under another plan counts for 4 s, though a gateway that has the plan is given up after 1.25 s.

**Fix.** A gateway that the rules already do without [counts as alive](../known-to-be-alive.md) only once it has talked for a lease. A silence then ends that after as long as it has talked, from 1.1 s to 4 s.

**Test.** The story `a_few_packets_of_an_absent_gateway_fail_its_feeder_safe`, in `testbed/checks/bugs`, and `a_gateway_that_is_done_without_counts_as_alive_only_once_it_has_talked_for_a_lease`.

**Cost.** The rules go on without a returning gateway that cannot get the plan for 2 s more.
