# With no leader, a socket client that reconnects gets no fail-safe

**How it showed.** Under a stop, a gateway restarted with no leader, and sent its 0. The client then restarted and offered again, and was sent nothing in 20 s.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The drivers' ledger lets an unnumbered fail-safe rest, and the socket sends none that rests. Only Modbus rouses one.

**Fix.** Each client that offers the device is told of that fail-safe, as of any other value in force, with `"new": false`. It has the version 0, so a client that has had another gateway's later revision ignores it.

**Test.** `an_unnumbered_failsafe_is_a_lapse_of_version_0_and_is_sent_once_to_each_client`, and the story `socket_client_that_reconnects_gets_no_failsafe_without_a_leader`, in `testbed/checks/bugs`.
