# C5: after 250 revocations, the next stranded gateways on lossy links

**How it showed.** With one packet in ten lost, gateways never took the plan of revocation number 250, and stayed in fail-safe.

**Found by** a review.

**Cause.** A gateway that lacked one revocation was sent them all, in one message of a hundred pieces, none of which was sent again.

**Fix.** Lost pieces are sent again (see C4). A gateway is sent only the revocations after those that it knows. The digest in its assignment (see B6) shows
whether that completes the list. If a thief has shown it others first it does not, so each fourth try has them all.

**Cost.** None. A gateway with an empty disk still needs the whole list, which fits one message up to about 3,000 revocations.

**Test.** `a_gateway_is_sent_the_revocations_that_it_lacks_and_all_of_them_if_it_goes_on_asking` and
`a_gateway_needs_only_the_revocations_that_it_lacks_and_remembers_them_with_no_assignment`. The first case passes on real processes.
