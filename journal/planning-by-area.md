# No small change costs more on a larger grid

**Problem.** [The baseline](baseline-of-the-keepers.md) shows a fact taking 0.12 s at Lakeshore's size, 0.92 s at ten times, and 11 s at a million inverters.
One more inverter took 0.5 and 5.5 s, and a switching among tied feeders 0.3 and 2.8 s. [The planner](incremental-planning.md) already compiled one feeder for one
fact. But some twenty other steps each walked the whole grid, and no one of them was the bottleneck:

| stage | what it walked |
| --- | --- |
| The command | It read, parsed, hashed and sent every file, to add one row. |
| The ledger | It copied the list of facts, the lineage and the text of the changed file. |
| Judging | Every id, to check one; every device's gateway, twice; every fact, to lay them over the model; and the reference on the whole grid. |
| The planner | Every row, to find pieces; every tree, host, slice, load and gateway. Past three quarters of its cap it compiled everything. |
| Sealing, the pipe and publishing | Every slice, several times. |

## The design

| option | |
| --- | --- |
| Tell each stage what has changed | It is the quickest. But a change may be refused, batched, halved, or lost with the lead, and followers skip revisions. Each stage would need an undo, and one mistake gives two plans for a revision. Not built. |
| A separate plan for each area, with its own numbers for sites | Closing a tie would merge two plans, and renumber both. Hubs need all areas. Not built. |
| **Each stage compares its input with the last, in structures that share their unchanged parts** | The planner is still told nothing, so nothing needs undoing. Comparing costs only the difference. |

The lineage, the facts, the scopes, the site list and the sealed slices are maps from `imbl`. A file's text is in chunks of 32 kB, each parsed once, with a Bloom filter for
each column that is searched. Facts are in buckets by the columns that all their keys have. All of these are stored in the same bytes as before.

**Batches.** Rows are indexed by the ids that they name, and a piece is found by walking from a changed row. Pieces are dealt into batches of whole areas, which are compiled
side by side as if the others did not change. Then the trees of the touched areas are grown again from outlines, and whatever would have come out otherwise is compiled again. A new program is
the same with every row changed. The limits on size now hold for what must be compiled together, and grow with it past 500,000 rows, so the grid has no cap.

**Ties.** A tie's row names a bus on each feeder, which made one piece of the grid.

| option | |
| --- | --- |
| Maintain the static views by deltas | A second evaluator, as the earlier entry found. Not built. |
| Compile a ring of neighbours too | No ring is wide enough for a chain of closed ties, and nothing says when it is not. |
| **Leave the far end out of the pieces, and test whether any rule goes across** | The test is the near half of the rule, run on the batch's own skeleton. See `planner/bridges.rs`. |

Our first choice of such columns was greedy, in the order of declaration. It took `line.from_bus`, which only `not switch` guards, and that ruled out `switch.far`. Every plan was right, and all
20 feeders were compiled. Columns with a positive guard now go first.

## What each step gained

The planner alone, on four cores that others were using too, with `benches/keepers/program.rules`. A change is the median of 35, with its editing and parsing, and the rest are single runs.

    cargo run --release --example compile_time -- benches/keepers/program.rules 62400

| | 38,000 inverters | 114,000 | 380,000 | 988,000 |
| --- | --- | --- | --- | --- |
| the whole plan, and packing its slices | 0.23 + 0.05 s | 0.65 + 0.17 | 1.9 + 0.4 | 6.3 + 1.2 |
| most memory | 90 MB | 210 | 650 | 1,580 |
| one more inverter, before (`curtail.rules`, from the earlier entry) | 11 ms | | 73 | |
| one more inverter | 8 ms | 7 | 6 | 10 |
| one more bus, while the site list was still read whole | 37 ms | | 272 | 840 |
| one more bus, with sites and hosts by area | 17 ms | 22 | 35 | 43 |

Five real keepers, each with four cores of an idle machine, until the change is saved. Single runs, in seconds, with the baseline's in brackets. The slices were at the depots within 0.01 s more.

    python3 benches/keepers 1 3 --seed 326 --only fact facts inverter bus program switching

| | 38,000 | 114,000 | 380,000, with all five on four busy cores |
| --- | --- | --- | --- |
| a fact | 0.04 (0.12) | 0.05 (0.27) | 0.06 (0.92) |
| one more inverter | 0.04 (0.52) | 0.04 (1.5) | 0.08 (5.5) |
| a bus moves | 0.05 | 0.06 | not run |
| a switching among tied feeders | 0.04 (0.32) | 0.06 (0.85) | 0.07 (2.8) |
| facts a second, from eight clients | 178 (85) | 172 (55) | 50 (23) |
| a new program | 4.2 (2.6) | 6.8 (7.4) | 13 (14) |

The planner's step and the keeper's were not timed apart on real keepers. **Real keepers were not run at a million**: making 330,000 folders used up the time on the idle machine.

- **Facts a second no longer fall with size, and miss 200.** Each is a new process, which finds the leader, saves, and asks a witness. Eight of those at 45 ms each make 178.
  A profile found each command starting a task for every controller that could be a keeper, 1,100 at ten times. Those now start only if they are needed. That gain was not measured by itself.
