# The keepers' baseline

**Problem.** The keepers are to carry a million inverters, and had been measured only with 38,000. A first experiment, with five keepers on about a core
each and nobody else there, found that they collapse. The redesign needs figures that can be taken again with one command, and that include what
depots do to a keeper: they fetch slices, poll, pass on requests for permits, and bring back reports.

## How it is measured

A grid of that size has 3,000 depots and 62,000 controllers, and one machine can run 1,000 processes.

| option | |
| --- | --- |
| The simulator | It now charges keepers for two kinds of work ([how](simulator-at-scale.md#charging-the-keepers)), but only for those that we already know of. |
| Real processes for a few areas | The keepers' load is the number of areas, so this would show nothing. |
| A stand-in that speaks the stocking protocol by hand | It would be a second copy of `stock/`, and would go on passing after the first had changed. |
| **Real controllers, all in one process** (chosen) | Each depot is a real `Controller` with the real transport, certificate and socket, and no disk. Poles and gateways are absent, so their reports are made up from the slices. |

Requests for permits could not go through those controllers, since each would need a session with each of its gateways. For those two steps a second stand-in sends
what depots would. The keepers get boards of their own, in areas with no feeder. Otherwise every look at the grid would wait 2.5 s for their own absent poles.

**It flatters in three ways.** Links have no delay or loss. A change is timed to the depots, and not to the devices. And poles pass no requests on, as they do when
they hear no depot. The limits on compiling are raised from 25 s and 4 GB to 250 s and 7 GB.

## Figures

The keepers and depots are those of ca7f9eb1. The machine was otherwise idle, with 32 cores of an AMD EPYC and 128 GB, and each keeper had four cores.
**Each figure is from one run,** unless it says otherwise.

    cargo build --release --workspace
    python3 benches/keepers 1 --seed 101
    python3 benches/keepers 3 --seed 103
    python3 benches/keepers 10 --seed 110
    python3 benches/keepers 26 --seed 126

The larger sizes were run in pieces, with `--only`. A million was tried twice, on seeds 126 and 127. The first try ran out of machine time after five steps, and the second never saved
its first deploy, so **most of that column is still to be measured**. The second also had not exited after 490 s, though its steps were over. We did not find out why, but it makes and deletes 300,000 folders.

Times are in seconds. Where there are two, the first is until the change is saved, and the second until it is at the depots.

| step | target | 38,000 | 114,000 | 380,000 | 988,000 |
| --- | --- | --- | --- | --- | --- |
| the first deploy | 30 | 2.3; 3.0 | 3.7; 5.3 | 14; 22 | **80; 111**, and once not saved in 150 |
| a new program | 15 | 2.6; 2.8 | 7.4; 7.9 | 14; 22 | not run |
| a fact | 0.2; 1 | 0.12 | 0.27 | 0.92 | **11** |
| one more inverter | 0.2; 1 | 0.52 | 1.5 | 5.5 | not run |
| a switching among tied feeders | 0.2; 1 | 0.32 | 0.85 | 2.8 | not run |
| facts a second, from eight clients | 200 | 85 | 55 | 23 | not run |
| permits for all, the first time | 10 | 1.0 | 1.9 | 33 | not run |
| the same after a blackout | 10 | 0.8 | 1.5 | 10 | not run |
| a stop during other saves | 2 | 1.5; 1.8 | 7.3; 8.0 | 21; 24 | not run |
| an envelope for every inverter | 30 | 1.5; 1.6 | 5.1; 5.2 | 19 | not run |
| a day's envelopes for Lakeshore | 60 | refused: the file is over 64 MiB | not run | not run | not run |
| `status`, after a change | 1 | 0.76 | 2.4 | 8.6 | 15, and without the sites |
| `status` again | 1 | 0.14 | 0.94 | 1.5 | 13 |
| the console's grid | 1 | 0.33 | 1.1 | 2.4 | 7.0 |
| a round of the historian | 10 | 1.0 | 6.5 | 27 | not run |
| changes of leader | 0 | 0 | 0 | 6 | 3 and 4, in the first deploys |
| most memory of a keeper with its compilers, GB | 8 | 1.2 | 3.5 | **8.5** | 5.1 in a first deploy |

## What it shows

- **A small change costs in proportion to the grid.** A fact, an inverter and a switching each take about ten times as long on ten times the grid. Between 380,000 and a million a fact
  takes twelve times as long again, which fits the planner's compiling everything once a plan is near its limit of rows.
- **A stop waits its turn.** It takes about as long as the envelopes that were sent a second before it. It misses its target from 114,000 inverters on.
- **Permits fall off a cliff.** Three times the gateways take twice as long, and ten times take 13 to 33 times as long.
- **Leaders are lost to large changes.** At 380,000 that was once for a program, once for envelopes, and four times when those came together with a stop.
- **Cores matter more than we guessed.** The first experiment never saved the first deploy of a million, and with four cores each the keepers did in one try of two. With all of them and the stand-in
  on five busy cores, 304,000 inverters had only 10% of their first permits after 45 s.
- A day's envelopes are out of reach at any size. Even a tenth of them, 1.1 million rows on 3,800 inverters, were not saved in 60 s, and took a keeper 7.3 GB (on shared cores).
