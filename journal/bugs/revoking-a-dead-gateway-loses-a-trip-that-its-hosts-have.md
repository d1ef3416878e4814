# Revoking a dead gateway loses a trip that its hosts have

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** Revoking a gateway loses its devices' `kept` states with no warning, and a tripped inverter gets full power at its new gateway.

**Cause,** by that engineer's account. A revocation frees the devices without handing their rows on, as docs/gateway.md says.

**Fix.** A revocation frees the devices with the keepers' rows, as a release does. They were forgotten because a thief could have set them, but that lifted every trip for certain.

**Cost.** A row that a thief has set outlasts the revocation. A revocation waits for no host, so a trip that the keepers have not heard of is still lost.

**Test.** The story [`revoking_a_dead_gateway_loses_a_trip_that_its_hosts_have`](../../testbed/checks/bugs/tests/core/revoking_a_dead_gateway_loses_a_trip_that_its_hosts_have.py).
