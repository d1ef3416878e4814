# A gateway with no trusted clock loses a run that the historian missed

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A gateway with no trusted clock starts and stops within one outage of the historian, and all that it measured is a gap.

**Cause,** by that engineer's account. Only the historian's questions date such a gateway's periods (`take_unsaved` in `crates/edge/gateway/src/history.rs`).

**Fix.** Open.

**Test.** The story [`a_gateway_with_no_trusted_clock_loses_a_run_that_the_historian_missed`](../../testbed/checks/bugs/tests/restoring/a_gateway_with_no_trusted_clock_loses_a_run_that_the_historian_missed.py).
