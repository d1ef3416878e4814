# Each fact stalled a large gateway until its leases lapsed

A tester (a model) who wrote none of the code found it: row F5 of the list of a79917ef.

**How it showed.** With 25,000 inverters behind one gateway, each saved fact stopped its control thread for 5 s. With 44,000 the watchdog ended it at every start. With a timer for each inverter, 3,000 were enough.

**Cause.** Each output and each state was found by a search through all the others, for every assignment, answer and sample.

**Fix.** Outputs, states and their saved rows are kept in a `ByDevice`, which finds an item by its device.

**Test.** The story `a_fact_stalls_a_large_gateway_until_its_leases_lapse`, in `testbed/checks/bugs`.

**Cost.** About 60 bytes of memory for each device.
