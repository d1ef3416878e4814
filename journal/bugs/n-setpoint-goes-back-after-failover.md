# After a failover a device got its last setpoint again

**How it showed.** Readings only stepped up, and a pole was paused or killed. About once in 50 failovers a device got 125, then 126 from a standby, then 125 from
the pole, and then 126 again. A cut was so undone for up to 0.4 s. Loss of 3% did the same.

**Found by** a tester, on real processes.

**Cause.** Two hosts' frames are compared by their oldest readings. That does not show that one has every reading of the other, and each is right for some cut.

**Fix.** Each frame has a digest of the hosts that computed it, its *route*. A gateway remembers the values that each leased output has left in the last 2 s.
Unless an answer's own route made every change since, it may bring one of those back only if all its readings were taken after that value was left.
Until then the present value stays, and the gateway asks its scope for such readings.

At first any answer that covered more gateways overrode that, and so did the end of the lease. The outside check found writes that went back by both ways, in three schedules of six.
In a scope that spans the grid, a gateway that rejoined anywhere turned the rule off for every output.

The check then saw one more value come back, for 1 ms, while three hosts served a site whose gateway had just restarted. That run could not be traced, but reading showed two more holes.
A value was forgotten if the answer that replaced it lacked more gateways, even when that was not why they differed. None is forgotten now.
And only the route of the present value was compared, so a host that was behind could give one new value and then go through the old ones.
A tester then saw a value come back as a put handed over, since each plan began with no memory. The values now belong to the output, and another plan counts as another route
(`a_new_plan_takes_an_output_back_to_its_last_value_only_on_readings_from_after_the_change`). So a fact that undoes a change of the last 2 s can take a trip round the tree longer.

Holding back every change from a new route would slow each failover by a trip round the tree. Holding back every return, by any route, would delay a cut that is needed again by over a second.

**Cost.** A frame has up to three more bytes. A value that truly returns within 2 s, just as hosts change, waits for a trip round the tree, and if the lease ends meanwhile the device has its fail-safe.
A total that was short of a gateway for under 2 s stays for one more trip round the tree when that gateway returns.
Another host can still give a value from older readings that the device has never had. That is a right answer, and no repeat.

**Test.** `no_change_of_hosts_takes_a_device_back_to_its_last_setpoint`, and `another_host_takes_an_output_back_to_its_last_value_only_on_readings_from_after_the_change`.
The first two holes have `a_gateway_that_returns_brings_a_value_back_only_on_readings_from_after_the_change` and `a_value_that_was_replaced_does_not_come_back_as_the_lease_ends`. The check's shortest schedule, which had 174 such writes, then had none.
The last two have `a_value_does_not_come_back_after_one_from_an_answer_that_lacked_a_gateway` and `a_host_that_is_catching_up_does_not_take_an_output_through_its_old_values`.

**Open.** A tester found the price of counting a plan as a route. On harsh links, with a cut that came and went each second, 4 of 30 unrelated facts caused a moment's fail-safe. On standard and cellular links none of 400 did.
Answers are 1.1 s old there, so the wait outlasts the lease. Giving way as the lease ends is what the first fix did, and it took devices back to old values, which is worse. Nothing else was tried.
`known_issue_a_value_that_returns_just_as_a_new_plan_comes_costs_no_failsafe_on_slow_links` shows it.
