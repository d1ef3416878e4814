# A value beyond a map's `min` is shown as in force

**How it showed.** A tagged inverter was written its map's `min` of 1 kW. `watch`, `why` and SCADA showed a sound 0.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `Point::fits` tests the value after it has been brought within `min` and `max`.

**Not fixed.** The story `value_beyond_a_maps_min_is_shown_as_in_force` shows it.
