# What a reading costs: waking up

## The problem

The first working version's median controller used 1.16% of a core, against a target of 1%. It woke for each of
about 240 readings a second, each on its own phase, and we guessed that waking was the cost. A profile of forty controllers, taken only after
option 3 was built and on a busy machine, bears that out: no hot spot, the scheduler the largest item, and 98 µs of CPU for each wake-up.

## Options

1. **Let all readings gather for 20 ms** (`86db19d`). At 60 controllers on a busy machine, 1.2% fell to 0.8%, and the reaction's p99 rose from
   72 to 82 ms ([transport.md](transport.md)). It trades the main number for the second.
2. **Have the gateway report only by exception.** That changes the workload, and stock devices cannot. Not built.
3. **Wake only for readings that can make a row come or go** (`b39567c`, kept). The engine already knows which those are. In `curtail.rules`
   they are the voltages, a fifth of all readings. Each site has two connections to its gateway; the other is read when the thread is
   awake anyway, and at least every 45 ms. While a claim or ping is out it is read at once.

Alternating runs on an idle machine, 1,000 processes, `healthy`, seeds 101 to 103, traces on:

| | median CPU, % of a core | reaction p99, ms | worst episode, ms |
| --- | --- | --- | --- |
| `first-working` | 1.16, 1.17, 1.15 | 58, 58, 57 | 60, 61, 62 |
| `b39567c`, with option 3 and with steps | 0.66, 0.62, 0.65 | 57, 57, 57 | 125, 59, 60 |

The price is that a step in a reading of the other kind is noticed up to 45 ms later. The simulator does not model that.

## One connection for each device

The design has a stream for each device. The link here carries any number, and by default a site uses its two. `link = "per-device"`
still works, but at 48,000 connections the plant could not keep time on a busy machine ([plant.md](plant.md)), so no figure in
`docs/performance.md` is for it.
