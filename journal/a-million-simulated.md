# A million, simulated

**The problem.** A million inverters on 25,000 controllers are to have an ordinary day within 128 GB, beside a cap on the whole grid, with changes. Only a calm grid, with no cap and no traces, had been simulated.

**The outcome. That is missed.** With the cap, a million ran out of memory 16 s after its gateways were switched on, and 640,000 did so at second 15 of their day. The largest grid that played such a day to its end has 100,000.
**With no cap,** a million played 20 s of an ordinary day with a fact, a stop and a new program, in 72 GB, and no promise was broken. The targets for a calm million are missed too.

## The runs

Each is **one run** of a release build, on a virtual machine with 32 AMD EPYC cores and 134 GB, where no run could last over 15 minutes. All have the savings below but the last.

    benches/simulated BINARY calm --controllers 25000 --seconds 4 --no-traces --seed 7002
    benches/simulated BINARY million-glimpse-uncapped --controllers 25000 --trace-every 200 --gateways-last --seed 7002
    benches/simulated BINARY million-glimpse --controllers 25000 --trace-every 200 --gateways-last --seed 7001
    benches/simulated BINARY million-glimpse --controllers 16000 --trace-every 200 --gateways-last --seed 7002
    benches/simulated BINARY million-day --controllers 2500 --trace-every 10 --seed 7001

| a million inverters | target | 1dd232bf, on another machine and seed | now |
| --- | --- | --- | --- |
| an ordinary day beside the cap | 128 GB | never run | **over 134 GB before it began** |
| calm: GB | 40 | 52 | **50.6** |
| calm: CPU-seconds for each second, with the start and the checks | 50 | 97 | **105**: about 45 before the first save, and 131 once all are controlled |
| calm: from the first deploy to every device controlled, s | 30 | 71 | **77**, of which 52 until it was saved |
| *with no cap, at `lease 10 s` and `pace 1 s`, on cellular:* | | | |
| a stop during a deploy, from its sending until 99% of those that confirmed it had, s | 2 | | 0.45. The last took 5.4. It was not confirmed at 2,267 before its lift, and their gateways may have been dark. |
| a fact, until the last of its 800 devices had it, s | 2 | | 1.9 |
| a new program, the same for a million, s | 30 | | 21.8, of which 16.2 until it was saved |
| reactions at p99: healthy; hit by a fault, ms | | | 382; 397. Four of 6,581 took over a second. |
| fail-safe, of the time that devices could be served | | | 0.000% |
| GB; CPU-seconds for each second of the day | | | 72; about 300 |

That run's gateways were switched on only once its program was saved. The times of saving rest on the simulator's charge for compiling, which changed as is told below.
Of its 10,155 offered episodes **6,635 never began,** and so count as missed. We take that to be the scenario's fault, since limits climb back from the stop for most of its 20 s. `million-day`, whose stop comes later, had 403 of 1,015.
Convergence, order and duplicates were checked at every device, and the stop and the changes at all that they could reach. Of the values, 28,334 were checked against the reference on their cuts, in one area of every 200.

| with the cap | 100,000 | 640,000 | 1,000,000 |
| --- | --- | --- | --- |
| GB at second 0 | 9.4 | about 88 | 134, with 78% controlled |
| its growth in the day, GB a second for each 100,000 | 0.17 | 0.37 | |
| CPU-seconds for each second of the day, for each 100,000 | 35 to 55 | 53 to 91 | |
| the end | 16.2 GB, and no promise broken | out of memory | out of memory |

At 100,000 the stop was at 99% in 0.43 s. Each device's lease under the cap is 30 s, which is longer than the closing freeze, and its cuts leave the traced areas. So **the cap's own values were not checked** in any of these runs.

## What grows faster than the grid

**The start.** Devices come under control at about 50,000 a second, at 320,000 as at a million, which is 13,000 gateways. So that takes 25 s, and a gateway that waits costs about twice what a calm one does.
We suspect the permits: twelve batches of 1,024 may be under way, and each needs a parcel to the followers. Real keepers with no delay on their links gave them all in 5 s. **It was not traced.**

