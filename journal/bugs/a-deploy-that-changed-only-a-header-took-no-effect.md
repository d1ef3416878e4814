# A deploy that changed only a header was saved, and took no effect

**Found by** a tester (a model) who wrote none of the code, on real processes. It is row A1 of the list of `a79917ef`.

**How it showed.** `inverter.csv` had `rated_kw` and `panels_kw` the wrong way round, and an administrator corrected the header. The deploy was saved, `status`
was clean, and every inverter stayed at 5 kW where the model gave 3. A header that moved a device gave it two writers, or none. And `delete` took a row's mirror
image out of the plan, if the fact's file had its columns in another order than the program.

**Cause.** `Sheet::difference` matched rows by their bare cells, so under two headers they all cancelled. The planner's index, the holds on moved devices and the
directory of permits each follow that one difference. The first put or delete of a fact rewrites its file in the program's order, which is a change of header too.

**Fix.** Two rows are the same only if they have the same cells under the same names. If the names differ, every row has changed. If only their order does, rows are
compared by name.

**Not chosen.** Calling every row changed at any change of header is as right for the plan. But the guard against undoing a `grid put` uses the same difference, and would
then ask about a file whose columns had only been reordered.

**The same mistake elsewhere.** These are the shortcuts between a request and a slice that were read.

| shortcut | keyed by | verdict |
| --- | --- | --- |
| The planner's index of rows, `Gateways::changes`, `check_new_names`, the directory of permits, the census | `Sheet::difference` | Mended here. |
| The site list | `Sheet::out_of_step_with` | Sound: it gives every row if the names or their order differ. |
| A text's parsed chunks | The chunk, its separator and its first byte | Sound: a header is applied after parsing. |
| A fact's sheet | The program's source, the model's sheet itself, and the columns of the puts | Sound. |
| The patches that a deploy might undo | A hash of the whole named row | Forgets a row whose file gains a column. That is row A5. |

**Tests.** `files_that_are_saved_with_other_headers_are_planned_as_if_afresh` draws separators, letter cases and exchanged columns among other edits, for 300 random programs,
and fails without the fix. `rows_are_the_same_only_if_each_named_column_has_the_same_cell` has the plain cases. The finder's four scripts pass.

**Cost.** A deploy that renames a column plans all that its file reaches, as it always should have.
