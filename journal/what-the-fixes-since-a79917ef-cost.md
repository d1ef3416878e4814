# What the fixes since a79917ef cost

The correctness fixes left reaction times about where they were, and cost traffic: 2.6 to four times the bytes between controllers, twice as many at the busiest board, and 70% more for a calm gateway.
A bad day has five or six times as much fail-safe, though under 0.002%. [The manual](../docs/performance.md) has the current figures, and this entry has every run.

In each comparison the builds took turns, `a79917ef` first, on an idle machine with 32 cores. A cell lists its runs in order, and all have the same seed.
The busiest board's bytes are those on all its links, unless stated.

## 1,000 controllers: 3c171e06

```sh
benches/run --size 1000 --seed 8604 --seconds 16 field-faults field
```

`field` ran only on the new build. None was void, none had a fail-safe, and every offered episode was answered within 1 s.

| | `field-faults`, `a79917ef` | `field-faults`, `3c171e06` | `field`, `3c171e06` |
| --- | --- | --- | --- |
| healthy feeders' median, ms | 50.9, 50.9, 50.9 | 51.2, 51.0, 51.2 | 51.1, 51.3, 51.2 |
| their p99 | 56.9, 57.2, 56.6 | 58.3, 57.7, 58.0 | 57.2, **66.9**, 58.4 |
| their slowest | 94.1, 98.2, 64.5 | 103, 94.2, 113 | 83.0, 222, 96.5 |
| p99 of feeders that a fault hit | 60.5, 60.7, 58.7 | 62.7, 63.7, 58.7 | |
| episodes in which a host failed | 94, 88, 89 | 93, 88, 90 | |
| their p99, which is also their slowest | 56.4, 60.7, 57.0 | 59.9, 59.2, 56.9 | |
| a gateway, B/s | 797, 791, 791 | 1,044, 1,043, 1,038 | 941, 950, 952 |
| the busiest board, kB/s | 155, 156, 155 | 310, 309, 315 | 281, 275, 288 |
| traffic between controllers, MB | 235, 235, 235 | 608, 607, 605 | 301, 303, 305 |
| the median controller, % of a core | 0.46, 0.45, 0.45 | 0.64, 0.62, 0.63 | 0.53, 0.55, 0.53 |
| its MB | 10.8, 10.8, 10.7 | 11.5, 11.5, 11.5 | 11.4, 11.5, 11.5 |
| CPU for a packet, µs | 53.9, 52.6, 52.3 | 57.7, 56.1, 57.2 | 56.2, 57.6, 56.2 |
| the plant's lag, p99 in ms | 2.0, 2.0, 2.0 | 3.0, 2.5, 2.7 | 2.2, 5.1, 2.5 |

The second run of `field` missed the target of 60 ms. The plant lagged twice as much in it, but the cause was not traced.
The busiest board now misses its target of 200 kB/s, which it used to meet.
The README's earlier 67 to 101 ms through failures was of `field-first-hosts`, so it is not to be compared with `field-faults` here.

## A calm day and a bad day: 8fe5162a

```sh
benches/run --size 300 --seed 8604 --seconds 16 calm
benches/run --size 300 --seed 8601 --seconds 120 bad-day
```

None was void.

| 300 controllers | `a79917ef` | `8fe5162a` |
| --- | --- | --- |
| `calm`: a gateway, B/s | 229, 229, 233 | 391, 393, 395 |
| the busiest board, kB/s | 83.7, 82.0, 83.7 | 165, 193, 183 |
| traffic between controllers, MB | 17.2, 17.3, 17.3 | 50.5, 51.4, 51.3 |
| time in fail-safe | none | none |
| `bad-day`: healthy feeders' median, ms | 195, 196, 194 | 198, 193, 193 |
| their p99 | 629, 608, 606 | 611, 602, 607 |
| p99 of feeders that a fault hit | 709, 617, 639 | 604, 615, 704 |
| the slowest of the 15 episodes in which a host failed | 280, 526, 383 | 338, 307, 454 |
| % of about 1,086 offered episodes within 1 s | 99.9, 100, 100 | 99.9, 99.8, 99.9 |
| the same, by inverters | 99.8, 100, 100 | 99.0, **98.9**, 99.9 |
| time in fail-safe, of inverters that could be served, % | 0.00031, 0.00027, 0.00028 | 0.0017, 0.0013, 0.0018 |
| a gateway, B/s | 1,287, 1,289, 1,292 | 1,760, 1,765, 1,756 |
| the busiest board, kB/s | 254, 260, 253 | 495, 492, 490 |
| traffic between controllers, MB | 236, 236, 236 | 886, 885, 884 |
| the median controller, % of a core | 0.77, 0.76, 0.73 | 1.30, 1.27, 1.23 |
| its MB | 10.8, 10.8, 10.7 | 11.5, 11.5, 11.4 |

The second bad day missed the target of 99% within 1 s by inverters, and the first was on it to three digits. The late episodes were not traced.

