# A value beyond a register map's `min` was shown as in force

**How it showed.** With `min = 1`, a tagged inverter was written 1 kW. `watch`, `why` and SCADA showed a sound 0.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** [An earlier fix](value-beyond-its-register-is-shown-as-written.md) held that a map's bounds ask for clamping, so that it is no failure. That overlooked that operators are shown the value from before the clamp.

**Fix.** The drivers tell the gateway those bounds, and its reports and history have the value within them. To call such an output `unwritten` was tried first. That raised an alarm for what the map had asked for, and failed the test of the example maps.

**Cost.** None.

**Tests.** `a_report_has_the_value_that_the_driver_has_clamped_a_write_to`, and the story `value_beyond_a_maps_min_is_shown_as_in_force`.
