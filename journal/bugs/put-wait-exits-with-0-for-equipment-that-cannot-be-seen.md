# Put wait exits with 0 for equipment that cannot be seen

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** `put --wait` says NOT SEEN but exits with 0 for an inverter that reports nothing and has ignored the tag.

**Cause,** by that engineer's account. A value that has been delivered is enough for equipment that cannot be read back ([verdicts](../verdicts.md)).

**Fix.** It exits with 4, as `stop` does, as soon as the value has been delivered.

**Cost.** A script that waits on equipment which says nothing back must read `unseen` from `--json`.

**Test.** The story [`put_wait_exits_with_0_for_equipment_that_cannot_be_seen`](../../testbed/checks/bugs/tests/core/put_wait_exits_with_0_for_equipment_that_cannot_be_seen.py).
