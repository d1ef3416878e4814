# Watch shows a tag that the home has not heard of

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** `watch` shows a tagged IEEE 2030.5 home at 0 by rule, while the home has not polled and still has 5 kW.

**Cause,** by that engineer's account. `watch` shows a setpoint from when it is written, and does not use the verdict that `why` and `--wait` do ([verdicts](../verdicts.md)).

**Fix.** Under a long lease, a setpoint that its equipment has yet to show, or contradicts, is in doubt for `watch`, and so invalid for SCADA. Under a lease of 2 s its driver gives up on it soon enough.

**Cost.** Such a point is invalid from each step of its value until the device is next read. The console's tables have no mark for it yet.

**Test.** The story [`watch_shows_a_tag_that_the_home_has_not_heard_of`](../../testbed/checks/bugs/tests/connectors/watch_shows_a_tag_that_the_home_has_not_heard_of.py).
