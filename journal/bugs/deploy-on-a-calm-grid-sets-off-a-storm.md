# A deploy on a calm grid set off a storm that fed itself

A tester (a model) who wrote none of the code found it: row F2 of the list of a79917ef. The storm now ends by itself, but [the row is not closed](#still-open).

**How it showed.** With 300 controllers on six cores, one deploy cost 80,000 to 120,000 inverter-seconds of fail-safe and broke promise 1. The grid sent 14,000 datagrams a second when calm. From the deploy on it sent 100,000 to 140,000, which is all that those cores can carry, and it never stopped. Its cold start took 19 s in the same way.

**How much was the rig's.** The plant and the controllers took about half of the cores each, and no thread of the plant was full. The rig supplies the shortage: gateways that would each have a processor share these. That the shortage lasts is the product's fault.
The simulator now has `Options::datagrams_per_s`, one queue for all datagrams, with no plant thread at all. With 241 gateways and room for ten times their calm traffic, a79917ef never came under control.

**Cause.** Every rule for a lost packet also fired for a late one. A child asked all four hosts at each round trip, and each late echo showed a later frame to be overdue. Each host that was asked began to call every child, and then answered it too.
As round trips grew, frames went to up to four hosts and answers went three times. The old edge sent less when a node was strained, but the edge of twins never looked at that.

**Fix.** A node judges the queue that its packets wait in (`link/load.rs`), and each edge's schedule follows that. [The manual](../../crates/edge/protocol/README.md#times-and-traffic) has the table. Three smaller rules go with it:

- A gateway that has just begun a plan waits 500 ms before it asks every host. The first host waits 400 ms before it calls one.
- When every echo is late, a better host's counts if it is within a tick of the first. Gateways were otherwise scattered over all four hosts, and each of those then mirrored and called.
- An overloaded gateway promises its next frame for when it will really send it.

**Tests.** `a_deploy_on_a_machine_that_is_short_of_time_costs_no_failsafe` and `control_and_the_usual_traffic_are_back_five_seconds_after_every_link_has_been_slow`.
The second fails if no queue is ever judged. The first passes on the three smaller rules alone.

## What each step gained

Simulated, with 241 gateways, room for 8,000 datagrams a second, and one draw each. Each row adds to the one above, and all have the [reserve](../reserve-in-the-lease.md). The figures are inverter-seconds of fail-safe.

| | cold start | a deploy |
| --- | --- | --- |
| none | never ended | 12,306 |
| fewer tries, copies and calls when strained | 9 s | 4,317 |
| a late echo starts no try | 10 s | 1,647 |
| a queue is also judged by the link's quickest round trip | 10 s | 1,832 |
| a quiet start to a plan, and later calls | 8 s | 0.3 |
| as it stands, with two lengths of queue | 9 s | 0 |

The quiet start alone did nothing for the storm (11,297), though with room to spare it took a deploy's second from 10,100 packets to 8,300. The reserve alone made the storm worse: with room for 10,000, from 261 to 4,474.

## What failed

- **One level of strain, at twice the link's round trip.** It cured the storm. But links that had merely become long could not fail over for seconds, and crowded poles on harsh links lost leases. Both need their copies.
- **One level, at 500 ms over the link's own.** That kept the copies, and came too late: a deploy cost 1,129.
- **A long queue on harsh links.** Seed 20000004 then converged late in 9 draws of 10, against none: with runs of loss, a lease needs its second copies. There a queue now counts as short.
- **Holding renewals back without changing the time that was promised.** Every host then called every gateway.
- **Doubling the gap between tries,** and **calling no child that was heard within a lease,** each changed less than one draw differs from the next.

## Cost

None while nothing queues. A new plan whose first host is dead has its first answer about 0.2 s later. An overloaded host gives a dead gateway up 1.4 s later, after two calls, which costs its neighbours a moment's fail-safe, and an overloaded child tries only one other host a second.
If every link becomes 700 ms slower for 3 s and there is room for any traffic, the old flood saved some leases: that cost 475 inverter-seconds with the reserve alone, and now costs 1,178, against 989 at a79917ef.

## Still open

On real processes, with 300 controllers on six cores. Other builds and tests shared those cores, at a load average of 100 to 200 on 32. Each figure is one run.

| | inverter-seconds of fail-safe | the plant's lag at p99, ms | broken |
| --- | --- | --- | --- |
| a79917ef, seed 9101 twice | 117,940; 118,940 | 3,090; 1,671 | convergence, and in force |
| with a first form of this fix, seed 9101 twice | 2,619; 3,003 | 327; 319 | none |
| with [areas in turn](../areas-begin-in-turn.md) too, seeds 9101 to 9103 | 2.4; 0.3; 3,929 | 82; 111; 347 | in the third, 6 outputs were not on the new revision in time |
| with longer turns, and [quieter plans](saves-keep-twenty-plans-at-work.md), seeds 9201 to 9203 | 0; 0.5; 400; 484; 815; 1,898; 2,170; 2,206 | 80 to 353 | in at least one, 4 outputs were not on the new revision in time |

None was made on an idle machine. In a profile of one of the last, the calm grid took 3.5 of the six cores, and the plant took 2.4 of those. The deploy filled all six for 3 s, with no one function over 2% of that.
In two others, lapses came in runs of neighbouring feeders, 2.5 to 4 s after the deploy, and were longest on the feeders of 195 gateways.

Row F10 was thought to be the same bug, and had causes of its own. The outside check's `queues` with seed 968 and `absent` with 972 now keep every promise on five cores. `slow` with 962 still broke P12, in `slow_gateways` alone.

[A later entry](the-first-delay-of-a-deploy-multiplied-its-traffic.md) goes on from here.
