# Figures of the new core, and the storm at 1,000 controllers

[Later figures](figures-after-the-repairs.md) replace most of these.

Lakeshore on real processes, with about 10,000 gateways at full size, on a virtual machine with 32 cores that ran nothing else.
Its host was at times short of CPU, and was so in the first four rows of the table under "With lasting overload". Every figure is a single run. To repeat one:

    benches/run --with COMMIT --size 1000 --seed SEED --seconds SECONDS --out DIR SCENARIO
    python3 benches/analysis lines DIR

Times are p50 / p99 / worst, in ms. Fail-safe is in inverter-seconds. Pairs are the median and the busiest controller.

## At first, nearly every run began in a storm

On `be3e04a`, four runs of five at 1,000 controllers were void. About 900,000 packets a second flowed, against 130,000 normally.
The old core started in 3 to 5 s on the same machine.

| scenario, seed, seconds | plant's lag, p99 | the storm ended | fail-safe | healthy reactions |
| --- | --- | --- | --- | --- |
| `healthy`, 2101, 16 | 1,711, void | never; **4,213 violations of convergence** | 303,119 | 52 of 374 late |
| `faults-scattered`, 2101, 40 | 952, void | about 15 s into the run | 56,104 | p99 1,886 |
| `faults-scattered`, 2102, 40 | 434, void | about 9 s | 20,048 | p99 548 |
| `field`, 2101, 16 | 473, void | about 6 s | 15,171 | p99 300 |
| `field`, 2102, 16 | 1.5 | about second 0, after a start of 16.7 s | 339 | 56 / 115 / 511 |

At 500 controllers (seed 2101) no run was void. `field` gave 57 / 109 / 151, `field-faults` 178 / 403 / 612 with 0.6 of fail-safe, and
`cellular` 144 / 205 / 272. The median pole had 0.73 kB/s when calm and 1.73 when curtailing.

So overload did sustain itself. A node counted as overloaded only in the instant when it was late. Our reading is that a swamped
node hedged whenever it happened to be on time, which kept every standby awake. Two remedies were tried on `3e18cb0`, each on
`healthy` and `field` (seed 2101, 8 s):

| remedy | start, s | fail-safe | void | busiest, frames/s |
| --- | --- | --- | --- | --- |
| none | 19.8; over 20 | 0.07; 2,278 | 1 of 2 | 389; 1,241 |
| gateways start 24 ms apart, not 8 | 16.2; over 20 | 3,209; 6,953 | 2 of 2 | 1,215; 1,518 |
| **lasting overload** | 8.7; 8.7 | 0; 0 | 0 of 2 | 196; 217 |
| both | 11.7; 11.7 | 0; 0 | 0 of 2 | 179; 174 |

With *lasting overload*, a node that is over 20 ms late stays overloaded for ten times its lateness, up to 2 s. Meanwhile it also sends
nothing twice, and repeats an ask only every 500 ms. These three parts were not measured apart. The wrong guess was that
the gateways' first handshakes were to blame, and that spreading them out would do.

## With lasting overload

**This code is not quite today's.** It is `3e18cb0` with that rule. A different remedy (`STRAIN` in `timing.rs`) reached the main line
while these runs were made, and is measured in the next section. Seed 2103, but 2101 for the two local rows.

