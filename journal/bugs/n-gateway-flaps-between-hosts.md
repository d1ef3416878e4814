# A gateway went back and forth between a host that had returned and its standby

**How it showed.** After a pause or a cut, a device's writes came from its pole, then from the standby, and then from the pole again: in 25 draws of 90. Sometimes the
pole's answer was from the readings of the tick before, and so undid a write. Four tests passed only by the luck of their seed.

**Found by** a review, and again when another fix changed that luck.

**Cause.** A host that has returned misses a tick or two. The standby, which had yet to fall asleep, was then 300 ms fresher, and won. And a gateway
failed back even to a frame that was up to 300 ms older.

**Fix.** A gateway does not fail back to a frame that is over 100 ms older. It needs a frame that is 500 ms fresher, or that has more news or more gateways, to fail back
to a strained host from one that is not, or to return to a standby within a second of failing back.

**Cost.** If a host fails again within a second of its return, a move that is no news can wait 200 ms longer. A strained host gets its gateways back later.

**Since.** That cost took a correction past its target of 1 s, in three draws of eight with a pole that kept falling silent. Waiting before failing back instead cured it, but still flapped.
Returning to the standby once the first host had been unheard for 250 ms flapped too, in one draw of twenty. So in that second a busy gateway asks a first host that misses a tick, and returns to the standby as usual
if that brings no reply. It costs a packet each way. The test is `a_gateway_that_has_just_failed_back_returns_to_the_standby_if_the_first_host_misses_a_tick_and_a_call`.

**Two replies to one call.** One draw in 150 still flapped, and failed four tests whenever it fell to their seed. A lost answer made the gateway call both hosts, and the standby's reply came a few milliseconds before the first host's.
In that second a gateway now gives the first host 70 ms from its call, which is all that this costs. It also weighs again a frame that it had put off, and does not wait for the standby's next.
The test is `a_gateway_that_has_just_failed_back_waits_for_the_first_hosts_reply…`.

**A false alarm.** In one draw of sixty a standby was woken long after the fault, by two lost packets, and a third then gave it a gateway for one tick. So the same second now begins whenever a gateway hears its host beside a standby
that it has not asked, unless its links are so slow that it is always short of time. The test is `one_lost_answer_does_not_give_a_gateway_to_a_standby…`.

**Open.** About one draw in 250, of twelve failovers each, still has a reading that waits a little over 1 s: `known_issue_a_pole_that_falls_silent_again_just_after_its_return_delays_no_reading_by_a_second`.
Two in 24 once did so with the whole rule taken out, so it is no longer the only cause. A failover of a root takes a reading up to 0.85 s, and one lost packet then adds a tick. Sending the first answer by a new route twice did not help.
With 5% of packets to gateways lost, 5 draws of 24 showed it, and so did 9 of 24 with no failover at all. So loss seems to be the main cause.
The slowest draw that was traced was a first failover, with no return before it. Even with no fault a reading can wait over half a second, since each of three hops passes on moves only once a tick.

**Test.** `a_pole_that_wakes_from_a_pause_takes_its_site_back_once` and `a_pole_that_is_reached_again_takes_its_site_back_once`.
