# Retiring all keys cuts off an idle gateway that is switched off

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** `rotate retire --all` says nothing of an idle gateway that is switched off, and an inverter fails safe for good once a program reads its meter.

**Cause,** by that engineer's account. The keepers cannot tell it from a gateway that was never installed (`crates/control/inspect/src/keys.rs`).

**Fix.** The command names the idle gateways that did not answer. It cannot refuse for their sake: a board that is off and one that was never installed both say nothing, and most grids have rows with no board. Such a gateway is let in again as soon as it has its new key.

**Test.** The story [`retiring_all_keys_cuts_off_an_idle_gateway_that_is_switched_off`](../../testbed/checks/bugs/tests/restoring/retiring_all_keys_cuts_off_an_idle_gateway_that_is_switched_off.py).
