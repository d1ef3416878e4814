# A point that was never posted keeps every stop unconfirmed

Found by a tester (a model) who wrote none of the code.

**How it showed.** A client declared its inverter's point, restarted before its first post, and declared it under new mRIDs. `power` followed its posts. A stop was never confirmed, and the only word was "it cannot be read back". Release 0.6.0 confirmed it.

**Cause.** `flow` (`crates/control/utility/src/telemetry.rs`) waits without end for every declared point, and `find_trouble` names that only in the first post and a half. By reading, a loss of power does the same to any client that has ever had new mRIDs, since the disk keeps its points and drops its readings.

**Fix.** `status` names the cause for as long as it lasts, whether or not an input is missing. The point must not simply be forgotten: a client with two inverters, of which the first has a dead meter, sends the very same requests, and its stop would be confirmed while that inverter runs. Two earlier ways to name it failed.

- As a trouble of its readings it was never shown, since `at_gateway` (`crates/control/inspect/src/troubles.rs`) passed those on only for a missing input. This one is now let through.
- As a failure of the output, it turns "acknowledged" into "unknown: it has not been reached", which is false.

**Story.** [`a_point_that_was_never_posted_keeps_every_stop_unconfirmed`](../../testbed/checks/bugs/tests/readings/a_point_that_was_never_posted_keeps_every_stop_unconfirmed.py)
