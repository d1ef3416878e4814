# With 1,000 controllers on one machine, `quarter-core` has many fail-safes again

**How it showed.** Each row is one run of `benches/run --seconds 20 quarter-core`, on 32 cores. Traffic came back to normal after the failures in all of them.

| code | seed | inverter-seconds in fail-safe | the plant's lag at p99 |
| --- | --- | --- | --- |
| d55af29 | 562764 | 2 | in time |
| d55af29 | 830972 | 3 | in time |
| d39087b | 327624 | 661 | 85 ms, so the run is void; the machine was not idle |
| 8a4775ea | 830972 | 2,055 | 883 ms, so the run is void; the machine was idle |

With seed 830972 on 8a4775ea, `deploy` and `field-faults` had no fail-safe and broke no promise. The reactions that a fault hit took 443 ms at p99, against a target of 400.

**Found by** a review.

**Cause.** The failures had nothing to do with it. In a second run of 8a4775ea, with 530 inverter-seconds, all but two fail-safes came before second 3, and the first failure is at second 5. The cold start had outlasted the 20 s that a run waits for it.
The first deploy was answered after 11.7 s on d55af29, and after 16 to 20 s on each of eight commits from d39087b on. Those that were in force within 20 s had under 5 inverter-seconds.

The compile takes 1.9 s of a core on both, and so nearly 8 s here. We then measured each thread of the keepers, in a start of 800 controllers. Since [an idle gateway's search stands](n-idle-gateway-waits-for-its-hosts.md), the first save finds a request from every gateway,
by way of each of three depots. The leader made all those permits in one entry and sealed them in one turn, which takes seconds on such a board. The answer to the operator came six seconds after the save. Another keeper seems to have taken office meanwhile, since it did the same work again.

**Fix.** An entry has at most 1,024 permits, and the relays take turns. While there is such a backlog, a request that has been answered by way of one depot is not answered by way of the others, unless the gateway asks again.

**Cost.** When over 1,024 requests wait, each further 1,024 take another entry and at least 40 ms, and a permit that is lost is not made good by another depot's copy until the gateway's next check-in.

**Test.** `the_permits_of_a_whole_grid_are_granted_in_turns_and_mostly_once` and `a_controller_that_floods_the_leader_with_requests_holds_up_no_others`.
In one more start of 800 the leader stayed in office, and answered after 15.9 s, where it had taken 18.1. That run was void, since the machine was busy, and the deploy was in force only after 22 s.

**Open.** The start still takes over 20 s at full size. In one run of 398f16fe the first deploy was in force after 21.3 s, with 232 inverter-seconds in fail-safe, and the run was void. Before the save, check-ins and searches take a third of the leader's board from its compiler, and afterwards the permits need about a second of a core.
That is [C17's slow cold start](c17-cut-area-and-cold-start.md), which has the test.
