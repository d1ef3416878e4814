# A bus that joins an override is raised first

**How it showed.** The rules held an inverter at 0. Its bus was moved to a feeder under an `--at-most 0`, and it was written 5 kW for about 0.1 s, after five moves of six. Once, with the leader killed, that lasted 2.2 s.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The override's new piece is made after the deploy is saved, while the new slices go out at once. Only permits wait for it, and a device that keeps its gateway needs none.

**Not fixed.** The story `bus_that_joins_an_override_is_raised_first` shows it.
