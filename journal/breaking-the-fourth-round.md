# Breaking the fourth round's keepers, programs and leases

A tester (a model) who wrote none of the code had half an hour to break the quicker founding, the passing over of queued plans, restores, several programs, long leases and the new failover.
All runs were of real processes, from debug builds of `d97458c5` and `d7d2dd24`, on a busy machine. They found no wrong value and no lost save, and two needless fail-safes.

## Feeders fail safe until the keepers are back

    testbed/checks/outside/run POLETOP --schedule keepers_die_amid_saves,gateways_restart --dispatch --seed 4107 --controllers 15

This was played once, on `d7d2dd24`. In the first of its three power cuts, 115 inverters failed safe, and those that were traced stayed so until the keepers were back. That breaks P18 and P93.

| at | what happened |
| --- | --- |
| 20.3 to 21.3 s | Revisions 2 to 11 were saved: facts, a schedule and an override. |
| 21.3 s | Gateways got their assignments of revision 3. Their outputs went on under revision 2. |
| 21.4 s | All five keepers were killed. |
| 24.3 s | The outputs moved to revision 3, as its fail-safe. So did `export`, which reads nothing beyond its own device. |
| 30.4 s | The keepers started, and control was back within a second. |

It was [traced later](keepers-die-amid-saves.md). The guess is that revision 3 came without a manifest of which the gateways had every part, so it counted as early, and nothing but a leader could supply one.
Without `--dispatch`, the same episode broke nothing within `seats` and `three`. There was no time to write and play a story.

**Why nobody had seen it.** Since `4d03d4d5` the compiler has refused the program that `--dispatch` deploys, so each such run was void. `take min` would make the row bound the fail-safe,
which is where the judge reads overrides, and a `failsafe` rule may not read a schedule. So the rule now also reads the inverter's optional power, both ways. No judge was changed.
No other schedule has been played with `--dispatch` since that commit.

## Relays wait for `release`

`restore_moves_backed_up_again` still leaves 3 relays of 16 in fail-safe, with an alarm. [That was known](breaking-the-third-design.md), but was not among the known issues.

## What held

| what was played | how much |
| --- | --- |
| The outside check's `seats`, `three`, `power` and `crashes` | Once each, on 15 controllers |
| `bad-luck`'s `rising_` and `restore_` | 7 and 11 cases, besides the one above. The run was ended before the rest. |
| Storms of deploys, facts, removals, rollbacks and stops | 21 runs, with about 2,100 saves |
| Power cuts of all keepers, under three writers | 339 cuts, and 6,432 acknowledged saves |
| A fact that is put and at once deleted, between deploys, and must move a `kept` state | 296 facts |

The last three were throwaway scripts on the stories' rig, with four to six controllers.

**The storms** had up to three programs on one output. Each edition drew its lease (2 to 30 s), its fail-safe and whether it abstained, and each value spelled out its edition, fact and oldest reading.
Nodes were killed, paused and cut off, and came back with the same, an old or an empty disk. Each write had to rise in version, rest on no older reading than that program's last, end within its lease,
and be no looser than any program allowed. After each episode the value, fail-safe and lease had to equal a model's, and the history had to hold every acknowledged save.
Five runs also silenced every meter 42 times, mostly with all controllers dead or cut off and the gateways restarting, and required the right fail-safe on time.
Six restored backups, four of them onto empty keepers that had heard no pole and had taken deploys from revision 1, and then rolled programs back to revisions that the history listed.

**The power cuts** were of 3, 4 and 5 keepers. The last saves were left on a bare majority, one of which then got an old or empty disk. The keepers were killed up to four times in a row, 0.2 to 2.5 s into each founding,
and often started across a cut. No save was lost, applied twice or given another's revision, and the last was always in force. These were kills, so they lost nothing that was written and not synced. Only `power` tests that.

**Limited keys** were tried only beside the brief facts, with five commands that were all refused as they should be.

## False alarms

- Some episodes took up to 24 s to settle under a long lease. In the twelve slow ones that were read, only a tiny change of a reading was late, which may wait for a renewal. Facts and programs were in force within 5 s.
- The first storms reported lost saves, and values that were never in force. Both were faults of the script: it looked for request ids as they were typed, and changed its model in place.

## Not tried

Harsh links, more than 15 controllers, schedules and slow meters under long leases, `chaos`, `wild`, `amnesia` and `activation_`.
