# Figures of the first round

These are of the old core, which ended with commit `88b231a`. [Today's figures](../docs/performance.md) replace them.

Unless a row says otherwise: Lakeshore on 1,000 real processes with 38,000 inverters, `curtail.rules`, standard links
(20 ms + 0 to 10, 1% loss), encryption and traces on, on a virtual machine with 32 cores of AMD EPYC. Every run's promises were checked.
None below broke one, but **two of an earlier round did; see [what went wrong](#what-went-wrong).** The code is `6ae3fd3`, except where `7d1b099` or another is named; only tests and documents have changed since.
To repeat a row with [`benches/run`](../benches/README.md):

```sh
benches/run --with first-working HEAD --seed 1051 --runs 3 --seconds 40 faults-scattered
```

Two hops take 49 ms at the median, and about 58 at p99. On a small feeder the reaction needs none or one ([why](small-feeders.md)).
About half of all episodes need none, so the median jumps between 2 and 22 ms from one grid to the next.

## Against the first working version

Three alternating runs each on an idle machine, seeds 1051 to 1053. In `faults-scattered`, 3% of the controllers fail at once every 10 s, half of
them silently. A run has about 2,400 healthy episodes and 101 to 143 fault-hit ones. None had a fail-safe.

| | `first-working` | now |
| --- | --- | --- |
| healthy reaction p50, ms | 49, 49, 49 | 2, 2, 3 |
| healthy p99 | 57, 58, 58 | 56, 56, 56 |
| healthy, worst | 60, 61, 67 | 59, 59, 60 |
| fault-hit p50 | 294, 296, 328 | 104, 84, 53 |
| fault-hit p99 | 592, 554, 580 | 427, 389, 473 |
| fault-hit, worst | 808, 590, 583 | 478, 399, 492 |
| median controller, % of a core | 1.04, 1.07, 1.07 | 0.63, 0.59, 0.62 |
| median controller, MB | 10.2, 10.1, 10.2 | 11.4, 11.4, 11.5 |
| median pole, kB/s | 1.88, 1.88, 1.93 | 1.99, 2.04, 2.06 |
| busiest, frames/s | 316, 316, 295 | 226, 225, 223 |
| busiest, kB/s | 69, 68, 64 | 50, 50, 48 |
| busiest, % of a core | 4.9, 4.7, 4.5 | 4.1, 3.8, 3.9 |
| largest keeper, MB | 113, 112, 111 | 49, 44, 44 |

Frames are not counted quite alike: a heartbeat that rides with a frame no longer counts as one. In fifteen rounds on earlier commits the fault-hit p99 was 336 to 615 ms against 465 to 647,
so it is usually better, and not always.

**Other programs**, 28 s in the same rounds: from a step in one reading to the last setpoint that it changes, in ms. Each figure is the worst of the three runs.

| | steps | `first-working`: p50 / p99 / worst | now | busiest now, frames/s |
| --- | --- | --- | --- | --- |
| `thermal-readings` | 1,687 | 232 / 439 / 488 | 51 / 109 / 326 | 229 to 258 |
| `backstop-readings`, to all 38,000 | 48 | 606 / 816 / 816 | 132 / 407 / 407 | 277 to 344 |

Of so few steps the p99 is the worst: `backstop`'s was 302, 407 and 164, and on other seeds on `7d1b099` at most 224. In closed loop neither program settles, and [nor does a central run of it](settling.md) with any delay.

## Against a central controller

`healthy`, 16 s, 1,040 episodes, in the same rounds. Central is NATS and differential-dataflow, and on one machine gets the delay but
**no loss**. [The journal](peers.md) says how fair it is, and has the textbook imitation.

| | poletop | Central | goal |
| --- | --- | --- | --- |
| reaction p50, ms | 2, 2, 22 | 53, 53, 54 | |
| reaction p99 | 56, 56, 56 | 62, 62, 63 | lower: met |
| worst episode | 59, 59, 62 | 65, 63, 67 | |
| p99 on [41 real machines](real-machines.md#again-with-stand-ins), both with loss (`4e70d92`) | 64, 65, 65 | 274, 276, 268 | lower: met |
| busiest node, kB/s | 47.1, 47.0, 46.3 | 2,700, 2,700, 2,700 | a fiftieth: a 57th, a 57th and a 58th |
| bytes in all, MB | 37.9, 38.6, 39.1 | 76.9, 76.8, 77.0 | half: 49.3, **50.3 and 50.8%** |
| busiest node, % of a core | 4.2, 4.3, 3.9 | 182, 179, 190 | |
| busiest node, frames/s | 222, 228, 236 | 5,120 | 400 |
| fail-safe, inverter-seconds | 0, 0, 0 | 0, 0, 0 | |

**Two runs missed half the bytes, narrowly.** On `7d1b099` and other seeds they were 48.6, 48.9 and 51.0%. The last of those was on a host that was short of CPU, and also had
439 frames a second and a 49th of the bytes at the busiest node.

[How the busiest board's load came down](busiest-board.md).

## The targets

Figures that are not above are of three runs each on `7d1b099`, on seeds 1031 to 1033, and were not taken again. One round waited 687 s for its host's CPUs; it gave the middle figures of the first three rows.

| what | target | measured | |
| --- | --- | --- | --- |
| healthy reaction | p99 100 ms; largest feeder 150; none over 1 s | p99 56 to 68; worst 174. Largest feeder 61, 63 and 85 at p99 and 117 at worst, in 382 episodes on copies of its area | met |
| fault-hit, 3% at once | all within 1 s; no fail-safe | scattered: above. 30 neighbouring poles: 644, 536 and 595 at worst, in 101, 81 and 99 episodes, so two runs are short of 100. No fail-safe | met |
| harsh links | p99 1 s; fail-safe under 0.1% | p99 411, 395 and 385; worst 876; 0.02% at most. Largest feeder, simulated on `ab3ee58`: p99 721, 768 and 635 in 749 episodes | met |
| fan-in | 400 frames/s | standard links: 208 to 345 in 35 runs, and **439** in the one above. Harsh links: 363, 360 and **419** | **over twice** |
| | | simulated on `6ae3fd3`, seeds 1051 to 1053: harsh links 365 to 396; with one packet in five held back, 454 to 469 | **over** |
| churn | 1.25 times held | 1.03, 1.05, 1.04 | met |
| median pole | 3 kB/s | 1.8 to 2.0; 2.2 on harsh links; 2.7 with a deploy every 10 s | met |
| median controller | 15 MB, 1% of a core | 11.3 to 11.7 MB, 0.35 to 0.72% | met |
| a board with 800 inverters | 64 MB, 25% | 13.2 MB; 3.3 to 3.5% | met |
| control quality | energy within 5%; 1.5 times the bus-seconds | 0.3%; **1.57, 1.55 and 1.58** times (simulated on `6ae3fd3`, 40 s, seeds 1051 to 1053). `7d1b099` gives 1.65, 1.55 and 1.54 on these seeds, and 1.55, 1.47 and 1.36 on others | **missed** |
| compile and plan Lakeshore | 1 s | 0.20 to 0.27 s | met |
| a program; a fact | 3 s; 1 s; no fail-safe | 1.2 to 1.4 s; 0.48 to 0.66 s; none. A fact took up to 3.7 s around a keeper's power cut | met |
| start to all controlled | 20 s | 2.7 to 3.7 s, and 11.7 in the round that waited; harsh links 16.1, 18.9 and 19.8 | met, barely |
| `explain` against the run | within 20% | `curtail` 4 to 10% off, but once **24%** for the busiest board's frames; `thermal` 6 to 19%; `backstop` 6 to 19% | **missed once** |

The run that `explain` missed had 336 frames a second, against 216 and 208 in the others; simulated, its seed is 10% off. We blame a busy host, and have not shown it.
What was tried for fan-in is in [the journal](busiest-board.md), [and here](held-back-packets.md#what-is-left); for control quality, [here](small-feeders.md).
What is left of control quality is lost in the two hops of the larger feeders. Each save recompiles the whole grid, though facts that queue
up share a compile. Each site reaches its devices over two connections. With one for each device the plant could not keep time at this size;
at 200 controllers the median one took 0.93% of a core.

![The distribution of reaction times](../docs/images/reactions.png)

## What went wrong

These are runs of `ca20edf`, two rounds before. None kept a record; a run that goes wrong now does.

- **`backstop-readings`, seed 992: 118 violations.** Repeated, they were of `convergence`. A [bug in the planner](trees.md#a-branch-that-was-one-site-too-large) gave that grid eight hops, and is fixed.
- **`healthy`, seed 992: 44 inverter-seconds of fail-safe,** and 0.8 to 66 in three runs before it. A [bug in the transport](late-dial.md) could leave a link deaf for seconds after a start, and is fixed. It fits, but we cannot prove that these runs met it.
- **`harsh`, seed 1002: 37 violations,** of a check that was not noted. Four more runs of that seed on the old code had none, nor had 128 simulations of other seeds, nor six real runs since. **Not explained.**
- **`faults-neighbours`, seed 1001: a reaction of 1,110 ms.** Three more runs on the old code had 607 to 671. The slowest reactions in simulation had [one cause](takeovers.md#the-slowest-reactions-had-one-cause), which is fixed.

## Through failures

Single runs of 36 s, seed 1061; four have fewer than the 100 fault-hit episodes that a benchmark needs. Reactions are p99 / worst, in ms. Each run checked 38,000 cases of convergence, 1.6 to 7.5 million writes and
5.8 to 8.6 million cuts. None had a fail-safe.

| scenario | healthy | fault-hit (episodes) |
| --- | --- | --- |
| `kills-scattered` | 55 / 59 | 376 / 446 (119) |
| `kills-neighbours` | 56 / 60 | 454 / 454 (93) |
| `pauses` | 56 / 117 | 353 / 410 (121) |
| `substation-cut` | 55 / 63 | 51 / 51 (34) |
| `disks` | 56 / 59 | 366 / 439 (116) |
| `leader-killed`, amid 72 saves | 55 / 59 | 53 / 53 (9) |
| `keepers-down` | 55 / 59 | 307 / 308 (156) |
| `deploy-amid-reboots` | 59 / 194 | 306 / 308 (113) |
| `reordered-churn`, with **418** frames a second into the busiest | 125 / 148 | none |

![A mass reboot](../docs/images/reboot.png)

The sixth and fifth independent checks time the deadline under heavier schedules. On this code none of their 41,495 reactions missed it,
leaving out those while whole areas were split or dark. In one run of the fourth, which was void, 6 of 711 did; see [the limits](../docs/known-issues.md#what-cannot-be-cured).
With the fifth's own program the healthy p99 is 194 to 251 ms.

Twenty open consoles moved the healthy p99 from 55.6, 55.5 and 55.7 ms to 56.4, 56.6 and 56.0 (`benches/consoles`, alternating, seeds 831 to 833, on `6ceee7e`).

On [41 real machines](real-machines.md#power-cuts-with-a-lull) (`ca20edf`) the slowest reaction through power cuts, clock steps and a partition took 507 ms. A [half-hour run](soak.md#the-third-run)
with 5,400 failures (`ab3ee58`) kept every promise with no fail-safe, and the median controller stayed under 12 MB.

## Larger grids (simulated)

`healthy`, 8 s, seed 984, traces off, on `7d1b099`.

| controllers | p50 / p99, ms | largest feeder | median controller, kB/s | busiest, frames/s | busiest, kB/s |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 22 / 56 | 53 | 1.90 | 243 | 50 |
| 2,400 | 49 / 58 | 57 | 1.57 | 257 | 50 |
| 2,400, with one feeder of 8,000 inverters | 45 / 58 | 108 | 1.92 | 351 | 82 |
| 24,000, with 380,000 inverters | 49 / 58 | 56 | 1.56 | 336 | 151 |

With more poles to a feeder, most reactions take two hops again. The feeder of 8,000 costs the median controller 23% more than the same grid without
it, which misses the target of 10%, and one of its poles heads a branch at 66 kB/s. What grows with the grid is the keepers' work: they compile all of it for every fact, and every depot
polls them. We expect that to break first. Trees of two levels do not work on harsh links at all.
