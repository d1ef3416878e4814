# Figures after the repairs

[The first figures of the new core](figures-of-the-new-core.md) were of code that has since changed, and several of those runs were void.
These are 27 runs of `0678790`, on a virtual machine with 32 cores that ran nothing else. None is left out, and none was repeated on the same seed.
Each is Lakeshore on 1,000 real processes, unless it says otherwise. To repeat one:

    benches/run --with 0678790 --size 1000 --seed SEED --seconds SECONDS --out DIR SCENARIO
    python3 benches/analysis lines DIR

**No run broke a promise. Two are void,** because the plant ran over 20 ms late. The commits after `0678790` hurry a start on slow links and an
answer that has given a child up. They are not in these figures.

## Every run

Reactions are the count of episodes, then p50 / p99 / worst in ms. Fail-safe is in inverter-seconds, and lag is the plant's, at p99, in ms.

| scenario, seconds | seed | healthy | fault-hit | largest feeder | fail-safe | lag | start, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `field`, 16 | 5101 | 1,040: 57.6 / 110 / 215 | | 2: worst 106 | 0 | 1.5 | 10.1 |
| | 5102 | 1,040: 67 / 108 / 232 | | 2: worst 109 | 0 | 1.5 | 8.2 |
| | 5103 | 1,040: 57.6 / 109 / 201 | | 2: worst 107 | 0 | 1.5 | 8.34 |
| `field-largest`, 88 | 5102 | 1,300: 73.9 / 112 / 175 | | 130: 105 / 122 / 175 | 0 | 1.5 | 5.36 |
| `field-faults`, 40 | 5101 | 2,319: 56.6 / 108 / 191 | 158: 109 / **463** / 876 | 2: worst 107 | 0 | 1.5 | 8.74 |
| | 5102 | 2,343: 58.3 / 109 / 316 | 138: 166 / **405** / 447 | 2: worst 106 | 0 | 1.5 | 8.12 |
| | 5103 | 2,376: 55.8 / 110 / 222 | 119: 184 / 349 / 473 | | 0 | 1.5 | 9.61 |
| `faults-scattered`, 40 | 5101 | 2,343: 2.4 / 55.4 / 59.8 | 134: 54 / **334** / 574 | 2: worst 53.6 | 0 | 1.5 | 8.07 |
| | 5102 | 2,370: 2.61 / 55.5 / 58.5 | 111: 73.4 / **625** / 627 | 3: worst 54.9 | 0 | 1.5 | 7.48 |
| | 5103 | 2,396: 2.19 / 56 / 59.3 | 99: 92.5 / **426** / 426 | | 0 | 1.5 | 7.12 |
| `cellular`, 20 | 5101 | 1,040: 145 / 207 / 250 | | 2: worst 199 | 0 | 1.6 | 10.5 |
| | 5102 | 1,040: 147 / 202 / 348 | | 2: worst 196 | 0 | 1.5 | 9.41 |
| | 5103 | 1,040: 145 / 201 / 318 | | 2: worst 195 | 0 | 1.5 | 10.4 |
| `calm`, 12 | 5101 | | | | 0 | 1.4 | 8.84 |
| | 5102 | | | | 0 | 1.4 | 9.3 |
| `field-curtailing`, 12 | 5101 | 238: 61.6 / 139 / 222 | | | 0 | 14.8 | 10.9 |
| | 5102 | 273: 62.7 / 147 / 177 | | | 0 | 15.5 | 9.07 |
| `healthy`, 16 | 5102 | 1,040: 21.5 / 55.5 / 125 | | 2: worst 58 | 0 | 1.4 | 7.9 |
| `harsh`, 12 | 5101 | 505: 2.57 / 484 / 785 | | | **5,339** | 9.6 | **not reached** |
| `churn`, 10 | 5101 | 520: 3.72 / 62.9 / 67.9 | | 1: 63.8 | 0 | 1.5 | 8.04 |
| `curtailing`, 10 | 5101 | 238: 3.63 / 71.3 / 107 | | | 0 | 1.4 | 7.96 |
| `sum-jumps`, 12 | 5102 | 520 crossings: 55.2 / 108 / 177 | | | 0 | 1.4 | 6.88 |
| `sum-drifts`, 12 | 5102 | 520 crossings: 77.4 / **302** / 327 | | | 0 | 1.4 | 7.81 |
| `fact`, 12 | 5102 | in force in **477**, **376** and 182 | | | 0 | 1.4 | 9.31 |
| `deploy`, 15, **void** | 5101 | in force in 2,574 and 2,288 | | | **732** | 266 | 7.5 |
| `quarter-core`, 29, **void** | 5101 | 238: 67.5 / 324 / **one unanswered** | | | **458,510** | 2,635 | 14.8 |
| `quarter-core`, 29, on 500 | 5101 | 126: 53.6 / 113 / 122 | | | 46.4 | 1.4 | 8.76 |

