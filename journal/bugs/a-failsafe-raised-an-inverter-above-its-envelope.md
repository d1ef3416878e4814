# A fail-safe raised an inverter above its envelope

**Found by** a tester (a model) who wrote none of the code. It is row V6 of the list of `a79917ef`.

**How it showed.** Under `take min`, with an envelope of 0, a dead voltage sensor gave the inverter a quarter of its rating. So did its own reversion value.

**Cause.** A fail-safe was a constant of the plan. Only rules that read nothing live bounded it, and a schedule is live.

**Fix.** A rule bounds the fail-safe if a gateway can work it out alone: from facts, and from the schedules of that very device, through any views (`language/src/bounding.rs`).
The compiler gives such a gateway a second small circuit, which sets each fail-safe (`compiler/src/fallback.rs`). The gateway runs it whenever a row turns, and gives the write in force its new
fail-safe. The circuit follows the first inside the duty's shape, so no stored format changed. For a gateway that is not heard, `watch` no longer presumes a value.

**What was weighed and not built.**
- *Let the gateway find the rules in its ordinary circuit.* It sees cells and not rules. A feeder's total would bound the fail-safe where the feeder has one inverter, and nowhere else. And the plan may compute a view at a controller.
- *A hidden output or view for each bound.* Permits, reports and the history all list outputs, and each would need an exception.
- *Let a missing row or a fault mark the bound,* as they mark a setpoint. One missing schedule would then lift another's bound. They give no row.

**Tests.** `cases/second-envelopes`, the story `failsafe_exceeds_envelope`, and `the_first_seeds_with_failsafes_that_a_schedule_bounds_pass`. The judge of fail-safes takes the rows from the plant's record.
Its first forms failed right writes, since the plant sampled rows only each 200 ms, and one can come and go in less. The plant now notes them whenever the gateway has run.

**Cost.** Only programs with such a rule pay: a longer assignment, and a write to the reversion value when a row changes it. An inverter whose gateway is dead keeps the bound of the row in which it died.
