# Measuring a bad day

## The problem

The benchmarks flattered. An episode starts only on a feeder whose inverters are all at their ratings, so a feeder in fail-safe was never counted as slow.
No gateway was ever dark, each of a gateway's links lost packets by itself, and a gateway with no `[device_links]` reached every controller for nothing.

The edge is about to be redesigned, and will be judged by these figures. So each had to meet two tests. **A system must not be able to improve it by failing,** and
**it must not name any mechanism of today's edge.** [The baseline](baseline-of-the-third-round.md) has the figures at full size.

## What each condition costs

These are simulated ordinary days of 60 s, on one grid of 100 controllers, with one condition taken away at a time. Each is one run of about 195 offered episodes, so a single
miss on a large feeder moves the weighted share by several points. They show what matters, and not by how much.

    poletop generate lakeshore --controllers 100 --seed 3 --out grid
    python3 benches/scenarios --grid grid --seed 3 --seconds 60 --no-traces --out days ordinary-day

| | never began; late | within 1 s | by inverters | in fail-safe, of servable | a gateway, B/s | healthy p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| the whole day | 1; 2 | 98.5% | 89.8% | 1.63% | 4,080 | 619 |
| links that lose apart | 4; 1 | 97.4% | 83.7% | 1.65% | 3,771 | 549 |
| no weak gateways | 0; 2 | 99.0% | 94.7% | 1.32% | 2,852 | 312 |
| no dark ones | 0; 0 | 100% | 100% | 0.005% | 3,960 | 386 |
| no stalls | 2; 2 | 97.9% | 84.8% | 1.59% | 3,737 | 468 |
| none of the four | 0; 0 | 100% | 100% | 0 | 2,091 | 195 |
| the whole day, under `curtail.rules` | 8; 0 | 95.9% | 78.7% | **10.5%** | 3,785 | 615 |

Dark gateways cause nearly all the fail-safe, although the program allows for them, and a tenth of weak gateways add 40% to everybody's mean bytes. The last row shows the old flattery:
with six times the fail-safe it has no episode over 1 s, where the first row has two.

## Offered episodes

| option | why not |
| --- | --- |
| Match the scenario's holds with the ordinary episodes, afterwards. | An ordinary episode leaves out an inverter that produces nothing, and stops waiting for one that is cut off only if it is still uncut. So both the weight and the verdict would depend on the system. Holding an inverter at 0 would excuse it. |
| Ask only that each inverter be cut within 1 s, whatever it had before. | A feeder that is just leaving its fail-safe would pass. |
| Count every true over-voltage. | How many there are depends on the control. |
| **The plant keeps offers apart from episodes.** | Chosen. Who is awaited is settled when the second is up, from the faults alone. |

One allowance was needed. A gateway is left out for 2 s after a dark spell, but its inverters then climb from their fail-safe by a tenth of the room at each round, which takes several seconds under any system.
By a rough estimate, a perfect system would have missed 1% of offers on that account, and the target is 99%. So for 10 s such an inverter need not be at its rating. It must still have a computed setpoint, and be cut in time.

## Fail-safe, of those that could be served

It is kept as spans for each inverter, less the spans in which its gateway was out of service. The old total had two holes, and this has neither. An inverter that was never written to
was not in fail-safe. And the plant asked the gateway whether it still drove an output, which it now does only if the scenario has a request that could have dropped one.

A fail-safe that the program asks for still counts. To excuse it, the reference would have to run on each moment's surviving readings. Under the tolerant program it needs more than half of a feeder to be dark.

A blackout is left out until 10 s after the power returns. That could have been a rule about restarts, but it is an event, `leave_out`, so that anyone can see in the file what was excused.

## One radio

The first experiment gave all of a gateway's links one Gilbert chain, stepped by each packet. On cellular links, whose losses are not in bursts, that is the same as no shared radio at all:
two copies that leave together for two hosts still fail apart. The redesign leans on just such copies. So the chain now steps once for each millisecond that has packets, and those packets share a fate, as in an LTE subframe.
This is harder than the experiment from which the targets were drawn.

A loss is still counted in blocks and not in time, so a sender can use up a burst by sending more. Fades of a given length would close that, but harsh links are defined by packets, and it costs bytes, which are also a target.

## Wired gateways

Their packets to other controllers could have gone through the relay and the simulator's transport, which would have meant writing it twice. The plant has a second copy of the link model for them, which both drivers
keep up to date. The price is that a pole's cap is applied to the two kinds of traffic apart. No benchmark has both wires and a cap.

## Which host failed

`fault_hit` goes by the grid's `controller` columns, which name today's first hosts and will not once trees are flat. The host in `writes.csv` names only the lowest part, and traces are optional and
belong to today's edge. So the report asks the same build's compiler. Only failures that began within half a second before the episode count as a first host's, or else episodes that came long after the failover would dilute the p99.

`field-faults` aims its episodes by the same columns. If a new plan puts hosts elsewhere, its count falls below 100 and the table says so. `field-first-hosts` times an episode on every feeder of each victim's area, and needs no such knowledge.

## Bytes

Means used to include the closing freeze of 8 s, so a shorter run looked cheaper. A gateway's bytes now stop at that freeze, and `busy` and `field-churn` have none. That makes these figures higher than earlier ones for the same code.

## Central

Straight from its gateways it uses datagrams, on the very same links. Through forwarders it uses TCP, which had no loss at all. The proxy now holds back each segment that the link model loses for two round trips, which is the soonest
that Linux would probe. A real timeout is at least 200 ms and doubles, so this still favours Central. In a blackout its gateways only fall silent, and need no permit when they return.

## The fault search

Of the first 200 seeds from 40,000,000, six failed. Two were faults of the draw, and it was changed before any seed was named. One had a wire that was itself harsh, which made a path of four harsh hops. The other lost 1% of a slow meter's
readings, so that some reading was always missing and no lull came. The other four were relapses on harsh links, which today's edge also has in the older ranges.

Every earlier benchmark's file is unchanged byte for byte. `storm.toml` and `bad-links.toml` give the same writes and faults as before.