Here is what the same runs cost. Pairs are the median and the busiest controller, but the first median is of poles alone. Means include the closing 8 s,
in which inputs are frozen, so in short runs they understate a busy grid.

| scenario | seed | kB/s to controllers | kB/s to gateways | % of a core | MB resident | busiest, frames/s | MB between controllers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `field` | 5101 | 1.02, 59.4 | 8.49, 177 | 0.454, 8.64 | 8.31, 87.6 | 208 | 20 |
| | 5102 | 1.04, 66.9 | 8.79, 171 | 0.436, 7.91 | 8.25, 89.7 | 235 | 19.5 |
| | 5103 | 1.03, 59.9 | 8.65, 178 | 0.418, 7.16 | 8.23, 87.9 | 217 | 20.3 |
| `field-largest` | 5102 | 1.36, 90.8 | 5.22, 19.3 | 0.308, 4.4 | 7.87, 68.8 | 325 | 106 |
| `field-faults` | 5101 | 1.23, 66.5 | 10.2, 217 | 0.523, 10.5 | 8.25, 88.4 | 207 | 42.1 |
| | 5102 | 1.25, 70.9 | 10.3, 211 | 0.515, 10 | 8.22, 88.9 | 260 | 40.5 |
| | 5103 | 1.22, 68.7 | 10.1, 217 | 0.504, 9.9 | 8.29, 86.9 | 235 | 41.6 |
| `faults-scattered` | 5101 | 1.2, 61.7 | 7.81, 176 | 0.41, 8.39 | 8.29, 89.9 | 202 | 40 |
| | 5102 | 1.24, 77.2 | 7.79, 171 | 0.374, 7.75 | 8.25, 85.8 | 253 | 39.6 |
| | 5103 | 1.2, 62.3 | 7.71, 175 | 0.388, 8.09 | 8.24, 87.5 | 225 | 40.2 |
| `cellular` | 5101 | 1.14, 67 | 19.2, 351 | 0.926, 15.6 | 8.28, 90.1 | 239 | 28.7 |
| | 5102 | 1.16, 78.9 | 19.1, 339 | 0.903, 14.4 | 8.31, 89.1 | 263 | 28.2 |
| | 5103 | 1.15, 67 | 19.3, 339 | 0.906, 13.8 | 8.27, 89.8 | 239 | 27.8 |
| `calm` | 5101 | 0.578, 34.1 | 4.71, 66 | 0.231, 2.13 | 8.29, 87 | 96.2 | 9.66 |
| | 5102 | 0.609, 38.3 | 4.82, 69.1 | 0.238, 2.32 | 8.28, 88.7 | 106 | 9.52 |
| `field-curtailing` | 5101 | 1.12, 62.3 | 9.07, 134 | 0.457, 6.78 | 8.28, 87.7 | 237 | 16.2 |
| | 5102 | 1.1, 61.7 | 9.26, 119 | 0.442, 4.46 | 8.3, 86.9 | 217 | 15.2 |
| `healthy` | 5102 | 1.02, 67.4 | 6.57, 139 | 0.311, 5.75 | 8.27, 86.6 | 242 | 18.5 |
| `harsh` | 5101 | 3.44, 181 | 10.7, 129 | 0.87, 12.4 | 8.26, 86.4 | 788 | 76.9 |
| `churn` | 5101 | 1.56, 87.7 | 10, 194 | 0.542, 10.3 | 8.25, 114 | 294 | 17.4 |
| `curtailing` | 5101 | 0.983, 50.3 | 6.06, 119 | 0.284, 5.63 | 8.27, 87.1 | 170 | 12.4 |
| `sum-jumps` | 5102 | 0.615, 33.6 | 4.71, 70.4 | 0.204, 1.81 | 8.07, 77 | 96.9 | 8.86 |
| `sum-drifts` | 5102 | 0.968, 45.4 | 5.92, 91.8 | 0.261, 2.89 | 8.09, 75.7 | 155 | 12.3 |
| `fact` | 5102 | 0.698, 53.8 | 4.02, 100 | 0.168, 4.29 | 8.28, 97.2 | 159 | 10.5 |
| `deploy`, **void** | 5101 | 2.29, 448 | 10.5, 152 | 0.367, 13.5 | 8.55, 162 | 357 | 59.2 |
| `quarter-core`, **void** | 5101 | 6.21, 131 | 31.5, 298 | 1.58, 12.4 | 8.18, 122 | 803 | 212 |
| `quarter-core`, on 500 | 5101 | 0.751, 36.3 | 6.01, 96.7 | 0.309, 3.32 | 8.14, 54.9 | 125 | 13.9 |

