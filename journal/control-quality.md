# Control quality, steps, and what `explain` predicts

The first part is of programs with states, in closed loop through gateways. The part from "Before there were gateways" on is older.

## Programs with states, against the inverters' own curves

The targets for `fair`, `vars-first` and `prices` came from a central model with a fixed delay. We feared that a real tree would spoil
them: a `rate` state moves all the time, while a tree holds back small changes and goes calm. **It did not.** Every target for
energy and voltage is met. One settling time is missed, by 2 s.

    benches/control-quality --european Master.dss
    benches/control-quality --j1 Master_withPV.dss --few-gateways --controllers 16
    benches/control-quality --collect --inverters slow --plot docs/images/control-quality.png

Real processes, field links and OpenDSS; one run each, on a shared machine of 32 cores at a load of 17 to 280. J1's ran at
`nice -n -5`. None of these was void. A cell has slow inverters (0.3 s, then a lag of 5 s), and then quick ones (a lag of 0.3 s).

| J1 | delivered, % | highest pu | target | settles in, s | peak on the way | after a mute, % |
| --- | --- | --- | --- | --- | --- | --- |
| no control | 100 | 1.1055 | | | | |
| local curves | 98.7 | 1.0630 | | 17 | 1.067 | |
| `curtail` | 42.5, 35.5 | 1.0527, 1.0484 | | not in 120; 44 | 1.055, 1.064 | -5.1, -13.8 |
| `fair` | 33.1, 33.2 | 1.0469, 1.0471 | | 27, 7 | 1.047, 1.047 | +0.8, +1.0 |
| `vars-first` | 95.4, 95.4 | 1.0475, 1.0476 | 92; 1.050 | 31, 7 | 1.063, 1.068 | 0, 0 |
| `prices` | 97.4, 97.4 | 1.0520, 1.0520 | 94; 1.053 | 19, 1 | 1.070, 1.086 | 0, 0 |

| European | delivered, % | highest pu | target | settles in, s | peak on the way | after a mute, % |
| --- | --- | --- | --- | --- | --- | --- |
| no control | 100 | 1.1353 | | | | |
| local curves | 67.4 | 1.0816 | | 6 | 1.092 | |
| `curtail` | 55.6, 53.8 | 1.0963, 1.0962 | | 13, 1 | 1.103, 1.110 | -28.0, -36.1 |
| `fair` | 58.0, 58.1 | 1.0973, 1.0977 | | 23, 5 | 1.097, 1.098 | -1.0, -0.7 |
| `vars-first` | 69.3, 69.5 | 1.0978, 1.0981 | 68; 1.100 | **42**, 8 | 1.100, 1.101 | +0.8, -0.9 |
| `prices` | 81.1, 81.1 | 1.0980, 1.0982 | 80; 1.100 | 25, 8 | 1.123, 1.133 | -0.2, -0.7 |

A program has *settled* when its output stays within 3% of the sun of where it ends. That flatters `curtail` on J1, which creeps down
for the whole run and which the script calls settled after 8 s. *After a mute* is how far one inverter's limit has moved, as a share
of its rating, 30 s after it was silent for 3 s. The target is 3%. On J1 that says little of `vars-first` and `prices`, which
hardly lower any limit there.

- **The 42 s is the program's own.** With `--no-delay` it is 42 s too. The voltage is held from 20 s on, and the output then
  creeps from 61% to 69% as the vars come in.
- **`prices` overshoots**, nearly as far as no control when inverters are quick, since its prices start at 0. It also ends 0.002 over
  J1's limit. The targets judge only the last 20 s, and allow that.
- `fair` delivers 33% on J1, where the central model has 22%, and `curtail` 35 to 42% against 27%. We have not found why.
  The rooftops are placed at random, and ours are not the model's.

### J1 with a gateway for each bus needs a quiet machine

