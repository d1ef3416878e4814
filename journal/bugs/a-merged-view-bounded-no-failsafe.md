# A view that merged an order with a sensor hid that order

**Found by** a tester (a model) who wrote none of the code. These are the remnants of rows V6 and O13.

**How it showed.** A view took the least of an envelope and a sensor's cap. When the sensor died, an inverter with an envelope of 0 went to its fail-safe of 25 kW.
And `--at-least` started a tagged inverter unasked, if the tag acted through such a view.

**Cause.** Both looked at whole views, and one live rule made all of a view live.

**Fix.** An output's rule is unfolded through such views, one body at a time (`language/src/unfolding.rs`). An unfolding that reads only facts and its device's schedules is added to the program.
Under the `take` it changes no computed setpoint, so the reference and the compiler needed no change. The guard on `--at-least` looks at every unfolding.

**Tests.** `cases/second-merged`, `an_at_least_overrules_a_fact_only_with_leave`, and the story `at_least_beats_a_tag_behind_a_live_view`.

**Cost.** Such a program has a rule more for each order. Unfolding stops at four views deep, and passes an aggregate only if that is the output's own `min` or `max`, with no arithmetic after it.
