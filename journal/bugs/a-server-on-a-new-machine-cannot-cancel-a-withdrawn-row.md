# A server on a new machine cannot cancel a withdrawn row

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** After the IEEE 2030.5 server has moved to a new machine, clearing a schedule does not cancel a row that a home already has.

**Cause,** by that engineer's account. What the last server told its clients was only in its `data`.

**Fix.** Open.

**Test.** The story [`a_server_on_a_new_machine_cannot_cancel_a_withdrawn_row`](../../testbed/checks/bugs/tests/connectors/a_server_on_a_new_machine_cannot_cancel_a_withdrawn_row.py).
