# A cost model, gathering, and refusing what cannot run

## The problem

`explain` supposed that each cell has one row, and said nothing of CPU. `benches/suite/vpp.rules` has one cell with a row for each
price, joined with itself. On 60 controllers and 10,000 inverters `explain` said "Met", and the run broke promise 1 for every
inverter. The planner had the same blind spot, and only two choices for a view, up or down. So `lifo` sent every raw reading to
every pole (740 kB/s at the root), unless someone pinned a view by hand (85 kB/s). Those figures are of commit 88b231a.

## What was built

- **Rows** are bounded from derivations. A cell with no measured group column has one. Any other has at most the sum, over its
  derivations, of the product of the rows that they read. A share has only the rows of the derivations beneath it.
- **Operations** follow the engine's join, atom by atom. **Traffic** is five frames a second each way on each edge, with 65 bytes
  for each packet. **CPU** is the steps downstream of each neighbour's frame, up to a tenth of a core, and never less than five
  whole passes a second; and 25 µs for each packet.
- **The planner** gives each stratum of a scope one of three choices, and minimises the busiest node's bytes over 120 kB/s plus
  its CPU over a quarter of a core. It changes one stratum at a time, from two starts: the natural flow, and all gathered. The
  second start is there because gathering one of two strata that read the same readings saves nothing.
- **Gathering** turned out to be one line. It is "coming down", at a node that must also be above the cell's readings. It is not
  always the root, so a feeder's queue can stay within its feeder's subtree in a grid-wide scope.

## Against the engine

`cargo run --release -p poletop-compiler --example cost_model -- GRID benches/suite/*.rules`, on Lakeshore's 1,000 controllers with
`benches/suite/data.py`. It plays real readings through every part. The machine was busy (a load of 25 to 50 on 32 cores), and
the same pass varied by up to two times between runs. Bytes are the real frames at five a second, with the model's 65 for a packet.

| program | longest pass, ms | model | most kB/s | model |
| --- | --- | --- | --- | --- |
| `curtail` | 0.29 | 0.31 | 46 | 45 |
| `one-team` | 0.15 | 0.28 | 42 | 43 |
| `two-teams` | 0.24 | 0.40 | 38 | 37 |
| `lifo`; pinned | 0.27; 0.45 | 0.26; 0.25 | 76; 80 | 73; 76 |
| `feedback`; pinned | 3.6; 3.3 | 3.2; 3.4 | 45; 47 | 47; 49 |
| `percentile` | 0.24 | 0.20 | 50 | 52 |
| `islanding` | 1.9 | 2.5 | 48 | 48 |
| `switched-zones` | 0.25 | 0.49 | 63 | 71 |
| `waterfill` | 4.3 | 2.8 | 117 | 117 |
| `vpp` | 2.6 | **9.2** | **304** | **1,837** |

In closed loop (`benches/suite/table.py --sim`, with the controller of 88b231a), `lifo` had 65 kB/s against its pinned twin's 84,
and `feedback` 44 against 55. The CPU of those runs says nothing of the model, since that controller reruns its whole circuit for
each frame. **The cost of a packet and the rule for batching are assumptions, and were not measured.**

## Wrong guesses

- I charged four operations for each doubling of a cell's rows. That put a pass over 38,000 different prices at 46 ms, where the
  engine takes 10 to 14, and would have refused `vpp`. Children send sorted runs, and merging them is cheap. It is now 0.3.
- By the bound alone, sending 38,000 raw offers is slightly cheaper than sending shares, so the planner gathered them. But shares
  can merge and be packed, and raw readings cannot. The planner now counts a share as three quarters of its bound.
- I first refused a board whose *expected* CPU was too much. Three parts that each spend their tenth of a core would then be
  refused, though each could do with far less. A refusal now needs five passes a second, with the packets, to be too much.

## What is refused

A deploy or a promotion, if a board lacks CPU, memory or bandwidth, or if readings would be too old. The benchmark's 120 kB/s is
only a warning, since a standard link has no limit and the promises hold beyond it. A fact or a rollback is saved with a warning:
an operator who puts a cap in an emergency must not be stopped by an estimate. That leaves a way to save an unfit plan.

The run that broke promise 1 now keeps it (`measure.py real benches/suite/vpp.rules --controllers 60 --inverters 10000
--price-step 0.01`: no violation and no fail-safe, with 383 kB/s against a predicted 495), because of [running totals](running-totals.md).
With an inequality that cannot be sorted, the same program is refused.

## Limits

- The model cannot know how many readings will be equal, so it is far too high for `vpp`.
- The planner weighs every board alike, whatever `controller.csv` declares, and sees one scope at a time. That keeps a scope's plan
  independent of the rest, which incremental planning needs. Slice size is reported and checked, but not weighed.
- The memory that a byte of slice takes, 12 bytes, is a guess, and was not measured.

[A later entry](suite-on-real-processes.md) has newer figures, and says which of these limits were lifted.
