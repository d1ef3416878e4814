# A million inverters in closed loop

**The question,** as it was written beforehand. Do keepers, depots and hubs hold a million inverters, under a cap on the whole grid, through real partitions and power cuts?

**Why one machine cannot answer it.** 32 cores hold about 50,000 inverters at the 2 s lease, and a million have 250,000 gateways. The keepers had met a million only with one process standing in for every depot,
and never with a sum over the whole grid. On one machine a killed process keeps its page cache, and no packet is really lost.

**The answer.** The keepers and depots hold. On standard links the million is controlled, stopped and capped. **The bad day does not hold:** the cap at 30 s failed a sixth of the fleet safe.
Each was run once at that size, and **both runs are void.** Half a million, with the cap at 60 s, answered 99.15% of the bad day within 1 s, and that run is void too.

## The set-up

[The method](../benches/method.md#a-million-inverters) has the commands. The grid has 1,000,000 inverters, 248,000 gateways with a socket each, and 1,000 controllers in 333 areas. Its 3,500 feeders are four times as large as Lakeshore's, since an area needs two controllers.
`curtail-tolerant.rules` has a lease of 10 s and a pace of 1 s, and `cap.rules` runs beside it. Each feeder has an episode every 30 s, and not every 7.5, since limits climb back slowly under that pace.

There were 172 virtual machines of 8 cores (AMD EPYC), joined by tunnels that run on those cores. 111 had the plant, 56 had the controllers, and each keeper had one. The tunnels' MTU was 60,000, which matters only to the operator's TCP.
Delay and loss were the relay's and the plant's. The machines' hosts took a tenth of their time, and a third of some.

Neither build is a commit of the main line. *A* is 9df4d302 with this runner, the savings of [the simulated million](a-million-simulated.md), and a change to standbys' news that was later dropped. *B* has that round's cures of faults in place of the last.
Neither has 5f02ef52, which lets a cap take over at once from a plan that abstains.

## Against the targets

| a million inverters | target | standard links (run 5) | the bad day (run 6) |
| --- | --- | --- | --- |
| reaction: p50, p99, in ms | p99 of 100 | 61, **216**, of 3,497 | 249, 955, of the 7,686 that began |
| offered episodes within 1 s, by inverters | 99.9% | 99.93% | **44.7%** |
| from the first deploy until every device is controlled | 30 s | **68 s** | **63 s** |
| until the cap is saved too | | 79 s | 75 s |
| a stop at 99%, while a program compiles and facts wait | 2 s | 0.65 s, and at all in 2.65 | |
| a fact in force | 2 s | 1.7 s, of one. Three behind a deploy took **18 to 19 s** | **1.6 to 4.9 s**, of seven; and 0.4 s of one with 5 outputs |
| a new program in force | 30 s | 25 s, of which 16 to save. There was no preview | |
| a new cap in force | | 31 and 39 s, of which 22 and 27 to save | |
| fail-safe, of the time that could be served | | 0.07% | **16.8%** |
| the plant's lag at p99 | 20 ms | **100** | **122** |
| promises broken | none | `in_force` 18,226, `bystanders` 8,697, `omission` 29 | `bystanders` 439,764, `convergence` 2 |
| a gateway, B/s; the median controller, kB/s | | 980; 571 | 1,590; 794 |

**The cap works.** It was put at 1,419.8 MW while the fleet made 2,028. From 5 s after the save, the fleet's true output stayed between 1,419.4 and 1,420.0 MW, in samples 3 s apart.

**What was checked.** Each plant machine checked its own devices, in 12 to 95 s. The two runs had no `stale`, `mixed_revision`, `phantom`, `order`, `duplicate`, `reversal` or `lost_save`, among 130 and 250 million writes and claims.
The reference ran on about half of run 5's cuts. **No cut of the cap was checked,** since each spans every machine: only its total was, and its claims' order, merging and convergence. `bystanders` leaves out the machines that lagged.
The 29 omissions were on two machines that lagged by 0.6 and 1 s. The one that we read lacked one voltage, and was off by 0.6%. They were not traced, nor were the two lapses of 0.2 s in `convergence`.

## The bad day

| seconds | what | within 1 s: a million | 100,000 (run 7) | half a million, cap at 60 s (run 9) |
| --- | --- | --- | --- | --- |
| 0 to 10 | an ordinary day on cellular links, a quarter of the feeders curtailing | 99.3% | 100% | 98.7% |
| 10 to 35 | a storm | 94.0% | 97.8% | 99.9% |
| 35 to 60 | a fire | 50.6% | 100% | 99.9% |
| 60 to 85 | congestion | 25.8% | 97.2% | 98.2% |
| 85 to 119 | a third of the areas black out | 23.2% | 96.2% | 99.6% |
| 119 to 151 | real power cuts of about 18 s: a keeper's machine, and 7% of the other controllers | 38.8% | 87.7% | 99.5% |
| 151 to 168 | a real split of the controllers' machines in halves, for 10 s | 13.1% | 91.4% | 97.5% |
| 168 to 185 | another 7% are really cut off from everything, for 10 s | 40.8% | 89.4% | 98.8% |
| | **the whole** | **44.7%** | 95.0% | 99.15% |
| | fail-safe, of the time that could be served | 16.8% | 0.16% | 0.019% |

One late inverter misses a whole offer. Counted one by one, the three runs had 65.2%, 99.57% and 99.81%. Faults of machines excuse nothing here, since the plant does not know of them. Run 7's came 7 s later. **No size that was tried reached 99.9%.**

**The keepers** saved all 18 facts at a million, in 0.2 to 0.5 s. One took 2.8 s, when the blackout killed the leader, and that was the only change of leader. So the real power cut hit a follower, and the leader was on the larger side of the split.
Each keeper took at most 1.3 cores on average and 6 GB. **The depots** came back from the power cut with their slices, and once the troubles ended every device but two converged.

**The cap is what failed.** All 171 violations that were printed are of its claims, and 98% of the fail-safe was written, and had not lapsed. It began at second 29, after the storm had ended and before the fire, and stopped at 190, just after the last dark spell.
The 57 machines whose plant kept time did no better than the rest: 46% against 44%.

Our reading is this. A gateway that is dark is given up as late as the others' leases allow, which under 30 s is after about 27. Its last reading dates the whole sum until then. Spells last up to 30 s, and among 248,000 gateways several pass that age each second.
**So the lease is always nearly spent, for everyone,** and what is left must cover three levels of a tree. Every gateway then asks every host, which takes the controllers' machines from 77% busy to 87, where they drop up to 100,000 datagrams a second.

| test of that reading | fail-safe, of the time that could be served |
| --- | --- |
| simulated, 400 inverters on 80 controllers, the cap alone: no dark spells; spells of 10 to 15 s; of 10 to 30 s, each gateway every 150 s | 0; 0.001%; 0.016% |
| half a million, seconds 0 to 28; 28 to 55 (run 8) | 16 and 19,827 inverter-seconds |
| the same seed and machines, with the cap at 60 s (run 9) | 16 and 16 |

So the onset is the lease's, since it is at second 29 at both sizes and goes when the lease outlasts every spell. Why a million is ninety times worse in those seconds than half of one is not shown. It may be the overload, or a larger tree.
**Give a total over a large fleet a lease of twice its gateways' usual outage.** That was not tried at a million.

**What would cure it** is to give a dark gateway up when a fixed share of a long lease is left, so that the sum's age does not grow with the fleet. That changes what every long lease sends, and was not built.

## Where the time goes

This is run 5. Times are from when the request was sent, and the limits are [arithmetic](keepers-at-a-million.md#the-curves).

| | a reaction | the first deploy | a stop | a new program |
| --- | --- | --- | --- | --- |
| **the limit** | 40 to 60 ms | about 14 s | about 0.15 s | about 11 s |
| saved | | 51 s | 0.39 s | 16 s |
| half | 61 ms | 57 s | 0.20 s | 19.6 s, by machines |
| 90% | 88 ms | 62 s | 0.30 s | 21.1 s |
| **the last** | 710 ms | 68 s | 2.65 s | 24.9 s |

| cores: the plant's 888; the controllers' 448 | before the first save | coming under control | episodes | the cap binds | calm |
| --- | --- | --- | --- | --- | --- |
| computing | 71; 19 | 175; 59 | 268; 151 | 356; 138 | 126; 18 |
| sending: kernel, relay and tunnels | 90; 72 | 72; 69 | 106; 131 | 89; 119 | 20; 26 |
| taken by the hosts | 129; 55 | 111; 50 | 124; 46 | 95; 51 | 59; 18 |
| idle, with under one on disk | 598; 302 | 530; 270 | 390; 120 | 348; 140 | 683; 386 |
| millions of datagrams a second, into controllers' machines | 0.6 | 0.9 | 2.4 | 2.3 | 0.15 |

**Why the last were last.**

- *Reactions* were on slower machines. The 72 that lagged lost 12% of their time to their hosts, and had a p99 of 245 ms. The other 39 lost 5%, and had 123 ms. So the target is missed there too.
- *The first deploy* waits. The leader compiles for about 12 s, and then no keeper computes for about 25. We take that to be 39 MB of grid crossing links that lose 1%, since a program with no grid is saved in 16.
- *A new cap* compiles the whole grid on one core. Its tree then has under 5 s to answer, and where it had not, **gateways failed safe for about 2 s.** That is most of run 5's fail-safe. On cellular links the cap's first deploy failed every inverter safe for 3 s.
- *A cap that does not bind is not free.* From its deploy on, with nothing happening, run 8's gateways sent 6 datagrams a second each, and run 7's about 2. That was not traced.

## Every run

| run | build | inverters, controllers | scenario | cores | what came of it |
| --- | --- | --- | --- | --- | --- |
| 1 | b5bc20b6 | 10,000, 20 | `million-field` | 4, shared | Void. It collapsed at the deploy, with a lag of 15 s. |
| 2 | b5bc20b6 | 100,000, 100 | the same | 62 | Void. It collapsed at the start, for good, and 5% were never controlled. One of 40,000 on the same cores did too, and was ended. |
| 3 | b5bc20b6 | 16,000, 36 | the same | 49 | Void for a lag of 120 ms, and not checked. p99 was 81 ms, and the stop took 0.22 s. |
| 4 | A | a million planned, 20,851 running, 700 | the same | 184 | Void. It was to try the keepers. With the other gateways never started, the cap failed all safe 28 s after its last change. A small simulation did not repeat that. |
| 5 | A | a million, 1,000 | the same, seed 21005 | 1,376 | Void, as above. |
| 6 | B | a million, 1,000 | `million-bad-day`, 21006 | 1,376 | Void, as above. |
| 7 | B | 100,000, 100 | the same, 21007 | 162 | Void: lag 66 ms, `bystanders` 5,866. Fail-safe was 0.16%, nearly all on a few neighbouring feeders during the machines' faults. |
| 8 | B | 500,000, 500 | its first 55 s, 21008 | 692 | Void for a lag of 24 ms, and not checked. |
| 9 | B | the same | all of it, with the cap at 60 s | 692 | Void, though the plant kept time, at 11.5 ms: `bystanders` 98,335, nearly all of those printed being the cap's claims 3.5 s after the blackout ended, and `convergence` 10, where those printed lapsed for 10 ms. Neither was traced. |

They took 680 core-hours, of which runs 5 and 6 were 450. So there was no second seed, and no run of 1dd232bf, which has neither leases nor several programs.

## What the rig needed

- **A plant process is one thread, and had whole areas.** With two programs, 750 gateways fill it, and [an overload](overload.md) then never ends. We first took the machines to be too small, but the run of 40,000 collapsed with half their cores idle. `--shards` divides by feeders.
- **Every plant process bound the whole grid,** and so did the reference in `merge --only`. Both now cut it down first. A plant machine then needs 4 GB.
- **A record that was read from disk was hardly checked if it had several programs.** Gateways' traces were loaded among the controllers', where the judge does not look for claims. So `merge` and `verify` checked only the order of writes and the overrides.
- The first machine asked for the keepers' history only after gathering its record, by when they could have gone. It now asks first.
