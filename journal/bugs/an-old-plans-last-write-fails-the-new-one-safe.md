# An old plan's last write left the new one no time

It was found while tracing row F10 of the list of a79917ef, in the outside check's `slow_gateways`.

**How it showed.** Outputs under a grid-wide total failed safe for up to 0.3 s at a plan's deadline.

**Cause.** The old plan still had a slow gateway that the new one lacked, so outputs stayed on it, with short leases. It made way for the last 600 ms, but wrote again if its lease was about to end.
The new plan then needed readings from after that write, and its deadline came first.

**Fix.** In those 600 ms, an output whose lease is about to end takes the new plan's answer, if that is whole and has no older reading.

**Test.** `an_old_plan_with_short_leases_makes_way_too`.

**Cost.** Such an output does without the slow gateway up to 600 ms sooner.
