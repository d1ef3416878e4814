# The second edition of the language

Delays, schedules, ramps and integrators could not be written, and neither could a power-flow sweep. The second edition
adds ranges, sweeps, state, `for`, `hold`, alarms and `use`. The aim was to add them without a second kind of plan, since
placement, incremental planning and the gateway were all changing at the same time.

## Most of it is rewritten away in the checker

| construct | becomes | so that |
| --- | --- | --- |
| a range on a candidate or a view's column | `NotAbove(NotBelow(x, low), high)` around the head's expression | it faults exactly as a division by zero does: before `take`, in the skeleton, and at compile time in a static rule |
| `rate` and `next` | rules of one hidden output, `ramp.command`, with a last column that says which | a state is an input and an output like any others, and every device's state is in exactly one part |
| `low(C) for 30 s` | a hidden state and its two rules | nothing after the checker knows of timers |
| `use` | one text, with a line `#file "grid.rules"` before each further file | keepers, records, rollback and the console did not change |

Only two tests reached the engine: a reading's range, and the range of a finished total.

The cost is independence. The reference and the compiler share these rewrites, so comparing them cannot find a mistake in
one. The fourteen `second-` cases, whose answers were not made by this code, are the check on that.

Options that were weighed, and not built:

- **Two cells for a state, one for each kind.** The language says that a mark on either kind stops both, and that is just
  what one cell does. Two would also have had to be tied together, to keep them in one part.
- **An aggregate's expression as a hidden assignment.** It is wrong. `sum 1 / Rated` in a live view faults at run time,
  but `X = 1 / Rated` is structural, so its fault would refuse the program.
- **A list of files in the keepers' log and the API.** It changes the log, the record, the scenario and the console. A
  comment as the separator was rejected too, because an old program could contain one. `#` was never valid.

## Sweeps

A live sweep needed nothing new in the plan. Its skeleton has no loop, so its cells are ordered like any others, and each
is computed once. The tree is of sites and not of lines, so depth costs no hops. On one line of 250 buses and of 500, the
test `a_sweep_is_linear_in_the_feeder_and_takes_no_hop_for_each_line` finds two hops and twice the derivations.

A static sweep must be evaluated. Running every rule once for each level would cost depth times size. So the groups are
sorted into levels by the sweep's skeleton, and each level joins only the rows that it added. A binding with two new rows
is then found twice. The compiler counts it for the first such atom, and the reference keeps a set. The SQLite oracle does
neither: it recomputes every total until none changes. Removing either safeguard fails the 300 random programs.

`poletop explain examples/programs/NAME.rules --grid LAKESHORE`, with 1,000 controllers, in a release build on a busy machine.
The loads are the cost model's, with every reading changing; they were not measured on a cluster.

| program | `explain` takes | hops | busiest board, kB/s | most CPU | largest slice |
| --- | --- | --- | --- | --- | --- |
| `envelope` | 0.3 s | 2 | 49 | 8% | 50 kB |
| `fair` | 0.5 s | 2 | 44 | 15% | 163 kB |
| `vars-first` | 0.5 s | 2 | 47 | 15% | 199 kB |
| `prices` | 0.8 s | 2 | **133** | 15% | 238 kB |

**`prices` misses the budget of 120 kB/s on three boards.** The first guess was its sweeps, but they send about 7,000 rows
a round, and `push` causes 59,000. `push` needs the feeder's totals and then feeds a sweep, so with one pass up and one
down it is finished at the root. It is then sent back to each inverter for `rate price`, though the pole could work it out
from two totals. A copy of the three `push` rules for that one reader gives 108 kB/s. The planner runs each derivation at
one node, and does not yet make such copies.

## Random programs

`World::second_edition_program` is apart from `World::program`, so that the seeds of the fault tests keep their programs.
Its drafts are not all valid, on purpose: a loop through switches, or a static value outside its range, tests the refusals.

| compared | programs | result |
| --- | --- | --- |
| slices and reference, also with a silent site | 5,000 | all agreed |
| which drafts the compiler and the reference refuse | 5,000 | the same 492 |
| reference and SQLite | 3,000 | 2,999 agreed; one overflowed SQLite's integers and was left out |

`POLETOP_PROGRAMS=5000 cargo test --release -p poletop-compiler --test plans -- second_edition refuse_the_same`, and
`POLETOP_SEEDS=3000 cargo test --release -p poletop-random --test sqlite second_edition`. They found no bug.

## Two warnings

**Rules that disagree.** Warning of every output with two rules and no `take` would hit `islands.rules` and
`capacitor.rules`, which are right. So the checker supposes that both rules fire, opens up the views that they read,
follows keys, and looks for a contradiction. Its first form warned falsely of `second-alarms`, where one rule reads
`sagging(F, Pu)` and the other negates a plain copy of it. It now sees through such copies. It still does no arithmetic, and
does not open a negated view that joins or compares.

**Letting go.** The checker cannot know which way is safe, so it looks for two shapes: a rule that negates a test of optional
readings, and a default for every device under `take`. No example program draws either warning. Of the suite, `vpp.rules`
does, rightly: with no offer heard, every inverter gets its rating.
