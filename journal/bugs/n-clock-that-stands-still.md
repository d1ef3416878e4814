# A controller whose clock stood still in a pause served stale setpoints

**How it showed.** A controller was paused for 4 s, and its monotonic clock with it, as a virtual machine's may be. It then leased a setpoint until 6.2 s
after its oldest reading. In one seed a state jumped twice.

**Found by** a tester, with the fault search.

**Cause.** The frames that it held were dated by its own clock, and so were older than they seemed. Its idea of each peer's clock was behind by as much, which
hid that. But the peer's next datagram put that right, and the old frames then looked fresh to the peer.

**Fix.** What is known of a peer's clock may be carried forwards in time, and never backwards. A frame is dated by what was known when its oldest reading
was taken, so any time that has been lost since is added to its age. A peer that was not known by then is not sent that frame. A datagram that contradicts
what is known of its sender's clock has no date, since it may have been on its way all through the pause. Nothing else has to be detected, and a
stolen key can spoil only what is sent to itself. This replaces a first fix, which watched each peer's clock for leaps, and so missed every peer that was new.

A gateway's clock may stand still too, and its leases with it. A host then dates its next datagram in the gateway's future. The gateway ends every lease, starts its
timers again, and takes no answer with a reading from before that moment.

**Cost.** A new peer waits for readings that were taken after its handshake, which in a calm scope can take until the next renewal. Sessions for failover are kept open, so this
falls on restarts and on new hosts. Each session remembers up to six more readings of its peer's clock. No format changed.

**Test.** `all_that_a_node_held_looks_older_by_the_time_that_its_clock_has_lost`, `nothing_can_be_dated_for_a_peer_that_was_met_since`,
`controllers_whose_clocks_have_stood_still_serve_nothing_stale`, `a_controller_whose_clock_has_stood_still_serves_nothing_stale_to_a_new_peer`, and the gateway's `rules/clocks.rs`.

**Shorter pauses.** The search still broke promise 2, by 1 to 81 ms, in the seeds 21000063, 21000991 and 21001329. Each shrank to one pause of 165 to 237 ms, with harsh links between controllers and
instant ones to gateways. A loss of less than a round trip contradicts nothing. So the peer went on dating its datagrams too late, for a minute or more, until the allowance for drift had used the loss up.

The node does see the peer's clock leap ahead. It cannot tell that from a link that has become quicker, but it need not: it takes the leap off the date of each datagram from that peer, up to a round trip.
Each stamp already says how far the node's last datagram lagged behind the peer's idea of its clock. After a real loss every datagram lags by as much, so a smaller lag, a second after the leap, clears it.
A rise in what is known of a peer's clock is also added to the frames that are sent to it from a quarter of a round trip, where it was half, since the quickest trip can be far below the mean.

A margin on every lease would have covered this too, but it would be the delay of each hop, which on harsh links is most of what a lease has to spare. The cost of this fix is that datagrams look
up to a round trip older for a second or two after a link has become quicker, or after a handshake that was held up. No format changed. The tests are `a_clock_that_loses_less_than_a_round_trip_makes_nothing_look_younger`
and `a_clock_that_stands_still_for_about_a_round_trip_of_a_long_link_stretches_no_lease`. The three seeds pass, and so do their shrunken forms.

**Idle peers.** A peer that has been idle since a pause is still wrong about the clock that stood still. If its next datagram is held up for as long, however much later, nothing shows that.
So a node that is sent a datagram from its future now pings all its peers, three times at once and then once in 2 s at most. That costs a few packets for each, and takes nobody's word.
The test is `an_idle_peer_is_put_right_as_soon_as_another_shows_that_our_clock_has_lost_time`.

**Two clocks.** Seed 20000002 then broke promise 2 by 255 ms. A substation's clock had lost 0.39 s, and a pole that had not heard it since lost 1.1 s. So the pole saw it gain only 0.7 s, and added only that to what it held.
A node now adds the most that any two of its peers have gained, since one alone may be a thief: `time_that_two_peers_show_to_be_lost_counts_for_every_host_and_what_one_shows_does_not`. Two stolen keys can thus make a controller's frames look old.

