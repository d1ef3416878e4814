# A lone gateway that restarts beside a dark one stays in fail-safe

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** Under a long lease, the only gateway of a site restarts while another of its scope is out of reach, and its inverter stays in fail-safe.

**Cause,** by that engineer's account. It cannot be sent an answer that it can date while a gateway of its scope is dark.

**Fix.** Open.

**Test.** The story [`a_lone_gateway_that_restarts_beside_a_dark_one_stays_in_failsafe`](../../testbed/checks/bugs/tests/teams/a_lone_gateway_that_restarts_beside_a_dark_one_stays_in_failsafe.py).
