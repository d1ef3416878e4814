# The first delay of a deploy multiplied its traffic

This is what was left of [row F2](deploy-on-a-calm-grid-sets-off-a-storm.md), which a tester (a model) who wrote none of the code found. It is narrower now, and [still open](#still-open).

**How it showed.** A simulated grid of 1,200 gateways sends 7,000 datagrams a second. With room for 30,000, one deploy cost 16,000 to 20,000 inverter-seconds of fail-safe and broke promise 1.

**Causes and fixes.** They come from a log of every message.

| cause | rule |
| --- | --- |
| An echo had about 50 ms to spare, and a host's call 12. A gateway then sent 14 packets in 0.3 s, and needed five round trips to see a queue. | Gateways and their hosts wait longer by twice the delay of their latest round trips, up to 500 ms. |
| A queue looked like a long link, so frames went to two hosts on every tick. | A delay that comes with a change of plan is taken for a full link. Renewals then go twice a second, to one host. |
| Each twin that was asked for an echo called every gateway. | On a full link it leaves that to a better twin that is at work. |
| An overload lasted 2 s longer than its queue, and lost frames were hardly repaired meanwhile. | During a change it ends with the delay. |
| Each gateway checked in with four hosts at once, only to raise its claim's revision. | If its outputs and fail-safes are the same, it tells one at once and the rest 600 ms apart, or once its queue has drained. |
| Hosts reminded gateways of a plan that they had, or that was on its way. | A frame of the new plan ends the reminders, and none goes by itself on a full link. |
| A gateway that had left the old plan was taken to have lost its host, and was answered and called for seconds. | A frame that says it has left ends its use of that host. |
| A new plan's first answer takes over 500 ms in a tree of two levels, so its gateways asked every twin. | They wait 1 s for a host that served the last plan. |
| Areas began 0.7 ms apart for each gateway. | They begin 1.4 ms apart, within the same 2 s. |

Two more are of a cold start. Each gateway was sent some thirty assignments, and now a check-in that crossed one in a queue gets no other. And a queue that drained slowly was taken for a long link, whose copies kept it full.
With 241 gateways and room for 10,000, the last fail-safe of twelve starts came at 5.7 to 11.2 s, and now at 4.4 to 5.3 s.

The plant also uses the simulator's allocator now. That is a change to the rig, and its gain was not measured.

**What they gained.** The least room in which two draws of that deploy cost no fail-safe went from over 30,000 datagrams a second to 17,000. That was measured on an earlier form, in which claims waited longer and no change was needed for a link to count as full.

**Test.** `a_deploy_on_a_machine_with_room_for_under_four_times_the_calm_traffic_costs_no_failsafe`. Its machine has no limit during the start, which did not settle in that room.

**Cost.** After a late round trip, a dead host is noticed up to 500 ms later. A change to a grid of under 3,000 gateways is in force up to 1 s later.
A gateway's later hosts learn its revision up to 1.8 s later, or after a queue. If within that time it loses its disk, the leader and the hosts that it has told, and two others lack the new slice, it writes its usual fail-safe under the old revision.

## What failed

- **Leaving the claim to the routine check-in.** That window was then 20 s, and `a_start_with_an_empty_disk_and_no_leader_writes_no_failsafe_of_a_plan_that_it_had_left` failed.
- **Taking any delay on a quick link for a full one.** Failover then cost a fail-safe in 3 draws of 12, two seconds after links had become long.
- **Waiting longer between controllers too.** Packets that were merely held back delayed a failover to 1.6 s.
- **A first try to one other host,** and **no moves before a plan's first answer.** Both saved traffic, and tests of failover and of false alarms failed with them.
- **A growing gap between tries.** It did no better than none.

## Still open

On real processes, with 300 controllers on six cores, and a load average of 60 to 90 on the machine's 32. Each figure is one run, in inverter-seconds of fail-safe.

| | | the plant's lag at p99, ms | broken |
| --- | --- | --- | --- |
| before, seed 9101 | 73,277 | 1,891 | convergence |
| with claims left to the routine, seeds 9101 and 9102 | 0; 0.5 | 59; 123 | none |

A plant that is over 20 ms late makes a run void. With room for under about twice the calm traffic, a simulated deploy still ends in a storm that outlasts the run, since two plans run side by side.
