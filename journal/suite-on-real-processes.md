# The suite on real processes, and what `explain` may accept

## Results

Lakeshore, 1,000 controllers and standard links, one run each (`benches/suite/measure.py real` and `loop`). The simulated runs, and the real
ones marked †, had a draft of the hedging in 24a866f. `explain`'s CPU is for its busiest board.

| program | kB/s, real | simulated | `explain` | CPU, real | `explain` |
| --- | --- | --- | --- | --- | --- |
| `one-team` | 52 | 65 | 65 | 6.8% | 11% |
| `two-teams` † | 102 | 91 | 73 | 19.9% | 15% |
| `islanding` † | 54 | 55 | 69 | 8.6% | 12% |
| `switched-zones` | 80 | 82 | 92 | 12.8% | **5%** |
| `percentile` | 63 | 77 | 75 | 10.3% | 9% |
| `robust` | 70 | 74 | 70 | 8.6% | 9% |
| `schedule` | 58 | 65 | 67 | 2.8% | 5% |
| `feedback`; pinned | 33 | 31; 51 | **69** | 15.6% | 15% |
| `lifo` †; pinned | 35 | 35; 47 | **99** | 2.3% | **15%** |
| `vpp` | **146** | **133** | **231** | 8.0% | 11% |
| `waterfill`, on `3e563d6` | 102 | 91 | **171** | 2.6% | **11%** |

No promise was broken in these runs, but the real `vpp` had 14 inverter-seconds of fail-safe. `waterfill` is slow to check, since the reference is quadratic.

The pinned twins were run on real processes later, once each on `3e563d6`, with no fail-safe and no broken promise. `lifo-pinned` had 42 kB/s and 2.2% of a core
at its busiest board, and `feedback-pinned` 42 kB/s and 16.2%. So neither program costs more than 1.25 times its twin, though the pairs are of different commits.

**Seven other real runs were void,** and five of them broke promise 1. The machine's host was short of CPU, and the plant ran 64 ms to 7 s late.
They were of `vpp`, `one-team`, `feedback`, `percentile`, `switched-zones`, `robust` and `schedule`. The table has their second runs.

`explain` supposes that readings keep changing, and the suite plays back readings that stand still. With `--restless` they change, and the
simulated `lifo` has 87 kB/s and `waterfill` 172, as predicted. But `vpp` then has 404, since noisy values pack badly. The model cannot know which
it will be. So it now shows a likely size, which falls between the two, and refuses by the greatest.

## A second team, and harsh poles

One simulated run each on `3e563d6`, with 1,000 controllers, seed 61, 12 s and no traces (`benches/run --sim --no-traces --seed 61 --seconds 12 SCENARIO`). No promise was broken.

| scenario | p50; p99, ms | fail-safe | target |
| --- | --- | --- | --- |
| `one-team` | 0.2; 54 | none | |
| `two-teams` | 47; 55 | none | 1.25 times at p99: met. The median is slower. |
| `harsh-poles-two-teams` | 286; 483 | 0.21% | 0.5%: met |
| `harsh-poles-backstop` | | 0.12% | 0.5%: met |

[cheap-hedging.md](cheap-hedging.md#an-area-that-is-cut-off) has the areas that were cut off.

## Fewer bytes

| attempt | `vpp`, kB/s | `prices.rules`, every feeder curtailing |
| --- | --- | --- |
| before | 203 | 150 |
| a Rice code for tables; runs of one byte shortened in shapes, values and bands (kept) | 145 | 133 |
| the same, with 14 hubs of equal size in place of 16 of whole areas (not committed) | 149, and 453 frames a second at a hub | |
| the first, with the cheaper hedging | **133** | 119 |

`vpp` misses 120. Its root gets some 22,000 rows in each round, now at about a byte each. Only a third level would cut that, and its worst case is over the
deadline. `prices.rules` passes narrowly, in a mean that includes the closing freeze. Two thirds of its bytes are headers. Computing `push` twice
could save about 8 kB/s, and was not built.

## What `--restless` found

- **A root did not rest.** Work was counted in cells, and a merit order is one cell. So `vpp`'s root merged everything again for each frame, on
  126% of a core in simulation. Rows now count, and it takes 12%.
- **Bands were quadratic.** Each search of a table marked the whole table as busy again.

## Plans that were accepted, and broke promise 1

- **Eight hops** lapsed in 11 runs of 11, with no fault (200 controllers, with `FAN_IN` set to 8). Six hops lapsed in 2 runs of 5 under earlier
  hedging, and in none of 4 since. We think that each level holds back a renewal that is only a little fresher, but did not confirm it. The model now
  charges for that, which refuses eight hops. Six were accepted at first, but with gateways on field links they broke the promise in both of two runs. The model now counts that hop, and refuses them too. `schedule` and `switched-zones` had six only because
  one cluster had over 64 sites. No cluster may now deepen a tree, so they have four.
- **A link that is half full collapses.** Silence makes an edge send twice and to four hosts, which fills the link and causes more silence.
  `waterfill`, whose busiest pole needs 154 kbit/s, broke the promise at 256 and 384, and kept it at 512. So we asked for 3.5 times the traffic. But
  `prices.rules` broke it with 4.8 times. A link now needs eight times, which refuses both (`measure.py loop ... --restless --controllers 100 --links capped`).

The other accepted programs kept promise 1 on capped and on harsh links, in one run each on 100 controllers. Some had fail-safes: up to 418 inverter-seconds,
under `two-teams` on capped links. That was not explained.

## Saves

| | measured | target |
| --- | --- | --- |
| a switching, in simulation (`benches/switching`, at 88f3375) | 0.72, 0.91 and 0.86 s, with no fail-safe and no duplicate | 1 s |
| a fact in force, on 1,000 processes | 264, 194 and 187 ms | 300 ms |
| 38,000 facts in force, later in that run | **5.3 s**, with 5,265 inverter-seconds of fail-safe in the run | 3 s |
| a fact saved at ten times the size | 206 to 282 ms, after a first of 1,487 | 300 ms |
| one more inverter there | **596 to 815 ms** | 300 ms |

That run on 1,000 processes is void, since the plant ran 950 ms late: every site gets a new plan at once, on 32 cores. An earlier one, on the
starved host, took 8 s. The last two rows are from that host too.

One more inverter had grown to 5.8 s, because `deploy --yes` waited 5 s for a preview of the whole grid. It now skips that for a grid model alone.
Reading each changed file once, reading files in parallel and comparing them by blocks then took about 850 ms to 600 on one busy machine.
Of those, 170 pass before the keeper has the request, 120 in comparing and parsing it, 200 in passes over all 24,000 controllers, and 110 in
returning and committing the result. Sending only a patch would not be enough by itself.
