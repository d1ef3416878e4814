# A reading that equals its map's `max` can be dropped

**How it showed.** With `scale = 0.1` and `max = 7.6`, an inverter at its full 7.6 kW had no reading, and failed safe to 0.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. The bounds are compared in floating point before rounding, and 76 times 0.1 is a little over 7.6.

**Fix.** The reading and its bounds are compared as the decimals that they round to.

**Tests.** `a_reading_that_is_exactly_at_a_bound_is_within_it`, and the story `reading_at_a_maps_max_is_dropped`, in `testbed/checks/bugs`.

**Cost.** None.
