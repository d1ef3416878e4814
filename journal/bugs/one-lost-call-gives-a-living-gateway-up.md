# One lost call gave a living gateway up

Found by a tester (a model) who wrote none of the code, in simulation with seed 79001446: a part of row V3 of the list of a79917ef. On harsh links a limit was 2% too high for 0.23 s, though the gateway had lost no packet.

**Cause.** A gateway had 500 ms to reply on any link. The second call goes after 200 ms, so with a round trip of 350 ms its reply was always too late.

**Fix.** It has at least the time of a second call and the longest round trip (`protocol/src/host/waiting.rs`).
With that alone the scenario left out another gateway. So a frame that comes under any other plan, after a call, now counts like a reply with no frame, and prolongs the wait.

**Tests.** `a_gateway_on_a_long_link_has_time_to_reply_to_a_second_call` and `a_gateway_that_misses_its_calls_is_waited_for_while_it_is_heard_under_another_plan`.
The scenario now has no omission, though its timing has moved. It still fails, for a fail-safe of 93 ms.

**Cost.** None where a round trip takes under 230 ms. On longer links a dead gateway is given up as much as 220 ms later, which may end its neighbours' leases.