- **A new program is mostly its preview.** The plan takes 0.3 and 0.8 s of the 4.2 and 6.8. With `--yes` the command waits up to 5 s for a preview of the whole grid, and here no pole answers it.
- With an envelope in force for every inverter, one more takes 0.03 s at 38,000 and 0.07 s at 380,000, on busy cores. But the *first* after the file took 0.3 and 3.3 s, since the file's rows were
  sent back to the process that had just made them. Both ends of the pipe now keep a result's edits and slices. It then took 0.2 and 1.9 s, with other changes in between and the followers compiling on the same cores, so what is left is not known.
- `init` at 380,000, on busy cores, went from 66 s to 20, and for one more inverter from 37 s to 2.8. Finding contacts was quadratic, and every file was opened. It still reads the whole grid and looks at each file's date.

## Rooflines

| | the least | now |
| --- | --- | --- |
| A small change | Compiling one feeder, at about 15 µs an inverter: 1 ms for the median feeder, and 12 for the largest. Then two rounds of the log. | 6 to 10 ms for the feeder of a random inverter. The rest of the 40 ms is the command and the log. |
| A whole plan of a million, on four cores | The batches take 14 CPU-seconds and packing 4.5, so 4.6 s. | 7.5 s. Reading sites, indexing rows, gathering pieces and filing scopes run on one core, for 3 s. A new program could keep the index. |

What still grows is the list of a file's chunks, one for each thousand rows or so, and the list of areas' warnings. One more bus searches the chunks' filters for each name in its area, which we take to be its slope.

## Tests

`compiler/tests/plans/incremental.rs` compares the planner with one undivided compile, with batches so small that they often bear on each other. A run of 30,000 changes under 2,500 random programs
found no difference. `keeper/tests/cluster/patching.rs` compares what keepers publish with a plan from scratch, and every job of the keepers' tests now goes through the pipe's encoding.

We planted seven bugs in the planner: ignoring a crossing, a disturbed tree, a divided pack, a failure beside a bridge, a hub's new hosts, new seats, and a row that only mentions a changed one. The last went unnoticed, and now has a test.

## Patches were first deploys

Each patch made a new model, of which three are kept. An outside check found that after three new inverters no program could be rolled back, and that deploying the usual folder undid every patch in silence.
Keeping more models would not have helped: rolling a bad program back would then remove the day's inverters. So a patch now changes every kept deploy that has its model, and outlasts a rollback as a fact does. The
keepers remember the last 1,000 patched rows, and a model that would undo one needs consent.

## What still costs the whole grid

- Any change under a program that sums over the whole grid. That is one scope with one name, so every slice changes. It needs a plan for each branch under a hub.
- Under a program that ranks rows, the reference is still run on the whole grid, for a deploy, a patch, and a put that feeds the rank. Its limits are on the whole, since the inspector runs it so.
  Under other programs each batch was at first held to the limits of a whole grid, so four feeders that each fitted were saved though together they did not. Now a batch must take under half of what its own rows add
  to the limits, or the whole grid is tried. The inspector has that much room to spare. Adding up each batch's exact work would be tighter, but a new leader would first have to run every batch.
- Removing or reordering a controller, since sites are numbered by row. A change that is refused for a bad cell binds the whole model, to name its line.
- A program and a preview, by nature. The old plan is kept until the new one is made, so at a million the two are near the default limit of 4 GB.

## Ten million, on paper

| what fails | why | at about |
| --- | --- | --- |
| The first deploy, and a restore | A request may have 64 MiB, and a million inverters are some 50 MB of CSV. Patches can load the rest. | 1.3 million |
| The compiler's memory | 1.6 GB a million, and twice that for a new program. Parts could be dropped once they are sealed. | 2 million, in 8 GB |
| A fact for every inverter | 1.4 kB a row, in each process that has the ledger. | 2 million |
| A new program in 15 s | 7.5 s a million on four cores, and each follower does it too. | 1.5 million |
| A keeper that rejoins | It is sent up to three whole models. | 1.5 GB at ten million |
| A small change | Lists of 8,000 chunks and 10,000 areas add a few milliseconds. | Not yet |

None of those is the log. A small entry is about 1.5 kB with its signature, so 2,000 a second are 3 MB/s to each follower, and they share their syncs. Judging ends sooner: one job runs at a time, and at
1 ms for a feeder four cores give 4,000 changes a second at best. Ten million inverters that each change once a day are 116 a second. So the next step is to deal batches to more machines, under one log.

**An area would need a log of its own** in two cases. One is a new value for every inverter every five minutes as facts: that is 33,000 rows a second, and a whole plan each time. Such values are better sent as data. The other does not
depend on size: an area that must save changes, or give permits, while it is cut off.

## Real keepers with a million

One run of `8614d392` on an idle machine with 32 cores, which has the keepers' other changes too. It did not run the console, the historian or a switching.

    python3 benches/keepers 26 --seed 226 --limit 60 --only fact status facts inverter program first-permits blackout

| seconds | saved | at the depots | target |
| --- | --- | --- | --- |
| the first deploy | 23.1 | **58.9** | 30 |
| a new program | **25.5** | **39.6** | 15 |
| a fact; an inverter | 0.06; 0.08 | 0.06; 0.09 | 0.2, and 1 |

Eight clients saved **136** facts a second. The first permits took 5.3 s, and those after a blackout **11.1**. `status` took **6.3**. The new program **cost a leader**, and a keeper grew to 7.5 GB of its 8. Bold misses its target.
