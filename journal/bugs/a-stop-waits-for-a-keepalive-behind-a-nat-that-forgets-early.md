# A stop waits for a keepalive behind a NAT that forgets early

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** Under a long lease, behind a NAT that forgets early, a stop takes over 10 s to reach calm gateways on good links.

**Cause,** by that engineer's account. To a gateway, a closed mapping is the same as a quiet grid until its next keepalive.

**Fix.** Open.

**Test.** The story [`a_stop_waits_for_a_keepalive_behind_a_nat_that_forgets_early`](../../testbed/checks/bugs/tests/control/a_stop_waits_for_a_keepalive_behind_a_nat_that_forgets_early.py).
