# Rules run at the gateway

## The problem

A gateway has a bus's readings and is the one writer of its setpoints, yet it ran no rule. It sent raw readings to a controller and was sent
commands. So a pole had to hold its buses' rules, which fixed the tree at four hops; a volt-var curve took two hops to reach the inverter that had
measured the voltage; and a timer on a gateway's own readings put their last three seconds in every frame.

## What was built

A gateway is a leaf of the tree that `place.rs` sees, so the passes that placed rules at poles now place them at gateways. The crate `part` turns frames
into frames, for both kinds of node. At a gateway its one child is the devices.

| decision | other options | why |
| --- | --- | --- |
| A controller's `Part` has no inputs or outputs at all. | Leave the fields, empty. | Code that lists a plan's outputs would have compiled, and found none. The keepers' check for dropped outputs was such code. |
| An output that reads nothing from the parent is computed in a second pass, with no answer, on the newest readings. | Lanes alone. | A lane belongs to a reading. A voltage that also feeds the feeder's peak is in the root's lane, so its own inverter would have waited two hops for it. |
| That output's lease ends with the older of its readings and a host's answer. | Its own readings alone. | A gateway that is cut off would run an old program for ever. |
| Commands that no answer prompted are paid for from two budgets, as frames are. | Compute on every sample. | The network used to pace them. A state that flips itself would have spun, and noise would have been written five times a second. |
| An answer may name choice 0, which is no readings. | Give a gateway that is not in the cut no answer, as for a site. | Its outputs need not depend on its own readings, and were served before. |
| A shape is kept encoded, and only its gateway decodes it. | A decoded circuit for each leaf. | Hashing, sealing and sharing are then copies of bytes, and a host spends no memory on rules that it never runs. |
| A rule on a gateway's own readings is *forced* there only if one of its own outputs needs nothing else. The cost model places the rest, with a bias to the gateway. | Force all. | One reading can feed a share of each of thirty lines. A fourth choice, `AtSites`, likewise keeps a long table from being sent to each gateway. Forcing all was not measured. |
| Each gateway keeps the readings of its last 8 s of choices, for `why`. | Keep them only while asked, as hosts do. | That would take a round to every gateway of the scope before the first answer could be followed. It is at most forty short rows. |
| A long assignment is deflated, and sealed as it inflates. | Keep the limit of 1 MB. | With its rules, a gateway of 15,000 inverters took 1.2 MB, and a program that had been accepted was refused. |

**Limits.** A site used to check each raw reading against its declared range. Now the compiler runs each gateway's pass up on intervals (`limits.rs`). A frame
beyond the result counts as silence, and its gateway is told so by choice 0. That covers marks too: a gateway whose inputs are all optional could not fail its scope safe before, and
cannot now. Every frame of the compiler's random tests must be within its limits. What it does not do: shares are bounded one by one, so a thief can say `over` beside a low
peak; and a cell from a recursion or a sort is bounded only in its rows. In return a stolen *host* has lost something: it can no longer name a setpoint, nor touch a local one.

## What it gains and costs by itself

These are single simulated runs of 12 s, on the second design's edge, before and after. The grid has 60 controllers, 598 buses and 2,280 inverters (`generate lakeshore --controllers 60 --seed 4107`),
and every link is standard. They are of test builds, on a machine that was overloaded, so CPU differences of under a fifth mean nothing.

| | a gateway, B/s: mean; busiest | the busiest board with its gateways, kB/s | the whole simulation, CPU s |
| --- | --- | --- | --- |
| `curtail`, calm | 437; 1,006 → **374; 618** | 42.0 → 35.3 | 6.8 → 7.3 |
| `curtail`, full sun | 796; 2,291 → **700; 1,794** | 107.7 → 95.7 | 11.8 → 9.9 |
| `voltvar`, full sun | 467; 687 → **277; 431** | 54.5 → 32.9 | 6.4 → 6.1 |
| `probe`, on the grid of `cases/curtail`, 50 s | 942; 1,250 → **1,129; 1,377** | | |

`probe` loses. It needs every raw reading at the root, so its gateways send those and their shares, and now bands on the answer too.

**Reaction.** A local output is written in the same millisecond as its sample, where it took two hops. A local timer behind round trips of 450 ms is no longer late, which was a known issue.
For anything else the hops are the same: under `probe` a reading reached its feeder's setpoints in 552 ms at the median and 824 at p99 before, and 533 and 865 after (four seeds).

**Compiling.** `check` of `curtail` on Lakeshore took 1.3 and 1.4 CPU-seconds before, and 1.7 and 2.0 after. Each shape is *stored* once, but each gateway is still lowered by itself and then found
to be the same. Finding that out first would cost a walk over the same derivations; what it could save is the evaluator that is built for each gateway's silent frame, and the encoding.

## What went wrong

- **Gateways' bands were ignored.** A part took the allowances of its children and not of its gateways, whose setpoints it used to know. No promise broke, but 24 simulated tests did, since
  `probe` went calm. The frames' rhythm gave it away: 300 ms, the pace of renewals, in place of 200.
- **A standby that has just woken has no bands from its gateways**, and "none" meant "nothing matters". A gateway that is heard now counts as busy until it has said.
- **Tests of `probe` sit at 0.95 s of their 1 s**, before and after, so two or three of them failed with each change of luck. Answers reach a site once a tick, and its edge to a gateway was paced at exactly that, so
  a budget that was once spent never refilled. That pace became 180 ms, and went with that edge.
- Splitting the computation from the edge dropped one flag of an orphan's answer. Four scenarios gave identical records, and none of them had an orphan. Reading found it.

## On the old edge

Three simulated tests passed before this change and failed with it, on the second design's edge. So gateway parts were not kept on that edge, and come with twins.

- **`a_feeder_of_small_poles_hardly_ever_ends_a_lease_on_harsh_links` is a real loss.** It allows 0.02% of the time in fail-safe, and got 0.058%. Over 30 new seeds of a like scenario, some lease ended in 8 runs before and in 20
  after, for 0.012% and 0.026% of the time. The cause was not found. Traffic is within 1%. Keeping the old pace on lossy links was a wrong guess, and gave 0.14% in the test.
- `a_site_that_lacks_a_change_and_then_dies_holds_up_no_other`: a gateway still has the old fail-safe 5 s after the save. In a like scenario that happened in two seeds of eight before, and in two of eight after. So it
  seems to be an older fault in the delivery of assignments, which the test's one seed had missed. It fails with twins too. In one log, no gateway behind a pole had the change for 9.7 s: both
  depots had died, and a pole that has seen no sign of a revision asks the keepers only after `LOST_DEPOTS`, which is 7 s.
- `a_host_that_is_cut_off_alone_disturbs_no_site_of_a_live_host`: two of 1,500 inverters failed safe. It passed under two of the four builds of this work that ran it. Its rate before was not measured.

The first and the last pass with twins. There, 21,000 random programs agreed with the reference, and so did each program of the suite that the language accepts, on 30 controllers with one dead sensor.
