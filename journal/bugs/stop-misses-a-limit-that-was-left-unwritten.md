# The stop missed a limit that was left unwritten

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Row O9 of the list of a79917ef. After `--leave limit=unwritten`, every inverter stayed at its fail-safe of 1.5 kW under a stop.

**Cause.** New bounds were not applied to an output that the gateway had left alone.

**Fix.** A dropped output is written again if its last value is beyond them, and is kept so until the lift.

**Test.** `a_stop_reaches_an_output_that_was_dropped_before_it`.

**Cost.** None.

**Not done.** A gateway that has restarted since the deploy no longer knows of the output. The keepers do not count such devices, so the command exits
with 4. And `watch` still shows the value that a dropped output had at the deploy.
