# One dead link denied an area its permits

**How it showed.** The link between an area's only depot and the leader was dead. A gateway that restarted there stayed at its fail-safe.

**Found by** a tester.

**Cause.** Poles passed requests on only if no depot answered the gateway.

**Fix.** They also do once a request has waited 3.1 s. An area all of whose controllers cannot reach the leader still waits.

**Cost.** While there is no leader for that long, every pole with a waiting gateway calls the keepers. That was not measured on a large grid.

**Test.** `poles_are_asked_to_pass_a_request_on_if_the_depots_bring_no_permit` in the gateway. The first case now passes.
