# The simulator

**Problem.** The promises must hold through faults that a real run meets once in thousands of tries, and at sizes that one machine
cannot run as processes. A failure must replay.

**Choice.** One thread, one queue of events, one seed. It drives the same `Controller`, `Keeper` and `Plant` as the daemon, with the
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
the simulator: it gave the checks empty traces, so they called every setpoint a phantom. That is fixed, and the run was not repeated.
