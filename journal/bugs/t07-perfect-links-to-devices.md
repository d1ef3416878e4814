# T7: the simulator's tests had perfect links to devices

**How it showed.** Tests of failover passed with no delay or loss between gateways and controllers, and some failed with standard links there.
`slowest_reaction` let a reading wait for as long as it moved the probe's clock by under 1%, which was a whole second more by second 100.

**Found by** a review.

**Cause.** `Stage` set only the links between controllers.

**Fix.** Both hops are now standard, unless a test says otherwise. `slowest_reaction` allows one reading more from second 20 on, and never more than that.

**Cost.** None to the system.

**Test.** Every test of `testbed/sim` that uses `Stage`.

**A reserve that serves alone.** A few devices failed safe in a quarter of the draws. Their first host still replied, so they never asked the reserve, and each of its answers
came once, unasked. One lost packet then ended a lease. A gateway now reaches for a host whose answers cover more, as a controller does. That keeps up to four hosts awake while it lasts.
No device failed safe in 240 draws. The tests are `a_reserve_serves_a_site_alone_with_no_failsafe` and `a_gateway_asks_a_reserve_whose_answers_are_fuller…`.

**After a pause.** The datagrams that had waited for a paused pole looked like a queue, so it was strained for a second just as it took its site back. A reading then waited up to 1.2 s, in
over half of the draws, and the site could go back to its standby. One pause in ten seconds now makes nothing late, and strains the node for only 100 ms. That left one such wait in 60 draws. The test is `what_has_waited_out_a_pause_strains_a_node_only_for_a_moment…`.

**A strained standby.** A pole that could hear but not be heard stopped saying that it was stuck when a standby of its parent said that it was strained, and its gateways waited 1.39 s.
Once every host has been tried in vain, only its own strain or the first host's now excuses the silence. The test is `a_pole_that_is_cut_off_while_packets_are_held_back`.

**The second failover.** A third or fourth host that has just woken now asks every host of a child after one silence, and not two, unless its links are lossy or it is strained. That saves a round trip, and took the late draws of the
slowest failover from 47 in 80 to 12. It can wake two more standbys of a dead child for a moment. The test is `most_of_the_slowest_failovers_take_under_a_second`.

**Open.** When a site's first three hosts are cut off from its reserve, or a pole is cut off while packets are held back, a reading can wait up to 1.15 s to be
in the setpoints: `known_issue_t07_the_slowest_failovers_take_under_a_second`. Two tests keep their perfect links for that. Two failovers come one after the other: the part that is cut off tries
three hosts of its parent, and the one that wakes then tries those of each child. Asking a silent child after 320 ms, and not 500, changed nothing. A third or fourth host that asked all the hosts of each child
at once, on waking, took the late draws from half to one in forty. But in a grid that was split in many parts it woke standbys more often than `hosts_that_can_do_no_better_do_not_take_turns` allows, so it was not kept.
Asking two hosts on waking, and four after a silence, left 10 late draws in 80. In those that were traced the failover took 0.4 to 0.5 s from its first unanswered ask, and the rest was spent before that: a part asks only once a tick, and the
answer in force was already over half a second old. What is left to try is to pass moves on more often than once a tick, which would raise every grid's traffic.

With twins, [that is cured](../slack-in-deep-trees.md), and the test is `the_slowest_failovers_take_under_a_second`.
