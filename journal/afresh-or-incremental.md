# Evaluating afresh, or incrementally

The comparisons here were later [repeated on three new seeds](trade-offs.md).

A board with 800 inverters gets 5,000 readings a second, its buses' included. A root with 60 children runs a pass for each frame,
300 times a second. Running every step each time looked wasteful, so both ways were built.

- **Afresh:** a pass runs all its steps.
- **Incremental** (commit `be12b8f`): a changed reading or frame marks the steps of the up pass that read it, and only those run.
  The unit is a cell: a sum with one new term is summed again. The down pass is not tracked, since each answer is joined with a
  different choice.

`cargo run --release -p poletop-compiler --example engine_load -- examples/programs/curtail.rules`

Microseconds of CPU a second, on Lakeshore's busiest parts. The machine was badly overloaded (load about 140 on 32 cores), and whole runs
differed by up to 1.9 times. These are the better of two runs, each the best of 500 short trials, with both builds running side by side.

| part | readings that change | afresh | incremental |
| --- | --- | --- | --- |
| curtail, 800 inverters | all | 902 | 894 |
| curtail, 800 inverters | one in twenty | 839 | 828 |
| curtail, 59 children | all | 980 | 899 |
| thermal, 800 inverters | all | 1,306 | 1,297 |
| thermal, 800 inverters | one in twenty | 1,138 | 967 |
| thermal, 59 children | all | 1,573 | 1,474 |

**Afresh stays.** The engine takes about a thousandth of a core either way, against a budget of a quarter. Real readings are noisy, so
all of them change, and then tracking saves 1% on the large board and under 10% at the root. That does not pay for state that could
go stale.

The wrong guess was that the up pass is the cost. One changed term re-runs the sum, and the new sum changes every setpoint. Keeping
sums by differences was not built: it cannot shorten the down pass, and `min` and `max` would need more memory.

What does matter is laziness. Outputs come last in the down pass, and answering a child stops before them.
