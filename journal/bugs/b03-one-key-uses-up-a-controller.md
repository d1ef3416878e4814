# B3: one gateway's key could use up its area's controllers

**How it showed.** A caller with one gateway's key sent 230 check-ins in each datagram. Each controller's turn outlasted its watchdog, and the
processes aborted. The thief could not be revoked, since the keepers were among them.

**Found by** a review.

**Cause.** Nothing bounded what one sender could ask. A cache had since made a check-in cheaper, but each still drew an assignment. Its siblings
were polls for slices, questions, new sessions, a batch of slices with bad seals (a signature check for each), a batch that repeats one slice (inflated each
time), and a long list of offers (work in the square of its length).

**Fix.** Each peer has a ration, in `protocol/src/link/ration.rs`, which outlasts its sessions. It covers what is read, in proportion to the edges that the
plans give that peer; requests, at 40 a second; sessions; and bad seals. What is over it is dropped before it is worked on, and counted as `excessive`.
Requests have their own account, so they never cost a peer its frames. A gateway is sent one revision's assignment 64 times, and then once a second.
It is sent one permit for each request, and its report may be only as long as its devices explain. Requests for permits that a controller passes on count against its ration.

**Cost.** A few comparisons for each message, which was not measured. There is a new metric and a new warning in the log.

**Test.** `a_peer_is_heard_only_as_often_as_its_edges_need`, `a_peer_that_asks_too_much_gains_nothing_by_restarting_and_is_still_heard_on_its_edges`,
`a_gateway_that_checks_in_without_end_draws_only_a_few_replies`, `a_gateway_is_sent_no_more_permits_than_it_has_asked_for`,
`a_report_that_is_far_too_long_for_its_gateway_is_not_decoded`, `a_pole_cannot_flood_a_keeper_with_requests_for_permits` and `only_a_few_of_a_peers_bad_seals_are_checked_and_another_peer_is_still_heard`.
The first case passes on real processes.
