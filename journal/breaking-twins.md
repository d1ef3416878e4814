# Breaking twins

Twins, flat trees and rules at the gateways had hardly run on real processes. A tester, which is a model and wrote none of the code, played them with [the outside check](../testbed/checks/outside/README.md),
on builds from 2e6a7e87 to 1670eeb1. It had read their tests, and little of their code. Grids had 7 to 18 controllers and up to 52 gateways.
**Up to eight runs shared two cores with compilers,** so a find that rests on timing may owe something to that.

## What is promised

[The list](../testbed/checks/outside/promises.md) has the brief's promises and those of the earlier documents. These are new in this round.

| promise | where | cases |
| --- | --- | --- |
| A value lacks an `optional` reading only if its own gateway failed, and that costs no other a fail-safe. | promises.md | `totals_` |
| No single failure delays news. | failover.md | `news_` |
| No output returns to a value on older readings, and no node goes back to a frame from before news. | failover.md | `storm_`, and P4 of `run` |
| A share beyond its range is refused. | threat-model.md | A scratch build of one gateway, which multiplied its shares by 100 |
| An override holds until its own lift. SCADA and the console can give the stop. | overrides.md | `override_` |
| `why` shows an answer that was obeyed, with its very readings. A row that is not in doubt is whole. | inspecting.md | `looking_` |
| What an earlier release stored opens whole, and its programs work. | stored.md | `upgrade_` |
| A schedule is saved whole or not at all, and a gateway computes nothing for a device until it has the saved rows. | schedules.md | `envelope_` |
| If the keepers die, a change has not begun, or completes without them. | keepers.md | `activation_` |
| Each DNP3 status is true. `probe` writes nothing, or puts back the limit that it found. | scada.md, drivers.md | `saving_dnp3`, `reading_probe` |

## The finds

