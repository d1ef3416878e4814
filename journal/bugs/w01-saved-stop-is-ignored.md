# W1: a saved emergency stop was ignored for good

**How it showed.** A bus was added to the grid model before its gateway was installed, and a stop was then saved. Forty seconds later the inverter was still at full power under revision 1, and
`status` showed nothing amiss. Any change that made an output need a gateway which was not running did the same.

**Cause.** When an answer says fail-safe for want of a gateway, the output waits until its lease is about to end, since the gateway may yet be heard. That rule was written for one plan. With two, the old plan
went on renewing the lease that the new one was waiting for. The rollout's limit of 4.3 s guarded only the branch above it. Its test gave the new plan a value, and never a fail-safe.

No judge saw it, because every fault of the search ended within 6 s, and promise 1 is judged only when all have.

## The kind

The fault was one of several ways in which an old plan could go on, each with its own wait or with none. These are all with a leader:

| the new plan | the old one lasted |
| --- | --- |
| says fail-safe for want of a gateway | for good |
| gives no answer, or only late ones | for good |
| is half delivered, because a site is cut off from its depots and still computes | for as long as the cut |
| lacks a site that said so and then died | 30 s |
| lacks a gateway that is looking for its hosts | for as long as it looked |
| is still being joined by gateways | 10 s |
| is one of a stream, at a gateway that is strained and wants only the newest | for as long as the stream |

## Options

1. **Add the rollout's limit to that branch.** It is one line, and cures only the first row.
2. **One deadline, whatever the answers say.** That cures every row. But a half-delivered plan then sends its scope to fail-safe when the keepers die, which
   [was a bug of its own](n-half-delivered-revision.md), and has twenty tests.
3. **A sealed activation,** sent by the leader once a plan is delivered or after 2 s. That is the right design, but it needs a new message, a frame field and work in the keepers.
4. **One deadline, which those waits may pass only while there is no leader.** A gateway cannot see a leader, but it can already ask one for a sealed answer to a fresh number: a permit. This was chosen.

The rule is in `rollout.rs`. At the deadline the output's floor is raised and what the old plan has granted is void, so no branch of `Leaf::serve` can hold on to it. It then has the new plan's answer, or the new plan's fail-safe.
Each plan has its own deadline, so later saves put nothing off. The wait for joiners and two durations are gone.

Asking for the leader is a new state, so a second engineer looked for a more general rule, and found none short of option 3. The permit is an ordinary one of a running gateway: it brings no silence, and touches no command.
A gateway asks only if the plan is half delivered or silent after 2 s, so a dead gateway costs the keepers nothing.

## Wrong guesses

- **4.3 s was thought to be short enough.** It left 0.7 s for the assignment to come. With an area's first depot cut off that took 0.71 s, and the first new test failed by 11 ms. The deadline is now 3.5 s.
- **A lapsed output was at first written its fail-safe again under the new revision.** The value was the same, and two older tests rightly refused the extra write. It is written only if the fail-safe has changed.
- **The deadline alone turned a delay into a fail-safe** when both depots of an area died in mid-delivery, since poles waited 7 s before they turned to the keepers. A controller that knows of a newer slice now
  does so once its depots have ignored two polls, and the plan is whole before the deadline.

## Cost

A living gateway or site that is over 3.5 s behind its neighbours now costs them a fail-safe, where it cost a delay. With no leader nothing has changed, but that a waiting gateway checks in twice a second.

These are single simulated runs of 22 s, with 200 controllers, 2,000 gateways and one deploy. They show that a healthy deploy brings no storm of permits.

| links between controllers, and to gateways | permits for the deploy | inverter-seconds in fail-safe, before and after | in force, before and after |
| --- | --- | --- | --- |
| standard, standard | 0 | 0; 0 | 0.8 s; 0.8 s |
| harsh, standard | 0 | 43; 9 | 2.6 s; 2.4 s |
| harsh, harsh | 269 | 7,975; 9,777 | 4.4 s; 5.2 s |

The last row's rise looked like a cost of the shorter deadline, but seems to be luck. Eight draws of a grid of 30 controllers on the same links had means of 1,302 before and 1,288 after, with a range of 850 to 1,940.

While a scope lacks a gateway, each plan of a stream of facts runs for its 3.5 s, so several run at once. With a fact every 0.45 s, a tester saw a healthy feeder of the same scope fail safe. The cause was [a stalled gateway](n-one-stalled-gateway-slows-its-pole.md).
On very slow boards [the stream alone does it](n-stream-of-facts-on-busy-boards.md), which is open. The same tester found [a value that lacked a living site](n-new-plan-lacks-a-living-site.md), which is fixed.

If the leader dies just after a save, the change is in force in 3.5 s wherever it was delivered whole. Where it was half delivered, or not at all, it waits for the next leader, and then for up to 3.5 s more. With no quorum that has no bound.

## The check

`in_force` fails an output or state that stays on an older revision for over 5 s while a change that concerns it could reach it, or 10 s on harsh links. A revision alone does not say whom a change concerns, since plans that it
does not touch keep theirs. Asking the compiler would have made the judge trust it. So an output is concerned if it is ever given a plan or a write of that revision, or if the reference gives it something else than before on the same readings.
The second needs no traces, and finds a change that never arrives at all.

The record does not say who led, so the check counts no time while an outage may have been in the way. That hides a change that is slow because two of an area's substation controllers are out. Its poles then turn to the keepers only after
7 s, unless a neighbour shows them that they are behind.

Its first 1,500 seeds had four false alarms, of two kinds. A keeper that was back with an empty disk was taken to vote while another was dead. And a gateway that restarted with an old disk, long after a change was in force, was blamed for all the time between.

Seeds from 30,000,000 keep gateways away through a run of changes. With the old gateway the check failed 6 of the first 40, three of them for as long as the gateway was away.

**Tests.** `sim/in_force.rs` has the promise. In the gateway's `rules/leases.rs`, `a_new_plan_that_lacks_gateways_is_in_force_within_five_seconds_whatever_it_says` and the three after it have the rows above.
With the planted bug `old-plan-renews-the-lease-that-the-new-awaits`, that test fails, and so do both of the simulator's.

## The search afterwards

With both new checks, 5,800 seeds were run as the fixes went in: 2,600 from 30,000,000, 2,200 from 20,000,000, and 1,000 of the earlier ranges. The last 1,600 were on the finished code, and neither check failed any of those. In all 44 failed:

| seeds | what |
| --- | --- |
| 34 | Promise 1, by a fail-safe or a first write that came late. Of the same 1,200 seeds from 20,000,000, 13 failed with the old gateway and 6 with the new, so this is no worse. |
| 4 | The false alarms above. |
| 3 | The search added an inverter whose name was taken. |
| 2 | Promise 2, by 7 and 57 ms, where [clocks stand still](n-clock-that-stands-still.md). 20000331 and 30001374 fail with the old gateway too. |
| 1 | [A reversal](w02-setpoint-came-back-when-hosts-swapped.md), which is fixed. |
