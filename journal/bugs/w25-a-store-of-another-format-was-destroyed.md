# A store of another format was taken for a damaged one, and destroyed

**How it showed.** Keepers of ca7f9eb1, started on the folders of 88b231a, raised an alarm, came up empty, and wrote over
the records. The old build then found nothing either.

**Cause.** A record's format was only the key of its checksum. So another format and damage looked alike, and a damaged disk
counts as an empty one. The gateway's file and the slices had a heading, but a wrong one was "damaged or another build's".

**The rule.** Every store is sound, damaged or of another format. The last is migrated if it is earlier, and otherwise left
as it is. What the node then does depends on whether the store can be had again:

| | can be had again | so with a later format |
| --- | --- | --- |
| slices | yes | They are renamed, and the controller goes on. |
| a keeper's log and archive | only if the others can read theirs, and they will have been upgraded too | The keeper stays out. Its controller goes on. |
| a gateway's `kept` states | no | It does not start. Starting afresh would lift a tripped latch. |
| the historian's folder | no | It does not start. |

[The readers and fixtures](../stored-formats.md) have an entry of their own.

## Where a migrated log goes

| | an earlier build that is started again | |
| --- | --- | --- |
| In place of the old records | destroys it. Those builds cannot be changed. | |
| In a file with a new name | is harmless. | Documents, scripts and the fault checks name `keeper.redb`. |
| **In a table of its own, in the same file** | finds its own records, and touches no other table. | The migration is one transaction, and the table's name is the format. |

That leaves two logs in a file, and either may be the later. Choosing by the time of the last change was rejected, since a board
with no calendar would lose saved changes. The file notes the id of the last change that was migrated. The earlier log is taken again
only if it ends in another change, which today's log lacks. The second condition is for a keeper that merely caught up.

The first version then only logged one line, and the other log's changes vanished from the history. A tester pointed out that those had been acknowledged, and
might be revocations. Replaying them on top was rejected: they were judged against another program, and the operators have since worked without them. They are now listed
in the history, with an alarm, and their revocations are kept.

## Not changing a file by looking at it

redb writes to a file as it opens it, and repairs one that was in use. It can open read-only only a file that was closed. So its
writes wait in memory until the tables have been listed and the records read (`store/held_back.rs`). The same list of writes gives the
test of a migration that is cut off: it lets the first *n* reach the file, for every *n*. That does not try a disk that reorders
writes between two syncs, which is redb's own promise.

## Going back lifted a latch

The first version raised the gateway's heading to 4, and kept a copy of the old file. A tester went back to ca7f9eb1, whose gateway
took the new file for damaged: a tripped latch went from 0 to 100 kW. A file with a new name would have mended that case, but not a
latch that tripped after the upgrade. Postcard ignores bytes that follow a value. So the file now begins with the states in format 3,
under that heading, and today's whole form follows. The states are written twice, and the assignment, which is most of the file, once.

**Cost.** One flipped bit that turns the digit of a gateway's heading into a higher one is taken for a later format, and the gateway waits for
a person. The old heading is not under the checksum. A keeper reads its earlier log at each start, to see whether it has changed.

**Tests.** `cargo test --test stored`, and `store/records/tests.rs`.
