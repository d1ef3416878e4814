# Timing any program

The plant timed only over-voltage, so the headline of 58 ms was of one program. [The method](../benches/method.md#any-program) now times every reaction of any program.

## The options

| option | why not |
| --- | --- |
| Teach the plant each program's episodes | It cannot be done for a program that nobody has seen. |
| Follow the traces, from a write back to its newest reading | That times only what the system did. An episode that never begins leaves no trace, and benchmarks may run with none. |
| Run the reference at each sample | A grid of 10,000 gateways has 50,000 such moments a second, and a run takes tens of milliseconds. |
| Run it every 200 ms | The error is three times the reaction. |
| **Run it every 200 ms, and halve wherever two runs differ** | Chosen. A step costs a few runs more, and is found exactly. Where everything moves all the time, a budget ends the halving, and the error is given and only ever lengthens a time. |

**Timers and states.** The plant records them as their gateways had them. To run the reference on that would start a timer's episode when the gateway's count ended, and so hide just the delay that is wanted.
A full ideal simulation drifts away from the real states, so no value would match. Instead the reference is run first for the timers' commands, then for the states', and last for the outputs. Each pass replaces only what it can be sure of: when
a timer is due, and the row that a state is told to jump to.

**Readings that may be lacking.** A gateway that goes dark is given up at some time in the next 2 s, so no single ideal is right. The reference is run with and without all such readings, and any value between is accepted.
To keep that doubt for the whole outage would have made the range so wide, with a region cut off, that no step counted.

**Phases** are worked out from the faults and requests, so a scenario needs no marks.

## Checking the timer

`testbed/timing/tests/answers.rs` has these.

- With a fixed delay of 10, 20 or 40 ms to the gateways, the quickest step takes twice that and 0.2 ms.
- On an over-voltage it gives the same start, end and count of inverters as the plant's own timer, to the microsecond.
- Records that are doctored by a known delay, a fail-safe or a stuck timer give just that.

A wrong guess: I expected *every* step to take two hops. At 40 ms one took 171 ms, and at 120 ms both took 265 to 290. The writes showed that the timer was right, and the wait was the product's.

## The first figures

These are of `0cc39a44`, simulated for a minute on 60 controllers, 400 inverters and 40 feeders, with the seeds 4111, 4112 and 4113. No speed work had been done.

    poletop generate lakeshore --controllers 60 --inverters 400 --feeders 40 --seed 4111 --out grid
    python3 benches/scenarios --grid grid --seed 4111 --out out merit-order homes one-signal

The round's benchmark has other programs of the same kinds, which I have not seen, timed by other code on `1dd232bf`. So its figures, in brackets, are no check on these.

| | `merit-order` | `homes` | `one-signal` | target |
| --- | --- | --- | --- | --- |
| within 1 s, by devices, % | 98.8; 98.5; 98.3 (100) | 100; 100; 99.8 (83) | 100; 100; 100 (98) | 99.9 |
| the same in the worst phase | 94.8; 93.6; 95.5 | 100; 100; 99.0 | 100; 100; 100 | 99 |
| p99, ms | 1,031; 1,020; 1,185 (901) | 821; 823; 888 (3,077) | 988; 731; 892 (1,035) | 800 |
| in fail-safe, % | 0.16; 0.84; 0.11 (0.02) | 0.002; 0; 0 (0.94) | 0; 0.003; 0.006 (0.76) | 0.02 |
| a gateway, B/s | 1,102; 880; 882 (2,078) | 1,049; 1,042; 1,049 (3,937) | 2,378; 2,328; 2,617 (8,989) | 1,000 |
| the busiest board, kB/s | 80; 66; 60 (297) | 339; 269; 327 (1,219) | 164; 191; 180 (929) | 200 |

The second `merit-order` is **void**: a pole's death left 65 bystanders in fail-safe, for about 3 s. Earlier runs, on the seed 4101, were worse. On 80 controllers and only 5 feeders the merit order had 85% within 1 s and 1.3% in fail-safe,
and was void by `convergence` and `bystanders`. `one-signal` had 94.5%, and 64% amid changes.

On real processes, a `homes` of 60 homes, as yet without its street's timer, had every episode within 1 s and 1,572 B/s; simulated, it had the same and 1,453 B/s. Their p99s were 104 and 466 ms, each of about 250 outputs. The machine was far too busy to say more.

### The worst gaps

1. **A merit order over a large feeder, on harsh links.** Poles' links overflow, and some gateways go unserved for half a minute with no fault. A wired pole's death can fail its whole feeder safe. Both are stories now.
2. **Small steps under a total.** With `backstop.rules` binding on 1,200 inverters, and noise in their meters, 65% of the weight was within 1 s, and the p99 was 1,342 ms. I take it that a small move waits for its lease's renewal, but did not trace that.
3. **Changes.** The worst phase is mostly that of the facts and the deploy, since a reading waits for the revision that is spreading.
4. **A timer on a slow meter** seems to end about 800 ms late, if its atom reads other gateways: adding one took the homes' p99 from 137 ms to 820. One that reads only its own gateway ends at once, so my first `homes` showed nothing.
5. **Bytes.** A signal costs a cellular gateway 2.4 times the target. The homes' busiest board is over its target with only 400 homes.

These grids are small, and so are the merit order's 400 outputs that should move in a run. All the figures will be worse at full size.

### What timing costs

Where few readings change it adds little. With noise under a total, on 1,200 inverters for 10 s, a budget of ten million device-runs made the whole simulation take 45 CPU-seconds in a development build, and dated episodes to 4 ms. The budget is now four million.

## The figures of `b5bc20b6`

They were made in the same way and at the same size, with the new seeds 7311, 7312 and 7313. No run was void, and no promise was broken. Figures that miss their target are in bold.

| | `merit-order` | `homes` | `one-signal` | target |
| --- | --- | --- | --- | --- |
| within 1 s, by devices, % | **98.0; 99.1; 98.1** | 99.97; **99.85; 99.80** | **95.7**; 100; **96.6** | 99.9 |
| the same in the worst phase | **91.4; 96.0; 90.2** | 99.8; 99.3; 99.0 | **67.0**; 100; **88.6** | 99 |
| p99, ms | **1,091; 977; 1,096** | **843; 900; 919** | **1,024; 840; 1,469** | 800 |
| in fail-safe, % | 0.007; **0.057**; 0.005 | **0.15; 0.14; 0.23** | 0; 0; **23.7** | 0.02 |
| a gateway, B/s | 704; 769; 834 | **1,018; 1,085; 1,079** | **2,248; 2,205; 2,120** | 1,000 |
| the busiest board, kB/s | 63; 82; 53 | **233; 255; 290** | 94; 117; 106 | 200 |

No run meets all six. Beside the first figures, which have other seeds, bytes are mostly lower and the merit order fails safe less. Times are no better, and the homes fail safe far more.
Only the dark gateway below was traced in a record. The other causes are as far as the phases show them.

- **`merit-order`.** All 22 late devices are in the phase of changes, and in each run the slowest began about 1.1 s after the deploy. A reading waits for the revision that is spreading.
  The other phases are wholly within 1 s, though one has a p99 of 977 ms. The second run's fail-safe is all in the phase of faults, where it is 0.28%.
- **`homes`.** The p99 is over 800 ms in every ordinary phase too, with a median of 0 to 43 ms. That fits the street's timer on slow meters, as before.
  Every miss and all the fail-safe come while gateways restart: 0.7 to 1.2% of that phase. It was at most 0.002% of a run. My guess is `e80a72cd`, since which a timer is missing after a fault,
  so that a restarted home's battery waits for its count. The two were not run on one seed.
- **`one-signal`.** The median is 600 to 740 ms, so there is little room, and a run has only 21 to 30 episodes. The first run's 391 late devices are all in one ordinary phase, whose slowest took 1,023 ms.
  The third's 225 are in the phase in which a region is cut off. Every signal moves every battery, which is what costs a gateway over twice the target.
- **The 23.7%.** The one gateway that reads the signal was dark for the first 15.5 s. The program requires that reading, so the whole fleet rightly failed safe, and it was back 0.8 s after the gateway.
  The measure counts a device as one that could be served if its own gateway could. So the figure stands, but it is the price of having a single sensor on cellular.
