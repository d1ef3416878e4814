# Breaking the third design as it was built

A tester who wrote none of the code played each part on real processes soon after it was written. The cases are in
[`bad-luck`](../testbed/checks/outside/README.md#bad-luck), and judge only by what equipment and operators saw. Each has 7 to 13 controllers and at most 32 gateways, and
up to seven ran at once on three cores. The tester had read the code of the four fixes, of patches and of the gateway's overrides, but not that of the new edge.
Rules at the gateways, the first runs of overrides and the last of twins were played on their authors' builds, shortly before those were merged.

## The finds

| | what happened | case | now |
| --- | --- | --- | --- |
| 1 | A program with CRLF line ends made a draft in the console that nobody had typed, and that could not be discarded. | A browser script, not kept | Fixed. The tester did not play it again. |
| 2 | The judge of omissions was blind while any controller was out. It took a later outage, a short stall or a gateway that had stopped trying for a cause, and excused a fail-safe for an optional gateway. | Three doctored records | Fixed. The tester only read the fix. |
| 3 | On a sound line, a serial meter that ignores wider reads fails safe when two registers fall to 0. With a fall every 4 s that is 13% of the time, against 3 to 4% before its misreading was fixed. | `reading_equal` | Open. The case fails. |
| 4 | A revocation was lost with no alarm if the keepers restarted just after a restore, in 2 runs of 4. | `restore_moves_keepers` | Fixed: 6 of 6 held. |
| 5 | Restoring a backup that was taken during a roll call lifted 9 tripped latches of 9. | `restore_moves_backed` | Fixed. But three other relays now wait for `release`, with an alarm, so the case still fails. |
| 6 | A stop never reached an area whose only depot was down. | `override_rules` | Fixed. It takes 9.6 s from a lone keeper that has just restarted, so one row fails. |
| 7 | Five patches of one row left no program to roll back to. A deploy of the folder undid patches with no question. | `patch_guards` | Fixed. An address of `nowhere`, or another controller's, is still saved, as on ca7f9eb1. |
| 8 | With twins, one host's failure delayed news on a calm grid, and cost fail-safes. | `news_` | Mostly fixed: see below. |
| 9 | Some changed tests were weaker. | | [Listed](test-changes-third-round.md#the-third-design). |
| 10 | Keepers that have lost their log pass a stop on, but the command then prints "IT BOUNDS NO DEVICE". | `override_lost` prints it | Open on 8bdcfab2. |

## News when a host fails

Links are standard. One controller, drawn at random, fails for 2 s, and a voltage steps just afterwards. Most steps are in a scope that it does not lead.

| | steps | over 1 s | worst, ms | faults that cost a fail-safe | busy grid, packets/s: usual; most in nine troubles |
| --- | --- | --- | --- | --- | --- |
| the old edge | 164 | 0 | 597 | 0 | 345; 3,968 |
| twins, f8acae67 | 340 | 4 | 1,305 | 4 of about 110 | 674; 2,727 |
| twins on flat trees, 669a2a73 | 460 | 1 | 1,029 | 0 | 305; 1,509 |

Their authors found that a twin skipped a child if its answer equalled the last that it had sent, and that bands were dropped after a false alarm.
**A tail of about a second remains.** One more run, on a later build and a loaded machine, had steps of 581, 595 and 961 ms.

## What found nothing

| what | how much |
| --- | --- |
| Storms on the old edge: hosts and gateways killed, wiped, paused, slowed and cut off, amid saves and moves | 23 runs. None of 206,000 values was on two cuts, and none of 921,000 versions fell. |
| A returning setpoint, after a restart, an old or empty disk, or a move | None in those runs' 418,000 changes of value. ca7f9eb1 showed one in three runs, at a gateway that had not restarted. The build before the fix for empty disks and moves showed none. **So this is weak evidence for those two guards.** |
| Storms with rules at the gateways, twins, or both | 15 runs, with over 147,000 cuts and 336,000 changes of value. |
| Invented programs against `poletop eval`, with `why` and `watch` | 80 programs, 140 changes of grid and 93,000 setpoints on the old edge. 107 programs and 122,000 setpoints with rules at the gateways, twins, or both. 39 of those had ranges on their shares. |
| Planning by area against a plan from scratch, with no processes | 48,000 changes under 4,000 small programs, many of which cross ties. 21,309 were planned in part. The script is not kept. |
| Patches from four operators, while leaders fail; then a blackout and a restore | 4,587 saved in six runs, in four forms of CSV. |
| Overrides amid faults, deploys, moves and restores | 15 runs and 5,144 writes under an override. None was beyond it. Sixteen SunSpec inverters stayed at zero in each of three runs. |
| One restore after moves, with 16 pairings of fates for the two gateways | Never two writers, and no version fell. |
| Serial meters with equal registers, repeats and slow answers | 7 misreadings before the fix, and none after, on 15 meters for 150 s. |
| Short headers, through pauses and one-way cuts of 33 and 66 s | 12 faults. |
| Undo in the console's editor | Seven stories held. Only a script that discards and undoes within one frame brought an old program back. |
| Upgrades from ca7f9eb1, and the earlier cases of tags, timers, latches and saves | Seven upgrades, four of them to rules at the gateways, and 20 other runs. |
| The 90 scripts of earlier bugs, on 8bdcfab2 | 89 passed. That of a burst of deploys was void, since the machine was overloaded, and passed when run alone. |

**Not tried:** a stolen gateway's shares and a stolen host's mirrors, harsh links, shadows and the historian with rules at the gateways, the stop from SCADA or the console, overrides on the new edge, and any large grid.
Traffic was compared with its usual rate, and not with the ceiling that `explain` gives.

## Wrong guesses of the tester

- The first storms had one lagging host at a time, and showed no return even on ca7f9eb1. It took half the hosts being slow while links came and went.
- ca7f9eb1 was first used as the reference for invented programs. Its fail-safes are not bounded by tags.
- All of one gateway's readings were expected to change together. Lanes may join a new one with an old one, which is still one cut, so that step now changes one reading.
- A gateway that hears but is not heard was expected to fail safe in 2.3 s. With rules at the gateway, over the old edge, it took 4.4 s. Nothing promises less while its own readings are fresh, so the case allows 5 s. On the new edge it took 1.9 s.
- An override, and later a lift, seemed to be lost in a restore. Each was on a feeder with no device, so only the lost keepers had known of it. The case no longer asks for those.
- A relay whose second gateway lost its disk was expected to return by itself after a restore. The documents say that it needs `release`, and the case now gives that. So it does after a second restore of one backup.
