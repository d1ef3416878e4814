# With gateways over 400 ms there and back, a dead pole caused fail-safes

**How it showed.** Six gateways were 225 ms from their controllers, a little beyond harsh, with no loss. Each death of a pole cost 2 to 5
device-seconds in fail-safe, where it had cost next to none. At 200 ms it costs none.

**Found by** a tester.

**Cause.** There were two. The fix for storms ([C8](c08-storms.md)) took any round trip of over 400 ms for a queue. So such nodes were always strained, and asked
too seldom to keep their leases even with no fault, and no call of a gateway could wake a standby. And a standby that had woken still had to call its gateways, which
took a round trip that the leases did not have to spare.

**Fix.** A datagram is late after 400 ms, or after one and a half times its link's quickest round trip if that is more, up to 800 ms. A gateway that is so far from
its next standby sends it each frame while it sleeps. The standby keeps the last, and so can answer as soon as it wakes.

Over ten draws of 20 s, with 225 ms each way, the death of a pole cost 15 to 16 inverter-seconds each before, 0.5 to 1.7 with the first change, and 0.03 or less with both.

**Cost.** A gateway whose quickest round trip is over 267 ms sends up to five more packets a second. A queue on such a link is seen later. A link that becomes
longer for good counts as full for about ten seconds if its round trips are steady, and for some minutes if they are not. When the pole dies just before a renewal, one gateway in a few draws can still lapse for about a tenth of a second.

**Test.** `a_dead_pole_costs_no_failsafe_where_links_to_gateways_are_long`, and `failover_soon_works_again_when_links_to_gateways_become_long`, which a tester's second find called for.

**Open.** The outside check still finds fail-safes when a pole dies soon after the links have become long (178 cases of 4,068), three totals that lacked readings, and timers up to 1.5 s late.
`known_issue_a_pole_that_dies_behind_long_lossy_links_ends_no_lease` shows the fail-safes, on links that were long from the start. The totals have no test. What is left to try is to learn a long link sooner,
and to treat a scope as frail from the first late round trip.
