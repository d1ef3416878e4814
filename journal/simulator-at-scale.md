# The simulator at scale

**Problem.** The simulator took 8 CPU-seconds for each second of a calm Lakeshore, and about 2 GB. It charged keepers nothing for permits or compression, so it hid their
collapse, and it gave up waiting for second 0 after 20 s, which is sooner than 380,000 inverters can start. The aims were 2 CPU-seconds, 0.8 GB, and a bad day of 380,000
inverters in half an hour on 32 cores.

**Outcome.** It is a fifth quicker and a tenth smaller, so **the first two aims were missed by far**. What is left is mostly the edge's own code and state. **The third is not shown:**
the longest run that we could make was 15 minutes, and the bad day had not ended by then. Keepers are charged, and the limit on starting is gone.

## Old against new

    poletop generate lakeshore --controllers 2400 --seed S --out g
    python3 benches/scenarios --grid g --seed S --out s --seconds 20 calm field     # as of ca7f9eb1
    poletop sim s/calm.toml --free-keepers

That is 32 simulated seconds with the start, on 32 idle cores of an AMD EPYC. The two builds took turns, on seeds 301 to 303, and gave the same verdicts. The checks are included.

| median (range) | ca7f9eb1 | now |
| --- | --- | --- |
| `calm`: CPU-seconds | 246 (241 to 251) | 198 (193 to 200) |
| for each simulated second | 7.7 | 6.2 |
| seconds of waiting | 20.2 (19.7 to 22.6) | 15.3 (14.7 to 17.4) |
| GB | 2.18 (2.16 to 2.23) | 2.04 (2.02 to 2.05) |
| `field`: CPU-seconds | 384 (379 to 385) | 299 (297 to 300) |
| for each simulated second | 12.0 | 9.3 |
| seconds of waiting | 27.6 (26.6 to 29.4) | 21.0 (20.4 to 22.9) |
| GB | 2.68 (2.65 to 2.75) | 2.35 (2.23 to 2.36) |

Lakeshore keeps only 13 or 14 cores busy, as it did before. It has 37 regions of unequal size, which all wait for the slowest every 10 ms. Ten times Lakeshore keeps 26 or 27 busy.

## The roofline

The profile is flat, and its leaders are whichever functions touch a node's state first. The machine has no performance counters, so we measured in two other ways. All figures
from here on are single runs on cores that other work shared, unless they say otherwise.

| one load that depends on the last, among | small pages | huge pages |
| --- | --- | --- |
| 512 kB | 8 ns | 5 ns |
| 32 MB | 231 ns | 172 ns |
| 512 MB | 440 ns | 238 ns |

A grid of 38 inverters fits in a core's own cache. A thousand of those would cost **1.2 CPU-seconds a second when calm, and 3.9 on `field`**. So the same instructions take
several times as long on a large grid, and the rest is waiting for memory. Even with no waiting at all, `field` would miss the aim of 2.

A node is touched a few dozen times a second, and every other node has had a turn in between. To stay in the cache it would have to run for a second at a stretch, but it may
run ahead of its neighbours only by a link's delay, which is 20 ms. Running ahead and rolling back would need nodes that can be copied, and they cannot.

## What each change gained

The first rows are `cellular` on 150 controllers and 5,700 inverters, with no traces, on one core each, and those of a group ran at the same time.

| change | CPU-seconds | |
| --- | --- | --- |
| the system's allocator | 49.6 | |
| told to ask for huge pages | 47.5 | |
| mimalloc 2, loaded in its place | 52.1 | It asks for no huge pages. |
| jemalloc; with huge pages | 44.1; 40.6 | |
| *a second group:* ca7f9eb1 | 51.3 | 235 MB |
| mimalloc 3 with no huge pages | 41.3 | This build also remembers which gateways have no `hold` outputs to watch, which had been 1.7% of a calm profile. |
| **mimalloc 3** (chosen) | 33.1 | 269 MB |
| never handing memory back | 34.4 | No gain. |

That is 35% on a busy machine, and it came to 20 or 22% on an idle one. Only `sim`, `search`, `verify` and `merge` use mimalloc, and only on x86-64. The same binary runs keepers,
which count their memory and trim the system's heap, so it is chosen while the program runs. That costs any other command 0.8 MB.

These were found by reading the code for what grows with the square of the grid. Their costs at 380,000 inverters are counted, and were not timed, since the old code could not have run a bad day there.

| change | what it saves |
| --- | --- |
| A controller's fault is looked at only by the plant of its area. | A blackout is 16,000 faults, and each hashed 24,000 names in each of 96 regions. |
| Each end of a link lists its own impairments. | Each cut went through every end, and every other cut, in every region. |
| Contacts are found within an area. | Each start of 100,000 gateways went through 24,000 controllers. |
| Regions are built, finished and dropped on every core, and the busiest begins each step first. | Not measured by itself. |
| One compiler serves all the keepers, between steps. | Up to four more compiles of each plan, and their planners' memory. |
| The checker leaves choices encoded until it follows them. | Its index of choices and answers was 60% of the heap while checking. What it is now was not measured by itself. |
| Lists in the record grow by a quarter, and renewals share their commands. | About a quarter of a bad day's peak, by arithmetic. |

