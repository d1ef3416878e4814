# Running on real processes

All figures here are from a shared 32-core machine that was also compiling and fuzzing; its load average is given. They
show what works and what gives way first. None is a benchmark.

## Impairing packets outside the controllers

**Problem.** Links need delay, bursty loss, caps and cuts for each pair of controllers, and every byte must be counted by
something other than the code under test. It should need no root, and be the same model as the simulator's.

**Choice.** A UDP relay in the runner, with a socket for each controller, which asks `scenario::Network` about each
packet. Kernel shaping (`tc netem`) was not tried: it needs root, and would be a second model.

How many threads? 1,000 sockets, 50,000 packets a second, links of 20 ms; lateness seen from outside, three alternating
runs each, load 70 to 104. The count of threads was changed by hand in `Relay::start`.

    cargo run --release -p poletop-runner --example relay_load healthy.toml 50000

| threads | p50, ms | p90 | p99 |
| --- | --- | --- | --- |
| 1 | 62 to 189 | 319 to 707 | 495 to 912 |
| 2 | 2.5 to 2.9 | 21 to 159 | 42 to 549 |
| 8 (kept: one for each 125 sockets) | 0.19 to 0.23 | 2.9 to 4.1 | 14 to 20 |

No packet was lost. At load 130, eight threads gave a p50 of 5 to 50 ms; at 1,000 packets a second, 0.15 ms, with a p99 of
2.3. So the median is well under a millisecond, and the tail has not yet been seen on a quiet machine. Lakeshore sends
23,000 packets a second.

**Wrong guess.** After the bad figures at load 130 I suspected the one lock around the link model, and expected fewer
threads to do better. They did far worse. **A limit:** `relay_lag_p99_ms` does not see a packet's wait in the socket. It
said 6 ms where the outside said 14.

## Who starves first

**Problem.** The first run of 1,000 processes, at load 100 to 260, never got going: the plant was 9.8 s late, the relay
2.9 s, there were 2,322 false takeovers, and convergence failed at 37,967 devices. No setpoint was stale, phantom, out of
order or repeated. The relay and the plant were a few threads among a thousand equals.

Lowering the controllers' priority, on 150 controllers (`benches/scenarios ... --seed 3 --seconds 15 healthy`):

| niceness | load | relay lag p99, ms | plant lag p99, ms | start-up, s |
| --- | --- | --- | --- | --- |
| 0 | 86 | 605 | 36 | 5.6 |
| 0 | 66 | 445 | 22 | 7.7 |
| 0 | about 200 | no report; its error was not kept | | |
| 10 | 85 | 5.8 | 39 | 3.0 |
| 10 | 199 | 16 | 45 | 2.4 |
| 10 | 251 | 465 | 9,430, and convergence failed | 13.5 |

So more than 64 controllers now run at a lower priority. Fewer do not, since tests and the demo must hold their own against
other programs. It helps the relay. It does not make an overloaded machine fit to measure on. With no niceness and pinned to
two busy cores, two runs of three never recovered.

The second run in the table had 8 `duplicate` violations. Only its report was kept, and three more starved runs had none.
The simulator's seed 4802 showed a way to get that verdict in a stalled device link (A, then B too late, then A again), and
there the check was judged wrong. Whether these 8 were the same is not known.

## Lakeshore

    poletop generate lakeshore --seed 7 --out grid
    python3 benches/scenarios --grid grid --seed 7 --out . --seconds 40 healthy
    poletop run healthy.toml --report healthy.json --work /dev/shm/run --disks disks

The second try (release build without LTO, load 84 rising to 255) completed with no promise broken, but is **void**: the
plant was 348 ms late at p99. Every device was under control after 12.2 s. Of 2,045 episodes the median took 90 ms, 139
took over 1 s and 41 were unanswered. The median controller used 0.84% of a core, 10.7 MB and 2.4 kB/s; the busiest took 258
frames a second, and a keeper 116 MB. The whole, with its check, cost 1,125 CPU seconds in 103 s.

## The record's size

A minute of Lakeshore is 14 million readings. As a time and a vector of values each, that would be about half a gigabyte,
and 15 GB for half an hour (reckoned, not built). So each device's readings are stored as differences, in blocks of 16, and
traces stay encoded. `poletop sim healthy.toml --record` peaked at 2.6 GB with its check, and wrote 451 MB of readings, 134
MB of writes and 194 MB of traces. The record is whole in memory at the end. For half an hour, see
[the soak](soak.md). Saving merged 38,000 devices' rows on one core; sorting spans of time on all of them took a 16 s
run's saving from 8.8 s to 2.7.

**A full disk looks like a broken promise.** When the disk filled during one run, controllers went on without traces, as they should, and the
check called 900,000 setpoints phantoms. The runner does not yet notice this.

## Smaller choices

- **Ports.** Asking the kernel for free ports races with other runs, and a killed controller could lose its port while it
  is down. Each run takes a random address in 127.0.0.0/8 and uses fixed ports on it. A run on one machine is then only a
  run on several, with one address.
- **No process left.** Each child exits when its standard input closes. A paused one cannot notice, so each is alone in a
  process group, which the kernel hangs up when it is orphaned. A test kills the runner with a controller paused.
- **Machines do not talk.** They share a scenario, an authority and a start time. So second 0 is fixed at 20 s, and each
  asks the keepers for itself who leads. A relay cannot send from another machine's address, so a connection passes through
  the relay of the machine that was called, both ways.
- **A power cut takes the plant's record with it**, if they share a machine. That is why `--plants` exists.
- **CPU** is read from each process's CPU clock. `schedstat` is as exact, but is kept for each thread, and forgets a
  keeper's compiler thread when it ends.
- **Wall clocks** are stepped by a preloaded library of 30 lines, only in controllers that a `clock` event may hit. Drift
  of the monotonic clock is simulated only, since the kernel's timers would not follow it.

The example `relay_load` has since been deleted. It is at commit `88b231a`.
