# Aggregates over inequalities, and other heavy circuits

## The problem

A rank, a queue, a merit order and a water level are all written as a self-join with `<=`. Grounded, that is n² derivations
(`lifo`, `percentile`), or one derivation with n² bindings (`vpp`). `waterfill` was refused as too large.

## Options

- **A chain of cells,** each the one before plus one term. Marks come out right by themselves, but only if the skeleton knows the
  order, so measured keys would need a second mechanism. Not built.
- **A new kind of step** that reads n cells and gives n results. It breaks the rule of one cell for each step. Not built.
- **Rewrite the program** into two rules, which the other passes ground, place and split like any others. One collects a sorted
  cell of running totals for each group; the other searches it. Built. The planner then decides by cost where the sort runs, and
  whether children send raw readings or sorted shares.

## Keeping the meaning exact

One cell for the whole group would spread trouble too far, so trouble travels as data, in a last column that keeps the greatest.

- A fault counts only if all else in the body holds. So a faulted inner binding becomes a row at its key, and marks only the
  outer bindings whose threshold passes it. If the key itself faults, the row goes first, where every search finds it.
- With structural keys, a missing required reading marks only the later places of the queue. So a mark is a row too. With
  measured keys the skeleton has every pair, and the whole cell is marked.
- With structural keys and `<`, the first of the queue has no skeleton row at all. A small static view of each group's first key
  keeps it so.
- Only a final total must be in range, so running totals stay in the two words of a share.
- Half of a rule can meet a static fault on rows that the whole rule never pairs. If the rewritten program is refused, the
  program as written is compiled, and decides.

`World::mixed_program` writes such rules at random, beside local and grid-wide ones. 4,000 programs equalled the reference, with
faults, missing readings and silent sites, and 2,765 of them were planned with running totals
(`POLETOP_PROGRAMS=4000 cargo test -p poletop-compiler --test plans over_inequalities_and_grid -- --nocapture`). It is apart from
`World::program` so that the seeds of the fault tests keep their meaning.

## Where to divide a body

Every division of the atoms is right, but most are useless: sharing a bus, not the feeder, leaves the join quadratic. The fewest
shared variables does not tell those two apart. So the compiler follows keys through tables and views, and takes the division
whose shared variables fix the fewest others. The same test leaves alone `V > Ceiling`, where the feeder fixes the ceiling.
A handful of static thresholds is left alone too, since three counts are far cheaper to send than every sorted reading.

I expected to have to rewrite `waterfill` by hand. But `sum min(W, L)` is two pooled rules, one with `W <= L` and one with `W > L`,
so it runs as written.

| Lakeshore, on a busy machine | before (88b231a) | after |
| --- | --- | --- |
| `lifo`: `poletop check` | 3.4 s, 765 MB | 0.3 s, 92 MB |
| `percentile`, with a feeder of 8,000: largest sealed slice | 7.9 MB | 24 kB |
| `vpp`: the root's pass, with 2,000 prices; with 38,000 offers at almost all different prices | not measured | 2.6 ms; 14 ms |
| `waterfill` | refused | 0.5 s to compile, a pass of 4 ms, 117 kB/s |

## `vpp` still misses its target

Fifty areas each send some 630 prices with their totals, five times a second. As plain integers that was 1,551 kB/s at the root.
(An earlier measurement of 88b231a gave 535 kB/s. I could not repeat it: the simulation timed out.) Packing a large cell by column,
with a common step and only the bits that it needs, makes that **304 kB/s**, or 584 with prices to four places. The target is 120.
The rest needs a narrower top to the tree, where no edge can carry more than the 2,000 prices there are, or fewer frames of such a cell.
`lifo` with a single feeder of 8,000 also needs 430 kB/s, since every reading must go up and every answer come down.

## Recursion

`islanding` has one cycle of some 10,000 steps. I took the sweeps back and forth to be the fault, but the steps are in depth-first
order, and seem to settle in few sweeps. Two runs of each, of the root's whole pass, on a busy machine:

| | `islanding`, ms | `switched-zones`, ms |
| --- | --- | --- |
| sweeps (88b231a's loop) | 3.8, 4.0 | 0.46, 0.72 |
| a worklist that first runs every step (d9ef38f) | 3.1, 5.1 | 0.53, 0.35 |
| a worklist that starts only from rules that can fire, and never reruns a row with no values (kept) | 2.3, 3.8 | 0.26, 0.24 |

So the worklist gains under two times here, and its worth is that no order of steps is bad for it. The whole core went on running
that pass for every frame, which only an incremental engine ends.

A join or a negation on an equal measured value now searches. It does so directly if the column is the cell's first, by which rows
are sorted, and otherwise through an index built on the second search. The suite has no such join, so its gain was not measured.

[A later entry](suite-on-real-processes.md) has newer figures, and says which of these limits were lifted.