The benchmark asks for one on each bus. That is some 860 gateways on the plant's one thread, so the table above gives each
controller one. These are all the runs that were completed with the full number, 46 controllers and slow inverters:

| program | machine's load | delivered, %; highest pu | settles in, s | plant's lag at p99, ms | fail-safe, inverter-seconds |
| --- | --- | --- | --- | --- | --- |
| `prices` | 85 to 324 | 41.5; 1.0516 | never | 3,396, void | 32,408 |
| `prices` | 159 to 177 | 72.8; 1.0527 | never | 3,836, void | 24,831 |
| `vars-first` | 150 | 88.1; 1.0504 | never | 4,900, void | 59,712 |
| `prices` | 75 | 97.2; 1.0518 | never | 6,450, void | 10,095 |
| `prices` † | 49 to 26 | 91.3; 1.0522 | never | 2,702, void | 3,097 |
| `prices` | 26 to 16 | **97.4; 1.0519** | 19 | 11 | 0 |
| `prices` † | 16 | 97.4; 1.0519 | 19 | 47, void | 0 |
| `vars-first` † | 11 to 26 | 95.4; 1.0476 | 31 | 31, void | 0 |
| `vars-first`, twice: once † | 12 to 7 | **95.4; 1.0475** | 31 | 4 | 0 |
| `fair` † | 16 | 33.0; 1.0468 | 21 | 5 | 0 |
| `curtail` † | 26 to 12 | 40.3; 1.0514 | not in 120 | 5 | 2 |

So sharing gateways hardly changes the programs with states. No run broke a promise. In the bad ones the plant fell behind, and traffic
rose from 10,000 packets a second to 100,000 and stayed there for up to a minute. Even on a quiet machine `prices` has bursts of 89,000.

**A guess that was wrong:** that the storm lasts because a late plant sends nothing until it has caught up. The runs marked † have a plant
that catches up 2 ms at a time and serves its sockets in between (6b532a3). It looked like a cure, but the machine had grown quiet
meanwhile. So both were run side by side under `prices`, and stopped for 1 s with `kill -STOP`. The old plant cost 334
inverter-seconds of fail-safe and the new one 5,519, and it was taken out again. That was one run of each.

## On all of Lakeshore

    benches/run --sim --seed 7 --seconds 20 vars-first prices

1,000 controllers, field links, and every feeder pushed over its limit under moving cloud, at 2fa9feb. Both keep every promise, with
no fail-safe; the checker looks at a sample of the cuts. A report's mean includes the closing freeze, which hides a fifth of the traffic.
So each was also run with `seconds = 20`, and those figures come first. The budget is 120 kB/s and a quarter of a core.

| | busiest board, kB/s | its frames a second | median pole, kB/s | most to gateways, kB/s | most CPU (`--cpu`) |
| --- | --- | --- | --- | --- | --- |
| `vars-first` | 119.7; 97 | 395 | 1.9 | 390 | **33%** |
| `prices` | **201**; 159 | **454** | 5.3 | 335 | **29%** |

`vars-first` only just fits the bytes, and **`prices` misses**. `explain` predicts 143 kB/s and 275 frames, and
[second-edition.md](second-edition.md) says which rule costs the most. The CPU, timed on a busy machine, and the traffic to gateways are both those of the board that has 196
buses of its own.

## The capacitor

`examples/scenarios/capacitor.toml` has a bank close and open twice, through two kills of its controller, two partitions, links so bad
that two hosts answer at once, and a power cut at its gateway. On seed 1 it closes 30.4 s after its voltage falls.
`testbed/sim/tests/sim/capacitor.rs` plays it on eight seeds, and then starts each of four faults at every 20 ms around one operation. The
count was exact every time. A power cut starts the 30 s again, since a timer is not `kept`.

It found no bug in the gateway, and one hole in the checker: a program with only states and held outputs gave `convergence` no case at
all. The commands in force at the end of a run are now compared with the reference's.

## Before there were gateways