**Records are unchanged.** Writes, readings, traces and verdicts were the same as ca7f9eb1's for 61 seeds of the search, six example scenarios, and 2 s of Lakeshore with `--free-keepers`. They were the same as the
commit before this work for a bad day and a wired grid on 60 controllers. Bursts of losses that are still going on at the end are now listed in order.

Not built:

- **Skipping a wake for a timer that has moved.** A node notes how late it is at each turn, so a turn with nothing due is not known to be harmless.
- **A heap for each node, fetched whole before its turn.** A gateway has 60 kB, and we guess that a turn touches little of it, so fetching it all would take about as long as the misses.
- **Another build profile.** The release profile is the product's too, and better code does little for a program that waits for memory. We did not measure it.

## What is left

These are shares of the simulation itself, by the outermost crate on each sampled stack, so a node's allocating counts as its own. The grid had 5,700 inverters.

| | `calm` | ordinary day |
| --- | --- | --- |
| gateways, controllers and their links | **73%** | **82%** |
| keepers and compiling | 6% | 2% |
| plant, link model, queues and record | 18% | 12% |
| not attributed | 3% | 4% |

The checks come on top. They spend a fixed number of reference runs, which is 100 to 150 CPU-seconds on Lakeshore however long the run, and 60% of that is in the reference itself. So in a short run they are a third or more of
all the CPU, and in a bad day a tenth.

Gateways and controllers held 150 MB of that grid's 235 MB. **That is 1.0 GB for Lakeshore, which is over the aim by itself:** 60 kB for each gateway, and 330 kB for each controller.

For whoever writes the next edge, these led the profile of Lakeshore's bad day:

| share of all CPU | |
| --- | --- |
| 7.5% | `Edge::review` |
| 3.9% | `Links::handle_datagram` |
| 3.7% | `Running::advance` |
| 3.7% | `Edge::is_prompted` |
| 3.3% | `Edge::time_of` |
| 3.2% | `Hosts::advance` and `remembered_claim` |
| 2.4% | `Sensors::set` and `Recent::note_three_in`, which are 8% of a large grid's start. `Recent` is a quarter of a gateway's memory. |
| 1.2% | `History::advance` |

Most of those look at every edge, host or output at every turn, whether or not anything about it is due. A turn that touches only what has changed, in state that lies together, would help real boards as well.

## The bad day

    poletop generate lakeshore --controllers 24000 --seed 310 --out g
    python3 benches/scenarios --grid g --seed 310 --out s bad-day
    poletop sim s/bad-day.toml --free-keepers

On 32 idle cores this was **stopped after 880 s, unfinished**. It had used 22,500 CPU-seconds and 52 GB, and had not begun the checks.

Lakeshore's bad day (seed 7) ran to the end, with every promise judged and none broken. It took 2,610 CPU-seconds, of which the checks were about 250, and 6.2 GB before the checks and 10.7 GB during them. That
was before the last change in the table above. Ten times that is 26,000 CPU-seconds, so **we expect the large one to take about 20 minutes**. Its checks may need 80 to 107 GB, and have never been run at that size.
If they do not fit, the next step is to leave each answer's commands encoded as well, and then to check one group of areas at a time.

## Charging the keepers

A keeper counts the work that grows with the grid (`keeper/src/effort.rs`). The simulator gives it a thread that is busy for as long as that work takes. Meanwhile its actions wait, and so does what comes for it, in a queue of
2,048 that drops messages when it is full, as the real one does. We considered charging the host's own time, but then a seed would not give one record.

The costs come from real keepers that printed their counts and their thread's CPU five times a second, under `benches/keepers --only first-permits permits`, fitted by least squares.

| ns for each | busy machine, 3 and 8 times Lakeshore (**in use**) | idle machine, 5 times |
| --- | --- | --- |
| byte deflated | 15 | 10 |
| byte inflated, decoded and stored | 23 | 17 |
| request for a permit heard | 1,100 | 900 |
| gateway of the plan, at each review | 430 | 360 |
| remembered request, at each review | 620 | 300 |
| seal | 85,000 | 23,000 |

The idle figures came after the baseline had been taken with the others, so the simulated keepers are on the slow side.

| 380,000 inverters, seconds | first deploy saved | every device controlled |
| --- | --- | --- |
| simulated, `--free-keepers` | 17 | 24 |
| simulated, charged | 19 | 72 |
| [real keepers](baseline-of-the-keepers.md), idle, with no delay on their links | 14 | 55, as the sum of the deploy and the first permits |

A million was not simulated. A backlog of less than 100 ms delays nothing. Without that slack every seed would have played differently, and the tests that name a seed would have lost their meaning. Applying facts and writing
snapshots are still free, so a simulation does not show the leaders that real keepers lose to a million envelopes.

## Starting

Up to 1,000 controllers, second 0 still comes after 20 s at the latest, as in a real run. A larger grid gets another 20 s for as long as the last 20 s brought any progress. A limit in proportion to the grid would have made
one device that is never controlled cost minutes of simulation. Keepers that have collapsed for good show as a run in which not every device was under control.
