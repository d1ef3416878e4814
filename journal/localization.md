# Localization: ground the program, then place it

## The problem

A rule joins rows that live at different sites, and the language has no `@`. The classic pass (P2, NDlog) rewrites each rule
into a chain of local rules, and leaves the joins to run time. It cannot split a sum, does not know whom to wait for, and sends
keys with every row. We need all three, and marks for missing readings as well.

## Options

- **Rewrite rules, and join at run time.** Each site holds static rows and a small relational engine. To split an aggregate the
  compiler must prove from the rule's text that each binding arises at one site only, and marks need the skeleton anyway. Not built.
- **Ground the rules on the skeleton.** The compiler does every join on structure once. What is left is a graph of *cells*
  (skeleton rows) and *derivations* (a rule with its structure bound). Built.

Grounding makes the hard parts fall out. Each derivation runs at one node, so nothing is counted twice, whatever the rule. A mark
is a state of a cell. Frames need no keys: in `curtail.rules` a pole's rows are about 10 bytes up and 9 down. A scope is a connected
piece of the graph. A cell that depends on no reading is run through the engine at compile time and copied, so it joins no scopes:
`backstop.rules` with no cap sends nothing.

The price is that a plan grows with the skeleton. A rule that pairs every inverter with every other is refused, past six million
derivations or a hundred million rows looked at, though the reference might run it.

## Up or down

A derivation runs going up, at the lowest node above its readings, or coming down, at the lowest node above its readers. The choice
is made for each stratum in each scope, by counting what would cross the tree's edges. That is coarser than for each rule; no
example needs finer.

1. *Start with all down, and raise one stratum at a time if that is no worse.* Right answers, bad plans: `curtail.rules` sent raw
   voltages. Raising `over` alone adds a cell, since `peak` still needs the voltages, and so does raising `peak` alone. The test that
   a pole sends at most three cells caught it.
2. *Start from the natural flow* (up if the readings are all beneath the node that needs the result), *then flip one stratum at a
   time.* That mended the large feeders. But the snapshot of `explain` showed a feeder of two sites where the root sent its one
   voltage down, as that is fewer values than `over` and `excess`. Then nobody notices the limit being crossed before the next tick.
3. *The same, with a view worth four values an edge to keep up.* Kept. A value is 4 bytes, and a packet's headers are 80.

## Smaller decisions

- **Unread columns** are left out of frames and arrive as zero. Rows that then look alike are not merged, so an aggregate still
  counts each binding. This is always safe, so no analysis is needed.
- **A partial sum is two words**, summed apart, in place of an i128. Cells stay arrays of i64, and it costs one byte.
- **Only real cycles repeat.** A recursive stratum is cut into the strongly connected pieces of its ground graph. Each runs whole at
  one node, from nothing each time, so that rows cannot keep each other alive.
- **A scope's cells are ordered by key and its texts ranked afresh**, so its hash depends on nothing outside it. Tests reverse the
  rows of the CSV files, and put facts on other feeders.

## How we know that it is right

`POLETOP_PROGRAMS=10000 cargo test --release -p poletop-compiler --test plans random -- --nocapture`

All 10,000 random programs agreed with the reference; **9,241** had setpoints that depended on another site. Each is compiled with
fan-in 2 and 64, goes through a sealed slice, and runs six sets of readings, each again with one site cut off. Declared views are
compared too. The tests run 300. `scripts/fuzz rows 120` ran a million frames with no panic.

## Limits

- A change is urgent only if a threshold is within a few small rules of the reading. One on an aggregate over several sites
  (`peak(F, V), V > 1.05`) waits for the tick.
- A rule that aggregates over what would come down gathers its rows at one node, as `spread` in `probe.rules` does.
- `explain` assumes one row in each cell and four bytes in each value.
