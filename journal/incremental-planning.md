# Planning only what a change touches

Every fact cost the leader a whole compile: 0.3 s at Lakeshore's size, and 3.4 to 4.4 s at ten times that. One more
inverter cost 5 to 6 s, and put the whole 15 MB grid model into the log. The target was 0.3 s for either.

All times here were taken on a busy machine (a load of 17 to 35 on 32 cores), and vary by a third from run to run.

## The options

**Differential dataflow.** We wrote the skeleton and grounding of `curtail.rules` by hand in `differential-dataflow`, over
integers and on one worker (commit c040c51, removed in 2d30e52). For 380,000 inverters the first run took 460 ms and
224 MB, a fact 0.7 ms, and an inverter 0.4 ms. That is far quicker than anything below, and we had guessed that it would be
slow and large. We still did not take it:

- It covers only the first half of the compiler. Scopes are connected components, and trees, placement and lowering are
  ordinary code over a whole scope. Those would need a cache of their own, much like the one that we built.
- It would replace the skeleton's evaluator, with its faults, its limits, its sweeps and its error messages, by an
  interpreter that builds dataflows. Every later feature of the language would have to be written in that style.
- The time that it saves is not where the time goes. Compiling one feeder takes a few milliseconds of the 250 below.

**Salsa** was not built. It remembers the results of functions of keys, so someone must first say what the keys are. Here
that is the hard part, and once the pieces are known a list of scopes is all the cache that is needed.

**The unchanged compiler, on one piece of the grid.** This is what we kept. The program's text says on which tables' ids
its rules join (`planner/links.rs`). Rows that are connected by those ids form a piece, and no binding reads two pieces. The
planner compares the new grid with the last, copies out the pieces that differ, and compiles that small grid. It is told
nothing about the change, so a refused change, a lost lead or a rollback needs no undoing. While it was being written the
compiler gained sweeps, states, a cost model and running totals. Sweeps and running totals each needed a few lines here.

Of the 26 programs that we had, 22 can be divided. The other four sum over the whole grid, or share one clock.

## What depends on the whole grid

| what | how it is kept equal to a fresh compile |
| --- | --- |
| The ranks of texts, and the order of rows | They were local to a scope already. |
| Trees avoid controllers that earlier trees have loaded | All trees are grown again from outlines, in about 10 ms. A kept scope whose tree would differ is compiled too. |
| Tiny scopes with the same sites are packed together | The region widens to take in the whole pack. |
| The limits on a plan's size | Each piece's share of them is added to that of the last whole compile. Past three quarters, the grid is compiled whole. |
| Warnings that count devices | Each scope keeps its counts. "No rule can set" now names the least id, where it named the first in the file. |
| Revisions of scopes and slices | They are checked against the lineage that comes with each job. |

The test (`compiler/tests/plans/incremental.rs`) compares slices, lineage, warnings, errors and `explain` after each of a
series of facts and edits, some never saved. Its first version found no difference, and proved little: only 33 of 3,600 changes were
planned in part, because a random program nearly always pairs rows from all over the grid. It now draws programs that can
be divided, and fails if too few changes are partial. A run of 24,000 changes, 2,705 of them partial, found no difference. Of
four bugs planted in the planner it caught three. It missed stale revisions until the series included a lost lineage.

## Figures

`benches/saves GRID examples/programs/curtail.rules` times the command, from its start until it prints "Saved", against five
real keepers on one machine. Medians of five, in ms:

| | Lakeshore, before | now | ten times, before | now |
| --- | --- | --- | --- | --- |
| a fact | 322 | 25 | 3,793 | 250 |
| one more inverter | 435 | 69 | 5,357 | **691** |
| 38,000 facts in one request | | 917 | | 1,127 |
| a fact, with those 38,000 in force | | 195 | | **348** |

The planner alone takes 11 ms for one more inverter on 2,400 controllers, and 73 ms on 24,000
(`cargo run --release -p poletop-compiler --example compile_time -- examples/programs/curtail.rules 24000`).

The first version that compiled one feeder still took 300 to 420 ms for a fact. The rest was many small passes over 24,000
controllers, none over 50 ms: reading the roster, binding `controller.csv`, comparing slices on their way to the compiler's
process, and adding up loads. We removed the largest. The others remain, so a change still costs a little for each controller.

**One more inverter misses the target at ten times the size.** The log entry now has only the changed lines,
with the program's text. But the command still reads, parses, hashes and sends all 15 MB, and the keeper hashes and compares
it. To do better, the request itself must be a patch, and the command must first learn which model is in force.

In simulation, on 1,000 controllers and standard links, exempting all 38,000 inverters from one file was in force on the last of
them after 2.7 s. That is one run, and 2.6 s of it passed before the answer, so there is little to spare.

## Switching

`examples/programs/switching.rules` keeps switch positions as facts. `benches/switching` ties each of Lakeshore's feeders to
the next, and moves sections of 185, 52 and 14 inverters. They were in force after 0.76, 0.94 and 0.89 s, with no fail-safe and
no broken promise. The simulator charges every job about 0.65 s, as for a slow whole compile.

That is fair here, because **an open tie still joins two pieces**: its row names a bus on each feeder, and pieces are found
before any rule is run. So on a grid that is tied throughout, a switching compiles the whole grid, though only two scopes get
new slices. Differential dataflow would not have this limit. The plant cannot close a tie, so the scenarios set voltages by hand.

## Limits

- A change to a shared relation or to `controller.csv`, a revocation, and any refused change compile the whole grid.
- Each keeper's compiler process keeps its last plan: about 480 MB at ten times Lakeshore. A whole compile needs its own
  memory beside that.
- The limit on the rows that one join looks at depends on the order of the join, which can differ between a piece and the
  whole. The margin of a quarter is a guess, not a proof.
- The keepers hold each fact as two maps of text, and lay them all over the grid for each job. That is the last row above.

[A later entry](suite-on-real-processes.md) has newer figures, and says which of these limits were lifted.
