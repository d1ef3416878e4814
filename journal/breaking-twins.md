# Breaking twins

Twins, flat trees and rules at the gateways had hardly run on real processes. A tester, which is a model and wrote none of the code, played them with [the outside check](../testbed/checks/outside/README.md),
on five builds from 2e6a7e87 on. It had read their tests, and little of their code. Grids had 7 to 18 controllers and up to 52 gateways.
**Up to eight runs shared two cores with compilers,** so a find that rests on timing counts here only if the rig's own lateness rules that out.

## What is promised

[The list](promises-listed.md) has the brief's promises and those of the earlier documents. These are new in this round.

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

FINDS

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
| DNP3, from a master written for the purpose | 25 rows, with retried and misordered commands, and 1,500 points. |
| Invented programs, saved changes, tags, thresholds and latches | 28 runs. |

**Not tried:** more than 18 controllers, a stolen host's mirrors, TLS and unsolicited reports in DNP3, `enrol`, the console in a browser, and the schedules `keepers`, `seats`, `three`, `power`, `slow`, `queues`, `harsh` and `overload` of `run`.

## The changed tests

The tester read each changed test on the new edge's branch, against [their sorting](sorting-the-tests.md). It ran none, and did not read snapshots or planted patches.

| change | verdict | now |
| --- | --- | --- |
| `links_that_are_too_slow_for_the_deadline…` slowed gateways' links too. | Weaker: it passed even if age were lost between controllers. | Restored, with wired gateways. |
| The test of endless news offered it once a tick, and not every 5 ms. | Weaker. | Restored. |
| A pole that "takes its site back once" was not checked for that, and a twin's chance answer could pass for a takeover. | Weaker. | Restored. |
| The crowded parent's limit of 4.7 was a known issue. | It bounded nothing. | Plain again, at 4.7. Its clause for slow links went with its mechanism. |
| A deaf host, a changed list of hosts, a last try and a neighbour that is given up had no tests. | The sorting asks for each. | Written. The last allows 11 packets a second, where the old edge had 8 for four hosts. |
| A forged slice lost its case of long names. | Weaker. | Restored. |
| A band is no longer checked to be rounded inward. | Weaker. | **Open.** |
| The two tests of values that lack a living gateway on lossy links search three examples, and do not bound the time that is excused. | Weaker than the sorting asks. | **Open.** |
| The test of a late gateway does not say how soon it may be given up. | Weaker than the sorting asks. | **Open.** |
| The simulator's old tests declare their gateways `local`. | Each is as strict, but the default is flat. | The outside check was `local` too, by its `kbit_s`, and is now flat. |
| Two tests of Lakeshore with `local` gateways want a warning. | A regression, and not a change of meaning. | It stands. |
| Twelve tests want 70% of writes from the first host, and not the last write. | It follows a mechanism. What they ask of fail-safes and reactions stands. | Accepted. |
| The tests of doubt, of false alarms, of splits and of waking; a gateway's four ticks; thieves; the compiler's, keeper's and historian's. | As strict, or of a deleted mechanism. | Accepted. |
| `omission` knows of an area with one controller. | At first it excused a short total after a kill or a pause, and a reading on the same side of a partition. | Both were closed. |
| The tests of half-delivered revisions, and a gateway's of changing plans. | They follow activation, as the sorting has it. Four known issues became plain. | Accepted. |
| `revoking_a_dead_host…` watches for 3 s, and not 5. | Weaker. | REVOKING |
| The plant wires meters by every grid model, and records a command that follows an equal fail-safe. The console's inverters wait 0.4 s. | Each mends the rig, and no assertion changed. | Accepted. |

## Wrong guesses of the tester

- Two storms showed fail-safes with no cause. The recorder itself had stalled, once because it was judging. Findings now say when the rig was late.
- `why` seemed to show readings 16 s old. A second viewer had joined an answer that the first had begun, and each of seven outputs was traced in turn.
- A total that lacked an area seemed wrong, until it was seen that every controller of that area had been drawn to die.
- `wide` seemed to return on older readings. Its stamps were frozen, and it had lacked the same number twice. That was just after every gateway's link healed at once, when totals lacked up to half the grid for 0.4 s.
- Keepers were first killed after `deploy` had returned, and the change had always arrived. They are now killed within 0.35 s of its reaching a disk.
