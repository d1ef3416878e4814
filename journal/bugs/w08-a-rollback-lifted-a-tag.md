# A rollback lifted an operator's tag

**The problem.** An operator held one inverter of 30 at zero with `put tag`. A rollback went to a program with no `tag`, and the inverter was back at
10 kW. One setpoint in 30 is no large effect, so nobody was asked, and the warning came with the save.

**The kind.** A row loses its effect in more ways than by its fact's going. The old warning knew only the first of these.

| how | found by |
| --- | --- |
| The fact is not declared, or its name is now a view's or a table's. | the keepers |
| It is declared, and is read by nothing, by a view that leads nowhere, by an alarm alone, or for another output. | the keepers |
| Its value is no longer read, as in `cap(I, _)`, or is no longer a column. | the keepers |
| Its key is narrower, so that a newer row hides it. | the keepers |
| It was a row of the grid model, and the new or the restored model lacks it. | the keepers |
| A rule still reads it, and no longer applies to that device. | the preview |

A model that drops a device which a put row names was refused already.

**Options.**

1. *Make the preview's effect large.* It is three lines, and covers the command line and the console. But the keepers do not require a preview, and a
   tag that is put while the question is open is not in it. Not enough by itself.
2. *The keepers refuse, unless the change has a flag.* That closes the API. But a yes to losing `tag` would also be a yes to losing `cap`, whose first row came
   while the question was open.
3. *The keepers refuse, unless the change names each fact* (chosen). It is like `leave`. `--yes` sends `*`, so that a rollback in an emergency waits for nothing.
4. *Name each row, or the revision up to which rows may be lost.* It would also catch a second tag that is put while the question is open. Not built: a master that renews a
   timed row on each scan would make every answer stale, and the administrator has by then agreed to a program in which no tag acts.

The keepers' test goes by the text: which outputs a fact can reach through rules, states and timers, and which of its columns are read on the way
(`job/shelving.rs`). It needs no reading, so it holds at night. It cannot see a rule such as `limit(I, 0) if tag(I), I != "i0"`. For that the preview runs both
programs again without operators' facts, and reports setpoints that those hold now and would not hold then (`inspect/src/released.rs`). That is two
more runs of the reference, made only if operators have saved a fact and some setpoint moves. Their cost on a large grid was not measured.

**What it costs.** The grid model's own rows count as saved, so an edit that takes a row out of `ceiling.csv` now needs `--yes`. Five tests of the keepers
did such a thing in passing, and now say so.

**What is left.** A row that holds no setpoint just then, under a rule that is narrowed but still reads it, is seen by neither test. The diff shows it.

**Tests.** `shelving.rs` of the keepers, `a_change_of_program_that_lifts_one_tag_needs_yes` on real processes, and "a rollback that lifts one tag must be accepted" in Chromium.
