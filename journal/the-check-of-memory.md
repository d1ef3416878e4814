# A check of latches, timers and commands that draws its cases

## The problem

The search's judges take a gateway's word for its timers, and each story shows one bug. Release 0.6.0 passed them all, and lost trips in nine ways.
A tester (a model) who wrote none of the code wrote [`memory`](../testbed/checks/drawn/README.md#memory), which asks no node what a device may hold.

## The design

- **Only a write can break a rule.** A reading may be missed during a fault, so it allows both outcomes until the equipment is seen to change. A latch is driven one way until then, so no reading that is still on its way can undo what was seen.
- **A lease dates a write.** It ends no later than its oldest reading allows, so the model knows which readings a value rests on, however slow the machine.
- **Each record has the kinds of disk that are sure to have it:** its gateway's, its hosts' and the keepers'. A fault takes kinds away, and only a record with none is excused. A device that has no writer is sure only of the keepers.

## The seeds

Seeds below 100 were played on 8b1e12f9 with earlier draws, and take other steps now.

| build | seeds | failed | what they found |
| --- | --- | --- | --- |
| d9c0dde5 | 1 to 20 | 18 | Mostly a timer's cut that rose to the fail-safe at a move or a lost disk. In 3 and 18 it went to full power. With the earlier draws, 7, 8 and 9 lost a trip by a `release`. |
| d9c0dde5, with no changes by operators | 1 to 12 | 7 | The same at lost disks, and in 3 a trip that was lost with a disk and a restart of its hosts. |
| 8b1e12f9 | 244 of those from 1 to 405 | 12 | [A repeated command](bugs/a-restore-with-no-record-of-a-switch-repeats-its-command.md) in 32, 68, 71, 122, 202 and 226. [A trip that came back](bugs/a-restore-brings-back-a-reset-trip-after-a-drop.md) in 42, 48 and 231. [A timer's end that was taken back](bugs/a-deploy-takes-back-a-timer-that-has-just-ended.md) in 67. The other two were the check's own mistakes. |
| d9c0dde5, upgraded to 8b1e12f9 | 1,000 to 1,039 | 3 | The same three bugs, in 1,001, 1,006 and 1,030. None came from the upgrade. |

On d9c0dde5 no seed gave full power at a gateway's very first permit, or showed a dip that a pause had hidden. Their stories do.

## What the check got wrong

- It took a latch for dropped while the gateway still had the old plan. It now goes by each write's revision.
- It obeyed a lapse with the version 0 and an older revision, which the manual tells a client to ignore.
- With its processes frozen at random, one run in twelve took a lapse for a latch's value. It now takes only a value that the rules gave.

## Not drawn

Cuts of links, states at a bus, several programs, slow meters, leases over 8 s, and switches that can be read back.
