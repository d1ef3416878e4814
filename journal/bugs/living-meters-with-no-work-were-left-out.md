# Living meters whose gateways had no work were left out of totals and previews

**How it showed.** With no fault, `watch` and SCADA gave a total of 20 for 40, as sound. A deploy that began to act on that total said that nothing would move, and cut every inverter unasked.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** An idle gateway was asked through a host of its site. Once the compiler gathers buses at one site, that need not be a controller which the gateway calls. The host's word that it did not answer was then taken for its death.

**Fix.** It is also asked through its own controller, and through the area's depots if that does not reply. Only their word makes it silent. Otherwise it is not known, and what rests on it is in doubt. Readings and previews now share that code, in `idle.rs`.

**Cost.** One more question for each controller that has such gateways. A look no longer waits for a host once another has brought the report.

**Tests.** The stories `total_leaves_out_living_meters_that_no_setpoint_needs` and `preview_misses_living_meters_and_asks_nothing`. Both failed before.
