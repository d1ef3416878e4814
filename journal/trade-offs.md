# The trade-offs again, on three new seeds

Each of the four rested on one run. Here they are repeated from the commits that have the losers, on seeds 21, 22 and 23, each of
which draws the grid as well as the scenario. A cell has a figure for each seed. **No choice changes.**

    benches/trade-offs 21 22 23

Simulated, 200 controllers, traces off, at `1a99a7a` and `2b12721`. `1a99a7a` does not compile as it stands: one line uses a constant
that it had moved, probably from a rebase after the first figures were taken. The script mends that line.

## A wave, against sending at once ([pacing](pacing.md))

`healthy`, 1,248 episodes, 12 of them on the largest feeder.

| | p50, ms | p99 | largest feeder, max | busiest, frames/s | median pole, B/s |
| --- | --- | --- | --- | --- | --- |
| a wave | 175, 175, 182 | 348, 347, 339 | 660, 355, 309 | 470, 463, 488 | 1,660, 1,662, 1,665 |
| own phases | 177, 174, 175 | 408, 409, 412 | 445, 461, 509 | 311, 306, 321 | 1,437, 1,441, 1,439 |
| rows at once | 49, 49, 48 | 57, 58, 58 | 56, 57, 60 | 312, 308, 323 | 1,511, 1,512, 1,510 |
| rows and steps at once (kept) | 48, 49, 48 | 58, 58, 58 | 58, 57, 60 | 364, 358, 370 | 1,704, 1,715, 1,698 |

One thing that we said was wrong: the wave *is* quicker than no coordination, by 60 ms at p99. It is still six times slower than sending at once.

## Flat against deeper trees

| | largest feeder, p50, ms | its max | busiest, frames/s | harsh links: inverter-seconds in fail-safe |
| --- | --- | --- | --- | --- |
| one level (kept) | 54, 53, 53 | 58, 57, 60 | 364, 358, 370 | 219, 189, 235 |
| two levels | 102, 145, 147 | 109, 198, 147 | 186, 189, 196 | 46,267, 77,310, 76,857, and convergence fails in each |

"Two levels double the reaction" was the best case: on two seeds it was nearly threefold. On the third seed, the feeder with two levels
had only 1 episode of 12. We did not look into why.

## How fast to detect ([rehoming](rehoming.md))

`faults-scattered`, about 110 fault-hit episodes, with no fail-safe in any run. False alarms are takeovers, and takings back, in `harsh`.

| heartbeat; quiet; out of touch after | p50, ms | p99 | max | median pole, B/s | false alarms |
| --- | --- | --- | --- | --- | --- |
| 800 ms; 350; 425 | 508, 465, 465 | 922, 909, 898 | 992, **1,004**, 918 | 1,596, 1,604, 1,597 | 0, 3, 3 |
| 400 ms; 350; 425 | 304, 307, 303 | 535, 536, 530 | 538, 590, 550 | 1,768, 1,788, 1,759 | 0, 1, 4 |
| 200 ms; 350; 425 | 223, 216, 235 | 544, 509, 537 | 563, 593, 544 | 2,130, 2,143, 2,122 | 1, 2, 1 |
| 200 ms; 280; 325 | 194, 198, 215 | 460, 431, 417 | 502, 526, 422 | 2,126, 2,141, 2,119 | 1, 2, 3 |
| 200 ms where it is free (kept) | 175, 195, 219 | 421, 374, 436 | 441, 375, 460 | 1,783, 1,786, 1,773 | 0, 3, 3 |

The slowest heartbeat misses the deadline on one seed. False alarms do not tell the rows apart, so the first table's 13 against 6 should
not be leant on. Here they are counted only from second 0.

## A standby, against a second live copy

`faults-heads`, 156 to 219 fault-hit episodes.

| | p50, ms | p99 | busiest, frames/s | median pole, B/s | inverter-seconds in fail-safe |
| --- | --- | --- | --- | --- | --- |
| a twin | 49, 49, 49 | 328, 350, 366 | 452, 395, 416 | 2,792, 2,831, 2,750 | 522, 318, 744 |
| a standby, detection as in `first-working` | 324, 322, 274 | 558, 552, 530 | 308, 298, 277 | 1,786, 1,856, 1,853 | 0, 0, 0 |
| a standby, as kept | 190, 209, 170 | 473, 448, 447 | 311, 298, 280 | 1,803, 1,862, 1,871 | 0, 0, 0 |

The one run had the twin's p99 no better than the standby's. On all three seeds it is better, by about 100 ms. The standby stays, since it
is well inside the deadline, has no fail-safe, and sends a third less.

## Afresh against incrementally ([afresh-or-incremental](afresh-or-incremental.md))

`engine_load` at `b614f20` and `be12b8f`, with the seed of its grid changed by hand, and both builds running side by side. Microseconds of
CPU a second, when every reading changes. The machine was at a load of about 250. This is the second of two tries: the first was
noisier still, and the builds differed in it by up to 60%.

| part | afresh | incremental |
| --- | --- | --- |
| curtail, 800 inverters | 1,563, 1,563, 1,613 | 1,570, 1,556, 2,533 |
| curtail, 51 to 55 children | 1,410, 1,225, 1,333 | 1,219, 1,041, 1,140 |
| thermal, 800 inverters | 2,040, 2,102, 2,091 | 2,033, 2,098, 2,132 |
| thermal, 51 to 55 children | 1,720, 1,619, 1,937 | 1,579, 1,561, 1,729 |

We take the 2,533 for noise. Tracking gains nothing on the large board. At the root it gains 4 to 15%, more than the "under 10%" of the
first run, but that is 0.02% of a core.

`benches/trade-offs` has since been deleted. It is at commit `88b231a`.
