# An area that returned from an outage ran under a stop, and closed tagged switches

**How it showed.** Hosts were cut off together with their gateways, or were down, while a stop, tags or a schedule were saved. When they returned, inverters had full power for up to 1.8 s, and tagged `hold` switches were closed for good.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Only a host that had the news warned of it. One that had missed it answered at once.

**Fix.** Before an output or a state that has been lapsed for 700 ms takes an answer, its gateway asks the host whether it has missed anything. The question goes upstream as far as the leader's board. Each controller is given any piece or bundle that it is owed, and is then told the newest revision of each of its slices. It replies once it has those, and the usual warnings go ahead of that reply. A host whose depots are silent for 750 ms tries the keepers too, one at a time.

| tried first | why it failed |
| --- | --- |
| Any keeper's board may answer | That board may have been cut off with the area. So may one that has merely pushed slices before. |
| A host checks when it hears a peer after 1.5 s of silence, and warns its gateways meanwhile | A host's call can reach a gateway first, and is enough for a local rule. And a standby hears only news, so in ordinary running it took most notes for a return, and would have kept the leader busy. |

**Tests.** `poles_that_return_from_a_cut_with_a_gateway_raise_nothing_under_a_stop_that_they_have_all_missed`, `hosts_that_return_from_a_cut_with_a_gateway_raise_nothing_under_a_tag_that_they_have_all_missed`, `an_output_that_has_long_lapsed_waits_for_its_hosts_to_catch_up_but_not_for_ever`, the three stories `an_area_that_returns_...`, and `restarted_hosts_close_tagged_switches_by_their_old_plan`.

**Cost.** After a long lapse an output returns later by a round trip to the leader, or by 1 s if no leader answers, and by 2 s if its depots are silent too. Nothing is sent while nothing has lapsed.

**What is left.** An area whose gateways return over that long before its way to the leader runs by what it has, since control must not need the keepers. So does one that was cut off for under about 2.5 s, until the news comes.

[Evidence has since replaced these time-outs](catching-up-fails-on-busy-cores.md).

**A tester of this fix** (a model) cut off an area whose rules need another's reading. Its hosts answered with the fail-safe, so nothing lapsed and nothing asked. A fail-safe that lacks some gateway now counts as a lapse. The story is `an_area_in_failsafe_returns_and_runs_under_a_stop`.
