# Silence, derived from the rules

**The problem.** A pole sent as much at midnight as at noon: 1.8 kB/s, or 4.7 GB a month. A threshold on a sum also waited for the next tick,
since only a step in a single reading was sent at once.

**The choice.** Each part runs its circuit backwards and tells its neighbours how far each value may move. [docs/calm.md](../crates/edge/protocol/README.md#bands) says how.
The step detector and the easy pace are gone.

## Against a simple rival

The rival (f067933) sends every move while any setpoint at the site has changed in the last 2 s, and otherwise only the crossing of a threshold on a
single reading. All figures are from one simulated run each. The scenarios have 100 controllers and field links, with seed 7.

| | bands | rival |
| --- | --- | --- |
| `calm`, median pole, kB/s | 0.48 | 0.57 |
| `field-curtailing` | 0.92 | 1.44 |
| `field`, p99, ms | 104 | 102 |
| `sum-jumps`, p50; p99, ms | 51; 106 | 646; 1,102 |
| `sum-drifts` | 57; 274 | 694; 1,097 |

On the suite, with `benches/suite/measure.py loop PROGRAM --controllers 60`, the median pole's kB/s to other controllers were:

| | feedback | islanding | lifo | one-team | percentile | robust | schedule | switched-zones | two-teams | vpp | waterfill |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bands | 0.62 | 0.47 | 0.62 | 0.71 | 1.12 | 1.08 | 0.59 | 1.12 | 1.58 | 0.63 | 0.75 |
| rival | 1.07 | 0.47 | 0.64 | 1.13 | 1.16 | 1.03 | 0.59 | 1.29 | 1.70 | 0.68 | 0.82 |

Bands send less on most programs and react to a sum ten times sooner, so we kept them. The rival did hold the voltage a little better under
`percentile`, `robust` and `switched-zones` (6, 60 and 41 bus-seconds over the limit, against 17, 68 and 50), and worse under `two-teams` (44 against 20).
The rival borrowed the backward pass to find its thresholds, so this does not show what it would have saved in code.

## A whole day

Twelve controllers and 150 inverters, with local links to gateways. The sun is up for twelve hours, with a cloud every few minutes.

    poletop generate lakeshore --controllers 12 --inverters 150 --feeders 3 --seed 5 --out grid
    python3 benches/scenarios --grid grid --seed 5 --out day day-curtail day-vars-first day-two-teams
    poletop sim day/day-curtail.toml

| MB in the day, median pole; busiest pole | 88b231a | now (3e18cb0) | and to gateways, median |
| --- | --- | --- | --- |
| `curtail.rules` | 121; 139 | 48; 52 | 148 |
| `two-teams.rules` | 136; 154 | 47; 49 | 170 |
| `vars-first.rules` | could not be written | 153; 885 | 504 |

No run had a fail-safe or broke a promise. Bands cost `curtail.rules` 0.5% of its energy, 4,924 kWh against 4,949.

## What the profile showed

We counted notes by kind and cause on 300 calm controllers.

1. **Gateways were never calm.** A frame 300 ms fresher than the last is passed on, and a gateway always has one, so each sent 2.7 a second. A gateway
   now keeps its samples until its lease needs them. That took the median pole from 0.85 to 0.58 kB/s, and its gateways from 5.7 to 4.1.
2. **Repeats** were most of the traffic under stress. See [hedging.md](hedging.md).
3. **Heartbeats** to standbys went with the old failover. An idle session is pinged once a minute. Polls for slices are left, at about 0.04 kB/s.

## Wrong guesses

- **That one lost move would not matter,** since another frame soon follows. After a calm none does, and one gateway in a hundred waited 800 ms for its
  renewal. The first move after a calm now goes twice. Under `thermal.rules` a jump's p99 fell from 826 ms to 102.
- **That `thermal.rules` has a threshold on a sum.** Its limits fall smoothly, so a drift across the rating changes no setpoint by 1%, and we were timing
  renewals. `trip.rules` has a true threshold.
- **That a gateway need only check a new sample against its bands.** When slack is dealt out again, a sample that it has kept back may already be
  outside the new band. Checking then too took the drift's median from 87 ms to 55.

## Misses

[Later runs on real processes](figures-after-the-repairs.md) miss the same three targets: 2.8 times, 0.58 to 0.61 kB/s and 1.4 times.

- **A drifting sum** is as quick as a jump at the median, and 2.6 times slower at p99, where the target is 1.25. A band is replaced only when it is
  twice too wide, so the shares can add up to more than the slack, and a crossing can then wait one sample.
- **A calm pole** on 1,000 controllers sends 0.61 kB/s in simulation, against 0.5. A renewal comes every 0.8 s and takes three packets on each edge.
  Renewing later, or dropping the acknowledgement, would meet the target by spending the time that a failover needs. We kept the slack.
- **Churn** costs 1.6 times the bytes of a grid that is curtailing, against 1.25. It is bounded by one frame each 200 ms on each edge. The ratio is
  high because bands made curtailing cheap.
