# A register map rounded a value to beyond its override

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O8 of the list of a79917ef. With a register of whole kW, `--at-most 2.5` wrote 3. With `min = 1`, a stop wrote 1 kW and `watch`
showed 0. SunSpec rounded an `--at-least` down in the same way.

**Cause.** The gateway bounded the value, and the driver rounded and clamped it afterwards.

**Fix.** Drivers are told the bounds. Each value and fail-safe of both Modbus drivers passes `gate.rs`, which moves it to the nearest step that is
allowed. If there is none it is written as near as it can be, and the output is *unsupported*.

**Test.** `no_value_is_rounded_to_beyond_its_override` and `a_register_map_that_cannot_go_down_to_the_stop_says_so`.

**Cost.** None.
