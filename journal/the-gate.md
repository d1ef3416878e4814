# The gate between the two edges

[Twins](twins-model.md) may replace the edge whose standbys sleep only if they break no more promises in the search, and are no worse on harsh links, with 3% failing, or on `two-teams`. If they are still worse after a real
effort, the old edge stays, with two hot hosts.

**The decision: switch, at the second attempt.** Twins fail half as many seeds, and are quicker in all three benchmarks. They are not better in every way: see [what is worse](#what-is-worse).

## The second attempt

Since the first, [news goes only to those whom it concerns](news-and-bytes.md), [a child is given up only once it is silent](giving-up.md), [deep trees have more slack](slack-in-deep-trees.md), and [a plan is delivered before it begins](activation.md).

The old is `c637b822`, and the builds took turns on an idle machine with 32 cores, for 20 s each. The new is `99e91b5f`, with seeds 8411 to 8413. For `two-teams` it is the earlier `d49fd279`, with 8401 to 8403.

| | old | twins |
| --- | --- | --- |
| `field-faults` on 1,000 controllers, p99 in ms: healthy | 108, 109, 109 | 57, 57, 57 |
| hit by a failure | 398, 366, 408 | 63, 60, 59 |
| the worst of those | 473, 373, 695 | 63, 62, 61 |
| episodes in which only a first host had failed, where 100 are asked for | 107, 115, 129 | 36, 44, 42 |
| inverter-seconds in fail-safe | 0.5, 1.8, 0 | 0, 0, 0 |
| a gateway, B/s | 1,304, 1,308, 1,326 | 771, 789, 803 |
| the busiest board, kB/s on all its links | 251, 240, 259 | 166, 162, 164 |
| MB between controllers | 38, 39, 49 | **194, 196, 238** |
| µs for a packet | 65, 64, 65 | 52, 53, 56 |
| the median controller, MB | 9.3 | **10.6** |
| `harsh-field` on 300, p99 | 1,087, 1,301, 1,226, all void | 620, 609, 399, **the last two void** |
| its time in fail-safe, % | 3.4, 3.7, 3.9 | 0.8, 0.4, **4.0** |
| `two-teams` on 300, p99 | 59, 65, 58 | 51, 64, 50 |
| its inverter-seconds in fail-safe | 0, 0, 0 | 0, **121, 0.1** |

In the run with 121, the machine's cores waited 315 s for their host, against 32 to 112 in the others.

The search ran all 20,000 seeds on `50299f1b`. Failures among the first 10,000 had been used for tuning, and the rest were new.

| seeds that failed | old | twins |
| --- | --- | --- |
| a relapse on harsh links | 179 | 59 |
| any other miss of promise 1 | 41 | 40 |
| a needless fail-safe | 0 | 3 |
| a value that lacks an optional reading | 10, of which today's judge excuses 3 | 2: 21200318, 41202578 |
| a change not in force in 5 s | 0 | **9** |
| promise 2 | 4 | 4: 31201124, 31201476, 31203245, 41202220 |
| `phantom`, a fault of the simulator | 1 | 0 |
| promise 4 | 0 | **2**: 21201083, 31201120 |
| in all | 235 | **119** |

One change of timing, `6162f023`, came after the search, and so did the first fix below.

### What is worse

- **Promise 4.** Seed 21201083 was new with twins, and [is fixed](bugs/n-idle-gateway-writes-under-an-old-plan.md). Seed 31201120 repeats a command just after its output is declared `hold`, and is open and untraced.
  The old edge has that too, in 9 of 24 other draws of its scenario, against 20.
- **Changes in force.** Eight of the nine took 5.0 to 6.1 s, and 21203762 took 14 s. None is traced. Delivering a plan first can take 1.5 s of the 5.
- **Lasting fail-safes.** Seeds 21204173, 21206502 and 31201004 had not converged after 15 s. The first two fail on the old edge too.
- **Harsh links** were in fail-safe 0.01 to 0.53% of the time at the first attempt, on other seeds. We suspect that the repeats which were added since fill a large feeder's 256 kbit/s, but have not looked.
- **Mirrors** cost five times the bytes between controllers.

Two of the four misses of promise 2 are the stated limit of clocks that stand still. The other two were not traced.

## The first attempt

Twins passed two of the four conditions by a wide margin, and failed the other two.

### Real processes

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

### The search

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

### Why not two hot hosts

That was simulated before, on flat trees: 178 ms through a failure, against twins' 60 to 75 here, for twice a gateway's bytes. It would also keep every special case of the old edge.
Twins' two failures have had one round of work between them, which is not yet the effort that the gate asks for. If they last, two hot hosts are still the way back.

## After the switch

These searches drew each thousand seeds from seven ranges, with flat trees, overrides and schedules, so their rates cannot be set beside those above. The second was on `7961f2ca`, which has some of the fixes that the first led to.

| seeds that failed | `d2a49038`, of about 9,600 | `7961f2ca`, of about 6,400 |
| --- | --- | --- |
| a relapse on harsh links | 80 | 53 |
| any other miss of promise 1 | 33 | 21 |
| a needless fail-safe | 3 | 0 |
| `in_force` | 18: [five causes, and the judge](bugs/n-change-in-force-late.md) | 0 |
| `mixed_revision` | 5, all the judge's fault | 0 |
| `omission` | 4, fixed | 0 |
| `order` | 51301648, fixed | 0 |
| `stale` | 21300350 and 71300495, fixed | 51302377, a stated limit |
| `overrides` | 0 | 71301337, fixed |
| a panic in the compiler | 0 | 31302002, fixed |

These single runs of `d2a49038` were on 300 real controllers, with seed 8501. In all but the first two, the machine's cores waited long for their host.

| scenario | result |
| --- | --- |
| `field-dense`; `field-largest` | A p99 of 72 ms; and 110 ms on the largest feeder, in 120 episodes. |
| `sum-jumps`; `sum-drifts` | 83 ms; 217 ms. |
| `surge-calm`; `surge-busy`, which was void | 13 and 10 times the usual packets, and still 8.2 and 5.7 times 2 s after. |
| `stops`; `envelopes` | **Both void, with promises broken.** The plant ran 460 ms late, and devices were in fail-safe over half the time. |
| `field-lossy` | It had not ended after four minutes. Simulation, and 30 real controllers, do not repeat that. |

Simulated on 100 controllers, `stops` keeps every promise, and has the stop at 99% of inverters in 245 ms. But a deploy takes ten times a busy grid's packets for a second, and two changes together sixteen. That is enough to swamp one machine which runs every node.

## The last figures

The builds took turns on an idle machine with 32 cores. [The manual](../docs/performance.md) has the commands.

| | `c637b822` | `6cb44e20` |
| --- | --- | --- |
| `field`, p99 in ms | 109, 110, 109 | 57, 57, 56 |
| `field-first-hosts`: healthy | 110, 110, 109 | 61, 62, 60 |
| a first host alone | 457, 483, 378 | 71, 57, 63 |
| either of the first two; the worst | 416, 433, 393; 1,634 | 96, 67, 101; 101 |
| `calm`, a gateway's B/s | 582, 574, 566 | 230, 239, 244 |
| its MB between controllers | 12, 13, 12 | **57, 58, 59** |
| `bad-day` on 300, % within 1 s by inverters | 92.3, 95.1, 90.6 | 100, 100, 99.4 |
| its time in fail-safe, % | 1.16, 0.61, 1.03 | 0.0004, 0.0003, 0.0008 |

**The new build's third bad day was void,** with three misses of convergence, which were not traced. None of the old build's was.