All figures are simulated, on Lakeshore at 100 controllers. Three figures in a cell are seeds 7, 8 and 9. The options
that lost were throwaway patches, and are not in the repository. Bytes are from just before heartbeats began to go on
every tick, unless stated.

    benches/run --sim --size 100 --seed 7 --seconds 40 --with tree ideal clouds
    benches/run --sim --size 100 --seed 7 --seconds 20 --with tree healthy held thermal backstop
    benches/run --sim --size 100 --seed 7 thermal-readings backstop-readings

## Bus-seconds over the limit: missed, because of the two hops

*Later we took the hops out of small feeders: [small-feeders.md](small-feeders.md).*

The target is 1.5 times the ideal's. **We have 1.9, 1.7 and 1.8 times** (48.9, 40.1 and 42.1 bus-seconds). Energy is within 0.3%.

First, is `ideal` fair? It has the same plant, seed and rules, and its devices report every 200 ms as ours do. It evaluates a
feeder every 200 ms and at each crossing, and knows nothing that has not been reported. With no delay we equal it.

| `clouds` | bus-seconds over the limit |
| --- | --- |
| `ideal` | 25.2, 23.8, 23.5 |
| `ideal`, with its setpoints held back for 25 ms | 41.5, 28.9, 38.0 |
| `ideal`, held back for 50 ms, the mean of two hops | 57.2, 34.2, 54.3 |
| Poletop, with no delay or loss | 25.5, 20.8, 21.4 |
| hops of 5 ms + 0 to 2, no loss | 27.1, 17.8, 25.3 |
| hops of 10 ms + 0 to 5, no loss | 31.8, 29.4, 34.6 |
| hops of 20 ms + 0 to 10, no loss | 51.1, 36.8, 41.1 |
| standard links | 50.5, 38.6, 44.6 |

So the ideal itself, given two hops and nothing else of ours, misses the target on two seeds of three, and over the three
is no better than we are. The program acts only once a bus is over, and the voltage goes on rising until the cut arrives. We
meet the target with hops of about 12 ms.

**A guess that was mostly wrong:** that an answer is joined with a choice whose read-back limit is older than the last write,
so that `not over` lets go of a whole cut. Ruling that out gains only 3 to 8%. Call such a write *blind*.

| option | bus-seconds | and |
| --- | --- | --- |
| as it is | 50.5, 38.6, 44.6 | |
| no blind write, unless it is news | 47.8, 39.7, 44.8 | |
| the same, only just after news | 48.6, 39.1, 45.0 | |
| no blind write that relaxes a `take min` | 46.7, 37.4, 42.4 | 0.5 to 0.9% less energy |
| the same, only just after an urgent cut | 46.6, 37.5, 42.3 | 0.4 to 0.8% less energy |
| a child chooses afresh after an urgent answer | 52.8, 39.2, 40.9 | |
| no limit on urgent frames, or a burst of 8 | 50.5, 38.7, 44.6 | that budget does not bind |
| a burst of 1 | 53.5, 39.5, 44.8 | p99 of 209 ms on one seed |
| no step detector | 51.9, 41.2, 44.5 | 7 to 9% fewer bytes |
| a burst of 8 steps | 51.5, 39.6, 46.4 | up to 8% more frames into the busiest |

We kept none. The best still misses, and a skipped write leaves a lease 200 ms shorter, which a takeover may need. Aligning
ticks was not tried: the ideal's are aligned, and with two hops it does no better. What could meet the target is a program
that cuts before the limit is reached, and that would change the workload.

## From a step in a reading to its last setpoint

In `thermal-readings` and `backstop-readings` power is played back, so the loop is open. One inverter steps every 2 s, and
`benches/analysis readings` counts from the moment that its device took the reading. With 28 steps a run, p99 is the slowest.
(These scenarios have since been given [more steps](timing-steps.md).)
Played readings have no noise, so the detector never misses one; a step lost in the noise waits for ticks.

