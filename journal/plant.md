# The plant: physics, determinism and lag

## Power flow

Feeders are radial, so a backward and forward sweep solves them with no matrix, starting from the last solution. The test
compares it with pandapower 3.5.6 (Newton-Raphson) on 68 buses under six conditions, from 0.89 to 1.13 pu, with and
without reactive power. The target was 0.001 pu. All 408 voltages are within 0.000002, which is the last digit of a
reading, and the test demands that. `crates/plant/tests/pandapower/voltages.py` makes the expected file.

Each feeder moves every 20 ms on a phase of its own, so there is no pause in which all are solved. In a profile of a
loaded shard, the feeders' step was about 1% of the time.

## The same run, however it is sharded

One random stream for a plant would make a device's noise depend on its neighbours in the shard. So each device has its
own, seeded by a hash of the seed and its name. Time moves in ticks of 1 ms, and a reading is dated by its tick, not by
when it was sent. A test runs a grid whole and in three shards, in closed loop, and gets the same readings and episodes.

## Lag

A run is void if the plant is over 20 ms late at p99. One thread ticks, reads and writes. Handshakes have another: 5,800
of them took it 1.7 s of CPU. The record stays in memory until the end.

The load is the worst that controllers can make, a write for every reading of every inverter:

```sh
cargo build --release -p poletop -p poletop-plant --bins --examples
poletop generate lakeshore --out grid    # and a scenario of curtail.rules on it: 30 s, sun 0.3, with noise
target/release/examples/load target/release/poletop scenario.toml 0 8    # shard 0 of 8
```

**No quiet machine was to be had.** These are single runs of one shard, on 32 virtual cores at a load average of 77 to 103.
"Waiting" is the share of the time in which the plant's thread was ready and had no core.

| links | shard | connections | share of a core | waiting | lag at p99 |
| --- | --- | --- | --- | --- | --- |
| for each site | 1 of 8 | 115 | 0.59 | 0.31 | 23.5 ms |
| for each site | 1 of 16 | 58 | 0.41 | 0.19 | 10.1 ms |
| for each device | 1 of 8 | 5,806 | 0.90 | 0.09 | 544 ms |
| for each device | 1 of 16 | 3,152 | 0.83 | 0.14 | 312 ms |
| for each device | 1 of 32 | 2,581 | 0.58 | 0.19 | 143 ms |

Earlier runs counted from the start, handshakes included. One shard of 8 gave 15.3 ms with a link for each site, and 434
and 766 ms with one for each device. All eight at once got only a fifth of a core each, and gave 59 to 163 ms; with a link
for each device they gave 0.6 to 1.7 s, and two of the eight loads were hung up on, probably for handshakes of over 10 s.

So a link for each site is near the bound with 8 shards even here, and inside it with 16. **A link for each device misses
it here.** By `perf`, 60% of that shard's time is in `writev`, at about 30 µs a
call: on loopback the sender also pays for the receiver's half of TCP. No function of ours is over 5%. Sending every few
milliseconds would save calls on a site's link, but not on a device's, and would blur the phases. It was not built.

**With real controllers, it keeps time on a fifth of Lakeshore,** which has as many devices to each controller. The plant then takes 1.6 cores
where a link for each site takes 0.9, so it now gets twice the shards. Seeds 41 to 43, at `2bc9174`, at a load of about 70; none was void:

    benches/run --size 200 --seed 41 --runs 3 --seconds 8 healthy per-device

| links | plant's lag at p99, ms | reaction p99, ms | median controller, % of a core | its MB | the board with 800 inverters |
| --- | --- | --- | --- | --- | --- |
| for each site | 2.4, 4.6, 5.3 | 55, 60, 62 | 0.70, 0.67, 0.62 | 12.6 | |
| for each device | 5.4, 7.8, 9.2 | 65, 72, 57 | 0.96, 0.93, 0.91 | 13.1 | 14%, 13%, 14% of a core; 24 MB |

Two tries at full size, with 16 shards and then 32, collapsed: the plant was 0.9 s late, and convergence failed. Other work had the machine at a
load of 135 and of 60 before they began, so they do not show what an idle one would do.

**A wrong guess:** that a fixed half millisecond of reading between sends is fair. Short of CPU, each send grew and the
reading did not. The starved shards above took in as few as 31,000 writes of 700,000, though their loads were starved too.
A spell of reading may now last as long as the last send. Its effect was not measured alone.

## Ninety reactions that the report called late

The independent checks of `ed7e7ad` found no reaction over 1 s, and the report found 90. There were two causes.

**The plant waited for the wires, and controllers follow the model.** It awaited every inverter wired to a feeder, including
those that a later model would add, or that the model in force had moved away. The fourth check's `changes` (1,000 controllers,
seed 83030) shows it in simulation: of 88 late episodes, 57 awaited an inverter not yet added and 31 one that had been moved. The same fault
hid things too. A moved inverter was not awaited by its new feeder, and a removed one sat at its fail-safe, so that its feeder started no more episodes.

Episodes now [follow the model](../benches/method.md#when-the-grid-model-changes), and so does the choice of which are fault-hit.

| `changes` | episodes | over 1 s | unanswered | slowest | inverters not awaited |
| --- | --- | --- | --- | --- | --- |
| 1,000 simulated, before | 643 | 88 | 66 | never | |
| after | 715 | 0 | 0 | 611 ms | 269 |
| 100 processes, seed 83034, before | 55 | 6 | 6 | never | |
| after | 61 | 0 | 0 | 385 ms | 34 |

The two simulations have the same writes, byte for byte, and all 643 episodes are among the 715. The fourth's `storm` and `churn` and the fifth's
`reorder` deploy no grid. Simulated before and after, each has the same writes, episodes and report, but for the new keys.

**The other three, by the checks' account, were within the noise. They stay late.** Their records were not examined, and simulations of the same three scenarios have no late episode.
With `noise_kw` doubled to 0.02, `storm` has three, one of them on f311 like the real run's. Each began in the last half second before the freeze.
On f311 an inverter giving 1.050 kW read 1.085 and then 1.094, and the freeze repeated that. Its limits of 1.061, after 44 ms, and 1.071
cut nothing. The benchmark asks for a limit below the output, so the figures stand. The report now says how many late episodes are [of this kind](../benches/method.md#curtailments-within-the-noise).
