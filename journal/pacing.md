# Pacing: a wave, against sending news at once

The comparisons here were later [repeated on three new seeds](trade-offs.md).

## The problem

A frame each 200 ms bounds the traffic, but a reading that just misses one waits at every site on its way. The target is 100 ms.

## Options

All four are in `1a99a7a`, chosen by `TRIAL_PACING`; the next commits remove the losers. Simulated, Lakeshore of 200 controllers (seed 1;
one feeder has 56 poles), scenario seed 2, standard links, 1,248 episodes, one run each with traces off:

```sh
python3 benches/scenarios --grid GRID --seed 2 --out x --seconds 90 healthy && TRIAL_PACING=3 poletop sim x/healthy.toml
```

| pacing | p50 / p99, ms | largest feeder, p50 / max | busiest, frames/s | median pole, B/s |
| --- | --- | --- | --- | --- |
| 3: a wave; children time their frames to meet the root's tick | 181 / 410 | 150 / 337 | 448 | 1,656 |
| 2: own phases; the root answers each frame as it comes | 167 / 417 | 360 / 461 | 296 | 1,439 |
| 1: as 2, and a change in rows goes at once, twice | 48 / 58 | 53 / 59 | 298 | 1,509 |
| 0: as 1, and so does a step in a value (kept) | 48 / 58 | 54 / 57 | 344 | 1,710 |

The wave is no quicker than no coordination at all, except on the largest feeder, where the last of 56 phases sets the time. Its
extra frames are resends: its answers come late and unevenly, so they make poor acknowledgements. We did not tune that away.

With every feeder oscillating about its limit, the kept design sends 10.7 MB against 9.9 MB held over the limit: 1.08 times. A
channel gets one urgent frame in 1.9 s, so an episode, which by definition follows 2 s of calm, always finds a token.

## Steps

Option 1 helps only programs with a threshold near the reading. `thermal.rules` and `backstop.rules` have the same rows whatever the
sun does. So each input also keeps the size of its usual change (`tree/surprise.rs`), and eight times that is a step, with a small
budget of its own. It costs `curtail.rules` 13% more bytes in this scenario, where every feeder is cut and released each 7.5 s, and
gains it nothing on standard links. We had not expected it to help on harsh ones, but in the runs just before and after it was added
(scenario seed 1) the p99 went from 633 to 405 ms and fail-safe from 205 to 47 inverter-seconds. Those are single runs, and
the same change touched how standbys ping. Our guess is that more packets get through a burst sooner.
[control-quality.md](control-quality.md) goes on from here.

## Flat against deeper trees

The same commit and grid, with `TRIAL_FAN_IN`:

| fan-in | largest feeder, p50 / max, ms | busiest, frames/s | bytes in all | harsh links: inverter-seconds in fail-safe |
| --- | --- | --- | --- | --- |
| 64: one level (kept) | 54 / 57 | 344 | 30.4 MB | 324 |
| 8: two levels | 101 / 107 | 182 | 32.0 MB | 47,046, and convergence fails |

Two levels halve the busiest board's load, which is within its bound anyway, and double the reaction. On harsh links they do not work
at all: each hop adds up to 200 ms, and 100 ms more for what cannot be known of the clocks, and each level waits for its tick.