In `healthy`, compiling and planning took 0.271 s. `explain` was 0.8% off on the busiest controller's bytes, 9.6% on the median pole's, and 26% on frames into the busiest.

## What got better

Against the single runs of `3e18cb0`, the healthy p99 in the field fell from 120 ms to about 109, and the median pole from 1.26 kB/s to about 1.03.
Cellular links had no fail-safe in three runs, where they had 1.1 inverter-seconds in one. `field-curtailing` and `sum-drifts` are no longer void,
though the plant's lag in the first is close to the limit.

## What got worse

- **The slowest reactions through failures.** On local links the p99 was 271 ms, and is now 334, 625 and 426. That is no better than the old core's
  420 and 427, though the median is (54 to 93, against 127 and 140). In the field it was 358, and is now 463, 405 and 349. With 99 to 158 episodes,
  a p99 is the worst or second worst of them, and the earlier figures were of other seeds. So part of the difference may be chance. The cause was not traced.
  Seed 5103 on local links has one episode fewer than the 100 that a fault benchmark asks for.
- **A fact** was in force in 143 to 213 ms. Two of three now took over 300.

## The void runs

**`deploy`** outruns the one machine for about two seconds at each change. In thousands of packets, second by second:

    106 65 58 55 51 410 536 135 55 50 48 46 45 45 43 497 389 64 44 40 39 39

**`quarter-core`** is in a storm from its first second, before any failure, until the inputs stand still:

    727 513 461 459 459 457 525 518 475 455 457 486 474 443 471 471 470 435 470 415 442 460 446
    437 461 476 460 461 452 433 454 463 439 495 484 469 448 476 440 469 376 90 67 61 59

Its report gives traffic after healing as 1.03 times normal. That means nothing, since its normal is the storm. The busiest controller used 12% of a core,
so the machine ran short and not the boards' quota. On 500 controllers the machine keeps time, and traffic 3 s after healing is **1.77** times normal,
against a target of 1.5:

    167 57 49 44 42 43 39 36 35 37 33 31 32 31 28 33 53 48 35 30 28 33 28
    27 27 27 27 28 27 33 29 28 28 37 29 30 49 40 32 27 24 24 25 24 25
