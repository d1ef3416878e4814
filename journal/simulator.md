# The simulator

**Problem.** The promises must hold through faults that a real run meets once in thousands of tries, and at sizes that one machine
cannot run as processes. A failure must replay.

**Choice.** One queue of events (on a large grid, [one for each region](#regions)) and one seed. It drives the same `Controller`, `Keeper` and `Plant` as the daemon, with the
same link model, timeline and record as `poletop run`. We did not try turmoil or madsim: the cores have no I/O, so there was nothing
for them to intercept. One test saves the record of a faulty run twice and compares every file.

## What stands in for the real thing

| real | here |
| --- | --- |
| QUIC datagram | Its length + 62 bytes, through the link model. Dropped if no connection is up, or no address is known. |
| handshake | Three packets. A peer that has restarted answers with a reset, so a restart costs two and a half round trips. |
| QUIC stream | Segments under a window that doubles or shrinks each round trip. Given up after 5 s with no progress. |
| device link | An ordered stream, 1 ms each way. A kill closes it, a cut stalls it, a pause queues it. Lazy links wait to be read. |
| clocks | A new origin at each start, and drift. Half the boards drift by the very most, since that is where a bound fails. |
| disk | A keeper's sync takes 1 to 30 ms. A crash loses, tears or keeps each unsynced write. Also empty, old, corrupt and full. |
| a keeper's thread | [Charged](simulator-at-scale.md#charging-the-keepers) for permits and compression. While it is behind, its queue can fill. |
| compiling | Done at once, and handed back after 20 ms + 10 µs a row. Followers share one result. |

## What it cannot show

- Computing takes no time, so it knows nothing of a starved CPU. Real runs on a busy machine have false takeovers that it never has.
- There is no TLS, and a seal is a hash. It shows damage, not forgery.
- It sends none of QUIC's own acknowledgements of datagrams, so its bytes are a floor.
- A scenario cannot revoke a controller or replace a keeper, so the search never does.

## Speed

    poletop generate lakeshore --controllers 2400 --seed 7 --out g
    python3 benches/scenarios --grid g --seed 7 --out b --seconds 20 healthy
    poletop sim b/healthy.toml --cpu

31 simulated seconds took 375 s and 1.5 GB, checks included, without LTO, on a machine at a load of 50 to 280. Simulated figures:
1,040 episodes, reaction 50 ms at p50 and 58 at p99, median controller 1.85 kB/s, busiest 343 frames a second, no violation.
The profile was flat, and led by look-ups that miss the cache: each reading went to a different board than the one before.
After lazy links came to be read in batches, and with `trace = false`, 13 simulated seconds took 53 s of CPU and 0.6 GB.

The same on 24,000 controllers and 380,000 inverters, with `seconds = 5` and `trace = false`: 537 s of CPU and 5.5 GB for 16.5 simulated
seconds. Simulated figures: under control after 11.5 s, of which 9.2 s was the first save; 1,673 episodes, 50 ms at p50 and 59 at p99;
median controller 2.11 kB/s; busiest 493 frames a second, which is over the target of 400. That run was marked void, by a mistake of
the simulator: it gave the checks empty traces, so they called every setpoint a phantom. That is fixed.

## Regions

**Problem.** 24,000 controllers took 20 minutes (907 s of CPU), which is too long to repeat after each change.

    poletop generate lakeshore --controllers 24000 --seed 11 --out g
    python3 benches/scenarios --grid g --seed 11 --out s --seconds 8 --no-traces healthy
    poletop sim s/healthy.toml

We expected to find something quadratic, or the checks. It was neither: the profile was as flat as at 2,400, led by the queue of events at
7%, and the checks are about 15 s. So the only large gain was to use more cores.

**Choice.** From 500 controllers on, whole areas are dealt into regions, each with its own boards, plant, queue and stream of chance. A
packet takes at least its link's delay, so all regions can run for 10 ms without hearing from each other, and then exchange packets in a
fixed order. The count of regions depends on the scenario and never on the machine, and a test compares the records from one thread and from three. If
any link is quicker than 10 ms there is one region. We considered keeping one queue and running only the boards' code in parallel, which
would have kept every old record. The queue and the transport would have stayed on one core, so we did not build it.

| seed 11, on 32 shared cores | one region | regions |
| --- | --- | --- |
| 2,400 controllers | 76 s (load 40) | 11 s (load 90, a later commit) |
| 24,000 controllers | 1,184 s (load 30 to 450) | 202 s (load 150); 116 s (load 65, a later commit) |
| its CPU and memory | 907 s, 6.3 GB | 970 s, 7.0 GB |
| its reaction, p50 / p99 / max, ms | 51 / 59 / 122 | 51 / 58 / 118 |
| its median pole, kB/s; busiest, frames/s | 1.64; 481 | 1.64; 482 |

Neither run was void. About 45 s of the 202 are on one core: setting up, the keepers' compiles, and gathering and checking the record.

- One region gives the same record as before, byte for byte (three faulty scenarios on 100 controllers), so the search's seeds keep their
  meaning. Several regions draw other chances from the seed; `--regions 1` gives the old ones.
- A bulk message between regions, and a keeper's answer to the operator, can be up to 10 ms later than in one. Frames are exact.
- **The search is no faster.** Its grids are small, it uses every core already, and its profile is flat too: 0.18 s of CPU a seed.