| scenario, seconds | episodes: reaction | fail-safe | lag | pole, kB/s | to gateways, kB/s | % of a core | MB | busiest: frames/s, kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `field`, 16 | 1,040: 71 / 120 / 230 | 0 | 4.4 | 1.26 | 9.2, 218 | 0.54, 8.7 | 8.14, 87 | 249, 84 |
| `field-faults`, 40 | 122 hit: 168 / 358 / 474 | 0 | 1.7 | 1.46 | 10.6, 214 | 0.57, 9.0 | 8.15, 88 | 262, 87 |
| `calm`, 12 | | 0 | 1.5 | 0.60 | 4.8, 74 | 0.27, 2.6 | 8.13, 84 | 106, 39 |
| `field-curtailing`, 12, **void** | 271: 76 / 170 / 189 | 24.5 | 84 | 1.54 | 10.7, 147 | 0.49, 6.4 | 8.13, 107 | 287, 74 |
| `cellular`, 20 | 1,040: 149 / 222 / 270 | 1.1 | 1.5 | 1.43 | 18, 326 | 0.88, 15 | 8.17, 85 | 281, 82 |
| `healthy`, 16 | 1,040: 3 / 58 / 219 | 0 | 1.5 | 1.18 | 7.6, 174 | 0.35, 6.5 | 8.13, 84 | 217, 68 |
| `faults-scattered`, 40 | 109 hit: 75 / 271 / 279 | 0 | 1.5 | 1.42 | 9.1, 205 | 0.40, 7.7 | 8.13, 84 | 238, 72 |
| `sum-jumps`, 12 | 520: 58 / 110 / 122 | 0 | 1.4 | 0.61 | 4.7, 77 | 0.21, 2.2 | 7.92, 72 | 112, 34 |
| `sum-drifts`, 12, **void** | 520: 97 / 331 / 398 | 0 | 36 | 1.16 | 6.5, 100 | 0.32, 5.0 | 7.99, 76 | 224, 62 |
| `deploy`, 15, **void** | in force in 2,913 and 2,829 | 4,111 | 544 | 3.53 | 17.7, 241 | 0.52, 17 | 8.44, 147 | 572, 330 |
| `fact`, 12 | in force in 213, 143 and 185 | 0 | 1.4 | 0.85 | 5.0, 104 | 0.19, 4.6 | 8.15, 89 | 215, 64 |

None of these broke a promise. Means include the closing 8 s in which inputs are frozen, so in short runs they understate a busy grid.
Whatever stirs the whole grid at once still outruns one machine: the three void runs peaked at 254,000 to 607,000 packets a second.

- **`quarter-core` (29 s) collapsed.** It never came under control, the plant ran 31 s late, and there were 33,607 violations of convergence
  and 1,080,889 of fail-safe. The cause is not known: it may be the core, or the way that the runner holds 1,000 processes to their share.
- `field-largest` had not finished after 110 s, and was stopped. There was no time for `harsh`, `churn` or `curtailing`.

## With strain, which was kept

Two runs of 16 s on `c4a9651`, on a host with CPU to spare. Neither had a storm, a fail-safe or a broken promise, and the lag was 1.4 ms.

| scenario, seed | 1,040 reactions | start, s | pole, kB/s | to gateways, kB/s | % of a core | MB | busiest: frames/s, kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `field`, 2103 | 69 / 109 / 284 | 10.5 | 1.32 | 9.5, 187 | 0.46, 7.3 | 8.19, 82 | 290, 79 |
| `healthy`, 2101 | 3 / 56 / 201 | 8.2 | 1.24 | 8.0, 172 | 0.33, 5.2 | 8.18, 86 | 212, 66 |

## Hedging against the old failover, on local links

| | `88b231a` | hedging, with lasting overload |
| --- | --- | --- |
| `healthy`, 2101 | 10 / 62 / 75 | 3 / 58 / 219 |
| fault-hit, 2101 | 127 / 420 / 427 | 75 / 271 / 279 |
| fault-hit, 2102 | 140 / 427 / 536 | not run |
| median pole, kB/s; all bytes between controllers, MB | 1.91; 39.2 | 1.18; 20.6 |
| median controller: % of a core, MB | 0.70, 11.5 | 0.35, 8.1 |
| busiest: kB/s, % of a core, MB | 45, 4.3, 45 | 68, 6.5, 84 |
| start, s | 3.2 to 4.9 | 8.3 to 9.5 |

Hedging reacts sooner through failures and costs the median board half as much. It costs the busiest more, starts later, and can storm,
which the old core did not in these three runs. The two were measured on different machines of the same kind.

## Central, on field links

`field`, seed 2103, 16 s, with `--with central central-straight`. [How fair Central is](peers.md).

| | poletop | Central, through its poles | Central, straight |
| --- | --- | --- | --- |
| reaction | 71 / 120 / 230 | 104 / 116 / 458 | **52 / 59 / 204** |
| busiest node, kB/s to controllers; to gateways | 84; 218 | 2,709; 129 | 0; 6,246 |
| all bytes between controllers, MB | 23 | 77 | 0 |
| busiest node, % of a core | 8.7 | 184 | 138 |
| median controller, kB/s to gateways | 9.2 | 6.4 | none |
| start, s | 12.9 | 1.7 | 1.1 |

Central wins on reaction when gateways can reach it straight, since that is two hops and not four. Through its poles it is level at p99,
and sends gateways less. Poletop wins on the load of the busiest node, and has no centre to lose.
