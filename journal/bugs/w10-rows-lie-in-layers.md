# A delete took a row that was not shown

**The problem.** A timed row covered a lasting one, and `facts` showed only the timed one. Deleting it deleted both. And a timed row replaced any other timed row, so one
of 60 s cancelled one of 8 h.

**The rule.** The rows of one key lie in the order in which they were put. The newest is in force, all are listed, and a delete ends one.

| question | chosen | rejected |
| --- | --- | --- |
| A lasting put, with timed rows there | It covers them. | *Under them:* a saved stop would not act. *Replaces them,* as before: Ann's tag for 8 h is lost when Bob puts and deletes his own. |
| A timed put that outlasts an older one | It covers it. | *Replaces it, since that could never come back by itself:* it does come back if the newer is deleted. |
| The same row again | It renews that operator's own, if it ends no sooner. | *Always a layer:* a master that renews an hour's row every 4 s leaves 900. *Renews anybody's:* Bob's delete lifts Ann's tag. |
| Covered rows in JSON | In `covers`, under the row in force. | *In `facts`, with a flag:* every existing reader, the outside check among them, would take them for rows in force. |

To tell whose row it is, a row now has its operator. My first version looked that up in the history, so as to leave the stored form alone. It forgot after 500 changes,
and I dropped it once the store was to get a new format anyway. Rows of earlier builds have no operator, and so are covered and never renewed. An earlier build's log is replayed by
that build's rule, since controllers have the slices that it led to.

A delete of a lasting row is remembered, so that no grid model brings the row back. That mark also hid every earlier put, so it is now placed under the timed rows that it spares.

A plain delete can still meet another row than its operator saw, if the timed one ends just then. So a delete may name its row's revision, as the console and the outstation always do.

**SCADA took two tries.** A master may write every output on each scan, so a repeated off would have peeled off one layer a scan. My first version confirmed the first off, marked the point invalid, and refused the
rest. The outside check's rule showed that to be wrong: an off that is confirmed must be in force. Now an off is refused, with nothing changed, if the row under it would keep the point on.
A timed command with a new value deletes the point's own earlier row, as a second revision, so that old setpoints do not come back. That row's end would have been a revision too.

**What it costs.** `delete` is no longer safe to repeat without `--id` where timed rows lie, and `--all` does what it did. If the program would be refused with the row that comes back, the delete is refused.

**Tests.** `layers.rs` of the keepers; the random comparison with a plain model in `facts.rs`, which now also counts the rows shown; four tests of the outstation;
`a_delete_ends_one_row_and_says_which_is_back`; and "a timed row covers a lasting one" in Chromium.

**Found by a second reader.** After a deploy had narrowed a key, two lasting rows could share it, and `delete --revision` of the covered one ended both. It now ends only the one that it names
(`a_delete_that_names_one_of_two_lasting_rows_with_one_key_leaves_the_other`).