## Failures and an ordinary day: 9f92d875

```sh
benches/run --size 300 --seed 8604 --seconds 16 field-faults
benches/run --size 300 --seed 8601 --seconds 20 ordinary-day
```

None was void. The busiest node's bytes here are those to and from other controllers.

| 300 controllers | `a79917ef` | `9f92d875` |
| --- | --- | --- |
| `field-faults`: p99, ms | 57.7, 58.6, 58.2 | 59.4, 57.8, 58.0 |
| p99 where a host failed | 120, 94.2, 95.0 | 157, 153, 99.4 |
| the busiest node, kB/s | 87.6, 86.0, 85.6 | 223, 227, 229 |
| time in fail-safe | none | none |
| `ordinary-day`: p99, ms | 446, 301, 370 | 307, 349, 414 |
| traffic between controllers, MB | 45, 45, 45 | 181, 180, 180 |
| the busiest node, kB/s | 92, 93, 93 | 335, 327, 332 |
| time in fail-safe, % | 0.00001, 0.000004, 0.00005 | 0.0002, 0.00005, 0.0004 |

## Part of the way: b66a5aa5

These had 300 controllers. `ordinary-day` had seed 8601, and the others seed 8604 and 16 s. The void run has [its own entry](bugs/an-ordinary-day-collapsed.md).

| | `a79917ef` | `b66a5aa5` |
| --- | --- | --- |
| `field`, p99 in ms | 68, 59, 61 | 58, 63, 60 |
| `field-faults`, p99 in ms where a host failed | 60, 108, 60 | 101, 193, 107 |
| `field`, the busiest board in kB/s | 146, 145, 148 | 291, 309, 291 |
| `calm`, a gateway in B/s | 226, 233, 237 | 389, 384, 391 |
| `ordinary-day`, p99 in ms | 416, 373, 398 | 406, **void**, 378 |
| `ordinary-day`, time in fail-safe | 0.0001% at most | 0, **10% (void)**, 0 |
| `ordinary-day`, traffic between controllers in MB | 45, 45, 45 | 179, 154, 178 |

## Superseded figures of 6cb44e20

These were on three seeds in a row.

| p99 in ms, unless stated | scenario | controllers | target | measured | |
| --- | --- | --- | --- | --- | --- |
| healthy feeders | `field` | 1,000 | 60 | 57, 57, 56 | met |
| the busiest board, kB/s | the same | 1,000 | 200 | 138, 141, 132 | met |
| CPU for a packet, µs | the same | 1,000 | 25 | 52, 53, 52 | **missed** |
| the median controller, MB | the same | 1,000 | 10 | 10.7 | **missed** |
| episodes within 1 s, by inverters; time in fail-safe | `bad-day` | 300 | 99%; 0.5% | 100, 100, 99.4%; 0.0008% at most | met twice. **The third is void:** three cases did not converge. |
| a calm gateway, B/s | `calm` | 1,000 | 200 | 230, 239, 244 | **missed** |
| the busiest board, kB/s | `bad-day` | 300 | 200 | 256 to 276 | **missed** |

## Single runs of earlier builds

These are on 300 controllers: of `6162f023` with seed 8421, or where marked † of `d2a49038` with seed 8501.

| | scenario | target | measured | |
| --- | --- | --- | --- | --- |
| every feeder curtailing: ms; a gateway's B/s | `busy` | 100; 700 | 91, in 71 episodes; 500 | met |
| cellular: ms; a gateway's B/s; the busiest board's kB/s | `cellular` | 155; 800; 200 | 147; 830; 221 | met; **missed**; **missed** |
| wired: ms; the median pole's kB/s | `wired` | 60; 1.5 | 58; 0.8 | met |
| episodes within 1 s; time in fail-safe | `ordinary-day` | 99%; 0.1% | 100% of 116; 0.0004% | met |
| the largest feeder, ms† | `field-largest` | 110 | 110 | borderline |
| 120 inverters for each controller, ms† | `field-dense` | 1.1 times `field` | 72 | **missed** |
| under a second team's grid-wide cap, ms | `two-teams` | 1.25 times `one-team` | 47, against 30 | **missed** |
| a sum that drifts, ms† | `sum-drifts` | 1.25 times `sum-jumps` | 217, against 83 | **missed** |
| every feeder oscillating: a gateway's B/s; the busiest board's kB/s | `field-churn` | 1.25 times `busy`; 200 | 1,691; 300 | **missed** |
| the board with 800 inverters, % of a core | the same | 8 | 1.1, since its work has moved. The busiest has 8.1. | |
| packets while every link gains 700 ms; 2 s after† | `surge-calm` | 4 times; 1.1 | 13; 8.2 | **missed** |
| a stop amid a deploy; a day's envelopes† | `stops`; `envelopes` | 1 s; 60 s | The machine fell behind, and promises were broken. | **void** |
| `poletop-edge`, MB, built with `--profile edge` as the packages are | | 8 | 7.2; with `--release`, 10.7 | met |
