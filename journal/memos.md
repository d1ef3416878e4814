# Memos

## The problem

Seven open bugs had one shape. A gateway knew something that it could not find out again, and kept it only in memory or on its own disk. A restart, an old or empty disk, or a move then gave a wrong value.

| what it knew | what went wrong without it |
| --- | --- |
| What an unclaimed output had before an override | The inverter stayed stopped after the lift. |
| Where a stop holds an output, against a later plan | A battery ran under the stop. |
| That an output which is now declared `hold` is owed no fail-safe | An old disk wrote over a held value. |
| When a slow meter's report last acted | A report from during a restart tripped nothing. |
| That a latch has tripped and its namesake has not | Splitting a program lifted the trip. |

## The options

| option | why, or why not |
| --- | --- |
| A field for each, on the disk, in the record, in the holder's word and in the permit | Four formats change, five times over, and each needs an order among copies. |
| Hosts remember it by themselves | That was [tried for debts, and taken out](dropped-in-the-plan.md). It follows no move. |
| **A [stamped row](one-memory.md) under a name that no state can have** | Chosen. It has the order, the copies and the hand-over already. No format changes, and one field of the disk has gone. |

Only the last was built. A memo is read whenever it has come. An output's is written only by a start that has caught up and may write, so that what an empty disk finds cannot replace it.

## A time that outlasts a start

My first try dated a jump by the calendar alone. The story still failed, because its board had no trusted clock, and many in the field will have none.
My second preferred a trusted calendar to the board's own clock, and a tester (a model) had one report act twice by stepping it 3 s.
A memo now has both times, and names the board's boot. Within that boot the board's clock decides. Otherwise a trusted calendar does, with 10 s allowed for error. With neither, the start is taken for the last jump, as it always was.

## What it costs

Nothing, under a program with no slow meter behind a state or a `hold` output, until an override reaches an unclaimed device. Each memo is then one patch to each host, and one word to the keepers.
The keepers are not told that a debt has ended, since that word drew a permit with a new number, and only an old disk needs it.
