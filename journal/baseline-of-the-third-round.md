# The baseline of the third round

These are the figures that the redesign must beat. They are of `ca7f9eb1`'s edge, compiler and keepers, under [the new rig](measuring-a-bad-day.md). Each run is Lakeshore on 1,000 real processes,
on a virtual machine with 32 cores (AMD EPYC) that ran nothing else. Every run that was made is here, and none was repeated on its seed. To repeat one:

    benches/run --with COMMIT --size 1000 --seed SEED --seconds SECONDS --out DIR SCENARIO
    python3 benches/analysis lines DIR

Seed 7301 was run on `586fa067`, and the later seeds on `c637b822`, which has the same edge and a quicker simulator. Compare bytes only between runs of one length, since a short run has fewer episodes for its time.
**Most figures are of one run,** so a difference of a few percent means nothing, and a p99 of 100 or 150 episodes is just the second worst.
A later build also has later checks, so it can be void where this one was not.

## Against the targets

| reaction at p99, ms | scenario | baseline | target |
| --- | --- | --- | --- |
| field, healthy | `field`, four runs | **109 to 111** | 60 |
| its largest feeder | `field-largest` | **153**, of 126 episodes | 110 |
| while every feeder is curtailing | `busy` | **263** | 100 |
| 3% failing: a first host alone | `field-faults`, two runs; `field-first-hosts` | **493 and 735**; **429** | 150 |
| the same, any of the first two hosts | | **435 and 437**; **398** | 200 |
| the same, the worst | | **505 and 1,061**; **695** | 600 |
| the same, inverter-seconds in fail-safe | | 0; **1.5** | 0 |
| cellular | `cellular` | **201** | 155 |
| harsh field; its time in fail-safe | `harsh-field`, void | **1,420**; **28.3%** | 750; 0.1% |
| wired; the median pole's link | `wired` | 56.2; 1.50 kB/s | 60; 1.5 |
| offered episodes within 1 s, by inverters | `ordinary-day`, void; `bad-day` | **96.4%**; **90.4%** | 99% |
| their time in fail-safe, of servable inverters | | **0.91%**; **1.14%** | 0.1%; 0.5% |
| 120,000 inverters, against `field` | `field-dense`, void | **never came under control** | 1.1 times |
| against Central straight: healthy; losing 10% | `field`; `field-lossy` | **1.85 times**; 0.24 times | 1; 0.5 |

| cost | scenario | baseline | target |
| --- | --- | --- | --- |
| a gateway, B/s: calm; busy | `calm`; `busy` | **549**; **1,070** | 200; 700 |
| the same on cellular, amid episodes | `cellular` | **2,272** | 800 |
| the busiest board on all its links, kB/s | `field`; `busy` | **246**; 135 | 200 |
| CPU for each packet, µs | `busy` | **64** | 25 |
| the board with 800 inverters, in churn | `field-churn` | **28.8%** of a core | 8% |
| packets while every link gains 700 ms, times normal | `surge-calm`; `surge-busy` | **14.6**; **9.1** | 4 |
| the same, 2 s after | | **2.83**; **1.53** | 1.1 |

Bold misses its target. Busy gateways' bytes are a tenth or more above earlier figures for the same code, since they now leave out the closing freeze. No benchmark yet tests
that a board stays within what it declares.

## Every run

Reactions are a count, then p50 / p99 / worst in ms. *Offered* is a count, then the share within 1 s, plain and by inverters. *Unserved* is the time in fail-safe of inverters that could have been served.
*Busiest* is one board's kB/s on all its links. *Lag* is the plant's, at p99, in ms.

