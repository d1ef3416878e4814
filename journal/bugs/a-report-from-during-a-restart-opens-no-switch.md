# A report from during a restart opens no switch

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A slow meter's over-voltage from during a gateway's restart cuts the limit, but gives a `hold` switch no command until the next report.

**Cause,** by that engineer's account. A `hold` output takes every report from before the start for one that has acted (`crates/edge/gateway/src/outputs/held.rs`).

**Fix.** A `hold` output that could depend on a slow meter has [a memo](../memos.md) of when its command last began or ended. Any later report may give it another. The value that stands needs a report from after the start, since a driver may have put that right on any earlier one.

**Cost.** A patch to each host and a word to the keepers for each such command.

**Test.** The story [`a_report_from_during_a_restart_opens_no_switch`](../../testbed/checks/bugs/tests/equipment/a_report_from_during_a_restart_opens_no_switch.py).