| | p50, ms | p99, ms | hops, at 25 ms each |
| --- | --- | --- | --- |
| `thermal` | 61, 68, 56 | 91, 94, 95 | 2 |
| `backstop` | 120, 123, 116 | 150, 141, 238 | 4 |

That is close to the links' own delay. A step in the **sun** is slower: it reaches 3,800 readings over 200 ms, each node
passes it on every 100 ms, and the burst of 4 is spent before the last change has gone by. That one then waits for ticks.
The table has the slower of two falls, from the sun to the last setpoint, in ms. *Calm* lowers the high sun from 0.9 to
0.45, only to find the cause. The last three rows are from after the change to heartbeats.

| | `thermal` | `backstop` | calm `thermal` | calm `backstop` | cost |
| --- | --- | --- | --- | --- | --- |
| as it is | 572, 557, 527 | 947, 1050, 816 | 567, 559, 526 | 725, 731, 838 | |
| no detector | 699, 675, 648 | 904, 1130, 944 | 689, 675, 648 | 904, 884, 944 | 11% fewer bytes |
| a burst of 8 | 613, 577, 547 | 965, 1050, 814 | 421, 394, 398 | 759, 834, 615 | fan-in up 4% in `healthy` |
| no budget | 476, 577, 388 | 995, 1109, 1027 | 421, 394, 398 | 507, 834, 688 | no bound on churn |
| gap of 25 ms above the leaves | 686, 568, 573 | 877, 946, 823 | 565, 529, 528 | 737, 827, 781 | |
| both of those | 653, 569, 660 | 1089, 997, 1045 | 356, 368, 346 | 408, 435, 423 | `backstop`: 27% more bytes |
| as it is | 507, 546, 527 | 816, 1208, 902 | 499, 549, 529 | 777, 847, 773 | |
| gap of 150 ms above the leaves | 681, 399, 425 | 867, 942, 922 | 505, 454, 389 | 618, 559, 692 | a second step waits longer |
| gap of 200 ms everywhere | 492, 533, 795 | 995, 937, 1006 | 501, 517, 481 | 787, 699, 703 | |

Several options help from calm, and none clearly helps in the benchmark's own scenarios, so nothing was changed. There
neither loop has settled when the sun falls: under `backstop`, readings were still swinging by up to 3 kW. The detector is
built to stop being surprised by oscillation, which is probably why no budget helps. That the loops do not settle with inverters
that respond in 1 ms is the programs' own doing: see [settling](settling.md).

## `explain`

It was up to 27% low. It counted frames and slow heartbeats, and nothing else. `compiler/src/explain/traffic.rs` now adds slice
polls, clocks, keep-alives and fast heartbeats, from their periods and sizes. Frames out of turn depend on the readings, so one
figure is assumed: half of the budget for steps. Resends are left out. The worst of three seeds, with today's heartbeats:

| predicted against measured | frames into the busiest | bytes of the busiest | median pole |
| --- | --- | --- | --- |
| `healthy` | -2% | -11% | -6% |
| `held` | +7% | 0% | +4% |
| `thermal` | -4% | -11% | -6% |
| `backstop` | -11% | -15% | -8% |

The periods are written in both the compiler and the controller, which do not depend on each other. The benchmark's table
shows it if they drift apart.

## Half of Central's bytes: nothing cheap is left

*That was wrong: [busiest-board.md](busiest-board.md).*

In `healthy` on seed 7, packets with a frame are 72% of the bytes, second copies 5%, lone heartbeats 14%, lone polls and their
replies 8%, and keep-alives and acknowledgements 1% each. The mean packet has 89 bytes, of which 62 are IP, UDP and QUIC, so
only fewer packets would matter. Polling half as often saved 0.9 to 1.4%, and would slow the repair of a missed slice; we did
not keep it. Going from 58% to half needs about as much as all the lone heartbeats.
