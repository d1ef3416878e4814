# Outputs that nothing writes

**The problem.** The demo's own hint deployed `voltvar.rules` over `curtail.rules`. That drops `limit`, so every inverter
lapsed to its fail-safe for good, while `status` and the console counted none in fail-safe. They counted what the sites
reported, and no site reports an output that it no longer has. For the same reason a dead site counted as no fail-safes.

**What the operator can say.** Three designs were weighed, and one was built.

- *Release*: tell the equipment to go back to its own default. Every driver and gateway would need a new command, and for
  most outputs nobody knows what the default is.
- *Keep a constant in the plan*, as a side table that the compiler merges. The reference, `why`, the judges and `explain`
  would each have to learn of it.
- *Add the constant to the program's text.* This was built. The program in force is then simply a program that sets the
  output, so everything downstream is already right. A column name gives "no limit" as `limit=rated_kw` without the keepers
  knowing what a limit is. The cost is that the text in force is no longer byte for byte the file that was deployed, and that
  `--leave` must be repeated until the lines are copied into the file.

Older scenarios drop outputs and expect them to lapse, so `unwritten` had to exist as well. The keepers then remember each
device's last fail-safe, which costs one more compile in that deploy and some 25 bytes for each device.

**Counting.** The count now starts from the plan: a setpoint is in fail-safe unless its site says that a rule set it. So a
site that is only cut off from the keeper is counted too, and its rows say `presumed`. We preferred that to a false zero.

**The editor** lost keystrokes because it was told its own text again, one keystroke late. Preact runs the effects of one
render just before the next, and the "latest" text was that of the last render, not that of the last keystroke.

**Rows in a frame** are bounded by `Circuit::most_rows`, which is worked out on the circuits, up the tree and then down, so a
child's share is bounded by its own subtree. The cost model has its own count, which is an estimate for recursion; this one
must never be too low. A budget of work for each derivation was rejected: it would turn a large honest join into a fail-safe.
