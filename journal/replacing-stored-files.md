# Every place that replaces a stored file, or chooses between two

**The problem.** Saves outlasted every crash, and were lost by the tools that should protect them. Each time, something whole was replaced by something less. So we searched the product's crates
for every write, rename and removal of a file, and read each with two questions: what if the old one cannot be read, and what if the new one has less?

A † marks what this reading found and changed. The others that changed have [entries of their own](bugs/README.md).

## Keepers

| place | if it cannot be read | if the other has less |
| --- | --- | --- |
| `keeper.redb`, at a start | An error of the system makes the keeper wait. A damaged file is renamed, and no longer over an earlier such file †. A later format is left alone. | The log is read up to its first bad record, with an alarm, and counts as an old disk. |
| Compacting it | One transaction. A failure makes the keeper step out. | It writes all that it has. |
| A founding | An unread disk is an absent or an empty one. | The greatest tip wins, unless [its log was abandoned](diverged-logs.md). |
| A leader's snapshot over a keeper's log | It is decoded before it is written. | A leader of an abandoned log steps out. If the others have truly begun again, the log is written over with an alarm, and **its changes are not listed**. |
| Today's log and an earlier release's | A format that is not known stops the keeper. | The one with an operator's last save goes on, and lists the other's changes. The other stays in a table of its own, until operators go back a second time. |
| `history.redb` | As `keeper.redb`. Gaps are copied from the others. | Copies only fill gaps. Keepers that began again from revision 1 **write over records with the same revisions**. |
| A backup over the last one | It is refused. Only a wrong checksum lets it be replaced. | It is refused. |
| A restore over what is in force | It is refused before anything is sent. | It asks, and is bound to what it showed. Revocations, overrides, schedules and the history are merged. |

## Boards

| place | if it cannot be read | if the other has less |
| --- | --- | --- |
| A gateway's `data/state` | The gateway does not start. A damaged one is renamed. | Each edition is whole and synced. It begins in the format that the gateway was upgraded from. |
| Its list of the equipment that it has written | It logs an error, and never writes that file in that run. | An entry goes only when its equipment is done with. |
| A controller's slices, shelf and evidence | Each is renamed, and slices are fetched again. | Only a newer slice replaces one, and not before any evidence of a revocation is synced. |
| `enrol accept` | A key that cannot be read stops it. An unreadable certificate is replaced, as it was asked to do. | It refuses a certificate that may not replace the one held, and keeps the configuration. |

## `init` and the historian

| place | if it cannot be read | if the other has less |
| --- | --- | --- |
| The authority's key | `init` stops. It is now synced before anything is issued from it †. | It is never replaced. |
| A board's key | `init` stops †. It used to issue another. One that does not parse or fit is issued again, as is an operator's profile. | |
| `node.toml` and `gateway.toml` | `init` stops, before it has saved any gateway's file. | Settings made by hand stay. `node.toml` was written in place, so a full disk could empty it †. Neither is synced. |
| The copy of the grid, and `grid get --replace` | `init` stops. | Files are written in place. Both can be made again. |
| The historian's `format` | It does not start †. It used to write the first format over it. | A later one stops it. |
| Its batches and totals | A lack of rights, memory or files is an error. Anything else is a gap, with an alarm. | Totals are made again from the minutes, and minutes go only once the totals are saved. A **damaged batch goes with its date**. |
| Its small files, such as cursors | The second copy is read. With neither, it raises an alarm and **goes on from the default**, which later replaces them. | Each is written whole, twice. |
| Its log of alarms | It does not start. | Only a last line with no end is dropped. |

What is in bold can still lose something, and has no fix yet.
