# C8: a storm kept itself going after its cause had ended

**How it showed.** Two ways. Poles whose links to gateways carry 256 kbit/s sent seven times their usual packets for good, and missed promise 1 in 8 runs of 8.
And on real processes, three deploys in a second put 4,000 inverters in fail-safe for over 20 s, or for good, once their gateways had fallen behind.

**Found by** a review.

**Cause.** We logged every message of both, and counted them by kind and by second.

On the full link, a pole talks to all its gateways at one moment, so its own burst queues for longer than a timeout. The pole repeated its calls, and the gateways
woke its standby, which is a pole too, and whose burst did the same. Only late datagrams from *controllers* were strain, so nothing held back.

After the deploys, five things grew when the gateways were late, where the calm is 4,000 messages a second and the storm was 50,000:

- Each gateway wanted all four plans, since no new one could serve it yet.
- Late replies looked like silence, so it asked all four hosts for each plan.
- It checked in faster for having no reply, up to 19,000 times a second in all.
- Each new part called all its gateways every 70 ms, though they had not read their assignments yet.
- The test plant read every socket before it sent anything, so its gateways were silent for seconds, and nobody told them that they were late.

**Fix.** A node measures the queue. Four late replies in a row from gateways stretch its timeouts, and sixteen slow round trips strain it. Between a site and its gateways a timeout
allows for the slowest recent round trip. An edge is thrifty if any host within its reach is strained. A strained node asks no standby while replies still come. A strained gateway
wants only the newest plan and the one that its leases rest on, and checks in each 2.5 s, as any gateway does with a host whose receipt says that it is strained. Calls to a gateway that may lack the plan back off, and a gateway that does not want a
host gets nothing twice from it. Routine check-ins are spread over 5 s. The plant reads its sockets in turn for 2 ms at a time, and tells its gateways of the backlog.

Sending gateways no second copies while a queue is seen failed: it doubled the fail-safe on harsh links. Timeouts of three times the mean on *every* link failed: a pole that was cut off, on links that hold packets back, then took up to 1.17 s to be replaced.

**Cost.** Failover from a gateway is slower on a link that has lately queued: a timeout can be four times the mean round trip, where it was 1.5. A strained node takes
700 ms, and twice the delay that it has seen, to give a dead host up. A gateway may learn of an assignment or a permit 2.5 s later after an overload. A receipt has one more flag.

**Test.** `a_link_that_has_been_filled_empties_again`, `a_strained_node_asks_no_standby_while_late_replies_are_still_coming`,
`a_gateway_that_is_behind_wants_only_the_newest_plan_and_the_one_that_its_lease_rests_on`, `late_replies_from_gateways_stretch_timeouts…` and `a_slow_plant_reads_its_gateways_in_turn…`.
On the full link, traffic came back to 1.3 times that with no cap. Later fixes raised that to 1.85, over 30 draws, against the test's limit of 2. A log of every note showed why. Since [C14](c14-harsh-links-to-gateways.md) a gateway
repeats an ask four times in a timeout, and a pole's replies to 27 gateways queue for longer than that. So each renewal took three asks and three replies. A gateway of a crowded pole now repeats a quiet ask only
once a tick (`a_gateway_of_a_crowded_site_does_not_repeat_a_quiet_ask_within_a_tick`), and traffic is 1.35 times that with no cap, over six draws. After the deploys the plant is 2 s behind at worst, and has caught up within 5 s. That cost 5,189
inverter-seconds in fail-safe, where it had cost 85,760 (one run each, on a busy machine).

**Since.** On the full link about one draw in a hundred still had a moment's fail-safe. A gateway of a strained pole had time for only two asks in a lease, so two lost packets ended it.
It now asks once more when its answer is 1.75 s old, which is at most one more packet for each answer. Three draws that had failed then passed, and so did 100 others. The test is `a_gateway_asks_once_more_before_its_leases_end…`.

**The last call, again.** The first case then missed promise 1 in one of its eight draws, by a fail-safe of 30 ms some seconds after the start. No fix had caused that: over 30 draws d39087b missed it in four, and 8a4775ea in two.
The last call was made only while an ask was unanswered. A strained pole often replies with nothing fresher, and if its next answer was then lost, the gateway did not ask again until its leases had ended.
It now makes the last call in either case (`a_gateway_makes_its_last_call_though_its_host_has_replied`), at the cost of that one packet. One draw in 100 still missed the promise, when a pole lost touch with one gateway
and a standby's answer was lost too. That is what is left of [a start that fills a crowded pole's link](n-crowded-poles-on-harsh-links.md), and `known_issue_c08_a_start_on_narrow_links_converges_in_time` shows it.

**At full size.** On commit d55af29, with 1,000 controllers on real processes, `benches/run quarter-core` recovered by itself: 3 s after a failure healed it sent 0.93 times its usual packets.
It had 2.04 inverter-seconds in fail-safe, in an area whose poles were nearly all down or cut off. `benches/run deploy` caused no fail-safe. Neither was void, or broke a promise. Each is one run, with seed 562764.

On d39087b, with seed 327624 and 20 s each, `deploy` and `field-faults` had no fail-safe and broke no promise. In the second, the reactions that a fault hit took 482 ms at p99, against a target of 400. **`quarter-core` was void:** the plant ran 85 ms late at p99, on a machine
that was not idle. It recovered, to 0.76 times its usual packets, but had 661 inverter-seconds in fail-safe.
