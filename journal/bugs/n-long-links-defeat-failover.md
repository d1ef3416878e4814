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

**Cost.** A gateway whose quickest round trip is over 267 ms sends up to five more packets a second. A queue on such a link is seen later.

**Test.** `a_dead_pole_costs_no_failsafe_where_links_to_gateways_are_long`, and `failover_soon_works_again_when_links_to_gateways_become_long`, which a tester's second find called for.

**Soon after the change.** The outside check still found fail-safes when a pole died 8 s after the links had become long (178 cases of 4,068), three totals that lacked readings, and timers up to 1.5 s late.
In simulation a death 2 to 8 s after the change cost a fail-safe in every draw of twenty. There were three causes.

- The nodes took the link for full, and so were strained, for over ten seconds: twelve steady round trips, and then a slow rise. Now four that stay within a quarter of each other for a second
  are the link's own. A gateway also briefs its standby if its first host is far, since it seldom measures the way to the standby.
- The parent called a dead pole only when its frame was due for renewal, half a second after the last. Gateways so far away need that time. A parent now asks a child whose gateways are 400 ms away as soon as it has missed a tick.
  With links that were long from the start, that took the draws with a fail-safe from 12 in 60 to none.
- The totals were short because [a command that lacked a gateway was taken while readings moved](n-value-without-a-living-gateway.md).
  And if the links grew just as the pole died, nobody knew that the scope was frail, and the standby gave its gateways up in a quarter of a second. Now, on any links, a gateway
  that a part has been calling for under a second since it woke is in doubt, and a command that lacks it can only confirm the last whole one.

The cost is that a queue which stays level for a second is taken for a long link until it changes, or passes 800 ms. If a gateway dies together with its pole, what could depend on it fails safe for 0.5 to 0.8 s, even on good links. A tester found that in six rounds of six. Trusting a sibling's quick reply would let a short total through where only one link has grown. A parent may ask such a child up to four times a second more.
The tests are `failover_works_five_seconds_after_links_to_gateways_have_become_long`, `a_pole_that_dies_behind_long_lossy_links_ends_no_lease` and `no_total_is_short_when_a_pole_dies_as_links_to_gateways_become_long`.

At first no round trip of 800 ms or more counted as a link's own. A tester showed that one gateway so far away then stayed strained for good, and made its scope fail safe every few seconds.
The test is `a_link_is_taken_for_long_once_its_round_trips_are_level_however_long_they_are`.

A pole that died about a second after the change could still give a short total. The strained root gave its site up before any frame had shown the links to be long, so nothing put the absence in doubt. A strained part
that has given a neighbour up now counts its scope as frail, until that neighbour's silence is long. The cost is that a gateway which really dies then is done without only after a few seconds of fail-safe.
One draw of `no_total_is_short_when_a_pole_dies_as_links_to_gateways_become_long` showed it, once other changes had moved its timing.

The outside check's episode was played again, on real processes, with no fail-safe and no short total.

**Open.** For about three seconds after the change the nodes are still strained, and a pole that dies then costs a few tenths of a second in fail-safe:
`known_issue_failover_works_two_seconds_after_links_to_gateways_have_become_long`. A link whose round trips are not level counts as full for some minutes. Briefing the standby while strained only halved the loss, and would add half
again to a link that is really full. Until round trips have been seen to stay level nothing tells the two apart, and a storm is the worse mistake.
Three more changes were tried, alone and together: briefing the standby whenever the gateway is strained, letting a late call wake a standby, and taking a link for long after a quarter of a second of level round trips. With each the test still failed, at the same draw.

**Timers behind one slow pole.** The outside check found timers up to 2 s late behind one pole whose own link was 150 ms slower. A timer waits out the most that the route can have dated its spell too early, and that estimate counts a slow link several times over: 1.15 s where the news
had taken 0.54 s by its own dates. But a spell has surely begun by the time that its news arrives, so the timer now allows no more than that. In 24 simulated draws the last timer had always been 1.27 to 1.52 s late. It is now 0.70 to 1.37 s late. That costs nothing. The test is
`a_timer_behind_one_slow_pole_allows_for_no_more_delay_than_its_news_had`.

**Open.** In 12 of those draws it is still over a second: `known_issue_a_timer_behind_one_slow_pole_is_at_most_a_second_late`. Later answers often date the spell a little later, and the timer then counts from their arrival. It cannot tell that from a real dip in a reading
that comes by a slower route, so keeping the first allowance could end it early.

**Open.** On standard links too, with no fault, the outside check saw one timer of 417 end 1.04 s late (`timers`, seed 1218). The median was 0.42 s, and the next 0.90 s. It shared a busy scope that spanned the grid, whose answers were about 0.8 s old,
and a timer counts only to an answer's oldest reading. In 1,290 simulated draws of such a scope the latest of 51,600 timers was 0.99 s late, so no test shows it. The allowance for an answer's age adds about 0.03 s to the median there. No fix was tried.

**Open.** Where gateways are themselves far, timers are still late, by up to 1.4 s in the outside check's run, and need no fault to be so: `known_issue_a_timer_behind_long_links_is_at_most_a_second_late`. A timer is kept at the gateway, so its last reading and then its end
each go to the host and back. With 250 ms each way that is a second, and the wait for a sample comes on top. Three fixes were tried on that test, where the eight timers were 1.14 to 1.30 s late.

- A timer that reads only its own gateway allowed only for that gateway's round trip in dating its spell. They were 1.14 to 1.27 s late, since that wait passes while the last reading is on its way.
- Rounding often makes a timer wait for one sample more, so it was given 5 ms of grace. Half of them gained a tick, and the rest were still up to 1.28 s late.
- Such a timer showed its end by the gateway's own clock, and left the host to find any dip in its last round trip. They were 0.64 to 0.85 s late. But the row then claims time that nobody has seen. Only the present pass holds back what rests on such a row, so `watch`, an alarm and the past of
  another timer would believe it, and so would a host that joins it with an older reading from another lane. That trades lateness for wrong answers, so it was not kept.

What is left is to run the rules at the gateway, where they rest on its own readings alone. Gateways have no engine and are sent no rules.