**What that broke.** The same seed then missed promise 1 in a third of its draws, and later in 20 of 24. The pole's clock had stood still four times, and the budget, then one call in 10 s, had dropped the last two calls to its idle peers.
When it next heard them, seven seconds later, they all showed 0.9 s of lost time. It added that to frames that were fresh, and leases ended. A call that the budget refuses is now made as soon as it allows, which is within 2 s.
None of the 24 draws misses now, and the test is `time_that_was_lost_long_ago_ends_no_lease_when_idle_peers_are_next_heard`. A peer that lies about the time can cause five times as many of those pings.
Idle peers that are out of reach during the call still show the loss late, which by the code can cause the same moment's fail-safe.

**A slow link just after.** The seeds 25001987 and 25003469 broke promise 2 by up to 378 ms. One gateway's link became 900 ms slower as its host's clock stood still, so that none of its datagrams showed the loss, though
every other peer's did. What two peers have shown is now taken off the dates of every other peer's datagrams, until that peer shows the loss itself or its lag clears it. That takes a contradiction as well:
without it, two queues that emptied at once caused fail-safes. The cost is that a peer whose link is slow after such a pause looks older for a second or two. The test is `a_datagram_that_is_held_up_looks_no_younger_once_two_other_peers_have_shown_a_loss_of_time`.

**One board.** A tester paused a gateway together with its first host. Neither contradicted the other, so leases ran on for up to 0.9 s, and a timer ran across the gap. The host's pings, once a peer has shown it the loss, reach its gateways too.
A gateway that is pinged by the host that serves it now pings its other hosts, within the same budget, and their replies show whether it has lost time. That costs a few packets for each gateway, and takes nobody's word. The test is
`a_gateway_whose_clock_has_stood_still_with_its_hosts_finds_out_from_a_standby`.

That still waited for some peer to tell the host. So a gateway whose host reads the same clock as it does now pings a host on another board whenever it has heard none for 500 ms. And once its host says that it has lost time,
it takes no older reading from that host until another board has been heard. That costs such a gateway about four packets a second, or six while its other hosts are dead. The tests are `a_gateway_on_its_hosts_board_soon_finds_out_by_itself…` and `a_gateway_whose_host_on_its_board_has_lost_time…`.
Another tester then paused a pole with its gateway 24 times. The leases ended within 0.24 s, where they had taken up to 1.44 s, and twice a stale write still came first.
With all of a gateway's hosts paused with it for 1 s, no reply shows the loss, and a lease ended 2.9 s after its reading.

**One pause after another.** A tester paused the keepers with their clocks for 3 s, and 1.2 s later another area. A healthy gateway was then written values from readings up to 2.9 s old, in five tries of six.
A node measures its own lost time against what it earlier knew of a peer's clock. That peer had lost time since, which hid as much of the node's loss once the pair that showed it was forgotten.
Every earlier pair now falls when the floor does. It costs nothing, and the test is `time_that_a_peer_has_lost_hides_none_that_we_lose_afterwards`. The first case then passed 26 tries of 26.

**New sessions, and a floor that fell.** We matched each datagram's date with the true time of its sending, which shows at once who was misled. In the seeds 21300350 and 71300495 a controller was paused within 2 s of its start.
A peer that had not been known for a lease showed no rise, so there were no witnesses. A rise now counts from when the peer was met. In 31201476 a gateway's datagram showed the loss, and its next, which was slower,
contradicted that, as if the gateway had lost time. The floor fell back, and an old datagram then looked young. What such a fall undoes is now taken off that peer's dates, until its lag clears it.
The tests are `a_datagram_that_is_held_up_looks_no_younger_once_two_other_peers_have_shown_a_loss_of_time` and `a_loss_that_a_peer_has_shown_stands_though_its_next_datagram_is_slower`.

In draw 5 of 31203245 a controller was paused for 3.5 s, and 2 s later for 0.35 s. A smaller allowance did not renew a greater one, so the word that cleared the first cleared both. That is our reading of the trace,
since the draw had stopped failing before the fix. The test is `a_loss_is_not_cleared_by_the_word_that_clears_a_greater_one_before_it`.

