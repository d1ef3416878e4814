# A dead quick sensor, or a meter that said it was faulty, went on counting

**Found by** a tester (a model) who wrote none of the code. It is row T5 of the list of `d9c0dde5`.

**How it showed.** Under `lease 10 min`, a sensor that had reported five times a second died, and its inverter kept full power for five minutes. A Modbus meter with `fresh 11 min` said that it had failed, and its last reading counted for the rest of those.

**Cause.** A sensor was taken for quick only after a whole lease with no gap of 0.45 s. And the Modbus and SunSpec drivers only stopped sending samples. They never withdrew one.

**Fix.** A sensor is quick once it has been so for 0.7 s of arrivals, which no burst of a slow meter is, and stays so through gaps in the next 3 s.
A unit that answers, and has withheld an input for a second, withdraws it (`drivers/src/modbus/disowning.rs`). That covers a `health` point, a value out of bounds, a `no_value`, and an inverter that is off.

**Cost.** A sensor that reports on change, in runs of over 0.7 s with silence between, now goes missing a second after a run. It needs a `fresh` of the lease plus its longest silence.

**Tests.** The stories `a_dead_quick_sensor_counts_for_half_a_long_lease` and `a_slow_meter_that_says_it_is_faulty_keeps_its_last_reading`.
