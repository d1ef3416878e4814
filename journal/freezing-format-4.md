# Format 5, and the end of going back

## The problem

The keepers' live `Ledger` was also their disk format, and the gateway's `Saved` was its own. Two releases shared format 4 while
meanings changed under it. Each change then needed a trick that the earlier build would ignore: a marker byte after a restore, a
second `LetGo` step, the revision of a drop in a column with no name, four files beside the gateway's state, and a state file
that began with a copy in the format before. Twice the right fix for a wrong value was turned down to spare a format. The
manifest, the stamps and the dropped outputs all change stored types, so the formats had to be freed first.

## Options

| | why not, or why |
| --- | --- |
| Keep format 4, and add fields at its end | That is what led to the tricks. |
| Read only the snapshot, and replay the old log with today's code | An entry must keep the meaning that it was saved with. `recover_as_a79917ef_did` existed because one had not. |
| Have operators compact the log before they upgrade | A step that can be forgotten, and a backup or a dead keeper cannot take it. |
| Frozen modules inside each crate, as for formats 2 and 3 | Only a comment kept today's types out, and `earlier_restores.rs` had already let them in. |
| **A crate of frozen readers that depends on nothing but `number`** | The compiler keeps the rule. Chosen. |

A few old steps depend on what a program declares, such as which states are `kept`. The parser is not frozen, so the keeper
passes in a function that lists a program's declarations. That rests on stored programs still parsing, which they must anyway.

The roster is not migrated, since the next compile works it out. Nor are the instalments of a schedule that was never acknowledged.

## How the copy was checked

The frozen replay is about 1,000 lines that were written again over plain tuples and maps, so it could have differed. Before the live code
changed, the keepers' simulated tests were made to dump their disks, each with the ledger that 1dd232bf made of it. On all **11,385 disks** the frozen
replay gave the same ledger, and upgrading that gave the same bytes as the live one, but for the roster and the instalments. So did 16 joins of two logs.

Those disks have 15 of the 19 kinds of step, and 20 of the 21 kinds of edit. `Forget`, `RowsTaken`, `Roster`, `LetGoExcept` and `Settle` are in none, and were checked only by reading. The 28 smallest disks
that cover the rest, and the joins, are kept as the crate's tests. Two new fixtures are whole clusters that 1dd232bf filled.

## What went wrong

**The upgrade from 1dd232bf left every gateway in fail-safe.** The earlier releases' plans had always differed from today's, so the keepers planned again,
and the new slices replaced the stored assignments, whose rules cannot be run. A plan of 1dd232bf was the same, kept its revision, and replaced nothing. Only the new fixture showed it.
The migration now forgets the lineage, so every slice gets a new revision whatever the compiler makes.

**My first reader dropped an old assignment's circuits whole,** as that of format 3 had. But in format 4 a second circuit bounds the fail-safes by the schedules, so a gateway that was upgraded out of reach of its hosts could have
written a fail-safe above its envelope. That circuit is now kept. Its encoding has not changed, so it is not converted, and a test on a stored state fails if that ever stops being so.

## Going back

Going back a release now means restoring a backup. That deleted the state file's first part, the files beside it, `TwoLogs`, the marker byte, and the forced compaction after a restore.
A store that already has two logs is joined once, by the frozen code, as 1dd232bf would have joined it.

| tests that went | why |
| --- | --- |
| `going_back.rs` (two), and two of `restoring.rs` that set a log aside | They made both logs with today's code. The 16 joins that they made are now the frozen crate's test. |
| Three of the gateway's `formats` | They tested that an earlier release could read today's file. A later format is still refused, in `stored/later.rs`. |
| Two of the store's, on going back | Replaced by `of_two_logs_the_one_that_was_last_saved_to_goes_on` and `a_store_is_migrated_only_once`. |
| Eight stories, and the outside check's `upgrade_and_back` | Each started an earlier build on today's stores, which now refuses them. |