**A loss of under a tick.** A peer was a witness only if it had leapt by 200 ms, since links often become a little quicker. But no link can date a datagram in our future, so a peer that has done that is now a witness to a leap of any size.
The shrunken seeds 79001109 and 79002234 stretched a lease in 2 and 10 draws of 40, and 119000264 in 2 of 24. Now none does. It costs nothing, and has a case in `a_datagram_that_is_held_up_looks_no_younger_once_two_other_peers_have_shown_a_loss_of_time`.

In one draw of 30000012 a host lost 225 ms on harsh links. A gateway's datagram from just after took 1.3 s, and was dated 221 ms too late, which stretched a lease by 185 ms.
Later datagrams had overtaken it. By our reading their lag had cleared the allowance for the loss, since that takes a link to hold nothing up for over a second.
That draw is gone, and a story that was written by hand from those times passed with no fix. So two clocks were played against each other at random, with a fifth of their datagrams held back for up to 1.5 s.
That showed two ways in which an overtaken datagram misleads. It may need an allowance that a later one has cleared, so it is now dated no later than that one, less the time between them on the sender's clock.
And it may be from before the loss, so that its own lag of 0 cleared the allowance **for good**. Its lag is now ignored. Neither needs a word from the peer or a new duration.

| delay and loss, ms | datagrams that looked younger over 1.5 s after the loss, in 2,000 runs | with both rules |
| --- | --- | --- |
| 100 to 200, and 150 | 117 | 0 |
| 100 to 200, and 225 | 79 | 0 |
| 100, and 150 | 904 | 0 |
| 20 to 30, and 50 | 9 | 0 |

Counting only overtaken datagrams, at any time, the first rule by itself took the second row from 43 to 7, and the third from 208 to 131. The test is `once_a_loss_has_shown_no_datagram_looks_younger_however_they_overtake_each_other`.

Two others were put down to the limit below. In draw 25 of 41200041, a pause of 88 ms and datagrams that took 135 and 495 ms stretched a lease by 33 ms. In 51302377, a pause of 140 ms and datagrams that took 0.7 to 2.6 s stretched one by 103 ms.

**Open.** Three cases have no fix, since all that the node can see is the same as in a run with no pause. A gateway that was paused with its host can write from an old reading until some datagram from another board has come:
`known_issue_a_gateway_that_is_paused_with_its_host_writes_from_no_older_reading`. A gateway that hears no host after its pause lets its leases run on, for 2 s at most:
`known_issue_a_gateway_whose_clock_has_stood_still_and_that_hears_no_host_ends_its_leases`. The equipment's own timer has ended them meanwhile, but the driver puts the value back.
And a datagram that is sent before those pings are answered, and is held up for as long as the clock stood still, shows no leap, if no later one of its sender overtakes it:
`known_issue_a_datagram_that_is_held_up_for_as_long_as_a_clock_stood_still_looks_no_younger`. No margin can cover that, since the pause may be of any length. Two other peers cover it, if they show a loss of over a round trip, within 2 s of each other.
In seed 25002288 every keeper's clock stood still while all links to gateways were slow. On 8a4775ea it broke promise 2 in all of 40 draws, by up to 0.7 s. On ac7a695e the seed passes. Of 400 draws, one broke promise 2 by 11 ms,
and in one the rules could give a `hold` output no value for 0.2 s, ten seconds after the faults. Neither was traced, nor was the change that cured the rest.

The rules for lost time also have a price, which a tester found. When one pole's clock stood still for 0.6 s, its gateways lapsed a second or two later in 10 rounds of 27:
`known_issue_a_pole_whose_clock_stands_still_for_a_moment_costs_no_failsafe`. Nothing stale is served. By reading, the pole adds the lost time to a frame only as it sends it, and so goes by younger dates in calling for renewals.
Bringing each edge's renewal forward by that much was tried, and the test still failed, so that is at most a part of the cause. It has not been traced further. What is left to try is for such a pole to say that it is stuck, so that its gateways ask a standby.
