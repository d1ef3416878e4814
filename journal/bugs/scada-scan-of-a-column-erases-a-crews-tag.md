# A scanning master erases a crew's tag, if its toggle has a `column`

**How it showed.** An unchanged off put a lasting 0 over a crew's `shut=1`, and the inverter went from 0 to 8 kW.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 1.

**Cause,** by reading. Only toggles with no column are guarded. A repeated command is saved again whenever someone else has changed the row.

**Fix.** Not yet fixed.

**Test.** The story `scada_scan_of_a_column_erases_a_crews_tag`, in `testbed/checks/bugs`.