| | what happened | case | now |
| --- | --- | --- | --- |
| 1 | Nine changed tests were weaker. | | [See below](#the-changed-tests). |
| 2 | Under a hub, one dead gateway took its whole area out of a total for 0.13 s, once in 127 faults. Sound gateways also failed safe, 9 times in 595. | `totals_areas_dark` | No total was short in 788 faults after its fix. **Fail-safes of up to 0.3 s remain:** 3 in the last 320, with three gateways failing at a time. |
| 3 | A refused share was kept out, but no command or log said so, and `why` called its gateway silent. | The scratch build | Fixed. The tester did not play it again. |
| 4 | Under a grid-wide total, a released inverter was cut again on the voltage from before, for up to 0.54 s. The value is one that it never had, so `reversal` lets it by. | `run --schedule partitions,program_deploys --seed 3104 --controllers 18` | **Open:** see below. |
| 5 | An interrupted `probe --try-limit` left a model 123 inverter with no limit. | `reading_probe` | Fixed, and played again. |
| 6 | A plan that the boards could not run was accepted if all its rules ran at gateways. With hung keepers, the historian's alarm took over 30 s. | `rest deploys alarms` | Both are fixed, and were played again. |
| 7 | With activation, while another area's hosts were dead, a sound feeder failed safe for 0.3 to 0.8 s at every save. The new plan's first answer came after its deadline. | `saved_grid`, `saved_stream` | Fixed. Those two cases and a third then held, once each. |
| 8 | On saturated cores, a socket's client was sent `renew` up to 0.17 s after the lease that it knew had ended, in three runs. By the code, one that had failed safe by itself would not be sent the value again. | P9 of `run` | **Open** when this was written. |
| 9 | Under a hub, 5 s after very slow or narrow links had healed, traffic was still 1.7 times the usual. It was normal some seconds later. | `storm_areas_ceiling` | **Open.** It was played once. |

Find 4 is older than twins, and has outlived three fixes. `promises.md` allows a new value on slightly older readings, but the brief names such phantoms, and the outside check forbids them.
In most cases that were traced, a twin or the old plan told the news first. Within 30 ms an answer from before the news replaced it, whose oldest reading was younger.

| build | releases that were undone, on seed 3104 | runs of `run` that showed it |
| --- | --- | --- |
| ca7f9eb1 | 20 of 2,090 | 1 of 1 |
| faa06ae3 | 104 of 2,758 | 7 of 15 |
| 5e8466de, with answers ordered by the nearest part's news | 4 of 2,347 | 2 of 2 |
| 601b86fa, with a guard for rollouts | 12 of 4,229 | 4 of 10 |
| 1670eeb1 | 48 of 3,882 | 2 of 2 |

The episodes differed a little from row to row. One more run, on e8870581, showed it too. Those 30 runs of twins broke little else: find 8, lapses that were written up to 0.38 s late in two of the same runs, and one cut that took 1.31 s amid deploys.
No value was stale or mixed, no version fell, and no save was lost.

## What held

| what | how much |
| --- | --- |
| The 90 scripts of earlier bugs, on 2e6a7e87 | 89 passed, two of them only on quieter cores. That of a burst of deploys was void, since two cores cannot carry its grid. |
| Totals on feeders, flat and `local`, through eleven kinds of overlapping faults, with standard and harsh links | 21 runs and about 1,370 faults and saves. One run of 36 gateways had two short totals and another had two fail-safes, while the cores were saturated. Neither recurred on the next build. |
| Totals under a hub | 16 runs and about 1,340 faults and saves, with only find 2. On harsh links, 100 s of faults cost brief fail-safes in 11 of its seconds. |
| Storms | 12 runs. None of 191,000 values was on two cuts, none of 443,000 versions fell, and none of 221,000 changes was a return. |
| News just after a host has failed | On feeders the medians were 49 to 59 ms, and the worst 107. Under a hub the worst was 207. [The tail of a second](breaking-the-third-design.md#news-when-a-host-fails) is gone. |
| Overrides; the stop by Modbus, IEC 104, the console and the command line, with hosts down | Eight runs, with 21 such stops. The slowest was in force 0.36 s after it was confirmed. |
| `why`, `watch` and shadows in storms | 443 reasons and 1,626 rows agreed with the equipment. A preview and the history's `why` were each read once. On harsh links `why` cannot trace a quarter of outputs, as on ca7f9eb1. |
| Upgrades from ca7f9eb1 | Nine, five of them under programs of `cases/`. No key had gone from seven commands' JSON, but `explain`'s `channels` is empty on a flat tree. |
| An upgrade of wired gateways that are not declared so | 82 of 150 inverters failed safe. `status` named the silent gateways, but not the cause. Deploying `gateway_link` cured it at once. |
| Schedules | 42 files, 15 stories of faults, moves, reordered columns, a restore, and 288 rows for each of 1,000 inverters. A decimal comma is refused, clearly. |
| Every keeper killed within 0.35 s of a deploy's reaching a disk, and a pole harmed too | Of 34 deploys on 601b86fa, 26 did not begin and 8 completed. None cost a fail-safe or a short total. |
| DNP3, from a master written for the purpose | 25 rows, with retried and misordered commands, and 1,500 points. |
| Invented programs, saved changes, tags, thresholds and latches | 28 runs. |

**Not tried:** more than 18 controllers, a stolen host's mirrors, TLS and unsolicited reports in DNP3, `enrol`, `rotate`, the console in a browser, and the schedules `three`, `power`, `slow`, `queues`, `harsh` and `overload` of `run`. Of most others only some episodes were played.

## The changed tests

The tester read each changed test on the new edge's branch, against [their sorting](sorting-the-tests.md). It ran none, and did not read snapshots or planted patches.

| change | verdict | now |
| --- | --- | --- |
| `links_that_are_too_slow_for_the_deadline…` slowed gateways' links too. | Weaker: it passed even if age were lost between controllers. | Restored, with wired gateways. |
| The test of endless news offered it once a tick, and not every 5 ms. | Weaker. | Restored. |
| A pole that "takes its site back once" was not checked for that, and a twin's chance answer could pass for a takeover. | Weaker. | Restored. |
| The crowded parent's limit of 4.7 was a known issue. | It bounded nothing. | Plain again, at 4.7. Its clause for slow links went with its mechanism. |
| A deaf host, a changed list of hosts, a last try and a neighbour that is given up had no tests. | The sorting asks for each. | Written. The last allows 11 packets a second, where the old edge had 8 for four hosts. |
| That test of a last try then came to want any note at all before the lease ends. | Weaker: the ordinary beat can satisfy it. | **Open.** |
| The test of wrong bands counts gateways' packets too. | Bands now act there. Its assertions stand. | Accepted. |
| A forged slice lost its case of long names. | Weaker. | Restored. |
| A band is no longer checked to be rounded inward. | Weaker. | **Open.** |
| The two tests of values that lack a living gateway on lossy links search three examples, and do not bound the time that is excused. | Weaker than the sorting asks. | They count, and allow 0.25%. That is the benchmark's figure, and not the old edge's on those draws. |
| The test of a late gateway does not say how soon it may be given up. | Weaker than the sorting asks. | It says. |
| The simulator's old tests declare their gateways `local`. | Each is as strict, but the default is flat. | The outside check was `local` too, by its `kbit_s`, and is now flat. |
| Two tests of Lakeshore with `local` gateways want a warning. | A regression, and not a change of meaning. | It stands. |
| Twelve tests want 70% of writes from the first host, and not the last write. | It follows a mechanism. What they ask of fail-safes and reactions stands. | Accepted. |
| The tests of doubt, of false alarms, of splits and of waking; a gateway's four ticks; thieves; the compiler's, keeper's and historian's. | As strict, or of a deleted mechanism. | Accepted. |
| `omission` knows of an area with one controller. | At first it excused a short total after a kill or a pause, and a reading on the same side of a partition. | Both were closed. |
| The tests of half-delivered revisions, and a gateway's of changing plans. | They follow activation, as the sorting has it. Four known issues became plain. | Accepted. |
| `revoking_a_dead_host…` watches for 3 s, and not 5. | Weaker. | Restored. |
| The plant wires meters by every grid model, and records a command that follows an equal fail-safe. The console's inverters wait 0.4 s. | Each mends the rig, and no assertion changed. | Accepted. |

## Wrong guesses of the tester

- Two storms showed fail-safes with no cause. The recorder itself had stalled, once because it was judging. Findings now say when the rig was late.
- `why` seemed to show readings 16 s old. A second viewer had joined an answer that the first had begun, and each of seven outputs was traced in turn.
- A total that lacked an area seemed wrong, until it was seen that every controller of that area had been drawn to die.
- `wide` seemed to return on older readings. Its stamps were frozen, and it had lacked the same number twice. That was just after every gateway's link healed at once, when totals lacked up to half the grid for 0.4 s.
- Keepers were first killed after `deploy` had returned, and the change had always arrived. They are now killed within 0.35 s of its reaching a disk.