| scenario, seconds | seed | healthy | offered | unserved | gateway, B/s | busiest | µs a packet | lag | start, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `field`, 30 | 7301 | 2,080: 68.3 / 110 / 199 | 2,080: 100%, 100% | 0.0003% | 1,336 | 246 | 68.1 | 1.7 | 10.2 |
| `field-faults`, 40 | 7301 | 2,327: 59.2 / 108 / 164 | 2,478: all but one | 0 | 1,326 | 259 | 64.9 | 1.6 | 9.1 |
| `field-first-hosts`, 30 | 7301 | 1,571: 66.9 / 111 / 137 | 1,679: 100%, 100% | 0.0001% | 1,222 | 210 | 63.7 | 1.6 | 9.8 |
| `field-lossy`, 20 | 7301 | 1,040: 72.9 / 179 / 220 | 1,040: 100%, 100% | 0 | 1,278 | 244 | 59.5 | 1.5 | 15.2 |
| `cellular`, 20 | 7301 | 1,040: 147 / 201 / 358 | 1,040: 100%, 100% | 0 | 2,272 | 328 | 61.6 | 1.7 | 10.1 |
| `wired`, 16 | 7301 | 1,040: 4.2 / 56.2 / 59.9 | 1,040: 100%, 100% | 0 | 949 | 174 | 54.2 | 1.5 | 9.5 |
| `harsh-field`, 24, **void** | 7301 | 524: 458 / 1,420 / 1,771 | 1,040: 47.8%, 25.1% | 28.3% | 4,325 | 353 | 43.9 | **62.5** | **never** |
| `ordinary-day`, 36, **void** | 7301 | 1,130: 213 / 533 / 2,211 | 1,155: 99.0%, 96.4% | 0.909% | 2,859 | 494 | 60.4 | 1.8 | 11.4 |
| `bad-day`, 120 | 7301 | 3,148: 223 / 809 / 2,506 | 3,550: 95.7%, 90.4% | 1.14% | 2,957 | 478 | 57.6 | 4.1 | 11.4 |
| `calm`, 12 | 7301 | | | 0.0002% | 549 | 80.6 | 48.2 | 1.5 | 8.6 |
| `busy`, 20 | 7301 | 271: 67.3 / 263 / 329 | | 0.0001% | 1,070 | 135 | 64.2 | 3.0 | 9.5 |
| `field-churn`, 15 | 7301 | 520: 58 / 126 / 502 | | 0 | 1,975 | 381 | 69.7 | 1.8 | 10.1 |
| `surge-calm`, 21 | 7301 | | | 25.2% | 2,045 | 289 | 48.0 | 9.9 | 10.0 |
| `surge-busy`, 21 | 7301 | 271: 75 / 209 / 627 | | 25.4% | 2,371 | 270 | 56.6 | 19.6 | 10.2 |
| `field-dense`, 30, **did not start** | 7301 | | | | | | | | |
| `field`, 16 | 7302 | 1,040: 66.6 / 111 / 176 | 1,040: 100%, 100% | 0 | 1,212 | 198 | 60.2 | 1.6 | 9.3 |
| `field`, 16 | 7303 | 1,040: 60.3 / 110 / 175 | 1,040: 100%, 100% | 0 | 1,212 | 210 | 62.3 | 1.6 | 9.7 |
| `field`, 16 | 7304 | 1,040: 58.3 / 109 / 188 | 1,040: 100%, 100% | 0.0017% | 1,230 | 212 | 60.5 | 1.6 | 9.9 |
| `field-faults`, 40 | 7302 | 2,345: 58.1 / 109 / 156 | 2,481: 100%, 100% | 0 | 1,330 | 248 | 67.4 | 1.7 | 9.5 |
| `field-largest`, 60, on 938 | 7302 | 1,386: 54.1 / 113 / 160 | 1,386: 100%, 100% | 0.0012% | 1,560 | 91.3 | 63.5 | 1.6 | 6.4 |
| `field-dense`, 16, **void** | 7302 | 2,627, of which 2,211 were late | 3,284: 12.1%, 9.8% | 64.4% | 1,791 | 1,805 | 30.9 | **469** | **never** |
| `slow-meters`, 20, **void** | 7302 | 520: 70.7 / 282 / 361 | 520: 100%, 100% | 0.010% | 1,767 | 338 | 74.9 | 1.6 | 9.6 |

