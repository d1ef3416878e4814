# Why a harsh grid was in fail-safe

**The problem.** `harsh-field` on 300 real controllers was in fail-safe 0.8, 0.4 and 4.0% of the time, against a target of 0.1%. We [suspected](the-gate.md) that repeats filled a pole's link.

**How we knew why.** The simulator gave 3.09% for seed 8413. In the area of the largest feeder, played alone, every fail-safe was on that feeder. Its 196 gateways had been split into two sites, each with one substation and three poles as hosts.
Its answers crossed four harsh hops, and were 1.5 to 1.9 s old as they left the last host. One pole was trying to send 79 kB/s on a link of 32.

The compiler was meant to keep a feeder on slow links in one site. But it turned a board's CPU into bytes, and charged mirrors by their bytes, though they go in batches. It now counts packets.
That left the substations over their budget in bytes, so a feeder of 38 gateways went to poles, which were fewer bytes over theirs. Overload is now a share of what a board can bear.

| that area alone, one run each | time in fail-safe |
| --- | --- |
| before | 25.3% |
| no repeats of the answer to an urgent frame | 24.4% |
| no repeats of an answer that comes just before a lapse | 22.4% |
| neither | 14.5% |
| each frame to two hosts, and not three | 26.8% |
| **one site** | **0.03%** |

So the repeats did make it worse, but were not the cause. They stay, for [slow meters](giving-up.md). The losing rows were one-line switches, and were not committed.

| all 300 controllers, simulated: % in fail-safe, and p99 in ms | seed 8411 | 8412 | 8413 |
| --- | --- | --- | --- |
| before | not run | not run | 3.09, 441, void |
| one site | 0.002, 486 | 0.25, 678, void | 0.002, 374 |
| and overload as a share | under 0.001, 362 | 0, 388 | under 0.001, 377 |

These are the seeds that showed the problem, and none has been run again on real processes.

**The cost** is at the substations. The busiest board carries 334 to 523 kB/s on all its links, and in seed 8413 that is 345 where it was 269.

## Open

- A feeder of over 312 gateways on harsh links still gets a second level, unless its substations declare more than a quarter of a core.
- Relapses in the search were not worked on. They were about 8 in 1,000 seeds, on a mix of ranges that cannot be compared with the gate's.
- In the one gateway that we looked at, each of three hosts sent about eight answers a second. Twins that left moves to the first host might save half of that. It was not measured.

## Why some fail-safes must remain

A harsh link begins a run of loss at 1.75% of packets, and each loss is followed by another two times in three. So a run of *n* or more begins at 0.0175 × (2/3)^(*n*−1) of packets. A lease has about 1 s to spare, which is 14 tries, and all are lost 9 times in 100,000.
