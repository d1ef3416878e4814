# Small feeders are headed by a pole

## The problem

Under moving clouds we had 1.7 to 2.4 times the ideal's bus-seconds over the limit, against a target of 1.5.
[control-quality.md](control-quality.md) had shown that the two hops were the whole cause, and concluded that nothing could be done.

**That was the wrong guess: it took the two hops as given.** Counting sites showed that 300 of Lakeshore's 520 feeders have one pole, and 139
have two. Their head has one voltage sensor and no inverter. We sent each reading from a pole to the substation and back to the same pole.

## Options

A scope of up to `FEW` sites is rooted at the site with most devices. The substation is then a leaf, whose last frame serves, so what the
root reads reaches its own inverters with no hop. `6f6eca7` has the substation as root, and `f6c9f43` has `FEW` at 3.

All simulated. Bus-seconds over the limit in `clouds`; 200 controllers, 40 s, seeds 7, 8 and 9:

| root | bus-seconds | reaction p50 |
| --- | --- | --- |
| `ideal`, with no delay | 52, 31, 33 | |
| the substation | 112, 69, 76 | 49 ms |
| a pole, up to 2 sites | 88, 44, 56 | 2 |
| up to 3 | 71, 36, 49 | 2 |
| up to 5 | 79, 42, 49 | 2 |

That grid has few feeders of 4 or 5 sites, so we cut the full one (seed 7) by size. As a multiple of the ideal's bus-seconds:

| sites in the feeder | the ideal's | up to 3 | up to 5 | up to 10 |
| --- | --- | --- | --- | --- |
| 2 | 98 | 0.99 | | |
| 3 | 51 | 1.37 | 1.37 | 1.37 |
| 4 or 5 | 27 | 2.68 | 1.71 | 1.71 |
| 6 to 20 | 12 | 3.78 | 3.78 | 3.95 |
| 56 | 3 | 3.43 | | |

A pole helps as far as it is likely to be the one that sees the over-voltage. On the whole grid, for 30 s, 3 gave 1.65 and 1.66 times;
**5, which we kept, 1.51, 1.44 and 1.45**; and 8 gave 1.48 and 1.51, with more load on poles. Three new seeds of 40 s then gave 1.31, 1.54 and 1.60, and three more 1.51, 1.52 and 1.39, so **the target is still missed** about as often as it is met.

Two things that we did not keep. Refusing to relax a limit within 200 ms of tightening it gave 1.44 and 1.38, but costs 0.6% of the energy
and 200 ms of a lease, and the runtime would have to know which way is safe. Rooting at the far end of the line would do better still, and is
knowledge of voltage that the compiler must not have.

## What it does to failures

The first try sent 10% more bytes. A site with children sent heartbeats at every tick, and they no longer rode with a frame to the head.
Now they ride with the *answers* to it (`site/rhythm.rs`), and the total is lower than before.

A dead head no longer delays a small feeder at all. In `faults-heads` (200 controllers, seed 8, one run each) the fault-hit p50 / p99 went from
183 / 515 ms to 2 / 309. A dead pole costs what it did: `faults-scattered` went from 177 / 426 to 143 / 429.