| scenario | seed | a host failed | a first host alone | missed offers: never began; late |
| --- | --- | --- | --- | --- |
| `field-faults` | 7301 | 266: 95.8 / 437 / 1,061 | 151: 177 / 735 / 1,061 | 0; 1 |
| `field-faults` | 7302 | 258: 94.3 / 435 / 505 | 135: 178 / 493 / 505 | 0; 0 |
| `field-first-hosts` | 7301 | 207: 80 / 398 / 695 | 102: 102 / 429 / 695 | 0; 0 |
| `ordinary-day` | 7301 | | | 4; 8 |
| `bad-day` | 7301 | 56: 212 / 744 / 744 | 1: 445 | 101; 50 |
| `harsh-field` | 7301 | | | 519; 24 |

**The void runs.** In `ordinary-day`, five inverters broke promise 1 in the closing freeze. The two that were printed were in fail-safe for 14 ms. In `harsh-field` 7,222 did, the plant ran late, and some devices had had
no setpoint after 20 s. Its 524 episodes show the old flattery: half of those offered never began. `field-dense` at first had more gateways than one address has free ports, which `c637b822` mends.

It then started, but had 500,000 packets a second, and the plant ran 469 ms late. Promise 1 was broken at 35,788 inverters; the two that were printed had had no setpoint at all. The run cannot say how much of that is the edge and how much
is 32 cores that also carry every gateway. The older total puts 9% of its time in fail-safe, against 64% unserved, since it passes over inverters that were never written to.

In `slow-meters`, 15 inverters fell to their fail-safes in the closing freeze, one of them for 1.4 s, on standard links and with no fault. `harsh-field` was also simulated, where the plant cannot be late. It was void there too, with 1,349 breaches of promise 1,
a p99 of 1,295 ms, 39.4% of offers met by inverters, and 4.15% unserved. That is the better figure to beat.

Even `field`, `field-largest` and `calm` had up to 20 inverter-seconds of fail-safe, with no fault at all. The surges put everything into fail-safe while they lasted, since four hops of 720 ms outlast a lease.

## What this round's repairs cost

`3f570fe6` has the repairs of the known bugs, and their new checks. It took turns with `c637b822` on `field` for 16 s, with seeds 7302 to 7304. None of the six runs was void, and the one steady cost is 0.2 MB of memory. Two of its starts and one worst reaction were slower than any of the baseline's.

| | `c637b822` | `3f570fe6` |
| --- | --- | --- |
| p50, ms | 66.6; 60.3; 58.3 | 64.1; 66.3; 58.0 |
| p99, ms | 111; 110; 109 | 110; 110; 110 |
| worst, ms | 176; 175; 188 | 177; 248; 177 |
| inverter-seconds in fail-safe | 0; 0; 17.9 | 0; 0; 5.9 |
| a gateway, B/s | 1,212; 1,212; 1,230 | 1,206; 1,208; 1,212 |
| the busiest board, kB/s | 198; 210; 212 | 209; 199; 204 |
| µs a packet | 60.2; 62.3; 60.5 | 60.2; 61.4; 61.5 |
| the median controller, MB | 9.27; 9.24; 9.28 | 9.45; 9.49; 9.51 |
| start, s | 9.3; 9.7; 9.9 | 10.0; 10.4; 9.4 |

## Central, on the same links

