# An output that was dropped, or declared `hold`, was kept at its fail-safe for ever

**How it showed.** 35 s after a deploy with `--leave limit=unwritten`, an inverter was set to 100% by hand. Its gateway put it back to 20%, each time. A switch
that was at its fail-safe when a deploy declared it `hold` was opened again in the same way.

**Found by** a tester.

**Cause.** The gateway let the lease lapse, and a driver keeps its newest write in force.

**Fix.** Once such an output has lapsed, the gateway tells the driver to leave it alone. The driver gets the fail-safe there, and then forgets it.

**Cost.** Equipment that then reboots is not sent the old fail-safe again.

**Test.** `the_failsafe_of_an_output_that_is_dropped_or_declared_hold…` in the gateway, and `an_output_that_is_left_alone_gets_its_last_write_and_no_more` in the drivers.
