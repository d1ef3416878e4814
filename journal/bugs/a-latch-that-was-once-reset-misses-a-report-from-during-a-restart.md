# A latch that was once reset misses a report from during a restart

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A `kept` latch that has been reset before does not trip on a slow meter's report from during its gateway's restart, and the inverter has full power.

**Cause,** by that engineer's account. A row does not say when it last jumped, so a start takes every earlier report for one that has acted.

**Fix.** A state that could depend on a slow meter has [a memo](../memos.md) of when it last jumped, which is saved with that jump. Any later report may act.

**Cost.** One more row for each such state. With no trusted calendar, a report from during a reboot of the board still waits for the next.

**Test.** The story [`a_latch_that_was_once_reset_misses_a_report_from_during_a_restart`](../../testbed/checks/bugs/tests/equipment/a_latch_that_was_once_reset_misses_a_report_from_during_a_restart.py).