The bad day was not run. These have seed 7301, with `--with central-straight` or `--with central`. The second uses TCP, whose loss is [imitated in its favour](measuring-a-bad-day.md#central).

| | scenario, seconds | healthy | offered | unserved | gateway, B/s | busiest, kB/s | breaches of promise 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| straight | `field`, 30 | 2,080: 52.1 / 59.5 / 411 | 2,080: 100%, 100% | 0.00002% | 649 | 6,386 | 0 |
| straight | `field-lossy`, 20, **void** | 968: 53.7 / 748 / 1,147 | 1,040: 92.9%, 82.6% | 0.074% | 612 | 5,820 | 741 |
| straight | `ordinary-day`, 36, **void** | 1,019: 209 / 1,309 / never | 1,155: 85.9%, 73.9% | 0.224% | 679 | 6,610 | 76 |
| by NATS | `field`, 30 | 2,079: 104 / 208 / 443 | 2,080: all but one, 99.9% | 0.00001% | 663 | 2,837 | 0 |
| by NATS | `field-lossy`, 20, **void** | 916: 111 / 591 / 784 | 1,040: 88.1%, 74.0% | 0.109% | 626 | 2,892 | 1,099 |

On an ordinary day Central has a quarter of our fail-safe and of our gateways' bytes, and misses more offers. Most of those never began (138, against 25 that were late). Its gateways never send anything again, and it renews a lease only at every second
round, so short lapses are likely the cause. That was not confirmed. A Central that was tuned for lossy links would do better, so its figures there are no floor. Our busiest board has a twenty-sixth of its bytes on `field`, against a target of a thirtieth.

## The simulator against real processes

These have the same grid, scenario file and seed, 7301, with `--sim` added. The two simulations are of `586fa067` and of `c637b822`, which charges keepers for permits and so draws other chances.

| scenario | figure | real | simulated | furthest off |
| --- | --- | --- | --- | --- |
| `field` | p50, ms | 68.3 | 66.4; 65.9 | 4% |
| | p99, ms | 110 | 107; 107 | 3% |
| | a gateway, B/s | 1,336 | 1,306; 1,304 | 2% |
| | the busiest board, kB/s | 246 | 238; 239 | 3% |
| | worst, ms | 199 | 142; 164 | **29%** |
| | start, s | 10.2 | 4.3; 4.3 | **58%** |
| `field-faults` | a host failed: p50, ms | 95.8 | 95.6; 95.2 | 1% |
| | its p99, ms | 437 | 401; 384 | 12% |
| | a first host alone: p50, ms | 177 | 167; 164 | 7% |
| | its p99, ms | 735 | 442; 410 | **44%** |
| | worst, ms | 1,061 | 660; 942 | **38%** |
| | a gateway, B/s | 1,326 | 1,316; 1,316 | 1% |
| `ordinary-day` | healthy p99, ms | 533 | 535; 585 | 10% |
| | offers missed | 1.0% | 1.5%; 1.4% | **about 45%** |
| | the same, by inverters | 3.6% | 5.6%; 3.6% | **56%** |
| | unserved | 0.909% | 0.923%; 0.901% | 2% |
| | a gateway, B/s | 2,859 | 2,873; 2,878 | 1% |
| | the busiest board, kB/s | 494 | 546; 542 | 11% |
| | breaches of promise 1 | 5 | 4; 3 | void alike |

**It is within 20% on medians, bytes, fail-safe and every p99 of 250 episodes or more. It is not on the figures that rest on a handful of episodes, nor on the start.** The missed offers are 12 against 16 or 17, and the two simulations differ from each other
as much by inverters. The first host's p99 is the second worst of 151, and a second real run, on another seed, had 493. So chance may account for both, though both simulations were kinder than both real runs. Judge those figures on several seeds.

## How soon a change is in force

This needs a judge that came after the baseline, so it was simulated with that judge added to `8478498c`: `changing-day` for 60 s, on 100 controllers with seed 3 and no traces, and then for 36 s on 1,000 with seed 7301. The times run from the keepers' answer, over the outputs that could be reached.

| change | outputs | p50 / p99 / worst, ms | until the last device of all, from the request |
| --- | --- | --- | --- |
| three facts | 82; 12; 135 | worst 862; 435; 399 | 1,086; 699; 646 |
| a new program | 3,798 | 699 / 1,107 / 1,131 | 3,517 |
| another | 3,798 | 763 / 4,722 / 4,820 | 8,041 |
| a third | 3,782 | 547 / 1,229 / 1,293 | 15,131 |
| a fact, on 1,000 | 24 | 320 / 452 / 452 | 1,242 |
| a new program, on 1,000 | 37,921 | 529 / 4,249 / 5,415 | 20,217 |
| a fact, on 1,000 | 168 | 391 / 596 / 596 | 1,356 |
| a new program, on 1,000 | 37,897 | 539 / 4,239 / 5,159 | 12,323 |

The last column is the older figure, which waits for dark gateways.
