# The last check of the promises

A tester (a model) who wrote none of the code listed [the promises](../testbed/checks/outside/promises.md) of release 0.6.0 from the brief and the documents, and checked them on real processes.
The list gained 32 rows. No check had yet run several programs, long leases, IEEE 2030.5, MQTT and SCADA on one grid, so [`together`](../testbed/checks/outside/README.md#several-programs-and-every-kind-of-client) was written for that.