**The first save** takes 48 to 52 s, where real keepers with no delay took 25. About 16 are the charge for compiling, and most of the rest must be the grid model's way to the followers. The simulator shrinks a stream's window at each loss, and the daemon does not.
That was left alone, since it would redraw tests, and would only flatter the figure.

**Memory under the cap** is 94 kB for each inverter at 100,000, and 138 at 640,000. That was not traced either. A gateway keeps each frame that it has sent for a whole lease, at about 800 bytes with its view, and each host keeps up to 16 of every gateway's.
Under a lease of 30 s, a tree whose gateways send more often therefore holds more. Frames and views were a fifth of the heap even at 2,400 inverters.

## What each change gained

The heap is Heaptrack's, at second 21 of `million-day` on 60 controllers and 2,400 inverters, with no traces. It fell from **234 MB to 205**. The builds ran once each, and the rows are split by the place of each allocation. `scripts/digests` is as it was.

| change | gain |
| --- | --- |
| Short lists grow by a quarter, and do not begin with room for four. The plant keeps room for one sensor of a device. | 11 MB, as what the next three leave |
| A slice or an assignment shares its names of tables, inputs and columns. | 11.7 to 2.1 MB |
| A frame's proofs lie beside it, which makes it 464 bytes. | 44.8 to 40.1 MB |
| A gateway's recent steps stay encoded. | 5.4 to 1.2 MB |
| *Those four cost* | 3,511 to 3,528 million instructions, in `field` on 10 controllers, by Callgrind |
| A host works out when a call is affordable only for the two timers that ask. | 3,528 to 3,477 million, which is 4% of the boards' |
| What each turn reads of a connection lies together. The plant looks for schedules only when a gateway's plans change. | Not measured. They were 2.4% and 0.8% of a profile. |
| *Only on a grid larger than Lakeshore:* the plant offers no `stamp` unless a program reads it, and a simulated gateway takes no turn for a timer that has moved. | Not measured apart. |
| **All but the host's timers,** on 2,500 controllers | 17.4 to 16.0 GB; about 46 to 37 CPU-seconds for each second |

The first of that last pair ran while the machine's host was taking 40% of its time, so **the gain in CPU is not shown.** Leaving `stamp` out also lightens real plants of over 38,000 inverters, which must be said beside any comparison with an earlier build.

Nothing here was tried on real processes. A datagram's 75 µs, and the 53,000 inverters that one machine holds, were not measured again, and these savings are far too small to reach 120,000.

## What a large simulation needed

- **Traces of only some areas.** The judge takes the run in two parts, as if two machines had shared it. Both have every reading, so the reference still runs on the whole grid. A million took 95 s to judge and report.
- **A charge for what a change replans.** Each fact had counted as a whole compile, which is 16 s at a million, where real keepers take 0.05. On a grid larger than Lakeshore a job now costs its share of the gateways.
- **Gateways last.** An unassigned gateway costs the simulator a third of what a calm one does, for the 50 s before the first save. With none running, that phase takes 11 CPU-seconds a second, and not 45.

## Wrong guesses

- **That 2,500 controllers would predict 25,000.** By them, 16,000 should have ended at about 105 GB.
- **That starting the gateways last would lighten the start.** They then all start at once, and the first two seconds took 1,400 CPU-seconds each.
- **That an output's claimants had room for four.** A `Vec` of items over a kilobyte begins with one. A port is 1,480 bytes, and two programs make three of those for each inverter.
- **That boxing a path's watch would save a node of its map.** It went from 3.0 MB to 2.9, and is in the first row.

## What to try next

Once an answer has named a later frame, a gateway could forget those before it, and a host could keep a mirrored frame for seconds in place of a lease. Both change what a late twin's answer can be joined with, so they redraw the fault tests.
