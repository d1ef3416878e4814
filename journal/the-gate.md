# The gate between the two edges

[Twins](twins-model.md) may replace the edge whose standbys sleep only if they break no more promises in the search, and are no worse on harsh links, with 3% failing, or on `two-teams`. If they are still worse after a real
effort, the old edge stays, with two hot hosts.

**The decision: go on with twins, but do not switch yet.** They pass two of the four conditions by a wide margin, and fail the other two. Their code is on the branch `twins`, with gateway parts and flat trees.

## Real processes

Lakeshore on 300 controllers, for 20 s, on an idle machine with 32 cores. The builds took turns, on seeds 8201 to 8203. The old is `c637b822`. The new is `669a2a73`, and has [flat trees](flat-trees.md) and [gateway parts](gateway-parts.md) too,
so this does not say what twins gain by themselves.

    benches/run --with BINARY --size 300 --seed SEED --seconds 20 field-faults harsh-field two-teams

| | old | twins | |
| --- | --- | --- | --- |
| `field-faults`, p99 in ms: healthy | 108, 108, 108 | 58, 56, 57 | |
| hit by a failure | 946, 366, 457 | 75, 60, 63 | passed |
| the worst of those | 1,831, 385, 1,028 | 91, 99, 73 | |
| MB between controllers | 35, 36, 38 | 147, 157, 156 | four times |
| `harsh-field`, p99 | 1,152, 1,120, 1,126, all void | 519, 420, 500 | passed |
| its time in fail-safe, % | 4.1, 4.0, 4.1 | 0.01, 0.53, 0.31 | |
| `two-teams`, median | 50, 50, 50 | 163, 151, 151 | **failed** |
| its p99 | 62, 60, 93 | 324, 357, 331 | |
| its busiest board, kB/s between controllers | 97, 100, 100 | 305, 325, 295 | |

A first host had failed in only 36 to 44 episodes of each run of twins, where the benchmark asks for 100. Once each, twins' gateways used 317 B/s when calm and 789 when busy, with 45 µs for a packet. Those scenarios,
and `field`, were cut off by a time limit in every other run.

`two-teams` is slow because its cap makes the grid one scope, with one count of news. Each feeder's news then spends every child's tokens. In one simulated run, counting as news only what leaves the child's own firm band took the
worst reaction from 260 ms to 57. No test has run on that.

## The search

Both builds have the check [`omission`](judging-omissions.md), and on these seeds the deep trees. The old is `ddabb69a`, and the new `8add8d95`. Each thousand has 150 seeds from 4,200,000, 450 from 21,200,000, and 200 each from 31,200,000 and 41,200,000.
Twins ran the fifth to the seventh thousand, and were stopped there, since they had failed.

| seeds that failed | old, of 20,000 | old, of those 3,000 | twins, of the same |
| --- | --- | --- | --- |
| a relapse on harsh links | 179 | 25 | 19 |
| any other miss of promise 1 | 41 | 7 | 8, one with a wrong value |
| a value that lacks an optional reading for no cause | 10 | 1 | **40** |
| a change not in force in time | 0 | 0 | 1 |
| promise 2, each with clocks that stand still | 4 | 0 | 1 |
| `phantom` | 1 | 0 | 0 |
| in all | 235 | 33 | **69** |

## Why not two hot hosts

That was simulated before, on flat trees: 178 ms through a failure, against twins' 60 to 75 here, for twice a gateway's bytes. It would also keep every special case of the old edge.
Twins' two failures have had one round of work between them, which is not yet the effort that the gate asks for. If they last, two hot hosts are still the way back.
