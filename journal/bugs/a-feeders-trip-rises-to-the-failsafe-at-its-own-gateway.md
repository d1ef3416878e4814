# A feeder's trip rises to the fail-safe at its own gateway

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** An inverter that another bus's latch holds at 0 rises to its fail-safe when the hosts are away, though both are at one gateway.

**Cause,** by that engineer's account. Only a device's own states, and those of its own bus, bound its fail-safe.

**Fix.** Open.

**Test.** The story [`a_feeders_trip_rises_to_the_failsafe_at_its_own_gateway`](../../testbed/checks/bugs/tests/core/a_feeders_trip_rises_to_the_failsafe_at_its_own_gateway.py).
